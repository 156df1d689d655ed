//! The commands that a replica answers itself, in any role.

use zoweave_client::types::{ApiError, ErrorCode, ReplicaInfo, ReplicaRole, ReplicationStatus};
use zoweave_protocol::PublicKey;
use zoweave_protocol::register::{Register, RegisterRefusal};
use zoweave_protocol::wire::replica::PeerRole;
use zoweave_runtime::store::disk::FORMAT_VERSION;
use zoweave_runtime::{Input, Io, RequestId};

use super::{Replica, Role};
use crate::command::ReplicaCommand;
use crate::replication::active::has_same_replicas;
use crate::replication::election::{self, RestartObstacle};
use crate::replication::membership::Membership;
use crate::replication::{ListedReplica, build_not_active_error};
use crate::{Command, Reply};

impl Replica {
    /// Returns `input` unless it is a command, or a request to stop, that ends here.
    pub(super) fn handle_own_input(
        &mut self,
        io: &mut Io<Reply>,
        input: Input<Command>,
    ) -> Option<Input<Command>> {
        let is_active = matches!(self.role, Role::Active(_));
        match &input {
            &Input::Command { request, ref command } => match command.strip_token() {
                &Command::Replica(command) => self.handle_command(io, request, command),
                _ if !is_active => io.reply_early(request, build_not_active_error().into()),
                _ => return Some(input),
            },
            &Input::CommandCancelled { request } if self.promotion == Some(request) => {
                self.promotion = None;
                self.client.read_register();
            }
            &Input::CommandCancelled { request } => {
                if let Role::Active(active) = &mut self.role {
                    active.read_requests.retain(|other| *other != request);
                }
                return Some(input);
            }
            Input::Stop => {
                self.is_stopping = true;
                return Some(input);
            }
            _ => return Some(input),
        }
        None
    }

    /// Answers the reload requests whose secrets are sent, once the register has the list.
    pub(super) fn answer_reloads(&mut self, io: &mut Io<Reply>) {
        if matches!(&self.role, Role::Active(active) if !active.read_requests.is_empty())
            && self
                .client
                .register()
                .is_some_and(|register| has_same_replicas(register, &self.list))
            && let status = self.build_replication_status()
            && let Role::Active(active) = &mut self.role
        {
            for request in active.read_requests.drain(..) {
                io.reply(request, status.clone().into());
            }
        }
    }

    pub(super) fn refuse_promotion(&mut self, io: &mut Io<Reply>, refusal: RegisterRefusal) {
        if let Some(request) = self.promotion.take_if(|_| refusal != RegisterRefusal::Conflict) {
            let message = format!("the hub refused the takeover: {}", self.format_refusal(refusal));
            io.reply_early(request, ApiError::new(ErrorCode::InvalidState, message).into());
        }
    }

    pub(super) fn build_replication_status(&self) -> ReplicationStatus {
        let own_key = self.get_own_key();
        let role = convert_role(self.build_status(own_key, self.last_step_at).role);
        let describe_replica = |replica: &ListedReplica| {
            let peer = self.peers.get_peer(replica.key);
            let peer_role =
                peer.and_then(|peer| peer.status).map(|status| convert_role(status.role));
            let register = self.client.register();
            ReplicaInfo {
                name: replica.name.clone(),
                address: replica.address.clone(),
                role: if replica.key == own_key { Some(role) } else { peer_role },
                is_synchronized: register
                    .is_some_and(|register| register.get_member_id(replica.key).is_some()),
                link_error: peer.and_then(|peer| peer.dial_error.clone()),
            }
        };
        ReplicationStatus {
            name: self.list.get_replica(own_key).map(|replica| replica.name.clone()),
            role,
            term: self.get_state().term,
            wait_reason: self.explain_wait(),
            replicas: self.list.replicas.iter().map(describe_replica).collect(),
        }
    }

    pub(super) fn format_name(&self, key: PublicKey) -> String {
        self.list
            .get_replica(key)
            .map_or_else(|| key.to_string(), |replica| replica.name.to_string())
    }

    pub(super) fn list_member_names(&self, register: &Register) -> Vec<String> {
        register.members.iter().map(|member| self.format_name(member.key)).collect()
    }

    fn handle_command(&mut self, io: &mut Io<Reply>, request: RequestId, command: ReplicaCommand) {
        let refuse = |message: &str| ApiError::new(ErrorCode::InvalidState, message).into();
        let reply = match (command, &mut self.role) {
            (ReplicaCommand::GetStatus, _) => self.build_replication_status().into(),
            (ReplicaCommand::Reload, Role::Active(active)) => {
                return active.unread_requests.push(request);
            }
            (ReplicaCommand::Reload, _) => build_not_active_error().into(),
            (ReplicaCommand::Promote, Role::Active(_)) => {
                election::build_already_active_error().into()
            }
            (ReplicaCommand::Promote, _)
                if io.store.is_unused()
                    || Membership::load(&io.store) == Some(Membership::Copying) =>
            {
                refuse(INCOMPLETE_STORE)
            }
            (ReplicaCommand::Promote, _)
                if let last_commit = Membership::load_last_commit(&io.store)
                    && let Some(key) = election::find_later_store(&self.peers, last_commit) =>
            {
                let name = self.format_name(key);
                refuse(&format!(
                    "replica {name} has later commits; promote that one, or stop it to discard them"
                ))
            }
            (ReplicaCommand::Promote, _) if self.promotion.is_some() => {
                refuse("an earlier command to take over is still waiting for the hub")
            }
            (ReplicaCommand::Promote, _) => return self.promotion = Some(request),
        };
        io.reply_early(request, reply);
    }

    fn format_refusal(&self, refusal: RegisterRefusal) -> String {
        match refusal {
            RegisterRefusal::ReplicaRunning(key) => {
                format!("replica {} is running", self.format_name(key))
            }
            refusal => refusal.to_string(),
        }
    }

    /// Says why this replica neither serves nor follows, or cannot change the set.
    fn explain_wait(&self) -> Option<String> {
        let refusal = self.last_refusal.filter(|refusal| *refusal != RegisterRefusal::Conflict);
        let refusal =
            refusal.map(|refusal| format!("the hub refuses: {}", self.format_refusal(refusal)));
        match &self.role {
            Role::Following(receiver) if receiver.link.is_some() => return None,
            Role::Active(_)
                if self.is_register_lost
                    && let Some(key) = self.find_possible_successor() =>
            {
                return Some(format!(
                    "the hub has lost its record of the replicas, and replica {} may have taken \
                     over before that, so start it; {PROMOTION_HINT}",
                    self.format_name(key)
                ));
            }
            Role::Active(_) => return refusal,
            _ if !self.has_read_register => {
                let cause = self.client.last_error().unwrap_or("it has not answered");
                return Some(format!("it needs its hub: {cause}"));
            }
            _ if self.is_founder => return refusal,
            _ if self.seal.is_some() => {
                return Some("the record of the replicas is moving to another hub".to_owned());
            }
            _ => {}
        }
        let Some(register) = self.get_current_register() else {
            return Some(format!(
                "the hub has no current record of the replicas; {PROMOTION_HINT}"
            ));
        };
        let (own_key, active) = (self.get_own_key(), self.format_name(register.active.key));
        if !register.replicas.contains(&own_key) {
            return Some(
                "this replica was removed, or the active one has yet to list it".to_owned(),
            );
        }
        let status = self.peers.get_peer(register.active.key).and_then(|peer| peer.status);
        let reason = match (&self.role, status) {
            (_, Some(status)) if status.store_format_version != FORMAT_VERSION => format!(
                "replica {active} has store format {}, and this one has {FORMAT_VERSION}",
                status.store_format_version
            ),
            (_, Some(status)) if matches!(status.role, PeerRole::Active { .. }) => {
                format!("replica {active} has yet to admit it")
            }
            (&Role::Waiting { member_id: Some(member_id), last_commit }, _)
                if register.get_member_id(own_key) == Some(member_id) =>
            {
                match election::check_restart(register, &self.peers, own_key, last_commit) {
                    Ok(()) => return refusal,
                    Err(RestartObstacle::BetterMember(key)) => {
                        format!("replica {} is to take over", self.format_name(key))
                    }
                    Err(RestartObstacle::AbsentMember(key)) => format!(
                        "replica {} may have later commits, so start it; {PROMOTION_HINT}",
                        self.format_name(key)
                    ),
                }
            }
            (Role::Following(receiver), _)
                if register.get_member_id(own_key) == Some(receiver.member_id) =>
            {
                return refusal
                    .or_else(|| Some("it is asking its hub for the next term".to_owned()));
            }
            _ => format!(
                "its store is not current, and the latest commits are at {}; {PROMOTION_HINT}",
                self.list_member_names(register).join(", ")
            ),
        };
        Some(reason)
    }
}

const PROMOTION_HINT: &str =
    "if no replica with them can return, see docs/runbooks/replicas.md#no-replica-takes-over";
const INCOMPLETE_STORE: &str = "this replica has no whole copy of the store; promote another, or stop \
                                it, restore data/replaced or a backup with `zoweave node restore`, and \
                                start it again";

fn convert_role(role: PeerRole) -> ReplicaRole {
    match role {
        PeerRole::Waiting { .. } => ReplicaRole::Waiting,
        PeerRole::Joining => ReplicaRole::Joining,
        PeerRole::Standby => ReplicaRole::Standby,
        PeerRole::Active { .. } => ReplicaRole::Active,
    }
}
