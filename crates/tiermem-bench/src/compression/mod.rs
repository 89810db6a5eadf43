//! `tiermem-bench compression`: cuts a file into objects, and stores them with and without compression.

mod placements;

use std::fmt;
use std::io::Write;
use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use bytesize::ByteSize;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde::Serialize;
use tiermem_client::{Client, Tier};

use self::placements::{PlacementRow, compare_placements};
use crate::cluster::{ClusterArguments, run_until_signal};
use crate::latency::LatencyHistogram;
use crate::run_arguments::RunArguments;

const RANGE_BYTES: usize = 1 << 10;
const RANGE_READ_COUNT: usize = 200;

/// The options of `compression`.
#[derive(Debug, clap::Args)]
pub struct CompressionArguments {
    /// The file whose consecutive parts become the objects
    #[arg(value_name = "FILE")]
    corpus: PathBuf,
    /// The sizes of the objects
    #[arg(
        long,
        value_name = "SIZE,...",
        value_delimiter = ',',
        default_value = "256B,1KiB,8KiB,128KiB,1MB,8MiB"
    )]
    sizes: Vec<ByteSize>,
    /// The most objects of each size
    #[arg(long, value_name = "COUNT", default_value = "300")]
    objects: std::num::NonZeroUsize,
    #[command(flatten)]
    run: RunArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

/// The sizes are those of all objects, and the latencies are medians of sequential calls.
#[derive(Serialize)]
struct ClusterRow {
    object_bytes: usize,
    is_enabled: bool,
    logical_bytes: u64,
    stored_bytes: u64,
    /// With the directories of the packs.
    pack_bytes: u64,
    zstd_bytes: usize,
    commit_ms: f64,
    read_ms: f64,
    range_read_ms: f64,
}

#[derive(Default, Serialize)]
struct Report {
    cluster: Vec<ClusterRow>,
    placements: Vec<PlacementRow>,
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        writeln!(
            formatter,
            "  Object B  enabled  logical/stored  stored/zstd  packs/zstd  commit ms  read ms  range ms"
        )?;
        for row in &self.cluster {
            let ClusterRow { object_bytes, is_enabled, commit_ms, read_ms, range_read_ms, .. } =
                row;
            let ratio = row.logical_bytes as f64 / row.stored_bytes as f64;
            let [stored, packs] = [row.stored_bytes, row.pack_bytes]
                .map(|bytes| bytes as f64 / row.zstd_bytes as f64);
            write!(
                formatter,
                "{object_bytes:10}{is_enabled:>9}{ratio:16.2}{stored:13.3}{packs:12.3}"
            )?;
            writeln!(formatter, "{commit_ms:11.2}{read_ms:9.2}{range_read_ms:10.2}")?;
        }
        writeln!(
            formatter,
            "\n  Object B  placement  logical/stored  compress us  decompress one us"
        )?;
        self.placements.iter().try_for_each(|row| {
            let PlacementRow { object_bytes, placement, ratio, compression_us, read_us } = row;
            writeln!(
                formatter,
                "{object_bytes:10}{placement:>11}{ratio:16.2}{compression_us:13.1}{read_us:19.1}"
            )
        })
    }
}

/// Runs the benchmark and writes its report to `output`.
pub fn run_benchmark(arguments: &CompressionArguments, output: &mut dyn Write) -> Result<()> {
    let CompressionArguments { corpus, sizes, objects, run, cluster } = arguments;
    let data =
        Bytes::from(std::fs::read(corpus).with_context(|| format!("cannot read {corpus:?}"))?);
    let (mut report, mut datasets) = (Report::default(), Vec::new());
    for size in sizes.iter().map(|size| size.0 as usize) {
        let file_bytes = data.len();
        ensure!(
            (1..=file_bytes).contains(&size),
            "--sizes {size} is not from 1 to the file size, {file_bytes}"
        );
        let chunks = data.chunks_exact(size).take(objects.get());
        let dataset = Vec::from_iter(chunks.map(|chunk| data.slice_ref(chunk)));
        report.placements.extend(compare_placements(&dataset)?);
        datasets.push(dataset);
    }
    let seed = run.resolve_seed();
    for is_enabled in [false, true] {
        let mut config = cluster.load_local_config()?;
        config.compression.enabled = is_enabled;
        let measure_cluster = || {
            cluster.run_with_config(Some(config), run.timeout, async |cluster| {
                for dataset in &datasets {
                    let row = measure_objects(&cluster.client, dataset, is_enabled, seed);
                    report.cluster.push(run_until_signal(row).await?);
                }
                Ok(())
            })
        };
        // A run restricts the CPUs of its thread.
        std::thread::scope(|scope| scope.spawn(measure_cluster).join())
            .expect("the run has not panicked")?;
    }
    report.cluster.sort_by_key(|row| row.object_bytes);
    crate::write_report(output, &report, run.json)
}

/// Returns one frame at the default level of the `zstd` command, without its checksum.
fn compress_with_zstd(data: &[u8]) -> Result<Vec<u8>> {
    let mut frame = Vec::with_capacity(zstd_safe::compress_bound(data.len()));
    zstd_safe::compress(&mut frame, data, 3)
        .map_err(|code| anyhow!(zstd_safe::get_error_name(code)))?;
    Ok(frame)
}

async fn measure_median_ms(
    call_count: usize,
    mut call: impl AsyncFnMut(usize) -> Result<()>,
) -> Result<f64> {
    let mut histogram = LatencyHistogram::default();
    for index in 0..call_count {
        let start_time = Instant::now();
        call(index).await?;
        histogram.record_latency(start_time.elapsed());
    }
    Ok(histogram.compute_summary().context("call_count is 0")?.p50_ms)
}

async fn measure_objects(
    client: &Client,
    objects: &[Bytes],
    is_enabled: bool,
    seed: u64,
) -> Result<ClusterRow> {
    let (object_bytes, mut random) = (objects[0].len(), SmallRng::seed_from_u64(seed));
    let group = client.group("compression", object_bytes.to_string());
    let commit_object = async |index: usize| {
        Ok(group.commit().put(index.to_string(), objects[index].clone()).await.map(drop)?)
    };
    let read_object = async |index: usize| {
        let data = group.get(&index.to_string()).await?;
        ensure!(data.as_ref() == Some(&objects[index]), "object {index} has wrong data");
        Ok(())
    };
    let read_range = async |call_index: usize| {
        let (index, length) = (call_index % objects.len(), RANGE_BYTES.min(object_bytes));
        let (name, offset) = (index.to_string(), random.random_range(0..=object_bytes - length));
        let snapshot = group.read().byte_range(&name, offset as u64, length as u64).await?;
        let expected = objects[index].slice(offset..offset + length);
        ensure!(
            snapshot.data(&name) == Some(&expected),
            "object {index} has wrong data at offset {offset}"
        );
        Ok(())
    };
    let commit_ms = measure_median_ms(objects.len(), commit_object).await?;
    let read_ms = measure_median_ms(objects.len(), read_object).await?;
    let range_read_ms = measure_median_ms(RANGE_READ_COUNT, read_range).await?;

    let get_pack_bytes =
        async || anyhow::Ok(client.get_status().await?.archive.unwrap_or_default().physical_bytes);
    let previous_pack_bytes = get_pack_bytes().await?;
    group.move_to(Tier::Archive).await?;
    let stat = group.stat().await?;
    Ok(ClusterRow {
        object_bytes,
        is_enabled,
        logical_bytes: stat.logical_bytes,
        stored_bytes: stat.stored_bytes,
        pack_bytes: get_pack_bytes().await?.saturating_sub(previous_pack_bytes),
        zstd_bytes: objects
            .iter()
            .map(|data| Ok(compress_with_zstd(data)?.len()))
            .sum::<Result<_>>()?,
        commit_ms,
        read_ms,
        range_read_ms,
    })
}
