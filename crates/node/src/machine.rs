//! The state machine that runs a node's agents: routes inputs and events to its components.

use zoweave_protocol::wire::lookup::RegistrationPage;
use zoweave_protocol::wire::{LookupFrame, SessionFrame};
use zoweave_protocol::{AlertKind, Frame, HubId, Instant};
use zoweave_runtime::machine::{Input, Io, LinkId, Machine, RequestId};

use crate::agents::{self, AgentCommands};
use crate::command::{EventsCommand, LifetimeCommand, MonitoringCommand};
use crate::contacts::{self, AccessList, HeldCommands};
use crate::context::SharedState;
use crate::directory::Directory;
use crate::federation::FederationUpdates;
use crate::hub_counters::HubCounters;
use crate::identity::Identity;
use crate::lifetimes::Lifetimes;
use crate::links::Links;
use crate::messaging::{Messaging, MessagingInput};
use crate::pins::Pins;
use crate::statistics::NodeStatistics;
use crate::{Command, Context, Event, NodeConfig, Reply};

/// Holds agents' keys, outbox and inbox. [`Machine`] gives the call order.
pub(crate) struct ActiveNode {
    shared: SharedState,
    components: Components,
}

/// A component calls only those that precede it here.
struct Components {
    links: Links,
    identity: Identity,
    agents: AgentCommands,
    access: AccessList,
    held_commands: HeldCommands,
    pins: Pins,
    directory: Directory,
    messaging: Messaging,
    lifetimes: Lifetimes,
    federation: FederationUpdates,
    hub_counters: HubCounters,
}

impl ActiveNode {
    /// Sets the term that an active replica states on its next links.
    pub fn set_term(&mut self, term: u64) {
        self.shared.config.active_term.iter_mut().for_each(|active| active.term = term);
    }

    /// Returns the hub at which the node creates its agents, while that hub serves it.
    pub fn get_connected_default_hub(&self) -> Option<HubId> {
        let hub = self.components.identity.keys.secrets.default_hub();
        self.components.links.get_home_link(hub).map(|_| hub)
    }

    pub fn raise_alert(&mut self, io: &mut Io<Reply>, kind: AlertKind, detail: String) {
        self.shared.create_context(io).raise_alert(kind, None, detail);
    }
}

impl Machine for ActiveNode {
    type Config = NodeConfig;
    type Command = Command;
    type Reply = Reply;

    fn start(config: NodeConfig, io: &mut Io<Reply>) -> Self {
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
        // No event is queued here, so none can name an agent after its removal.
        self.components.advance_lifetimes(context);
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
            self.components.links.next_timeout(),
            self.components.identity.next_timeout(),
            self.components.agents.next_timeout(),
            self.components.access.next_timeout(),
            self.components.held_commands.next_timeout(),
            self.components.pins.next_timeout(),
            self.components.directory.next_timeout(),
            self.shared.event_log.next_timeout(),
            self.components.messaging.next_timeout(),
            self.components.lifetimes.next_timeout(),
            self.components.federation.next_timeout(),
        ];
        timeouts.into_iter().flatten().min()
    }

    fn is_stopped(&self) -> bool {
        self.components.identity.is_stopped()
    }
}

impl Components {
    fn start(context: &mut Context) -> Self {
        contacts::prune_recent_aliases(&mut context.io.store);
        let mut links = Links::default();
        let mut identity = Identity::start(context, &mut links);
        let services =
            &mut agents::Services { context, links: &mut links, identity: &mut identity };
        Self {
            agents: AgentCommands::start(services),
            access: AccessList::start(context, &identity),
            held_commands: HeldCommands::new(context.io.now.monotonic),
            lifetimes: Lifetimes::start(context, &identity),
            links,
            identity,
            pins: Pins::start(context),
            federation: FederationUpdates::start(context),
            directory: Directory::default(),
            hub_counters: HubCounters::default(),
            messaging: Messaging::start(context),
        }
    }

    fn handle_input(&mut self, context: &mut Context, input: Input<Command>) {
        match input {
            Input::LinkOpened { link, binding, .. } => {
                self.identity.handle_link_opened(context, link);
                self.links.handle_link_opened(context, link, binding)
            }
            Input::LinkStatus { link, status } => {
                self.links.handle_link_status(context, link, status)
            }
            Input::LinkClosed { link, reason, is_refused } => {
                self.federation.handle_link_closed(link);
                self.links.handle_link_closed(context, link, reason, is_refused);
                self.identity.handle_link_closed(context, link, is_refused);
                self.agents.discovery.handle_link_closed(context, link);
                self.access.handle_link_closed(context, link);
            }
            Input::Frame { link, frame } => self.handle_frame(context, link, frame),
            Input::Command { request, command } => self.handle_command(context, request, command),
            Input::CommandCancelled { request } => {
                let (agents, services) = &mut self.borrow_agents(context);
                agents.cancel_command(services, request);
                context.event_log.cancel_poll(request);
                self.held_commands.cancel_command(request);
                self.pass_to_messaging(context, MessagingInput::CommandCancelled(request));
            }
            Input::Stop => {
                // Before the agents detach, since the outbox still reports for them.
                self.pass_to_messaging(context, MessagingInput::Stop);
                context.emit(Event::StopRequested)
            }
        }
    }

    fn handle_frame(&mut self, context: &mut Context, link: LinkId, frame: Frame) {
        if let Frame::Hello(hello) = frame {
            context.io.clock.corroborate_jump(hello.sent_at);
            self.federation.handle_hello(context, link, hello);
        }
        match frame {
            Frame::Federation(frame) => self.federation.handle_frame(context, link, frame),
            Frame::Lookup(LookupFrame::Registrations { home, owner_tag, page }) => {
                let (agents, services) = &mut self.borrow_agents(context);
                agents.discovery.handle_registrations(services, link, (home, owner_tag), page);
            }
            Frame::Access(frame) => self.access.handle_frame(context, &self.identity, link, frame),
            Frame::Broadcast(frame) if self.links.is_standby_link(link) => {
                self.pins.handle_standby_frame(context, link, frame)
            }
            Frame::Session(SessionFrame::LoginReplies(ref replies))
                if let Some(home) = self.links.find_standby_home(link) =>
            {
                self.identity.handle_enrollment_replies(context, home, replies)
            }
            // Only frames of a serving hub reach the other components.
            _ if self.links.get_hub(link).is_none() => {
                if self.links.is_standby_link(link) {
                    self.links.handle_standby_frame(context, link, frame);
                } else {
                    self.identity.handle_cosigner_frame(context, link, frame);
                }
            }
            Frame::Hello(hello) => {
                self.messaging.handle_hello(context, hello);
                self.links.handle_hello(link, hello)
            }
            Frame::Tunnel(frame) => self.links.handle_tunnel_frame(context, link, frame),
            Frame::Error(error) => self.links.handle_error(link, error),
            Frame::Session(SessionFrame::Joined) => {
                self.hub_counters.return_counters(context, link);
                self.links.handle_joined(context, link)
            }
            Frame::Session(SessionFrame::Counters(counters)) => {
                self.hub_counters.merge_counters(context, link, counters)
            }
            Frame::Session(SessionFrame::View(view)) => self.links.handle_view(context, link, view),
            Frame::Session(SessionFrame::Registrations { owner_tag, agents, next }) => {
                let home = self.links.get_hub(link).expect("an earlier arm has checked that").home;
                let page = Some(RegistrationPage { agents, next });
                let (agents, services) = &mut self.borrow_agents(context);
                agents.discovery.handle_registrations(services, link, (home, owner_tag), page);
            }
            Frame::Session(frame) => self.identity.handle_frame(context, &self.links, link, frame),
            Frame::Broadcast(frame) => self.pins.handle_broadcast_frame(context, link, frame),
            Frame::Lookup(LookupFrame::Answer(answers)) => {
                self.pins.handle_answers(context, answers)
            }
            Frame::Lookup(LookupFrame::RequestEvents { agent, home, stored_tip }) => {
                self.pins.show_later_events(context, (agent, home), stored_tip)
            }
            // The next answer tells whether the group has stored the events.
            Frame::Lookup(LookupFrame::SubmissionResults(_)) => {}
            Frame::Lookup(_) => context.io.close(link),
            Frame::Directory(frame) => {
                self.directory.handle_frame(context, &self.identity, link, frame)
            }
            Frame::Relay(frame) => {
                self.pass_to_messaging(context, MessagingInput::Frame(link, frame))
            }
            Frame::Group(_)
            | Frame::View(_)
            | Frame::DuplicateHub(_)
            | Frame::Replica(_)
            | Frame::Register(_) => context.io.close(link),
        }
    }

    fn handle_command(&mut self, context: &mut Context, request: RequestId, command: Command) {
        match command {
            Command::Identity(command) => {
                let (agents, services) = &mut self.borrow_agents(context);
                agents.handle_command(services, request, command);
            }
            Command::WithToken(call)
                if self.held_commands.must_hold_command(context, &self.access, &call) =>
            {
                self.held_commands.hold_command(request, call)
            }
            Command::WithToken(call) => match contacts::admit_command(context, &self.access, &call)
            {
                Ok(unverified_token) => {
                    context.access_rules.unverified_token = unverified_token;
                    context.access_rules.is_call_restricted =
                        contacts::is_call_restricted(context, &self.access, &call);
                    self.handle_command(context, request, *call.command);
                    context.access_rules.unverified_token = None;
                    context.access_rules.is_call_restricted = false;
                }
                Err(error) => context.io.reply(request, error.into()),
            },
            Command::Directory(command) => {
                self.directory.handle_command(
                    context,
                    &self.links,
                    &mut self.identity,
                    request,
                    command,
                );
            }
            Command::Lifetime(LifetimeCommand::Close { agent }) => {
                let Self { links, identity, lifetimes, .. } = self;
                let services = &mut agents::Services { context, links, identity };
                let result = lifetimes.close_sub_agent(services, &agent);
                context.io.reply(request, result.into());
            }
            Command::Pins(command) => {
                self.pins.handle_command(context, &self.identity, request, command)
            }
            Command::Outbox(command) => {
                self.pass_to_messaging(context, MessagingInput::Outbox(request, command))
            }
            Command::Inbox(command) => {
                self.pass_to_messaging(context, MessagingInput::Inbox(request, command))
            }
            Command::Tasks(command) => {
                self.pass_to_messaging(context, MessagingInput::Tasks(request, command))
            }
            Command::Files(command) => {
                self.pass_to_messaging(context, MessagingInput::Files(request, command))
            }
            Command::Channels(command) => {
                self.pass_to_messaging(context, MessagingInput::Channels(request, command))
            }
            Command::Contacts(command) => {
                contacts::handle_command(
                    context,
                    &self.identity,
                    &mut self.access,
                    request,
                    command,
                );
            }
            Command::Replica(command) => {
                context.io.reply(request, crate::replication::answer_unreplicated(command))
            }
            Command::Monitoring(MonitoringCommand::GetStatistics) => {
                let statistics = NodeStatistics {
                    counters: context.counters.clone(),
                    queues: self.messaging.measure_queues(),
                    outbox_by_hub: (self.messaging.measure_backlogs(context).into_iter())
                        .map(|(hub, backlog)| (context.federation.format_hub_name(hub), backlog))
                        .collect(),
                    time: context.io.now.wall,
                    alerts: context.alerts.collect_statistics(&context.io.store),
                    driver: context.io.statistics,
                };
                context.io.reply_early(request, Box::new(statistics).into());
            }
            Command::Monitoring(MonitoringCommand::WaitForFederation { known_version }) => {
                self.federation.updater.wait_for_update(request, known_version);
            }
            Command::Monitoring(MonitoringCommand::ReadUndeliveredAlerts { last_delivered }) => {
                let alerts = context.alerts.read_undelivered(&mut context.io.store, last_delivered);
                context.io.reply(request, alerts.into());
            }
            Command::Events(EventsCommand::Poll(poll)) => {
                let is_restricted = context.access_rules.is_call_restricted;
                context.event_log.start_poll(
                    context.io,
                    context.alerts,
                    request,
                    poll,
                    is_restricted,
                );
            }
        }
    }

    fn borrow_agents<'a, 'b>(
        &'a mut self,
        context: &'a mut Context<'b>,
    ) -> (&'a mut AgentCommands, agents::Services<'a, 'b>) {
        let Self { links, identity, agents, .. } = self;
        (agents, agents::Services { context, links, identity })
    }

    fn advance_lifetimes(&mut self, context: &mut Context) {
        let Self { links, identity, agents, messaging, lifetimes, .. } = self;
        lifetimes.flush(&mut agents::Services { context, links, identity }, agents, messaging);
    }

    fn pass_to_messaging(&mut self, context: &mut Context, input: MessagingInput) {
        self.messaging.handle_input(
            context,
            &self.links,
            &mut self.identity,
            &mut self.pins,
            input,
        );
    }

    /// Returns whether there was an event.
    fn dispatch_events(&mut self, context: &mut Context) -> bool {
        let has_events = !context.events.is_empty();
        while let Some(event) = context.events.pop_front() {
            self.federation.handle_event(context, &event);
            self.identity.handle_event(context, &mut self.links, &event);
            let (agents, services) = &mut self.borrow_agents(context);
            agents.handle_event(services, &event);
            self.access.handle_event(context, &self.identity, &event);
            self.pins.handle_event(context, &event);
            self.directory.handle_event(context, &self.identity, &event);
            self.pass_to_messaging(context, MessagingInput::Event(&event));
            self.lifetimes.handle_event(context, &mut self.identity, &event);
        }
        has_events
    }

    fn flush(&mut self, context: &mut Context) {
        self.federation.flush(context);
        self.access.flush(context, &self.links, &mut self.identity);
        for (request, call) in self.held_commands.release_commands(context, &self.access) {
            self.handle_command(context, request, call.into());
            self.dispatch_events(context);
            // The command may have queued a journal write, and a reply that awaits it.
            self.access.flush(context, &self.links, &mut self.identity);
        }
        self.messaging.flush(context, &self.links, &mut self.identity, &mut self.pins);
        self.directory.flush(context, &self.identity, &mut self.pins);
        let (agents, services) = &mut self.borrow_agents(context);
        agents.flush(services);
        // These three send what the components above have queued with them.
        self.pins.flush(context);
        self.pins.flush_standby_watch(context, self.links.get_standby_watch_link());
        self.identity.flush(context, &mut self.links);
        self.links.flush(context);
        self.messaging.send_transfers(context);
        context.event_log.flush(context.io, context.alerts);
    }
}
