//! Decides what this hub itself broadcasts.
//!
//! The home hub publishes a rotation as soon as it has verified it. Each cosigner waits for its
//! turn and publishes the rotation only if no bulletin covers it by then. So one copy travels in
//! the usual case, and a dead or dishonest home hub delays a revocation by under two seconds.
//! The obligation is stored in the commit that stores the event, and so survives a crash.
//!
//! A rotation that goes to an [aggregator](super::aggregation) keeps its row and a timer until a bulletin covers it.

use std::time::Duration;

use zoweave_protocol::bulletin::{Bulletin, BulletinContent, BulletinId, MAX_BULLETIN_EVENT_COUNT};
use zoweave_protocol::collections::{HashMap, HashSet};
use zoweave_protocol::wire::broadcast::MAX_LATER_EVENT_SPAN;
use zoweave_protocol::{AgentId, HubId, Instant, KeyEvent};
use zoweave_runtime::scheduling::{Cost, Job};
use zoweave_runtime::token_bucket::{Rate, TokenBucket};
use zoweave_runtime::{Table, Timers};

use super::quota::BULLETIN_OVERHEAD_BYTES;
use super::{Broadcast, Route};
use crate::event::LogSource;
use crate::witness::Witness;
use crate::{Context, table_ids};

/// The least time between two bulletins, for a rotation that is not routine. The first one after a
/// pause goes out at once.
const URGENT_INTERVAL: Duration = Duration::from_millis(10);
/// In bulletins. A steady stream of rotations thus shares bulletins, although each alone is urgent.
const URGENT_RATE: Rate = Rate { tokens_per_second: 10, burst_tokens: 10 };
/// The least time for routine rotations. Each bulletin costs every hub a signature check and a disk sync.
const ROUTINE_INTERVAL: Duration = Duration::from_millis(250);
/// How long the first cosigner waits for a connected home hub's bulletin.
const HOME_TIMEOUT: Duration = Duration::from_millis(500);
/// A home hub needs longer for a burst, and every hub would pay for the cosigners' copies of it.
const HOME_TIMEOUT_PER_ROTATION: Duration = Duration::from_millis(8);
const MAX_HOME_TIMEOUT: Duration = Duration::from_millis(1500);
/// How much longer each further cosigner waits.
const COSIGNER_TIMEOUT: Duration = Duration::from_millis(200);
/// How long a hub waits for an aggregator's bulletin: the way there, its batch, and the tree.
const AGGREGATOR_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) const PUBLISHING: Job = Job("unpublished rotations");
const RECHECKING: Job = Job("displaceable bulletins");

const UNPUBLISHED: Table<(AgentId, u32), KeyEvent> = Table::new(table_ids::UNPUBLISHED_ROTATIONS);

pub(super) struct Publisher {
    timers: Timers<(AgentId, u32)>,
    /// The rotations of this step, whose timers depend on their number.
    new_rotations: Vec<KeyEvent>,
    /// Due rotations that wait until the hub is synchronized.
    held_rotations: HashSet<(AgentId, u32)>,
    /// The rotations that are scheduled only because another version has appeared.
    contested_rotations: HashSet<(AgentId, u32)>,
    /// The aggregator of each rotation that awaits its bulletin.
    submitted_rotations: HashMap<(AgentId, u32), HubId>,
    /// The bulletins that await [`Broadcast::recheck_displaceable_bulletins`].
    pub displaceable_ids: Vec<BulletinId>,
    last_published_at: Option<Instant>,
    urgent_bucket: TokenBucket,
}

impl Publisher {
    pub fn start(context: &Context) -> Self {
        let mut publisher = Self {
            timers: Timers::new(),
            new_rotations: Vec::new(),
            held_rotations: HashSet::default(),
            contested_rotations: HashSet::default(),
            submitted_rotations: HashMap::default(),
            displaceable_ids: Vec::new(),
            last_published_at: None,
            urgent_bucket: TokenBucket::default(),
        };
        for (key, _) in context.io.store.scan(&UNPUBLISHED, .., usize::MAX) {
            publisher.timers.set(key, context.io.now.monotonic + HOME_TIMEOUT);
        }
        publisher
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        if self.new_rotations.is_empty() { self.timers.next() } else { Some(Instant::default()) }
    }

    /// Stops waiting for the bulletins of `aggregator`.
    pub fn expire_submissions(&mut self, aggregator: HubId, now: Instant) {
        for (&key, _) in self.submitted_rotations.iter().filter(|(_, hub)| **hub == aggregator) {
            self.timers.set(key, now);
        }
    }

    /// Ends the obligation to publish the rotation `key`.
    fn remove_rotation(&mut self, context: &mut Context, key: (AgentId, u32)) {
        self.timers.cancel(&key);
        self.contested_rotations.swap_remove(&key);
        self.submitted_rotations.swap_remove(&key);
        context.io.store.delete(&UNPUBLISHED, &key);
    }

    fn start_timers(&mut self, context: &Context) {
        let rotation_count = (self.timers.len() + self.new_rotations.len()) as u32;
        let home_timeout =
            (HOME_TIMEOUT + HOME_TIMEOUT_PER_ROTATION * rotation_count).min(MAX_HOME_TIMEOUT);
        for event in std::mem::take(&mut self.new_rotations) {
            let due_at = self.compute_due_time(context, &event, home_timeout);
            self.timers.set_if_earlier(get_key(&event), due_at);
            // A routine rotation precedes each revocation, and nodes need both.
            let prior_key = (event.agent(), event.sequence_number() - 1);
            if event.revocation().is_some() && self.timers.contains(&prior_key) {
                self.timers.set_if_earlier(prior_key, due_at);
            }
        }
    }

    fn compute_due_time(
        &self,
        context: &Context,
        event: &KeyEvent,
        home_timeout: Duration,
    ) -> Instant {
        let now = context.io.now.monotonic;
        let home = event.prior_home_hub();
        if [home, context.get_primary(home)].contains(&context.hub_id) {
            let is_routine = event.is_routine();
            let interval = if is_routine { ROUTINE_INTERVAL } else { URGENT_INTERVAL };
            let earliest_time = now.max(self.urgent_bucket.compute_debt_end(URGENT_RATE));
            return self.last_published_at.map_or(now, |time| earliest_time.max(time + interval));
        }
        let cosigners =
            context.federation.get_group(home).into_iter().flat_map(|group| &group.cosigners);
        let rank = cosigners.take_while(|&&hub| hub != context.hub_id).count();
        let is_home_connected = context.links.get_outbound_link(home).is_some();
        now + home_timeout * u32::from(is_home_connected) + COSIGNER_TIMEOUT * rank as u32
    }
}

impl Broadcast {
    /// Has `event`, which the caller has verified, published unless another hub does so in time.
    /// Returns false if one has already.
    pub(crate) fn schedule_rotation(&mut self, context: &mut Context, event: &KeyEvent) -> bool {
        let (key, event) = (get_key(event), event.without_receipt());
        let is_needed = event.sequence_number() > 0 && !self.archive.is_covered(context, &event);
        if is_needed {
            self.publisher.contested_rotations.swap_remove(&key);
            context.io.store.put(&UNPUBLISHED, &key, &event);
            self.publisher.new_rotations.push(event);
        }
        is_needed
    }

    /// Returns true if this hub has verified `event`, and was waiting for a bulletin such as `id`.
    pub(super) fn cancel_publication(
        &mut self,
        context: &mut Context,
        event: &KeyEvent,
        id: BulletinId,
    ) -> bool {
        let key = get_key(event);
        let is_covered = self.publisher.timers.contains(&key)
            && context.io.store.get(&UNPUBLISHED, &key).as_ref() == Some(event)
            && self.archive.is_covered_by(context, event, id);
        if is_covered {
            self.publisher.remove_rotation(context, key);
        }
        is_covered
    }

    /// Publishes the rotations that await `aggregator` at once, and submits no more to it for a while.
    pub(super) fn abandon_aggregator(&mut self, context: &Context, aggregator: HubId) {
        self.publisher.expire_submissions(aggregator, context.io.now.monotonic);
        self.submitter.avoid_hub(aggregator, context.io.now.monotonic);
    }

    pub(super) fn handle_log_extended(
        &mut self,
        context: &mut Context,
        witness: &Witness,
        home: HubId,
        events: &[KeyEvent],
        source: LogSource,
    ) {
        // Rotations arrive one by one. A longer run is the history of an agent that has moved.
        let recent_events = &events[events.len().saturating_sub(MAX_LATER_EVENT_SPAN as usize)..];
        if source != LogSource::CatchUp || witness.is_current_in(home) {
            return recent_events
                .iter()
                .for_each(|event| _ = self.schedule_rotation(context, event));
        }
        // A hub with an empty disk learns every log, and must not use up its shares on their history.
        let recovered_events = match events {
            [first, ..] if first.sequence_number() > 0 => recent_events,
            [_, .., tip] if !tip.is_routine() => std::slice::from_ref(tip),
            _ => &[],
        };
        recovered_events.iter().for_each(|event| self.hold_recovered_rotation(context, event));
    }

    /// Another member has published `event`, but restores may have erased that bulletin. It is
    /// published again if the neighbors do not supply one.
    fn hold_recovered_rotation(&mut self, context: &mut Context, event: &KeyEvent) {
        if !self.archive.has_event(event.agent(), event.tip()) {
            let key = get_key(event);
            context.io.store.put(&UNPUBLISHED, &key, &event.without_receipt());
            self.publisher.held_rotations.insert(key);
        }
    }

    /// Checks again that the verified event at the sequence number of `contested` is covered.
    pub(super) fn schedule_contested_rotation(
        &mut self,
        context: &mut Context,
        witness: &Witness,
        contested: &KeyEvent,
    ) {
        let max_count = MAX_LATER_EVENT_SPAN as usize;
        let key @ (agent, sequence_number) = (contested.agent(), contested.sequence_number());
        let events = witness.read_log(context, agent, sequence_number, max_count + 1);
        if let Some(event) = events.first().filter(|_| events.len() <= max_count)
            && !context.io.store.contains(&UNPUBLISHED, &key)
            && self.schedule_rotation(context, event)
        {
            self.publisher.contested_rotations.insert(key);
        }
    }

    /// Publishes its groups' rotations again if another hub's flood can displace their bulletins. The
    /// flood reaches this hub too, unless it expires at once, and then it displaces nothing for long.
    pub(super) fn recheck_displaceable_bulletins(
        &mut self,
        context: &mut Context,
        witness: &Witness,
    ) {
        let cost = Cost::of_rows(MAX_BULLETIN_EVENT_COUNT);
        while let Some(id) = (self.publisher.displaceable_ids)
            .pop_if(|_| context.io.budget.try_charge(RECHECKING, cost))
        {
            if let Some(bulletin) = self.archive.get_bulletin(&context.io.store, id)
                && let Ok((_, BulletinContent::Rotations(events))) = bulletin.decode_content()
            {
                for event in events {
                    // An honest home hub's mass rotation must not be published twice.
                    let home = event.prior_home_hub();
                    if home != bulletin.origin && context.is_member_of(home) {
                        self.schedule_contested_rotation(context, witness, &event);
                    }
                }
            }
        }
    }

    pub(super) fn publish_due_bulletins(&mut self, context: &mut Context, witness: &Witness) {
        self.publisher.start_timers(context);
        let mut events = Vec::new();
        if self.is_synchronized() && !self.publisher.held_rotations.is_empty() {
            for key in std::mem::take(&mut self.publisher.held_rotations) {
                events.extend(self.read_due_rotation(context, key));
            }
        }
        while let Some(key) = self.publisher.timers.pop_due_within_budget(context.io, PUBLISHING, 4)
        {
            events.extend(self.read_due_rotation(context, key));
        }
        if events.is_empty() {
            return;
        }
        let now = context.io.now.monotonic;
        self.publisher.last_published_at = Some(now);
        // Rotations of other groups ignore the bucket, and must not add to its debt.
        self.publisher.urgent_bucket.try_take(URGENT_RATE, now + URGENT_INTERVAL, 1);
        events.sort_by_key(KeyEvent::sequence_number);
        // An aggregator gets a rotation only once, and none that has another version.
        let is_new = events.iter().all(|event| {
            !self.publisher.submitted_rotations.contains_key(&get_key(event))
                && !self.archive.has_any_version(event)
        });
        match is_new.then(|| self.submit_rotations(context, &events)).flatten() {
            Some(aggregator) => events.iter().map(get_key).for_each(|key| {
                self.publisher.submitted_rotations.insert(key, aggregator);
                self.publisher.timers.set(key, now + AGGREGATOR_TIMEOUT);
            }),
            None => self.publish_rotations(context, witness, events),
        }
    }

    /// An event beyond its account's share is left to the other members of the group.
    fn publish_rotations(
        &mut self,
        context: &mut Context,
        witness: &Witness,
        events: Vec<KeyEvent>,
    ) {
        let mut admitted_events = Vec::new();
        for event in events {
            let key = get_key(&event);
            if let Some(&aggregator) = self.publisher.submitted_rotations.get(&key) {
                self.submitter.avoid_hub(aggregator, context.io.now.monotonic);
            }
            let is_contested = self.publisher.contested_rotations.contains(&key);
            self.publisher.remove_rotation(context, key);
            let account = self.shares.admit_event(context, witness, &event, is_contested);
            admitted_events.extend(account.map(|account| (account, event)));
        }
        for chunk in admitted_events.chunks(MAX_BULLETIN_EVENT_COUNT) {
            self.shares.charge_bytes(context, chunk[0].0, BULLETIN_OVERHEAD_BYTES);
            let events = chunk.iter().map(|(_, event)| event.clone()).collect();
            self.publish_content(context, BulletinContent::Rotations(events));
        }
    }

    /// Returns the event if it is to be published now.
    fn read_due_rotation(
        &mut self,
        context: &mut Context,
        key: (AgentId, u32),
    ) -> Option<KeyEvent> {
        self.publisher.timers.cancel(&key);
        let event = context.io.store.get(&UNPUBLISHED, &key)?;
        if self.archive.is_covered(context, &event) {
            self.publisher.remove_rotation(context, key);
            return None;
        }
        // After a restore, nodes repeat rotations that this hub's previous process has published.
        if !self.is_synchronized() && event.is_routine() {
            self.publisher.held_rotations.insert(key);
            return None;
        }
        Some(event)
    }

    /// Returns the bulletin's id, unless the archive refuses it.
    pub(super) fn publish_content(
        &mut self,
        context: &mut Context,
        content: BulletinContent,
    ) -> Option<BulletinId> {
        let bulletin = Bulletin::sign(&content, context.io.now.wall, &context.config.key);
        let id = bulletin.compute_id(&content);
        let is_urgent = !matches!(&content, BulletinContent::Rotations(events)
            if events.iter().all(KeyEvent::is_routine));
        self.store_bulletin(context, Route::Origin { is_urgent }, id, &bulletin, &content)
            .then_some(id)
    }
}

fn get_key(event: &KeyEvent) -> (AgentId, u32) {
    (event.agent(), event.sequence_number())
}
