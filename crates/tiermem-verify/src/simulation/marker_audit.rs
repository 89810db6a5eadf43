//! Checks that no row refers to a pack before a recorded sequence marker has followed its PUT.
//!
//! A simulated service numbers its writes in their ETags, so the audit needs no clock and no state of the
//! node that has uploaded the pack.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Result, ensure};
use futures::FutureExt;
use object_store::memory::InMemory;
use object_store::{ObjectStoreExt, path::Path};
use tiermem_proto::PackId;
use tiermem_storage::pack::{SequenceMarkers, format_pack_path};

use super::{Cluster, Machine};

#[derive(Clone, Default)]
pub(super) struct MarkerAudit {
    /// The newest markers in the map of any node, after their sequence number.
    recorded: (u64, SequenceMarkers),
    checked_packs: BTreeSet<PackId>,
}

fn find_write_number(objects: &InMemory, path: &Path) -> Option<u64> {
    objects.head(path).now_or_never()?.ok()?.e_tag?.trim_matches('"').parse().ok()
}

impl MarkerAudit {
    pub fn observe_maps(&mut self, machines: &[Arc<Machine>]) {
        for map in machines
            .iter()
            .filter_map(|machine| Some(machine.get_service()?.get_node().ok()?.member.get_map()))
        {
            let archive = &map.extension.archive;
            if archive.sequence > self.recorded.0 {
                self.recorded = (archive.sequence, archive.markers.clone());
            }
        }
    }

    /// Checks `pack` when a row first refers to it.
    pub fn check_pack(&mut self, cluster: &Cluster, pack: PackId) -> Result<()> {
        if !self.checked_packs.insert(pack) {
            return Ok(());
        }
        let cluster_id = cluster.get_cluster_id();
        let path = format_pack_path(cluster_id, pack);
        let objects = cluster.archive.find_objects(&path);
        let Some(pack_number) = find_write_number(objects, &path) else { return Ok(()) };
        let has_later_marker = self.recorded.1.iter().any(|(writer_id, numbers)| {
            numbers.iter().enumerate().any(|(index, number)| {
                let marker = format!("{cluster_id}/sequence/{writer_id:016x}/{number:020}-{index}");
                find_write_number(objects, &marker.into()) > Some(pack_number)
            })
        });
        ensure!(has_later_marker, "no recorded marker has followed {path}: {:x?}", self.recorded);
        Ok(())
    }
}

impl Cluster {
    /// Starts the audit of the markers. The objects of the archive must not be copied or replaced afterwards.
    pub fn enable_marker_audit(&self) {
        self.auditor.lock().markers = Some(MarkerAudit::default());
    }
}
