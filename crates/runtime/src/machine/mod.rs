//! The interface between protocol logic and whatever runs it. Nothing here does I/O, so the server
//! and the simulator execute the same code.

mod runner;
mod step_tracker;
mod workers;

use std::collections::VecDeque;

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::wire::{Capabilities, EarlyFrame};
use zoweave_protocol::{Digest, Frame, HubId, Instant, InvitationId, Now, PublicKey, Ticket};

pub use self::runner::{Runner, Step};
pub use self::step_tracker::StepTracker;
pub use self::workers::{WorkItem, WorkerTask, Workers};
use crate::expiry_clock::ExpiryClock;
use crate::monitoring::DriverStatistics;
use crate::random::Generator;
use crate::scheduling::{ProcessDelays, StepBudget};
use crate::store::{CommitNumber, Store};
use crate::token_bucket::Rate;

/// A deterministic state machine: it takes time from `io.now` and randomness from `io.rng`.
///
/// A step is a batch of `handle_input` calls followed by one `flush`. All store writes of a step
/// commit atomically.
pub trait Machine {
    type Config: Clone;
    type Command;
    type Reply;

    /// Builds the machine from `io.store`, at each process start and after a long suspension.
    fn start(config: Self::Config, io: &mut Io<Self::Reply>) -> Self;

    fn handle_input(&mut self, io: &mut Io<Self::Reply>, input: Input<Self::Command>);

    /// Runs due timers and batched work. It ends every step, including the one that calls `start`.
    fn flush(&mut self, io: &mut Io<Self::Reply>);

    /// Returns when the next step must run if no input arrives first.
    fn next_timeout(&self) -> Option<Instant>;

    /// Returns whether the graceful stop that [`Input::Stop`] requested is complete.
    fn is_stopped(&self) -> bool;

    /// Returns whether the machine has ended without a request. Its held outputs are discarded.
    fn has_exited(&self) -> bool {
        false
    }
}

/// One connection. A newer connection has a larger id, and a process never reuses one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u64);

impl std::fmt::Display for LinkId {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Pairs a command with its single reply.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(pub u64);

#[derive(Debug, Clone)]
#[allow(clippy::large_enum_variant, reason = "frames are the most frequent variant")]
pub enum Input<C> {
    /// A dialed or accepted link completed its handshake.
    LinkOpened {
        link: LinkId,
        /// The key that the peer proved. Nodes and unauthenticated clients present none.
        peer_key: Option<PublicKey>,
        /// A TLS exporter value that is equal at both ends and unique to this connection.
        binding: Digest,
    },
    /// The last input of every link, including a failed dial and a link passed to [`Io::close`].
    LinkClosed {
        link: LinkId,
        reason: String,
        /// Whether a dial found no process at the hub's address.
        is_refused: bool,
    },
    /// Follows each keepalive, answered probe and change, on the links that this process dialed.
    LinkStatus {
        link: LinkId,
        status: LinkStatus,
    },
    Frame {
        link: LinkId,
        frame: Frame,
    },
    Command {
        request: RequestId,
        command: C,
    },
    /// The caller no longer waits for the reply. It can follow a reply that is still held.
    CommandCancelled {
        request: RequestId,
    },
    /// Requests a graceful stop.
    Stop,
}

#[derive(Debug, Clone, PartialEq)]
#[allow(clippy::large_enum_variant, reason = "frames are the most frequent variant")]
pub enum Output<R> {
    Dial { link: LinkId, address: String, server_key: PublicKey, transit: Option<Box<Transit>> },
    Forward { link: LinkId, address: String, account: HubId, rate: Rate },
    Send { link: LinkId, frame: Frame },
    MarkAuthenticated { link: LinkId, invitation: Option<InvitationId> },
    SetLiveness { link: LinkId, liveness: Liveness },
    Probe { link: LinkId },
    Close { link: LinkId },
    Reply { request: RequestId, reply: R },
}

/// The hub through which a dial goes.
#[derive(Debug, Clone, PartialEq)]
pub struct Transit {
    pub address: String,
    pub key: PublicKey,
    pub ticket: Option<Ticket>,
}

/// A process whose sync takes longer is not ready.
pub const DISK_STALL_THRESHOLD: std::time::Duration = std::time::Duration::from_secs(10);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum LinkStatus {
    Responsive {
        /// The fastest on this link, which excludes most queueing.
        round_trip: std::time::Duration,
    },
    /// An answer is overdue, in either direction. The link stays open until its timeout.
    Stalled,
    /// As `Stalled`, during a large frame, which another link would have to carry from its start.
    StalledInTransfer,
}

/// How one end of a link finds out that its peer has failed.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Liveness {
    /// The dialer sends a keepalive every 5 s. The link is dropped after 20 s of silence.
    #[default]
    Active,
    /// The dialer sends one per minute, so an unused link costs almost nothing. The link is dropped
    /// when an answer is 20 s overdue.
    Passive,
    /// As `Passive`, with one keepalive per three minutes. That still keeps a cloud's NAT mapping.
    Sparse,
}

/// Valid only within the step that obtained it.
#[derive(Debug, Clone, Copy)]
pub struct OutputPosition {
    early_count: usize,
    durable_count: usize,
}

/// Everything that a machine can observe or affect.
///
/// Outputs that name a closed link or a finished request are ignored.
pub struct Io<R> {
    pub now: Now,
    pub clock: ExpiryClock,
    pub store: Store,
    pub rng: Generator,
    pub budget: StepBudget,
    pub workers: Workers,
    /// Only a hub measures its pauses.
    pub delays: ProcessDelays,
    /// False while the driver refuses commands or leaves them unread, because of the disk.
    pub accepts_commands: bool,
    /// For reports only: a decision that depended on it would not be deterministic.
    pub statistics: DriverStatistics,
    last_link: LinkId,
    peer_capabilities: HashMap<LinkId, Capabilities>,
    early_outputs: Vec<Output<R>>,
    durable_outputs: Vec<Output<R>>,
    /// Outputs in release order, each with the commit that it waits for.
    held_outputs: VecDeque<(CommitNumber, Vec<Output<R>>)>,
    /// The highest commit that has been both synced and replicated.
    durable_commit: CommitNumber,
    synced_commit: CommitNumber,
    replicated_commit: CommitNumber,
    /// The commit whose sync causes a step.
    step_commit: Option<CommitNumber>,
    /// The first step that waited for a sync since `durable_commit` advanced.
    sync_awaited_since: Option<Instant>,
}

impl<R> Io<R> {
    pub fn new(now: Now, store: Store, rng: impl Into<Generator>) -> Self {
        Self {
            now,
            held_outputs: VecDeque::new(),
            durable_commit: store.last_commit(),
            synced_commit: store.last_commit(),
            replicated_commit: CommitNumber::MAX,
            step_commit: None,
            sync_awaited_since: None,
            clock: ExpiryClock::load(&store, now),
            store,
            rng: rng.into(),
            budget: StepBudget::default(),
            workers: Workers::default(),
            delays: ProcessDelays::default(),
            accepts_commands: true,
            statistics: DriverStatistics::default(),
            last_link: LinkId(0),
            peer_capabilities: HashMap::default(),
            early_outputs: Vec::new(),
            durable_outputs: Vec::new(),
        }
    }

    /// Connects to the holder of `server_key`. Frames sent before [`Input::LinkOpened`] are queued.
    pub fn dial(
        &mut self,
        address: &str,
        server_key: PublicKey,
        transit: Option<Box<Transit>>,
    ) -> LinkId {
        let link = self.allocate_link_id();
        self.early_outputs.push(Output::Dial {
            link,
            address: address.to_owned(),
            server_key,
            transit,
        });
        link
    }

    /// Returns the id of the newest link, dialed or accepted.
    pub fn last_link(&self) -> LinkId {
        self.last_link
    }

    /// Makes the accepted `link` a tunnel to `address`. All tunnels of one `account` share `rate`,
    /// which counts bytes.
    pub fn forward(&mut self, link: LinkId, address: String, account: HubId, rate: Rate) {
        self.early_outputs.push(Output::Forward { link, address, account, rate });
    }

    /// Raises the inbound frame size limit of an accepted link, which starts small so that
    /// unauthenticated clients cannot consume memory. Dialed links start with the full limit. The links of one
    /// `invitation` share a buffer limit.
    pub fn mark_authenticated(&mut self, link: LinkId, invitation: Option<InvitationId>) {
        self.early_outputs.push(Output::MarkAuthenticated { link, invitation });
    }

    /// Returns what the peer has announced on `link`, which is nothing before its first frame.
    pub fn get_peer_capabilities(&self, link: LinkId) -> Capabilities {
        self.peer_capabilities.get(&link).copied().unwrap_or_default()
    }

    pub fn set_liveness(&mut self, link: LinkId, liveness: Liveness) {
        self.early_outputs.push(Output::SetLiveness { link, liveness });
    }

    /// Has an [`Input::LinkStatus`] follow the next byte on the dialed `link`. A running peer sends one
    /// within a round trip, or within 200 ms more if it has paused reading.
    pub fn probe_link(&mut self, link: LinkId) {
        self.early_outputs.push(Output::Probe { link });
    }

    /// Closes `link` after delivering the frames sent before this call. From the next step on, its
    /// only input is [`Input::LinkClosed`].
    pub fn close(&mut self, link: LinkId) {
        self.durable_outputs.push(Output::Close { link });
    }

    /// Sends `frame` once the writes of this step and all earlier steps are durable.
    pub fn send(&mut self, link: LinkId, frame: impl Into<Frame>) {
        self.durable_outputs.push(Output::Send { link, frame: frame.into() });
    }

    /// Has this step's writes synced without delay, and returns their commit.
    pub fn request_sync(&mut self) -> CommitNumber {
        let commit = self.store.last_commit() + u64::from(self.store.has_writes());
        self.hold_outputs(commit, Vec::new());
        commit
    }

    /// Has a step follow as soon as `commit`, a result of [`Io::request_sync`], is durable.
    pub fn request_step_after(&mut self, commit: CommitNumber) {
        self.step_commit = Some(self.step_commit.map_or(commit, |earlier| earlier.min(commit)));
    }

    /// Returns the commit whose sync releases the next held output.
    pub fn first_awaited_commit(&self) -> Option<CommitNumber> {
        self.held_outputs.front().map(|(commit, _)| *commit)
    }

    pub fn is_durable(&self, commit: CommitNumber) -> bool {
        commit <= self.durable_commit
    }

    /// Returns whether `commit` is on this process's disk, whether or not it is replicated.
    pub fn is_synced(&self, commit: CommitNumber) -> bool {
        commit <= self.synced_commit
    }

    /// Returns the encoded writes of this step, which must make no further ones.
    pub fn encode_commit(&mut self) -> bytes::Bytes {
        self.clock.save_run_time(&mut self.store);
        self.store.encode_writes()
    }

    /// Keeps the commits after `commit` from becoming durable, until a call with a higher one.
    pub fn set_replicated_commit(&mut self, commit: CommitNumber) {
        self.replicated_commit = commit;
        self.advance_durable_commit();
    }

    /// Replies once the writes of this step and all earlier steps are durable.
    pub fn reply(&mut self, request: RequestId, reply: R) {
        self.durable_outputs.push(Output::Reply { request, reply });
    }

    /// Sends `frame` at the end of this step. It can overtake frames passed to [`Io::send`].
    pub fn send_early(&mut self, link: LinkId, frame: impl Into<EarlyFrame>) {
        self.early_outputs.push(Output::Send { link, frame: Frame::from(frame.into()) });
    }

    /// Replies at the end of this step, so `reply` can describe state that a crash will lose.
    pub fn reply_early(&mut self, request: RequestId, reply: R) {
        self.early_outputs.push(Output::Reply { request, reply });
    }

    /// Returns the current end of this step's outputs, for [`Io::measure_frames_since`].
    pub fn get_output_position(&self) -> OutputPosition {
        OutputPosition {
            early_count: self.early_outputs.len(),
            durable_count: self.durable_outputs.len(),
        }
    }

    /// Returns the encoded size of the frames that this step has sent after `position`.
    pub fn measure_frames_since(&self, position: OutputPosition) -> usize {
        let outputs = (self.early_outputs[position.early_count..].iter())
            .chain(&self.durable_outputs[position.durable_count..]);
        let sizes = outputs.map(|output| match output {
            Output::Send { frame, .. } => zoweave_protocol::codec::compute_encoded_size(frame),
            _ => 0,
        });
        sizes.sum()
    }

    /// Returns whether outputs have waited for [`DISK_STALL_THRESHOLD`] without any completed sync.
    pub fn is_disk_stalled(&self) -> bool {
        self.measure_sync_wait() >= DISK_STALL_THRESHOLD
    }

    /// Returns how long outputs have waited without any completed sync.
    pub fn measure_sync_wait(&self) -> std::time::Duration {
        self.now.monotonic.duration_since(self.sync_awaited_since.unwrap_or(self.now.monotonic))
    }

    /// Returns `N` bytes from `rng`, for identifiers and key seeds.
    pub fn generate_bytes<const N: usize>(&mut self) -> [u8; N] {
        let mut bytes = [0; N];
        rand::Rng::fill_bytes(&mut self.rng, &mut bytes);
        bytes
    }

    /// Returns the id for a new link. A driver calls it for each link that it accepts.
    pub fn allocate_link_id(&mut self) -> LinkId {
        self.last_link.0 += 1;
        self.last_link
    }

    /// Returns all outputs as if every write were durable, for tests that run without a [`Runner`].
    pub fn take_outputs(&mut self) -> Vec<Output<R>> {
        let held_outputs = self.held_outputs.drain(..).flat_map(|(_, outputs)| outputs);
        self.early_outputs
            .drain(..)
            .chain(held_outputs)
            .chain(self.durable_outputs.drain(..))
            .collect()
    }

    fn advance_durable_commit(&mut self) {
        let commit = self.synced_commit.min(self.replicated_commit);
        if commit > self.durable_commit {
            (self.durable_commit, self.sync_awaited_since) = (commit, None);
        }
    }

    fn release_held_outputs(&mut self) -> impl Iterator<Item = Output<R>> {
        let count = self.held_outputs.partition_point(|(commit, _)| *commit <= self.durable_commit);
        self.held_outputs.drain(..count).flat_map(|(_, outputs)| outputs)
    }

    fn hold_outputs(&mut self, commit: CommitNumber, mut outputs: Vec<Output<R>>) {
        if self.is_durable(commit) {
            return self.early_outputs.append(&mut outputs);
        }
        let index = self.held_outputs.partition_point(|(awaited, _)| *awaited <= commit);
        self.held_outputs.insert(index, (commit, outputs));
    }
}
