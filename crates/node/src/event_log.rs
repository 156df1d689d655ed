//! The events that applications read, and the long polls that wait for them.
//!
//! Events are kept in memory only, so an outcome costs no write. A cursor names the process that
//! issued it, so no restart or restore can reuse one: the reader gets a `gap` event instead.
//! Alerts are read from the durable alert log, so neither a restart nor an overflow hides one.
//! Replies wait for the commit, so a reader never sees a change that a crash then undoes.

use std::collections::VecDeque;
use std::time::Duration;

use zoweave_client::types::{
    ApiError, ErrorCode, Event, EventData, EventType, EventsRequest, EventsResponse,
};
use zoweave_protocol::collections::HashMap;
use zoweave_protocol::{Instant, Now, ProcessId};
use zoweave_runtime::alerts::AlertLog;
use zoweave_runtime::scheduling::Waiters;
use zoweave_runtime::{Io, RequestId};

use crate::Reply;

/// Two seconds of outcomes at a node's highest rate, in about 8 MiB.
const MAX_EVENT_COUNT: usize = 65_536;
/// The number of events that are kept however old they are.
const IDLE_EVENT_COUNT: usize = 256;
/// Further events are kept for one to two of these intervals, so that a reader can reconnect.
const RETENTION_INTERVAL: Duration = Duration::from_secs(60);
/// The most events, and the most alerts, in one response.
const MAX_RESPONSE_EVENT_COUNT: usize = 8192;
/// Each new event is compared with each waiting reader's filter.
const MAX_READER_COUNT: usize = 4096;
/// A restricted reader polls again after this time, since its token may have been verified.
const MAX_RESTRICTED_WAIT_MS: u64 = 500;

pub(crate) struct EventLog {
    buffer: Buffer,
    readers: Waiters<(), Reader>,
    /// The position that every waiting reader has reached.
    served: Position,
    /// When to drop the events below the given number.
    next_trim: Option<(Instant, u64)>,
}

struct Buffer {
    process_id: ProcessId,
    events: VecDeque<Event>,
    first_number: u64,
    /// A reader that missed only events which its filter excludes has no gap.
    last_dropped_numbers: HashMap<EventType, u64>,
}

/// The numbers of the next event and the next alert to read.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Position {
    event_number: u64,
    alert_number: u64,
}

struct Reader {
    request: EventsRequest,
    position: Position,
    has_foreign_cursor: bool,
    /// Present for a restricted reader. A `gap` has covered the selected events below this number.
    withheld_end: Option<u64>,
}

impl EventLog {
    pub(crate) fn new(process_id: ProcessId) -> Self {
        Self {
            buffer: Buffer {
                process_id,
                events: VecDeque::new(),
                first_number: 0,
                last_dropped_numbers: HashMap::default(),
            },
            readers: Waiters::default(),
            served: Position::default(),
            next_trim: None,
        }
    }

    pub(crate) fn publish(&mut self, now: Now, data: EventData) {
        self.buffer.events.push_back(Event { time: now.wall, data });
    }

    /// With `is_restricted`, the reader gets a `gap` for new events, and its cursor stays before them.
    pub(crate) fn start_poll(
        &mut self,
        io: &mut Io<Reply>,
        alerts: &AlertLog,
        id: RequestId,
        mut request: EventsRequest,
        is_restricted: bool,
    ) {
        let mut withheld_end = 0;
        let (position, has_foreign_cursor) = match request.cursor.as_deref().map(parse_cursor) {
            None => (Position { event_number: self.buffer.next_number(), alert_number: 0 }, false),
            Some(Some((process_id, position, end))) if process_id == self.buffer.process_id => {
                withheld_end = end;
                (position, false)
            }
            Some(Some(_)) => (Position::default(), true),
            Some(None) => {
                return io
                    .reply(id, ApiError::invalid_request("cursor is not an event cursor").into());
            }
        };
        if is_restricted {
            request.wait_ms = request.wait_ms.min(MAX_RESTRICTED_WAIT_MS);
        }
        let withheld_end = is_restricted.then_some(withheld_end);
        let mut reader = Reader { request, position, has_foreign_cursor, withheld_end };
        let response = self.buffer.read_events(io, alerts, &mut reader);
        if !response.events.is_empty() || reader.request.cursor.is_none() {
            io.reply(id, response.into());
        } else if self.readers.len() >= MAX_READER_COUNT {
            let message = format!("the node already has {MAX_READER_COUNT} event readers");
            io.reply(id, ApiError::new(ErrorCode::Backpressure, message).into());
        } else {
            let deadline = io.now.monotonic + Duration::from_millis(reader.request.wait_ms);
            self.readers.insert(id, vec![()], deadline, reader);
        }
    }

    pub(crate) fn cancel_poll(&mut self, id: RequestId) {
        self.readers.remove(id);
    }

    pub(crate) fn flush(&mut self, io: &mut Io<Reply>, alerts: &AlertLog) {
        let end = Position {
            event_number: self.buffer.next_number(),
            alert_number: alerts.next_number(),
        };
        if std::mem::replace(&mut self.served, end) != end {
            for id in self.readers.list_requests(&()) {
                let reader = self.readers.get_mut(id).expect("the request is listed");
                let response = self.buffer.read_events(io, alerts, reader);
                if !response.events.is_empty() {
                    self.readers.remove(id);
                    io.reply(id, response.into());
                }
            }
        }
        while let Some((id, mut reader)) = self.readers.pop_due(io.now.monotonic) {
            let response = self.buffer.read_events(io, alerts, &mut reader);
            io.reply(id, response.into());
        }
        self.trim_events(io.now.monotonic);
    }

    pub(crate) fn next_timeout(&self) -> Option<Instant> {
        self.readers.next_deadline().into_iter().chain(self.next_trim.map(|(time, _)| time)).min()
    }

    fn trim_events(&mut self, now: Instant) {
        let next_number = self.buffer.next_number();
        self.buffer.drop_oldest_events(MAX_EVENT_COUNT);
        if let Some((_, number)) = self.next_trim.take_if(|(time, _)| *time <= now) {
            self.buffer.drop_oldest_events(IDLE_EVENT_COUNT.max((next_number - number) as usize));
            self.buffer.events.shrink_to_fit();
        }
        if self.buffer.events.len() > IDLE_EVENT_COUNT {
            self.next_trim.get_or_insert((now + RETENTION_INTERVAL, next_number));
        }
    }
}

impl Buffer {
    fn next_number(&self) -> u64 {
        self.first_number + self.events.len() as u64
    }

    fn drop_oldest_events(&mut self, retained_count: usize) {
        for event in self.events.drain(..self.events.len().saturating_sub(retained_count)) {
            self.last_dropped_numbers.insert(event.data.event_type(), self.first_number);
            self.first_number += 1;
        }
    }

    fn read_events(
        &self,
        io: &Io<Reply>,
        alerts: &AlertLog,
        reader: &mut Reader,
    ) -> EventsResponse {
        let Some(withheld_end) = reader.withheld_end else {
            return self.read_selected_events(io, alerts, reader);
        };
        let position = reader.position;
        reader.position.event_number = position.event_number.max(withheld_end);
        let has_events = !self.read_selected_events(io, alerts, reader).events.is_empty();
        let withheld_end = std::mem::replace(&mut reader.position, position).event_number;
        reader.withheld_end = Some(withheld_end);
        let gap = has_events.then_some(Event { time: io.now.wall, data: EventData::Gap });
        let cursor = format!("{}.{withheld_end}", self.format_cursor(position));
        EventsResponse { events: Vec::from_iter(gap), cursor }
    }

    /// Returns the events that `reader` selects, and advances its position.
    fn read_selected_events(
        &self,
        io: &Io<Reply>,
        alerts: &AlertLog,
        reader: &mut Reader,
    ) -> EventsResponse {
        let Reader { request, position, has_foreign_cursor, .. } = reader;
        let selects_type = |event_type| {
            event_type == EventType::Gap
                || request.types.is_empty()
                || request.types.contains(&event_type)
        };
        let mut events = Vec::new();

        let has_overflowed = self.last_dropped_numbers.iter().any(|(&event_type, &number)| {
            number >= position.event_number && selects_type(event_type)
        });
        if *has_foreign_cursor || has_overflowed {
            events.push(Event { time: io.now.wall, data: EventData::Gap });
        }

        if position.alert_number < alerts.next_number() && selects_type(EventType::Alert) {
            for (number, alert) in
                alerts.list_from(&io.store, position.alert_number, MAX_RESPONSE_EVENT_COUNT)
            {
                position.alert_number = number + 1;
                events.push(Event { time: alert.raised_at, data: EventData::Alert { alert } });
            }
        }

        position.event_number = position.event_number.clamp(self.first_number, self.next_number());
        for event in self.events.range((position.event_number - self.first_number) as usize..) {
            if events.len() >= MAX_RESPONSE_EVENT_COUNT {
                break;
            }
            position.event_number += 1;
            let agents = request.agent.as_ref().zip(event.data.agent());
            if selects_type(event.data.event_type())
                && agents.is_none_or(|(expected, actual)| expected == actual)
            {
                events.push(event.clone());
            }
        }
        EventsResponse { events, cursor: self.format_cursor(*position) }
    }

    fn format_cursor(&self, position: Position) -> String {
        format!("{}.{}.{}", self.process_id, position.event_number, position.alert_number)
    }
}

/// The last value is `Reader::withheld_end`, or 0.
fn parse_cursor(cursor: &str) -> Option<(ProcessId, Position, u64)> {
    let (process_id, numbers) = cursor.split_once('.')?;
    let (event_number, alert_number) = numbers.split_once('.')?;
    let (alert_number, withheld_end) = alert_number.split_once('.').unwrap_or((alert_number, "0"));
    let position = Position {
        event_number: event_number.parse().ok()?,
        alert_number: alert_number.parse().ok()?,
    };
    Some((process_id.parse().ok()?, position, withheld_end.parse().ok()?))
}

#[cfg(test)]
mod tests {
    use zoweave_client::types::Outcome;
    use zoweave_protocol::{AlertKind, MessageId};
    use zoweave_runtime::{Output, Store};

    use super::*;

    struct Fixture {
        io: Io<Reply>,
        alerts: AlertLog,
        log: EventLog,
        is_restricted: bool,
    }

    impl Fixture {
        fn new() -> Self {
            let io = Io::new(Now::default(), Store::in_memory(), [0; 32]);
            Self {
                is_restricted: false,
                alerts: AlertLog::load(&io.store),
                io,
                log: EventLog::new(ProcessId([1; 16])),
            }
        }

        fn publish_outcomes(&mut self, agent: &str, count: usize) {
            let (agent, id) = (agent.parse().unwrap(), MessageId::MIN);
            let key = zoweave_client::types::MessageKey { agent, id, send_id: None };
            let outcome = Outcome::from_result(key, Ok(()));
            for _ in 0..count {
                self.log.publish(self.io.now, EventData::Outcome(outcome.clone()));
            }
            self.log.flush(&mut self.io, &self.alerts);
        }

        fn raise_alert(&mut self) {
            self.alerts.raise(&mut self.io, AlertKind::Clone, None, String::new());
        }

        /// Returns the types of the events, or `None` if the poll waits.
        fn poll_events(&mut self, request: &mut EventsRequest) -> Option<Vec<EventType>> {
            self.log.start_poll(
                &mut self.io,
                &self.alerts,
                RequestId(1),
                request.clone(),
                self.is_restricted,
            );
            self.take_response(request)
        }

        fn take_response(&mut self, request: &mut EventsRequest) -> Option<Vec<EventType>> {
            self.log.flush(&mut self.io, &self.alerts);
            let output = self.io.take_outputs().pop()?;
            let Output::Reply { reply: Reply::Events(response), .. } = output else {
                panic!("unexpected output {output:?}");
            };
            request.cursor = Some(response.cursor);
            Some(response.events.iter().map(|event| event.data.event_type()).collect())
        }
    }

    #[test]
    fn new_reader_gets_earlier_alerts_and_only_later_events() {
        let (mut fixture, request) = (Fixture::new(), &mut EventsRequest::default());
        fixture.raise_alert();
        fixture.publish_outcomes("alice", 3);
        assert_eq!(fixture.poll_events(request).unwrap(), [EventType::Alert]);
        fixture.publish_outcomes("alice", 1);
        assert_eq!(fixture.poll_events(request).unwrap(), [EventType::Outcome]);
        assert_eq!(fixture.poll_events(request).unwrap(), []);
    }

    #[test]
    fn restricted_reader_gets_one_gap_and_the_events_after_its_verification() {
        let mut fixture = Fixture { is_restricted: true, ..Fixture::new() };
        let types = vec![EventType::Outcome];
        let request = &mut EventsRequest { types, wait_ms: 1000, ..Default::default() };
        assert_eq!(fixture.poll_events(request).unwrap(), []);
        for _ in 0..2 {
            assert_eq!(fixture.poll_events(request), None);
            fixture.publish_outcomes("alice", 2);
            assert_eq!(fixture.take_response(request).unwrap(), [EventType::Gap]);
        }
        fixture.is_restricted = false;
        assert_eq!(fixture.poll_events(request).unwrap(), [EventType::Outcome; 4]);
    }

    #[test]
    fn waiting_reader_wakes_only_for_its_agent() {
        let mut fixture = Fixture::new();
        let request =
            &mut EventsRequest { agent: "bob".parse().ok(), wait_ms: 1000, ..Default::default() };
        fixture.poll_events(request);
        assert_eq!(fixture.poll_events(request), None);
        fixture.publish_outcomes("alice", 1);
        assert_eq!(fixture.take_response(request), None);
        fixture.publish_outcomes("bob", 1);
        assert_eq!(fixture.take_response(request).unwrap(), [EventType::Outcome]);
    }

    #[test]
    fn cursor_of_another_process_yields_a_gap_even_if_its_number_is_reused() {
        let (mut fixture, request) = (Fixture::new(), &mut EventsRequest::default());
        fixture.raise_alert();
        fixture.publish_outcomes("alice", 1);
        fixture.poll_events(request);
        fixture.log = EventLog::new(ProcessId([2; 16]));
        fixture.publish_outcomes("alice", 1);
        assert_eq!(
            fixture.poll_events(request).unwrap(),
            [EventType::Gap, EventType::Alert, EventType::Outcome]
        );
    }

    #[test]
    fn overflow_yields_a_gap_only_for_readers_of_the_dropped_type() {
        let mut fixture = Fixture::new();
        let [mut outcomes, mut tasks] = [EventType::Outcome, EventType::Task]
            .map(|event_type| EventsRequest { types: vec![event_type], ..Default::default() });
        fixture.poll_events(&mut outcomes);
        fixture.poll_events(&mut tasks);
        fixture.publish_outcomes("alice", MAX_EVENT_COUNT + 1);
        assert_eq!(fixture.poll_events(&mut outcomes).unwrap()[0], EventType::Gap);
        assert_eq!(fixture.poll_events(&mut outcomes).unwrap()[0], EventType::Outcome);
        assert_eq!(fixture.poll_events(&mut tasks).unwrap(), []);
    }

    #[test]
    fn type_filter_does_not_hide_a_published_gap() {
        let mut fixture = Fixture::new();
        let request = &mut EventsRequest { types: vec![EventType::Outcome], ..Default::default() };
        fixture.poll_events(request);
        fixture
            .log
            .buffer
            .events
            .push_back(Event { time: fixture.io.now.wall, data: EventData::Gap });
        assert_eq!(fixture.poll_events(request).unwrap(), [EventType::Gap]);
    }

    #[test]
    fn idle_log_releases_old_events() {
        let mut fixture = Fixture::new();
        fixture.publish_outcomes("alice", 10_000);
        fixture.io.now.monotonic = fixture.log.next_timeout().unwrap();
        fixture.log.flush(&mut fixture.io, &fixture.alerts);
        assert_eq!(
            (fixture.log.buffer.events.len(), fixture.log.next_timeout()),
            (IDLE_EVENT_COUNT, None)
        );
    }
}
