//! pgvector on the PostgreSQL servers of `turn --peers`. A search is one prepared statement.

use std::sync::Arc;

use anyhow::Result;
use deadpool::unmanaged::Pool;
use tokio_postgres::{Client, Config, Statement};

use super::dataset::{HIT_COUNT, Item};
use super::load::{Load, Measurement, SearchKind, SearchSystem};
use crate::turn::peers::postgresql::open_client;

const MIN_RECALL: f64 = 0.95;
/// A longer vector does not fit into a page of the table.
const MAX_INLINE_DIMENSION_COUNT: usize = 1800;

struct Pgvector(Pool<(Client, Statement)>);

impl SearchSystem for Pgvector {
    const NAME: &str = "pgvector";

    async fn search(&self, _: SearchKind, query: &Item, _: usize) -> Result<Vec<usize>> {
        let connection = self.0.get().await?;
        let rows =
            connection.0.query(&connection.1, &[&query.embedding, &(query.user as i64)]).await?;
        Ok(rows.iter().map(|row| row.get::<_, i64>(0) as usize).collect())
    }
}

impl Pgvector {
    async fn connect(config: &Config, load: &Load, settings: &str) -> Result<Arc<Self>> {
        let has_one_user = load.dataset.items.iter().all(|item| item.user == 0);
        let user = if has_one_user { "0" } else { "user_id" };
        // The subquery converts the vector once, and not for each row.
        let query = format!(
            "SELECT id, text FROM items WHERE {user} = $2::bigint
             ORDER BY embedding <=> (SELECT $1::real[]::vector) LIMIT {HIT_COUNT}"
        );
        let mut connections = Vec::new();
        for _ in 0..load.concurrency {
            let client = open_client(config).await?;
            client.batch_execute(settings).await?;
            let statement = client.prepare(&query).await?;
            connections.push((client, statement));
        }
        Ok(Arc::new(Self(connections.into())))
    }
}

/// Measures exact searches, and then HNSW with the lowest `ef_search` from 40 that reaches `MIN_RECALL`.
pub async fn measure_pgvector(config: &Config, load: &Load) -> Result<[Measurement; 2]> {
    let (client, items) = (open_client(config).await?, &load.dataset.items);
    let dimension_count = items[0].embedding.len();
    let storage = if dimension_count <= MAX_INLINE_DIMENSION_COUNT { "PLAIN" } else { "EXTERNAL" };
    let schema = format!(
        "CREATE EXTENSION vector;
         CREATE TABLE items (user_id bigint, id bigint, text text,
             embedding vector({dimension_count}) STORAGE {storage}, PRIMARY KEY (user_id, id));
         BEGIN"
    );
    client.batch_execute(&schema).await?;
    let insert = client.prepare("INSERT INTO items VALUES ($1, $2, $3, $4::real[])").await?;
    for (item, id) in items.iter().zip(0i64..) {
        client.execute(&insert, &[&(item.user as i64), &id, &item.text, &item.embedding]).await?;
    }
    for statement in ["COMMIT", "VACUUM ANALYZE", "CHECKPOINT"] {
        client.batch_execute(statement).await?;
    }
    let system = Pgvector::connect(config, load, "SET enable_seqscan = on").await?;
    let exact = load.measure_kind(&system, SearchKind::Exact).await?;
    drop(system);

    let create_index = "SET maintenance_work_mem = '1GB'; SET max_parallel_maintenance_workers = 7;
        CREATE INDEX ON items USING hnsw (embedding vector_cosine_ops)";
    client.batch_execute(create_index).await?;
    let mut candidate_count = 40;
    loop {
        let settings = format!(
            "SET hnsw.ef_search = {candidate_count}; SET hnsw.iterative_scan = strict_order"
        );
        let system = Pgvector::connect(config, load, &settings).await?;
        let approximate = load.measure_kind(&system, SearchKind::Approximate).await?;
        candidate_count = candidate_count * 3 / 2;
        if approximate.recall >= Some(MIN_RECALL) || candidate_count > 1000 {
            return Ok([exact, approximate]);
        }
    }
}
