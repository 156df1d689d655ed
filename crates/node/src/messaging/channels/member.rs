//! Keeps a member's copy of a channel up to date.
//!
//! The member states what it has, so one rule covers a lost envelope, and a crash or a restore of either node.

use std::ops::RangeInclusive;
use std::time::Duration;

use zoweave_client::types::{ChannelState, MAX_RETENTION_MS, MIN_RETENTION_MS};
use zoweave_protocol::channel::{ChannelEntry, MemberFrame, OwnerFrame, Position, compute_epoch};
use zoweave_protocol::limits::TARGET_BATCH_BYTES;
use zoweave_protocol::{EnvelopeHeader, Instant, codec};
use zoweave_runtime::scheduling::Backoff;

use super::fan_out::WINDOW_BYTES;
use super::log::Log;
use super::{ENVELOPE_OVERHEAD_BYTES, MAX_FRAME_ENTRIES, Runtime, Task};

const ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(500);
const REQUEST_DELAYS: RangeInclusive<Duration> = Duration::from_secs(1)..=Duration::from_secs(30);
/// Finds an owner that has forgotten this member.
const HEARTBEAT_INTERVAL: Duration = Duration::from_mins(5);
/// Each frame after a lost one shows the same gap.
const MIN_REQUEST_INTERVAL: Duration = Duration::from_millis(500);

pub struct Member {
    /// The owner's last answer. A fork is in the log's row instead.
    pub state: ChannelState,
    /// Counts the owner's refusals, so that a call can wait for a new one.
    pub refusal_count: u64,
    request_at: Instant,
    /// The request at `request_at` is no mere repetition, so no frame cancels it.
    needs_request: bool,
    last_request_at: Option<Instant>,
    requests: Backoff,
    acknowledge_at: Option<Instant>,
    unacknowledged_bytes: usize,
}

enum AppendError {
    Fork { index: u64 },
    DiskFull,
}

impl Default for Member {
    fn default() -> Self {
        Self {
            state: ChannelState::Joining,
            refusal_count: 0,
            request_at: Instant::default(),
            needs_request: true,
            last_request_at: None,
            requests: Backoff::default(),
            acknowledge_at: None,
            unacknowledged_bytes: 0,
        }
    }
}

impl Member {
    /// Asks the owner for the entries after the head, as soon as the rate of requests allows.
    pub fn schedule_request(&mut self) {
        let earliest = self.last_request_at.map(|time| time + MIN_REQUEST_INTERVAL);
        self.request_at = self.request_at.min(earliest.unwrap_or_default());
        self.needs_request = true;
    }

    /// Earlier frames may have been lost or rejected.
    pub fn restart_requests(&mut self) {
        self.requests.reset();
        (self.request_at, self.needs_request) = (Instant::default(), true);
    }

    pub fn handle_frame(
        &mut self,
        runtime: &mut Runtime,
        log: &mut Log,
        header: &EnvelopeHeader,
        frame: OwnerFrame,
    ) {
        let now = runtime.services.now().monotonic;
        match frame {
            OwnerFrame::Entries { after_index, .. } if after_index > log.row.head.index => {
                // The owner is reachable, so a lost answer must not wait for its next probe.
                self.requests.reset();
                self.schedule_request()
            }
            OwnerFrame::Entries { last: Position::START, .. } => self.acknowledge_at = Some(now),
            OwnerFrame::Entries { last, has_more, retention_ms, entries, .. } => {
                log.row.retention_ms = retention_ms.clamp(MIN_RETENTION_MS, MAX_RETENTION_MS);
                log.row.owner_hub = Some(header.sender_hub);
                self.unacknowledged_bytes +=
                    codec::compute_encoded_size(&entries) + ENVELOPE_OVERHEAD_BYTES;
                let previous_head = log.row.head;
                match append_entries(runtime, log, header, entries, last) {
                    Ok(()) => {}
                    Err(AppendError::Fork { index }) => {
                        tracing::error!(%log.key.owner, %log.key.name, index, "a channel's owner has shown two different orders");
                        log.row.fork_index = Some(index);
                        return log.write_row(runtime.services.store_mut());
                    }
                    // The owner's probes cause the next request.
                    Err(AppendError::DiskFull) => return,
                }
                // An owner behind this copy is about to find its restore.
                if last.index >= previous_head.index {
                    // A read without a wait must not end while the first copy is incomplete.
                    let is_joining = has_more && self.state != ChannelState::Active;
                    self.state =
                        if is_joining { ChannelState::Joining } else { ChannelState::Active };
                    self.requests.reset();
                    if !self.needs_request {
                        self.request_at = now + HEARTBEAT_INTERVAL;
                    }
                }
                if self.unacknowledged_bytes >= WINDOW_BYTES / 4 {
                    self.acknowledge_at = Some(now);
                } else if log.row.head != previous_head {
                    self.acknowledge_at.get_or_insert(now + ACKNOWLEDGEMENT_DELAY);
                }
            }
            OwnerFrame::Refused => {
                self.set_inactive_state(ChannelState::NotMember, now);
                self.refusal_count += 1;
            }
            OwnerFrame::Suspended { last_index } => {
                self.set_inactive_state(ChannelState::Suspended, now);
                let (store, range) = (runtime.services.store(), (last_index, log.row.head.index));
                let stored = log.read_entries(store, range, MAX_FRAME_ENTRIES, TARGET_BATCH_BYTES);
                if !stored.is_empty() {
                    let entries = stored.into_iter().map(|stored| stored.entry).collect();
                    runtime.send_to_owner(log, MemberFrame::Upload(entries));
                }
            }
            OwnerFrame::Answer { .. } => {}
        }
    }

    /// Sends a request or an acknowledgement, if one is due.
    pub fn send_sync(&mut self, runtime: &mut Runtime, log: &Log) {
        let (services, now) = (&*runtime.services, runtime.services.now().monotonic);
        let is_request = self.request_at <= now;
        if is_request || self.acknowledge_at.is_some_and(|time| time <= now) {
            let chain = services.identity.keys.get_chain(log.key.agent).cloned();
            let sync = MemberFrame::Sync { last_index: log.row.head.index, is_request, chain };
            if !runtime.send_to_owner(log, sync) {
                return;
            }
            (self.acknowledge_at, self.unacknowledged_bytes) = (None, 0);
            if is_request {
                (self.last_request_at, self.needs_request) = (Some(now), false);
                self.request_at = now + self.requests.record_failure(REQUEST_DELAYS);
            }
        }
        let time = self.acknowledge_at.map_or(self.request_at, |time| time.min(self.request_at));
        runtime.scheduler.timers.set_if_earlier(Task::Log(log.key.clone()), time);
    }

    fn set_inactive_state(&mut self, state: ChannelState, now: Instant) {
        self.state = state;
        self.request_at = self.request_at.min(now + self.requests.compute_delay(REQUEST_DELAYS));
    }
}

fn append_entries(
    runtime: &mut Runtime,
    log: &mut Log,
    header: &EnvelopeHeader,
    entries: Vec<ChannelEntry>,
    last: Position,
) -> Result<(), AppendError> {
    let (channel, now) = (log.key.to_channel(), runtime.services.now().wall);
    let store = runtime.services.store_mut();
    // Each epoch takes a rotation.
    let is_possible = |index| compute_epoch(index) <= header.sender_tip.sequence_number.into();
    for entry in entries {
        let digest = entry.compute_digest(&channel);
        if !(is_possible(entry.index) && log.is_consistent(store, &entry, digest)) {
            return Err(AppendError::Fork { index: entry.index });
        }
        if entry.index > log.row.head.index {
            let byte_count = codec::compute_encoded_size(&entry);
            log.check_space(store, byte_count).map_err(|_| AppendError::DiskFull)?;
            log.append_entry(store, entry, digest, now);
        }
    }
    if !is_possible(last.index) || log.has_position(store, last) == Some(false) {
        return Err(AppendError::Fork { index: last.index });
    }
    log.check_space(store, 0).map_err(|_| AppendError::DiskFull)?;
    log.skip_to(store, last, now);
    Ok(())
}
