//! Links on which a test itself speaks the wire protocol with a hub.

use zoweave_protocol::wire::LookupFrame;
use zoweave_protocol::wire::lookup::{Answer, Query, QueryMode, Submission, SubmissionResult};
use zoweave_protocol::wire::session::{ProcessKey, ProcessProof};
use zoweave_protocol::{AgentId, Digest, Frame, KeyEvent, PublicKey};
use zoweave_runtime::LinkId;

use super::Simulation;
use crate::Host;
use crate::network::Packet;

/// The client's end of a link.
#[derive(Debug, Default)]
pub struct UnauthenticatedLink {
    /// Present once the link has opened.
    pub binding: Option<Digest>,
    /// The received frames that the test has not taken.
    pub frames: Vec<Frame>,
    pub is_closed: bool,
}

impl UnauthenticatedLink {
    pub(super) fn receive_packet(&mut self, packet: Packet) {
        match packet {
            Packet::Open { binding, .. } => self.binding = Some(binding),
            Packet::Frame(frame) => self.frames.push(frame),
            Packet::Status(_) => {}
            Packet::Close | Packet::Refusal => self.is_closed = true,
        }
    }
}

impl Simulation {
    /// Dials `hub`. With another hub's key as `own_key`, the test acts as that hub. No time passes.
    pub fn connect(&mut self, hub: usize, own_key: Option<PublicKey>) -> LinkId {
        let link = LinkId(self.unauthenticated_links.len() as u64);
        self.unauthenticated_links.insert(link, UnauthenticatedLink::default());
        self.world.dial_hub(
            (Host::Unauthenticated, link),
            self.hub_key(hub).public_key(),
            own_key,
            None,
        );
        link
    }

    /// Runs until `link` has opened, and returns the proof of a process that is the same in each call.
    pub fn prove_process(&mut self, link: LinkId) -> ProcessProof {
        self.wait_until(|simulation| simulation.get_link(link).binding.is_some());
        let binding = self.get_link(link).binding.expect("the link has opened");
        ProcessKey::from_seed([0; 32]).sign_binding(binding)
    }

    pub fn close_link(&mut self, link: LinkId) {
        self.world.network.close_link(Host::Unauthenticated, link, self.world.now);
    }

    pub fn get_link(&self, link: LinkId) -> &UnauthenticatedLink {
        &self.unauthenticated_links[&link]
    }

    pub fn send_frame(&mut self, link: LinkId, frame: impl Into<Frame>) {
        self.world.send_frame(Host::Unauthenticated, link, frame.into());
    }

    pub fn take_frames(&mut self, link: LinkId) -> Vec<Frame> {
        let link = self.unauthenticated_links.get_mut(&link);
        link.map(|link| std::mem::take(&mut link.frames)).unwrap_or_default()
    }

    /// Runs until `select` returns a value for a received frame, and removes that frame.
    #[track_caller]
    pub fn wait_for_frame<T>(&mut self, link: LinkId, select: impl Fn(&Frame) -> Option<T>) -> T {
        let find_frame = |simulation: &Self| {
            let mut frames = simulation.get_link(link).frames.iter().enumerate();
            frames.find_map(|(index, frame)| Some((index, select(frame)?)))
        };
        self.wait_until(|simulation| {
            simulation.get_link(link).is_closed || find_frame(simulation).is_some()
        });
        let Some((index, value)) = find_frame(self) else {
            panic!("the link closed after the frames {:?}", self.get_link(link).frames);
        };
        self.unauthenticated_links.entry(link).and_modify(|link| drop(link.frames.remove(index)));
        value
    }

    /// Asks the home hub for an agent's whole log and its notice, and runs until the answer.
    #[track_caller]
    pub fn query_hub(&mut self, home: usize, agent: AgentId) -> Answer {
        self.run_query(home, home, agent, QueryMode::Notice)
    }

    /// As [`Self::query_hub`], at any `member` of the group.
    #[track_caller]
    pub fn query_member(&mut self, member: usize, home: usize, agent: AgentId) -> Answer {
        self.run_query(member, home, agent, QueryMode::Notice)
    }

    /// Asks `member` of the group of `home` for an agent's log, and runs until the answer.
    #[track_caller]
    pub fn query_log(&mut self, member: usize, home: usize, agent: AgentId) -> Answer {
        self.run_query(member, home, agent, QueryMode::Log { member: self.hub_id(member) })
    }

    /// Shows `hub` consecutive events of one agent, and runs until the result.
    #[track_caller]
    pub fn show_events(&mut self, hub: usize, events: Vec<KeyEvent>) -> SubmissionResult {
        let (agent, home) = (events[0].agent(), events[0].home_hub());
        let request = LookupFrame::SubmitEvents(vec![Submission { tag: 0, agent, home, events }]);
        self.exchange_frames(hub, request, |frame| match frame {
            Frame::Lookup(LookupFrame::SubmissionResults(results)) => results.first().cloned(),
            _ => None,
        })
    }

    #[track_caller]
    fn run_query(&mut self, hub: usize, home: usize, agent: AgentId, mode: QueryMode) -> Answer {
        let query = Query { tag: 0, agent, home: self.hub_id(home), known_tip: None, mode };
        self.exchange_frames(hub, LookupFrame::Query(vec![query]), |frame| match frame {
            Frame::Lookup(LookupFrame::Answer(answers)) => answers.first().cloned(),
            _ => None,
        })
    }

    #[track_caller]
    fn exchange_frames<T>(
        &mut self,
        hub: usize,
        request: LookupFrame,
        select: impl Fn(&Frame) -> Option<T>,
    ) -> T {
        let link = self.connect(hub, None);
        self.send_frame(link, request);
        let value = self.wait_for_frame(link, select);
        self.close_link(link);
        value
    }
}
