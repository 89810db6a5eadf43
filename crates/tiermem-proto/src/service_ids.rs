//! The archive service in the ID of a pack.
//!
//! Every row, backup and listing that names a pack thereby names its service, and one name never
//! belongs to two services. Bit 28 of the ordinal is set in such an ID, and the last 4 bytes of its
//! boot ID are replaced with the [`ServiceId`]. The remaining 96 random bits keep the name unique.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{BootId, PackId};

const SERVICE_FLAG: u32 = 1 << 28;
const SERVICE_OFFSET: usize = 12;

/// An archive service. The ID moves with the objects of the service when an operator copies them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ServiceId(pub u32);

impl fmt::Display for ServiceId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:08x}", self.0)
    }
}

impl std::str::FromStr for ServiceId {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        u32::from_str_radix(text, 16).map(Self)
    }
}

impl PackId {
    /// The service that receives the PUT of the pack. With `None`, any service may have the pack.
    pub fn get_service(self) -> Option<ServiceId> {
        let id = u128::from_be_bytes(self.boot.0) as u32;
        (self.ordinal & SERVICE_FLAG != 0).then_some(ServiceId(id))
    }

    /// The ID of another pack, which differs from this one only in naming `service`.
    pub fn with_service(mut self, service: ServiceId) -> Self {
        self.boot.0[SERVICE_OFFSET..].copy_from_slice(&service.0.to_be_bytes());
        Self { ordinal: self.ordinal | SERVICE_FLAG, ..self }
    }

    /// Whether `boot` has written the pack.
    pub fn is_written_by(self, boot: BootId) -> bool {
        self.boot.0[..SERVICE_OFFSET] == boot.0[..SERVICE_OFFSET]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BackupObjectKind, Epoch, ShardId};

    #[test]
    fn service_leaves_the_other_parts_of_an_id_unchanged() {
        let (boot, service) = (BootId([7; 16]), ServiceId(0xfedc_ba98));
        let pack = PackId { shard: ShardId(1), epoch: Epoch(2), boot, ordinal: 3 };
        let copy = PackId { ordinal: PackId::FIRST_COPY_ORDINAL, ..pack };
        let manifest = PackId::for_backup(ShardId(1), 2, boot, BackupObjectKind::Manifest, 3);
        for pack in [pack, copy, manifest] {
            let assigned = pack.with_service(service);
            assert_eq!((pack.get_service(), assigned.get_service()), (None, Some(service)));
            assert_eq!(assigned.get_backup_kind(), pack.get_backup_kind());
            assert!(assigned.is_written_by(boot) && !assigned.is_written_by(BootId::default()));
        }
    }
}
