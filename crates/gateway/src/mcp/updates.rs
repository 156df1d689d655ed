//! Remembers what each update has answered, so that its repetition answers nothing newer.

use std::hash::{BuildHasher, Hash, RandomState};
use std::sync::{Mutex, MutexGuard};

use zoweave_client::types::{MessageId, SendId};
use zoweave_types::collections::Cache;

/// The repetition of an update beyond this count is treated as a first call.
const UPDATE_CAPACITY: usize = 4096;

/// The bindings of recent updates, by the hash of their task, idempotency key and content.
pub(super) struct KnownUpdates {
    bindings: Mutex<Cache<u64, UpdateBinding>>,
    hasher: RandomState,
}

/// What the model had read at the first call of an update.
#[derive(Clone)]
pub(super) struct UpdateBinding {
    pub request_send_id: Option<SendId>,
    pub reply_to: Option<MessageId>,
    pub is_follow_up: bool,
    /// The messages that the update acknowledges.
    pub handles: Vec<String>,
}

impl Default for KnownUpdates {
    fn default() -> Self {
        Self { bindings: Mutex::new(Cache::new(UPDATE_CAPACITY)), hasher: RandomState::new() }
    }
}

impl KnownUpdates {
    pub fn hash_update(&self, update: impl Hash) -> u64 {
        self.hasher.hash_one(update)
    }

    /// Ignores the binding of an earlier task with the same id.
    pub fn find_binding(&self, hash: u64, request_id: Option<SendId>) -> Option<UpdateBinding> {
        self.lock_bindings().get(&hash).cloned().filter(|binding| {
            binding.request_send_id.zip(request_id).is_none_or(|(bound_id, id)| bound_id == id)
        })
    }

    pub fn set_binding(&self, hash: u64, binding: Option<UpdateBinding>) {
        let mut bindings = self.lock_bindings();
        bindings.remove(&hash);
        if let Some(binding) = binding {
            bindings.insert(hash, binding);
        }
    }

    fn lock_bindings(&self) -> MutexGuard<'_, Cache<u64, UpdateBinding>> {
        self.bindings.lock().expect("the mutex is not poisoned")
    }
}
