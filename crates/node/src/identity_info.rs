//! The API's form of an agent's verified keys.

use zoweave_client::types::{IdentityInfo, IdentityStatus, KeyStateInfo, NoticeInfo};
use zoweave_protocol::{AgentId, Federation, KeyState, Notice, codec};

/// Describes a verified `key_state` and the valid `notice` for it.
pub fn describe_identity(
    id: AgentId,
    status: IdentityStatus,
    key_state: Option<&KeyState>,
    notice: Option<&Notice>,
    federation: &Federation,
) -> IdentityInfo {
    let key_state = key_state.map(|state| KeyStateInfo {
        tip: state.tip,
        hub: federation.format_hub_name(state.home_hub),
        signing_key: state.signing_key,
        encryption_key: state.encryption_key,
    });
    let notice = notice.map(|notice| NoticeInfo {
        tip: notice.tip,
        home_hub: notice.home(),
        issued_at: notice.issued_at(),
        encoded: codec::encode(notice).into(),
    });
    IdentityInfo { id, status, key_state, notice }
}
