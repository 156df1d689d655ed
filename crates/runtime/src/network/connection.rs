//! The task of one link: it moves frames between the socket and the shared queues.
//!
//! It drives rustls directly and reads through a per-thread buffer, so that an idle link holds no
//! buffer of its own and a busy one needs one system call per 64 KiB.

use std::cell::RefCell;
use std::io::{self, BufRead, ErrorKind, IoSlice, Write};
use std::sync::atomic::Ordering;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use futures_util::future::OptionFuture;
use tokio::io::{AsyncWriteExt, Interest};
use tokio::net::TcpStream;
use tokio::time::{Instant, Interval, MissedTickBehavior};
use zoweave_protocol::Frame;
use zoweave_protocol::limits::MAX_FRAME_BYTES;
use zoweave_protocol::wire::{Lane, TunnelFrame};

use super::chunk::Reassembler;
use super::connector::connect_socket;
use super::error::ConnectionError;
use super::handshake::{Origin, establish_session};
use super::liveness::LivenessMonitor;
use super::queue::{EventQueue, LinkEvent, LinkEventKind, SharedLink};
use super::tunnel::{Forwarding, splice_sockets};
use super::{MAX_UNAUTHENTICATED_FRAME_BYTES, tls};
use crate::LinkId;
use crate::monitoring::RECEIVED_FRAME_COUNT;

/// The keepalives of this many links take under a millisecond.
const KEEPALIVE_GROUP_SIZE: u64 = 32;
/// Spreads the groups of 8,000 links over the interval.
const KEEPALIVE_GROUP_SPACING: Duration = Duration::from_millis(20);
/// How long a closing link may take to deliver its queued frames.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(10);
/// The size of one socket read or write.
pub const IO_BYTES: usize = 64 << 10;
/// An authenticated link stops reading when this much of its control input waits for the machine.
const MAX_UNHANDLED_BYTES: usize = 1 << 20;
/// The same for envelopes. It exceeds what their windows let queue, since a pause also stops the
/// control frames behind them.
const MAX_UNHANDLED_BULK_BYTES: usize = 20 << 20;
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
    let monitor = LivenessMonitor::new(matches!(origin, Origin::Dialed { .. }));
    // A dial that lost a race must not load the server with the rest of its handshake.
    let is_abandoned =
        sink.shared.wait_until(|state| state.is_closing && state.count_unsent_bytes() == 0);
    let result = tokio::select! {
        // Boxed so that the handshake's large state is freed when it completes.
        result = Box::pin(establish_session(origin)) => result,
        () = is_abandoned => return,
    };
    let mut connection = match result {
        Ok((socket, session)) => Connection::new(socket, session, sink, monitor),
        Err(error) => return sink.push_closed(&error, error.is_refusal()),
    };
    if let Err(error) = connection.exchange_frames().await {
        connection.sink.push_closed(&error, false);
        let ConnectionError::Protocol(error) = error else { return };
        connection.sink.shared.encode_frames();
        connection.sink.shared.lock().send_queue.push_frame(&error.into());
    }
    // The machine already considers the link closed, so it is not told of a failure here.
    let _ = tokio::time::timeout(CLOSE_TIMEOUT, connection.close_gracefully()).await;
}

/// Consecutive links tick together, so that one wake-up of the process serves them all.
fn create_keepalive_timer(link: LinkId, period: Duration) -> Interval {
    static FIRST_LINK_OPENED_AT: LazyLock<Instant> = LazyLock::new(Instant::now);
    let group_offset =
        u128::from(link.0 / KEEPALIVE_GROUP_SIZE) * KEEPALIVE_GROUP_SPACING.as_nanos();
    let now = Instant::now();
    let phase = ((now - *FIRST_LINK_OPENED_AT).as_nanos() + group_offset) % period.as_nanos();
    let first_tick = now + (period - Duration::from_nanos(phase as u64));
    let mut interval = tokio::time::interval_at(first_tick, period);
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
    fn push_closed(&self, error: &ConnectionError, is_refused: bool) {
        let lane = if self.shared.lock().unhandled_bytes == 0 { Lane::Control } else { Lane::Bulk };
        self.push(lane, LinkEventKind::Closed { reason: error.to_string(), is_refused }, 0);
    }
}

struct Connection {
    socket: TcpStream,
    session: rustls::Connection,
    reassembler: Reassembler,
    sink: EventSink,
    monitor: LivenessMonitor,
    /// Read and written since the task last yielded.
    turn_bytes: usize,
}

impl Connection {
    fn new(
        socket: TcpStream,
        mut session: rustls::Connection,
        sink: EventSink,
        monitor: LivenessMonitor,
    ) -> Self {
        // `write_chunks` bounds what it hands to rustls.
        session.set_buffer_limit(None);
        let reassembler = Reassembler::default();
        Self { socket, session, reassembler, sink, monitor, turn_bytes: 0 }
    }

    /// Returns `Ok` when the machine closes the link.
    async fn exchange_frames(&mut self) -> Result<(), ConnectionError> {
        let (peer_key, binding) =
            (tls::get_peer_key(&self.session), tls::export_binding(&self.session)?);
        self.sink.push(Lane::Control, LinkEventKind::Opened { peer_key, binding }, 0);
        // The handshake's last read can include the first frames.
        self.process_plaintext()?;
        self.report_read(false);

        let mut interval = create_keepalive_timer(self.sink.link, self.monitor.tick_period());
        while !self.sink.shared.lock().is_closing {
            let forwarding = self.sink.shared.lock().forwarding.take();
            if let Some(forwarding) = forwarding {
                return Err(Box::pin(self.run_tunnel(&forwarding)).await);
            }
            if std::mem::take(&mut self.sink.shared.lock().is_probe_requested) {
                self.monitor.start_probe();
            }
            let has_unsent_data =
                self.write_chunks().or_else(|error| self.read_after_error(error))?;
            let may_read = self.check_read_allowed()?;
            if let Some(status) = self.monitor.take_status() {
                self.sink.push(Lane::Control, LinkEventKind::Status(status), 0);
            }
            if interval.period() != self.monitor.tick_period() {
                interval = create_keepalive_timer(self.sink.link, self.monitor.tick_period());
            }
            let timer = self.monitor.next_timeout().map(tokio::time::sleep_until);
            tokio::select! {
                () = self.sink.shared.changed.notified() => {}
                result = self.socket.writable(), if has_unsent_data => result?,
                result = self.socket.readable(), if may_read => {
                    result?;
                    self.read_frames()?;
                }
                _ = interval.tick() => self.monitor.handle_tick()?,
                Some(()) = OptionFuture::from(timer) => {
                    // If this thread was busy, the answer may have arrived meanwhile.
                    if may_read {
                        self.read_frames()?;
                    }
                    self.monitor.handle_timeout(Instant::now());
                }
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

    /// Forwards the connection as a transit hub, and returns why that ended.
    async fn run_tunnel(&mut self, forwarding: &Forwarding) -> ConnectionError {
        let shared = self.sink.shared.clone();
        let forward_bytes = async {
            let target = connect_socket(&forwarding.address).await;
            let answer = match &target {
                Ok(_) => TunnelFrame::Opened,
                Err(error) => TunnelFrame::Unreachable { is_refused: error.is_refusal() },
            };
            shared.encode_frames();
            shared.lock().send_queue.push_frame(&answer.into());
            tokio::time::timeout(CLOSE_TIMEOUT, self.flush_queue())
                .await
                .map_err(io::Error::from)??;
            Ok(splice_sockets(&mut self.socket, &mut target?, &forwarding.limiter).await?)
        };
        tokio::select! {
            result = forward_bytes => result.err().unwrap_or(ConnectionError::ClosedByPeer),
            () = shared.wait_until(|state| state.is_closing) => ConnectionError::ClosedLocally,
        }
    }

    /// Makes at most one write, and returns whether data remains.
    fn write_chunks(&mut self) -> io::Result<bool> {
        self.sink.shared.encode_frames();
        if !self.session.wants_write() {
            let mut state = self.sink.shared.lock();
            if state.send_queue.has_background_frame() {
                self.monitor.record_large_write(Instant::now());
            }
            let chunks = state.send_queue.take_chunks(IO_BYTES);
            let needs_ack = state.needs_ack;
            state.needs_ack &= state.send_queue.byte_count() > 0;
            drop(state);
            if chunks.is_empty() && !self.monitor.has_unsent_signals() {
                return Ok(false);
            }
            let signals = self.monitor.start_write(Instant::now(), needs_ack).encode();
            // Without a buffer limit, rustls takes all bytes.
            self.turn_bytes +=
                self.session.writer().write_vectored(&[&signals[..], &chunks].map(IoSlice::new))?;
        }
        match self.session.write_tls(&mut SocketWriter(&self.socket)) {
            Err(error) if error.kind() != ErrorKind::WouldBlock => Err(error),
            _ => Ok(self.session.wants_write()
                || self.monitor.has_unsent_signals()
                || self.sink.shared.lock().count_unsent_bytes() > 0),
        }
    }

    /// Applies backpressure and the frame size limit. A frame that is too large for an
    /// unauthenticated link waits for the earlier events, which may authenticate the link.
    fn check_read_allowed(&mut self) -> Result<bool, ConnectionError> {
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
            return Err(ConnectionError::from_frame_size(
                self.reassembler.partial_frame_bytes(),
                limit,
            ));
        }
        state.is_read_paused = is_oversized
            || state.unhandled_bytes - state.unhandled_bulk_bytes >= max_unhandled_bytes
            || state.unhandled_bulk_bytes >= MAX_UNHANDLED_BULK_BYTES
            || state.has_throttled_events();
        self.monitor.liveness = state.liveness;
        if state.is_read_paused {
            self.monitor.handle_read_pause(state.is_authenticated);
        }
        Ok(!state.is_read_paused)
    }

    /// Makes one read, and queues the frames that it completes.
    fn read_frames(&mut self) -> Result<(), ConnectionError> {
        READ_BUFFER.with_borrow_mut(|buffer| {
            let mut ciphertext = read_socket(&self.socket, buffer)?;
            self.turn_bytes += ciphertext.len();
            if ciphertext.is_empty() {
                return Ok(());
            }
            let mut has_plaintext = false;
            while !ciphertext.is_empty() {
                self.session.read_tls(&mut ciphertext)?;
                has_plaintext |= self.session.process_new_packets()?.plaintext_bytes_to_read() > 0;
                self.process_plaintext()?;
            }
            self.report_read(!has_plaintext);
            Ok(())
        })
    }

    fn report_read(&mut self, is_within_record: bool) {
        let is_incomplete = is_within_record || self.reassembler.partial_frame_bytes() > 0;
        let signals = std::mem::take(&mut self.reassembler.signals);
        self.monitor.is_reading_large_frame = self.reassembler.has_background_frame();
        self.monitor.handle_read(Instant::now(), signals, is_incomplete);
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
                RECEIVED_FRAME_COUNT.fetch_add(1, Ordering::Relaxed);
                if let Some(frame) = Frame::decode(&bytes)? {
                    self.sink.push(frame.lane(), LinkEventKind::Frame(frame), bytes.len());
                }
            }
            reader.consume(length);
        }
    }

    /// Sends the queued frames, then discards input until the peer closes. Closing a socket that
    /// has unread input would reset the connection and could destroy those frames.
    async fn close_gracefully(&mut self) -> Result<(), ConnectionError> {
        // No buffer limit counts the incomplete frames of a closed link.
        self.reassembler = Reassembler::default();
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
