//! A leader that gets more requests than it admits.

use anyhow::{Result, ensure};
use futures::future::{join, join_all};
use tiermem_proto::{DEFAULT_TENANT, ErrorKind, api};

use crate::fixture::run_script;

#[test]
fn shed_commits_have_no_effect_and_spare_another_tenant() -> Result<()> {
    run_script(async |scenario| {
        scenario.write_turn(0).await?;
        let service = scenario.get_service(scenario.find_leader()?)?;
        let (namespace, group) = ("burst".to_owned(), "group".to_owned());
        let appends = vec![api::Append { name: "trace".into(), records: vec!["record".into()] }];
        let commit = api::CommitRequest {
            namespace: namespace.clone(),
            group: group.clone(),
            appends,
            ..Default::default()
        };
        let burst = join_all((0..2000).map(|_| service.commit(DEFAULT_TENANT, &commit)));
        let (results, quiet) = join(burst, service.commit("quiet", &commit)).await;
        quiet?;

        let errors: Vec<_> = results.iter().filter_map(|result| result.as_ref().err()).collect();
        ensure!((1..2000).contains(&errors.len()), "{} commits were shed", errors.len());
        for error in &errors {
            let is_retryable = error.kind() == ErrorKind::Unavailable;
            ensure!(is_retryable && error.detail.retry_after_ms > 0, "{error:?}");
        }
        let traces = vec![api::TraceRead { name: "trace".into(), ..Default::default() }];
        let read = api::ReadRequest { namespace, group, traces, ..Default::default() };
        let length = service.read(DEFAULT_TENANT, &read).await?.traces[0].length;
        ensure!(length as usize == 2000 - errors.len(), "length={length}");
        Ok(())
    })
}
