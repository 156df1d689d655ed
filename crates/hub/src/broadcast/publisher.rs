//! Decides what this hub itself broadcasts.
//!
//! The home hub publishes a rotation as soon as it has verified it. Each cosigner waits for its
//! turn and publishes the rotation only if no bulletin covers it by then. So one copy travels in
//! the usual case, and a dead or dishonest home hub delays a revocation by under two seconds.
//! The obligation is stored in the commit that stores the event, and so survives a crash.

use std::time::Duration;

use zoweave_protocol::bulletin::{Bulletin, BulletinContent, BulletinId, MAX_BULLETIN_EVENT_COUNT};
use zoweave_protocol::collections::HashSet;
use zoweave_protocol::wire::broadcast::MAX_LATER_EVENT_SPAN;
use zoweave_protocol::{AgentId, HubId, Instant, KeyEvent, RotationReason};
use zoweave_runtime::scheduling::Job;
use zoweave_runtime::{Table, Timers};

use super::quota::BULLETIN_OVERHEAD_BYTES;
use super::shares::Account;
use super::{Broadcast, Route};
use crate::witness::{LogSource, Witness};
use crate::{Context, table_ids};

/// The least time between two bulletins, for a rotation that is not routine. The first one after a
/// pause goes out at once.
const URGENT_INTERVAL: Duration = Duration::from_millis(10);
/// The same for routine rotations. Each bulletin costs every hub a signature check and a disk sync.
const ROUTINE_INTERVAL: Duration = Duration::from_millis(250);
/// How long the first cosigner waits for a connected home hub's bulletin.
const HOME_TIMEOUT: Duration = Duration::from_millis(500);
/// A home hub needs longer for a burst, and every hub would pay for the cosigners' copies of it.
const HOME_TIMEOUT_PER_ROTATION: Duration = Duration::from_millis(8);
const MAX_HOME_TIMEOUT: Duration = Duration::from_millis(1500);
/// How much longer each further cosigner waits.
const COSIGNER_TIMEOUT: Duration = Duration::from_millis(200);

const UNPUBLISHED: Table<(AgentId, u32), KeyEvent> = Table::new(table_ids::UNPUBLISHED_ROTATIONS);

pub(super) struct Publisher {
    timers: Timers<(AgentId, u32)>,
    /// The rotations of this step, whose timers depend on their number.
    new_rotations: Vec<KeyEvent>,
    /// Due rotations that wait until the hub is synchronized.
    held_rotations: HashSet<(AgentId, u32)>,
    /// The rotations that are scheduled only because another version has appeared.
    contested_rotations: HashSet<(AgentId, u32)>,
    last_published_at: Option<Instant>,
}

impl Publisher {
    pub fn start(context: &Context) -> Self {
        let mut publisher = Self {
            timers: Timers::new(),
            new_rotations: Vec::new(),
            held_rotations: HashSet::default(),
            contested_rotations: HashSet::default(),
            last_published_at: None,
        };
        for (key, _) in context.io.store.scan(&UNPUBLISHED, .., usize::MAX) {
            publisher.timers.set(key, context.io.now.monotonic + HOME_TIMEOUT);
        }
        publisher
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        if self.new_rotations.is_empty() { self.timers.next() } else { Some(Instant::default()) }
    }

    /// Ends the obligation to publish the rotation `key`.
    fn remove_rotation(&mut self, context: &mut Context, key: (AgentId, u32)) {
        self.timers.cancel(&key);
        self.contested_rotations.swap_remove(&key);
        context.io.store.delete(&UNPUBLISHED, &key);
    }

    fn start_timers(&mut self, context: &Context) {
        let rotation_count = (self.timers.len() + self.new_rotations.len()) as u32;
        let home_timeout =
            (HOME_TIMEOUT + HOME_TIMEOUT_PER_ROTATION * rotation_count).min(MAX_HOME_TIMEOUT);
        for event in std::mem::take(&mut self.new_rotations) {
            let due_at = self.compute_due_time(context, &event, home_timeout);
            self.timers.set_if_earlier((event.agent(), event.sequence_number()), due_at);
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
            let is_routine = event.claims_reason(RotationReason::Routine);
            let interval = if is_routine { ROUTINE_INTERVAL } else { URGENT_INTERVAL };
            return self.last_published_at.map_or(now, |time| now.max(time + interval));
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
        let (key, event) = ((event.agent(), event.sequence_number()), event.without_receipt());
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
        let key = (event.agent(), event.sequence_number());
        let is_covered = self.publisher.timers.contains(&key)
            && context.io.store.get(&UNPUBLISHED, &key).as_ref() == Some(event)
            && self.archive.is_covered_by(context, event, id);
        if is_covered {
            self.publisher.remove_rotation(context, key);
        }
        is_covered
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
            [_, .., tip] if !tip.claims_reason(RotationReason::Routine) => {
                std::slice::from_ref(tip)
            }
            _ => &[],
        };
        recovered_events.iter().for_each(|event| self.hold_recovered_rotation(context, event));
    }

    /// Another member has published `event`, but restores may have erased that bulletin. It is
    /// published again if the neighbors do not supply one.
    fn hold_recovered_rotation(&mut self, context: &mut Context, event: &KeyEvent) {
        if !self.archive.has_event(event.agent(), event.tip()) {
            let key = (event.agent(), event.sequence_number());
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

    pub(super) fn publish_due_bulletins(&mut self, context: &mut Context, witness: &Witness) {
        self.publisher.start_timers(context);
        let mut events = Vec::new();
        if self.is_synchronized() && !self.publisher.held_rotations.is_empty() {
            for key in std::mem::take(&mut self.publisher.held_rotations) {
                events.extend(self.take_due_rotation(context, witness, key));
            }
        }
        while let Some(key) =
            self.publisher.timers.pop_due_within_budget(context.io, Job("unpublished rotations"), 4)
        {
            events.extend(self.take_due_rotation(context, witness, key));
        }
        events.sort_by_key(|(_, event)| event.sequence_number());
        for chunk in events.chunks(MAX_BULLETIN_EVENT_COUNT) {
            self.publisher.last_published_at = Some(context.io.now.monotonic);
            self.shares.charge_bytes(context, chunk[0].0, BULLETIN_OVERHEAD_BYTES);
            let events = chunk.iter().map(|(_, event)| event.clone()).collect();
            self.publish_content(context, BulletinContent::Rotations(events));
        }
    }

    /// Returns the event, and the account that it is charged to, if it is to be published now. An
    /// event beyond its account's share is left to the other members of the group.
    fn take_due_rotation(
        &mut self,
        context: &mut Context,
        witness: &Witness,
        key: (AgentId, u32),
    ) -> Option<(Account, KeyEvent)> {
        let event = context.io.store.get(&UNPUBLISHED, &key)?;
        let is_covered = self.archive.is_covered(context, &event);
        // After a restore, nodes repeat rotations that this hub's previous process has published.
        if !is_covered && !self.is_synchronized() && event.claims_reason(RotationReason::Routine) {
            self.publisher.held_rotations.insert(key);
            return None;
        }
        let is_contested = self.publisher.contested_rotations.contains(&key);
        self.publisher.remove_rotation(context, key);
        if is_covered {
            return None;
        }
        Some((self.shares.admit_event(context, witness, &event, is_contested)?, event))
    }

    pub(super) fn publish_content(&mut self, context: &mut Context, content: BulletinContent) {
        let bulletin = Bulletin::sign(&content, context.io.now.wall, &context.config.key);
        let id = bulletin.compute_id(&content);
        let is_urgent = !matches!(&content, BulletinContent::Rotations(events)
            if events.iter().all(|event| event.claims_reason(RotationReason::Routine)));
        self.store_bulletin(context, Route::Origin { is_urgent }, id, &bulletin, &content);
    }
}
