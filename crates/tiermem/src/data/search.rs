//! `search`.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use clap::Args;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use serde::Serialize;
use tiermem_client::api::{Embedding, Metric, Object, SearchHit, SearchRequest};
use tiermem_server::Attributes;

use crate::address::{Address, escape_name};
use crate::connection::Connection;
use crate::output::{print_line, print_table};
use crate::timestamp::parse_unix_time_us;

/// The characters of the text of a hit that the table shows.
const EXCERPT_LENGTH: usize = 60;

/// The arguments of `search`.
#[derive(Args)]
pub struct SearchArguments {
    /// Group or namespace to search
    #[arg(value_name = "NAMESPACE[/GROUP]", value_parser = Address::parse_container)]
    address: Address,
    /// Rank by these keywords
    #[arg(long, allow_hyphen_values = true)]
    text: Option<String>,
    /// Rank by the similarity with this vector, such as '[0.1, 0.2]'
    #[arg(long, value_name = "JSON", value_parser = parse_embedding, allow_hyphen_values = true)]
    vector: Option<Embedding>,
    /// Similarity of vectors
    #[arg(long, default_value = "cosine", value_parser = PossibleValuesParser::new(["cosine", "dot", "l2"]).map(parse_metric))]
    metric: Metric,
    /// Search vectors faster, and miss some of the best objects
    #[arg(long, requires = "vector")]
    approximate: bool,
    /// Select by attributes, such as '{"topic": "travel"}'
    #[arg(long, value_name = "JSON")]
    filter: Option<String>,
    /// In a namespace, select the groups with this prefix
    #[arg(long)]
    prefix: Option<String>,
    /// Select the objects with this prefix
    #[arg(long, value_name = "PREFIX")]
    name_prefix: Option<String>,
    /// Select the objects written at or after this time, such as 2026-05-01T00:00:00Z
    #[arg(long, value_name = "TIME", value_parser = parse_unix_time_us)]
    written_after: Option<u64>,
    /// Select the objects written before this time
    #[arg(long, value_name = "TIME", value_parser = parse_unix_time_us)]
    written_before: Option<u64>,
    /// Number of hits
    #[arg(long, value_name = "COUNT", default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..))]
    limit: u32,
    /// Number of best hits to skip
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    offset: u32,
    /// Leave the idle times and the tiers unchanged
    #[arg(long)]
    no_touch: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: Connection,
}

/// Parses a JSON array of numbers, whose brackets are optional.
pub(super) fn parse_embedding(text: &str) -> Result<Embedding> {
    let json = format!("[{}]", text.trim().trim_start_matches('[').trim_end_matches(']'));
    let values: Vec<f32> =
        serde_json::from_str(&json).context("expected a JSON array of numbers")?;
    ensure!(!values.is_empty(), "the vector has 0 dimensions");
    Ok(Embedding { values })
}

fn parse_metric(name: String) -> Metric {
    Metric::from_str_name(&format!("METRIC_{}", name.to_uppercase())).expect("clap checks the name")
}

impl SearchArguments {
    /// Prints the hits, the best first.
    pub async fn run(self) -> Result<()> {
        let (address, names) = (&self.address, self.address.names());
        ensure!(names.len() < 3, address.report_wrong_form("NAMESPACE[/GROUP]"));
        ensure!(
            names.len() == 1 || self.prefix.is_none(),
            address.report_wrong_form("NAMESPACE with --prefix")
        );
        let request = SearchRequest {
            namespace: names[0].clone(),
            group: names.get(1).cloned(),
            group_prefix: self.prefix.unwrap_or_default(),
            name_prefix: self.name_prefix.unwrap_or_default(),
            vector: self.vector.unwrap_or_default().values,
            metric: self.metric.into(),
            approximate: self.approximate,
            text: self.text,
            filter_json: self.filter.unwrap_or_default(),
            written_after_us: self.written_after,
            written_before_us: self.written_before,
            limit: self.limit,
            offset: self.offset,
            metadata_only: true,
            no_touch: self.no_touch,
            ..Default::default()
        };
        let response = self.connection.create_client()?.search(request).await?;
        if self.json {
            let hits = Vec::from_iter(response.hits.into_iter().map(convert_hit));
            let output = JsonResult { hits, version: response.version };
            return print_line(serde_json::to_string_pretty(&output)?);
        }
        let rows = response.hits.into_iter().map(|hit| {
            let name = escape_name(&hit.object.unwrap_or_default().name, 2);
            [
                hit.score.map_or("-".into(), |score| format!("{score:.4}")),
                format!("{}/{}/{name}", escape_name(&names[0], 0), escape_name(&hit.group, 1)),
                hit.text.chars().take(EXCERPT_LENGTH).collect(),
            ]
        });
        print_table([["SCORE", "ADDRESS", "TEXT"].map(String::from)].into_iter().chain(rows))
    }
}

#[derive(Serialize)]
struct JsonResult {
    hits: Vec<JsonHit>,
    version: u64,
}

#[derive(Serialize)]
struct JsonHit {
    attributes: Attributes,
    group: String,
    metadata: BTreeMap<String, String>,
    name: String,
    score: Option<f64>,
    size: u64,
    text: String,
    version: u64,
    write_time_us: u64,
}

fn convert_hit(hit: SearchHit) -> JsonHit {
    let SearchHit { group, score, text, write_time_us, attributes_json, object, .. } = hit;
    let Object { name, version, size, metadata, .. } = object.unwrap_or_default();
    let attributes = Attributes::from_stored_json(attributes_json);
    JsonHit { attributes, group, metadata, name, score, size, text, version, write_time_us }
}
