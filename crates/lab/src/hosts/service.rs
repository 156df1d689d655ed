//! The UDP service of host 0. It tells the other hosts its clock, the start time, and whether all have drained.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tokio::net::UdpSocket;
use zoweave_protocol::{Timestamp, codec};

use super::Hosts;
use crate::history::{Time, read_wall_clock};

const REPLY_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_DATAGRAM_BYTES: usize = 64;

#[derive(Serialize, Deserialize)]
struct HostStatus {
    /// Identifies the run. Absent while the host asks for it.
    epoch: Option<Timestamp>,
    host: u32,
    /// The scenario has ended, and the host awaits no outcome.
    is_drained: bool,
}

#[derive(Serialize, Deserialize)]
pub struct RunStatus {
    pub epoch: Timestamp,
    /// Host 0's clock.
    pub wall_time: Time,
    /// All hosts were drained at one time. It is never cleared, since hosts exit once they see it.
    pub is_drained: bool,
}

impl Hosts {
    /// On host 0, answers the hosts of the run that starts at `epoch`, in the background.
    pub async fn serve_status(&self, epoch: Timestamp) -> Result<()> {
        if self.index != 0 {
            return Ok(());
        }
        let (address, host_count) = (self.get_listen_address(self.base_port), self.count());
        let socket = UdpSocket::bind(address)
            .await
            .with_context(|| format!("cannot listen on {address}"))?;
        tokio::spawn(async move {
            let mut busy_hosts: BTreeSet<u32> = (0..host_count).collect();
            let mut buffer = [0; MAX_DATAGRAM_BYTES];
            while let Ok((length, sender)) = socket.recv_from(&mut buffer).await {
                let status = codec::decode::<HostStatus>(&buffer[..length]).ok();
                let Some(status) = status.filter(|status| {
                    status.epoch.is_none_or(|other| other == epoch) && status.host < host_count
                }) else {
                    continue;
                };
                if status.is_drained {
                    busy_hosts.remove(&status.host);
                } else if !busy_hosts.is_empty() {
                    busy_hosts.insert(status.host);
                }
                let reply = RunStatus {
                    epoch,
                    wall_time: read_wall_clock(),
                    is_drained: busy_hosts.is_empty(),
                };
                let _ = socket.send_to(&codec::encode(&reply), sender).await;
            }
        });
        Ok(())
    }

    /// Makes one attempt to tell host 0 whether this host `is_drained`.
    pub async fn exchange_status(
        &self,
        epoch: Option<Timestamp>,
        is_drained: bool,
    ) -> Result<RunStatus> {
        // A new socket receives no late reply to an earlier attempt.
        let socket = UdpSocket::bind(self.get_listen_address(0)).await?;
        socket.connect(self.get_address(0, self.base_port)).await?;
        socket.send(&codec::encode(&HostStatus { epoch, host: self.index, is_drained })).await?;
        let mut buffer = [0; MAX_DATAGRAM_BYTES];
        let length = tokio::time::timeout(REPLY_TIMEOUT, socket.recv(&mut buffer)).await??;
        Ok(codec::decode(&buffer[..length])?)
    }
}
