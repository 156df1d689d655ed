//! A TCP proxy that cuts, delays or limits each direction of a link.
//!
//! A cut holds the bytes and closes nothing, as a network that drops packets does. The processes
//! must notice it through their own timeouts. If they do not, the bytes arrive after the heal, like
//! retransmissions.

use std::time::{Duration, Instant};

use tokio::io::AsyncWriteExt;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};

use super::timer::sleep_until;

const MAX_CHUNK_BYTES: usize = 64 << 10;
/// With a bandwidth limit a chunk takes at most this long, so that bytes arrive evenly.
const MAX_CHUNK_DURATION: Duration = Duration::from_millis(10);
/// The chunks in transit in one direction. The links' own windows are smaller, so a delay does not
/// limit throughput.
const MAX_CHUNK_COUNT: usize = 4096;
/// The pause after a failed accept, such as at the limit of file descriptors.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// A connection attempt that a cut has held for this long is dropped, which bounds their number.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(20);

/// The state of one direction.
#[derive(Debug, Clone, Copy, Default)]
pub struct Condition {
    /// How many faults cut this direction now.
    pub cut_count: i32,
    pub delay: Duration,
    pub jitter: Duration,
    /// The inverse of the bandwidth of each connection. 0 means no limit.
    pub picoseconds_per_byte: i64,
}

#[derive(Debug, Clone, Copy, Default)]
pub struct LinkConditions {
    pub to_server: Condition,
    pub to_client: Condition,
}

type Conditions = watch::Receiver<LinkConditions>;

/// Forwards the listener's connections to `server_address`, under the returned conditions.
pub fn start_proxy(
    listener: std::net::TcpListener,
    server_address: String,
) -> std::io::Result<watch::Sender<LinkConditions>> {
    listener.set_nonblocking(true)?;
    let listener = TcpListener::from_std(listener)?;
    let (sender, conditions) = watch::channel(LinkConditions::default());
    tokio::spawn(async move {
        loop {
            match listener.accept().await {
                Ok((client, _)) => {
                    tokio::spawn(forward_connection(
                        client,
                        server_address.clone(),
                        conditions.clone(),
                    ));
                }
                Err(_) => tokio::time::sleep(ACCEPT_RETRY_DELAY).await,
            }
        }
    });
    Ok(sender)
}

async fn forward_connection(
    client: TcpStream,
    server_address: String,
    mut conditions: Conditions,
) -> anyhow::Result<()> {
    // A TCP handshake needs both directions.
    let is_open = |link: &LinkConditions| link.to_server.cut_count + link.to_client.cut_count == 0;
    let link = *tokio::time::timeout(CONNECT_TIMEOUT, conditions.wait_for(is_open)).await??;
    sleep_until(Instant::now() + link.to_server.delay + link.to_client.delay).await;
    let server = TcpStream::connect(server_address).await?;
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    let ((client_reader, client_writer), (server_reader, server_writer)) =
        (client.into_split(), server.into_split());
    tokio::join!(
        forward_bytes(client_reader, server_writer, conditions.clone(), |link| link.to_server),
        forward_bytes(server_reader, client_writer, conditions, |link| link.to_client),
    );
    Ok(())
}

async fn forward_bytes(
    reader: OwnedReadHalf,
    mut writer: OwnedWriteHalf,
    mut conditions: Conditions,
    get_condition: fn(&LinkConditions) -> Condition,
) {
    let (sender, mut receiver) = mpsc::channel::<(Instant, Vec<u8>)>(MAX_CHUNK_COUNT);
    let read_conditions = conditions.clone();
    let read_chunks = async move {
        let mut transmitted_at = Instant::now();
        loop {
            let _ = reader.readable().await;
            let seconds_per_byte =
                get_condition(&read_conditions.borrow()).picoseconds_per_byte as f64 / 1e12;
            let max_bytes = (MAX_CHUNK_DURATION.as_secs_f64() / seconds_per_byte) as usize;
            let chunk = read_chunk(&reader, max_bytes.clamp(1, MAX_CHUNK_BYTES)).await;
            // The allowance makes up for timers that fire late.
            transmitted_at = transmitted_at.max(Instant::now() - MAX_CHUNK_DURATION)
                + Duration::from_secs_f64(chunk.len() as f64 * seconds_per_byte);
            sleep_until(transmitted_at).await;
            let is_last = chunk.is_empty();
            let Condition { delay, jitter, .. } = get_condition(&read_conditions.borrow());
            let due = Instant::now() + delay + jitter.mul_f64(rand::random());
            if sender.send((due, chunk)).await.is_err() || is_last {
                return;
            }
        }
    };
    let write_chunks = async move {
        while let Some((due, chunk)) = receiver.recv().await {
            sleep_until(due).await;
            let is_open =
                conditions.wait_for(|link| get_condition(link).cut_count == 0).await.is_ok();
            if !is_open || writer.write_all(&chunk).await.is_err() {
                return;
            }
        }
    };
    tokio::join!(read_chunks, write_chunks);
}

/// Returns no bytes once the connection has ended. An idle connection holds no buffer.
async fn read_chunk(reader: &OwnedReadHalf, max_bytes: usize) -> Vec<u8> {
    while reader.readable().await.is_ok() {
        let mut buffer = Vec::with_capacity(max_bytes);
        let result = reader.try_read_buf(&mut buffer);
        if !result.is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock) {
            buffer.shrink_to_fit();
            return buffer;
        }
    }
    Vec::new()
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;

    use super::*;

    async fn connect_through_proxy()
    -> anyhow::Result<(TcpStream, TcpStream, watch::Sender<LinkConditions>)> {
        let server_listener = TcpListener::bind("127.0.0.1:0").await?;
        let proxy_listener = std::net::TcpListener::bind("127.0.0.1:0")?;
        let client = TcpStream::connect(proxy_listener.local_addr()?).await?;
        let link = start_proxy(proxy_listener, server_listener.local_addr()?.to_string())?;
        Ok((client, server_listener.accept().await?.0, link))
    }

    #[tokio::test]
    async fn bandwidth_limit_paces_the_bytes() -> anyhow::Result<()> {
        let (mut client, mut server, link) = connect_through_proxy().await?;
        link.send_modify(|link| link.to_server.picoseconds_per_byte = 10_000_000);
        let (start, mut bytes) = (Instant::now(), vec![0; 20_000]);
        client.write_all(&bytes).await?;
        server.read_exact(&mut bytes).await?;
        assert!(start.elapsed() >= Duration::from_millis(200) - MAX_CHUNK_DURATION);
        Ok(())
    }

    #[tokio::test]
    async fn a_one_way_cut_holds_bytes_until_it_heals() -> anyhow::Result<()> {
        let (mut client, mut server, link) = connect_through_proxy().await?;
        let delay = Duration::from_millis(50);
        link.send_modify(|link| (link.to_server.cut_count, link.to_client.delay) = (1, delay));
        let start = Instant::now();
        client.write_u8(1).await?;
        server.write_u8(2).await?;
        assert_eq!(client.read_u8().await?, 2);
        assert!(start.elapsed() >= delay);
        assert!(server.try_read(&mut [0]).is_err());

        link.send_modify(|link| link.to_server.cut_count = 0);
        assert_eq!(server.read_u8().await?, 1);
        Ok(())
    }
}
