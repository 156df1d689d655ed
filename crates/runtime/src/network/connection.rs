//! The task of one link: it moves frames between the socket and the shared queues.
//!
//! It drives rustls directly and reads through a per-thread buffer, so that an idle link holds no
//! buffer of its own and a busy one needs one system call per 64 KiB.

use std::cell::RefCell;
use std::io::{self, BufRead, ErrorKind, IoSlice, Write};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncWriteExt, Interest};
use tokio::net::TcpStream;
use tokio::time::{Instant, Interval, MissedTickBehavior};
use zoweave_protocol::limits::MAX_FRAME_BYTES;
use zoweave_protocol::wire::{Lane, LinkError};
use zoweave_protocol::{Frame, codec};

use super::chunk::{KEEPALIVE_CHUNK, Reassembler};
use super::error::ConnectionError;
use super::handshake::{Origin, establish_session};
use super::queue::{EventQueue, LinkEvent, LinkEventKind, SharedLink};
use super::{MAX_UNAUTHENTICATED_FRAME_BYTES, tls};
use crate::LinkId;
use crate::machine::Liveness;

/// An active end sends one keepalive per interval, and a passive end at most one.
pub const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);
/// The keepalives of this many links take under a millisecond.
const KEEPALIVE_GROUP_SIZE: u64 = 32;
/// Spreads the groups of 8,000 links over the interval.
const KEEPALIVE_GROUP_SPACING: Duration = Duration::from_millis(20);
/// Intervals are counted, not timed, so that a pause of this process does not count against a peer.
pub const MAX_SILENT_INTERVALS: u32 = 4;
/// How long a passive link is unused before the kernel probes it. It also keeps NAT mappings alive.
pub const TCP_PROBE_DELAY: Duration = Duration::from_mins(1);
/// How long a closing link may take to deliver its queued frames.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(10);
/// The size of one socket read or write.
const IO_BYTES: usize = 64 << 10;
/// An authenticated link stops reading when this much of its input waits for the machine.
const MAX_UNHANDLED_BYTES: usize = 1 << 20;
/// A link lets the machine and other links run after this much, which takes about a millisecond.
const MAX_TURN_BYTES: usize = 1 << 20;
/// Charged on top of each event's encoded size, so that tiny frames are bounded too.
const EVENT_OVERHEAD_BYTES: usize = 512;

thread_local! {
    static READ_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; IO_BYTES]);
}

/// Runs a link from its handshake to its `Closed` event.
pub async fn run_link(
    link: LinkId,
    origin: Origin,
    shared: Arc<SharedLink>,
    events: Arc<EventQueue>,
) {
    let sink = EventSink { link, shared, events };
    // Boxed so that the handshake's large state is freed when it completes.
    let mut connection = match Box::pin(establish_session(origin)).await {
        Ok((socket, session)) => Connection::new(socket, session, sink),
        Err(error) => return sink.push_closed(&error),
    };
    if let Err(error) = connection.exchange_frames().await {
        connection.sink.push_closed(&error);
        use ConnectionError::{FrameTooLarge, InvalidFrame, UnknownChunkFlags};
        if !matches!(error, FrameTooLarge { .. } | InvalidFrame(_) | UnknownChunkFlags { .. }) {
            return;
        }
        let frame = Frame::Error(LinkError { message: error.to_string() });
        connection.sink.shared.lock().send_queue.push(frame.lane(), codec::encode(&frame).into());
    }
    // The machine already considers the link closed, so it is not told of a failure here.
    let _ = tokio::time::timeout(CLOSE_TIMEOUT, connection.close_gracefully()).await;
}

/// Consecutive links tick together, so that one wake-up of the process serves them all.
fn create_keepalive_timer(link: LinkId) -> Interval {
    static FIRST_LINK_OPENED_AT: LazyLock<Instant> = LazyLock::new(Instant::now);
    let group_offset =
        u128::from(link.0 / KEEPALIVE_GROUP_SIZE) * KEEPALIVE_GROUP_SPACING.as_nanos();
    let now = Instant::now();
    let phase =
        ((now - *FIRST_LINK_OPENED_AT).as_nanos() + group_offset) % KEEPALIVE_INTERVAL.as_nanos();
    let first_tick = now + (KEEPALIVE_INTERVAL - Duration::from_nanos(phase as u64));
    let mut interval = tokio::time::interval_at(first_tick, KEEPALIVE_INTERVAL);
    interval.set_missed_tick_behavior(MissedTickBehavior::Skip);
    interval
}

struct EventSink {
    link: LinkId,
    shared: Arc<SharedLink>,
    events: Arc<EventQueue>,
}

impl EventSink {
    fn push(&self, lane: Lane, kind: LinkEventKind, encoded_size: usize) {
        let cost = encoded_size + EVENT_OVERHEAD_BYTES;
        let priority = self.shared.lock().add_event(lane, cost);
        self.events.push(priority, LinkEvent { link: self.link, kind, cost });
    }

    /// Uses the bulk lane if needed to follow the link's frames in all lanes.
    fn push_closed(&self, error: &ConnectionError) {
        let lane = if self.shared.lock().unhandled_bytes == 0 { Lane::Control } else { Lane::Bulk };
        self.push(lane, LinkEventKind::Closed { reason: error.to_string() }, 0);
    }
}

struct Connection {
    socket: TcpStream,
    session: rustls::Connection,
    reassembler: Reassembler,
    sink: EventSink,
    liveness: Liveness,
    silent_interval_count: u32,
    /// Read and written since the task last yielded.
    turn_bytes: usize,
}

impl Connection {
    fn new(socket: TcpStream, mut session: rustls::Connection, sink: EventSink) -> Self {
        // `write_chunks` bounds what it hands to rustls.
        session.set_buffer_limit(None);
        let reassembler = Reassembler::default();
        Self {
            socket,
            session,
            reassembler,
            sink,
            liveness: Liveness::Active,
            silent_interval_count: 0,
            turn_bytes: 0,
        }
    }

    /// Returns `Ok` when the machine closes the link.
    async fn exchange_frames(&mut self) -> Result<(), ConnectionError> {
        let (peer_key, binding) =
            (tls::get_peer_key(&self.session), tls::export_binding(&self.session)?);
        self.sink.push(Lane::Control, LinkEventKind::Opened { peer_key, binding }, 0);
        // The handshake's last read can include the first frames.
        self.process_plaintext()?;

        let mut interval = create_keepalive_timer(self.sink.link);
        while !self.sink.shared.lock().is_closing {
            let has_unsent_data =
                self.write_chunks().or_else(|error| self.read_after_error(error))?;
            let may_read = self.check_read_allowed()?;
            self.update_liveness()?;
            // A peer's keepalives may be among the input that is not being read.
            let is_keepalive_due =
                self.liveness == Liveness::Active || self.reassembler.has_keepalive || !may_read;
            tokio::select! {
                () = self.sink.shared.changed.notified() => {}
                result = self.socket.writable(), if has_unsent_data => result?,
                result = self.socket.readable(), if may_read => {
                    result?;
                    self.read_frames()?;
                }
                _ = interval.tick(), if is_keepalive_due => self.handle_interval(may_read)?,
            }
            if self.turn_bytes >= MAX_TURN_BYTES {
                self.turn_bytes = 0;
                tokio::task::yield_now().await;
            }
            tokio::task::coop::consume_budget().await;
        }
        Ok(())
    }

    /// A peer often says why it closes, and a failed write must not lose that frame.
    fn read_after_error(&mut self, error: io::Error) -> Result<bool, ConnectionError> {
        self.read_frames()?;
        Err(error.into())
    }

    fn update_liveness(&mut self) -> io::Result<()> {
        let previous = std::mem::replace(&mut self.liveness, self.sink.shared.lock().liveness);
        if (previous, self.liveness) == (Liveness::Active, Liveness::Passive) {
            let socket = SockRef::from(&self.socket);
            let probes = TcpKeepalive::new().with_time(TCP_PROBE_DELAY);
            socket.set_tcp_keepalive(&probes.with_interval(KEEPALIVE_INTERVAL))?;
            #[cfg(target_os = "linux")]
            socket.set_tcp_user_timeout(Some(KEEPALIVE_INTERVAL * MAX_SILENT_INTERVALS))?;
        }
        Ok(())
    }

    fn handle_interval(&mut self, is_reading: bool) -> Result<(), ConnectionError> {
        self.reassembler.has_keepalive = false;
        if !self.session.wants_write() {
            self.session.writer().write_all(&KEEPALIVE_CHUNK)?;
        }
        self.silent_interval_count += u32::from(is_reading && self.liveness == Liveness::Active);
        if self.silent_interval_count > MAX_SILENT_INTERVALS {
            return Err(ConnectionError::IdleTimeout(KEEPALIVE_INTERVAL * MAX_SILENT_INTERVALS));
        }
        Ok(())
    }

    /// Makes at most one write, and returns whether data remains.
    fn write_chunks(&mut self) -> io::Result<bool> {
        if !self.session.wants_write() {
            let chunks = self.sink.shared.lock().send_queue.take_chunks(IO_BYTES);
            if chunks.is_empty() {
                return Ok(false);
            }
            self.turn_bytes += chunks.len();
            self.session.writer().write_all(&chunks)?;
        }
        match self.session.write_tls(&mut SocketWriter(&self.socket)) {
            Err(error) if error.kind() != ErrorKind::WouldBlock => Err(error),
            _ => {
                Ok(self.session.wants_write()
                    || self.sink.shared.lock().send_queue.byte_count() > 0)
            }
        }
    }

    /// Applies backpressure and the frame size limit. A frame that is too large for an
    /// unauthenticated link waits for the earlier events, which may authenticate the link.
    fn check_read_allowed(&self) -> Result<bool, ConnectionError> {
        let mut state = self.sink.shared.lock();
        let (limit, max_unhandled_bytes) = if state.is_authenticated {
            (MAX_FRAME_BYTES, MAX_UNHANDLED_BYTES)
        } else {
            (MAX_UNAUTHENTICATED_FRAME_BYTES, IO_BYTES)
        };
        let partial_bytes = self.reassembler.count_allocated_bytes();
        let previous_bytes = std::mem::replace(&mut state.partial_bytes, partial_bytes);
        if !state.is_authenticated && partial_bytes > previous_bytes {
            self.sink.events.record_buffer_growth(partial_bytes - previous_bytes);
        }
        let is_oversized = self.reassembler.partial_frame_bytes() > limit;
        if is_oversized && state.unhandled_bytes == 0 {
            return Err(ConnectionError::FrameTooLarge { limit });
        }
        state.is_read_paused = is_oversized
            || state.unhandled_bytes >= max_unhandled_bytes
            || state.has_throttled_events();
        Ok(!state.is_read_paused)
    }

    /// Makes one read, and queues the frames that it completes.
    fn read_frames(&mut self) -> Result<(), ConnectionError> {
        READ_BUFFER.with_borrow_mut(|buffer| {
            let mut ciphertext = read_socket(&self.socket, buffer)?;
            self.turn_bytes += ciphertext.len();
            while !ciphertext.is_empty() {
                self.silent_interval_count = 0;
                self.session.read_tls(&mut ciphertext)?;
                self.session.process_new_packets()?;
                self.process_plaintext()?;
            }
            Ok(())
        })
    }

    fn process_plaintext(&mut self) -> Result<(), ConnectionError> {
        loop {
            let mut reader = self.session.reader();
            let mut plaintext = match reader.fill_buf() {
                Ok([]) => return Err(ConnectionError::ClosedByPeer),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                result => result?,
            };
            let length = plaintext.len();
            while let Some(bytes) = self.reassembler.read_frame(&mut plaintext)?.map(Into::into) {
                let frame: Frame = codec::decode_shared(&bytes)?;
                self.sink.push(frame.lane(), LinkEventKind::Frame(frame), bytes.len());
            }
            reader.consume(length);
        }
    }

    /// Sends the queued frames, then discards input until the peer closes. Closing a socket that
    /// has unread input would reset the connection and could destroy those frames.
    async fn close_gracefully(&mut self) -> Result<(), ConnectionError> {
        self.flush_queue().await?;
        self.session.send_close_notify();
        self.flush_queue().await?;
        self.socket.shutdown().await?;
        tokio::io::copy(&mut self.socket, &mut tokio::io::sink()).await?;
        Ok(())
    }

    async fn flush_queue(&mut self) -> io::Result<()> {
        while self.write_chunks()? {
            self.socket.writable().await?;
            tokio::task::coop::consume_budget().await;
        }
        Ok(())
    }
}

/// Returns the available bytes, which can be none.
fn read_socket<'a>(socket: &TcpStream, buffer: &'a mut [u8]) -> Result<&'a [u8], ConnectionError> {
    let mut length = 0;
    let result = socket.try_io(Interest::READABLE, || {
        length = rustix::io::read(socket, &mut *buffer)?;
        // A short read emptied the socket. Reporting that to tokio saves a second system call.
        if (1..buffer.len()).contains(&length) {
            Err(ErrorKind::WouldBlock.into())
        } else {
            Ok(length)
        }
    });
    match result {
        Ok(0) => Err(ConnectionError::ClosedByPeer),
        Err(error) if error.kind() != ErrorKind::WouldBlock => Err(error.into()),
        _ => Ok(&buffer[..length]),
    }
}

struct SocketWriter<'a>(&'a TcpStream);

impl Write for SocketWriter<'_> {
    fn write(&mut self, buffer: &[u8]) -> io::Result<usize> {
        self.0.try_write(buffer)
    }

    fn write_vectored(&mut self, buffers: &[IoSlice<'_>]) -> io::Result<usize> {
        self.0.try_write_vectored(buffers)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
