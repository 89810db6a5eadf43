//! `tenant` and `token`.

use std::fs::OpenOptions;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, anyhow, ensure};
use bytesize::ByteSize;
use clap::{Args, Subcommand};
use serde_json::json;
use tiermem_client::api::{CreateTokenRequest, LimitedToken, PutTenantRequest, Tenant, TokenInfo};
use tiermem_client::{Client, TokenRights, limits};
use tiermem_proto::round_up_to_microseconds;

use crate::connection::{Connection, ReportArguments};
use crate::output::{
    UsageError, format_bytes, print_diagnostic, print_json, print_table, write_stdout,
};

/// The subcommands of `tenant`.
#[derive(Subcommand)]
pub enum TenantCommand {
    /// Create a tenant
    Create(QuotaArguments),
    /// Change the quotas of a tenant
    Set(QuotaArguments),
    /// List the tenants, their quotas and their stored bytes
    List(ReportArguments),
    /// Delete a tenant that has no tokens and no data
    Delete {
        /// Name of the tenant
        name: String,
        /// Also revoke all its tokens and delete all its namespaces
        #[arg(long)]
        recursive: bool,
        #[command(flatten)]
        connection: Connection,
    },
}

/// The arguments of `tenant create` and `tenant set`.
#[derive(Args)]
pub struct QuotaArguments {
    /// Name of the tenant: up to 63 characters from a-z, 0-9, - and _
    name: String,
    /// Limit of its data, names and metadata, such as 10GiB, or "none"
    #[arg(long, value_name = "SIZE", value_parser = parse_size_limit)]
    max_bytes: Option<u64>,
    /// Limit of its requests to each node in one second, or "none"
    #[arg(long, value_name = "COUNT", value_parser = parse_rate_limit)]
    max_requests_per_second: Option<u64>,
    #[command(flatten)]
    connection: Connection,
}

/// The subcommands of `token`.
#[derive(Subcommand)]
pub enum TokenCommand {
    /// Create a token and print it; it cannot be shown again
    Create {
        /// Tenant to whose data the token gives access; optional with --namespace or --expires-in
        #[arg(value_name = "TENANT", required_unless_present_any = ["admin", "metrics", "namespace", "expires_in"])]
        tenant_name: Option<String>,
        /// Create an admin token instead
        #[arg(long, conflicts_with = "tenant_name")]
        admin: bool,
        /// Create a token that can only read /metrics instead
        #[arg(long, conflicts_with_all = ["tenant_name", "admin"])]
        metrics: bool,
        /// Limit the token to this namespace of the tenant
        #[arg(long, value_name = "NAME", conflicts_with_all = ["admin", "metrics"])]
        namespace: Option<String>,
        /// Let the token of a tenant expire after this time, such as 1h
        #[arg(long, value_name = "DURATION", conflicts_with_all = ["admin", "metrics"])]
        #[arg(value_parser = humantime::parse_duration)]
        expires_in: Option<Duration>,
        /// Note for `token list`
        #[arg(long, value_name = "TEXT", default_value = "")]
        label: String,
        /// Write the token to a new file with mode 0600 instead
        #[arg(long, value_name = "FILE")]
        output: Option<PathBuf>,
        #[command(flatten)]
        connection: Connection,
    },
    /// Sign a token with at most the rights of your own, and print it; the cluster does not store it
    Sign {
        /// Limit the token to this namespace
        #[arg(long, value_name = "NAME")]
        namespace: Option<String>,
        /// Let it also read this namespace; repeat the option for up to 32
        #[arg(long = "read-namespace", value_name = "NAME", requires = "namespace")]
        read_namespaces: Vec<String>,
        /// Let it change nothing
        #[arg(long)]
        read_only: bool,
        /// Let it expire after this time, at most 7d
        #[arg(long, value_name = "DURATION", default_value = "1h")]
        #[arg(value_parser = humantime::parse_duration)]
        expires_in: Duration,
        #[command(flatten)]
        connection: Connection,
    },
    /// Revoke the tokens that have been signed for a namespace so far
    RevokeSigned {
        /// The --namespace of `token sign`
        namespace: String,
        #[command(flatten)]
        connection: Connection,
    },
    /// List the stored tokens, without their secrets
    List(ReportArguments),
    /// Revoke a token
    Revoke {
        /// Its ID, from `token list`
        // Parsed later, because clap would quote a whole token that was given by mistake.
        id: String,
        #[command(flatten)]
        connection: Connection,
    },
}

/// The API encodes "none" as 0.
fn parse_limit(text: &str, parse: impl Fn(&str) -> Result<u64>) -> Result<u64> {
    if text == "none" {
        return Ok(0);
    }
    let limit = parse(text)?;
    ensure!(limit > 0, "the limit must be positive, or \"none\"");
    Ok(limit)
}

fn parse_size_limit(text: &str) -> Result<u64> {
    parse_limit(text, |text| Ok(text.parse::<ByteSize>().map_err(anyhow::Error::msg)?.as_u64()))
}

fn parse_rate_limit(text: &str) -> Result<u64> {
    parse_limit(text, |text| Ok(text.parse()?))
}

impl TenantCommand {
    /// Runs the subcommand.
    pub async fn run(self) -> Result<()> {
        match self {
            Self::Create(arguments) => arguments.put_tenant(true).await,
            Self::Set(arguments) => arguments.put_tenant(false).await,
            Self::List(ReportArguments { json, connection }) => {
                print_tenants(&connection.create_client()?.list_tenants().await?, json)
            }
            Self::Delete { name, recursive, connection } => {
                let client = connection.create_client()?;
                match recursive {
                    true => Ok(client.delete_tenant_recursively(&name).await?),
                    false => Ok(client.delete_tenant(&name).await?),
                }
            }
        }
    }
}

impl QuotaArguments {
    async fn put_tenant(self, create: bool) -> Result<()> {
        let Self { name, max_bytes, max_requests_per_second, connection } = self;
        limits::validate_tenant(&name).map_err(UsageError::from)?;
        let client = connection.create_client()?;
        if create {
            let exists = client.list_tenants().await?.iter().any(|tenant| tenant.name == name);
            ensure!(!exists, "tenant {name:?} already exists; `tiermem tenant set` changes it");
        } else {
            let has_quota = max_bytes.or(max_requests_per_second).is_some();
            let usage = "`tenant set` needs --max-bytes or --max-requests-per-second";
            ensure!(has_quota, UsageError(usage.into()));
        }
        let request = PutTenantRequest { name, create, max_bytes, max_requests_per_second };
        Ok(client.put_tenant(request).await?)
    }
}

fn print_tenants(tenants: &[Tenant], as_json: bool) -> Result<()> {
    if as_json {
        let describe = |tenant: &Tenant| {
            json!({
                "name": tenant.name,
                "stored_bytes": tenant.stored_bytes,
                "max_bytes": tenant.max_bytes,
                "max_requests_per_second": tenant.max_requests_per_second,
            })
        };
        return print_json(&tenants.iter().map(describe).collect());
    }
    let rows = tenants.iter().map(|tenant| {
        [
            tenant.name.clone(),
            tenant.stored_bytes.map_or("-".into(), format_bytes),
            tenant.max_bytes.map_or("none".into(), format_bytes),
            tenant.max_requests_per_second.map_or("none".into(), |rate| rate.to_string()),
        ]
    });
    let header = ["NAME", "STORED", "MAX BYTES", "MAX REQUESTS/S"].map(String::from);
    print_table([header].into_iter().chain(rows))
}

impl TokenCommand {
    /// Runs the subcommand.
    pub async fn run(self) -> Result<()> {
        match self {
            Self::Create {
                tenant_name,
                admin,
                metrics,
                namespace,
                expires_in,
                label,
                output,
                connection,
            } => {
                let mut request =
                    CreateTokenRequest { admin, metrics, label, ..Default::default() };
                let client = connection.create_client()?;
                if namespace.is_some() || expires_in.is_some() {
                    request.limited = Some(LimitedToken {
                        tenant: tenant_name.unwrap_or_else(|| client.get_tenant().to_owned()),
                        namespace,
                        lifetime_us: expires_in.map(round_up_to_microseconds),
                    });
                } else {
                    request.tenant = tenant_name.unwrap_or_default();
                }
                create_token(&client, request, output).await
            }
            Self::Sign { namespace, read_namespaces, read_only, expires_in, connection } => {
                let rights = TokenRights { namespace, read_namespaces, read_only };
                let token = connection.create_client()?.sign_token(rights, expires_in).await?;
                write_stdout(format!("{}\n", token.expose()).as_bytes())
            }
            Self::RevokeSigned { namespace, connection } => {
                let names = connection.create_client()?.revoke_signed_tokens(&namespace).await?;
                warn_of_unreached_nodes("the tokens", &names);
                Ok(())
            }
            Self::List(ReportArguments { json, connection }) => {
                print_tokens(&connection.create_client()?.list_tokens().await?, json)
            }
            Self::Revoke { id, connection } => {
                let usage = UsageError("the ID must be a number from `token list`".into());
                let id = id.parse().map_err(|_| usage)?;
                let names = connection.create_client()?.revoke_token_with_report(id).await?;
                warn_of_unreached_nodes(&format!("token {id}"), &names);
                Ok(())
            }
        }
    }
}

fn warn_of_unreached_nodes(subject: &str, names: &[String]) {
    if !names.is_empty() {
        print_diagnostic(format_args!(
            "warning: these nodes accept {subject} until they reach the cluster: {names:?}"
        ));
    }
}

async fn create_token(
    client: &Client,
    request: CreateTokenRequest,
    output_path: Option<PathBuf>,
) -> Result<()> {
    let Some(path) = output_path else {
        let token = client.create_token(request).await?;
        let id = token.get_parts().id;
        return write_stdout(format!("{}\n", token.expose()).as_bytes())
            .map_err(|error| anyhow!("cannot print token {id}, so revoke it: {error:#}"));
    };
    let file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(&path);
    let mut file = file.with_context(|| format!("cannot create {path:?}"))?;
    let token = client.create_token(request).await.inspect_err(|_| {
        let _ = std::fs::remove_file(&path);
    })?;
    let id = token.get_parts().id;
    writeln!(file, "{}", token.expose())
        .and_then(|()| file.sync_all())
        .and_then(|()| tiermem_proto::durable_fs::sync_parent(&path))
        .with_context(|| format!("cannot write token {id} to {path:?}"))?;
    print_diagnostic(format_args!("wrote token {id} to {}", path.display()));
    Ok(())
}

fn print_tokens(tokens: &[TokenInfo], as_json: bool) -> Result<()> {
    let format_time = |time_us: u64| {
        humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_micros(time_us)).to_string()
    };
    if as_json {
        let describe = |token: &TokenInfo| {
            json!({
                "id": token.id,
                "tenant": token.tenant,
                "label": token.label,
                "creation_time": format_time(token.creation_time_us),
                "namespace": token.namespace,
                "expiry_time": token.expiry_time_us.map(format_time),
            })
        };
        return print_json(&tokens.iter().map(describe).collect());
    }
    let rows = tokens.iter().map(|token| {
        let tenant = token.tenant.clone().unwrap_or_else(|| "(admin)".into());
        let (id, creation_time) = (token.id.to_string(), format_time(token.creation_time_us));
        let expiry_time = token.expiry_time_us.map_or("never".into(), format_time);
        let namespace = token.namespace.as_ref().map_or("(all)".into(), |name| format!("{name:?}"));
        [id, tenant, creation_time, expiry_time, namespace, token.label.clone()]
    });
    print_table(
        [["ID", "TENANT", "CREATED", "EXPIRES", "NAMESPACE", "LABEL"].map(String::from)]
            .into_iter()
            .chain(rows),
    )
}
