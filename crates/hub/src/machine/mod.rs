//! The hub's state machine: routes inputs and events to its components.

mod status;

use zoweave_protocol::wire::{BroadcastFrame, LookupFrame};
use zoweave_protocol::{Frame, Instant};
use zoweave_runtime::machine::{Input, Io, LinkId, Machine, RequestId};

use self::status::describe_peers;
use crate::access_lists::AccessLists;
use crate::broadcast::Broadcast;
use crate::context::SharedState;
use crate::directory::Directory;
use crate::federation::{FederationUpdates, build_report};
use crate::health::{Assessor, DuplicateDetector, Finding, HealthMonitor, NodeRestoreAlerts};
use crate::inspection::Inspector;
use crate::lookup::Lookup;
use crate::registers::Registers;
use crate::relay::{Relay, Routes};
use crate::sessions::Sessions;
use crate::status::HubStatus;
use crate::views::Views;
use crate::witness::{Witness, WitnessStatus};
use crate::{Command, Context, Event, HubConfig, Reply};

/// Witnesses key logs, answers lookups and relays envelopes. [`Machine`] gives the call order.
pub struct Hub {
    shared: SharedState,
    components: Components,
}

/// A component calls only those that precede it here.
pub(crate) struct Components {
    pub witness: Witness,
    pub broadcast: Broadcast,
    lookup: Lookup,
    pub views: Views,
    pub sessions: Sessions,
    registers: Registers,
    pub relay: Relay,
    federation: FederationUpdates,
    directory: Directory,
    access_lists: AccessLists,
    node_restores: NodeRestoreAlerts,
    duplicates: DuplicateDetector,
    pub health: HealthMonitor,
}

impl Hub {
    /// Whether the hub has caught up on all of its agents.
    pub fn is_current(&self) -> bool {
        self.components.witness.status() == WitnessStatus::Current
    }
}

impl Machine for Hub {
    type Config = HubConfig;
    type Command = Command;
    type Reply = Reply;

    fn start(config: HubConfig, io: &mut Io<Reply>) -> Self {
        crate::store_owner::record_store_owner(&mut io.store, config.key.public_key().into());
        let mut shared = SharedState::new(config, io);
        let components = Components::start(&mut shared.create_context(io));
        Self { shared, components }
    }

    fn handle_input(&mut self, io: &mut Io<Reply>, input: Input<Command>) {
        let context = &mut self.shared.create_context(io);
        self.components.handle_input(context, input);
        self.components.dispatch_events(context);
    }

    fn flush(&mut self, io: &mut Io<Reply>) {
        let context = &mut self.shared.create_context(io);
        context.limits.end_step();
        context.handle_link_timeouts();
        self.components.dispatch_events(context);
        loop {
            self.components.flush(context);
            if !self.components.dispatch_events(context) {
                break;
            }
        }
    }

    fn next_timeout(&self) -> Option<Instant> {
        let timeouts = [
            self.shared.links.next_timeout(),
            self.components.witness.next_timeout(),
            self.components.broadcast.next_timeout(),
            self.components.lookup.next_timeout(),
            self.components.views.next_timeout(),
            self.components.sessions.next_timeout(&self.components.witness),
            self.components.registers.next_timeout(),
            self.components.relay.next_timeout(),
            self.components.federation.updater.next_timeout(),
            Some(self.components.health.next_timeout()),
        ];
        timeouts.into_iter().flatten().min()
    }

    fn is_stopped(&self) -> bool {
        self.components.sessions.is_stopped() && self.components.witness.is_stopped()
    }
}

impl Components {
    fn start(context: &mut Context) -> Self {
        context.start_warm_up();
        let witness = Witness::start(context);
        let broadcast = Broadcast::start(context);
        Self {
            witness,
            broadcast,
            lookup: Lookup::start(context),
            views: Views::start(context),
            sessions: Sessions::start(context),
            registers: Registers::default(),
            relay: Relay::start(context),
            federation: FederationUpdates::start(context),
            directory: Directory::default(),
            access_lists: AccessLists::default(),
            node_restores: NodeRestoreAlerts::default(),
            duplicates: DuplicateDetector::default(),
            health: HealthMonitor::start(context),
        }
    }

    pub fn assess_health(&self, context: &Context) -> Vec<Finding> {
        let Self { witness, broadcast, duplicates, relay, views, .. } = self;
        Assessor { context, witness, broadcast, duplicates, relay, views }.assess_health()
    }

    fn handle_input(&mut self, context: &mut Context, input: Input<Command>) {
        match input {
            Input::LinkOpened { link, peer_key, binding } => {
                self.sessions.handle_link_opened(link, binding);
                self.federation.handle_link_opened(context, link, peer_key);
                context.handle_link_opened(link, peer_key);
            }
            Input::LinkClosed { link, reason, is_refused } => {
                context.handle_link_closed(link, reason, is_refused)
            }
            Input::LinkStatus { link, status } => context.handle_link_status(link, status),
            Input::Frame { link, .. } if context.links.get_role(link).is_none() => {}
            Input::Frame { link, frame } => {
                context.links.record_frame(link, context.io.now.monotonic);
                context.limit_replies(link, |context| self.handle_frame(context, link, frame))
            }
            Input::Command { request, command } => self.handle_command(context, request, command),
            Input::CommandCancelled { .. } => {}
            Input::Stop => context.emit(Event::StopRequested),
        }
    }

    fn handle_frame(&mut self, context: &mut Context, link: LinkId, frame: Frame) {
        match frame {
            Frame::Hello(hello) => {
                context.handle_hello(link, hello);
                let (limiter, version) = (&mut self.lookup.limiter, hello.federation_version);
                self.federation.handle_hello(context, limiter, link, version);
            }
            Frame::Federation(frame) => self.federation.handle_frame(
                context,
                &mut self.lookup.limiter,
                link,
                frame,
                |context| build_report(context, &self.witness, &self.views, &self.relay),
            ),
            Frame::Replica(_) => context.io.close(link),
            Frame::Tunnel(frame) => context.handle_tunnel_frame(link, frame),
            Frame::Register(frame) => {
                self.registers.handle_frame(context, &self.views, &self.sessions, link, frame)
            }
            Frame::Error(error) => context.handle_link_error(link, error),
            Frame::DuplicateHub(report) => self.duplicates.handle_report(context, link, report),
            Frame::Access(frame) => {
                let services = (&self.views, &mut self.lookup.limiter);
                self.access_lists.handle_frame(context, services, link, frame)
            }
            Frame::Group(frame) => {
                self.duplicates.record_group_frame(link);
                self.witness.handle_frame(context, link, frame);
            }
            Frame::Broadcast(frame) => {
                if let BroadcastFrame::Watch { entries, .. } = &frame {
                    self.lookup.later_tips.add_entries(context, link, entries);
                }
                self.broadcast.handle_frame(context, &mut self.witness, link, frame);
            }
            Frame::Lookup(frame) => {
                if let LookupFrame::Answer(answers) = &frame {
                    self.relay.handle_log_answers(context, link, answers);
                }
                let Self { witness, broadcast, lookup, .. } = self;
                lookup.handle_frame(context, witness, broadcast, link, frame);
            }
            Frame::View(frame) => self.views.handle_frame(context, link, frame),
            Frame::Session(frame) => {
                self.sessions.handle_frame(context, &mut self.witness, &mut self.views, link, frame)
            }
            Frame::Relay(frame) => {
                let Self { witness, broadcast, sessions, relay, .. } = self;
                relay.handle_frame(
                    context,
                    &mut Routes { witness, broadcast, sessions },
                    link,
                    frame,
                );
            }
            Frame::Directory(frame) => {
                self.directory.handle_frame(context, &self.witness, &self.sessions, link, frame);
            }
        }
    }

    fn handle_command(&mut self, context: &mut Context, request: RequestId, command: Command) {
        let Self { witness, sessions, relay, .. } = &*self;
        let inspector = Inspector { context, witness, sessions, relay };
        let reply = match command {
            Command::GetStatus => Reply::Status(HubStatus::collect(context, self).into()),
            Command::RevokeInvitation(id) => {
                context.revoke_invitation(id);
                let link_count = context.close_invitation_links(context.hub_id, id);
                return context.io.reply(request, Reply::InvitationRevoked { link_count });
            }
            Command::SetDrained(is_drained) => {
                self.views.set_drained(is_drained);
                Reply::Status(HubStatus::collect(context, self).into())
            }
            Command::WaitForFederation { known_version } => {
                return self.federation.updater.wait_for_update(request, known_version);
            }
            Command::ListPeers => Reply::Peers(describe_peers(
                context,
                self,
                context.federation.hubs().iter().map(|hub| hub.id),
            )),
            Command::ListMailboxes { after } => {
                Reply::Mailboxes(relay.list_mailbox_usage(&context.io.store, after))
            }
            Command::ListAgents { after } => Reply::Agents(inspector.list_agents(after)),
            Command::GetAgent { agent, before } => {
                Reply::Agent(inspector.read_history(agent, before).map(Box::new))
            }
            Command::CountInvitationUsage { after } => {
                Reply::InvitationUsage(inspector.count_invitation_usage(after))
            }
            Command::ListForks { after } => Reply::Forks(inspector.list_forks(after)),
            Command::GetEvidence(agent) => Reply::Evidence(witness.get_evidence(context, agent)),
            Command::ListAlerts { before, limit } => {
                Reply::Alerts(context.alerts.list_before(&context.io.store, before, limit))
            }
            Command::ReadUndeliveredAlerts { last_delivered } => {
                let alerts = context.alerts.read_undelivered(&mut context.io.store, last_delivered);
                return context.io.reply(request, Reply::Alerts(alerts));
            }
        };
        context.io.reply_early(request, reply);
    }

    /// Returns whether there was an event.
    fn dispatch_events(&mut self, context: &mut Context) -> bool {
        let has_events = !context.events.is_empty();
        while let Some(event) = context.events.pop_front() {
            self.federation.handle_event(&event);
            if let Event::PeerIdentified { hub, link, .. } = event {
                context.send_direct_revocations(hub, link);
            }
            if let Event::InvitationRevoked { home, id } = event {
                context.close_invitation_links(home, id);
            }
            self.witness.handle_event(context, &event);
            self.broadcast.handle_event(context, &self.witness, &event);
            self.lookup.handle_event(context, &event);
            self.views.handle_event(context, &event);
            self.sessions.handle_event(context, &mut self.witness, &mut self.views, &event);
            self.registers.handle_event(context, &self.views, &event);
            self.relay.handle_event(context, &event);
            self.access_lists.handle_event(context, &self.views, &event);
            self.node_restores.handle_event(context, &self.witness, &event);
            self.duplicates.handle_event(&event);
            self.health.handle_event(context, &event);
        }
        has_events
    }

    fn flush(&mut self, context: &mut Context) {
        self.federation.updater.flush(context.io, context.federation);
        self.registers.flush(context, &mut self.views);
        self.access_lists.flush(context, &mut self.views);
        self.sessions.flush(context, &mut self.witness, &mut self.views);
        self.views.flush(context, &mut self.witness);
        self.lookup.flush(context, &mut self.witness, &mut self.broadcast);
        self.witness.flush(context);
        self.broadcast.flush(context, &mut self.witness);
        let Self { witness, broadcast, sessions, relay, .. } = self;
        relay.flush(context, &mut Routes { witness, broadcast, sessions });
        if self.health.next_timeout() <= context.io.now.monotonic {
            self.duplicates.end_interval(context);
            let findings = self.assess_health(context);
            self.health.record_findings(context, findings);
        }
    }
}
