//! Exports of groups beside other work of their leader.

use anyhow::{Result, ensure};
use futures::{FutureExt, TryStreamExt};
use tiermem_proto::api::export_part::Part;
use tiermem_proto::{DEFAULT_TENANT, ErrorKind, api};
use tiermem_verify::simulation::ClusterOptions;

use crate::fixture::run_script_once;
use crate::placement::{NAMESPACE, build_put};

const OBJECT_COUNT: usize = 100;
const METADATA_KEY_COUNT: usize = 1000;
const MIN_YIELD_COUNT: usize = 20;
const MAX_YIELD_COUNT: usize = 10_000;

/// EXPORT-20. The test counts how often it runs itself until the only page arrives.
#[test]
fn export_yields_while_it_plans_a_page_with_many_metadata_keys() -> Result<()> {
    run_script_once(ClusterOptions::new(0), async |scenario| {
        let service = scenario.get_service(scenario.find_leader()?)?;
        for index in 0..OBJECT_COUNT {
            let mut request = build_put("group", &index.to_string(), 0);
            request.puts[0].metadata =
                (0..METADATA_KEY_COUNT).map(|key| (key.to_string(), String::new())).collect();
            service.commit(DEFAULT_TENANT, &request).await?;
        }
        let request = api::ExportGroupRequest {
            namespace: NAMESPACE.into(),
            group: "group".into(),
            format_version: 3,
        };
        let mut parts = service.export_group(DEFAULT_TENANT, &request).await?;
        let mut yield_count = 0;
        let page = loop {
            if let Some(Some(Part::Page(page))) = parts.try_next().now_or_never().transpose()? {
                break page;
            }
            yield_count += 1;
            ensure!(yield_count < MAX_YIELD_COUNT, "no page arrives: yield_count={yield_count}");
            tokio::task::yield_now().await;
        };
        let entry_count = page.entries.len();
        ensure!(page.is_last && entry_count == OBJECT_COUNT, "entry_count={entry_count}");
        ensure!(yield_count >= MIN_YIELD_COUNT, "yield_count={yield_count}");
        Ok(())
    })
}

/// EXPORT-21. A reader of format 2 would take the search fields for the start of the value.
#[test]
fn export_refuses_search_fields_unless_the_caller_reads_them() -> Result<()> {
    run_script_once(ClusterOptions::new(0), async |scenario| {
        let service = scenario.get_service(scenario.find_leader()?)?;
        service.commit(DEFAULT_TENANT, &build_put("plain", "value", 10)).await?;
        let mut request = build_put("searchable", "value", 10);
        request.puts[0].search =
            Some(api::SearchFields { text: "Lisbon".into(), ..Default::default() });
        service.commit(DEFAULT_TENANT, &request).await?;
        let cases = [
            ("plain", 0, true),
            ("searchable", 0, false),
            ("searchable", 2, false),
            ("searchable", 3, true),
        ];
        for (group, format_version, expects_page) in cases {
            let (namespace, group) = (NAMESPACE.into(), group.into());
            let request = api::ExportGroupRequest { namespace, group, format_version };
            let mut parts = service.export_group(DEFAULT_TENANT, &request).await?;
            ensure!(matches!(parts.try_next().await?, Some(Part::Header(_))));
            let is_expected = match parts.try_next().await {
                Ok(part) => expects_page && matches!(part, Some(Part::Page(_))),
                Err(error) => !expects_page && error.kind() == ErrorKind::InvalidArgument,
            };
            ensure!(is_expected, "request={request:?}");
        }
        Ok(())
    })
}
