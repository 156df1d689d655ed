//! Reports a send record for each transmitted message that has to wait, so that a restore does not lose it.
//!
//! Prompt mail finishes before its record is due. Each attach resends all messages, and so records them
//! again: no page needs a confirmation or a row, and the records follow a rotation or a move.

use std::collections::VecDeque;
use std::time::Duration;

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::file::count_file_parts;
use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::send_records::{MAX_ENTRY_PAGE_BYTES, RecordPage, SendRecord};
use zoweave_protocol::{AgentId, Instant, MessageId};
use zoweave_runtime::scheduling::{Cost, Job};
use zoweave_runtime::{Store, Table};

use super::Outbox;
use super::stream::StreamKey;
use super::tables::{BODIES, PENDING, PendingMessage};
use crate::messaging::services::Services;
use crate::table_ids;

/// Hubs ignore a page whose number they store, and the clock can step back.
const LAST_PAGE_NUMBER: Table<(), u64> = Table::new(table_ids::OUTBOX_LAST_PAGE_NUMBER);
const RECORDING: Job = Job("outbox send records");
/// A record is due at the fourth tick after its message's transmission, so 600 to 800 ms later.
const TICK_INTERVAL: Duration = Duration::from_millis(200);
const MAX_PAGE_LENGTH: usize = 128;
/// A page ends once it has hashed this much, which takes about a millisecond.
const MAX_PAGE_BODY_BYTES: usize = 1 << 20;
/// Leaves a margin of several pages, so that hubs evict only those that this process does not count.
const MAX_AGENT_BYTES: u64 = MAX_ENTRY_PAGE_BYTES - 100_000;

#[derive(Default)]
pub(super) struct SendRecords {
    pub next_tick_at: Option<Instant>,
    due_streams: VecDeque<StreamKey>,
    /// The size of each agent's [`StreamRecords::pages`].
    agent_bytes: HashMap<AgentId, u64>,
}

/// A stream's progress since its agent's latest attach, in timestamps of its messages.
#[derive(Debug, Default)]
pub(super) struct StreamRecords {
    /// The first transmitted message without a record. Later ones follow it.
    pub cursor: Option<MessageId>,
    transmitted_until: u64,
    /// `transmitted_until` at the last four ticks, oldest first.
    samples: [u64; 4],
    pages: VecDeque<ReportedPage>,
    /// From before that attach. Each stays at the hubs until a new page replaces it.
    former_pages: VecDeque<ReportedPage>,
}

#[derive(Debug)]
struct ReportedPage {
    number: u64,
    last_timestamp: u64,
    size_bytes: u64,
}

impl StreamRecords {
    pub fn add_imported_page(&mut self, number: u64, last_timestamp: u64) {
        self.former_pages.push_back(ReportedPage { number, last_timestamp, size_bytes: 0 });
    }

    fn is_waiting(&self) -> bool {
        self.samples[0] < self.transmitted_until
    }

    fn delete_former_pages(&mut self, services: &mut Services, agent: AgentId, timestamp: u64) {
        while let Some(page) =
            self.former_pages.pop_front_if(|page| page.last_timestamp <= timestamp)
        {
            services.identity.delete_page(services.context, agent, page.number);
        }
    }
}

impl SendRecords {
    pub fn handle_transmission(
        &mut self,
        now: Instant,
        stream: &mut StreamRecords,
        id: MessageId,
        timestamp: u64,
    ) {
        if stream.transmitted_until < timestamp {
            stream.transmitted_until = timestamp;
            stream.cursor.get_or_insert(id);
            self.next_tick_at.get_or_insert(now + TICK_INTERVAL);
        }
    }

    /// All messages of `stream` up to `timestamp` have finished.
    pub fn delete_pages(
        &mut self,
        services: &mut Services,
        agent: AgentId,
        stream: &mut StreamRecords,
        timestamp: u64,
    ) {
        stream.delete_former_pages(services, agent, timestamp);
        while let Some(page) = stream.pages.pop_front_if(|page| page.last_timestamp <= timestamp) {
            services.identity.delete_page(services.context, agent, page.number);
            self.agent_bytes[&agent] -= page.size_bytes;
            if self.agent_bytes[&agent] == 0 {
                self.agent_bytes.swap_remove(&agent);
            }
        }
    }
}

impl Outbox {
    /// After an attach: the session log may lack earlier pages, and a rotation may have revoked them.
    pub(super) fn restart_recording(&mut self, agent: AgentId, keys: &[StreamKey]) {
        self.send_records.agent_bytes.swap_remove(&agent);
        for key in keys {
            if let Some(stream) = self.streams.get_mut(key) {
                let StreamRecords { mut pages, mut former_pages, .. } =
                    std::mem::take(&mut stream.records);
                former_pages.append(&mut pages);
                stream.records.former_pages = former_pages;
            }
        }
    }

    /// Before a stop, after which the messages would wait without a record.
    pub(super) fn report_all_records(&mut self, services: &mut Services) {
        for (key, stream) in
            self.streams.iter_mut().filter(|(_, stream)| stream.records.is_waiting())
        {
            stream.records.samples.fill(stream.records.transmitted_until);
            self.send_records.due_streams.push_back(key.clone());
        }
        self.report_due_records(services);
    }

    pub(super) fn report_due_records(&mut self, services: &mut Services) {
        let now = services.now().monotonic;
        // A late step catches up, so that it does not postpone the records.
        while let Some(time) =
            self.send_records.next_tick_at.take_if(|time| *time <= now || self.streams.is_empty())
        {
            self.run_tick(time);
        }
        while !self.send_records.due_streams.is_empty()
            && (services.context.io.budget.try_charge(RECORDING, Cost::of_rows(2))
                || self.is_stopping)
            && let Some(key) = self.send_records.due_streams.pop_front()
        {
            if self.report_page(services, &key) == Some(true) {
                self.send_records.due_streams.push_back(key);
            }
        }
    }

    fn run_tick(&mut self, time: Instant) {
        for (key, stream) in
            self.streams.iter_mut().filter(|(_, stream)| stream.records.is_waiting())
        {
            let records = &mut stream.records;
            let [due_until, second, third, fourth] = records.samples;
            records.samples = [second, third, fourth, records.transmitted_until];
            if second > due_until && records.cursor.is_some() {
                self.send_records.due_streams.push_back(key.clone());
            }
            if records.is_waiting() {
                self.send_records.next_tick_at = Some(time + TICK_INTERVAL);
            }
        }
    }

    /// Reports the stream's next due records, and returns whether more may be due.
    fn report_page(&mut self, services: &mut Services, key: &StreamKey) -> Option<bool> {
        let (agent, stream) = (key.agent, self.streams.get_mut(key)?);
        let mut cursor = stream.records.cursor.take();
        let sequence_number = services.identity.get_attached(agent)?.tip.sequence_number;
        let page_key = services.identity.keys.find_page_key(
            &services.context.io.store,
            agent,
            sequence_number,
        )?;
        // The messages beyond the limit get no record, so a long backlog costs no more than a short one.
        if self.send_records.agent_bytes.get(&agent) >= Some(&MAX_AGENT_BYTES)
            || mutation::is_removed(Rule::WaitingSendIsRecorded)
        {
            return None;
        }
        let (stream, mut records) = (self.streams.get(key)?, Vec::new());
        let (mut message_count, mut body_bytes, mut last_timestamp) = (0, 0, 0);
        let is_due =
            |message: &PendingMessage| message.get_timestamp() <= stream.records.samples[0];
        while message_count < MAX_PAGE_LENGTH
            && body_bytes < MAX_PAGE_BODY_BYTES
            && let Some(id) = cursor
            && let Some(message) = services.store().get(&PENDING, &(agent, id)).filter(is_due)
        {
            records.extend(self.build_record(services, id, &message));
            (cursor, last_timestamp) = (stream.get_next(id, &message), message.get_timestamp());
            message_count += 1;
            body_bytes += message.size_bytes as usize;
        }
        services
            .context
            .io
            .budget
            .charge(RECORDING, Cost::of_rows(2 * message_count) + Cost::of_bytes(body_bytes));

        let stream = self.streams.get_mut(key)?;
        stream.records.cursor = cursor;
        if !records.is_empty() {
            let number = allocate_page_number(services);
            let (recipient, hub_hint, queue) = (key.recipient, stream.hub, key.queue.clone());
            let page =
                page_key.seal_page(number, &RecordPage { recipient, hub_hint, queue, records });
            let size_bytes = page.size_bytes();
            *self.send_records.agent_bytes.entry(agent).or_default() += size_bytes;
            stream.records.pages.push_back(ReportedPage { number, last_timestamp, size_bytes });
            services.identity.report_page(services.context, agent, page);
            stream.records.delete_former_pages(services, agent, last_timestamp);
        }
        Some(
            cursor.is_some()
                && (message_count == MAX_PAGE_LENGTH || body_bytes >= MAX_PAGE_BODY_BYTES),
        )
    }

    /// A recovery ends all tasks, and a restored sender cannot serve the parts of a file.
    fn build_record(
        &self,
        services: &Services,
        id: MessageId,
        message: &PendingMessage,
    ) -> Option<SendRecord> {
        let send = message.send.filter(|send| send.order.is_some() && message.task.is_none())?;
        let recipient_sequence_number = message.recipient_sequence_number?;
        let body_hash = self.endorsements.get_body_hash(message).or_else(|| {
            let body = services.store().get_deferred(&BODIES, &message.position)?.load().ok()?;
            let is_whole =
                body.payload.to_file().is_none_or(|file| count_file_parts(file.size_bytes) <= 1);
            is_whole.then(|| body.compute_hash())
        })?;
        let is_expiry_lowered = message.is_expiry_lowered;
        Some(SendRecord { id, send, recipient_sequence_number, is_expiry_lowered, body_hash })
    }
}

/// Makes the numbers of all later pages exceed `number`.
pub(super) fn reserve_page_number(store: &mut Store, number: u64) {
    if store.get(&LAST_PAGE_NUMBER, &()) < Some(number) {
        store.put(&LAST_PAGE_NUMBER, &(), &number);
    }
}

/// The clock's microseconds cover the pages that a restore has erased and no recovery has imported yet.
fn allocate_page_number(services: &mut Services) -> u64 {
    let last_number = services.store().get(&LAST_PAGE_NUMBER, &()).unwrap_or(0);
    let number = last_number.saturating_add(1).max(services.now().wall.0.saturating_mul(1000));
    services.store_mut().put(&LAST_PAGE_NUMBER, &(), &number);
    number
}
