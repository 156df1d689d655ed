//! Finds the messages that their sender has not sealed again after a rotation.
//!
//! A sender resends all its pending messages as soon as it attaches under the new key. So once none has
//! arrived for a while, a scan strands its remaining messages, and reports those that it may have lost.
//! A scan that comes too early costs an event and no message, since a later copy undoes both.

use std::collections::BTreeSet;
use std::ops::Bound;
use std::time::Duration;

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::{AgentId, Instant, MessageId};
use zoweave_runtime::Timers;
use zoweave_runtime::scheduling::{Cost, Job};

use super::admission::Admission;
use super::backlog::Backlog;
use super::dead_letters::may_be_lost;
use super::tables::{InboxKey, InboxMessage, SUPERSEDED_COPIES, State, SupersededKey, UNFINISHED};
use crate::messaging::services::Services;

/// Twice the time after which a sender calls its own resealing stalled.
const RESEALING_TIMEOUT: Duration = Duration::from_secs(10);
/// A scan seeks to each pair of agents, so it serves all the senders whose timers fire within this time.
const MIN_SCAN_INTERVAL: Duration = Duration::from_secs(2);
const PAGE_ROW_COUNT: usize = 64;
const JOB: Job = Job("inbox resealing scan");

#[derive(Default)]
pub(super) struct ResealingTimers {
    /// By sender.
    timers: Timers<AgentId>,
    /// The agents that have attached while a timer ran. Their mailboxes may hold the new copies.
    attach_times: HashMap<AgentId, Instant>,
    scan: Option<Scan>,
    next_scan_at: Instant,
}

struct Scan {
    senders: BTreeSet<AgentId>,
    cursor: Cursor,
    /// How many messages have become dead letters.
    reported_count: usize,
}

#[derive(Clone, Copy)]
enum Cursor {
    Unfinished(Bound<InboxKey>),
    Superseded(Bound<SupersededKey>),
}

impl ResealingTimers {
    /// The node has a message of `sender` whose key may be revoked.
    pub fn restart_timer(&mut self, sender: AgentId, now: Instant) {
        self.timers.set(sender, now + RESEALING_TIMEOUT);
    }

    /// `sender` has resent a message, so others may follow.
    pub fn record_progress(&mut self, sender: AgentId, now: Instant) {
        if self.scan.as_mut().is_some_and(|scan| scan.senders.remove(&sender))
            || self.timers.contains(&sender)
        {
            self.restart_timer(sender, now);
        }
    }

    pub fn handle_attach(&mut self, agent: AgentId, now: Instant) {
        if self.next_timeout().is_some() {
            self.attach_times.insert(agent, now);
        }
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        match self.scan {
            Some(_) => Some(Instant::default()),
            None => self.timers.next().map(|time| time.max(self.next_scan_at)),
        }
    }

    /// Returns the running scan, or starts one for the rotated senders whose timers are due.
    fn take_scan(&mut self, services: &mut Services, admission: &Admission) -> Option<Scan> {
        let now = services.now().monotonic;
        if self.scan.is_some() || self.next_timeout()? > now {
            return self.scan.take();
        }

        let (mut senders, withheld_senders) = (BTreeSet::new(), admission.list_withheld_senders());
        while services.context.io.budget.try_charge(JOB, Cost::of_rows(1))
            && let Some(sender) = self.timers.pop_due(now)
        {
            let peer = services.pins.get_peer(services.context, sender);
            if withheld_senders.contains(&sender) {
                self.restart_timer(sender, now);
            } else if peer.is_some_and(|peer| peer.tip.sequence_number > 0)
                || services.pins.is_duplicitous(sender)
            {
                senders.insert(sender);
            }
        }
        self.attach_times.retain(|_, time| now < *time + RESEALING_TIMEOUT);
        if senders.is_empty() {
            return None;
        }
        self.next_scan_at = now + MIN_SCAN_INTERVAL;
        Some(Scan { senders, cursor: Cursor::Unfinished(Bound::Unbounded), reported_count: 0 })
    }

    /// Whether the scan visits the messages between the agents of `key`.
    fn is_due(&mut self, services: &Services, scan: &Scan, key: InboxKey) -> bool {
        if !scan.senders.contains(&key.sender) {
            return false;
        }
        let could_receive =
            services.is_active(key.agent) && !self.attach_times.contains_key(&key.agent);
        if !could_receive {
            self.restart_timer(key.sender, services.now().monotonic);
        }
        could_receive
    }
}

pub(super) fn continue_resealing_scan(
    backlog: &mut Backlog,
    services: &mut Services,
    admission: &Admission,
) {
    let Some(mut scan) = backlog.resealing_timers.take_scan(services, admission) else { return };
    while services.context.io.budget.try_charge(JOB, Cost::of_rows(2)) {
        let Some(cursor) = scan.read_page(backlog, services) else {
            if let dead_letter_count @ 1.. = scan.reported_count {
                tracing::warn!(
                    dead_letter_count,
                    "restored senders have not sealed these messages again; see `zoweave message dead-letters list`"
                );
            }
            return;
        };
        scan.cursor = cursor;
    }
    backlog.resealing_timers.scan = Some(scan);
}

impl Scan {
    /// Visits or skips the next rows of one pair of agents, and returns where the scan continues.
    fn read_page(&mut self, backlog: &mut Backlog, services: &mut Services) -> Option<Cursor> {
        match self.cursor {
            Cursor::Unfinished(start) => {
                let Some((first, _)) =
                    services.store().scan(&UNFINISHED, (start, Bound::Unbounded), 1).pop()
                else {
                    return Some(Cursor::Superseded(Bound::Unbounded));
                };
                let mut last = first.with_id(MessageId::MAX);
                if backlog.resealing_timers.is_due(services, self, first) {
                    for (key, _) in services.store().scan(&UNFINISHED, first..=last, PAGE_ROW_COUNT)
                    {
                        self.visit_message(backlog, services, key);
                        last = key;
                    }
                }
                Some(Cursor::Unfinished(Bound::Excluded(last)))
            }
            Cursor::Superseded(start) => {
                let (first, _) = services
                    .store()
                    .scan(&SUPERSEDED_COPIES, (start, Bound::Unbounded), 1)
                    .pop()?;
                let mut last = (first.0.with_id(MessageId::MAX), [u8::MAX; _]);
                if backlog.resealing_timers.is_due(services, self, first.0) {
                    for (key, copy) in
                        services.store().scan(&SUPERSEDED_COPIES, first..=last, PAGE_ROW_COUNT)
                    {
                        self.visit_copy(backlog, services, key, copy);
                        last = key;
                    }
                }
                Some(Cursor::Superseded(Bound::Excluded(last)))
            }
        }
    }

    fn visit_message(&mut self, backlog: &mut Backlog, services: &mut Services, key: InboxKey) {
        services.context.io.budget.charge(JOB, Cost::of_rows(2));
        // The row is read again, since finishing a neighbor changes it.
        let Some(mut message) = backlog.get_unfinished(services.store(), key) else { return };
        let Some(peer) = services.pins.get_peer(services.context, key.sender) else { return };
        let is_duplicitous = services.pins.is_duplicitous(key.sender);
        // The claim fails such an update, for which its task's reader waits.
        let ends_at_claim =
            message.is_task_update() && message.task_context.is_some() && is_duplicitous;
        if (message.copy.sender_tip == peer.tip && !is_duplicitous)
            // Its reader waits for the copy of a sender that still has it.
            || (message.is_in_transcript() && !may_be_lost(services, key, &message))
            || message.is_reported()
            || message.dead_letter_reason.is_some()
            || ends_at_claim
        {
            return;
        }
        services.context.io.budget.charge(JOB, Cost::of_rows(8));
        if message.is_claimed() {
            let is_reported = backlog.consumers.is_withheld(&message)
                && backlog.dead_letters.report_claim(services, key, &message);
            self.reported_count += usize::from(is_reported);
            return;
        }
        if let Some(reason) = backlog.find_failure_reason(services, key, &message) {
            return backlog.fail_message(services, key, message, reason);
        }
        backlog.strand_message(services, key, &mut message);
        self.reported_count += usize::from(message.is_reported());
    }

    fn visit_copy(
        &mut self,
        backlog: &mut Backlog,
        services: &mut Services,
        key: SupersededKey,
        copy: InboxMessage,
    ) {
        services.context.io.budget.charge(JOB, Cost::of_rows(1));
        if !copy.is_reported() && backlog.dead_letters.report_if_lost(services, key.0, &copy) {
            let state = State::Stranded { is_reported: true };
            services.store_mut().put(&SUPERSEDED_COPIES, &key, &InboxMessage { state, ..copy });
            services.context.io.budget.charge(JOB, Cost::of_rows(8));
            self.reported_count += 1;
        }
    }
}
