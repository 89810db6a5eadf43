//! Concurrent uploads share their segments, so their space returns only through compaction.

use futures::future::join_all;

use super::*;

#[test]
fn commits_resume_after_concurrent_uploads_have_filled_the_tier() -> Result<()> {
    const UPLOAD_BYTES: usize = 3 * FILE_BYTES;
    run_with_shards(5, async |scenario| {
        scenario.spawn_load();
        let upload_file = |index| {
            scenario.client.commit(build_blob_commit(format!("burst-{index}"), index, UPLOAD_BYTES))
        };
        let mut refusal_count = 0;
        for indexes in [0..10, 10..20, 20..40] {
            let results = join_all(indexes.map(upload_file)).await;
            refusal_count += results.iter().filter(|result| result.is_err()).count();
        }
        ensure!(refusal_count > 0, "the uploads have not filled the tier");
        sleep_seconds(60).await;
        write_files(scenario, "new", 0..10, None, Duration::from_secs(1)).await
    })
}
