//! Divides what this hub may broadcast among groups and invitations, so that a flood of rotations
//! or forks displaces only its own.
//!
//! The hub publishes at most half of its quota, which is what its cosigners rely on. Each group has a
//! fixed pool within that half, because a dishonest home hub can invent invitations. Within a pool,
//! an account may publish while `used < 2 * free^2`, both as fractions of the pool. The first
//! flooder gets a half, the next a fifth, and `n` of them leave about `1 / 2n`. With a linear limit
//! they would leave `2^-n`. journal/limits.md has the alternatives.

use serde::{Deserialize, Serialize};
use zoweave_protocol::bulletin::BulletinId;
use zoweave_protocol::collections::HashMap;
use zoweave_protocol::{
    AgentId, Evidence, HubId, InvitationId, KeyEvent, RotationReason, Timestamp, codec,
};
use zoweave_runtime::{Store, Table};

use super::archive::list_expired_ranges;
use super::quota::{BULLETIN_OVERHEAD_BYTES, Quota};
use crate::limits::Limit;
use crate::witness::Witness;
use crate::{Context, table_ids};

/// The hub's own group has the quota divided by this, and the other pools together as much again.
const OWN_POOL_DIVISOR: u64 = 4;
/// The usual number, so that a small federation can grow without shrinking the pools in use.
const MIN_COSIGNED_GROUP_COUNT: usize = 5;
/// Charges are saved once a minute, or once they exceed the quota divided by this. So an ordinary
/// rotation writes no row, and a crash forgets little.
const UNSAVED_DIVISOR: u64 = 1024;
/// How far one charge may exceed a share. The evidence for a long log is larger than a whole pool.
const MAX_EXCESS_BYTES: u64 = 4096;

/// By the time of saving. Those for evidence never expire, and share the row of the latest time.
const CHARGES: Table<Timestamp, Vec<(Account, u64)>> = Table::new(table_ids::BROADCAST_CHARGES);

#[derive(Default)]
pub(super) struct Shares {
    usage: Usage,
    unsaved_charges: HashMap<Account, u64>,
    unsaved_bytes: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Account {
    /// The home hub of the pool's group. `None` for agents that no group of this hub holds.
    pool: Option<HubId>,
    /// `None` for agents that have never been attached.
    invitation: Option<InvitationId>,
    content: Content,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
enum Content {
    OrdinaryRotations,
    /// They have their own account, which routine rotations cannot use up.
    EmergencyRotations,
    /// It has its own quota, and so its own pools.
    Evidence,
    /// Any hub can make a group publish these again, so they must not use up another account.
    ContestedRotations,
}

/// The bytes published within the retention.
#[derive(Default)]
struct Usage {
    accounts: HashMap<Account, u64>,
    pools: HashMap<(Option<HubId>, Quota), u64>,
}

impl Shares {
    pub fn load(context: &Context) -> Self {
        let mut shares = Self::default();
        let rows = context.io.store.scan(&CHARGES, .., usize::MAX);
        for (account, byte_count) in rows.into_iter().flat_map(|(_, charges)| charges) {
            shares.usage.add_bytes(account, byte_count);
        }
        shares
    }

    /// Charges `event` and returns its account, unless that has used its share.
    pub fn admit_event(
        &mut self,
        context: &mut Context,
        witness: &Witness,
        event: &KeyEvent,
        is_contested: bool,
    ) -> Option<Account> {
        let content = match event.claims_reason(RotationReason::Emergency) {
            _ if is_contested => Content::ContestedRotations,
            true => Content::EmergencyRotations,
            false => Content::OrdinaryRotations,
        };
        let home = event.prior_home_hub();
        let account = Account::for_agent(context, witness, event.agent(), home, content);
        let byte_count = codec::compute_encoded_size(event) as u64;
        self.check_share(context, witness, account, byte_count).then(|| {
            self.charge_bytes(context, account, byte_count);
            account
        })
    }

    /// Charges `evidence`, or returns false if its account has used its share. Anyone can fork an
    /// identity that no hub hosts, so `reporter` pays for an agent outside this hub's groups.
    pub fn admit_evidence(
        &mut self,
        context: &mut Context,
        witness: &Witness,
        evidence: &Evidence,
        reporter: Option<InvitationId>,
    ) -> bool {
        let mut account = Account::for_agent(
            context,
            witness,
            evidence.agent(),
            context.hub_id,
            Content::Evidence,
        );
        if account.pool.is_none() {
            account.invitation = reporter;
        }
        let byte_count = codec::compute_encoded_size(evidence) as u64 + BULLETIN_OVERHEAD_BYTES;
        let is_admitted = self.check_share(context, witness, account, byte_count);
        if is_admitted {
            self.usage.add_bytes(account, byte_count);
            store_charges(
                &mut context.io.store,
                BulletinId::EVIDENCE_TIME,
                [(account, byte_count)],
            );
        }
        is_admitted
    }

    pub fn charge_bytes(&mut self, context: &mut Context, account: Account, byte_count: u64) {
        self.usage.add_bytes(account, byte_count);
        *self.unsaved_charges.entry(account).or_default() += byte_count;
        self.unsaved_bytes += byte_count;
        if self.unsaved_bytes > context.config.rotation_quota_bytes / UNSAVED_DIVISOR {
            self.save_charges(context);
        }
    }

    pub fn save_charges(&mut self, context: &mut Context) {
        if std::mem::take(&mut self.unsaved_bytes) > 0 {
            store_charges(
                &mut context.io.store,
                context.io.now.wall,
                self.unsaved_charges.drain(..),
            );
        }
    }

    pub fn delete_expired(&mut self, context: &mut Context) {
        let ranges = list_expired_ranges(context).into_iter();
        let rows: Vec<_> =
            ranges.flat_map(|range| context.io.store.scan(&CHARGES, range, usize::MAX)).collect();
        for (time, charges) in rows {
            for (account, byte_count) in charges {
                self.usage.remove_bytes(account, byte_count);
            }
            context.io.store.delete(&CHARGES, &time);
        }
    }

    fn check_share(
        &self,
        context: &mut Context,
        witness: &Witness,
        account: Account,
        byte_count: u64,
    ) -> bool {
        let pool_bytes = compute_pool_bytes(context, witness, account);
        let is_within_share = self.usage.is_within_share(account, byte_count, pool_bytes);
        if !is_within_share {
            context.report_limit(Limit::BroadcastShare, account.describe_refusal(context));
        }
        is_within_share
    }
}

impl Account {
    fn for_agent(
        context: &Context,
        witness: &Witness,
        agent: AgentId,
        home: HubId,
        content: Content,
    ) -> Self {
        let (pool, invitation) = witness.find_invitation(context, agent, home).unzip();
        Self { pool, invitation: invitation.flatten(), content }
    }

    fn pool_key(self) -> (Option<HubId>, Quota) {
        let is_evidence = self.content == Content::Evidence;
        (self.pool, if is_evidence { Quota::Evidence } else { Quota::Rotations })
    }

    fn describe_refusal(self, context: &Context) -> String {
        let content = match self.content {
            Content::OrdinaryRotations => "ordinary rotations",
            Content::EmergencyRotations => "emergency rotations",
            Content::Evidence => "evidence",
            Content::ContestedRotations => "contested rotations",
        };
        let hub = context.federation.format_hub_name(self.pool.unwrap_or(context.hub_id));
        let party = match (self.invitation, self.pool) {
            (Some(invitation), _) => format!("invitation {invitation} of hub {hub}"),
            (None, Some(_)) => format!("never attached agents of hub {hub}"),
            (None, None) => "agents outside this hub's groups".to_owned(),
        };
        format!("not broadcasting further {content} for {party}")
    }
}

impl Usage {
    fn is_within_share(&self, account: Account, byte_count: u64, pool_bytes: u64) -> bool {
        let added_bytes = byte_count.saturating_sub(MAX_EXCESS_BYTES);
        let used_bytes = self.accounts.get(&account).unwrap_or(&0) + added_bytes;
        let pool_used_bytes = self.pools.get(&account.pool_key()).unwrap_or(&0) + added_bytes;
        let free_bytes = pool_bytes.saturating_sub(pool_used_bytes);
        u128::from(used_bytes) * u128::from(pool_bytes) < 2 * u128::from(free_bytes).pow(2)
    }

    fn add_bytes(&mut self, account: Account, byte_count: u64) {
        *self.accounts.entry(account).or_default() += byte_count;
        *self.pools.entry(account.pool_key()).or_default() += byte_count;
    }

    fn remove_bytes(&mut self, account: Account, byte_count: u64) {
        self.pools[&account.pool_key()] -= byte_count;
        self.accounts[&account] -= byte_count;
        if self.accounts[&account] == 0 {
            self.accounts.swap_remove(&account);
        }
    }
}

/// Adds `charges` to the row of `time`.
fn store_charges(
    store: &mut Store,
    time: Timestamp,
    charges: impl IntoIterator<Item = (Account, u64)>,
) {
    let mut totals = HashMap::<Account, u64>::default();
    for (account, byte_count) in store.get(&CHARGES, &time).into_iter().flatten().chain(charges) {
        *totals.entry(account).or_default() += byte_count;
    }
    store.put(&CHARGES, &time, &totals.into_iter().collect());
}

fn compute_pool_bytes(context: &Context, witness: &Witness, account: Account) -> u64 {
    let (pool, quota) = account.pool_key();
    let own_pool_bytes =
        quota.compute_bytes(context.config.rotation_quota_bytes) / OWN_POOL_DIVISOR;
    if pool == Some(context.hub_id) {
        return own_pool_bytes;
    }
    own_pool_bytes / (witness.count_cosigned_groups().max(MIN_COSIGNED_GROUP_COUNT) as u64 + 1)
}

#[cfg(test)]
mod tests {
    use zoweave_protocol::bulletin::MAX_BULLETIN_EVENT_COUNT;
    use zoweave_protocol::key_log::RotationKind;
    use zoweave_protocol::{KeyState, RotationSecret, Statement};

    use super::*;
    use crate::broadcast::quota::ROTATION_QUOTA_BYTES;

    /// Lets `account_count` accounts of the hub's own group flood one after another, and returns
    /// how many rotations each publishes.
    fn count_flooded_rotations(account_count: u64) -> Vec<usize> {
        let secret = RotationSecret::from_bytes([1; 32]);
        let state = KeyState::from_verified_event(&secret.build_inception("agent", HubId::MIN));
        let statement = Statement { fence: 0, reason: RotationReason::Routine };
        let event = secret.build_rotation("agent", &state, RotationKind::Ordinary, statement);
        let event_bytes = codec::compute_encoded_size(&event.unwrap()) as u64
            + BULLETIN_OVERHEAD_BYTES / MAX_BULLETIN_EVENT_COUNT as u64;
        let mut usage = Usage::default();
        let flood_pool = |index: u64| {
            let invitation = Some(InvitationId(index.to_be_bytes()));
            let account =
                Account { pool: Some(HubId::MIN), invitation, content: Content::OrdinaryRotations };
            let mut rotation_count = 0;
            while usage.is_within_share(
                account,
                event_bytes,
                ROTATION_QUOTA_BYTES / OWN_POOL_DIVISOR,
            ) {
                usage.add_bytes(account, event_bytes);
                rotation_count += 1;
            }
            rotation_count
        };
        (0..account_count).map(flood_pool).collect()
    }

    #[test]
    fn default_quota_admits_mass_rotations_and_outlasts_a_thousand_flooders() {
        let counts = count_flooded_rotations(1001);
        for (flooder_count, min_count) in [(0, 300_000), (1, 100_000), (100, 30), (1000, 1)] {
            let count = counts[flooder_count];
            assert!(count >= min_count, "{count} rotations after {flooder_count} flooders");
        }
    }
}
