//! The revocations of signed tokens.
//!
//! A token carries the map version in which it was signed, as its generation. A revocation raises the least
//! valid generation of one namespace to the version that records it.
//!
//! Invariant: the least valid generation of a namespace never falls. An entry leaves the list only by
//! raising that of its whole tenant, so no clock can make a revoked token valid again.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tiermem_proto::{Error, ErrorKind, Grant, TokenId};
use xxhash_rust::xxh3::xxh3_64;

use crate::ClusterMap;

/// The longest lifetime of a signed token, and so the time for which its revocation is needed.
pub const MAX_SIGNED_LIFETIME: Duration = Duration::from_secs(7 * 24 * 3600);
/// Every node stores the whole list, with about 25 bytes for each entry.
const MAX_ENTRY_COUNT: usize = 20_000;

/// Revokes the tokens that have been signed for one namespace.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Revocation {
    /// See [`compute_tenant_key`].
    pub tenant_key: u64,
    /// An element of [`Grant::namespace_keys`].
    pub namespace_key: u64,
    /// A cluster time that has certainly passed.
    pub earliest_us: u64,
    /// The cluster time is at most this.
    pub latest_us: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "(u64, u64)", into = "(u64, u64)")]
struct Entry {
    min_generation: u64,
    /// The cluster time by which all revoked tokens have expired.
    expiry_time_us: u64,
}

impl From<(u64, u64)> for Entry {
    fn from((min_generation, expiry_time_us): (u64, u64)) -> Self {
        Self { min_generation, expiry_time_us }
    }
}

impl From<Entry> for (u64, u64) {
    fn from(entry: Entry) -> Self {
        (entry.min_generation, entry.expiry_time_us)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct TenantRevocations {
    /// The map version of the latest change.
    version: u64,
    /// It applies to all tokens of the tenant, and is below that of each entry.
    min_generation: u64,
    /// By the key of the namespace.
    entries: BTreeMap<u64, Entry>,
}

/// The revocations of all tenants, by their keys.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocations(Arc<BTreeMap<u64, Arc<TenantRevocations>>>);

/// The [`Grant::tenant_key`] of the tenant `name`.
pub fn compute_tenant_key(name: &str) -> u64 {
    xxh3_64(name.as_bytes())
}

impl TenantRevocations {
    fn raise_min_generation(&mut self, min_generation: u64, version: u64) {
        (self.min_generation, self.version) = (self.min_generation.max(min_generation), version);
        self.entries.retain(|_, entry| entry.min_generation > min_generation);
    }

    fn iterate_generations(
        &self,
        is_selected: impl Fn(&Entry) -> bool,
    ) -> impl Iterator<Item = u64> {
        self.entries
            .values()
            .filter(move |entry| is_selected(entry))
            .map(|entry| entry.min_generation)
    }
}

impl Revocations {
    /// Whether no token has ever been revoked.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn covers(&self, grant: &Grant) -> bool {
        self.0.get(&grant.tenant_key).is_some_and(|tenant| {
            let mut entries = grant.namespace_keys.iter().filter_map(|key| tenant.entries.get(key));
            grant.generation < tenant.min_generation
                || entries.any(|entry| grant.generation < entry.min_generation)
        })
    }

    /// Records `revocation` in the map `version`. It cannot fail: in a full list, the oldest entry of the
    /// tenant with the most entries is extended to all tokens of that tenant.
    pub(crate) fn insert(&mut self, revocation: &Revocation, version: u64) {
        let tenants = Arc::make_mut(&mut self.0);
        for tenant in tenants.values_mut() {
            let has_expired = |entry: &Entry| entry.expiry_time_us <= revocation.earliest_us;
            if let Some(generation) = tenant.iterate_generations(has_expired).max() {
                Arc::make_mut(tenant).raise_min_generation(generation, version);
            }
        }
        let tenant = Arc::make_mut(tenants.entry(revocation.tenant_key).or_default());
        let expiry_time_us =
            revocation.latest_us.saturating_add(MAX_SIGNED_LIFETIME.as_micros() as u64);
        tenant
            .entries
            .insert(revocation.namespace_key, Entry { min_generation: version, expiry_time_us });
        tenant.version = version;
        if tenants.values().map(|tenant| tenant.entries.len()).sum::<usize>() > MAX_ENTRY_COUNT
            && let Some(largest) = tenants.values_mut().max_by_key(|tenant| tenant.entries.len())
            && let Some(generation) = { largest.iterate_generations(|_| true).min() }
        {
            Arc::make_mut(largest).raise_min_generation(generation, version);
        }
    }

    /// The part that has changed after the map version `base_version`.
    pub(crate) fn select_changes(&self, base_version: u64) -> Self {
        let changed = self.0.iter().filter(|(_, tenant)| tenant.version > base_version);
        let changes = changed.map(|(key, tenant)| {
            let entries =
                tenant.entries.iter().filter(|(_, entry)| entry.min_generation > base_version);
            let entries = entries.map(|(key, entry)| (*key, *entry)).collect();
            (*key, Arc::new(TenantRevocations { entries, ..**tenant }))
        });
        Self(Arc::new(changes.collect()))
    }

    /// Applies a result of [`Self::select_changes`].
    pub(crate) fn merge_changes(&self, changes: &Self) -> Self {
        let mut merged = self.clone();
        for (key, change) in changes.0.iter() {
            let tenant = Arc::make_mut(Arc::make_mut(&mut merged.0).entry(*key).or_default());
            tenant.entries.extend(&change.entries);
            tenant.raise_min_generation(change.min_generation, change.version);
        }
        merged
    }
}

impl ClusterMap {
    /// Fails if the token `id` has been revoked. `None` stands for a caller that cannot be revoked.
    pub fn check_token(&self, id: Option<TokenId>) -> Result<(), Error> {
        let Some(TokenId { stored_id, grant }) = id else { return Ok(()) };
        // Only a signed token can descend from a token of the credentials directory.
        self.access.check_token(Some(stored_id).filter(|id| *id != 0 || grant.is_none()))?;
        let is_revoked = |grant: Grant| {
            let deletion_version = self.find_deletion_version_by_key(grant.tenant_key);
            grant.generation < self.extension.min_token_generation
                || self.extension.revocations.covers(&grant)
                || deletion_version.is_some_and(|version| grant.generation < version)
        };
        match grant.is_some_and(is_revoked) {
            true => {
                Err(Error::new(ErrorKind::PermissionDenied, "the signed token has been revoked"))
            }
            false => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use tiermem_proto::codec::version::ClusterVersion;
    use tiermem_proto::{AcceptedLoss, BootId, CommitFloor, ShardId, codec};

    use super::*;
    use crate::{AccessCommand, Command, Founder, NodeInfo, TokenRecord};

    const LIFETIME_US: u64 = MAX_SIGNED_LIFETIME.as_micros() as u64;

    fn create_revocation(tenant_key: u64, namespace_key: u64, time_us: u64) -> Revocation {
        Revocation { tenant_key, namespace_key, earliest_us: time_us, latest_us: time_us }
    }

    fn create_grant(tenant_key: u64, namespace_key: u64, generation: u64) -> Grant {
        Grant { generation, tenant_key, namespace_keys: [0, namespace_key] }
    }

    fn create_map() -> ClusterMap {
        let founders = Vec::from_iter((1..=5).map(|number| Founder {
            info: NodeInfo { name: number.to_string(), ..NodeInfo::default() },
            boot: BootId::default(),
        }));
        let mut map = ClusterMap::create(BootId::default(), &founders, 1, 0, 1.0).unwrap();
        map.apply(Command::ActivateVersion(ClusterVersion::V8)).unwrap();
        map
    }

    #[test]
    fn accepted_loss_of_the_control_group_ends_earlier_tokens() {
        let previous = create_map();
        let (mut map, mut newest) = (previous.clone(), previous.clone());
        let loss = AcceptedLoss {
            position: Default::default(),
            term: 9,
            survivors: Default::default(),
            lost_names: Default::default(),
            claim_ids: Default::default(),
        };
        let floor = CommitFloor { losses: vec![loss], ..Default::default() };
        newest.extension.commit_floors.0.insert(ShardId::CONTROL, floor);
        map.apply(Command::Resume(Box::new(newest))).unwrap();
        let adopted = previous.apply_delta(map.extract_delta(previous.version).unwrap()).unwrap();
        // The second generation is that of a map which only the lost nodes had.
        let accepted = [previous.version, previous.version + 100, map.version].map(|generation| {
            let grant = Some(create_grant(1, 7, generation));
            adopted.check_token(Some(TokenId { stored_id: 0, grant })).is_ok()
        });
        assert_eq!(accepted, [false, false, true]);
    }

    #[test]
    fn token_stays_revoked_after_its_entry_has_expired() {
        let mut revocations = Revocations::default();
        revocations.insert(&create_revocation(1, 7, 0), 10);
        let grants = [(1, 7, 9), (1, 7, 10), (1, 8, 9), (2, 7, 9)];
        let list_covered = |revocations: &Revocations| {
            grants.map(|(tenant, namespace, generation)| {
                revocations.covers(&create_grant(tenant, namespace, generation))
            })
        };
        assert_eq!(list_covered(&revocations), [true, false, false, false]);
        revocations.insert(&create_revocation(3, 7, LIFETIME_US), 11);
        assert!(revocations.0[&1].entries.is_empty());
        assert_eq!(list_covered(&revocations), [true, false, true, false]);
    }

    #[test]
    fn full_list_ends_only_old_tokens_of_the_largest_tenant() {
        let entries =
            (2..=MAX_ENTRY_COUNT as u64).map(|key| (key, Entry::from((key + 10, u64::MAX))));
        let largest = TenantRevocations { entries: entries.collect(), ..Default::default() };
        let mut revocations = Revocations(Arc::new([(1, Arc::new(largest))].into()));
        for (namespace_key, version) in [(1, 30_000), (2, 30_001)] {
            revocations.insert(&create_revocation(2, namespace_key, 0), version);
        }
        assert_eq!(revocations.0[&1].entries.len(), MAX_ENTRY_COUNT - 2);
        let grants = [(1, 2, 11), (1, 1, 11), (1, 1, 12), (2, 1, 29_999), (2, 3, 1)];
        let covered = grants.map(|(tenant, namespace, generation)| {
            revocations.covers(&create_grant(tenant, namespace, generation))
        });
        assert_eq!(covered, [true, true, false, true, false]);
    }

    #[test]
    fn delta_has_only_the_changed_entries_and_no_unchanged_token() {
        let mut map = create_map();
        let mut history = vec![map.clone()];
        for index in 1..=200 {
            let command = match index % 2 {
                0 => Command::RevokeSignedTokens(create_revocation(
                    index % 3,
                    index % 70,
                    index * LIFETIME_US / 100,
                )),
                _ => Command::Access(AccessCommand::CreateToken(TokenRecord {
                    tenant: None,
                    secret_hash: [index as u8; 32],
                    label: String::new(),
                    creation_time_us: 0,
                    limits: Default::default(),
                })),
            };
            map.apply(command).unwrap();
            history.push(map.clone());
        }
        for base in &history[..200] {
            let delta = codec::encode(&map.extract_delta(base.version).unwrap());
            assert_eq!(base.apply_delta(codec::decode(&delta).unwrap()).as_ref(), Some(&map));
        }
        let delta_bytes = codec::encode(&map.extract_delta(map.version - 1)).len();
        assert!(delta_bytes < 400, "delta_bytes={delta_bytes}");
    }
}
