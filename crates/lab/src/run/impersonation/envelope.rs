//! Seals envelopes with stolen keys, and sends them on links that carry the home hub's key.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::SystemTime;

use futures_util::FutureExt;
use tokio::sync::mpsc;
use zoweave_protocol::content::{MessageBody, MessageContent};
use zoweave_protocol::sealing::{SealRequest, Sealer};
use zoweave_protocol::wire::RelayFrame;
use zoweave_protocol::wire::lookup::MAX_QUERY_COUNT;
use zoweave_protocol::wire::relay::Transfer;
use zoweave_protocol::{
    Credentials, Envelope, EnvelopeHeader, EnvelopeKind, HubId, Instant, KeyEvent, KeyState,
    MessageId, Timestamp, codec,
};
use zoweave_runtime::network::ClientLink;

use super::StolenIdentity;
use super::round::connect_as_hub;
use crate::application::build_payload;
use crate::history::Forgery;
use crate::plan::MessageNumber;
use crate::run::Context;
use crate::run::lookup::HubLookup;

/// Lets the lab on any host recognize a forgery's message id in a rejection.
const FORGERY_ID_SUFFIX: &[u8; 8] = b"imposter";
const PAYLOAD_BYTES: usize = 1024;

pub(super) struct ForgeryRequest {
    pub message: MessageNumber,
    pub sender: Arc<StolenIdentity>,
    pub recipient: u32,
}

pub fn parse_forgery_id(id: MessageId) -> Option<MessageNumber> {
    let number = id.0.strip_suffix(FORGERY_ID_SUFFIX)?;
    Some(MessageNumber(u64::from_le_bytes(number.try_into().ok()?)))
}

fn build_forgery_id(message: MessageNumber) -> MessageId {
    let bytes = [message.0.to_le_bytes(), *FORGERY_ID_SUFFIX];
    MessageId(bytes.as_flattened().try_into().expect("two halves make 16 bytes"))
}

/// Drops a request whose recipient cannot be resolved, or whose hub cannot be reached.
pub(super) async fn send_to_hub(
    context: Arc<Context>,
    hub: u32,
    mut queue: mpsc::UnboundedReceiver<ForgeryRequest>,
) {
    let mut lookup = HubLookup::new(&context, hub);
    let mut links: HashMap<HubId, ClientLink> = HashMap::new();
    let mut requests = Vec::new();
    while queue.recv_many(&mut requests, MAX_QUERY_COUNT).await > 0 {
        let mut recipients: Vec<u32> = requests.iter().map(|request| request.recipient).collect();
        recipients.sort_unstable();
        recipients.dedup();
        let results = lookup.query_agents(&recipients).await.into_iter();
        let recipient_events: HashMap<u32, KeyEvent> =
            results.filter_map(|result| Some((result.agent, result.verified?.1.pop()?))).collect();
        for request in requests.drain(..) {
            let ForgeryRequest { message, ref sender, recipient } = request;
            let seal = |event| seal_forgery(&context, &request, event);
            let Some(envelope) = recipient_events.get(&recipient).and_then(seal) else { continue };
            let home = sender.notice.home();
            let link = match links.remove(&home).and_then(discard_replies) {
                Some(link) => Some(link),
                None => connect_as_hub(&context, home, context.cluster.keys.get_hub_id(hub)).await,
            };
            let Some(mut link) = link else { continue };
            let (time, tip) = (context.recorder.now(), sender.notice.tip.into());
            context.recorder.append(Forgery {
                time,
                message,
                sender: sender.agent,
                recipient,
                tip,
            });
            link.send(RelayFrame::Transfer(vec![Transfer::new(message.0, envelope)]));
            links.insert(home, link);
        }
    }
}

/// Returns the link if it is still open.
fn discard_replies(mut link: ClientLink) -> Option<ClientLink> {
    while let Some(result) = link.receive().now_or_never() {
        result.ok()?;
    }
    Some(link)
}

fn seal_forgery(
    context: &Context,
    request: &ForgeryRequest,
    recipient: &KeyEvent,
) -> Option<Envelope> {
    let StolenIdentity { agent, signing_key, notice, log } = &*request.sender;
    let scenario = &context.plan.scenario;
    let header = EnvelopeHeader {
        kind: EnvelopeKind::Message,
        sender: notice.agent,
        sender_hub: notice.home(),
        sender_tip: notice.tip,
        recipient: recipient.agent(),
        recipient_hub: recipient.home_hub(),
        encryption_sequence_number: recipient.sequence_number(),
        message_id: build_forgery_id(request.message),
        expires_at: Timestamp::from(SystemTime::now()) + scenario.settings.message_ttl,
    };
    let payload = build_payload(scenario.seed, request.message, *agent, PAYLOAD_BYTES);
    let content = MessageContent {
        sender_fence: KeyState::from_verified_event(log.last()?).fence,
        recipient_sequence_number: recipient.sequence_number(),
        body: MessageBody { payload, ..MessageBody::default() },
        ..MessageContent::default()
    };
    let request = SealRequest {
        header,
        credentials: Credentials::encode(
            notice,
            &log[log.len().saturating_sub(Credentials::MAX_EVENT_COUNT)..],
        ),
        content: codec::encode(&content).into(),
        signing_key,
        encryption_key: recipient.encryption_key(),
    };
    Sealer::default().seal_batch(Instant(0), &mut rand::rng(), vec![request]).pop()?.ok()
}
