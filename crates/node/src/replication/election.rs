//! Decides whether a replica that is not active may ask for the next term.

use zoweave_client::types::{ApiError, ErrorCode};
use zoweave_protocol::mutation::{Rule, is_removed};
use zoweave_protocol::register::{
    ChangeKind, Member, MemberId, Register, RegisterChange, ReplicaProcess,
};
use zoweave_protocol::wire::replica::{CommitPosition, PeerRole, PeerStatus};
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
    last_commit: Option<CommitPosition>,
) -> Result<(), RestartObstacle> {
    for &Member { key, .. } in register.members.iter().filter(|member| member.key != own_key) {
        let status = (peers.get_peer(key).and_then(|peer| peer.status))
            .filter(|status| (status.term, status.revision) == (register.term, register.revision));
        match status.map(|status| status.role) {
            None if is_removed(Rule::RestartAwaitsEveryMember) => {}
            None => return Err(RestartObstacle::AbsentMember(key)),
            Some(PeerRole::Waiting { last_commit: other, is_member })
                if !is_member || other <= last_commit || is_removed(Rule::HighestCommitWins) => {}
            Some(_) => return Err(RestartObstacle::BetterMember(key)),
        }
    }
    Ok(())
}

/// Returns a waiting replica whose store has a later commit than `last_commit`.
pub(super) fn find_later_store(
    peers: &Peers,
    last_commit: Option<CommitPosition>,
) -> Option<PublicKey> {
    let commits = peers.list_statuses().filter_map(|(key, status)| match status.role {
        PeerRole::Waiting { last_commit, .. } => Some((last_commit, key)),
        _ => None,
    });
    commits.max().filter(|(other, _)| *other > last_commit).map(|(_, key)| key)
}

/// Returns one of `members` that may have taken a term that the group has forgotten. `stored` is the
/// group's value after the loss, so a status with its version is not from before that.
///
/// A member with a later term in its store ends this replica's term anyway. One without a store
/// cannot tell, and one that the operator has removed is no peer.
pub(super) fn find_possible_successor(
    mut members: impl Iterator<Item = PublicKey>,
    peers: &Peers,
    stored: Option<&Register>,
) -> Option<PublicKey> {
    let denies_takeover = |status: PeerStatus| {
        (status.term, status.revision) == get_version(stored)
            && matches!(
                status.role,
                PeerRole::Standby | PeerRole::Waiting { last_commit: Some(_), .. }
            )
    };
    members.find(|key| {
        peers.get_peer(*key).is_some_and(|peer| !peer.status.is_some_and(denies_takeover))
    })
}

/// Returns the highest term and revision that `status` shows.
pub(super) fn get_known_version(status: PeerStatus) -> (u64, u64) {
    let store_term = match status.role {
        PeerRole::Waiting { last_commit: Some(commit), .. } => commit.term,
        _ => 0,
    };
    (status.term, status.revision).max((store_term, 0))
}

pub(super) fn get_version(register: Option<&Register>) -> (u64, u64) {
    register.map_or((0, 0), |register| (register.term, register.revision))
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
    let stored_version = get_version(stored);
    let floor = if stored_version < latest_known { now.0 } else { 0 };
    let advance = |stored: u64, known: u64| stored.max(known).saturating_add(1).max(floor);
    let register = Register {
        term: advance(stored_version.0, latest_known.0),
        revision: advance(stored_version.1, latest_known.1),
        active: process,
        members: vec![Member { key: process.key, id: member_id }],
        replicas: list.list_keys(),
        next_hub: None,
    };
    RegisterChange { expected_revision: stored.map(|register| register.revision), kind, register }
}

pub(super) fn build_already_active_error() -> ApiError {
    ApiError::new(ErrorCode::InvalidState, "this replica is already the active one")
}
