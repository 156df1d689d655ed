//! Tells operators what waits in the outbox, at which hop, and since when.

use std::collections::BTreeMap;

use zoweave_client::types::{
    ApiError, ErrorCode, ListQuery, MessageInfo, MessageKey, Page, StreamInfo, WaitCause, WaitInfo,
};
use zoweave_protocol::content::Rejection;
use zoweave_protocol::wire::relay::{CUT_THROUGH_TIMEOUT, Location, Refusal};
use zoweave_protocol::{AgentId, HubId, Instant, MessageId, Timestamp};
use zoweave_runtime::Store;

use super::Outbox;
use super::expiration::MessageRecord;
use super::stream::{Stream, StreamKey};
use super::tables::{OutboxKey, PENDING, PendingMessage};
use crate::messaging::services::Services;
use crate::messaging::transport::Transmitter;
use crate::pins::Resolution;
use crate::statistics::HubBacklog;

/// The latest reason that this process has seen for a stream's lack of progress.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Diagnosis {
    Refused(Refusal),
    Rejected(Rejection),
    ReceiptRejected,
    /// Of the stream's first message.
    Located(Location),
}

impl Stream {
    pub(super) fn set_diagnosis(&mut self, now: Instant, diagnosis: Diagnosis) {
        if self.diagnosis.is_none_or(|(current, _)| current != diagnosis) {
            self.diagnosis = Some((diagnosis, now));
        }
    }

    fn read_head_created_at(&self, store: &Store, agent: AgentId) -> Option<Timestamp> {
        self.head_created_at.or_else(|| store.get(&PENDING, &(agent, self.head?))?.created_at)
    }
}

impl Outbox {
    pub fn measure_backlogs(&self, store: &Store) -> BTreeMap<HubId, HubBacklog> {
        let mut backlogs = BTreeMap::<_, HubBacklog>::new();
        for (key, stream) in self.streams.iter() {
            let Some(hub) = stream.hub else { continue };
            let backlog = backlogs.entry(hub).or_default();
            backlog.message_count += stream.usage.message_count;
            backlog.byte_count += stream.usage.byte_count;
            let times = [backlog.oldest_created_at, stream.read_head_created_at(store, key.agent)];
            backlog.oldest_created_at = times.into_iter().flatten().min();
        }
        backlogs
    }

    pub(super) fn list_streams(
        &mut self,
        services: &mut Services,
        transmitter: &Transmitter,
        query: &ListQuery,
    ) -> Result<Page<StreamInfo>, ApiError> {
        if query.after.is_some() {
            return Err(ApiError::invalid_after());
        }
        let agent = query.agent.as_ref().map(|name| services.find_agent(name)).transpose()?;
        let mut keys: Vec<_> = (self.streams.iter())
            .filter(|(key, _)| agent.is_none_or(|agent| agent == key.agent))
            .map(|(key, stream)| {
                (stream.read_head_created_at(services.store(), key.agent), key.clone())
            })
            .collect();
        keys.sort_unstable();
        let oldest_keys = keys.into_iter().take(query.limit);
        let items =
            oldest_keys.filter_map(|(_, key)| self.describe_stream(services, transmitter, key));
        Ok(Page { items: items.collect(), next: None })
    }

    pub(super) fn list_messages(
        &mut self,
        services: &mut Services,
        transmitter: &Transmitter,
        query: &ListQuery,
    ) -> Result<Page<MessageInfo>, ApiError> {
        let range = services.parse_list_range(query, MessageId::MIN..=MessageId::MAX)?;
        let rows = services.store().scan(&PENDING, range, query.limit);
        let messages = rows.into_iter().filter_map(|((agent, id), _)| {
            let key = MessageKey { agent: services.get_agent_name(agent)?, id, send_id: None };
            self.describe_message(services, transmitter, key).ok()
        });
        Ok(query
            .collect_page(messages, |info| format!("{}/{}", info.outcome.agent, info.outcome.id)))
    }

    pub(super) fn describe_message(
        &mut self,
        services: &mut Services,
        transmitter: &Transmitter,
        MessageKey { agent: name, id, send_id }: MessageKey,
    ) -> Result<MessageInfo, ApiError> {
        let key @ (agent, _) = (services.find_agent(&name)?, id);
        let Some(record) = self.resolve_send(services, key, send_id) else {
            let suffix = send_id.map(|id| format!(" with send_id {id}")).unwrap_or_default();
            let message = format!("agent {name} has no record of message {id}{suffix}");
            return Err(ApiError::new(ErrorCode::NotFound, message));
        };
        let outcome = record.to_outcome(name, id);
        match record {
            MessageRecord::Pending(message) => {
                self.refresh_diagnosis(services.now().monotonic, &message.build_stream_key(agent));
                let age = message.created_at.map(|time| services.now().wall.duration_since(time));
                let (wait, waiting_for) =
                    self.describe_wait(services, transmitter, key, &message).unzip();
                Ok(MessageInfo {
                    outcome,
                    recipient: message.recipient,
                    expires_at: message.expires_at,
                    task: message.compute_task_key(key).map(|(_, task)| task),
                    waiting_for,
                    wait,
                    age_ms: age.map(|age| age.as_millis() as u64),
                    times: None,
                })
            }
            MessageRecord::Finished(message) => Ok(MessageInfo {
                outcome,
                recipient: message.recipient,
                expires_at: message.expires_at,
                task: message.task,
                waiting_for: None,
                wait: None,
                age_ms: None,
                times: Some(message.describe_times()),
            }),
        }
    }

    fn describe_stream(
        &mut self,
        services: &mut Services,
        transmitter: &Transmitter,
        key: StreamKey,
    ) -> Option<StreamInfo> {
        let &Stream { head, usage, hub, .. } = self.streams.get(&key)?;
        let head =
            MessageKey { agent: services.get_agent_name(key.agent)?, id: head?, send_id: None };
        Some(StreamInfo {
            recipient_hub: get_hub_name(services, hub),
            queue: key.queue,
            message_count: usage.message_count,
            byte_count: usage.byte_count,
            oldest_message: self.describe_message(services, transmitter, head).ok()?,
        })
    }

    /// Probes a stream that makes no progress, so that the next query gets a recent answer.
    fn refresh_diagnosis(&mut self, now: Instant, key: &StreamKey) {
        let Some(stream) = self.streams.get_mut(key) else { return };
        if stream
            .awaited_since
            .is_some_and(|since| since.max(stream.inspected_at) + CUT_THROUGH_TIMEOUT <= now)
        {
            stream.inspected_at = now;
            stream.start_probes();
            self.streams.schedule(key);
        }
    }

    /// The text completes the phrase "waiting for".
    fn describe_wait(
        &self,
        services: &mut Services,
        transmitter: &Transmitter,
        key @ (agent, id): OutboxKey,
        message: &PendingMessage,
    ) -> Option<(WaitInfo, String)> {
        let stream = self.streams.get(&message.build_stream_key(agent))?;
        let is_transmitted = stream.has_passed(message);
        let mut since = None;
        let (cause, detail) = if !services.is_attached(agent) {
            let state = services.get_agent_state(agent)?;
            let cause = services.identity.get_agent(agent)?.explain_wait(services.links);
            (WaitCause::SenderNotAttached, cause.or_else(|| Some(format!("its state is {state}"))))
        } else if !services.pins.is_synchronized() {
            (WaitCause::PinsOutdated, None)
        } else if let Resolution::Pending =
            services.pins.resolve_peer(services.context, message.recipient, stream.hub)
        {
            // A probe needs the lookup too, so any diagnosis may be outdated.
            (WaitCause::KeyLookup, None)
        } else {
            since = stream.diagnosis.map(|(_, since)| since);
            match stream.diagnosis.map(|(diagnosis, _)| diagnosis) {
                Some(Diagnosis::Refused(refusal)) => {
                    (WaitCause::Refused, Some(refusal.to_string()))
                }
                Some(Diagnosis::Rejected(rejection)) => {
                    (WaitCause::Rejected, Some(rejection.to_string()))
                }
                Some(Diagnosis::ReceiptRejected) => (WaitCause::ReceiptRejected, None),
                _ if !transmitter.is_responsive(
                    services.identity.get_attached(agent)?.link,
                    services.now().monotonic,
                ) =>
                {
                    (WaitCause::SenderHubSilent, None)
                }
                _ if !is_transmitted
                    || transmitter.is_unanswered(message.build_envelope_key(key)) =>
                {
                    (WaitCause::SenderLinkBusy, None)
                }
                Some(Diagnosis::Located(Location::Claimed))
                    if stream.head != Some(id) && !stream.is_known_as_claimed(message) =>
                {
                    (WaitCause::Queued, None)
                }
                Some(Diagnosis::Located(location)) => (convert_location(location), None),
                None => (WaitCause::InTransit, None),
            }
        };
        let peer = match cause {
            WaitCause::SenderNotAttached
            | WaitCause::PinsOutdated
            | WaitCause::SenderUnverified
            | WaitCause::SenderLinkBusy
            | WaitCause::SenderHubSilent => {
                get_hub_name(services, Some(services.identity.get_agent(agent)?.hub()))
            }
            WaitCause::KeyLookup
            | WaitCause::RecipientHubUnreachable
            | WaitCause::RecipientHubSilent
            | WaitCause::HubLinkBusy
            | WaitCause::ClaimUnconfirmed
            | WaitCause::RecipientHubRecovering => get_hub_name(services, stream.hub),
            _ => None,
        };
        let transfer = (services.files.describe_transfer(message.position))
            .filter(|_| matches!(cause, WaitCause::Queued | WaitCause::InTransit));
        let separator = if cause == WaitCause::SenderNotAttached { ";" } else { ", because" };
        let wait = WaitInfo {
            hop: cause.hop(),
            peer: peer.unwrap_or_else(|| message.recipient.to_string()),
            cause,
            duration_ms: since
                .map(|since| services.now().monotonic.duration_since(since).as_millis() as u64),
        };
        Some((
            wait,
            detail.map_or_else(
                || transfer.unwrap_or_else(|| cause.description().into()),
                |detail| format!("{}{separator} {detail}", cause.description()),
            ),
        ))
    }
}

fn get_hub_name(services: &Services, hub: Option<HubId>) -> Option<String> {
    Some(services.context.federation.get_hub(hub?)?.name.to_string())
}

fn convert_location(location: Location) -> WaitCause {
    match location {
        Location::Missing | Location::Finished => WaitCause::InTransit,
        Location::PeerUnreachable => WaitCause::RecipientHubUnreachable,
        Location::PeerSilent => WaitCause::RecipientHubSilent,
        Location::PeerBusy => WaitCause::HubLinkBusy,
        Location::HubRecovering => WaitCause::RecipientHubRecovering,
        Location::RecipientAbsent => WaitCause::RecipientAbsent,
        Location::RecipientSilent => WaitCause::RecipientSilent,
        Location::RecipientBusy => WaitCause::RecipientLinkBusy,
        Location::InboxFull => WaitCause::InboxFull,
        Location::Queued => WaitCause::Queued,
        Location::Claimed => WaitCause::Claimed,
        Location::AwaitingNotice => WaitCause::SenderUnverified,
        Location::AwaitingHub => WaitCause::ClaimUnconfirmed,
    }
}
