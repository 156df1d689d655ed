//! The sources of keys, nonces and identifiers. A server keeps no generator state in its memory, so
//! neither a copy of that memory nor a second resumption of a snapshot yields the same values.

use std::convert::Infallible;
use std::sync::LazyLock;

use rand::rand_core::utils::next_word_via_fill;
use rand::{Rng, SeedableRng, TryCryptoRng, TryRng};
use rand_chacha::ChaCha20Rng;
use rustls::crypto::{
    ActiveKeyExchange, CompletedKeyExchange, CryptoProvider, GetRandomFailed, SecureRandom,
    SupportedKxGroup, aws_lc_rs,
};
use rustls::{NamedGroup, ProtocolVersion};
use zoweave_protocol::crypto::{fill_from_kernel, reseed_library_generator};

/// A state machine's generator.
#[derive(Debug)]
pub enum Generator {
    /// Each draw is a system call.
    Kernel,
    /// For the simulator and tests.
    Seeded(Box<ChaCha20Rng>),
}

/// Returns rustls's default algorithms, with all their randomness from the kernel.
pub fn build_tls_provider() -> CryptoProvider {
    static GROUPS: LazyLock<Vec<ReseedingGroup>> = LazyLock::new(|| {
        aws_lc_rs::DEFAULT_KX_GROUPS.iter().copied().map(ReseedingGroup).collect()
    });
    let kx_groups = GROUPS.iter().map(|group| group as _).collect();
    CryptoProvider { kx_groups, secure_random: &KernelRandom, ..aws_lc_rs::default_provider() }
}

impl From<[u8; 32]> for Generator {
    fn from(seed: [u8; 32]) -> Self {
        Self::Seeded(Box::new(ChaCha20Rng::from_seed(seed)))
    }
}

impl TryRng for Generator {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        next_word_via_fill(self)
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        next_word_via_fill(self)
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Infallible> {
        match self {
            Self::Kernel => fill_from_kernel(bytes),
            Self::Seeded(generator) => generator.fill_bytes(bytes),
        }
        Ok(())
    }
}

impl TryCryptoRng for Generator {}

#[derive(Debug)]
struct KernelRandom;

impl SecureRandom for KernelRandom {
    fn fill(&self, bytes: &mut [u8]) -> Result<(), GetRandomFailed> {
        fill_from_kernel(bytes);
        Ok(())
    }
}

#[derive(Debug)]
struct ReseedingGroup(&'static dyn SupportedKxGroup);

impl SupportedKxGroup for ReseedingGroup {
    fn start(&self) -> Result<Box<dyn ActiveKeyExchange>, rustls::Error> {
        reseed_library_generator();
        self.0.start()
    }

    fn start_and_complete(&self, peer_key: &[u8]) -> Result<CompletedKeyExchange, rustls::Error> {
        reseed_library_generator();
        self.0.start_and_complete(peer_key)
    }

    fn name(&self) -> NamedGroup {
        self.0.name()
    }

    fn usable_for_version(&self, version: ProtocolVersion) -> bool {
        self.0.usable_for_version(version)
    }
}
