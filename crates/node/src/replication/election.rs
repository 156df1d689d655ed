//! Decides whether a replica that is not active may ask for the next term.

use zoweave_client::types::{ApiError, ErrorCode};
use zoweave_protocol::mutation::{Rule, is_removed};
use zoweave_protocol::register::{
    ChangeKind, Member, MemberId, Register, RegisterChange, ReplicaProcess,
};
use zoweave_protocol::wire::replica::{CommitPosition, PeerRole};
use zoweave_protocol::{PublicKey, Timestamp};

use super::ReplicaList;
use super::peers::Peers;

/// Why a restarted member may not take the next term.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum RestartObstacle {
    /// This member may have the only copy of a commit.
    AbsentMember(PublicKey),
    /// This member runs, or has a later commit, so it takes the term.
    BetterMember(PublicKey),
}

/// Compares `last_commit` with that of every other member. Of two equal members, both ask.
pub(super) fn check_restart(
    register: &Register,
    peers: &Peers,
    own_key: PublicKey,
    last_commit: CommitPosition,
) -> Result<(), RestartObstacle> {
    for &Member { key, .. } in register.members.iter().filter(|member| member.key != own_key) {
        let status = (peers.get_peer(key).and_then(|peer| peer.status))
            .filter(|status| (status.term, status.revision) == (register.term, register.revision));
        match status.map(|status| status.role) {
            None if is_removed(Rule::RestartAwaitsEveryMember) => {}
            None => return Err(RestartObstacle::AbsentMember(key)),
            Some(PeerRole::Waiting { last_commit: other })
                if other <= Some(last_commit) || is_removed(Rule::HighestCommitWins) => {}
            Some(_) => return Err(RestartObstacle::BetterMember(key)),
        }
    }
    Ok(())
}

/// Returns a change that makes `process` the only member, whatever the register says.
///
/// `latest_known` is the highest term and revision that this process has seen anywhere. If `stored`
/// is older, the group has lost changes, and the clock exceeds any term that it has forgotten.
pub(super) fn build_replacement(
    kind: ChangeKind,
    stored: Option<&Register>,
    (latest_known, now): ((u64, u64), Timestamp),
    (process, member_id): (ReplicaProcess, MemberId),
    list: &ReplicaList,
) -> RegisterChange {
    let stored_version = stored.map_or((0, 0), |register| (register.term, register.revision));
    let floor = if stored_version < latest_known { now.0 } else { 0 };
    let advance = |stored: u64, known: u64| stored.max(known).saturating_add(1).max(floor);
    let register = Register {
        term: advance(stored_version.0, latest_known.0),
        revision: advance(stored_version.1, latest_known.1),
        active: process,
        members: vec![Member { key: process.key, id: member_id }],
        replicas: list.list_keys(),
    };
    RegisterChange { expected_revision: stored.map(|register| register.revision), kind, register }
}

pub(super) fn build_already_active_error() -> ApiError {
    ApiError::new(ErrorCode::InvalidState, "this replica is already the active one")
}
