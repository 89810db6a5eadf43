//! Prepares the search fields of a commit.

use tiermem_admission::{FlowId, Resource, SMALL_CALL_BYTES};
use tiermem_member::WriteTime;
use tiermem_proto::search_limits::MAX_WRITE_TIME_US;
use tiermem_proto::{DisputedTime, Error, Result, api};
use tiermem_search::{EncodedDocument, encode_document};
use tiermem_transport::split_by_size;

use super::run_step;
use crate::node::Node;

/// A commit with more bytes of attributes parses them outside the request workers.
const MAX_DIRECT_ATTRIBUTE_BYTES: u64 = SMALL_CALL_BYTES / 8;
/// The attributes of one step. A single object may have more.
const STEP_ATTRIBUTE_BYTES: u64 = SMALL_CALL_BYTES;

/// Encodes, for each put of `request` with search fields, the bytes that precede its data in its first
/// payload. It normalizes the attributes in `request` for the digest of the commit.
pub(in crate::data) async fn encode_search_fields(
    node: &Node,
    flow: FlowId,
    request: &mut api::CommitRequest,
) -> Result<Vec<EncodedDocument>> {
    let (mut inputs, mut attribute_bytes) = (Vec::new(), 0);
    for put in &mut request.puts {
        let Some(fields) = &mut put.search else { continue };
        // An export may have such a time from a release that accepted it.
        if fields.write_time_us > MAX_WRITE_TIME_US && request.imported.is_none() {
            return Err(Error::invalid_argument(format!(
                "write_time_us of {:?} is {}, but must be Unix microseconds of at most {MAX_WRITE_TIME_US}",
                put.name, fields.write_time_us
            )));
        }
        attribute_bytes += fields.attributes_json.len() as u64;
        inputs.push((put.name.clone(), std::mem::take(fields)));
    }
    let is_large = attribute_bytes > MAX_DIRECT_ATTRIBUTE_BYTES;
    if is_large {
        node.store.admission.check_delay(Resource::SearchSteps, flow)?;
    }
    let mut outputs = Vec::with_capacity(inputs.len());
    for batch in split_by_size(inputs, STEP_ATTRIBUTE_BYTES, |(_, fields)| {
        fields.attributes_json.len() as u32
    }) {
        let encode_fields = move |(name, fields): (String, api::SearchFields)| {
            let (document, attributes_json) = encode_document(&name, &fields)?;
            Ok((api::SearchFields { attributes_json, ..fields }, document))
        };
        let step = move || batch.into_iter().map(encode_fields).collect::<Result<Vec<_>>>();
        outputs.extend(if is_large { run_step(node, flow, step).await? } else { step()? });
    }
    let (all_fields, documents): (Vec<_>, _) = outputs.into_iter().unzip();
    let targets = request.puts.iter_mut().filter_map(|put| put.search.as_mut());
    targets.zip(all_fields).for_each(|(target, fields)| *target = fields);
    Ok(documents)
}

/// Gives the current time to those `documents` that have no write time, and returns it if it is
/// disputed. It differs between attempts, so the digest of the commit must not cover it.
pub(in crate::data) async fn assign_write_times(
    node: &Node,
    documents: &mut [EncodedDocument],
) -> Result<Option<Box<DisputedTime>>> {
    if documents.iter().all(|document| document.has_write_time) {
        return Ok(None);
    }
    let (now_us, disputed_time) = fetch_write_time(node).await?;
    for document in documents.iter_mut().filter(|document| !document.has_write_time) {
        document.append_write_time(now_us, disputed_time.is_some());
    }
    Ok(disputed_time)
}

async fn fetch_write_time(node: &Node) -> Result<(u64, Option<Box<DisputedTime>>)> {
    match node.member.clock.fetch_write_time().await? {
        WriteTime::Disputed { time, .. } => Ok((time.time_us, Some(Box::new(time)))),
        time => Ok((time.require_plurality()?, None)),
    }
}
