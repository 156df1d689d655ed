//! Selects the keys of the node's access lists. docs/protocol/access-lists.md specifies them.

use serde::{Deserialize, Serialize};
use zoweave_protocol::RotationSecret;
use zoweave_protocol::collections::HashSet;
use zoweave_protocol::wire::access::AccessKey;
use zoweave_runtime::Store;

use super::entries::{build_revocation, has_entry};
use crate::access_journal::{AccessChange, AccessEntry};
use crate::identity::keys::Keys;

/// What the available rotation secrets imply.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct DerivedKeys {
    pub current_key: AccessKey,
    /// The key that a command of this node replaces by `current_key`, until `entries` are stored.
    pub replaced_key: Option<AccessKey>,
    /// The newest secret's first key, where a rebuilt node starts, and then the others from newest to oldest.
    pub former_keys: Vec<AccessKey>,
    /// They revoke the replaced secrets, and announce the generation of `current_key` unless that is 0.
    pub entries: Vec<AccessEntry>,
}

impl From<AccessKey> for DerivedKeys {
    fn from(current_key: AccessKey) -> Self {
        Self { current_key, replaced_key: None, former_keys: Vec::new(), entries: Vec::new() }
    }
}

/// Returns `None` unless the node's current secret is available. `announcements` may be forged.
pub(super) fn derive_keys(
    store: &Store,
    keys: &mut Keys,
    has_attached: bool,
    announcements: &[AccessEntry],
) -> Option<DerivedKeys> {
    let mut secrets = keys.list_own_secrets();
    let owner_tags: HashSet<_> = keys.list_active_owner_tags().collect();
    // A replacement that reached no node leaves an unused secret in its file. Only an attach of this
    // process shows that the agents' stored logs are current.
    let is_used = |secret: &RotationSecret| {
        let owner_tag = secret.derive_owner_tag();
        owner_tags.contains(&owner_tag) || keys.secrets.revocations.successor == Some(owner_tag)
    };
    if let Some(index) = secrets.iter().rposition(is_used).filter(|_| has_attached) {
        secrets.truncate(index + 1);
    }
    let newest = secrets.last()?;
    let list_generations = |secret: &RotationSecret| {
        let authentic = (announcements.iter())
            .filter(|entry| **entry == build_announcement(secret, entry.revision));
        let mut generations: HashSet<u64> = authentic.map(|entry| entry.revision).collect();
        generations.insert(0);
        generations.sort();
        generations
    };
    // A thief with a replaced secret can announce generations that have no `RevokedList` entry.
    let revoke_generations = |secret, first_generation| {
        let generations = list_generations(secret)
            .into_iter()
            .filter(move |&generation| generation >= first_generation);
        generations.map(move |generation| {
            build_revocation(AccessKey::derive_generation(secret, generation).derive_list_id())
        })
    };
    if has_entry(store, &build_secret_revocation(newest).change) {
        return Some(DerivedKeys {
            current_key: AccessKey::derive(newest),
            replaced_key: None,
            former_keys: Vec::new(),
            entries: revoke_generations(newest, 0).collect(),
        });
    }
    let is_revoked = |secret: &&RotationSecret| {
        keys.secrets.revocations.is_secret_revoked(secret.derive_owner_tag())
    };
    let mut entries =
        Vec::from_iter(secrets.iter().filter(is_revoked).map(build_secret_revocation));
    let recorded = &mut keys.secrets.revocations.access_generation;
    // A restored journal can precede the replacement of the secret to which its generation belongs.
    let is_outdated =
        secrets.iter().rev().skip(1).any(|secret| list_generations(secret).contains(&*recorded));
    let announced = list_generations(newest).into_iter().fold(0, u64::max);
    let generation = if is_outdated { announced } else { announced.max(*recorded) };
    *recorded = generation;
    let replaced_secret = secrets.iter().rev().nth(1).filter(|secret| {
        let revocation = build_secret_revocation(secret);
        entries.contains(&revocation) && !has_entry(store, &revocation.change)
    });
    let replaced_key =
        replaced_secret.or((generation > announced).then_some(newest)).map(|secret| {
            AccessKey::derive_generation(
                secret,
                list_generations(secret).into_iter().fold(0, u64::max),
            )
        });
    // Release 0.2 recorded no revocation of a replaced secret.
    let first_used =
        secrets.iter().position(|secret| owner_tags.contains(&secret.derive_owner_tag()));
    entries.extend(secrets[..first_used.unwrap_or(0)].iter().map(build_secret_revocation));
    for secret in &secrets[..secrets.len() - 1] {
        let revocation = build_secret_revocation(secret);
        if entries.contains(&revocation) || has_entry(store, &revocation.change) {
            entries.extend(revoke_generations(secret, 1));
        }
    }
    entries.extend((generation > 0).then(|| build_announcement(newest, generation)));
    let all_keys = secrets.iter().flat_map(|secret| {
        let generations = list_generations(secret).into_iter();
        generations.map(move |generation| AccessKey::derive_generation(secret, generation))
    });
    Some(DerivedKeys {
        current_key: AccessKey::derive_generation(newest, generation),
        replaced_key,
        former_keys: [AccessKey::derive(newest)].into_iter().chain(all_keys.rev()).collect(),
        entries,
    })
}

fn build_announcement(secret: &RotationSecret, generation: u64) -> AccessEntry {
    let proof = AccessKey::derive_generation(secret, generation).derive_slot("key generation");
    AccessEntry { revision: generation, change: AccessChange::KeyGeneration { generation, proof } }
}

/// No node stores the key from which the proof derives, so a leaked store cannot forge it.
fn build_secret_revocation(secret: &RotationSecret) -> AccessEntry {
    let proof = AccessKey::derive_generation(secret, u64::MAX).derive_slot("revoked secret");
    AccessEntry { revision: 0, change: AccessChange::RevokedSecret(proof) }
}
