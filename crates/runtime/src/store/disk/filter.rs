//! Bloom filters, which spare a lookup the runs that lack its key.
//!
//! All bits of a key are in one 64-bit word. The hash is part of the storage format.

use twox_hash::XxHash3_64;

/// 16 bits per key, for about 0.4% false positives.
const KEYS_PER_WORD: usize = 4;
const BITS_SET_PER_KEY: u32 = 6;

type Word = [u8; 8];

#[derive(Clone, Copy)]
pub struct KeyHash(u64);

impl KeyHash {
    pub fn new(key: &[u8]) -> Self {
        Self(XxHash3_64::oneshot(key))
    }

    pub fn may_be_in(self, filter: &[u8]) -> bool {
        let (words, _) = filter.as_chunks();
        let (index, mask) = self.locate_bits(words);
        words.get(index).is_none_or(|word| u64::from_le_bytes(*word) & mask == mask)
    }

    /// The high bits of the hash select the word, and the low bits the mask.
    fn locate_bits(self, words: &[Word]) -> (usize, u64) {
        let bits = (0..BITS_SET_PER_KEY).map(|index| 1 << ((self.0 >> (6 * index)) % 64));
        let index = (u128::from(self.0) * words.len() as u128) >> 64;
        (index as usize, bits.fold(0, |mask, bit| mask | bit))
    }
}

pub fn build_filter(hashes: &[KeyHash]) -> Vec<u8> {
    let mut words = vec![Word::default(); hashes.len().div_ceil(KEYS_PER_WORD)];
    for hash in hashes {
        let (index, mask) = hash.locate_bits(&words);
        words[index] = (u64::from_le_bytes(words[index]) | mask).to_le_bytes();
    }
    words.into_flattened()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn filter_admits_its_keys_and_under_one_percent_of_others() {
        let hashes: Vec<_> = (0..20_000u32).map(|key| KeyHash::new(&key.to_be_bytes())).collect();
        let (members, others) = hashes.split_at(2000);
        let filter = build_filter(members);
        assert!(members.iter().all(|hash| hash.may_be_in(&filter)));
        assert!(others.iter().filter(|hash| hash.may_be_in(&filter)).count() < others.len() / 100);
    }
}
