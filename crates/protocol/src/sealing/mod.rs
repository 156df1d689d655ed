//! Signs and encrypts envelope content.
//!
//! ```text
//! sealed = HPKE(recipient's encryption key, transport key) || nonce
//!          || AES-256-GCM(transport key, associated data = header, authentication || content)
//! ```
//!
//! Each envelope opens by itself, so a restore or a lost envelope affects no other. Both sides only
//! cache public-key results in memory: a process reuses one random [`transport_key`] per recipient
//! key, and one signature covers a batch ([`authentication`]). Knowing a transport key or the
//! recipient's keys allows reading, never forging. `journal/sealing.md` compares the alternatives.

mod authentication;
mod opener;
mod sealer;
mod transport_key;

pub use self::opener::{OpenError, OpenRequest, Opener};
pub use self::sealer::{SealError, SealRequest, Sealer};

/// Entries per cache. It covers the active peers of a large node in under 20 MiB per cache.
const CACHE_CAPACITY: usize = 65_536;

#[cfg(test)]
mod tests;
