//! Measures this host's clock against host 0's, as NTP does: the offset comes from the exchange
//! with the shortest round trip, and half of that round trip bounds its error.

use std::time::Duration;

use anyhow::{Context, Result};
use tokio::net::UdpSocket;
use tokio::time::{Instant, timeout};

use super::Hosts;
use crate::history::{Clock, Time, read_wall_clock};

const SAMPLE_COUNT: usize = 8;
const REPLY_TIMEOUT: Duration = Duration::from_secs(1);
/// Host 0 can be down or cut off when a replaced host joins.
const MEASUREMENT_TIMEOUT: Duration = Duration::from_secs(120);

/// The asker's clock reading, then host 0's. A request has the size of its reply.
type Datagram = [[u8; 8]; 2];

impl Hosts {
    /// On host 0, answers clock requests in the background.
    pub async fn serve_clock(&self) -> Result<()> {
        if self.index != 0 {
            return Ok(());
        }
        let address = self.get_listen_address(self.base_port);
        let socket = UdpSocket::bind(address)
            .await
            .with_context(|| format!("cannot listen on {address}"))?;
        tokio::spawn(async move {
            let mut datagram = Datagram::default();
            while let Ok((length, asker)) = socket.recv_from(datagram.as_flattened_mut()).await {
                datagram[1] = read_wall_clock().to_le_bytes();
                let _ = socket.send_to(&datagram.as_flattened()[..length], asker).await;
            }
        });
        Ok(())
    }

    /// `time` becomes the record's time.
    pub async fn measure_clock(&self, time: Time) -> Result<Clock> {
        if self.index == 0 {
            return Ok(Clock { time, offset: 0, error: 0 });
        }
        let server = self.get_address(0, self.base_port);
        let socket = UdpSocket::bind(self.get_listen_address(0)).await?;
        socket.connect(&server).await.with_context(|| format!("cannot resolve {server}"))?;
        let deadline = Instant::now() + MEASUREMENT_TIMEOUT;
        let mut samples = Vec::new();
        while samples.len() < SAMPLE_COUNT && Instant::now() < deadline {
            match timeout(REPLY_TIMEOUT, exchange_readings(&socket)).await {
                Ok(Ok((offset, error))) => samples.push(Clock { time, offset, error }),
                Ok(Err(_)) => tokio::time::sleep(REPLY_TIMEOUT).await,
                Err(_) => {}
            }
        }
        let best = samples.into_iter().min_by_key(|clock| clock.error);
        best.with_context(|| {
            format!("{server} answered no UDP clock request within {MEASUREMENT_TIMEOUT:?}")
        })
    }
}

/// Returns how far this host's clock is ahead, and the bound of the error.
async fn exchange_readings(socket: &UdpSocket) -> std::io::Result<(Time, Time)> {
    let sent = read_wall_clock();
    let request: Datagram = [sent.to_le_bytes(), [0; 8]];
    socket.send(request.as_flattened()).await?;
    let mut reply = Datagram::default();
    while reply[0] != request[0] {
        socket.recv(reply.as_flattened_mut()).await?;
    }
    let error = (read_wall_clock() - sent) / 2;
    Ok(((sent + error).saturating_sub(Time::from_le_bytes(reply[1])), error))
}
