//! Both ends of the connection between a tunnel's client and its transit hub.
//!
//! TLS protects the request and its answer. Then both ends discard that session, and the same TCP
//! connection carries the client's link to the target, so no byte is encrypted twice.

use std::io::{self, ErrorKind};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::time::timeout;
use zoweave_protocol::wire::TunnelFrame;
use zoweave_protocol::{Frame, Instant};

use super::MAX_UNAUTHENTICATED_FRAME_BYTES;
use super::chunk::{Reassembler, SendQueue};
use super::connection::IO_BYTES;
use super::error::ConnectionError;
use super::liveness::{KEEPALIVE_INTERVAL, MAX_SILENT_INTERVALS, PASSIVE_KEEPALIVE_INTERVALS};
use crate::token_bucket::{Rate, TokenBucket};

/// The ends of a link give up after the same time.
const IDLE_TIMEOUT: Duration =
    KEEPALIVE_INTERVAL.saturating_mul(PASSIVE_KEEPALIVE_INTERVALS + MAX_SILENT_INTERVALS);

/// What a transit hub does with a link whose request it has granted.
pub struct Forwarding {
    pub address: String,
    pub limiter: Arc<ByteLimiter>,
    /// Counts the connection to the target towards the limit on links.
    pub _registration: tokio::sync::watch::Receiver<()>,
}

/// A rate limit that several tunnels share.
pub struct ByteLimiter {
    rate: Rate,
    created_at: tokio::time::Instant,
    bucket: Mutex<TokenBucket>,
}

impl ByteLimiter {
    pub fn new(rate: Rate) -> Self {
        Self { rate, created_at: tokio::time::Instant::now(), bucket: Mutex::default() }
    }

    /// Returns how long `byte_count` bytes must wait.
    fn charge_bytes(&self, byte_count: usize) -> Duration {
        let now = Instant(0) + self.created_at.elapsed();
        let mut bucket = self.bucket.lock().expect("no holder of the bucket panics");
        bucket.take_tokens(self.rate, now, byte_count as u64);
        bucket.compute_debt_end(self.rate).max(now).duration_since(now)
    }
}

/// Sends `request` to the transit hub at the other end of `stream`, and waits until it forwards.
pub async fn request_tunnel(
    stream: &mut (impl AsyncBufRead + AsyncWrite + Unpin),
    request: TunnelFrame,
) -> Result<(), ConnectionError> {
    let (mut queue, mut reassembler) = (SendQueue::default(), Reassembler::default());
    queue.push_frame(&request.into());
    stream.write_all(&queue.take_chunks(usize::MAX)).await?;
    stream.flush().await?;
    let limit = MAX_UNAUTHENTICATED_FRAME_BYTES;
    while reassembler.partial_frame_bytes() <= limit {
        let mut input = stream.fill_buf().await?;
        let length = input.len();
        let bytes = reassembler.read_frame(&mut input)?;
        let consumed_length = length - input.len();
        stream.consume(consumed_length);
        match bytes.map(|bytes| Frame::decode(&bytes.into())).transpose()?.flatten() {
            _ if length == 0 => return Err(ConnectionError::ClosedByPeer),
            Some(Frame::Tunnel(TunnelFrame::Opened)) => return Ok(()),
            Some(Frame::Tunnel(TunnelFrame::Unreachable { is_refused })) => {
                return Err(ConnectionError::TargetUnreachable { is_refused });
            }
            Some(Frame::Error(error)) => {
                return Err(ConnectionError::Rejected(error.format_truncated()));
            }
            _ => {}
        }
    }
    Err(ConnectionError::from_frame_size(reassembler.partial_frame_bytes(), limit))
}

/// Copies bytes in both directions until both have ended, or one fails.
pub async fn splice_sockets(
    client: &mut TcpStream,
    target: &mut TcpStream,
    limiter: &ByteLimiter,
) -> io::Result<()> {
    let ((client_reader, client_writer), (target_reader, target_writer)) =
        (client.split(), target.split());
    tokio::try_join!(
        copy_bytes(client_reader, target_writer, limiter),
        copy_bytes(target_reader, client_writer, limiter)
    )
    .map(drop)
}

/// An idle tunnel holds no buffer.
async fn copy_bytes(
    reader: ReadHalf<'_>,
    mut writer: WriteHalf<'_>,
    limiter: &ByteLimiter,
) -> io::Result<()> {
    // A tenth of a second's bytes, so that the ends see progress at any rate.
    let max_read_bytes = (limiter.rate.tokens_per_second as usize / 10).clamp(1, IO_BYTES);
    loop {
        timeout(IDLE_TIMEOUT, reader.readable()).await??;
        let mut buffer = Vec::with_capacity(max_read_bytes);
        let delay = match reader.try_read_buf(&mut buffer) {
            Ok(0) => return writer.shutdown().await,
            Err(error) if error.kind() == ErrorKind::WouldBlock => continue,
            result => limiter.charge_bytes(result?),
        };
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
        timeout(IDLE_TIMEOUT, writer.write_all(&buffer)).await??;
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;

    use super::*;

    async fn connect_pair() -> io::Result<(TcpStream, TcpStream)> {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
        Ok((TcpStream::connect(listener.local_addr()?).await?, listener.accept().await?.0))
    }

    /// Sends `bytes` through a new tunnel in each direction.
    async fn exchange_bytes(bytes: &[u8], limiter: &ByteLimiter) -> io::Result<()> {
        let ((client, mut left), (mut right, target)) =
            (connect_pair().await?, connect_pair().await?);
        let run_end = async |mut socket: TcpStream| {
            let mut received = Vec::new();
            socket.write_all(bytes).await?;
            socket.shutdown().await?;
            socket.read_to_end(&mut received).await.map(|_| assert_eq!(received, bytes))
        };
        tokio::try_join!(
            splice_sockets(&mut left, &mut right, limiter),
            run_end(client),
            run_end(target)
        )
        .map(drop)
    }

    #[tokio::test]
    async fn tunnels_and_directions_share_the_rate_limit() {
        let limiter = ByteLimiter::new(Rate { tokens_per_second: 100_000, burst_tokens: 10_000 });
        let bytes = Vec::from_iter((0..10_000).map(|index| index as u8));
        tokio::try_join!(exchange_bytes(&bytes, &limiter), exchange_bytes(&bytes, &limiter))
            .unwrap();
        assert!(limiter.created_at.elapsed() >= Duration::from_millis(300));
    }
}
