//! Converts a sample into the Prometheus text format. docs/operations/monitoring.md lists the
//! metrics.

use std::collections::BTreeSet;

use prometheus::TextEncoder;
use prometheus::proto::{LabelPair, Metric, MetricFamily, MetricType};
use tiermem_admission::{Admission, QueueStatus, RejectionReason, Resource, Stage, UsageKind};
use tiermem_placement::Policy;
use tiermem_proto::api::ScrubCounters;
use tiermem_security::Identity;

use super::requests::{RequestMetrics, get_tier_label};
use super::sample::{Sample, TIERS};
use super::usage::UsageReport;
use tiermem_node::cluster_status::list_node_conditions;

/// The metrics of each tenant, with the counted units in one unit of the metric.
const TENANT_METRICS: [(UsageKind, &str, &str, f64); UsageKind::COUNT] = [
    (UsageKind::Requests, "tenant_requests_total", "Authorized requests.", 1.0),
    (UsageKind::Rejections, "tenant_rejected_total", "Requests that were not admitted.", 1.0),
    (UsageKind::CpuNanoseconds, "tenant_cpu_seconds_total", "Thread time of connections.", 1e9),
    (UsageKind::QueueNanoseconds, "tenant_wait_seconds_total", "Queueing delay.", 1e9),
    (UsageKind::ReceivedBytes, "tenant_received_bytes_total", "Bytes from clients.", 1.0),
    (UsageKind::SentBytes, "tenant_sent_bytes_total", "Bytes to clients.", 1.0),
    (UsageKind::NvmeReadBytes, "tenant_nvme_read_bytes_total", "Bytes read from NVMe.", 1.0),
    (UsageKind::ArchiveReadBytes, "tenant_archive_read_bytes_total", "Bytes of cold reads.", 1.0),
];

struct Families(Vec<MetricFamily>);

impl Families {
    /// Adds a family with one series for each element of `series`. A `name` that ends in `_total`
    /// is a counter, and any other is a gauge.
    fn add_series<'a, const N: usize>(
        &mut self,
        (name, help): (&str, &str),
        label_names: [&str; N],
        series: impl IntoIterator<Item = ([&'a str; N], f64)>,
    ) {
        let is_counter = name.ends_with("_total");
        let mut family = MetricFamily::default();
        family.set_name(format!("tiermem_{name}"));
        family.set_help(help.into());
        family.set_field_type(if is_counter { MetricType::COUNTER } else { MetricType::GAUGE });
        for (label_values, value) in series {
            let mut metric = Metric::default();
            for (name, value) in label_names.into_iter().zip(label_values) {
                let mut label = LabelPair::default();
                label.set_name(name.into());
                label.set_value(value.into());
                metric.mut_label().push(label);
            }
            match is_counter {
                true => metric.mut_counter().set_value(value),
                false => metric.mut_gauge().set_value(value),
            }
            family.mut_metric().push(metric);
        }
        self.0.extend((!family.get_metric().is_empty()).then_some(family));
    }

    fn add_counts<'a>(
        &mut self,
        description: (&str, &str),
        label_name: &str,
        counts: impl IntoIterator<Item = (&'a str, u64)>,
    ) {
        let series = counts.into_iter().map(|(label, count)| ([label], count as f64));
        self.add_series(description, [label_name], series);
    }

    fn add_value(&mut self, description: (&str, &str), value: f64) {
        self.add_series(description, [], [([], value)]);
    }

    fn add_node(&mut self, Sample { status, health, .. }: &Sample) {
        self.add_series(
            ("node_info", "The identity of the node."),
            ["name", "zone", "cluster_id", "version"],
            [([&*status.name, &status.zone, &status.cluster_id, env!("CARGO_PKG_VERSION")], 1.0)],
        );
        let cpu_seconds = status.cpu_time_us as f64 / 1e6;
        self.add_value(("cpu_seconds_total", "CPU time of the process."), cpu_seconds);
        let sum_terms = status.replicas.iter().map(|replica| replica.term).sum();
        let sum_indexes = status.replicas.iter().map(|replica| replica.applied_index).sum();
        let gauges = [
            ("ready", "1 if /health/ready succeeds.", health.is_ready.into()),
            ("raft_replicas", "Voting replicas on the node.", health.replica_count),
            (
                "raft_inactive_replicas",
                "Voters that catch up or have halted.",
                health.inactive_replica_count,
            ),
            ("raft_leaderless_replicas", "Voters with no leader.", health.leaderless_replica_count),
            ("raft_led_shards", "Raft groups that the node leads.", health.led_shard_count),
            ("raft_degraded_shards", "Led groups that lack a voter.", health.degraded_shard_count),
            ("raft_terms", "Sum of the terms of all replicas.", sum_terms),
            ("raft_applied_entries", "Sum of the applied indexes of all replicas.", sum_indexes),
            ("pending_repairs", "Checks and repairs of led shards.", health.pending_repair_count),
            ("scrub_problems", "Damage that has not been repaired.", health.scrub_problem_count),
            ("upload_failing", "1 if the latest upload failed.", health.has_upload_error.into()),
        ];
        for (name, help, value) in gauges {
            self.add_value((name, help), value as f64);
        }
    }

    fn add_conditions(&mut self, Sample { status, .. }: &Sample) {
        let conditions = list_node_conditions(status);
        let labels: BTreeSet<_> = (conditions.iter())
            .map(|c| [&*c.code, if c.is_problem { "problem" } else { "warning" }])
            .chain(status.cluster_id.is_empty().then_some(["no_cluster", "problem"]))
            .collect();
        if !labels.is_empty() {
            self.add_series(
                ("condition", "1 for each condition that the node reports to `tiermem status`."),
                ["code", "kind"],
                labels.into_iter().map(|labels| (labels, 1.0)),
            );
        }
    }

    fn add_storage(&mut self, Sample { status, share, gauges, .. }: &Sample) {
        let tiers = TIERS.map(get_tier_label);
        let label_by_tier = |values: [f64; 3]| tiers.map(|tier| [tier]).into_iter().zip(values);
        self.add_counts(
            ("tier_bytes", "Physical bytes. The archive counts for the led shards."),
            "tier",
            tiers.into_iter().zip(gauges.tier_bytes),
        );
        self.add_value(
            ("nvme_punched_bytes_total", "Bytes that holes in segments have freed."),
            status.nvme_punched_bytes as f64,
        );
        self.add_counts(
            ("tier_capacity_bytes", "Configured capacity."),
            "tier",
            tiers.into_iter().zip([status.dram_capacity_bytes, status.nvme_capacity_bytes]),
        );
        self.add_series(
            ("tier_monthly_cost_dollars", "Rent of tiermem_tier_bytes and of the backups."),
            ["tier"],
            label_by_tier(gauges.monthly_costs).chain([(["backups"], gauges.backup_monthly_cost)]),
        );
        self.add_series(
            ("tier_latency_target_seconds", "Default p99 target of the reads that a tier serves."),
            ["tier"],
            label_by_tier(Policy::DEFAULT_TARGETS.map(|target| target.as_secs_f64())),
        );
        self.add_value(
            ("three_copy_monthly_cost_dollars", "Rent of three NVMe copies of the led shards."),
            gauges.three_copy_monthly_cost,
        );
        self.add_value(("groups", "Groups in the led shards."), gauges.group_count as f64);
        self.add_value(
            (
                "stored_payload_bytes",
                "Live bytes in the led shards after compression, without copies.",
            ),
            gauges.stored_bytes as f64,
        );
        self.add_counts(
            ("payload_bytes", "Live bytes in the led shards, without copies."),
            "state",
            [("fresh", share.fresh_bytes), ("warm", share.warm_bytes), ("cold", share.cold_bytes)],
        );
        self.add_counts(
            ("metadata_bytes", "Size of the index and the Raft log on disk."),
            "store",
            [("index", status.index_bytes), ("log", status.log_bytes)],
        );
    }

    fn add_migrations(&mut self, Sample { status, counters, .. }: &Sample) {
        let migrations = status.migrations.clone().unwrap_or_default();
        self.add_value(
            ("migration_backlog_groups", "Groups that are due, queued or migrating."),
            migrations.pending as f64,
        );
        self.add_counts(
            ("migrations_total", "Finished migrations of groups."),
            "outcome",
            [("completed", migrations.completed), ("abandoned", migrations.abandoned)],
        );
        let tiers = TIERS.map(get_tier_label);
        let pairs = tiers.into_iter().flat_map(|source| tiers.map(|target| [source, target]));
        self.add_series(
            ("migrated_bytes_total", "Bytes that migrations have moved."),
            ["source", "target"],
            pairs.zip(counters.flow_bytes.as_flattened().iter().map(|bytes| *bytes as f64)),
        );
        self.add_value(
            ("merged_payloads_total", "Small payloads of traces that uploads have merged."),
            migrations.merged_payloads as f64,
        );
        self.add_value(
            ("replica_moves", "Replicas of led shards that are being replaced."),
            migrations.replica_moves as f64,
        );
        let traffic = status.archive_traffic.unwrap_or_default();
        self.add_counts(
            ("archive_requests_total", "Requests to the archive."),
            "method",
            [
                ("get", traffic.get_requests),
                ("put", traffic.put_requests),
                ("delete", traffic.delete_requests),
                ("list", traffic.list_requests),
                ("probe", traffic.probe_requests),
                ("claim", traffic.claim_requests),
            ],
        );
        self.add_counts(
            ("archive_transferred_bytes_total", "Traffic of the archive."),
            "direction",
            [("download", traffic.downloaded_bytes), ("upload", traffic.uploaded_bytes)],
        );
    }

    fn add_admission(&mut self, admission: &Admission) {
        let queues =
            Resource::ALL.map(|resource| (resource.get_label(), admission.get_status(resource)));
        let mut add_family = |description, select: fn(QueueStatus) -> f64| {
            let series = queues.map(|(resource, status)| ([resource], select(status)));
            self.add_series(description, ["resource"], series);
        };
        add_family(("admission_capacity", "Current capacity, in slots or bytes."), |s| {
            s.capacity as f64
        });
        add_family(("admission_used", "Slots or bytes of the running work."), |s| {
            s.used_cost as f64
        });
        add_family(("admission_queued", "Slots or bytes of the waiting work."), |s| {
            s.queued_cost as f64
        });
        add_family(("admission_delay_seconds", "Age of the oldest waiter."), |s| {
            s.delay.as_secs_f64()
        });
        add_family(("admission_admitted_total", "Admitted calls and steps."), |s| {
            s.admitted_count as f64
        });
        add_family(("admission_wait_seconds_total", "Queueing delay of admitted work."), |s| {
            s.total_delay.as_secs_f64()
        });
        let rejections = queues.into_iter().flat_map(|(resource, status)| {
            let labels = RejectionReason::ALL.map(|reason| [resource, reason.get_label()]);
            labels.into_iter().zip(status.rejected_counts.map(|count| count as f64))
        });
        self.add_series(
            ("admission_rejected_total", "Calls that were not admitted."),
            ["resource", "reason"],
            rejections,
        );
    }

    fn add_usage(&mut self, requests: &RequestMetrics) {
        let UsageReport { tenants, groups } = requests.usage.build_report();
        for (kind, name, help, unit) in TENANT_METRICS {
            let series = (tenants.iter())
                .map(|usage| ([&*usage.tenant], usage.totals[kind as usize] as f64 / unit));
            self.add_series((name, help), ["tenant"], series);
        }
        let ranks: Vec<_> = (1..=groups.len()).map(|rank| rank.to_string()).collect();
        let ranked_groups = ranks.iter().map(|rank| [rank.as_str()]).zip(&groups);
        self.add_series(
            ("busiest_group_requests_per_second", "Recent request rate of the busiest groups."),
            ["rank"],
            ranked_groups.clone().map(|(rank, usage)| (rank, usage.requests_per_second)),
        );
        self.add_series(
            ("busiest_group_id", "The group ID that the dashboard and the log show."),
            ["rank"],
            ranked_groups.map(|(rank, usage)| (rank, usage.name.group_id.into())),
        );
        self.add_value(
            ("slow_requests_total", "Requests above monitoring.slow_request_threshold."),
            requests.slow_requests.count_requests() as f64,
        );
    }

    fn add_stage_times(&mut self, sample: &Sample, requests: &RequestMetrics) {
        let labels = Stage::ALL.map(|stage| [stage.get_label()]);
        self.add_series(
            ("background_wait_seconds_total", "Time in which any background task was in a stage."),
            ["stage"],
            labels.into_iter().zip(sample.background_waits.map(|time| time.as_secs_f64())),
        );
        let series = requests.stage_totals.list_operations().flat_map(|totals| {
            let stages = totals.list_stage_durations();
            stages.map(move |(stage, time)| ([totals.operation, stage], time.as_secs_f64()))
        });
        self.add_series(
            ("request_wait_seconds_total", "Time that requests have spent in a stage."),
            ["operation", "stage"],
            series,
        );
    }

    fn add_backups(&mut self, Sample { status, .. }: &Sample) {
        let backups = status.backups.unwrap_or_default();
        let gauges = [
            (
                "backup_enabled",
                "1 if the cluster writes backups.",
                f64::from(u8::from(backups.enabled)),
            ),
            (
                "backup_age_seconds",
                "Age of the oldest change of a led shard that may be in no backup.",
                backups.age_us as f64 / 1e6,
            ),
            (
                "backup_max_age_seconds",
                "The limit backup.max_age.",
                backups.max_age_us as f64 / 1e6,
            ),
            (
                "backup_missing_shards",
                "Led shards without any backup.",
                backups.missing_shard_count.into(),
            ),
            ("backup_bytes", "Size of the backups of the led shards.", backups.stored_bytes as f64),
        ];
        for (name, help, value) in gauges {
            self.add_value((name, help), value);
        }
    }

    fn add_scrub(&mut self, Sample { status, .. }: &Sample) {
        let scrub = status.scrub.clone().unwrap_or_default();
        let stores = [
            ("segments", scrub.segments),
            ("index", scrub.index),
            ("log", scrub.log),
            ("packs", scrub.packs),
        ];
        let mut add_counter = |description, select: fn(ScrubCounters) -> u64| {
            let counts = stores.map(|(store, counters)| (store, counters.map_or(0, select)));
            self.add_counts(description, "store", counts);
        };
        add_counter(("scrub_passes_total", "Completed scrub passes."), |c| c.pass_count);
        add_counter(("scrub_verified_bytes_total", "Bytes verified."), |c| c.verified_bytes);
        add_counter(("scrub_damaged_files_total", "Damaged files found."), |c| {
            c.damaged_file_count
        });
    }
}

/// The body of `/metrics`.
pub(super) fn encode_metrics(
    sample: &Sample,
    requests: &RequestMetrics,
    admission: &Admission,
) -> String {
    let mut families = Families(requests.collect_families());
    families.add_node(sample);
    families.add_conditions(sample);
    families.add_storage(sample);
    families.add_migrations(sample);
    families.add_backups(sample);
    families.add_scrub(sample);
    families.add_admission(admission);
    families.add_usage(requests);
    families.add_stage_times(sample, requests);
    TextEncoder.encode_to_string(&families.0).expect("each family has a name and a series")
}

/// The result is empty for a node without credentials.
pub(super) fn encode_certificate_metrics(identity: Option<&Identity>) -> String {
    let mut families = Families(Vec::new());
    if let Some(time) = identity.and_then(Identity::get_expiry_time) {
        let help =
            "Unix time at which the TLS certificate of the node, or an issuer of it, expires.";
        families.add_value(("certificate_expiry_time_seconds", help), time as f64);
    }
    TextEncoder.encode_to_string(&families.0).expect("each family has a name and a series")
}

#[cfg(test)]
mod tests {
    use super::super::RequestTarget;
    use super::*;

    #[test]
    fn labels_are_escaped_and_each_family_is_documented() {
        let mut sample = Sample::default();
        sample.status.zone = "a\"} 1\nb\\".into();
        sample.status.conditions =
            vec![tiermem_member::Warning::new("disk_full", "", "").into(); 2];
        let requests = RequestMetrics::default();
        let target = RequestTarget { tenant: "tenant", namespace: "user", group: "group" };
        requests.usage.begin_request(target.tenant);
        (0..2).for_each(|_| requests.usage.count_group_request(target));
        requests.usage.record_sample();
        let text = encode_metrics(&sample, &requests, &Admission::default());
        assert_eq!(text.matches(r#"condition{code="disk_full",kind="warning"} 1"#).count(), 1);
        assert!(text.contains(r#"zone="a\"} 1\nb\\""#), "{text}");
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/operations/monitoring.md");
        let manual = std::fs::read_to_string(path).unwrap();
        for line in text.lines().filter_map(|line| line.strip_prefix("# TYPE tiermem_")) {
            let name = line.split(' ').next().unwrap();
            assert!(manual.contains(&format!("`{name}`")), "{name} is not in {path}");
        }
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/alerts.yml");
        for suffix in std::fs::read_to_string(path).unwrap().split("tiermem_").skip(1) {
            let name = suffix.split(|c: char| !c.is_ascii_lowercase() && c != '_').next().unwrap();
            let name = name.trim_end_matches("_bucket").trim_end_matches("_count");
            assert!(manual.contains(&format!("`{name}`")), "{path} uses the unknown metric {name}");
        }
    }
}
