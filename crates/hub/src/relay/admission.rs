//! Decides whether the hub takes an envelope from a link. Links are authenticated, so this needs no
//! public-key operation.

use zoweave_protocol::EnvelopeHeader;
use zoweave_protocol::limits::MAX_ENVELOPE_BYTES;
use zoweave_protocol::settings::MAX_MESSAGE_TTL;
use zoweave_protocol::wire::relay::Refusal;
use zoweave_runtime::LinkId;

use super::routes::is_serving;
use crate::Context;
use crate::links::LinkRole;
use crate::sessions::Sessions;

pub(super) fn check_envelope(
    context: &Context,
    sessions: &Sessions,
    (link, role): (LinkId, LinkRole),
    header: &EnvelopeHeader,
    size_bytes: usize,
) -> Result<(), Refusal> {
    let has_member =
        |home, hub| context.federation.get_group(home).is_some_and(|group| group.contains(hub));
    let (is_authorized, is_routable) = match role {
        // A former primary of the recipient's group forwards its mailboxes.
        LinkRole::InboundHub(peer) | LinkRole::OutboundHub(peer) => (
            has_member(header.sender_hub, peer) || has_member(header.recipient_hub, peer),
            header.recipient_hub == context.hub_id || context.is_member_of(header.recipient_hub),
        ),
        _ => (
            sessions.get_home(header.sender) == Some(header.sender_hub)
                && sessions.get_attached_link(header.sender) == Some(link),
            context.federation.get_hub(header.recipient_hub).is_some(),
        ),
    };
    let (now, skew) = (context.io.now.wall, context.config.settings.max_clock_skew);
    if !is_authorized {
        Err(Refusal::SenderNotAuthorized)
    } else if !is_routable {
        Err(Refusal::UnknownHub)
    } else if role != LinkRole::Node && !is_serving(context, header.recipient_hub) {
        Err(Refusal::NotPrimary)
    } else if size_bytes > MAX_ENVELOPE_BYTES {
        Err(Refusal::TooLarge)
    } else if !(now - skew..=now + MAX_MESSAGE_TTL + skew).contains(&header.expires_at) {
        Err(Refusal::InvalidExpiry { hub_time: now })
    } else {
        Ok(())
    }
}
