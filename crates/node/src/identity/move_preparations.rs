//! Has the new group store an agent's log before the move is signed.
//!
//! Only a home hub adds agents to its group. Once the group holds the start of the log, any member
//! takes the later events, so the agent can fail over, rotate and move again without that hub.

use zoweave_client::types::{ApiError, ErrorCode};
use zoweave_protocol::collections::HashMap;
use zoweave_protocol::wire::session::{
    Intent, KeyProof, LinkBatches, Login, LoginRefusal, LoginReply, MAX_EVENT_COUNT, Verdict,
};
use zoweave_protocol::wire::{SessionFrame, split_into_batches};
use zoweave_protocol::{AgentId, HubId, Instant};
use zoweave_runtime::scheduling::{Cost, Job};
use zoweave_runtime::{LinkId, Timers};

use super::Identity;
use super::keys::RotationRequest;
use super::sessions::{LOGIN_RETRY_DELAY, LOGIN_TIMEOUT};
use crate::links::{JoinedLink, Links};
use crate::{Context, Event};

const PREPARING: Job = Job("preparation of moves");

#[derive(Default)]
pub(super) struct MovePreparations {
    moves: HashMap<AgentId, Preparation>,
    /// When each agent sends its next login.
    timers: Timers<AgentId>,
}

struct Preparation {
    hub: HubId,
    request: RotationRequest,
    /// The link and the number of the latest login.
    login: Option<(LinkId, u64)>,
}

impl MovePreparations {
    /// Replaces any earlier preparation of the agent.
    pub fn add_move(&mut self, id: AgentId, hub: HubId, request: RotationRequest, now: Instant) {
        self.moves.insert(id, Preparation { hub, request, login: None });
        self.timers.set(id, now);
    }

    pub fn remove_move(&mut self, id: AgentId) -> Option<RotationRequest> {
        self.timers.cancel(&id);
        self.moves.swap_remove(&id).map(|preparation| preparation.request)
    }

    pub fn handle_link_down(&mut self, link: LinkId, now: Instant) {
        for (&id, preparation) in &self.moves {
            if preparation.login.is_some_and(|(login_link, _)| login_link == link) {
                self.timers.set(id, now);
            }
        }
    }

    pub fn awaits_reply(&self, link: LinkId, reply: &LoginReply) -> bool {
        (self.moves.get(&reply.agent))
            .is_some_and(|preparation| preparation.login == Some((link, reply.number)))
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        self.timers.next()
    }
}

impl Identity {
    pub(super) fn send_move_preparations(&mut self, context: &mut Context, links: &Links) {
        let (now, mut logins) = (context.io.now.monotonic, LinkBatches::default());
        while !context.io.budget.is_exhausted(PREPARING)
            && let Some(agent) = self.move_preparations.timers.pop_due(now)
        {
            context.io.budget.charge(PREPARING, Cost::of_signatures(1));
            let preparation = &mut self.move_preparations.moves[&agent];
            let Some(JoinedLink { link, binding }) = links.get_joined_home_link(preparation.hub)
            else {
                self.fail_move(context, agent, "the new home hub is away");
                continue;
            };
            let (controller, number) = (&self.keys[agent], self.sessions.allocate_login_number());
            let range = 0..=controller.tip().sequence_number;
            let events = controller.read_events(&context.io.store, range, MAX_EVENT_COUNT);
            let tip = events.last().expect("a log has an inception").tip();
            let proof = KeyProof::new(controller.signing_key(), binding, agent, tip);
            logins.push(
                link,
                Login { number, agent, tip, intent: Intent::PrepareMove, events, proof },
            );
            preparation.login = Some((link, number));
            self.move_preparations.timers.set(agent, now + LOGIN_TIMEOUT);
        }
        for (link, batch) in logins.drain() {
            split_into_batches(batch)
                .for_each(|batch| context.io.send(link, SessionFrame::Login(batch)));
        }
    }

    pub(super) fn handle_preparation_reply(&mut self, context: &mut Context, reply: LoginReply) {
        let (id, now) = (reply.agent, context.io.now.monotonic);
        match reply.verdict {
            Verdict::Available if self.keys[id].can_attach() && self.keys[id].may_start_move() => {
                let request = self.move_preparations.remove_move(id).expect("it awaited the reply");
                self.schedule_rotation(id, request, now);
            }
            Verdict::Available => {
                self.fail_move(context, id, "it is blocked, or has begun another change of its log")
            }
            Verdict::Refused(LoginRefusal::CreationRateLimit | LoginRefusal::RotationRateLimit) => {
                self.move_preparations.timers.set(id, now + LOGIN_RETRY_DELAY)
            }
            Verdict::Refused(refusal) => self.fail_move(context, id, &refusal.to_string()),
            _ => self.fail_move(context, id, "the new home hub did not store its log"),
        }
    }

    fn fail_move(&mut self, context: &mut Context, id: AgentId, reason: &str) {
        self.move_preparations.remove_move(id);
        let message = format!("agent {:?} did not move: {reason}", self.keys[id].name());
        let error = ApiError::new(ErrorCode::Unavailable, message);
        context.emit(Event::MoveFailed { agent: id, error });
    }
}
