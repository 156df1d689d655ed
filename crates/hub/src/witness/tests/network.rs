//! Witness processes on a virtual network, with virtual time and instant syncs.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use zoweave_protocol::federation::FederationFile;
use zoweave_protocol::wire::FederationFrame;
use zoweave_protocol::wire::group::GroupBody;
use zoweave_protocol::{Frame, HubId, Instant, Now, Timestamp, codec};
use zoweave_runtime::store::{MemoryDisk, Snapshot};
use zoweave_runtime::{Io, LinkId, Output};

use crate::context::SharedState;
use crate::federation::FederationUpdates;
use crate::witness::Witness;
use crate::{Context, Event, HubConfig, Reply};

pub const START_TIME: Timestamp = Timestamp(1_800_000_000_000);

/// Selects group frames of hub 0's group by sender index, receiver index and body.
type FrameFilter = Box<dyn Fn(usize, usize, &GroupBody) -> bool>;
/// A hub index and one of its links.
type Endpoint = (usize, LinkId);

pub struct Network {
    pub hubs: Vec<TestHub>,
    pub now: Instant,
    pub one_way_delay: Duration,
    links: BTreeMap<Endpoint, Endpoint>,
    in_transit: VecDeque<(Instant, Endpoint, Delivery)>,
    filter: FrameFilter,
    held_frames: Vec<(Endpoint, Frame)>,
}

pub struct TestHub {
    pub config: HubConfig,
    /// What the current process has emitted.
    pub events: Vec<Event>,
    pub clock_offset: Duration,
    /// What the current process has sent and received.
    pub transferred_bytes: usize,
    disk: MemoryDisk,
    process: Option<Process>,
    start_count: u8,
}

struct Process {
    io: Io<Reply>,
    shared: SharedState,
    witness: Witness,
    updates: FederationUpdates,
}

enum Delivery {
    Opened(HubId),
    Frame(Box<Frame>),
    Closed,
}

impl Network {
    pub fn new() -> Self {
        Self {
            hubs: Vec::new(),
            now: Instant(0),
            one_way_delay: Duration::from_millis(1),
            links: BTreeMap::new(),
            in_transit: VecDeque::new(),
            filter: Box::new(|_, _, _| false),
            held_frames: Vec::new(),
        }
    }

    pub fn add_hub(&mut self, config: HubConfig) {
        let (events, clock_offset, transferred_bytes, process, start_count) = Default::default();
        let disk = MemoryDisk::new();
        self.hubs.push(TestHub {
            config,
            events,
            clock_offset,
            transferred_bytes,
            disk,
            process,
            start_count,
        });
    }

    pub fn get_hub_id(&self, hub: usize) -> HubId {
        self.hubs[hub].config.key.public_key().into()
    }

    pub fn get_time(&self, hub: usize) -> Now {
        let wall = START_TIME + self.now.duration_since(Instant(0)) + self.hubs[hub].clock_offset;
        Now { monotonic: self.now, wall }
    }

    pub fn start_hub(&mut self, index: usize) {
        let now = self.get_time(index);
        let hub = &mut self.hubs[index];
        hub.start_count += 1;
        let mut seed = [index as u8; 32];
        seed[0] = hub.start_count;
        let mut io = Io::new(now, hub.disk.open_store(), seed);
        let mut shared = SharedState::new(hub.config.clone(), &mut io);
        let witness = Witness::start(&mut shared.create_context(&mut io));
        let updates = FederationUpdates::start(&mut shared.create_context(&mut io));
        hub.process = Some(Process { io, shared, witness, updates });
        hub.events.clear();
        hub.transferred_bytes = 0;
        self.run_step(index, |witness, context| {
            // No other component runs, so there are neither rollback counters nor bulletins.
            context.emit(Event::DiskChecked { is_restored: false });
            witness.record_all_bulletins();
        });
    }

    pub fn kill_hub(&mut self, hub: usize) {
        self.hubs[hub].process = None;
        let endpoints: Vec<_> =
            self.links.keys().filter(|(index, _)| *index == hub).copied().collect();
        endpoints.into_iter().for_each(|endpoint| self.close_link(endpoint));
        self.in_transit.retain(|(_, (receiver, _), _)| *receiver != hub);
        self.held_frames.retain(|((receiver, _), _)| *receiver != hub);
    }

    pub fn back_up_hub(&self, hub: usize) -> Snapshot {
        self.hubs[hub].disk.take_snapshot()
    }

    /// Kills all `hubs`, and then starts each from its entry in `backups`.
    pub fn restore_hubs(&mut self, hubs: &[usize], backups: &[Snapshot]) {
        hubs.iter().for_each(|&hub| self.kill_hub(hub));
        for &hub in hubs {
            self.hubs[hub].disk.restore(backups[hub].clone());
            self.start_hub(hub);
        }
    }

    /// Holds back the frames that `filter` selects, until [`Self::release_frames`].
    pub fn hold_frames(&mut self, filter: impl Fn(usize, usize, &GroupBody) -> bool + 'static) {
        self.filter = Box::new(filter);
    }

    pub fn release_frames(&mut self) {
        self.hold_frames(|_, _, _| false);
        for (endpoint, frame) in std::mem::take(&mut self.held_frames) {
            self.schedule_delivery(endpoint, Delivery::Frame(frame.into()));
        }
    }

    pub fn discard_held_frames(&mut self) {
        self.held_frames.clear();
        self.release_frames();
    }

    /// Runs one step of `hub` that begins with `action`.
    pub fn run_step<R>(
        &mut self,
        hub: usize,
        action: impl FnOnce(&mut Witness, &mut Context) -> R,
    ) -> R {
        self.run_components(hub, |witness, _, context| action(witness, context))
    }

    /// Gives `hub` the next version of the federation file, as a maintainer does.
    pub fn publish_version(&mut self, hub: usize, file: &FederationFile) {
        let frame = FederationFrame::File(file.clone().into());
        self.run_components(hub, |_, updates, context| {
            updates.handle_frame(
                context,
                &mut Default::default(),
                LinkId(0),
                frame,
                |_| unreachable!(),
            )
        });
    }

    fn run_components<R>(
        &mut self,
        hub: usize,
        action: impl FnOnce(&mut Witness, &mut FederationUpdates, &mut Context) -> R,
    ) -> R {
        let now = self.get_time(hub);
        let TestHub { process, events, disk, .. } = &mut self.hubs[hub];
        let Process { io, shared, witness, updates } =
            process.as_mut().expect("the hub is running");
        io.now = now;
        io.budget.begin_step();
        let context = &mut shared.create_context(io);
        let result = action(witness, updates, context);
        context.handle_link_timeouts();
        loop {
            while let Some(event) = context.events.pop_front() {
                updates.handle_event(&event);
                witness.handle_event(context, &event);
                events.push(event);
            }
            updates.updater.flush(context.io, context.federation);
            witness.flush(context);
            if context.events.is_empty() {
                break;
            }
        }
        io.store.take_batch().into_iter().for_each(|batch| disk.write(batch));
        disk.sync();
        io.take_outputs().into_iter().for_each(|output| self.perform_output(hub, output));
        result
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        loop {
            let timeouts = self.hubs.iter().enumerate().flat_map(|(index, hub)| {
                let timeouts = (hub.process.iter()).flat_map(|process| {
                    [
                        process.witness.next_timeout(),
                        process.updates.updater.next_timeout(),
                        process.shared.links.next_timeout(),
                    ]
                });
                timeouts.flatten().map(move |timeout| (timeout, Some(index)))
            });
            let delivery = self.in_transit.front().map(|(time, ..)| (*time, None));
            let Some((time, hub)) = timeouts.chain(delivery).min().filter(|(time, _)| *time <= end)
            else {
                break;
            };
            self.now = self.now.max(time);
            match hub {
                Some(hub) => self.run_step(hub, |_, _| {}),
                None => self.deliver_next(),
            }
        }
        self.now = end;
    }

    fn deliver_next(&mut self) {
        let (_, (hub, link), delivery) = self.in_transit.pop_front().expect("a delivery is due");
        self.run_components(hub, |witness, updates, context| match delivery {
            Delivery::Opened(peer) => {
                updates.handle_link_opened(context, link, Some(peer.public_key()));
                context.handle_link_opened(link, Some(peer.public_key()));
            }
            Delivery::Closed => context.handle_link_closed(link, String::new(), false),
            Delivery::Frame(_) if context.links.get_role(link).is_none() => {}
            Delivery::Frame(frame) => match *frame {
                Frame::Hello(hello) => {
                    context.handle_hello(link, hello);
                    updates.handle_hello(
                        context,
                        &mut Default::default(),
                        link,
                        hello.federation_version,
                    );
                }
                Frame::Federation(frame) => updates.handle_frame(
                    context,
                    &mut Default::default(),
                    link,
                    frame,
                    |_| unreachable!(),
                ),
                Frame::Group(frame) => witness.handle_frame(context, link, frame),
                _ => {}
            },
        });
    }

    fn perform_output(&mut self, hub: usize, output: Output<Reply>) {
        match output {
            // No tunnel opens, so that a test can separate two hubs.
            Output::Dial { transit: Some(_), .. } => {}
            Output::Dial { link, server_key, .. } => self.open_link((hub, link), server_key.into()),
            Output::Close { link } => self.close_link((hub, link)),
            Output::Send { link, frame } => {
                let Some(&endpoint @ (receiver, _)) = self.links.get(&(hub, link)) else { return };
                let size_bytes = codec::compute_encoded_size(&frame);
                self.hubs[hub].transferred_bytes += size_bytes;
                self.hubs[receiver].transferred_bytes += size_bytes;
                match &frame {
                    Frame::Group(group)
                        if group.home == self.get_hub_id(0)
                            && (self.filter)(hub, receiver, &group.body) =>
                    {
                        self.held_frames.push((endpoint, frame));
                    }
                    _ => self.schedule_delivery(endpoint, Delivery::Frame(frame.into())),
                }
            }
            Output::MarkAuthenticated { .. }
            | Output::Forward { .. }
            | Output::SetLiveness { .. }
            | Output::Probe { .. }
            | Output::Reply { .. } => {}
        }
    }

    fn open_link(&mut self, client: Endpoint, server_id: HubId) {
        let index = (0..self.hubs.len()).find(|&index| self.get_hub_id(index) == server_id);
        let server = index.and_then(|index| {
            Some((index, self.hubs[index].process.as_mut()?.io.allocate_link_id()))
        });
        let Some(server) = server else { return self.schedule_delivery(client, Delivery::Closed) };
        self.links.extend([(client, server), (server, client)]);
        self.schedule_delivery(server, Delivery::Opened(self.get_hub_id(client.0)));
        self.schedule_delivery(client, Delivery::Opened(server_id));
    }

    fn close_link(&mut self, endpoint: Endpoint) {
        if let Some(other) = self.links.remove(&endpoint) {
            self.links.remove(&other);
            self.schedule_delivery(other, Delivery::Closed);
        }
    }

    fn schedule_delivery(&mut self, endpoint: Endpoint, delivery: Delivery) {
        self.in_transit.push_back((self.now + self.one_way_delay, endpoint, delivery));
    }
}
