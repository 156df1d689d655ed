//! Redistributes the histories so that each host can check its own agents.
//!
//! A host keeps its whole history, and fetches from every other host the records whose subject is
//! one of its agents, and all faults, moves and recoveries. Each message is then checked on its sender's host.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout, timeout_at};

use super::Hosts;
use crate::check::ExternalFaults;
use crate::history::{History, Line, Record};
use crate::plan::Topology;

/// Covers hosts that start their check later, or need longer to read their history.
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(300);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(250);
const CONCURRENT_FETCH_COUNT: usize = 32;

/// This host's records for the others, as JSON lines.
struct Shares {
    /// The run's start time, which a request must repeat.
    epoch: u64,
    for_all_hosts: Vec<u8>,
    by_host: Vec<Vec<u8>>,
}

impl Hosts {
    /// Adds the other hosts' records to this host's `history`.
    pub async fn exchange_records(
        &self,
        history: &mut History,
        topology: &Topology,
        faults: &ExternalFaults,
    ) -> Result<()> {
        let shares = Arc::new(Shares::new(history, topology, self.index)?);
        let address = self.get_listen_address(self.base_port);
        let listener = TcpListener::bind(address)
            .await
            .with_context(|| format!("cannot listen on {address}"))?;
        // Each host begins with its successor, so that they do not all ask the same host at once.
        let peers = (1..self.count()).map(|distance| (self.index + distance) % self.count());
        let peers: Vec<u32> = peers.filter(|&host| !faults.is_lost(host)).collect();
        let (epoch, deadline) = (shares.epoch, Instant::now() + EXCHANGE_TIMEOUT);
        let server = tokio::spawn(serve_shares(listener, shares, peers.iter().copied().collect()));
        let fetches = stream::iter(peers).map(|host| self.fetch_share(host, epoch, deadline));
        let lines: Vec<Line> =
            fetches.buffer_unordered(CONCURRENT_FETCH_COUNT).try_concat().await?;
        history.lines.extend(lines);
        // A host that never fetches its share reports that itself.
        let _ = timeout_at(deadline, server).await;
        Ok(())
    }

    async fn fetch_share(&self, host: u32, epoch: u64, deadline: Instant) -> Result<Vec<Line>> {
        let address = self.get_address(host, self.base_port);
        loop {
            let result = timeout_at(deadline, self.request_share(&address, epoch)).await;
            match result.unwrap_or_else(|elapsed| Err(elapsed.into())) {
                Err(_) if Instant::now() + RETRY_DELAY < deadline => {
                    tokio::time::sleep(RETRY_DELAY).await
                }
                result => {
                    return result.with_context(|| {
                        format!("cannot fetch the records of host {host} from {address}")
                    });
                }
            }
        }
    }

    async fn request_share(&self, address: &str, epoch: u64) -> Result<Vec<Line>> {
        let mut connection = timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await??;
        connection
            .write_all([epoch, self.index.into()].map(u64::to_be_bytes).as_flattened())
            .await?;
        let length = connection.read_u64().await?;
        let mut text = Vec::new();
        (&mut connection).take(length).read_to_end(&mut text).await?;
        ensure!(
            text.len() as u64 == length,
            "the connection closed after {} of {length} bytes",
            text.len()
        );
        // Tells the host that it may exit.
        connection.write_u8(0).await?;
        Ok(serde_json::Deserializer::from_slice(&text).into_iter().collect::<Result<_, _>>()?)
    }
}

impl Shares {
    fn new(history: &History, topology: &Topology, own_host: u32) -> Result<Self> {
        let mut shares = Self {
            epoch: history.get_start()?.epoch.0,
            for_all_hosts: Vec::new(),
            by_host: vec![Vec::new(); topology.placement.host_count as usize],
        };
        for line in &history.lines {
            let subject = line.record.subject_agent().filter(|&agent| agent < topology.agent_count);
            let share = match (&line.record, subject.map(|agent| topology.find_agent_host(agent))) {
                (
                    Record::Clock(_)
                    | Record::Gap(_)
                    | Record::End(_)
                    | Record::Process(_)
                    | Record::Partition(_)
                    | Record::Move(_)
                    | Record::Recovery(_),
                    _,
                ) => &mut shares.for_all_hosts,
                (_, Some(host)) if host != own_host => &mut shares.by_host[host as usize],
                _ => continue,
            };
            serde_json::to_writer(&mut *share, line)?;
            share.push(b'\n');
        }
        Ok(shares)
    }

    /// Returns the host that received its share.
    async fn serve_request(self: Arc<Self>, mut connection: TcpStream) -> Result<u32> {
        let (epoch, host) =
            (connection.read_u64().await?, u32::try_from(connection.read_u64().await?)?);
        let share = self
            .by_host
            .get(host as usize)
            .filter(|_| epoch == self.epoch)
            .context("another run asks")?;
        connection.set_nodelay(true)?;
        connection.write_u64((self.for_all_hosts.len() + share.len()) as u64).await?;
        connection.write_all(&self.for_all_hosts).await?;
        connection.write_all(share).await?;
        connection.read_u8().await?;
        Ok(host)
    }
}

async fn serve_shares(
    listener: TcpListener,
    shares: Arc<Shares>,
    mut waiting_hosts: BTreeSet<u32>,
) {
    let mut requests = JoinSet::new();
    while !waiting_hosts.is_empty() {
        tokio::select! {
            accepted = listener.accept() => match accepted {
                Ok((connection, _)) => drop(requests.spawn(shares.clone().serve_request(connection))),
                Err(_) => tokio::time::sleep(RETRY_DELAY).await,
            },
            Some(result) = requests.join_next() => {
                if let Ok(Ok(host)) = result {
                    waiting_hosts.remove(&host);
                }
            }
        }
    }
}
