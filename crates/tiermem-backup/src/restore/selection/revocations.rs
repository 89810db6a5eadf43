//! A revocation is final, so a restore to an earlier time keeps only the tokens that are still valid.

use std::sync::Arc;

use tiermem_control::ClusterMap;
use tiermem_proto::{Error, PackId, Result};
use tiermem_storage::StorageError;
use tiermem_storage::pack::PackStore;

use crate::format::{ControlManifest, read_manifest};
use crate::restore::{RestoreOptions, convert_error};

/// Removes the tokens that the newest of `maps` lacks from `state`, which is the map with `map_number`.
/// If that map is damaged, only `accepts_data_loss` lets the newest readable one decide.
pub(super) async fn apply_later_revocations(
    packs: &PackStore,
    maps: &[PackId],
    (map_number, state): (u64, &mut ClusterMap),
    options: RestoreOptions,
) -> Result<()> {
    for object in maps.iter().rev().take_while(|object| object.epoch.0 > map_number) {
        let newest = match read_manifest::<ControlManifest>(packs, *object).await {
            Err(StorageError::Corrupt(_)) if options.accepts_data_loss => continue,
            Err(StorageError::Corrupt(cause)) => {
                return Err(Error::invalid_argument(format!(
                    "cannot read the newest backup of the cluster map, which may revoke tokens: \
                     {cause}; restore with --accept-data-loss, and then check `tiermem token list`"
                )));
            }
            result => result.map_err(convert_error)?.state.access,
        };
        let access = Arc::make_mut(&mut state.access);
        access.tokens.retain(|id, token| newest.tokens.get(id) == Some(token));
        access.last_token_id = access.last_token_id.max(newest.last_token_id);
        break;
    }
    Ok(())
}
