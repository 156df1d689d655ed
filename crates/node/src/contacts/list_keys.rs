//! The keys of the node's access lists, and their changes. docs/protocol/access-lists.md gives the rules.
//!
//! A restored node revokes a former list only after reading it, and applies its own invitation's entries
//! there unless some list revokes that one. It first waits for its agents' logins, which can name a
//! further group: up to 30 s, or without a timeout if the list would change a rule. Once an agent has
//! attached, the node ignores unused secrets at the end of a file. A secret file that lacks the current
//! key's secret does not return it to a former key. It writes the current list before the former ones.

use std::collections::BTreeMap;

use zoweave_protocol::Digest;
use zoweave_protocol::collections::HashSet;
use zoweave_protocol::wire::access::AccessKey;
use zoweave_runtime::{Store, Table};

use super::access_keys::{DerivedKeys, derive_keys};
use super::agent_list::{self, derive_agent_key};
use super::entries::{build_revocation, has_entry, is_revocation, read_entry};
use super::logged_lists::{ListContents, ListRole};
use super::migrations::inherited_key::InheritedKey;
use super::start_up::is_restored;
use crate::access_journal::{AccessChange, AccessEntry};
use crate::identity::Identity;
use crate::{Context, table_ids};

/// Lets the node reach its list while the rotation secret is off the host.
pub(super) const KEY: Table<(), AccessKey> = Table::new(table_ids::ACCESS_KEY);
/// See [`ListRole::Former`].
const FORMER_KEYS: Table<(), Vec<AccessKey>> = Table::new(table_ids::FORMER_ACCESS_KEYS);
/// The result of a rotation, until a restored node has read the list that it revokes.
const PENDING_KEYS: Table<(), DerivedKeys> = Table::new(table_ids::PENDING_ACCESS_KEYS);
const MAX_FORMER_KEY_COUNT: usize = 8;

pub(super) struct ListKeys {
    key: Option<AccessKey>,
    former_keys: Vec<AccessKey>,
    /// The key of an [`agent_list`] that has yet to be read.
    agent_key: Option<AccessKey>,
    /// All of these keys, by role and list id.
    lists: BTreeMap<(ListRole, Digest), AccessKey>,
    /// The former lists that the store has not revoked, with the entries that the logs have returned. A
    /// process whose data is lost may have stopped before it had copied such a list to its successor.
    unrevoked_lists: BTreeMap<Digest, UnrevokedList>,
    /// Whether the store had no key at the start, as that of a rebuilt node.
    is_store_new: bool,
    /// Whether an agent has attached since the start.
    pub has_attached: bool,
    inherited_key: InheritedKey,
    /// Whether [`PENDING_KEYS`] has a row.
    has_pending_keys: bool,
    /// The stored [`AccessChange::KeyGeneration`] entries.
    announcements: Vec<AccessEntry>,
    /// Whether the rotation secret may have changed.
    is_dirty: bool,
}

#[derive(Default)]
struct UnrevokedList {
    entries: Vec<AccessEntry>,
    /// Whether one of `entries` is a rule that was later than the stored one.
    has_later_rule: bool,
}

impl ListKeys {
    pub fn load(store: &Store) -> Self {
        let key = store.get(&KEY, &());
        let former_keys = store.get(&FORMER_KEYS, &()).unwrap_or_default();
        Self {
            is_dirty: key.is_some(),
            has_attached: false,
            is_store_new: key.is_none(),
            key,
            unrevoked_lists: list_unrevoked(store, &former_keys)
                .map(|list| (list, UnrevokedList::default()))
                .collect(),
            former_keys,
            agent_key: None,
            lists: BTreeMap::new(),
            inherited_key: InheritedKey::load(store),
            has_pending_keys: store.contains(&PENDING_KEYS, &()),
            announcements: Vec::new(),
        }
    }

    pub fn current_key(&self) -> Option<&AccessKey> {
        self.key.as_ref()
    }

    pub fn lists(&self) -> &BTreeMap<(ListRole, Digest), AccessKey> {
        &self.lists
    }

    pub fn has_pending_keys(&self) -> bool {
        self.has_pending_keys
    }

    /// Whether a list other than the current one may have rules that the store lacks.
    pub fn has_unread_list(&self) -> bool {
        self.has_pending_keys || self.agent_key.is_some() || self.has_unrevoked_lists()
    }

    pub fn has_unrevoked_lists(&self) -> bool {
        !self.unrevoked_lists.is_empty()
    }

    /// Whether a former list that no known list revokes would change a rule.
    pub fn has_unapplied_rules(&self) -> bool {
        self.unrevoked_lists.values().any(|list| list.has_later_rule)
    }

    /// Returns the entries of a former list that apply although a thief may have written them.
    pub fn filter_former_list(&mut self, store: &Store, list: ListContents) -> Vec<AccessEntry> {
        let ListContents { id, mut entries, own_entry_count, .. } = list;
        if let Some(list) = self.unrevoked_lists.get_mut(&id) {
            // The thief of a backup has another invitation.
            let own_entries = &entries[..own_entry_count];
            list.entries.extend(own_entries.iter().filter(|entry| !is_revocation(entry)).cloned());
            list.has_later_rule |= own_entries.iter().any(|entry| {
                matches!(entry.change, AccessChange::Rule { .. })
                    && read_entry(store, &entry.change)
                        .is_none_or(|stored| stored.revision < entry.revision)
            });
        }
        // The node may have left this list before it read it.
        let may_lack_entries = self.may_lack_entries(store);
        entries.retain(|entry| match entry.change {
            AccessChange::RevokedList(list) => self.unrevoked_lists.contains_key(&list),
            AccessChange::RevokedToken(_)
            | AccessChange::RevokedSecret(_)
            | AccessChange::KeyGeneration { .. } => may_lack_entries,
            _ => false,
        });
        entries
    }

    /// Returns the entries of the former lists that no list revokes, and the revocations of those lists.
    /// Returns `None` while an announcement may yield a further key.
    pub fn take_unrevoked_lists(&mut self) -> Option<(Vec<AccessEntry>, Vec<AccessEntry>)> {
        let lists = (!self.is_dirty).then(|| std::mem::take(&mut self.unrevoked_lists))?;
        let revocations = lists.keys().copied().map(build_revocation).collect();
        Some((lists.into_values().flat_map(|list| list.entries).collect(), revocations))
    }

    pub fn is_list_revoked(&self, store: &Store) -> bool {
        self.get_list_id().is_some_and(|list| has_entry(store, &AccessChange::RevokedList(list)))
    }

    pub fn is_list_trusted(&self, store: &Store, identity: &Identity) -> bool {
        !self.is_list_revoked(store) && self.inherited_key.is_trusted(store, identity)
    }

    pub fn is_due(&self, has_read_list: bool) -> bool {
        self.is_dirty || (self.has_pending_keys && has_read_list)
    }

    pub fn mark_dirty(&mut self) {
        self.is_dirty = true;
    }

    /// Takes each stored entry.
    pub fn index_entry(&mut self, entry: &AccessEntry) {
        match entry.change {
            AccessChange::KeyGeneration { .. } => self.announcements.push(entry.clone()),
            AccessChange::RevokedSecret(_) => {}
            AccessChange::RevokedList(list) => return drop(self.unrevoked_lists.remove(&list)),
            _ => return,
        }
        self.is_dirty = true;
    }

    /// Returns the `entries` of the list with [`ListRole::OfAgent`], unless that is revoked.
    pub fn finish_agent_list(
        &mut self,
        store: &mut Store,
        entries: Vec<AccessEntry>,
    ) -> Vec<AccessEntry> {
        let entries =
            self.agent_key.take().and_then(|key| agent_list::finish_read(store, &key, entries));
        self.select_lists();
        entries.unwrap_or_default()
    }

    /// Returns the keys for [`Self::set_keys`], if they may have changed.
    pub fn poll_keys(
        &mut self,
        context: &mut Context,
        identity: &mut Identity,
        has_read_list: bool,
    ) -> Option<DerivedKeys> {
        if has_read_list
            && !self.has_pending_keys
            && self.inherited_key.is_marked()
            && !self.is_list_revoked(&context.io.store)
        {
            self.inherited_key.start_generation(context, identity);
        }
        let is_due = std::mem::take(&mut identity.keys.secrets.may_change_access_key)
            || self.is_due(has_read_list);
        self.is_dirty = false;
        let store = &mut context.io.store;
        if is_due || self.agent_key.is_some() {
            self.agent_key = agent_list::load_unread_key(store);
            self.select_lists();
        }
        if !is_due {
            return None;
        }
        self.inherited_key.clear_without_secret(store, identity);
        let derived =
            derive_keys(store, &mut identity.keys, self.has_attached, &self.announcements)
                .filter(|derived| !self.is_from_outdated_file(store, derived))
                .or_else(|| self.load_pending_keys(store))
                .or_else(|| {
                    self.key.is_none().then(|| derive_agent_key(store))?.map(DerivedKeys::from)
                })?;
        self.defer_key_change(store, derived, has_read_list)
    }

    /// Makes `key` the current key. Returns whether it was another, and the revocations of the other lists that
    /// need no read. `has_read_list` concerns the previous key.
    pub fn set_keys(
        &mut self,
        store: &mut Store,
        identity: &Identity,
        (key, mut former_keys): (AccessKey, Vec<AccessKey>),
        has_read_list: bool,
    ) -> (bool, Vec<AccessEntry>) {
        let list = key.derive_list_id();
        let is_changed = self.get_list_id() != Some(list);
        let read_list = self.get_list_id().filter(|_| has_read_list);
        let stored_lists = list_ids(&self.former_keys);
        if is_changed {
            store.put(&KEY, &(), &key);
            self.inherited_key = InheritedKey::default();
            let previous_key = self.key.replace(key);
            // Without agents, the previous key may derive from another node's secret.
            if identity.keys.iter().len() > 0 {
                former_keys.splice(..0, previous_key);
                former_keys.append(&mut self.former_keys);
            }
        } else {
            former_keys.splice(..0, std::mem::take(&mut self.former_keys));
        }
        let mut lists: HashSet<Digest> = [list].into_iter().collect();
        former_keys.retain(|key| lists.insert(key.derive_list_id()));
        former_keys.truncate(MAX_FORMER_KEY_COUNT);
        if list_ids(&former_keys) != stored_lists {
            store.put(&FORMER_KEYS, &(), &former_keys);
        }
        self.former_keys = former_keys;
        self.select_lists();
        let mut earlier_lists = std::mem::take(&mut self.unrevoked_lists);
        self.unrevoked_lists = list_unrevoked(store, &self.former_keys)
            .filter(|&list| self.may_lack_entries(store) && Some(list) != read_list)
            .map(|list| (list, earlier_lists.remove(&list).unwrap_or_default()))
            .collect();
        let revocations = (lists.into_iter().skip(1))
            .filter(|list| !self.unrevoked_lists.contains_key(list))
            .map(build_revocation);
        (is_changed, revocations.collect())
    }

    fn may_lack_entries(&self, store: &Store) -> bool {
        self.is_store_new || is_restored(store)
    }

    fn get_list_id(&self) -> Option<Digest> {
        self.key.as_ref().map(AccessKey::derive_list_id)
    }

    /// Whether `derived` would replace a valid list, whose secret its file lacks, by a revoked one.
    fn is_from_outdated_file(&self, store: &Store, derived: &DerivedKeys) -> bool {
        let Some(list) = self.get_list_id() else { return false };
        let has_list =
            |keys: &[AccessKey], list| keys.iter().any(|key| key.derive_list_id() == list);
        has_list(&self.former_keys, derived.current_key.derive_list_id())
            && !has_list(&derived.former_keys, list)
            && !self.has_pending_keys
            && !self.is_list_revoked(store)
            && !derived.entries.iter().any(|entry| entry.change == AccessChange::RevokedList(list))
    }

    /// Discards the keys if the list that they replace has a successor, which only the secret derives.
    /// The keyring's journal repeats the change when a command supplies that.
    fn load_pending_keys(&mut self, store: &mut Store) -> Option<DerivedKeys> {
        let keys = store.get(&PENDING_KEYS, &())?;
        let replaced_list = keys.replaced_key.as_ref().map(AccessKey::derive_list_id);
        if replaced_list.is_some_and(|list| has_entry(store, &AccessChange::RevokedList(list))) {
            store.delete(&PENDING_KEYS, &());
            self.has_pending_keys = false;
            return None;
        }
        Some(keys)
    }

    /// Stores `derived` for later if the node must first read a list that it revokes. Returns the keys that
    /// apply now, unless they stay.
    fn defer_key_change(
        &mut self,
        store: &mut Store,
        derived: DerivedKeys,
        has_read_list: bool,
    ) -> Option<DerivedKeys> {
        let list = self.get_list_id();
        let is_changed = list != Some(derived.current_key.derive_list_id());
        if let Some(replaced_key) = derived.replaced_key.as_ref().filter(|_| is_changed) {
            let replaced_list = replaced_key.derive_list_id();
            let is_reading =
                list.is_some() && !has_read_list && (self.has_pending_keys || is_restored(store));
            let is_unread = list != Some(replaced_list)
                && !has_entry(store, &AccessChange::RevokedList(replaced_list));
            if is_reading || is_unread {
                self.has_pending_keys = true;
                store.put(&PENDING_KEYS, &(), &derived);
                return (!is_reading).then(|| replaced_key.clone().into());
            }
        }
        if std::mem::take(&mut self.has_pending_keys) {
            store.delete(&PENDING_KEYS, &());
        }
        Some(derived)
    }

    fn select_lists(&mut self) {
        let former_keys = self.former_keys.iter().map(|key| (ListRole::Former, key));
        self.lists = (self.key.iter().map(|key| (ListRole::Current, key)).chain(former_keys))
            .chain(self.agent_key.iter().map(|key| (ListRole::OfAgent, key)))
            .map(|(role, key)| ((role, key.derive_list_id()), key.clone()))
            .collect();
    }
}

fn list_unrevoked(store: &Store, keys: &[AccessKey]) -> impl Iterator<Item = Digest> {
    let lists = keys.iter().map(AccessKey::derive_list_id);
    lists.filter(|&list| !has_entry(store, &AccessChange::RevokedList(list)))
}

fn list_ids(keys: &[AccessKey]) -> Vec<Digest> {
    keys.iter().map(AccessKey::derive_list_id).collect()
}
