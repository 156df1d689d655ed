//! Measures the primitives on this machine, and adds up the least that each path needs of them.
//! `docs/performance.md` derives the counts.

use std::fs::File;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Instant;

use anyhow::{Result, ensure};
use zoweave_protocol::SigningKey;
use zoweave_protocol::crypto::Verify;

use crate::federation::Fixture;
use crate::process::read_cpu_seconds;
use crate::results::{Results, compute_quantile};

const SAMPLE_COUNT: usize = 1000;
/// Enough that starting the hub's thread pool does not count.
const HANDSHAKE_COUNT: usize = 4000;

/// Costs in milliseconds.
pub struct Primitives {
    /// Deriving a public key costs about the same.
    sign: f64,
    verify: f64,
    sync: f64,
    round_trip: f64,
    /// CPU time of both ends.
    handshake: f64,
    /// The hub's part of `handshake`.
    accept: f64,
    core_count: f64,
}

impl Primitives {
    pub async fn measure(binary: &Path, results: &mut Results) -> Result<Self> {
        let (key, message) = (SigningKey::from_seed(rand::random()), [0; 128]);
        let (public_key, signature) = (key.public_key(), key.sign_raw(&message));
        let [accept, dial] = measure_handshake_ms(binary).await?;
        let primitives = Self {
            sign: measure_median_ms(|| Ok(key.sign_raw(&message)))?,
            verify: measure_median_ms(|| {
                ensure!(
                    public_key.verify_raw(&message, &signature),
                    "a valid signature was rejected"
                );
                Ok(())
            })?,
            sync: measure_sync_ms(&tempfile::tempfile()?)?,
            round_trip: measure_round_trip_ms()?,
            handshake: accept + dial,
            accept,
            core_count: std::thread::available_parallelism()?.get() as f64,
        };
        results.add_sample("Machine: cores", primitives.core_count);
        for (name, milliseconds) in [
            ("Ed25519 signature", primitives.sign),
            ("Ed25519 verification", primitives.verify),
            ("4 KiB write and fdatasync", primitives.sync),
            ("loopback round trip", primitives.round_trip),
            ("TLS connection, CPU of both ends", primitives.handshake),
        ] {
            results.add_sample(&format!("Machine: {name}, µs"), milliseconds * 1000.0);
        }
        Ok(primitives)
    }

    /// The hub verifies one lost event and one login per agent, and the node signs that login.
    pub fn estimate_restore_ms(&self, agent_count: u32, link_count: u32) -> f64 {
        let cpu_ms = f64::from(agent_count) * (2.0 * self.verify + self.sign)
            + f64::from(link_count) * self.handshake;
        cpu_ms / self.core_count + 6.0 * self.sync + 9.0 * self.round_trip
    }

    /// The hub verifies each lost event. A handshake, a comparison, a fetch if anything differs
    /// and the notice's round take one round trip each.
    pub fn estimate_catch_up_ms(&self, event_count: u32, round_trip_ms: f64) -> f64 {
        let round_trip_count = 3.0 + f64::from(event_count > 0);
        f64::from(event_count) * self.verify / self.core_count
            + 2.0 * self.sync
            + round_trip_count * (self.round_trip + round_trip_ms)
    }

    /// Each client makes a handshake and signs a login, which the hub verifies.
    pub fn estimate_reconnect_ms(&self, client_count: u32) -> f64 {
        f64::from(client_count) * (self.handshake + self.sign + self.verify) / self.core_count
    }

    /// The hub's share of that.
    pub fn estimate_accept_cpu_ms(&self, client_count: u32) -> f64 {
        f64::from(client_count) * (self.accept + self.verify)
    }

    /// The node and the pinning node each sync once, and the event crosses three links.
    pub fn estimate_revocation_ms(&self) -> f64 {
        6.0 * self.sign + 3.0 * self.verify + 2.0 * self.sync + 1.5 * self.round_trip
    }

    /// The node derives four keys and signs the event, its statement and a login. Six hubs verify
    /// the event. The home hub also verifies the login and signs a receipt.
    pub fn estimate_rotations_ms(&self, rotation_count: u64) -> f64 {
        rotation_count as f64 * (8.0 * self.sign + 7.0 * self.verify) / self.core_count
    }
}

fn measure_median_ms<T>(mut operation: impl FnMut() -> Result<T>) -> Result<f64> {
    let measure_once = |_| {
        let start = Instant::now();
        std::hint::black_box(operation()?);
        Ok(start.elapsed().as_secs_f64() * 1000.0)
    };
    Ok(compute_quantile(&(0..SAMPLE_COUNT).map(measure_once).collect::<Result<Vec<_>>>()?, 0.5))
}

fn measure_sync_ms(file: &File) -> Result<f64> {
    measure_median_ms(|| {
        Ok(file.write_all_at(&[rand::random(); 4096], 0).and_then(|()| file.sync_data())?)
    })
}

fn measure_round_trip_ms() -> Result<f64> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let mut client = TcpStream::connect(listener.local_addr()?)?;
    let (server, _) = listener.accept()?;
    std::thread::spawn(move || std::io::copy(&mut &server, &mut &server));
    measure_median_ms(|| Ok(client.write_all(&[0]).and_then(|()| client.read_exact(&mut [0]))?))
}

/// Returns the CPU time of the hub and of the client.
async fn measure_handshake_ms(binary: &Path) -> Result<[f64; 2]> {
    let fixture = Fixture::start(binary, 0).await?;
    let process_ids = [fixture.get_hub_process_id()?, std::process::id()];
    let read_cpu_ms = || process_ids.map(|id| read_cpu_seconds(&[id]) * 1000.0);
    let before = read_cpu_ms();
    let links = fixture.open_links(HANDSHAKE_COUNT).await?;
    let after = read_cpu_ms();
    Ok([0, 1].map(|index| (after[index] - before[index]) / links.len() as f64))
}
