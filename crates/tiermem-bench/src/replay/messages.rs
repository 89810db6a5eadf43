//! Converts trace records to requests, and responses to observations.

use std::collections::BTreeMap;

use tiermem_client::Bytes;
use tiermem_proto::api::{self, CommitRequest, ReadRequest, ReadResponse, trace_read::Start};

use super::model::{Observation, Selection};
use super::trace::{Commit, GroupName, Kind};
use crate::payload::{PayloadCodec, WriteId};

const KINDS: [(Kind, api::Kind); 4] = [
    (Kind::State, api::Kind::State),
    (Kind::Vector, api::Kind::Vector),
    (Kind::Blob, api::Kind::Blob),
    (Kind::Trace, api::Kind::Trace),
];

/// Generates the payloads that one line of the trace writes.
#[derive(Clone, Copy)]
pub struct LineWriter {
    pub seed: u64,
    pub line: u64,
}

impl LineWriter {
    /// Creates the put of `name`.
    pub fn create_put(self, name: &str, kind: Kind, size: u32) -> api::Put {
        let (_, kind) = KINDS.into_iter().find(|(key, _)| *key == kind).expect("KINDS is complete");
        let data = self.generate_payload(name, 0, size);
        api::Put { name: name.to_owned(), kind: kind.into(), data, ..api::Put::default() }
    }

    /// Creates an append of the records of this line from `first_index` on.
    pub fn create_append(self, name: &str, first_index: usize, sizes: &[u32]) -> api::Append {
        let indexed_sizes = (first_index as u64..).zip(sizes);
        let records = indexed_sizes.map(|(index, &size)| self.generate_payload(name, index, size));
        api::Append { name: name.to_owned(), records: records.collect() }
    }

    /// Creates the request of a commit line.
    pub fn create_commit_request(self, group: &GroupName, commit: &Commit) -> CommitRequest {
        let puts = commit.puts.iter().map(|put| self.create_put(&put.object, put.kind, put.size));
        let appends = commit.appends.iter();
        CommitRequest {
            namespace: group.namespace.clone(),
            group: group.group.clone(),
            puts: puts.collect(),
            appends: appends.map(|a| self.create_append(&a.object, 0, &a.record_sizes)).collect(),
            deletes: commit.deletes.clone(),
            ..CommitRequest::default()
        }
    }

    fn generate_payload(self, name: &str, index: u64, size: u32) -> Bytes {
        let write = WriteId { commit: self.line, index };
        PayloadCodec::new(self.seed, name).generate(write, size as usize)
    }
}

/// Creates a read of `names`. The API selects traces and other objects differently.
pub fn create_read_request(
    group: &GroupName,
    names: &[String],
    selection: &Selection,
    is_trace: impl Fn(&str) -> bool,
) -> ReadRequest {
    let (start, limit) = match selection {
        Selection::Tail(count) => (Start::Last(*count), None),
        Selection::Page(offsets) => {
            (Start::Offset(offsets.start), Some(offsets.end - offsets.start))
        }
    };
    let GroupName { namespace, group } = group.clone();
    let mut request = ReadRequest { namespace, group, ..ReadRequest::default() };
    for name in names.iter().cloned() {
        if is_trace(&name) {
            request.traces.push(api::TraceRead { name, start: Some(start), limit });
        } else {
            request.objects.push(api::ObjectRead { name, ..api::ObjectRead::default() });
        }
    }
    request
}

/// Sums the sizes of the returned payloads and records.
pub fn count_response_bytes(response: &ReadResponse) -> u64 {
    let records = response.traces.iter().flat_map(|trace| &trace.records);
    let payloads = response.objects.iter().map(|object| &object.data);
    payloads.chain(records).map(|payload| payload.len() as u64).sum()
}

/// Verifies every byte of `response` and returns one observation for each of `names`.
pub fn decode_response<'a>(
    seed: u64,
    names: &'a [String],
    response: &ReadResponse,
) -> Result<Vec<(&'a str, Observation)>, String> {
    let identify_payload = |name: &str, payload: &[u8]| {
        PayloadCodec::new(seed, name).identify(payload).ok_or_else(|| {
            format!("a payload of {} bytes of object {name:?} matches no write", payload.len())
        })
    };
    let mut observations: BTreeMap<_, _> =
        names.iter().map(|name| (name.as_str(), Observation::Absent)).collect();
    let mut add_observation = |name: &str, observation| match observations.get_mut(name) {
        Some(entry @ Observation::Absent) => {
            *entry = observation;
            Ok(())
        }
        _ => Err(format!("object {name:?} was returned twice or without being requested")),
    };
    for object in &response.objects {
        let write = identify_payload(&object.name, &object.data)?;
        let kind = KINDS.into_iter().find(|(_, kind)| i32::from(*kind) == object.kind);
        let (kind, _) = kind.ok_or_else(|| format!("kind {} is unknown", object.kind))?;
        add_observation(&object.name, Observation::Payload { kind, write })?;
    }
    for api::Trace { name, length, first_offset, records, .. } in &response.traces {
        let records = records.iter().map(|record| identify_payload(name, record));
        let records = records.collect::<Result<_, _>>()?;
        let trace = Observation::Trace { length: *length, first_offset: *first_offset, records };
        add_observation(name, trace)?;
    }
    Ok(observations.into_iter().collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_response() -> ReadResponse {
        let writer = LineWriter { seed: 7, line: 9 };
        let api::Put { name, kind, data, .. } = writer.create_put("a", Kind::Blob, 40);
        let records = writer.create_append("b", 4, &[32]).records;
        let trace = api::Trace { name: "b".into(), length: 1, records, ..<_>::default() };
        ReadResponse {
            objects: vec![api::Object { name, kind, data, ..<_>::default() }],
            traces: vec![trace],
            ..ReadResponse::default()
        }
    }

    #[test]
    fn decode_response_identifies_writes_and_absent_objects() {
        let names = ["a", "b", "c"].map(String::from);
        let records = vec![WriteId { commit: 9, index: 4 }];
        let expected = vec![
            (
                "a",
                Observation::Payload { kind: Kind::Blob, write: WriteId { commit: 9, index: 0 } },
            ),
            ("b", Observation::Trace { length: 1, first_offset: 0, records }),
            ("c", Observation::Absent),
        ];
        assert_eq!(decode_response(7, &names, &create_response()), Ok(expected));
    }

    #[test]
    fn decode_response_rejects_damaged_responses() {
        type Damage = fn(&mut ReadResponse);
        let cases: [(&str, Damage); 5] = [
            ("truncated object", |response| response.objects[0].data.truncate(39)),
            ("corrupt record", |response| response.traces[0].records[0] = vec![0; 32].into()),
            ("data of another object", |response| response.objects[0].name = "c".into()),
            ("repeated object", |response| response.objects.push(response.objects[0].clone())),
            ("object that was not requested", |response| response.traces.push(<_>::default())),
        ];
        let names = ["a", "b", "c"].map(String::from);
        for (case_name, damage) in cases {
            let mut response = create_response();
            damage(&mut response);
            assert!(decode_response(7, &names, &response).is_err(), "case: {case_name}");
        }
    }
}
