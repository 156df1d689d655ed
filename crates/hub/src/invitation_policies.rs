//! The revoked invitations and the limits per invitation, of each group that this hub belongs to.
//!
//! The home hub signs both as one policy, and the witness replicates the latest. A restored home hub
//! merges its cosigners' policies before it signs another, so a revocation is lost only with the
//! whole group.
//!
//! The home hub may be away, so `hub revoke` also gives the cosigners a **direct revocation**, which
//! it signs with that hub's key. They pass it to each other until the policy includes it.

use std::collections::BTreeSet;
use std::sync::Arc;

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::wire::access::AccessFrame;
use zoweave_protocol::wire::group::{InvitationPolicy, SignedPolicy};
use zoweave_protocol::{HubId, InvitationId, codec};
use zoweave_runtime::token_bucket::Rate;
use zoweave_runtime::{LinkId, Store, Table};

use crate::links::LinkRole;
use crate::{Context, Event, HubConfig, SessionLimits, table_ids};

/// This hub's revocations, besides those in its configuration.
const REVOKED_INVITATIONS: Table<[u8; 8], ()> = Table::new(table_ids::REVOKED_INVITATIONS);
const POLICIES: Table<HubId, Arc<SignedPolicy>> = Table::new(table_ids::INVITATION_POLICIES);
/// By home hub and invitation.
const DIRECT_REVOCATIONS: Table<(HubId, [u8; 8]), SignedPolicy> =
    Table::new(table_ids::DIRECT_REVOCATIONS);
/// Per group.
const MAX_DIRECT_REVOCATION_COUNT: usize = 4096;

pub(crate) struct InvitationPolicies {
    policies: HashMap<HubId, Arc<SignedPolicy>>,
    /// Includes every revocation of this hub's signed policy.
    own_revocations: BTreeSet<InvitationId>,
}

impl InvitationPolicies {
    pub fn load(store: &Store, config: &HubConfig) -> Self {
        let rows = store.scan(&REVOKED_INVITATIONS, .., usize::MAX);
        let mut own_revocations = config.revoked_invitations.clone();
        own_revocations.extend(rows.into_iter().map(|(id, ())| InvitationId(id)));
        let policies = store.scan(&POLICIES, .., usize::MAX).into_iter().collect();
        Self { policies, own_revocations }
    }
}

impl Context<'_> {
    pub(crate) fn is_invitation_revoked(&self, home: HubId, id: InvitationId) -> bool {
        match self.get_policy(home) {
            _ if home == self.hub_id => self.invitation_policies.own_revocations.contains(&id),
            Some(signed) if signed.policy.revoked.binary_search(&id).is_ok() => true,
            _ => self.io.store.contains(&DIRECT_REVOCATIONS, &(home, id.0)),
        }
    }

    pub(crate) fn list_own_revocations(&self) -> impl Iterator<Item = InvitationId> {
        self.invitation_policies.own_revocations.iter().copied()
    }

    pub(crate) fn handle_direct_revocation(
        &mut self,
        link: LinkId,
        home: HubId,
        revocation: SignedPolicy,
    ) {
        let is_revoked = self.merge_direct_revocation(home, revocation);
        match self.links.get_role(link) {
            // The two hubs may have different versions of the group.
            Some(LinkRole::InboundHub(_) | LinkRole::OutboundHub(_)) => {}
            _ if is_revoked => self.io.send(link, AccessFrame::InvitationRevoked),
            _ => self.reject_frame(link, "RevokeInvitation"),
        }
    }

    /// Gives `peer` the direct revocations of its groups, before it can take one of them over.
    pub(crate) fn send_direct_revocations(&mut self, peer: HubId, link: LinkId) {
        for ((home, _), revocation) in self.io.store.scan(&DIRECT_REVOCATIONS, .., usize::MAX) {
            if self.federation.get_group(home).is_some_and(|group| group.contains(peer)) {
                self.io.send(link, AccessFrame::RevokeInvitation { home, revocation });
            }
        }
    }

    /// Returns whether the invitation is revoked afterwards.
    fn merge_direct_revocation(&mut self, home: HubId, revocation: SignedPolicy) -> bool {
        let [id] = revocation.policy.revoked[..] else { return false };
        if self.is_invitation_revoked(home, id) {
            return true;
        }
        let federation = self.federation.clone();
        let Some(group) = federation.get_group(home).filter(|group| group.contains(self.hub_id))
        else {
            return false;
        };
        if !revocation.policy.limits.is_empty()
            || !revocation.verify(home)
            || self.io.store.scan_prefix(&DIRECT_REVOCATIONS, &home, usize::MAX).len()
                >= MAX_DIRECT_REVOCATION_COUNT
        {
            return false;
        }
        if home == self.hub_id {
            self.revoke_invitation(id);
            return true;
        }
        self.io.store.put(&DIRECT_REVOCATIONS, &(home, id.0), &revocation);
        self.emit(Event::InvitationRevoked { home, id });
        for (link, role) in self.links.list_links() {
            if let LinkRole::InboundHub(peer) | LinkRole::OutboundHub(peer) = role
                && group.cosigners.contains(&peer)
            {
                self.io.send(
                    link,
                    AccessFrame::RevokeInvitation { home, revocation: revocation.clone() },
                );
            }
        }
        true
    }

    /// Returns this hub's rate, or that of `home` if it is lower. Another hub cannot raise it.
    pub(crate) fn get_session_rate(&self, home: HubId, select: fn(SessionLimits) -> Rate) -> Rate {
        let own_rate = select(self.config.session_limits);
        let signed = self.get_policy(home).filter(|_| home != self.hub_id);
        let limits = signed.and_then(|signed| codec::decode(&signed.policy.limits).ok());
        let home_rate = limits.map_or(own_rate, select);
        Rate {
            tokens_per_second: own_rate.tokens_per_second.min(home_rate.tokens_per_second),
            burst_tokens: own_rate.burst_tokens.min(home_rate.burst_tokens),
        }
    }

    /// Revokes one of this hub's invitations.
    pub(crate) fn revoke_invitation(&mut self, id: InvitationId) {
        self.io.store.put(&REVOKED_INVITATIONS, &id.0, &());
        if self.invitation_policies.own_revocations.insert(id) {
            self.emit(Event::InvitationRevoked { home: self.hub_id, id });
        }
    }

    pub(crate) fn get_policy(&self, home: HubId) -> Option<&Arc<SignedPolicy>> {
        self.invitation_policies.policies.get(&home)
    }

    /// Merges a member's copy of the policy of `home`. The home hub takes the revocations even of an
    /// outranked one, which a process that lacked it may have replaced.
    pub(crate) fn merge_policy(&mut self, home: HubId, signed: &Arc<SignedPolicy>) {
        let is_later = self.get_policy(home).is_none_or(|stored| signed.rank() > stored.rank());
        let mut new_ids = signed.policy.revoked.clone();
        new_ids.retain(|id| {
            (is_later || home == self.hub_id) && !self.is_invitation_revoked(home, *id)
        });
        if (!is_later && new_ids.is_empty()) || !signed.verify(home) {
            return;
        }
        if is_later {
            self.io.store.put(&POLICIES, &home, signed);
            self.invitation_policies.policies.insert(home, signed.clone());
            for (key, _) in self.io.store.scan_prefix(&DIRECT_REVOCATIONS, &home, usize::MAX) {
                if signed.policy.revoked.binary_search(&InvitationId(key.1)).is_ok() {
                    self.io.store.delete(&DIRECT_REVOCATIONS, &key);
                }
            }
        }
        if home == self.hub_id {
            signed.policy.revoked.iter().for_each(|id| self.revoke_invitation(*id));
        } else {
            // Each event costs a scan of all links, and a dishonest hub can list millions of ids.
            let credentials = self.links.list_credentials();
            let mut connected_ids: BTreeSet<_> =
                credentials.filter_map(|(_, (hub, id))| id.filter(|_| hub == home)).collect();
            new_ids.retain(|id| connected_ids.remove(id));
            new_ids.into_iter().for_each(|id| self.emit(Event::InvitationRevoked { home, id }));
        }
    }

    /// Signs a new policy for this hub if the latest lacks a revocation or has other limits.
    pub(crate) fn update_own_policy(&mut self, start_number: u64) {
        let (revoked, limits) =
            (&self.invitation_policies.own_revocations, self.config.session_limits);
        let is_unchanged = self.get_policy(self.hub_id).is_some_and(|signed| {
            signed.policy.revoked.len() == revoked.len()
                && codec::decode(&signed.policy.limits) == Ok(limits)
        });
        if !is_unchanged {
            // After a loss of the whole group, a policy with a higher number can surface.
            let latest_number =
                self.get_policy(self.hub_id).map_or(0, |signed| signed.policy.start_number);
            let policy = InvitationPolicy {
                start_number: if latest_number > start_number {
                    latest_number + 1
                } else {
                    start_number
                },
                revoked: revoked.iter().copied().collect(),
                limits: codec::encode(&limits).into(),
            };
            self.merge_policy(self.hub_id, &Arc::new(SignedPolicy::sign(policy, &self.config.key)));
        }
    }
}
