//! What a replica does until it is active: it joins, follows the stream, and asks for a term.

use std::time::Duration;

use zoweave_protocol::AlertKind;
use zoweave_protocol::register::{ChangeKind, MemberId, Register, RegisterChange};
use zoweave_protocol::wire::replica::PeerRole;
use zoweave_runtime::Io;
use zoweave_runtime::store::RestoreMark;
use zoweave_runtime::store::disk::FORMAT_VERSION;

use super::{Replica, Role};
use crate::Reply;
use crate::replication::active::Active;
use crate::replication::membership::Membership;
use crate::replication::receiver::Receiver;
use crate::replication::{StoreDisposal, election};

/// Follows a stream that this replica could not apply, so that a full disk causes no stream of copies.
const REJOIN_DELAY: Duration = Duration::from_secs(10);

impl Replica {
    pub(super) fn flush_inactive(&mut self, io: &mut Io<Reply>) {
        self.flush_receiver(io);
        let is_installing =
            matches!(&self.role, Role::Following(receiver) if receiver.is_installing_secrets());
        if self.is_stopping || is_installing {
            return;
        }
        // No standby joins before the mark is cleared, so a rollback has brought this one back.
        let has_other_member = |register: &Register| {
            register.members.iter().any(|member| member.key != self.get_own_key())
        };
        if self.is_founder && self.client.register().is_some_and(has_other_member) {
            self.clear_founder_mark();
            self.is_founder = false;
        }
        match self.get_current_register().cloned() {
            Some(register) if register.active == self.client.process() => {
                self.activate(io, &register)
            }
            register => {
                if let Some(register) = register {
                    self.join_active_replica(io, &register);
                }
                if self.may_request(io)
                    && let Some(change) = self.build_term_request(io)
                {
                    tracing::debug!(kind = ?change.kind, term = change.register.term, "requesting a term");
                    self.client.compare_and_set(change);
                }
            }
        }
    }

    /// A standby acknowledges until it learns of a grant, since its own request may be refused.
    fn flush_receiver(&mut self, io: &mut Io<Reply>) {
        let Role::Following(receiver) = &mut self.role else { return };
        if let Some(link) = receiver.link {
            if self.client.register().is_some_and(|register| {
                (register.term, register.revision) >= self.latest_known
                    && register.active != receiver.active
            }) {
                self.peers.close_link(io, link, "the sender of the stream is no longer active");
            }
            if !self.peers.has_link(link) {
                receiver.end_stream();
            }
        }
        match receiver.flush(io, &self.config.secrets) {
            Ok(false) => {}
            Ok(true) => self.reload_list(io),
            Err(error) => {
                tracing::error!(%error, "cannot apply the stream of the active replica");
                receiver
                    .link
                    .into_iter()
                    .for_each(|link| self.peers.close_link(io, link, "it failed"));
                receiver.end_stream();
                self.join_time = io.now.monotonic + REJOIN_DELAY;
            }
        }
    }

    /// Gives up the store only if the register and the active replica agree that nothing depends on it.
    fn join_active_replica(&mut self, io: &mut Io<Reply>, register: &Register) {
        let has_stream = matches!(&self.role, Role::Following(receiver) if receiver.link.is_some());
        let Some(peer) = self.peers.get_peer(register.active.key) else { return };
        let (Some(link), Some(status)) = (peer.inbound, peer.status) else { return };
        if has_stream
            || !matches!(status.role, PeerRole::Active { may_join: true, .. })
            || (status.term, status.store_format_version) != (register.term, FORMAT_VERSION)
            || register.get_member_id(self.get_own_key()).is_some()
            || self.promotion.is_some()
            || io.now.monotonic < self.join_time
        {
            return;
        }
        if io.store.is_unused() {
            tracing::info!(active = self.format_name(register.active.key), "joining as a standby");
            self.role = Role::Following(Receiver::join(io, link, register.active).into());
        } else if Membership::load(&io.store) == Some(Membership::Copying) {
            self.exit = Some(StoreDisposal::Delete);
        } else {
            self.exit = Some(StoreDisposal::SetAside);
        }
    }

    fn build_term_request(&self, io: &mut Io<Reply>) -> Option<RegisterChange> {
        let (process, now) = (self.client.process(), io.now.monotonic);
        let is_forced = match self.role {
            Role::Waiting { .. } => self.is_founder || self.promotion.is_some(),
            _ => self.promotion.is_some(),
        };
        if is_forced && self.has_read_register {
            let member_id = MemberId(io.generate_bytes());
            return Some(self.build_replacement(io, ChangeKind::Force, member_id));
        }
        let register = self.get_current_register()?;
        let listed_id = register.get_member_id(process.key)?;
        let kind = match &self.role {
            Role::Following(receiver) if receiver.member_id == listed_id => {
                let status = self.peers.get_peer(receiver.active.key).and_then(|peer| peer.status);
                let has_resigned = status.is_some_and(|status| {
                    matches!(status.role, PeerRole::Active { is_disk_stalled: true, .. })
                });
                (has_resigned || receiver.get_suspicion_time() <= now)
                    .then_some(ChangeKind::Takeover)?
            }
            &Role::Waiting { member_id, last_commit } if member_id == Some(listed_id) => {
                election::check_restart(register, &self.peers, process.key, last_commit).ok()?;
                ChangeKind::Restart
            }
            _ => return None,
        };
        Some(register.build_takeover(kind, process, listed_id))
    }

    fn activate(&mut self, io: &mut Io<Reply>, register: &Register) {
        let member_id = register.get_member_id(register.active.key);
        let Some(member_id) =
            member_id.filter(|_| Membership::load(&io.store) != Some(Membership::Copying))
        else {
            // The group has applied a canceled command after this replica began to join.
            self.exit = Some(StoreDisposal::Reuse);
            return;
        };
        let is_forced =
            !self.is_founder && Membership::load_trusted_id(&io.store) != Some(member_id);
        if is_forced {
            RestoreMark::set_all(&mut io.store);
        }
        let (config, term) = (self.node_config.clone(), register.term);
        let mut active = Active::start(io, config, &self.config, (term, member_id));
        let previous = self.previous_active.filter(|key| *key != self.get_own_key());
        if previous.is_some() || is_forced {
            let own = self.format_name(self.get_own_key());
            let previous = self.format_name(previous.unwrap_or(self.get_own_key()));
            let cause = if is_forced { ", on an operator's command" } else { "" };
            let detail =
                format!("replica {own} has taken over from {previous} in term {term}{cause}");
            active.node.raise_alert(io, AlertKind::Takeover, detail);
        }
        tracing::info!(term, "this replica is active");
        self.role = Role::Active(active.into());
        self.update_peers(io);
        if let Some(request) = self.promotion.take() {
            io.reply(request, self.build_replication_status().into());
        }
    }
}
