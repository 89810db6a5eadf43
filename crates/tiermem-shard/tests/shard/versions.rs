//! A build refuses a cluster version that it does not support.

use tiermem_proto::codec::version::{ClusterVersion, get_supported_versions};
use tiermem_shard::{Command, apply, initialize, query};
use tiermem_storage::StorageError;
use tiermem_storage::index::{Index, MemoryIndex, Transaction};

#[test]
fn activation_never_lowers_the_version_and_stops_an_old_build() {
    let index = MemoryIndex::default().snapshot();
    let mut transaction = Transaction::new(&*index);
    initialize(&mut transaction, Default::default());
    let newest = get_supported_versions().max;
    for version in [newest, ClusterVersion(newest.0 - 1)] {
        apply(&mut transaction, &Default::default(), Command::ActivateVersion(version)).unwrap();
        assert_eq!(query::get_shard_extension(&transaction).unwrap().cluster_version, newest);
    }
    let command = Command::ActivateVersion(ClusterVersion(newest.0 + 1));
    let error = apply(&mut transaction, &Default::default(), command).unwrap_err();
    assert!(matches!(&error, StorageError::Fatal(text) if text.contains("newer build")), "{error}");
}
