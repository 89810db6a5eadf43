//! PostgreSQL: a primary and two synchronous standbys. A recall or a commit is one prepared
//! statement, and therefore one round trip and one snapshot.

use std::num::NonZeroUsize;
use std::process::Command;

use anyhow::{Result, ensure};
use bytes::Bytes;
use deadpool::unmanaged::Pool;
use tokio_postgres::{Client, Config, NoTls, Statement};

use super::REPLICA_COUNT;
use super::installation::Installation;
use super::processes::{HOST, ServerSet, StopSignal, find_free_ports};
use super::timeout_store::convert_commit_error;
use crate::turn::store::{Commit, CommitError, Recall, Store};

pub const USER: &str = "postgres";
/// The default `max_connections`. A standby refuses a lower value than `initdb` recorded.
const SPARE_CONNECTION_COUNT: usize = 100;

const SETTINGS: &str = "
unix_socket_directories = ''
fsync = on
synchronous_commit = on
shared_buffers = 2GB
wal_buffers = 64MB
# Checkpoints are rare, and they recycle WAL segments, which are cheaper to sync than new ones.
checkpoint_timeout = 30min
min_wal_size = 4GB
# With more, the three copies of a run of five minutes exceed 75 GB.
max_wal_size = 8GB
wal_keep_size = 256MB
# The statements are planned once, while the tables are empty, and must use the primary keys.
plan_cache_mode = force_generic_plan
enable_seqscan = off
enable_bitmapscan = off
jit = off
";

/// `EXTERNAL` disables compression, and the fill factor leaves room for heap-only updates.
const SCHEMA: &str = "
CREATE TABLE groups (
    id bigint PRIMARY KEY, trace_length bigint NOT NULL, state bytea, vector_page bytea
) WITH (fillfactor = 70);
CREATE TABLE records (group_id bigint, number bigint, data bytea, PRIMARY KEY (group_id, number));
CREATE TABLE blobs (group_id bigint, number bigint, data bytea, PRIMARY KEY (group_id, number));
ALTER TABLE groups ALTER state SET STORAGE EXTERNAL, ALTER vector_page SET STORAGE EXTERNAL;
ALTER TABLE records ALTER data SET STORAGE EXTERNAL;
ALTER TABLE blobs ALTER data SET STORAGE EXTERNAL;";

const RECALL: &str = "
SELECT state, vector_page, trace_length,
    ARRAY(SELECT data FROM records
          WHERE group_id = $1 AND number > trace_length - $2 ORDER BY number),
    (SELECT data FROM blobs WHERE group_id = $1 AND number = $3)
FROM groups WHERE id = $1";

/// The row lock on the group orders concurrent commits.
const COMMIT: &str = "
WITH updated AS (
    INSERT INTO groups VALUES ($1, cardinality($4::bytea[]), $2, $3)
    ON CONFLICT (id) DO UPDATE SET trace_length = groups.trace_length + excluded.trace_length,
        state = excluded.state, vector_page = excluded.vector_page
    RETURNING id, trace_length
), appended AS (
    INSERT INTO records SELECT id, trace_length - cardinality($4) + ordinality, data
    FROM updated, unnest($4) WITH ORDINALITY AS new_records(data, ordinality)
), added AS (
    INSERT INTO blobs SELECT $1::bigint, $5::bigint, $6::bytea WHERE $5 IS NOT NULL
)
SELECT trace_length FROM updated";

const DELETE: &str = "
WITH deleted_records AS (DELETE FROM records WHERE group_id = $1),
    deleted_blobs AS (DELETE FROM blobs WHERE group_id = $1)
DELETE FROM groups WHERE id = $1";

struct Connection {
    client: Client,
    recall: Statement,
    commit: Statement,
}

/// The connections to a running primary.
pub struct PostgresqlStore {
    connections: Pool<Connection>,
    /// The primary first.
    server_configs: Vec<Config>,
}

impl PostgresqlStore {
    /// Starts the servers and creates the tables.
    pub async fn start(
        servers: &mut ServerSet,
        installation: &Installation,
        client_count: NonZeroUsize,
    ) -> Result<Self> {
        let server_configs = start_servers(servers, installation, client_count.get()).await?;
        let primary = &server_configs[0];
        open_client(primary).await?.batch_execute(SCHEMA).await?;
        let mut connections = Vec::new();
        for _ in 0..client_count.get() {
            let client = open_client(primary).await?;
            let (recall, commit) = (client.prepare(RECALL).await?, client.prepare(COMMIT).await?);
            connections.push(Connection { client, recall, commit });
        }
        Ok(Self { connections: connections.into(), server_configs })
    }

    /// Vacuums and checkpoints, so that the measurement does not pay for the preload.
    pub async fn finish_preload(&self) -> Result<()> {
        let primary = open_client(&self.server_configs[0]).await?;
        // `ANALYZE` commits after the checkpoint, so the standbys have replayed it on return.
        for statement in [
            "VACUUM",
            "CHECKPOINT",
            "SET synchronous_commit = remote_apply",
            "ANALYZE groups, records, blobs",
        ] {
            primary.batch_execute(statement).await?;
        }
        for standby in &self.server_configs[1..] {
            open_client(standby).await?.batch_execute("CHECKPOINT").await?;
        }
        Ok(())
    }

    async fn execute_commit(&self, group_index: usize, commit: Commit) -> Result<u64> {
        let records: Vec<&[u8]> = commit.records.iter().map(|record| &record[..]).collect();
        let (blob_number, blob) =
            commit.blob.as_ref().map(|(number, data)| (i64::from(*number), &data[..])).unzip();
        let (id, state, vector_page) =
            (group_index as i64, &commit.state[..], &commit.vector_page[..]);
        let connection = self.connections.get().await?;
        let row = connection
            .client
            .query_one(
                &connection.commit,
                &[&id, &state, &vector_page, &records, &blob_number, &blob],
            )
            .await?;
        Ok(row.try_get::<_, i64>(0)?.try_into()?)
    }
}

/// Waits until both standbys are synchronous. Returns the client configuration of each server, the
/// primary first.
pub async fn start_servers(
    servers: &mut ServerSet,
    installation: &Installation,
    client_count: usize,
) -> Result<Vec<Config>> {
    servers.drop_privileges().await?;
    servers.write_file("password", &servers.password)?;
    let mut initdb = Command::new(installation.locate_program("initdb")?);
    initdb.args(["--pgdata=template", "--no-sync", "--no-locale", "--encoding=UTF8"]);
    initdb.args(["--auth=scram-sha-256", "--pwfile=password", "--username", USER]);
    servers.run_tool(&initdb).await?;

    let ports = find_free_ports(1 + REPLICA_COUNT)?;
    let mut server_configs = Vec::new();
    for (server_index, &port) in ports.iter().enumerate() {
        let name = format!("server{server_index}");
        // A copy of a cleanly stopped data directory is a valid base backup.
        servers.run_tool(Command::new("cp").args(["-a", "template", &name])).await?;
        let settings = format_settings(&ports, server_index, client_count, &servers.password);
        servers.write_file(&format!("{name}/postgresql.auto.conf"), &settings)?;
        if server_index > 0 {
            servers.write_file(&format!("{name}/standby.signal"), "")?;
        }
        let mut postgres = Command::new(&installation.server);
        servers.start_server(&name, postgres.args(["-D", &name]), StopSignal::QUIT)?;
        let mut config = Config::new();
        config.host(HOST).port(port).user(USER).password(&servers.password);
        // A standby that finds no primary retries only after 5 s.
        servers.wait_until_ready(async || open_client(&config).await).await?;
        server_configs.push(config);
    }
    let readiness = servers.wait_until_ready(async || {
        let client = open_client(&server_configs[0]).await?;
        let query = "SELECT FROM pg_stat_replication WHERE sync_state = 'sync'";
        let standby_count = client.query(query, &[]).await?.len();
        ensure!(standby_count == REPLICA_COUNT, "{standby_count} standbys are synchronous");
        Ok(())
    });
    readiness.await?;
    Ok(server_configs)
}

/// `ports[0]` belongs to the primary.
fn format_settings(
    ports: &[u16],
    server_index: usize,
    client_count: usize,
    password: &str,
) -> String {
    let replication = match server_index {
        0 => format!("synchronous_standby_names = 'FIRST {REPLICA_COUNT} (*)'"),
        _ => format!(
            "primary_conninfo = 'host={HOST} port={} user={USER} password={password}'",
            ports[0]
        ),
    };
    let (port, connection_count) = (ports[server_index], client_count + SPARE_CONNECTION_COUNT);
    format!(
        "{SETTINGS}listen_addresses = '{HOST}'\nport = {port}\n\
         max_connections = {connection_count}\n{replication}\n"
    )
}

/// Connects to one server.
pub async fn open_client(config: &Config) -> Result<Client> {
    let (client, connection) = config.connect(NoTls).await?;
    // The task ends with the client, whose calls report a failure of the connection.
    tokio::spawn(connection);
    Ok(client)
}

impl Store for PostgresqlStore {
    async fn recall(
        &self,
        group_index: usize,
        record_count: usize,
        blob_number: Option<u32>,
    ) -> Result<Recall> {
        let (id, record_count) = (group_index as i64, record_count as i64);
        let connection = self.connections.get().await?;
        let row = connection
            .client
            .query_opt(&connection.recall, &[&id, &record_count, &blob_number.map(i64::from)])
            .await?;
        let Some(row) = row else { return Ok(Recall::default()) };
        let get_bytes =
            |index| row.try_get::<_, Option<Vec<u8>>>(index).map(|data| data.map(Bytes::from));
        Ok(Recall {
            state: get_bytes(0)?,
            vector_page: get_bytes(1)?,
            trace_length: row.try_get::<_, i64>(2)?.try_into()?,
            records: row.try_get::<_, Vec<Vec<u8>>>(3)?.into_iter().map(Bytes::from).collect(),
            blob: get_bytes(4)?,
        })
    }

    async fn commit(&self, group_index: usize, commit: Commit) -> Result<u64, CommitError> {
        self.execute_commit(group_index, commit).await.map_err(convert_commit_error)
    }

    async fn delete_group(&self, group_index: usize) -> Result<()> {
        self.connections.get().await?.client.execute(DELETE, &[&(group_index as i64)]).await?;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn settings_require_three_synced_copies_on_loopback() {
        let cases = [
            (0, "port = 10", "synchronous_standby_names = 'FIRST 2 (*)'"),
            (
                2,
                "port = 12",
                "primary_conninfo = 'host=127.0.0.1 port=10 user=postgres password=p'",
            ),
        ];
        for (server_index, port, replication) in cases {
            let settings = format_settings(&[10, 11, 12], server_index, 16, "p");
            let common =
                ["fsync = on", "synchronous_commit = on", "listen_addresses = '127.0.0.1'"];
            for expected in common.into_iter().chain([port, replication]) {
                assert!(
                    settings.lines().any(|line| line == expected),
                    "{expected:?} in {settings}"
                );
            }
        }
    }
}
