//! One pair of agents, with payloads from 100 B to 16 MiB.

use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Result, ensure};
use zoweave_protocol::limits::MAX_PAYLOAD_BYTES;

use super::measure_ms;
use super::pair::{Pair, build_payload};
use crate::results::{Results, compute_quantile};

/// The name, the size, and the number of messages in a stream.
const CASES: [(&str, usize, usize); 5] = [
    ("100 B", 100, 100_000),
    ("10 KiB", 10 << 10, 40_000),
    ("100 KiB", 100 << 10, 5_000),
    ("1 MiB", 1 << 20, 500),
    ("16 MiB", MAX_PAYLOAD_BYTES, 32),
];
const LATENCY_SAMPLE_COUNT: usize = 11;

/// Both nodes must write each payload durably, and they share one disk here.
pub async fn measure_payloads(binary: &Path, results: &mut Results) -> Result<()> {
    let pair = Pair::start(binary).await?;
    for (name, size_bytes, stream_length) in CASES {
        let mut samples = Vec::new();
        for number in 0..LATENCY_SAMPLE_COUNT {
            samples.push(measure_ms(pair.deliver_messages(number..number + 1, size_bytes)).await?);
        }
        results.add_comparison(
            &format!("One message of {name} until `delivered`, ms"),
            compute_quantile(&samples, 0.5),
            "two synced writes",
            2.0 * measure_write_ms(size_bytes).await?,
        );
        let total_mib = (stream_length * size_bytes) as f64 / f64::from(1 << 20);
        let stream_ms = measure_ms(pair.deliver_messages(0..stream_length, size_bytes)).await?;
        results.add_comparison(
            &format!("A stream of {name} messages, MiB/s"),
            total_mib * 1000.0 / stream_ms,
            "half the disk's bandwidth",
            8000.0 / measure_write_ms(16 << 20).await?,
        );
    }
    let file_ms = measure_ms(transfer_file(&pair)).await?;
    let write_ms = 3.0 * measure_write_ms(MAX_PAYLOAD_BYTES).await?;
    results.add_comparison(
        "`send` and `receive` a 16 MiB file, ms",
        file_ms,
        "three synced writes",
        write_ms,
    );
    Ok(())
}

async fn transfer_file(pair: &Pair) -> Result<()> {
    let contents = build_payload(1, MAX_PAYLOAD_BYTES).bytes;
    std::fs::write(pair.get_path("sent"), &contents)?;
    let address = &pair.bob.address;
    pair.run_command(&format!("send --node node-0 --from alice {address} --file sent")).await?;
    pair.run_command("receive --node node-1 bob --output-file received").await?;
    ensure!(std::fs::read(pair.get_path("received"))? == contents, "the received file differs");
    Ok(())
}

async fn measure_write_ms(size_bytes: usize) -> Result<f64> {
    let (file, bytes) = (tempfile::tempfile()?, build_payload(1, size_bytes).bytes);
    let mut samples = Vec::new();
    for _ in 0..LATENCY_SAMPLE_COUNT {
        let write = async { Ok(file.write_all_at(&bytes, 0).and_then(|()| file.sync_data())?) };
        samples.push(measure_ms(write).await?);
    }
    Ok(compute_quantile(&samples, 0.5))
}
