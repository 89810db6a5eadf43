//! Valkey: independent shards, each a primary and two replicas that fsync every write.
//! A recall or a commit is one pipelined transaction, and therefore one round trip.

use std::num::NonZeroUsize;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use deadpool::unmanaged::{Object, Pool};
use redis::aio::MultiplexedConnection;
use redis::{AsyncConnectionConfig, Pipeline};

use super::REPLICA_COUNT;
use super::installation::Installation;
use super::processes::{HOST, ServerSet, StopSignal, find_free_ports};
use super::timeout_store::convert_commit_error;
use crate::turn::store::{Commit, CommitError, Recall, Store};

/// Bounds one readiness probe. A commit has no limit on the server.
const PROBE_TIMEOUT_MS: u64 = 1000;

const SETTINGS: &str = r#"
appendonly yes
appendfsync always
# No fork, snapshot or rewrite competes with the measurement.
auto-aof-rewrite-percentage 0
save ""
repl-diskless-sync-delay 0
# The preload must not disconnect a replica that lags.
client-output-buffer-limit replica 0 0 0
"#;

/// The reply of `WAITAOF`: the numbers of primaries and of replicas that have fsynced.
type SyncCounts = (usize, usize);
/// The values of `MGET`, the trace length and the newest records.
type RecallReply = (Vec<Option<Vec<u8>>>, u64, Vec<Vec<u8>>);

/// The connections to the primaries. `WAITAOF` blocks its connection, so calls do not share one.
pub struct ValkeyStore {
    shards: Vec<Pool<MultiplexedConnection>>,
}

impl ValkeyStore {
    /// Starts the servers and waits until every replica confirms a write.
    pub async fn start(
        servers: &mut ServerSet,
        installation: &Installation,
        shard_count: NonZeroUsize,
        client_count: NonZeroUsize,
    ) -> Result<Self> {
        let mut shards = Vec::new();
        let ports = find_free_ports(shard_count.get() * (1 + REPLICA_COUNT))?;
        for shard_ports in ports.chunks(1 + REPLICA_COUNT) {
            let primary_port = shard_ports[0];
            let client = redis::Client::open(format!(
                "redis://:{}@{HOST}:{primary_port}",
                servers.password
            ))?;
            for &port in shard_ports {
                let name = format!("server{port}");
                std::fs::create_dir(servers.get_directory().join(&name))?;
                let config_path = format!("{name}.conf");
                let settings = format_settings(&name, port, primary_port, &servers.password);
                servers.write_file(&config_path, &settings)?;
                let mut command = Command::new(&installation.server);
                servers.start_server(&name, command.arg(config_path), StopSignal::KILL)?;
                servers.wait_until_ready(async || open_connection(&client).await).await?;
            }
            servers.wait_until_ready(async || probe_replicas(&client).await).await?;
            let mut connections = Vec::new();
            for _ in 0..client_count.get() {
                connections.push(open_connection(&client).await?);
            }
            shards.push(connections.into());
        }
        Ok(Self { shards })
    }

    async fn get_connection(&self, group_index: usize) -> Result<Object<MultiplexedConnection>> {
        Ok(self.shards[group_index % self.shards.len()].get().await?)
    }

    async fn execute_commit(&self, group_index: usize, commit: Commit) -> Result<u64> {
        let pipeline = build_commit(group_index, &commit);
        let mut connection = self.get_connection(group_index).await?;
        let ((trace_length, _), sync_counts): ((u64, redis::Value), _) =
            pipeline.query_async(&mut *connection).await?;
        check_sync_counts(sync_counts)?;
        Ok(trace_length)
    }
}

fn format_settings(directory: &str, port: u16, primary_port: u16, password: &str) -> String {
    let mut settings = format!(
        "{SETTINGS}bind {HOST}\nport {port}\ndir {directory}\n\
         requirepass {password}\nmasterauth {password}\n"
    );
    if port != primary_port {
        settings += &format!("replicaof {HOST} {primary_port}\n");
    }
    settings
}

async fn open_connection(client: &redis::Client) -> Result<MultiplexedConnection> {
    let config =
        AsyncConnectionConfig::new().set_connection_timeout(None).set_response_timeout(None);
    let connection = client.get_multiplexed_async_connection_with_config(&config).await;
    connection.context("cannot connect to a primary")
}

async fn probe_replicas(client: &redis::Client) -> Result<()> {
    let mut pipeline = redis::pipe();
    pipeline.set("probe", 1).ignore();
    pipeline.cmd("WAITAOF").arg(1).arg(REPLICA_COUNT).arg(PROBE_TIMEOUT_MS);
    let (sync_counts,) = pipeline.query_async(&mut open_connection(client).await?).await?;
    check_sync_counts(sync_counts)
}

fn check_sync_counts(sync_counts: SyncCounts) -> Result<()> {
    let expected = (1, REPLICA_COUNT);
    ensure!(sync_counts == expected, "WAITAOF returned {sync_counts:?}, expected {expected:?}");
    Ok(())
}

fn format_key(group_index: usize, name: &str) -> String {
    format!("{group_index}:{name}")
}

/// `MULTI` and `EXEC` are explicit because `WAITAOF` does not block inside a transaction.
fn build_commit(group_index: usize, commit: &Commit) -> Pipeline {
    let mut pipeline = redis::pipe();
    pipeline.cmd("MULTI").ignore();
    pipeline.cmd("RPUSH").arg(format_key(group_index, "trace"));
    for record in &commit.records {
        pipeline.arg(&record[..]);
    }
    pipeline.ignore().cmd("MSET");
    pipeline.arg(format_key(group_index, "state")).arg(&commit.state[..]);
    pipeline.arg(format_key(group_index, "vector")).arg(&commit.vector_page[..]);
    if let Some((number, data)) = &commit.blob {
        pipeline.arg(format_key(group_index, &format!("blob:{number}"))).arg(&data[..]);
    }
    pipeline.ignore().cmd("EXEC");
    pipeline.cmd("WAITAOF").arg(1).arg(REPLICA_COUNT).arg(0);
    pipeline
}

impl Store for ValkeyStore {
    async fn recall(
        &self,
        group_index: usize,
        record_count: usize,
        blob_number: Option<u32>,
    ) -> Result<Recall> {
        let trace_key = format_key(group_index, "trace");
        let mut pipeline = redis::pipe();
        pipeline.atomic().cmd("MGET");
        pipeline.arg(format_key(group_index, "state")).arg(format_key(group_index, "vector"));
        if let Some(number) = blob_number {
            pipeline.arg(format_key(group_index, &format!("blob:{number}")));
        }
        pipeline.llen(&trace_key).lrange(&trace_key, -(record_count as isize), -1);
        let mut connection = self.get_connection(group_index).await?;
        let (values, trace_length, records): RecallReply =
            pipeline.query_async(&mut *connection).await?;
        let mut values = values.into_iter().map(|value| value.map(Bytes::from));
        Ok(Recall {
            state: values.next().flatten(),
            vector_page: values.next().flatten(),
            blob: values.next().flatten(),
            trace_length,
            records: records.into_iter().map(Bytes::from).collect(),
        })
    }

    async fn commit(&self, group_index: usize, commit: Commit) -> Result<u64, CommitError> {
        self.execute_commit(group_index, commit).await.map_err(convert_commit_error)
    }

    async fn delete_group(&self, group_index: usize) -> Result<()> {
        let mut connection = self.get_connection(group_index).await?;
        let pattern = format_key(group_index, "*");
        let keys: Vec<String> =
            redis::cmd("KEYS").arg(pattern).query_async(&mut *connection).await?;
        if !keys.is_empty() {
            redis::cmd("UNLINK").arg(keys).exec_async(&mut *connection).await?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn commit_is_one_transaction_followed_by_waitaof() {
        let commit = Commit {
            state: "s".into(),
            vector_page: "v".into(),
            records: vec!["r1".into(), "r2".into()],
            blob: Some((3, "b".into())),
        };
        let request = String::from_utf8(build_commit(7, &commit).get_packed_pipeline()).unwrap();
        let words: Vec<_> = request.lines().filter(|line| !line.starts_with(['*', '$'])).collect();
        let expected =
            "MULTI RPUSH 7:trace r1 r2 MSET 7:state s 7:vector v 7:blob:3 b EXEC WAITAOF 1 2 0";
        assert_eq!(words.join(" "), expected);
    }

    #[test]
    fn commit_needs_three_synced_copies() {
        for (sync_counts, expected) in [((1, 2), true), ((1, 1), false), ((0, 2), false)] {
            assert_eq!(check_sync_counts(sync_counts).is_ok(), expected, "counts: {sync_counts:?}");
        }
    }

    #[test]
    fn settings_sync_every_write_and_only_replicas_follow_the_primary() {
        for (port, is_replica) in [(10, false), (11, true)] {
            let settings = format_settings("data", port, 10, "p");
            let has_line = |expected| settings.lines().any(|line| line == expected);
            assert!(has_line("appendfsync always") && has_line("bind 127.0.0.1"));
            assert_eq!(has_line("replicaof 127.0.0.1 10"), is_replica, "port: {port}");
        }
    }
}
