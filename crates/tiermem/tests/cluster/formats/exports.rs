//! Imports an export that the release with format 3 wrote.

use super::*;

#[tokio::test]
async fn released_export_is_imported() {
    let directory = tempfile::tempdir().unwrap();
    run_tar(
        directory.path(),
        &get_fixture_path(3).with_file_name("export-1.tar.gz"),
        &["--extract"],
    );
    let cluster = TestCluster::start().await;
    let command_line = cluster.create_command_line();
    command_line.get_text(&["import", directory.path().to_str().unwrap()]).await;
    let cases = [
        (["get", "released/cold/state"], "cold value"),
        (["get", "released/fresh/state"], "fresh value"),
        (["tail", "released/fresh/trace"], "first\nsecond\n"),
    ];
    for (arguments, expected) in cases {
        assert_eq!(command_line.get_text(&arguments).await, expected);
    }
}
