//! Lets a recipient continue a stream whose earlier messages expired in transit, without their sender.

use serde::de::{SeqAccess, Visitor};
use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{MessageId, Timestamp};

const MAX_LENGTH: usize = 6;

/// Earlier messages of one stream, nearest first. Each has a time by which it has expired, and so have
/// all messages between it and the next element. An empty chain states nothing.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct ExpiryChain([Option<(MessageId, Timestamp)>; MAX_LENGTH]);

impl ExpiryChain {
    /// Returns the chain for the successor of the message `id`, if `self` is that message's chain.
    pub fn prepend_message(self, id: MessageId, expires_at: Timestamp) -> Self {
        let outliving = self.0.into_iter().flatten().filter(|(_, time)| *time > expires_at);
        let mut elements = Vec::from_iter(std::iter::once((id, expires_at)).chain(outliving));
        // A merge makes the recipient wait from the first time to the second, so the closest two merge.
        // The first element stays exact, since the recipient looks up its claim by its expiry.
        if elements.len() > MAX_LENGTH
            && let Some(index) = (1..MAX_LENGTH)
                .min_by_key(|&index| elements[index + 1].1.duration_since(elements[index].1))
        {
            let (_, time) = elements.remove(index + 1);
            elements[index].1 = time.max(elements[index].1);
        }
        elements.into_iter().collect()
    }

    pub fn has_several_elements(&self) -> bool {
        self.0[1].is_some()
    }

    pub fn get_first(&self) -> Option<(MessageId, Timestamp)> {
        self.0[0]
    }

    pub fn remove_first(&mut self) {
        *self = self.0.into_iter().flatten().skip(1).collect();
    }
}

impl FromIterator<(MessageId, Timestamp)> for ExpiryChain {
    /// The last element that fits gets the latest time of those that do not.
    fn from_iter<I: IntoIterator<Item = (MessageId, Timestamp)>>(elements: I) -> Self {
        let mut chain = Self::default();
        for (index, (id, time)) in elements.into_iter().enumerate() {
            let (_, latest_time) = chain.0[index.min(MAX_LENGTH - 1)].get_or_insert((id, time));
            *latest_time = time.max(*latest_time);
        }
        chain
    }
}

/// As a vector of its elements, without allocating one.
impl Serialize for ExpiryChain {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut elements = self.0.iter().flatten();
        let mut sequence = serializer.serialize_seq(Some(elements.clone().count()))?;
        elements.try_for_each(|element| sequence.serialize_element(element))?;
        sequence.end()
    }
}

impl<'de> Deserialize<'de> for ExpiryChain {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(ElementVisitor)
    }
}

struct ElementVisitor;

impl<'de> Visitor<'de> for ElementVisitor {
    type Value = ExpiryChain;

    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("a sequence of message ids with their expiries")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<ExpiryChain, A::Error> {
        std::iter::from_fn(|| elements.next_element().transpose()).collect()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn skipping_expired_elements_passes_no_live_message(expiries in prop::collection::vec(0u64..20, 1..30), is_sorted: bool, now in 0u64..20) {
            let mut expiries = expiries;
            if is_sorted {
                expiries.sort_by_key(|time| std::cmp::Reverse(*time));
            }
            let mut chain = ExpiryChain::default();
            for (index, time) in (0..).zip(&expiries) {
                chain = chain.prepend_message(MessageId([index; 16]), Timestamp(*time));
            }
            while chain.get_first().is_some_and(|(_, time)| time.0 <= now) {
                chain.remove_first();
            }
            let first_skipped_index = chain.get_first().map_or(0, |(id, _)| usize::from(id.0[0]) + 1);
            prop_assert!(expiries[first_skipped_index..].iter().all(|time| *time <= now));
        }
    }
}
