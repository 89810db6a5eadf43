//! Disks that refuse all writes at once, so that not even the reserve of the Raft log is usable.

use super::*;

#[test]
#[should_panic(expected = "kind=Some(OutcomeUnknown)")]
fn inline_commit_is_refused_when_all_logs_lose_their_space_at_once() {
    let options = ClusterOptions::new(0);
    run_script_with_options(options, async |scenario| {
        scenario.write_turns().await?;
        sleep_seconds(10).await;
        let leader = scenario.get_service(scenario.find_leader()?)?;
        scenario.cluster.list_machines().iter().for_each(|m| m.get_storage().set_full(true));
        let request = build_put("group", "value", 100);
        let commit = leader.commit(tiermem_proto::DEFAULT_TENANT, &request);
        let result = tokio::time::timeout(Duration::from_secs(10), commit).await;
        let kind = result.map_or(Some(ErrorKind::OutcomeUnknown), |r| r.err().map(|e| e.kind()));
        ensure!(kind == Some(ErrorKind::TierFull), "kind={kind:?}");
        Ok(())
    })
    .unwrap();
}
