//! Divides what this hub may broadcast among groups and invitations, so that a flood of rotations
//! or forks displaces only its own.
//!
//! The hub publishes at most half of its quota, which is what its cosigners rely on. Each group has a
//! fixed pool within that half, because a dishonest home hub can invent invitations. Within a pool,
//! an account may publish while `used < 2 * free^2`, both as fractions of the pool. The first
//! flooder gets a half, the next a fifth, and `n` of them leave about `1 / 2n`. With a linear limit
//! they would leave `2^-n`. journal/limits.md has the alternatives.
//!
//! An invitation's agents share its accounts. So each pool has a **reserve** in the other half of the
//! quota, for the emergency rotations and the evidence that those accounts refuse. The same rule
//! divides it among owners, and one agent gets only a few rotations from it.

use serde::{Deserialize, Serialize};
use zoweave_protocol::bulletin::BulletinId;
use zoweave_protocol::collections::HashMap;
use zoweave_protocol::{AgentId, Evidence, HubId, InvitationId, KeyEvent, Timestamp, codec};
use zoweave_runtime::{Store, Table};

use super::archive::list_expired_ranges;
use super::quota::{BULLETIN_OVERHEAD_BYTES, Quota};
use crate::limits::Limit;
use crate::witness::Witness;
use crate::{Context, table_ids};

/// The hub's own group has the quota divided by this, and the other pools together as much again.
const OWN_POOL_DIVISOR: u64 = 4;
/// A reserve has the size of its pool divided by this.
const RESERVE_DIVISOR: u64 = 2;
/// Per agent and retention, at each member of its group.
const MAX_RESERVED_ROTATION_COUNT: u8 = 2;
/// A node can invent owner tags, and all accounts for evidence share one row.
const OWNER_BUCKET_COUNT: u16 = 4096;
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
    /// When this process first charged a rotation of each agent to a reserve, and how many.
    reserved_rotations: HashMap<AgentId, (Timestamp, u8)>,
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
    /// Emergency rotations beyond the invitation's share.
    ReservedRotations {
        owner_bucket: u16,
    },
    /// Evidence beyond the invitation's share.
    ReservedEvidence {
        owner_bucket: u16,
    },
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct PoolKey {
    home: Option<HubId>,
    quota: Quota,
    is_reserve: bool,
}

/// The bytes published within the retention.
#[derive(Default)]
struct Usage {
    accounts: HashMap<Account, u64>,
    pools: HashMap<PoolKey, u64>,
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
        let content = match event.is_urgent() {
            _ if is_contested => Content::ContestedRotations,
            true => Content::EmergencyRotations,
            false => Content::OrdinaryRotations,
        };
        let home = event.prior_home_hub();
        let mut account = Account::for_agent(context, witness, event.agent(), home, content);
        let byte_count = codec::compute_encoded_size(event) as u64;
        if !self.check_share(context, witness, account, byte_count) {
            account = self.find_reserve(context, witness, account, event.agent(), byte_count)?;
            let (_, rotation_count) =
                self.reserved_rotations.entry(event.agent()).or_insert((context.io.now.wall, 0));
            if *rotation_count == MAX_RESERVED_ROTATION_COUNT {
                return None;
            }
            *rotation_count += 1;
        }
        self.charge_bytes(context, account, byte_count);
        Some(account)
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
        let account = (self.check_share(context, witness, account, byte_count).then_some(account))
            .or_else(|| self.find_reserve(context, witness, account, evidence.agent(), byte_count));
        if let Some(account) = account {
            self.usage.add_bytes(account, byte_count);
            store_charges(
                &mut context.io.store,
                BulletinId::EVIDENCE_TIME,
                [(account, byte_count)],
            );
        }
        account.is_some()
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
        let ranges = list_expired_ranges(context);
        self.reserved_rotations
            .retain(|_, (time, _)| !ranges.iter().any(|range| range.contains(time)));
        let rows: Vec<_> = ranges
            .into_iter()
            .flat_map(|range| context.io.store.scan(&CHARGES, range, usize::MAX))
            .collect();
        for (time, charges) in rows {
            for (account, byte_count) in charges {
                self.usage.remove_bytes(account, byte_count);
            }
            context.io.store.delete(&CHARGES, &time);
        }
    }

    /// Returns the account in the reserve that admits what `refused` did not, if there is one.
    fn find_reserve(
        &self,
        context: &Context,
        witness: &Witness,
        refused: Account,
        agent: AgentId,
        byte_count: u64,
    ) -> Option<Account> {
        let entry = witness.get_hosted_agent(context, refused.pool?, agent)?;
        let [first, second, ..] = entry.record.registration?.owner_tag.0;
        let owner_bucket = u16::from_be_bytes([first, second]) % OWNER_BUCKET_COUNT;
        let content = match refused.content {
            Content::EmergencyRotations => Content::ReservedRotations { owner_bucket },
            Content::Evidence => Content::ReservedEvidence { owner_bucket },
            _ => return None,
        };
        let account = Account { content, ..refused };
        let pool_bytes = compute_pool_bytes(context, witness, account);
        self.usage.is_within_share(account, byte_count, pool_bytes).then_some(account)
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

    fn pool_key(self) -> PoolKey {
        let (quota, is_reserve) = match self.content {
            Content::Evidence => (Quota::Evidence, false),
            Content::ReservedEvidence { .. } => (Quota::Evidence, true),
            Content::ReservedRotations { .. } => (Quota::Rotations, true),
            _ => (Quota::Rotations, false),
        };
        PoolKey { home: self.pool, quota, is_reserve }
    }

    fn describe_refusal(self, context: &Context) -> String {
        let content = match self.content {
            Content::OrdinaryRotations => "ordinary rotations",
            Content::EmergencyRotations | Content::ReservedRotations { .. } => {
                "emergency rotations"
            }
            Content::Evidence | Content::ReservedEvidence { .. } => "evidence",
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
    let PoolKey { home, quota, is_reserve } = account.pool_key();
    let divisor = OWN_POOL_DIVISOR * if is_reserve { RESERVE_DIVISOR } else { 1 };
    let own_pool_bytes = quota.compute_bytes(context.config.rotation_quota_bytes) / divisor;
    if home == Some(context.hub_id) {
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
    use crate::config::ROTATION_QUOTA_BYTES;

    /// Lets `account_count` accounts of the hub's own group flood one after another, and returns
    /// how many rotations each publishes.
    fn count_flooded_rotations(account_count: u64) -> Vec<usize> {
        let secret = RotationSecret::from_bytes([1; 32]);
        let state = KeyState::from_verified_event(&secret.build_inception("agent", HubId::MIN));
        let statement = Statement { fence: 0, reason: zoweave_protocol::RotationReason::Routine };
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
