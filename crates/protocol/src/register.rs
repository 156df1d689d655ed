//! The register in which a group stores which replica of a node is active, and the rules for changing it.
//!
//! docs/protocol/register.md gives the rules.

use serde::{Deserialize, Serialize};

use crate::byte_array::TextFormat::Hex;
use crate::byte_array::define_byte_array;
use crate::{Domain, HubId, Invitation, ProcessId, PublicKey, Signature, SigningKey, Verify};

/// Three replicas, and room for their replacements.
pub const MAX_REPLICA_COUNT: usize = 8;

define_byte_array! {
    /// Identifies a replicated node. It is the digest of the register key, so nobody without that key can
    /// use it, even after the group has lost the register.
    RegisterId, 16, Hex, "register id"
}

define_byte_array! {
    /// Drawn at each join, so it identifies one complete copy of the store.
    MemberId, 16, Hex, "member id"
}

impl RegisterId {
    pub fn from_key(register_key: PublicKey) -> Self {
        let digest = blake3::derive_key("zoweave 4 register id", &register_key.0);
        Self(std::array::from_fn(|index| digest[index]))
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Register {
    /// Increases with each change.
    pub revision: u64,
    pub term: u64,
    /// The process that was granted `term`.
    pub active: ReplicaProcess,
    /// The synchronized set. It has the active replica.
    pub members: Vec<Member>,
    /// The keys of the replicas that may change the register.
    pub replicas: Vec<PublicKey>,
    /// Set in a sealed value: the register continues in the group of this hub.
    pub next_hub: Option<HubId>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaProcess {
    pub key: PublicKey,
    pub process_id: ProcessId,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub key: PublicKey,
    pub id: MemberId,
}

/// From `revision` on, the register is in the group of the invitation's hub.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegisterLocation {
    pub revision: u64,
    pub invitation: Invitation,
}

/// A compare-and-set.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegisterChange {
    /// `None` expects that the group has no such register.
    pub expected_revision: Option<u64>,
    pub kind: ChangeKind,
    /// Its `active` is the signer, except in an import.
    pub register: Register,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChangeKind {
    /// The active replica changes `members` or `replicas`, or seals the register.
    Update,
    /// A running member takes the next term. The hub probes the active replica.
    Takeover,
    /// A restarted member takes the next term. The hub probes all members.
    Restart,
    /// On an operator's command, any listed replica takes a later term. The hub probes all members.
    Force,
    /// The running active replica creates the register, or replaces one that the group has rolled back.
    Rewrite,
    /// Any listed replica copies the value with which another group's register was sealed.
    Import,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum RegisterRefusal {
    #[error("the register does not have the expected revision")]
    Conflict,
    #[error("the signer may not make this change to the register")]
    NotPermitted,
    #[error("the new register has invalid members, replicas, revision or term")]
    InvalidValue,
    #[error("replica {0} is running")]
    ReplicaRunning(PublicKey),
    #[error("the node's invitation or group is at the hub's limit on registers")]
    LimitExceeded,
}

/// What a replica answers to the hub's probe.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum ProbeAnswer {
    /// `member_id` is `None` in a restarted process, until it has joined or taken a term.
    Running { member_id: Option<MemberId> },
    /// The replica hands over, and prevents no takeover.
    Resigned,
}

impl Register {
    pub fn get_member_id(&self, key: PublicKey) -> Option<MemberId> {
        self.members.iter().find(|member| member.key == key).map(|member| member.id)
    }

    /// Returns the change with which the active replica applies `edit` to `members` and `replicas`.
    pub fn build_update(&self, edit: impl FnOnce(&mut Self)) -> RegisterChange {
        self.build_change(ChangeKind::Update, edit)
    }

    /// Returns the change that gives `active` the next term, with itself as the only member.
    pub fn build_takeover(
        &self,
        kind: ChangeKind,
        active: ReplicaProcess,
        member_id: MemberId,
    ) -> RegisterChange {
        self.build_change(kind, |register| {
            (register.term, register.active) = (self.term.saturating_add(1), active);
            register.members = vec![Member { key: active.key, id: member_id }];
        })
    }

    /// Returns the change that continues this sealed value in a group that has `stored`.
    pub fn build_import(&self, stored: Option<&Register>) -> RegisterChange {
        let change = self.build_change(ChangeKind::Import, |register| register.next_hub = None);
        RegisterChange { expected_revision: stored.map(|stored| stored.revision), ..change }
    }

    fn build_change(&self, kind: ChangeKind, edit: impl FnOnce(&mut Self)) -> RegisterChange {
        let mut register = Self { revision: self.revision.saturating_add(1), ..self.clone() };
        edit(&mut register);
        RegisterChange { expected_revision: Some(self.revision), kind, register }
    }

    fn is_well_formed(&self) -> bool {
        let Self { active, members, replicas, .. } = self;
        let count_replicas = |key| replicas.iter().filter(|replica| **replica == key).count();
        let count_members = |key| members.iter().filter(|member| member.key == key).count();
        replicas.len().max(members.len()) <= MAX_REPLICA_COUNT
            && replicas.iter().all(|&key| count_replicas(key) == 1)
            && (members.iter())
                .all(|member| count_members(member.key) == 1 && count_replicas(member.key) == 1)
            && count_members(active.key) == 1
    }
}

impl RegisterChange {
    /// Checks all but the probes and the limits. `signer` has shown that it has the register key.
    pub fn check(
        &self,
        stored: Option<&Register>,
        signer: ReplicaProcess,
    ) -> Result<(), RegisterRefusal> {
        let require = |condition: bool, refusal| condition.then_some(()).ok_or(refusal);
        let new = &self.register;
        require(new.is_well_formed(), RegisterRefusal::InvalidValue)?;
        let is_signer = match self.kind {
            ChangeKind::Import => new.replicas.contains(&signer.key),
            _ => new.active == signer,
        };
        require(is_signer, RegisterRefusal::NotPermitted)?;
        let stored_revision = stored.map(|stored| stored.revision);
        require(stored_revision == self.expected_revision, RegisterRefusal::Conflict)?;
        let Some(stored) = stored else {
            let is_creation =
                matches!(self.kind, ChangeKind::Force | ChangeKind::Rewrite | ChangeKind::Import);
            return require(is_creation, RegisterRefusal::NotPermitted);
        };
        let member_id = stored.get_member_id(signer.key);
        let (is_permitted, is_valid) = match self.kind {
            // It replaces what an earlier stay in this group has left.
            ChangeKind::Import => (true, true),
            _ if stored.next_hub.is_some() => (false, false),
            ChangeKind::Update => (stored.active == signer, new.term == stored.term),
            ChangeKind::Takeover | ChangeKind::Restart => (
                member_id.is_some(),
                member_id.is_some_and(|id| *self == stored.build_takeover(self.kind, signer, id))
                    && new.term > stored.term,
            ),
            ChangeKind::Force | ChangeKind::Rewrite => {
                (stored.replicas.contains(&signer.key), new.term > stored.term)
            }
        };
        require(is_permitted, RegisterRefusal::NotPermitted)?;
        require(is_valid && new.revision > stored.revision, RegisterRefusal::InvalidValue)
    }

    /// Whether the hub must refuse this change of `stored` if `process` gives `answer` to a probe.
    pub fn is_prevented_by(
        &self,
        stored: &Register,
        process: ReplicaProcess,
        answer: ProbeAnswer,
    ) -> bool {
        let ProbeAnswer::Running { member_id } = answer else { return false };
        let is_member = member_id.is_some() && member_id == stored.get_member_id(process.key);
        self.requires_probe_of(stored, process) && (process == stored.active || is_member)
    }

    pub fn requires_probe_of(&self, stored: &Register, process: ReplicaProcess) -> bool {
        process != self.register.active
            && match self.kind {
                ChangeKind::Update | ChangeKind::Rewrite | ChangeKind::Import => false,
                ChangeKind::Takeover => process == stored.active,
                ChangeKind::Restart | ChangeKind::Force => {
                    stored.get_member_id(process.key).is_some()
                }
            }
    }

    /// The change names the signer's process, so no other can repeat it, even after a group restore.
    /// An import is the same whoever sends it.
    pub fn sign(&self, replica_key: &SigningKey) -> Signature {
        replica_key.sign(Domain::RegisterChange, self)
    }

    #[must_use]
    pub fn verify(&self, replica_key: PublicKey, signature: &Signature) -> bool {
        replica_key.verify(Domain::RegisterChange, self, signature)
    }
}

/// A replica's secrets. No backup has them.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ReplicaKeys {
    /// The same at all replicas of a node.
    pub register_key: SigningKey,
    pub replica_key: SigningKey,
}

impl ReplicaKeys {
    pub fn register_id(&self) -> RegisterId {
        RegisterId::from_key(self.register_key.public_key())
    }
}

/// The term in which a replica runs the node's agents.
#[derive(Debug, Clone)]
pub struct ActiveTerm {
    pub keys: ReplicaKeys,
    pub term: u64,
}

/// Shows that a process has both [`ReplicaKeys`]. Only that process can present it, since a join proves
/// the process id.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaProof {
    register_key: PublicKey,
    pub replica_key: PublicKey,
    /// The term of the process's logins and reports. A process without one only uses the register.
    pub term: Option<u64>,
    register_signature: Signature,
    replica_signature: Signature,
}

impl ReplicaProof {
    pub fn new(keys: &ReplicaKeys, process_id: ProcessId, term: Option<u64>) -> Self {
        let signers = [&keys.register_key, &keys.replica_key];
        let [register_key, replica_key] = signers.map(SigningKey::public_key);
        let signed = (process_id, register_key, replica_key, term);
        let [register_signature, replica_signature] =
            signers.map(|key| key.sign(Domain::Replica, &signed));
        Self { register_key, replica_key, term, register_signature, replica_signature }
    }

    /// Returns the register's id if both signatures are valid.
    pub fn verify(&self, process_id: ProcessId) -> Option<RegisterId> {
        let signed = (process_id, self.register_key, self.replica_key, self.term);
        (self.register_key.verify(Domain::Replica, &signed, &self.register_signature)
            && self.replica_key.verify(Domain::Replica, &signed, &self.replica_signature))
        .then(|| RegisterId::from_key(self.register_key))
    }
}

#[cfg(test)]
mod tests {
    use super::ChangeKind::{Force, Restart, Rewrite, Takeover};
    use super::RegisterRefusal::{Conflict, InvalidValue, NotPermitted};
    use super::*;

    fn build_process(index: u8) -> ReplicaProcess {
        ReplicaProcess { key: PublicKey([index; 32]), process_id: ProcessId([index; 16]) }
    }

    /// Replica 0 is active, 1 is a member, and 2 is only listed.
    fn build_register() -> Register {
        let build_member =
            |index| Member { key: PublicKey([index; 32]), id: MemberId([index; 16]) };
        Register {
            revision: 7,
            term: 3,
            active: build_process(0),
            members: (0..2).map(build_member).collect(),
            replicas: (0..3).map(|index| PublicKey([index; 32])).collect(),
            next_hub: None,
        }
    }

    fn build_takeover(kind: ChangeKind, index: u8) -> RegisterChange {
        build_register().build_takeover(kind, build_process(index), MemberId([index; 16]))
    }

    #[test]
    fn only_the_permitted_changes_pass() {
        let stored = build_register();
        let update = |edit: fn(&mut Register)| stored.build_update(edit);
        let edit_takeover = |kind, index, edit: fn(&mut Register)| {
            let mut change = build_takeover(kind, index);
            edit(&mut change.register);
            change
        };
        let stale = RegisterChange { expected_revision: Some(6), ..build_takeover(Takeover, 1) };
        let cases = [
            ("removal", 0, update(|new| new.members.truncate(1)), Ok(())),
            ("active left out", 0, update(|new| _ = new.members.remove(0)), Err(InvalidValue)),
            ("unlisted member", 0, update(|new| new.replicas.truncate(1)), Err(InvalidValue)),
            ("same revision", 0, update(|new| new.revision = 7), Err(InvalidValue)),
            ("update of the term", 0, update(|new| new.term = 4), Err(InvalidValue)),
            ("update by a standby", 1, update(|_| {}), Err(NotPermitted)),
            ("update of active", 1, update(|new| new.active = build_process(1)), Err(NotPermitted)),
            ("takeover", 1, build_takeover(Takeover, 1), Ok(())),
            ("stale takeover", 1, stale, Err(Conflict)),
            ("takeover for another", 0, build_takeover(Takeover, 1), Err(NotPermitted)),
            ("takeover from outside the set", 2, build_takeover(Takeover, 2), Err(NotPermitted)),
            ("restart from outside the set", 2, build_takeover(Restart, 2), Err(NotPermitted)),
            (
                "takeover with another member id",
                1,
                edit_takeover(Takeover, 1, |new| new.members[0].id = MemberId::MAX),
                Err(InvalidValue),
            ),
            (
                "takeover that changes the replicas",
                1,
                edit_takeover(Takeover, 1, |new| new.replicas.truncate(2)),
                Err(InvalidValue),
            ),
            ("force from outside the set", 2, build_takeover(Force, 2), Ok(())),
            ("same term", 0, edit_takeover(Rewrite, 0, |new| new.term = 3), Err(InvalidValue)),
            (
                "rewrite by an unlisted key",
                3,
                edit_takeover(Rewrite, 3, |new| new.replicas[0] = PublicKey([3; 32])),
                Err(NotPermitted),
            ),
        ];
        for (name, signer, change, expected) in cases {
            assert_eq!(change.check(Some(&stored), build_process(signer)), expected, "{name}");
        }
    }

    #[test]
    fn sealed_register_accepts_only_a_later_import() {
        let sealed = Register { next_hub: Some(HubId([9; 32])), ..build_register() };
        let mut changes =
            Vec::from([Takeover, Restart, Force, Rewrite].map(|kind| build_takeover(kind, 0)));
        changes.push(sealed.build_update(|new| new.next_hub = None));
        for change in changes {
            assert_eq!(change.check(Some(&sealed), build_process(0)), Err(NotPermitted));
        }
        let [earlier, later] = [5, 8].map(|revision| Register { revision, ..sealed.clone() });
        let cases = [
            (None, 2, Ok(())),
            (None, 3, Err(NotPermitted)),
            (Some(&earlier), 1, Ok(())),
            (Some(&later), 1, Err(InvalidValue)),
        ];
        for (stored, signer, expected) in cases {
            assert_eq!(sealed.build_import(stored).check(stored, build_process(signer)), expected);
        }
    }

    #[test]
    fn standby_cannot_take_over_a_lost_register() {
        for (kind, expected) in [(Takeover, Err(NotPermitted)), (Rewrite, Ok(()))] {
            let change = RegisterChange { expected_revision: None, ..build_takeover(kind, 1) };
            assert_eq!(change.check(None, build_process(1)), expected);
        }
    }

    #[test]
    fn restart_yields_to_running_members_only() {
        let stored = build_register();
        let restarted = ReplicaProcess { process_id: ProcessId::MAX, ..stored.active };
        let change = stored.build_takeover(Restart, restarted, MemberId([0; 16]));
        let cases = [(Some(1), true), (Some(9), false), (None, false)];
        for (member_id, expected) in cases {
            let answer = ProbeAnswer::Running { member_id: member_id.map(|id| MemberId([id; 16])) };
            assert_eq!(change.is_prevented_by(&stored, build_process(1), answer), expected);
        }
        assert!(!change.is_prevented_by(&stored, stored.active, ProbeAnswer::Resigned));
    }
}
