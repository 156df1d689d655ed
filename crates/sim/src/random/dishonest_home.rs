//! A home hub that tries to obtain a notice for a tip after one for a later tip.
//!
//! It has the key of hub 0 and an agent that the honest process of that hub has not heard of. It
//! shows each new event to one cosigner at a time, so that faults fall between the signatures.

use std::collections::BTreeSet;

use rand::RngExt;
use zoweave_protocol::key_log::RotationKind;
use zoweave_protocol::wire::GroupFrame;
use zoweave_protocol::wire::group::{AgentUpdate, GroupBody, GroupReply, GroupRequest, Proposal};
use zoweave_protocol::{Frame, KeyEvent, KeyState, RotationReason, RotationSecret, Statement};
use zoweave_runtime::LinkId;

use super::Driver;
use crate::{Observation, Simulation};

const HOME: usize = 0;
const AGENT_NAME: &str = "hidden";

pub(super) struct DishonestHome {
    secret: RotationSecret,
    log: Vec<KeyEvent>,
    /// The round for the log's tip, until it has enough cosignatures.
    latest_round: Option<Round>,
    /// A round for the tip before it.
    rollback_round: Option<Round>,
}

struct Round {
    proposal: Proposal,
    start_index: usize,
    /// Each cosigner that was asked, with the link of the request.
    requests: Vec<(usize, LinkId)>,
    signers: BTreeSet<usize>,
}

impl Driver {
    pub(super) fn propose_dishonestly(&mut self) {
        let simulation = &mut self.simulation;
        let home = self.dishonest_home.get_or_insert_with(|| DishonestHome::new(simulation));
        let cosigners = list_cosigners(simulation);
        if home.latest_round.is_none() && home.log.len() > 1 && self.rng.random_ratio(2, 3) {
            let round =
                home.rollback_round.insert(Round::new(simulation, &home.log[..home.log.len() - 1]));
            return cosigners
                .into_iter()
                .for_each(|cosigner| round.send_proposal(simulation, cosigner));
        }
        if home.latest_round.is_none() {
            home.extend_log();
        }
        let round = home.latest_round.get_or_insert_with(|| Round::new(simulation, &home.log));
        let remaining: Vec<_> =
            cosigners.iter().filter(|cosigner| !round.signers.contains(cosigner)).collect();
        round.send_proposal(simulation, *remaining[self.rng.random_range(..remaining.len())]);
    }
}

impl DishonestHome {
    fn new(simulation: &Simulation) -> Self {
        let secret = RotationSecret::from_bytes([0; 32]);
        let log = vec![secret.build_inception(AGENT_NAME, simulation.hub_id(HOME))];
        Self { secret, log, latest_round: None, rollback_round: None }
    }

    /// Reads the replies so far, and records each round that has become complete.
    pub fn count_cosignatures(&mut self, simulation: &mut Simulation) {
        for round in [&mut self.latest_round, &mut self.rollback_round] {
            if let Some(Round { proposal, start_index, .. }) =
                round.take_if(|round| round.read_replies(simulation))
            {
                let sequence_number = proposal.updates[0].tip.sequence_number;
                let observation =
                    Observation::CosignaturesCollected { hub: HOME, sequence_number, start_index };
                simulation.world.record_observation(observation);
            }
        }
    }

    fn extend_log(&mut self) {
        let state = KeyState::from_verified_event(&self.log[self.log.len() - 1]);
        let statement = Statement { fence: 0, reason: RotationReason::Routine };
        let event =
            self.secret.build_rotation(AGENT_NAME, &state, RotationKind::Ordinary, statement);
        self.log.push(event.expect("the secret controls the log"));
    }
}

impl Round {
    fn new(simulation: &Simulation, log: &[KeyEvent]) -> Self {
        let last = &log[log.len() - 1];
        let update =
            AgentUpdate { events: log.to_vec(), ..AgentUpdate::new(last.agent(), last.tip()) };
        Self {
            proposal: Proposal::new(simulation.wall_time(), [update].into()),
            start_index: simulation.history().records().len(),
            requests: Vec::new(),
            signers: BTreeSet::new(),
        }
    }

    fn send_proposal(&mut self, simulation: &mut Simulation, cosigner: usize) {
        let (home, federation_version) =
            (simulation.hub_id(HOME), simulation.federation().version());
        let link = simulation.connect(cosigner, Some(home.public_key()));
        let body = GroupRequest::Propose(self.proposal.clone()).into();
        simulation.send_frame(link, GroupFrame { home, federation_version, request_id: 0, body });
        self.requests.push((cosigner, link));
    }

    /// Returns whether `t` cosigners have signed.
    fn read_replies(&mut self, simulation: &mut Simulation) -> bool {
        for &(cosigner, link) in &self.requests {
            for frame in simulation.take_frames(link) {
                if let Frame::Group(GroupFrame { body: GroupBody::Reply(reply), .. }) = frame
                    && matches!(reply, GroupReply::Cosigned { signature, .. } if signature.covers(0))
                {
                    self.signers.insert(cosigner);
                }
            }
        }
        self.signers.len() > list_cosigners(simulation).len() / 2
    }
}

fn list_cosigners(simulation: &Simulation) -> Vec<usize> {
    let federation = simulation.federation();
    let group = federation.get_group(simulation.hub_id(HOME)).expect("each hub has a group");
    group.cosigners.iter().filter_map(|cosigner| federation.get_index(*cosigner)).collect()
}
