//! Searches that select all objects of a group, so that the history checks them like reads. The write
//! ID of an object determines its search fields, and so its score.

use std::sync::atomic::Ordering;

use rand::Rng;
use rand::rngs::SmallRng;
use tiermem_proto::{ErrorKind, Result, api};

use super::{Store, Workload, identify_bytes, increment};
use crate::history::{CORRUPT, Call, Snapshot, WriteId};

const COMMON_WORD: &str = "memory";

fn derive_fields(id: WriteId) -> api::SearchFields {
    api::SearchFields {
        embeddings: vec![api::Embedding { values: vec![(id % 1009) as f32, 1.0] }],
        text: format!("{COMMON_WORD} {id}"),
        attributes_json: format!(r#"{{"id":{id}}}"#),
        ..Default::default()
    }
}

/// Returns the write that produced all of `hit`, or [`CORRUPT`].
fn identify_hit(request: &api::SearchRequest, hit: &api::SearchHit, hit_count: usize) -> WriteId {
    let id = hit.object.as_ref().map_or(CORRUPT, |object| identify_bytes(&object.data));
    let fields = derive_fields(id);
    let vector_score = request.vector.first().map(|_| fields.embeddings[0].values[0]);
    // All texts have the word once, and equal lengths, so only their count determines the score.
    let text_score = (0.5 / (hit_count as f64 + 0.5)).ln_1p() as f32;
    let expected = [vector_score, request.text.is_some().then_some(text_score)];
    let is_intact = [hit.vector_score, hit.text_score].map(|s| s.map(|s| s as f32)) == expected
        && (&hit.text, &hit.attributes_json) == (&fields.text, &fields.attributes_json);
    if is_intact { id } else { CORRUPT }
}

impl Workload {
    /// Gives all objects search fields, and replaces some reads by searches. It must precede all commits.
    pub fn enable_searches(&self) {
        self.has_searches.store(true, Ordering::Relaxed);
    }

    pub(super) fn derive_search_fields(&self, id: WriteId) -> Option<api::SearchFields> {
        self.has_searches.load(Ordering::Relaxed).then(|| derive_fields(id))
    }

    /// Draws whether the next read is a search.
    pub(super) fn should_search(&self, random: &mut SmallRng) -> bool {
        self.has_searches.load(Ordering::Relaxed) && random.random()
    }

    /// Sends a random kind of search, and records it as a read of all objects and no records.
    pub async fn search(
        &self,
        store: &dyn Store,
        group: usize,
        random: &mut SmallRng,
    ) -> Result<Snapshot> {
        let (namespace, group) = self.name_group(group);
        let request = api::SearchRequest {
            namespace,
            group: Some(group.clone()),
            vector: if random.random() { vec![1.0, 0.0] } else { Vec::new() },
            metric: api::Metric::Dot.into(),
            text: random.random::<bool>().then(|| COMMON_WORD.into()),
            filter_json: if random.random() { r#"{"id":{"$gt":0}}"# } else { "" }.into(),
            no_touch: random.random_bool(0.3),
            ..Default::default()
        };
        let start = self.recorder.advance_time();
        let response = store.search(request.clone()).await.inspect_err(|error| {
            assert!(error.kind() != ErrorKind::Internal, "a search of {group:?} failed: {error}");
            increment(&self.counts.failed_reads);
        })?;
        let objects = response.hits.iter().map(|hit| {
            let name = hit.object.as_ref().and_then(|object| object.name.parse().ok());
            (name.unwrap_or(u8::MAX), identify_hit(&request, hit, response.hits.len()))
        });
        let snapshot = Snapshot {
            version: response.version,
            objects: objects.collect(),
            ..Default::default()
        };
        assert_eq!(snapshot.objects.len(), response.hits.len(), "a name repeats in {response:?}");
        increment(&self.counts.reads);
        self.recorder.record(
            &group,
            start,
            Call::Read { tail: Some(0), snapshot: snapshot.clone() },
        );
        Ok(snapshot)
    }
}
