//! The open reads of transcripts, and the polls that wait for them.
//!
//! A read is checked when it opens and when its task changes, so a poll costs nothing for idle tasks.
//! Readers are only in memory. Each read states its own index, so losing one costs only its repetition.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use zoweave_client::types::limits::{MAX_BATCH_ITEMS, TARGET_RESPONSE_BYTES};
use zoweave_client::types::{
    ApiError, ErrorCode, ReadResult, TranscriptCursor, TranscriptPage, TranscriptPoll,
    TranscriptPollResponse, TranscriptRead,
};
use zoweave_protocol::collections::HashMap;
use zoweave_protocol::{Instant, Name};
use zoweave_runtime::scheduling::{Cost, Job};
use zoweave_runtime::{RequestId, Timers};

use super::attempts::{check_attempt, record_reported_attempt};
use super::commands::find_task_by_request;
use super::confirmations::hold_reply;
use super::{MAX_OPEN_TASK_COUNT, Task, TaskKey, Transcript};
use crate::contacts;
use crate::messaging::inbox::{Inbox, PageStatus};
use crate::messaging::services::Services;

/// A reader without a poll is removed after this time.
const IDLE_TIMEOUT: Duration = Duration::from_mins(1);
/// How long a read waits while a restored node may still regain its agent.
const AGENT_RETRY_DELAY: Duration = Duration::from_millis(250);
/// A worker has two reads for each task. Each takes about 400 bytes of memory, as does a reader.
const MAX_OPEN_READ_COUNT: usize = 4 * MAX_OPEN_TASK_COUNT;
pub const READ_JOB: Job = Job("transcript reads");

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum ReaderKey {
    /// It ends with its poll.
    Anonymous(RequestId),
    Named(Name),
}

/// A reader's number, and the id of one of its reads.
type ReadKey = (u64, u64);

#[derive(Default)]
pub(super) struct Readers {
    numbers: HashMap<ReaderKey, u64>,
    readers: HashMap<u64, Reader>,
    next_number: u64,
    /// The reader of each open poll.
    polls: HashMap<RequestId, u64>,
    /// The end of each reader's poll, or else its removal.
    deadlines: Timers<u64>,
    /// The readers whose polls have reads to check.
    scheduled: BTreeSet<u64>,
    /// The reads that wait for a change of their task.
    waiting: BTreeSet<(TaskKey, ReadKey)>,
    /// The reads that wait for something that causes no such change.
    retries: Timers<ReadKey>,
    read_count: usize,
}

struct Reader {
    key: ReaderKey,
    poll: Option<RequestId>,
    reads: HashMap<u64, OpenRead>,
    /// The ids of the reads to check, in turn. It can have ids of answered reads.
    due_ids: VecDeque<u64>,
}

struct OpenRead {
    read: TranscriptRead,
    /// Present while the read is in [`Readers::waiting`].
    awaited_task: Option<TaskKey>,
}

impl Readers {
    pub fn start_poll(
        &mut self,
        services: &mut Services,
        request: RequestId,
        poll: TranscriptPoll,
    ) -> Result<(), ApiError> {
        let key = poll.reader.map_or(ReaderKey::Anonymous(request), ReaderKey::Named);
        if poll.has_open_reads && !self.numbers.contains_key(&key) {
            let message = "the node has no open reads of this reader; repeat them";
            return Err(ApiError::new(ErrorCode::NotFound, message));
        }
        if self.read_count + self.readers.len() + poll.reads.len() > MAX_OPEN_READ_COUNT {
            let message =
                format!("the node has {MAX_OPEN_READ_COUNT} open reads, which is the limit");
            return Err(ApiError::new(ErrorCode::Backpressure, message));
        }
        if services.context.access_rules.is_call_restricted
            && !poll.reads.iter().all(|read| is_consuming(services, &read.cursor))
        {
            return Err(contacts::build_unverified_token_error());
        }
        let number = *self.numbers.entry(key.clone()).or_insert(self.next_number);
        self.next_number += 1;
        let reader = self.readers.entry(number).or_insert_with(|| Reader {
            key,
            poll: None,
            reads: HashMap::default(),
            due_ids: VecDeque::new(),
        });
        if let Some(earlier) = reader.poll.replace(request) {
            self.polls.swap_remove(&earlier);
            services.context.io.reply_early(earlier, TranscriptPollResponse::default().into());
        }
        for read in poll.reads {
            self.remove_read((number, read.id));
            let reader = &mut self.readers[&number];
            reader.due_ids.push_back(read.id);
            reader.reads.insert(read.id, OpenRead { read, awaited_task: None });
            self.read_count += 1;
        }
        self.polls.insert(request, number);
        self.deadlines.set(number, services.now().monotonic + Duration::from_millis(poll.wait_ms));
        self.scheduled.insert(number);
        Ok(())
    }

    pub fn cancel_poll(&mut self, request: RequestId, now: Instant) {
        if let Some(&number) = self.polls.get(&request) {
            self.close_poll(number, now);
        }
    }

    pub fn flush(&mut self, services: &mut Services, inbox: &mut Inbox) {
        let now = services.now().monotonic;
        for task in std::mem::take(&mut services.tasks.changed_transcripts) {
            let range = (task, (0, 0))..=(task, (u64::MAX, u64::MAX));
            while let Some(&(_, key)) = self.waiting.range(range.clone()).next() {
                self.schedule_read(key);
            }
        }
        while let Some(key) = self.retries.pop_due(now) {
            self.schedule_read(key);
        }
        for number in std::mem::take(&mut self.scheduled) {
            self.serve_reader(services, inbox, number);
        }
        // A poll ends without results only once all its reads were checked.
        while self.scheduled.is_empty()
            && let Some(number) = self.deadlines.pop_due(now)
        {
            match self.close_poll(number, now) {
                Some(request) => {
                    services.context.io.reply(request, TranscriptPollResponse::default().into());
                }
                None => self.remove_reader(number),
            }
        }
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        let immediate = (!self.scheduled.is_empty()).then(Instant::default);
        [immediate, self.deadlines.next(), self.retries.next()].into_iter().flatten().min()
    }

    fn serve_reader(&mut self, services: &mut Services, inbox: &mut Inbox, number: u64) {
        let now = services.now().monotonic;
        let (mut results, mut free_bytes) = (Vec::new(), TARGET_RESPONSE_BYTES);
        while let Some(reader) =
            self.readers.get_mut(&number).filter(|reader| reader.poll.is_some())
            && let Some(&id) = reader.due_ids.front()
            && free_bytes > 0
            && results.len() < MAX_BATCH_ITEMS
        {
            if !services.context.io.budget.try_charge(READ_JOB, Cost::of_rows(4)) {
                self.scheduled.insert(number);
                break;
            }
            reader.due_ids.pop_front();
            let Some(open) = reader.reads.get_mut(&id) else { continue };
            let status = find_cursor_task(services, &open.read.cursor).and_then(|(key, task)| {
                Ok((key, inbox.read_page(services, key, &task, &open.read, &mut free_bytes)?))
            });
            let page = match status {
                Ok((_, PageStatus::Ready(page))) => Ok(page),
                Ok((task, PageStatus::Waiting { retry_delay })) => {
                    open.awaited_task = Some(task);
                    self.waiting.insert((task, (number, id)));
                    retry_delay.inspect(|delay| self.retries.set((number, id), now + *delay));
                    continue;
                }
                Err(error) if error.code.is_transient() => {
                    self.retries.set((number, id), now + AGENT_RETRY_DELAY);
                    continue;
                }
                Err(error) => read_replaced_page(services, &open.read.cursor).ok_or(error),
            };
            self.remove_read((number, id));
            results.push(ReadResult { id, page: page.into() });
        }
        if !results.is_empty()
            && let Some(request) = self.close_poll(number, now)
        {
            hold_reply(services, request, TranscriptPollResponse { results }.into());
        }
    }

    fn schedule_read(&mut self, key @ (number, id): ReadKey) {
        let Some(reader) = self.readers.get_mut(&number) else { return };
        if let Some(task) = reader.reads.get_mut(&id).and_then(|open| open.awaited_task.take()) {
            self.waiting.remove(&(task, key));
        }
        self.retries.cancel(&key);
        reader.due_ids.push_back(id);
        self.scheduled.extend(reader.poll.map(|_| number));
    }

    /// Returns the request of the reader's poll, if it had one.
    fn close_poll(&mut self, number: u64, now: Instant) -> Option<RequestId> {
        let reader = self.readers.get_mut(&number)?;
        let request = reader.poll.take()?;
        self.polls.swap_remove(&request);
        self.scheduled.remove(&number);
        match reader.key {
            ReaderKey::Named(_) => self.deadlines.set(number, now + IDLE_TIMEOUT),
            ReaderKey::Anonymous(_) => self.remove_reader(number),
        }
        Some(request)
    }

    fn remove_reader(&mut self, number: u64) {
        let ids = self.readers.get(&number).into_iter().flat_map(|reader| reader.reads.keys());
        for id in Vec::from_iter(ids.copied()) {
            self.remove_read((number, id));
        }
        if let Some(reader) = self.readers.swap_remove(&number) {
            self.numbers.swap_remove(&reader.key);
        }
        self.deadlines.cancel(&number);
    }

    fn remove_read(&mut self, key @ (number, id): ReadKey) {
        let Some(open) = self.readers[&number].reads.swap_remove(&id) else { return };
        if let Some(task) = open.awaited_task {
            self.waiting.remove(&(task, key));
        }
        self.retries.cancel(&key);
        self.read_count -= 1;
    }
}

/// Whether the cursor yields only what a consumer's poll would, which needs no verified token.
fn is_consuming(services: &mut Services, cursor: &TranscriptCursor) -> bool {
    let Ok((key, _)) = find_cursor_task(services, cursor) else { return true };
    let header = Transcript::load(services.store(), key).header;
    header.has_readers && cursor.index.is_none_or(|index| index >= header.read_index)
}

fn read_replaced_page(services: &Services, cursor: &TranscriptCursor) -> Option<TranscriptPage> {
    let task = (services.find_agent(&cursor.agent).ok()?, cursor.task);
    Transcript::read_replaced_page(services.store(), (task, cursor.request_send_id?), cursor.index)
}

/// Fails unless the cursor belongs to the node's present task with its id, and to that task's attempt.
pub(super) fn find_cursor_task(
    services: &mut Services,
    cursor: &TranscriptCursor,
) -> Result<(TaskKey, Task), ApiError> {
    let (key, task) =
        find_task_by_request(services, &cursor.agent, cursor.task, cursor.request_send_id)?;
    check_attempt(services.store(), key, cursor.attempt)?;
    record_reported_attempt(services.store_mut(), key, cursor.attempt);
    Ok((key, task))
}
