//! Deletes the pins of retired sub-agents, of which a peer can meet any number.
//!
//! Only a sub-agent retires in event 1. Once the last notice of its inception has expired, nothing
//! that it has signed passes a check, with or without the pin.

use std::time::Duration;

use zoweave_protocol::settings::MAX_NOTICE_TTL;
use zoweave_protocol::{AgentId, KeyState, Timestamp};
use zoweave_runtime::Table;
use zoweave_runtime::scheduling::{Cost, Job};

use super::Pins;
use crate::{Context, table_ids};

/// In run time, which no wrong wall clock advances.
const PIN_EXPIRIES: Table<(Timestamp, AgentId), ()> = Table::new(table_ids::PIN_EXPIRIES);
const DELETION_INTERVAL: Duration = Duration::from_mins(1);

pub(super) fn schedule_deletion(context: &mut Context, state: &KeyState) {
    if state.is_retired() && state.tip.sequence_number == 1 {
        // A group can sign a last notice while the retirement is on its way.
        let retention = MAX_NOTICE_TTL + context.config.settings.notice_ttl;
        let expiry = context.io.clock.run_time() + retention;
        context.io.store.put(&PIN_EXPIRIES, &(expiry, state.agent), &());
    }
}

impl Pins {
    /// It needs no timer, since only a node with new pins grows.
    pub(super) fn delete_expired_pins(&mut self, context: &mut Context) {
        let io = &mut *context.io;
        if io.now.monotonic < self.next_deletion_time {
            return;
        }
        let (mut start, end) = ((Timestamp(0), AgentId::MIN), (io.clock.run_time(), AgentId::MIN));
        while let Some((key @ (_, agent), ())) = io.store.scan(&PIN_EXPIRIES, start..end, 1).pop() {
            if !io.budget.try_charge(Job("deletion of pins"), Cost::of_rows(6)) {
                return;
            }
            if !self.is_duplicitous(agent) {
                self.table.delete_pin(&mut io.store, agent);
            }
            io.store.delete(&PIN_EXPIRIES, &key);
            start = key;
        }
        self.next_deletion_time = io.now.monotonic + DELETION_INTERVAL;
    }
}
