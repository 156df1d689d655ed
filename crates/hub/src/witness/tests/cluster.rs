//! The operations that scripts perform. Hub 0 is the home hub of every agent.

use std::time::Duration;

use zoweave_protocol::federation::FederationFile;
use zoweave_protocol::key_log::{
    KeyEvent, KeyState, MergeOutcome, RotationKind, RotationReason, RotationSecret, Statement,
};
use zoweave_protocol::{
    AgentId, AgentRecord, AlertKind, Attachment, Epoch, ExpectedNotice, Federation, HubDescriptor,
    HubId, InvitationId, NoticeVerifier, ProcessId, SigningKey, Tip,
};
use zoweave_runtime::store::Snapshot;

use super::network::{Network, START_TIME};
use crate::witness::{AgentEntry, AgentStatus, LogSubmission, WitnessStatus};
use crate::{Event, HubConfig};

pub const ALL_HUBS: [usize; 6] = [0, 1, 2, 3, 4, 5];

/// Longer than any exchange takes, and shorter than every retry timer of the witness.
const SETTLE_TIME: Duration = Duration::from_millis(150);

#[derive(Clone)]
pub struct TestAgent {
    pub id: AgentId,
    pub log: Vec<KeyEvent>,
    name: String,
}

impl TestAgent {
    pub fn new(name: &str, home: HubId) -> Self {
        let inception = RotationSecret::from_bytes([1; 32]).build_inception(name, home);
        Self { id: inception.agent(), log: vec![inception], name: name.to_owned() }
    }

    pub fn last_event(&self) -> &KeyEvent {
        self.log.last().unwrap()
    }

    pub fn tip(&self) -> Tip {
        self.last_event().tip()
    }

    pub fn append_event(&mut self, kind: RotationKind) {
        let state = KeyState::from_verified_event(self.last_event());
        let statement = Statement { fence: 0, reason: RotationReason::Routine };
        let secret = RotationSecret::from_bytes([1; 32]);
        self.log.push(secret.build_rotation(&self.name, &state, kind, statement).unwrap());
    }
}

pub fn get_hub_key(index: usize) -> SigningKey {
    SigningKey::from_seed([index as u8; 32])
}

pub fn get_maintainer_key() -> SigningKey {
    SigningKey::from_seed([u8::MAX; 32])
}

pub fn describe_hub(index: usize) -> HubDescriptor {
    HubDescriptor {
        name: format!("hub{index}"),
        id: get_hub_key(index).public_key().into(),
        operator: format!("operator{index}"),
        address: format!("hub{index}.test:7400"),
        location: Default::default(),
    }
}

impl Network {
    /// Starts a new federation and waits until it is current.
    pub fn start_federation(hub_count: usize) -> Self {
        // Most tests count frames and bytes, to which the health checks' rounds would add.
        Self::start_with_config(hub_count, |config| {
            config.health_check_interval = Duration::from_hours(1)
        })
    }

    pub fn start_with_config(hub_count: usize, edit_config: fn(&mut HubConfig)) -> Self {
        let hubs = (0..hub_count).map(describe_hub).collect();
        let file = FederationFile::create_signed(hubs, &get_maintainer_key(), START_TIME);
        let federation = Federation::new(file).unwrap();
        let mut network = Self::new();
        for index in 0..hub_count {
            let mut config = HubConfig::new(get_hub_key(index), federation.clone());
            edit_config(&mut config);
            network.add_hub(config);
            network.start_hub(index);
        }
        network.run_until_settled();
        assert_eq!(network.get_home_status(), WitnessStatus::Current);
        network
    }

    /// Starts six hubs with one agent, and backs them all up.
    pub fn start_with_agent() -> (Self, TestAgent, Vec<Snapshot>) {
        let mut network = Self::start_federation(6);
        let agent = network.create_agents(1).remove(0);
        let backups = network.back_up_all();
        (network, agent, backups)
    }

    pub fn run_until_settled(&mut self) {
        self.run_for(SETTLE_TIME);
    }

    pub fn back_up_all(&self) -> Vec<Snapshot> {
        (0..self.hubs.len()).map(|hub| self.back_up_hub(hub)).collect()
    }

    pub fn create_agents(&mut self, count: usize) -> Vec<TestAgent> {
        let home = self.get_hub_id(0);
        let agents: Vec<_> =
            (0..count).map(|index| TestAgent::new(&format!("agent{index}"), home)).collect();
        for agent in &agents {
            self.show_events(0, &agent.log);
            self.log_in_agent(0, agent.id);
        }
        self.run_until_settled();
        agents
    }

    pub fn rotate_agent(&mut self, agent: &mut TestAgent) {
        self.rotate_agents(std::slice::from_mut(agent));
    }

    pub fn rotate_agents(&mut self, agents: &mut [TestAgent]) {
        for agent in agents {
            agent.append_event(RotationKind::Ordinary);
            self.show_events(0, std::slice::from_ref(agent.last_event()));
        }
        self.run_until_settled();
    }

    /// Rotates while cosigners 4 and 5 hear nothing, so that exactly hubs 0 to 3 store the event.
    pub fn rotate_with_minimal_quorum(&mut self, agent: &mut TestAgent) {
        self.hold_frames(|_, receiver, _| receiver >= 4);
        self.rotate_agent(agent);
        self.discard_held_frames();
        assert_eq!(self.get_notice_tip(0, agent.id), Some(agent.tip()));
    }

    pub fn show_events(&mut self, hub: usize, events: &[KeyEvent]) -> Option<MergeOutcome> {
        let may_create = events.iter().any(|event| event.home_hub() == self.get_hub_id(hub));
        let creating_group = may_create.then(|| self.get_hub_id(hub));
        let submission =
            LogSubmission { agent: events[0].agent(), events: events.to_vec(), creating_group };
        self.run_step(hub, |witness, context| {
            witness.merge_logs(context, vec![submission]).remove(0)
        })
    }

    pub fn log_in_agent(&mut self, hub: usize, agent: AgentId) -> Attachment {
        let counter = self.now.0;
        self.run_step(hub, |witness, context| {
            let KeyState { tip, move_count, .. } =
                witness.get_hosted_agent(context, context.hub_id, agent).unwrap().key_state;
            let attachment = Attachment {
                epoch: Epoch { move_count, view_number: 0, counter },
                process_id: ProcessId::MIN,
                sequence_number: tip.sequence_number,
                fence: 0,
                final_version: None,
                invitation: InvitationId::MIN,
            };
            witness.record_login(context, context.hub_id, agent, AgentRecord::from(attachment));
            attachment
        })
    }

    /// Returns the tip of the notice that `hub` serves, after a recipient's checks.
    pub fn get_notice_tip(&mut self, hub: usize, agent: AgentId) -> Option<Tip> {
        self.run_step(hub, |witness, context| {
            let notice = witness.get_notice(context, context.hub_id, agent)?;
            let expected = ExpectedNotice { agent, tip: notice.tip, home: context.hub_id };
            let (settings, now) = (&context.config.settings, context.io.now.wall);
            Some(
                NoticeVerifier::default()
                    .verify(&notice, expected, context.federation, settings, now)
                    .unwrap()
                    .tip,
            )
        })
    }

    /// Asks the home hub for a notice, as an unauthenticated client's lookup does, and returns its tip.
    pub fn request_notice_tip(&mut self, agent: AgentId) -> Option<Tip> {
        self.run_until_settled();
        self.run_step(0, |witness, context| witness.request_notice(context, context.hub_id, agent));
        self.run_until_settled();
        self.get_notice_tip(0, agent)
    }

    /// The sequence numbers of the notices that the home hub's process has signed, in order.
    pub fn list_signed_sequence_numbers(&self, agent: AgentId) -> Vec<u32> {
        let notices = self.hubs[0].events.iter().filter_map(|event| match event {
            Event::AgentWitnessed { notice, .. } => notice.as_ref(),
            _ => None,
        });
        notices
            .filter(|notice| notice.agent == agent)
            .map(|notice| notice.tip.sequence_number)
            .collect()
    }

    pub fn get_entry(&mut self, hub: usize, agent: AgentId) -> Option<AgentEntry> {
        self.run_step(hub, |witness, context| witness.get_agent(context, agent))
    }

    pub fn get_stored_tip(&mut self, hub: usize, agent: AgentId) -> Option<Tip> {
        self.get_entry(hub, agent).map(|entry| entry.key_state.tip)
    }

    pub fn get_home_status(&mut self) -> WitnessStatus {
        self.run_step(0, |witness, _| witness.status())
    }

    pub fn get_agent_status(&mut self, agent: AgentId) -> AgentStatus {
        self.run_step(0, |witness, context| {
            witness.get_agent_status(context, context.hub_id, agent)
        })
    }

    /// The agent of each stored alert of `kind`.
    pub fn list_alerts(&mut self, hub: usize, kind: AlertKind) -> Vec<Option<AgentId>> {
        let alerts = self
            .run_step(hub, |_, context| context.alerts.list_from(&context.io.store, 0, usize::MAX));
        let alerts = alerts.into_iter().map(|(_, alert)| alert);
        alerts.filter(|alert| alert.kind == kind).map(|alert| alert.agent).collect()
    }
}
