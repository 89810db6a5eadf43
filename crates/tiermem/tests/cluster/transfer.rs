//! `export` and `import`.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use rustix::process::Signal;
use tempfile::TempDir;
use tiermem_client::api::export_part::Part;
use tiermem_client::api::{
    ExportGroupRequest, GetOverridesRequest, ListGroupsRequest, Overrides, PutTenantRequest,
    SetOverridesRequest,
};
use tiermem_client::{Bytes, Client, Group, Kind, Object, Put, RangeRead, Target, Tier};

use crate::support::command::{
    CommandLine, expect_failure, expect_success, run_command, stop_child,
};
use crate::support::files::measure_directory;
use crate::support::{TestCluster, assert_contains, generate_data, wait_until};

const DAY: Duration = Duration::from_secs(86_400);

struct Fixture {
    cluster: TestCluster,
    command_line: CommandLine,
    directory: TempDir,
}

impl Fixture {
    async fn start() -> Self {
        let cluster = TestCluster::start().await;
        let command_line = cluster.create_command_line();
        Self { cluster, command_line, directory: tempfile::tempdir().unwrap() }
    }

    fn get_path(&self) -> PathBuf {
        self.directory.path().join("export")
    }

    fn create_command(&self, name: &str, options: &[&str]) -> tokio::process::Command {
        let mut command = self.command_line.create_command(&[&[name], options].concat());
        command.arg(self.get_path());
        command
    }

    async fn run(&self, name: &str, options: &[&str]) -> std::process::Output {
        run_command(self.create_command(name, options), b"").await
    }

    /// The limit on the file size lets the export write its manifest, but only a few KiB of data.
    async fn interrupt_export(&self, options: &[&str]) {
        let export = self.create_command("export", options);
        let mut limited = tokio::process::Command::new("sh");
        limited.args(["-c", "trap '' XFSZ; ulimit -f 16; exec \"$@\"", "sh"]);
        limited.arg(export.as_std().get_program()).args(export.as_std().get_args());
        limited.env("TIERMEM_ENDPOINTS", &self.command_line.endpoints);
        expect_failure(limited.output().await.unwrap(), &["is incomplete"]);
    }

    /// Runs a command that must succeed, and returns its diagnostics.
    async fn get_summary(&self, name: &str, options: &[&str]) -> String {
        let output = self.run(name, options).await;
        let summary = String::from_utf8_lossy(&output.stderr).into_owned();
        expect_success(output);
        summary
    }
}

/// The objects of a group without versions, each with its records. It uses only ordinary reads.
async fn read_contents(group: &Group) -> Vec<(Object, Vec<Bytes>)> {
    let (mut contents, mut cursor) = (Vec::new(), String::new());
    loop {
        let range = RangeRead { cursor, ..Default::default() };
        let page = group.read().range(range).no_touch().await.unwrap().ranges.remove(0);
        for object in page.objects {
            let mut records = Vec::new();
            if object.kind() == Kind::Trace {
                let snapshot = group.read().trace(&object.name).no_touch().await.unwrap();
                records = snapshot.records(&object.name).to_vec();
            }
            contents.push((Object { version: 0, expiry_time_us: 0, ..object }, records));
        }
        cursor = page.next_cursor;
        if cursor.is_empty() {
            return contents;
        }
    }
}

async fn list_groups(client: &Client, namespace: &str) -> Vec<Group> {
    let groups = client.list_groups(namespace, "").map_ok(|name| client.group(namespace, name));
    groups.try_collect().await.unwrap()
}

async fn assert_same_groups(source: Vec<Group>, copy: Vec<Group>) {
    assert!(!source.is_empty() && source.iter().map(Group::name).eq(copy.iter().map(Group::name)));
    for (source, copy) in source.iter().zip(&copy) {
        assert!(read_contents(source).await == read_contents(copy).await, "{:?}", source.name());
    }
}

async fn get_overrides(client: &Client, names: &[&str]) -> Overrides {
    let get_name = |index: usize| names.get(index).map(|name| name.to_string());
    let request =
        GetOverridesRequest { namespace: names[0].into(), group: get_name(1), object: get_name(2) };
    client.get_overrides(request).await.unwrap()
}

/// Appends `batch_count` times 5,000 distinct records.
async fn append_records(group: &Group, batch_count: usize) {
    for batch in 0..batch_count {
        let records = (0..5000).map(|index| format!("{batch}-{index}"));
        group.commit().append("trace", records).await.unwrap();
    }
}

#[tokio::test]
async fn tenant_keeps_data_ages_and_overrides_and_is_not_touched() {
    let fixture = Fixture::start().await;
    let source = &fixture.cluster.client;
    let (namespace, name) = ("../a/b", "/etc/\0\n🙂");
    let old = source.group(namespace, name);
    let vector = Put::new(generate_data(1, 3000)).kind(Kind::Vector).metadata("model", "é");
    let commit = old.commit().put_with("../vector", vector).put("empty", "");
    let commit = commit.append("trace", ["", "a", ""]).append("no records", [""; 0]);
    commit.idle_time(100 * DAY).await.unwrap();
    old.move_to(Tier::Archive).await.unwrap();

    let large = source.group("large", "group");
    let blob = Put::new(generate_data(2, 20 << 20)).kind(Kind::Blob).metadata("a", "b");
    large.commit().put_with("blob", blob).idle_time(3 * DAY).await.unwrap();
    let records = [9 << 20, 1, 5 << 20, 5 << 20].map(|size| generate_data(3, size));
    large.commit().append("long records", records).await.unwrap();
    let put_value = |commit: tiermem_client::CommitBuilder, index| {
        commit.put(format!("value-{index}"), generate_data(index, 10))
    };
    (0..2500).fold(large.commit(), put_value).await.unwrap();
    append_records(&large, 4).await;
    let target = Some(Target::from_latency(Duration::from_millis(70)));
    large.set_object_target("value-999", target).await.unwrap();
    large.set_target(Some(Target::from_pin(Tier::Nvme))).await.unwrap();
    large.set_ttl(Some(Duration::MAX)).await.unwrap();
    let ttl_us = Some(1 << 50);
    let change =
        SetOverridesRequest { namespace: "large".into(), target, ttl_us, ..Default::default() };
    source.set_overrides(change).await.unwrap();
    fixture.command_line.get_text(&["override", "no groups", "--ttl=30d"]).await;
    let empty = source.group("large", "empty");
    empty.commit().put("a", "a").await.unwrap();
    empty.commit().delete("a").await.unwrap();

    assert_contains(&fixture.get_summary("export", &[]).await, &["exported 3 groups"]);
    let stat = old.stat().await.unwrap();
    assert!(stat.tier() == Tier::Archive && stat.idle_time_us >= (100 * DAY).as_micros() as u64);
    let names = fs::read_dir(fixture.get_path()).unwrap().map(|entry| entry.unwrap().file_name());
    let mut names: Vec<_> = names.collect();
    names.sort();
    assert_eq!(names, ["data-000.bin", "data-001.bin", "data-002.bin", "manifest.json"]);

    let tenant = PutTenantRequest { name: "copy".into(), create: true, ..Default::default() };
    source.put_tenant(tenant).await.unwrap();
    assert_contains(&fixture.get_summary("import", &["--tenant=copy"]).await, &["imported 3"]);
    let copy = &source.with_tenant("copy").unwrap();
    for namespace in [namespace, "large"] {
        let groups = list_groups(source, namespace).await;
        assert_same_groups(groups, list_groups(copy, namespace).await).await;
    }
    let idle_time_us = copy.group(namespace, name).stat().await.unwrap().idle_time_us;
    assert!((100 * DAY..101 * DAY).contains(&Duration::from_micros(idle_time_us)));
    for names in
        [&["no groups"][..], &["large"], &["large", "group"], &["large", "group", "value-999"]]
    {
        let expected = get_overrides(source, names).await;
        assert_ne!(expected, Overrides::default());
        assert_eq!(get_overrides(copy, names).await, expected, "{names:?}");
    }
}

/// EXPORT-22
#[tokio::test]
async fn page_with_more_embeddings_than_a_commit_permits_is_imported() {
    let fixture = Fixture::start().await;
    let client = &fixture.cluster.client;
    let group = client.group("source", "routes");
    append_records(&group, 1).await;
    for index in 0..201 {
        let put = (0..1000).fold(Put::new("route"), |put, _| put.embedding([1.0, 2.0]));
        group.commit().put_with(format!("route-{index}"), put).await.unwrap();
    }
    fixture.get_summary("export", &["--namespace=source"]).await;
    fixture.get_summary("import", &["--namespace=copy"]).await;
    assert_same_groups(vec![group], list_groups(client, "copy").await).await;
}

#[tokio::test]
async fn ttl_of_the_target_namespace_counts_from_the_import() {
    let fixture = Fixture::start().await;
    let client = &fixture.cluster.client;
    fixture.command_line.get_text(&["override", "copy", "--ttl=30d"]).await;
    client.group("source", "old").commit().put("a", "a").idle_time(100 * DAY).await.unwrap();
    fixture.get_summary("export", &["--namespace=source"]).await;
    let import_time = std::time::Instant::now();
    fixture.get_summary("import", &["--namespace=copy"]).await;
    let expiry_delay_us = client.group("copy", "old").explain().await.unwrap().expiry_delay_us;
    assert!(Duration::from_micros(expiry_delay_us.unwrap()) >= 30 * DAY - import_time.elapsed());
}

#[tokio::test]
async fn import_replaces_existing_data_only_on_request() {
    let fixture = Fixture::start().await;
    let client = &fixture.cluster.client;
    for name in ["a", "b"] {
        client.group("source", name).commit().append("trace", [name]).await.unwrap();
    }
    fixture.command_line.get_text(&["override", "source", "--ttl=30d"]).await;
    fixture.get_summary("export", &["--namespace=source"]).await;
    let existing = client.group("copy", "a");
    let version = existing.commit().put("state", "newer").await.unwrap().version;

    let summary = fixture.get_summary("import", &["--namespace=copy"]).await;
    assert_contains(&summary, &["imported 1 groups", "skipped 1", "keeps its overrides"]);
    assert_eq!(existing.stat().await.unwrap().version, version);
    assert_eq!(get_overrides(client, &["copy"]).await, Overrides::default());

    fixture.get_summary("import", &["--namespace=copy", "--overwrite"]).await;
    assert_same_groups(list_groups(client, "source").await, list_groups(client, "copy").await)
        .await;
    assert!(get_overrides(client, &["copy"]).await.ttl_us.is_some());
}

#[tokio::test]
async fn paged_group_has_one_version_while_it_is_overwritten_and_deleted() {
    let cluster = TestCluster::start_uncached().await;
    let group = cluster.client.group("namespace", "group");
    let values: BTreeMap<_, _> =
        (0..6000).map(|index| (format!("{index:04}"), generate_data(index, 12 << 10))).collect();
    let commit = values.iter().fold(group.commit(), |commit, (k, v)| commit.put(k, v.clone()));
    commit.await.unwrap();
    let request = ExportGroupRequest {
        namespace: "namespace".into(),
        group: "group".into(),
        format_version: 3,
    };
    let mut parts = cluster.client.export_group(request).await.unwrap();
    let (mut names, mut data) = (Vec::new(), Vec::new());
    while let Some(part) = parts.try_next().await.unwrap() {
        match part {
            Part::Header(_) => {
                group.commit().put("5999", "changed").delete("5998").await.unwrap();
            }
            Part::Page(page) => {
                names.extend(page.entries.into_iter().map(|entry| entry.name));
                group.commit().delete_group().put("9999", "new").await.unwrap();
            }
            Part::Data(chunk) => data.extend_from_slice(&chunk),
        }
    }
    assert!(names.iter().eq(values.keys()));
    assert!(data.iter().eq(values.values().flatten()));
}

#[tokio::test]
async fn killed_commands_resume_without_duplicates() {
    let fixture = Fixture::start().await;
    let client = &fixture.cluster.client;
    let long = client.group("source", "0-long");
    append_records(&long, 60).await;
    let create_group = |index: u64| async move {
        let commit = client.group("source", format!("group-{index}")).commit();
        commit.append("trace", [generate_data(index, 100 << 10)]).await.unwrap();
    };
    stream::iter(0..300).for_each_concurrent(16, create_group).await;

    let options = ["--namespace=source", "--concurrency=1"];
    let mut export = fixture.create_command("export", &options).spawn().unwrap();
    let get_size = async || measure_directory(&fixture.get_path());
    wait_until("the export has begun", get_size, |size| *size > 4 << 20).await;
    stop_child(&mut export, Signal::KILL).await;
    let manifest = fs::read_to_string(fixture.get_path().join("manifest.json")).unwrap();
    // On a loaded machine, the export can end before the signal.
    if manifest.contains(r#""files": null"#) {
        expect_failure(fixture.run("import", &[]).await, &["is incomplete", "tiermem export"]);
        expect_failure(fixture.run("export", &[]).await, &["interrupted export of namespace"]);
        let summary = fixture.get_summary("export", &["--namespace=source"]).await;
        assert!(!summary.contains("kept 0"), "{summary}");
    }
    let summary = fixture.get_summary("import", &["--verify-only"]).await;
    assert_contains(&summary, &["verified 301 groups"]);

    let (copy, options) = (client.group("copy", "0-long"), ["--namespace=copy"]);
    for min_bytes in [1, 500_000, 1_000_000] {
        let mut import = fixture.create_command("import", &options).spawn().unwrap();
        let get_size = async || copy.stat().await.unwrap().logical_bytes;
        wait_until("the import has advanced", get_size, |size| *size >= min_bytes).await;
        stop_child(&mut import, Signal::KILL).await;
    }
    fixture.get_summary("import", &options).await;
    assert_same_groups(list_groups(client, "source").await, list_groups(client, "copy").await)
        .await;
}

#[tokio::test]
async fn import_keeps_an_incomplete_group_that_another_client_has_modified() {
    let fixture = Fixture::start().await;
    let client = &fixture.cluster.client;
    for name in ["a", "b"] {
        let commit = client.group("source", name).commit().append("1", ["first page"]);
        commit.put("2", generate_data(0, 9 << 20)).await.unwrap();
    }
    fixture.get_summary("export", &["--namespace=source", "--concurrency=1"]).await;
    fixture.command_line.get_text(&["tenant", "create", "copy", "--max-bytes=1MiB"]).await;
    let copy = client.with_tenant("copy").unwrap();
    let modified = copy.group("source", "a");
    let output = fixture.run("import", &["--tenant=copy", "--concurrency=1"]).await;
    expect_failure(output, &["the import is incomplete", "quota"]);
    assert_eq!(modified.stat().await.unwrap().object_count, 2, "the trace and the marker");
    modified.commit().put("state", "newer").await.unwrap();
    fixture.command_line.get_text(&["tenant", "set", "copy", "--max-bytes=none"]).await;

    let expected = ["another client wrote to 'source/a'", "imported 1", "1 groups are incomplete"];
    expect_failure(fixture.run("import", &["--tenant=copy"]).await, &expected);
    assert_eq!(modified.get("state").await.unwrap().unwrap(), "newer");
    modified.delete().await.unwrap();
    fixture.get_summary("import", &["--tenant=copy"]).await;
    let groups = list_groups(client, "source").await;
    assert_same_groups(groups, list_groups(&copy, "source").await).await;
}

#[tokio::test]
async fn damaged_export_is_refused_before_any_write() {
    let fixture = Fixture::start().await;
    let client = &fixture.cluster.client;
    expect_failure(fixture.run("export", &["--namespace=source"]).await, &["does not exist"]);
    for name in ["a", "b"] {
        client.group("source", name).commit().put("x", generate_data(0, 1000)).await.unwrap();
    }
    fs::create_dir(fixture.get_path()).unwrap();
    fs::write(fixture.get_path().join("notes"), "").unwrap();
    expect_failure(fixture.run("export", &[]).await, &["neither empty nor an export"]);
    fs::remove_file(fixture.get_path().join("notes")).unwrap();
    fixture.get_summary("export", &["--namespace=source", "--concurrency=1"]).await;
    expect_failure(fixture.run("export", &["--namespace=source"]).await, &["a complete export"]);

    fn replace_text(data: &mut Vec<u8>, old: &str, new: &str) {
        *data = std::str::from_utf8(data).unwrap().replace(old, new).into();
    }
    type Damage = fn(&mut Vec<u8>);
    let (data, manifest, damaged) = ("data-000.bin", "manifest.json", "is damaged or truncated");
    let cases: [(&str, Damage, &str); 9] = [
        (data, |data| data[1500] ^= 1, "the checksum does not match"),
        (data, |data| data[0] = 0xff, damaged),
        (data, |data| data.truncate(data.len() - 1), damaged),
        (data, |data| data.truncate(data.len() / 2), damaged),
        (data, Vec::clear, damaged),
        (data, |data| data.extend(data.clone()), damaged),
        (manifest, |data| data.truncate(50), damaged),
        (manifest, |data| replace_text(data, "source", "sourcf"), "the checksum does not match"),
        (manifest, |data| replace_text(data, r#"version": 3"#, r#"version": 6"#), "version 6"),
    ];
    for (name, damage, expected) in cases {
        let path = fixture.get_path().join(name);
        let original = fs::read(&path).unwrap();
        let mut contents = original.clone();
        damage(&mut contents);
        fs::write(&path, contents).unwrap();
        expect_failure(fixture.run("import", &["--namespace=copy"]).await, &[name, expected]);
        fs::write(&path, original).unwrap();
    }
    fs::remove_file(fixture.get_path().join(data)).unwrap();
    expect_failure(fixture.run("import", &["--namespace=copy"]).await, &["cannot open", data]);
    assert!(list_groups(client, "copy").await.is_empty());
}

/// EXPORT-24. A reader of version 3 would ignore the correction.
#[tokio::test]
async fn export_that_may_have_a_corrected_write_time_has_version_4() {
    use tiermem_client::api::{self, export_part::Part};

    let fixture = Fixture::start().await;
    let client = &fixture.cluster.client;
    client.group("n", "g").commit().put("state", generate_data(0, 1 << 20)).await.unwrap();
    let read_version = || {
        let manifest = fs::read(fixture.get_path().join("manifest.json")).unwrap();
        serde_json::from_slice::<serde_json::Value>(&manifest).unwrap()["version"].as_u64()
    };
    fixture.interrupt_export(&[]).await;
    let incomplete_version = read_version();

    // The resumed export keeps this group.
    let fields = api::SearchFields { write_time_us: 900, ..Default::default() };
    let fields = prost::Message::encode_to_vec(&fields);
    let entry = api::ExportEntry {
        name: "note".into(),
        kind: Kind::Blob.into(),
        size: fields.len() as u64,
        search_field_size: fields.len() as u32,
        write_time_correction_us: -200,
        ..Default::default()
    };
    let header =
        api::ExportHeader { namespace: "n".into(), group: "dated".into(), ..Default::default() };
    let page = api::ExportPage { entries: vec![entry], is_last: true };
    let (mut frames, mut hasher) = (Vec::new(), crc32fast::Hasher::new());
    for part in [Part::Header(header), Part::Page(page), Part::Data(fields.into())] {
        let message = prost::Message::encode_to_vec(&api::ExportPart { part: Some(part) });
        hasher.update(&message);
        frames.extend((message.len() as u32 + 4).to_be_bytes());
        frames.extend(message);
        frames.extend(hasher.clone().finalize().to_be_bytes());
    }
    fs::write(fixture.get_path().join("data-000.bin"), frames).unwrap();
    expect_success(fixture.run("export", &[]).await);
    assert_eq!([incomplete_version, read_version()], [Some(5), Some(4)]);

    // An import applies the correction, so older programs can read an export of the copy.
    expect_success(fixture.run("import", &[]).await);
    let fields = client.group("n", "dated").get_search_fields("note").await.unwrap().unwrap();
    assert_eq!(fields.write_time_us, 700);
    fs::remove_dir_all(fixture.get_path()).unwrap();
    expect_success(fixture.run("export", &[]).await);
    assert_eq!(read_version(), Some(3));
}

#[tokio::test]
async fn interrupted_export_does_not_resume_for_the_next_tenant() {
    let fixture = Fixture::start().await;
    let (client, options) = (&fixture.cluster.client, ["--tenant=a"]);
    let tenant = PutTenantRequest { name: "a".into(), create: true, ..Default::default() };
    client.put_tenant(tenant.clone()).await.unwrap();
    let group = client.with_tenant("a").unwrap().group("n", "g");
    group.commit().put("state", generate_data(0, 1 << 20)).await.unwrap();
    fixture.interrupt_export(&options).await;

    client.delete_tenant_recursively("a").await.unwrap();
    client.put_tenant(tenant).await.unwrap();
    expect_failure(fixture.run("export", &options).await, &["deleted tenant"]);
}

#[tokio::test]
async fn import_sets_no_ttl_on_a_group_that_another_client_has_modified() {
    let fixture = Fixture::start().await;
    let group = fixture.cluster.client.group("n", "g");
    for name in (0..200).map(|index| index.to_string()) {
        group.commit().put(&name, "value").await.unwrap();
        group.set_object_target(&name, Some(Target::from_pin(Tier::Nvme))).await.unwrap();
    }
    group.set_ttl(Some(DAY)).await.unwrap();
    fixture.get_summary("export", &[]).await;
    group.delete().await.unwrap();
    let modify = async {
        while group.stat().await.unwrap().version == 0 {}
        group.commit().put("state", "value").await.unwrap();
        group.set_ttl(Some(2 * DAY)).await.unwrap();
    };
    // The import fails, unless it ends before the commit. In both cases the later TTL must stay.
    tokio::join!(fixture.run("import", &[]), modify);
    let request =
        GetOverridesRequest { namespace: "n".into(), group: Some("g".into()), object: None };
    let ttl_us = fixture.cluster.client.get_overrides(request).await.unwrap().ttl_us;
    assert_eq!(ttl_us.map(Duration::from_micros), Some(2 * DAY));
}

#[tokio::test]
async fn resumed_export_never_shortens_the_ttl_of_a_group() {
    let fixture = Fixture::start().await;
    let (client, command_line) = (&fixture.cluster.client, &fixture.command_line);
    // The TTL of the namespace in the first run, in the second run, and in the export.
    let cases = [
        ("added", "none", "1d", None),
        ("lowered", "2d", "1d", Some(2 * DAY)),
        ("raised", "1d", "2d", Some(2 * DAY)),
        ("removed", "1d", "none", None),
        ("deleted", "1d", "none", Some(DAY)),
    ];
    for (namespace, first_ttl, second_ttl, expected_ttl) in cases {
        client.group(namespace, "a").commit().put("state", "kept").await.unwrap();
        let commit = client.group(namespace, "b").commit();
        commit.put("state", generate_data(0, 1 << 20)).await.unwrap();
        command_line.get_text(&["override", namespace, "--ttl", first_ttl]).await;
        fixture.interrupt_export(&["--concurrency=1"]).await;
        command_line.get_text(&["override", namespace, "--ttl", second_ttl]).await;
        if namespace == "deleted" {
            client.delete_namespace(namespace).await.unwrap();
        }
        assert_contains(&fixture.get_summary("export", &[]).await, &["kept 1 from"]);

        command_line.get_text(&["tenant", "create", namespace]).await;
        fixture.get_summary("import", &["--tenant", namespace]).await;
        let overrides = get_overrides(&client.with_tenant(namespace).unwrap(), &[namespace]).await;
        assert_eq!(overrides.ttl_us.map(Duration::from_micros), expected_ttl, "{namespace}");
        client.delete_namespace(namespace).await.unwrap();
        fs::remove_dir_all(fixture.get_path()).unwrap();
    }
}

#[tokio::test]
async fn export_names_a_group_whose_import_is_incomplete() {
    let fixture = Fixture::start().await;
    let commit = fixture.cluster.client.group("source", "a").commit().append("1", ["first page"]);
    commit.put("2", generate_data(0, 9 << 20)).await.unwrap();
    assert!(!fixture.get_summary("export", &[]).await.contains("warning"));
    fixture.command_line.get_text(&["tenant", "create", "copy", "--max-bytes=1MiB"]).await;
    expect_failure(fixture.run("import", &["--tenant=copy"]).await, &["the import is incomplete"]);
    fs::remove_dir_all(fixture.get_path()).unwrap();
    let summary = fixture.get_summary("export", &["--tenant=copy"]).await;
    assert_contains(&summary, &["warning: 'source/a' is incomplete"]);
}

#[tokio::test]
async fn resumed_export_names_a_kept_group_whose_import_is_incomplete() {
    let fixture = Fixture::start().await;
    let client = &fixture.cluster.client;
    client.group("n", "a").commit().put(".tiermem-import-0", "").await.unwrap();
    client.group("n", "b").commit().put("state", generate_data(0, 1 << 20)).await.unwrap();
    fixture.interrupt_export(&["--concurrency=1"]).await;
    let summary = fixture.get_summary("export", &[]).await;
    assert_contains(&summary, &["kept 1 from an earlier run", "warning: 'n/a' is incomplete"]);
}

#[tokio::test]
async fn export_does_not_resume_from_a_manifest_of_an_earlier_build() {
    let fixture = Fixture::start().await;
    let client = &fixture.cluster.client;
    client.group("n", "g").commit().put("state", generate_data(0, 1 << 20)).await.unwrap();
    fixture.interrupt_export(&[]).await;
    // An earlier build stores no overrides, and exactly the source ID that the node reports.
    let request = ListGroupsRequest { namespace: "n".into(), ..Default::default() };
    let path = fixture.get_path().join("manifest.json");
    let mut manifest: serde_json::Value =
        serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    manifest["export"]["source_id"] =
        client.list_groups_page(request).await.unwrap().source_id.into();
    let fields = ["id", "tenant", "namespace", "overrides", "files", "source_id"]
        .map(|key| format!("{key:?}:{}", manifest["export"][key]));
    manifest["crc32"] = crc32fast::hash(format!("{{{}}}", fields.join(",")).as_bytes()).into();
    fs::write(path, manifest.to_string()).unwrap();
    expect_failure(fixture.run("export", &[]).await, &["an upgrade", "choose another directory"]);
}

#[tokio::test]
async fn no_expiry_interrupts_the_import_of_a_group() {
    let fixture = Fixture::start().await;
    let client = &fixture.cluster.client;
    // The deferred TTLs do not start in the source. Each page of the import takes a commit.
    let source = client.group("n", "g");
    for page_index in 0..4 {
        let mut commit = source.commit().defer_ttls();
        for index in 0..1000 {
            let put = Put::new("value").ttl(Duration::from_micros(1));
            commit = commit.put_with(format!("{page_index}-{index}"), put);
        }
        commit.put(format!("{page_index}-kept"), generate_data(0, 4 << 20)).await.unwrap();
    }
    let request =
        ExportGroupRequest { namespace: "n".into(), group: "g".into(), format_version: 4 };
    let parts = async { client.export_group(request).await?.try_collect::<Vec<_>>().await };
    assert_contains(&parts.await.unwrap_err().message, &["has a TTL"]);

    expect_success(fixture.run("export", &["--namespace=n"]).await);
    expect_success(fixture.run("import", &["--namespace=copy"]).await);
    let copy = client.group("copy", "g");
    let count_objects = async || copy.stat().await.unwrap().object_count;
    wait_until("the objects expire", count_objects, |count| *count == 4).await;
}
