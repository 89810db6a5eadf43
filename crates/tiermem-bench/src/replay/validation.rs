//! Checks a whole trace before anything is written, and lists its groups.

use std::collections::HashMap;
use std::io::BufRead;

use anyhow::{Context, Result, ensure};

use super::trace::{GroupName, Kind, Operation, Record, TraceReader};

#[derive(Default)]
struct Validator {
    kinds_by_group: HashMap<GroupName, HashMap<String, Kind>>,
    preload_group: Option<GroupName>,
}

/// Returns every group that the trace names, or the first format error.
pub fn validate_trace(reader: TraceReader<impl BufRead>) -> Result<Vec<GroupName>> {
    let mut validator = Validator::default();
    for entry in reader {
        let (line, record) = entry?;
        validator.check_record(record).with_context(|| format!("line {line}"))?;
    }
    Ok(validator.kinds_by_group.into_keys().collect())
}

impl Validator {
    fn check_record(&mut self, record: Record) -> Result<()> {
        match record {
            Record::Preload(preload) => {
                let group = preload.group;
                if self.preload_group.as_ref() != Some(&group) {
                    ensure!(
                        !self.kinds_by_group.contains_key(&group),
                        "the preload records of group {group} are not contiguous"
                    );
                    self.preload_group = Some(group.clone());
                }
                let kinds = self.kinds_by_group.entry(group).or_default();
                let name = preload.object;
                ensure!(!kinds.contains_key(&name), "object {name:?} is preloaded twice");
                kinds.insert(name, preload.kind);
            }
            Record::Read(read) => {
                self.kinds_by_group.entry(read.group).or_default();
            }
            Record::Commit(Operation { group, arguments: commit, .. }) => {
                let kinds = self.kinds_by_group.entry(group).or_default();
                let puts = commit.puts.into_iter().map(|put| (put.object, put.kind));
                let appends = commit.appends.into_iter().map(|append| (append.object, Kind::Trace));
                for (name, kind) in puts.chain(appends) {
                    let previous = *kinds.entry(name.clone()).or_insert(kind);
                    ensure!(
                        (previous == Kind::Trace) == (kind == Kind::Trace),
                        "object {name:?} changes from kind {previous:?} to {kind:?} without a delete"
                    );
                }
                for name in &commit.deletes {
                    kinds.remove(name);
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    fn create_record(record_type: &str, overrides: Value) -> String {
        let mut record = match record_type {
            "header" => json!({"format_version": 1, "time_compression": 60, "duration_us": 100,
                "payload_seed": 7}),
            "preload" => json!({"object": "a", "kind": "state", "age_s": 5, "size": 32}),
            "read" => json!({"time_us": 10, "phase": "p", "objects": ["a"], "trace_tail": 1}),
            _ => json!({"time_us": 10, "phase": "p", "puts": [], "appends": [], "deletes": []}),
        };
        let fields = record.as_object_mut().unwrap();
        let address = json!({"type": record_type, "namespace": "n", "group": "g"});
        fields.extend([address, overrides].iter().flat_map(|v| v.as_object().unwrap().clone()));
        fields.retain(|_, value| !value.is_null());
        record.to_string()
    }

    fn validate_lines(lines: &[String]) -> Result<Vec<GroupName>, String> {
        let text = lines.join("\n");
        TraceReader::new(text.as_bytes(), "x-")
            .and_then(validate_trace)
            .map_err(|error| format!("{error:#}"))
    }

    #[test]
    fn put_may_change_the_kind_and_a_trace_may_follow_a_delete() {
        let lines = [
            create_record("header", json!({})),
            create_record("preload", json!({})),
            String::new(),
            create_record("commit", json!({"puts": [{"object": "a", "kind": "blob", "size": 32}]})),
            create_record("commit", json!({"deletes": ["a"]})),
            create_record("commit", json!({"appends": [{"object": "a", "record_sizes": [32]}]})),
        ];
        let expected = GroupName { namespace: "x-n".into(), group: "g".into() };
        assert_eq!(validate_lines(&lines), Ok(vec![expected]));
    }

    #[test]
    fn invalid_header_is_rejected() {
        let cases = [
            (vec![], "the header is missing"),
            (vec![create_record("read", json!({}))], "type is \"read\""),
            (vec![create_record("header", json!({"format_version": 2}))], "format_version is 2"),
            (vec![create_record("header", json!({"duration_us": null}))], "`duration_us`"),
        ];
        for (lines, expected) in cases {
            let message = validate_lines(&lines).unwrap_err();
            assert!(message.starts_with("line 1: ") && message.contains(expected), "{message}");
        }
    }

    #[test]
    fn invalid_record_is_rejected_with_its_line_number() {
        let preload = |overrides| create_record("preload", overrides);
        let read = |overrides| create_record("read", overrides);
        let commit = |overrides| create_record("commit", overrides);
        let put = |kind, size| json!([{"object": "b", "kind": kind, "size": size}]);
        let append = |name, sizes: &[u32]| json!([{"object": name, "record_sizes": sizes}]);
        let cases = [
            (vec!["{".to_owned()], "EOF while parsing an object at column 1"),
            (vec![create_record("header", json!({}))], "unknown variant `header`"),
            (vec![read(json!({"trace_tail": null}))], "missing field `trace_tail`"),
            (vec![read(json!({"time_us": -1}))], "expected u64"),
            (vec![read(json!({"time_us": 100}))], "not below duration_us=100"),
            (vec![read(json!({})), read(json!({"time_us": 9}))], "below the previous time_us=10"),
            (vec![read(json!({})), preload(json!({}))], "follows an operation"),
            (vec![read(json!({"group": "x".repeat(65)}))], "1 to 64 ASCII"),
            (vec![read(json!({"objects": ["é"]}))], "1 to 64 ASCII"),
            (vec![preload(json!({}))], "preloaded twice"),
            (vec![preload(json!({"group": "h"})), preload(json!({"object": "b"}))], "contiguous"),
            (vec![preload(json!({"object": "b", "kind": "trace"}))], "needs record_sizes"),
            (vec![preload(json!({"object": "b", "size": null}))], "needs size"),
            (vec![commit(json!({"puts": put("blob", 31)}))], "size 31 is outside"),
            (vec![commit(json!({"puts": put("trace", 32)}))], "has kind trace"),
            (vec![commit(json!({"puts": put("blob", 32), "deletes": ["b"]}))], "more than once"),
            (vec![commit(json!({"appends": append("b", &[16 << 20; 3])}))], "exceeds the limit"),
            (vec![commit(json!({"appends": append("a", &[32])}))], "without a delete"),
        ];
        for (records, expected) in cases {
            let lines = [vec![create_record("header", json!({})), preload(json!({}))], records];
            let lines = lines.concat();
            let message = validate_lines(&lines).unwrap_err();
            assert!(message.starts_with(&format!("line {}: ", lines.len())), "{message}");
            assert!(message.contains(expected), "expected {expected:?} in {message:?}");
        }
    }
}
