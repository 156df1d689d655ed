//! Collects the answers to each link's transfers and probes into cumulative acknowledgements.

use zoweave_protocol::Instant;
use zoweave_protocol::collections::HashMap;
use zoweave_protocol::limits::TARGET_BATCH_BYTES;
use zoweave_protocol::wire::relay::{RelayFrame, TransferAck, TransferAnswer};

use crate::{LinkId, Timers};

#[derive(Default)]
pub struct AckQueue {
    links: HashMap<LinkId, QueuedAcks>,
    deadlines: Timers<LinkId>,
}

#[derive(Default)]
struct QueuedAcks {
    acks: Vec<TransferAck>,
    /// How much of the peer's window the deferred answers occupy.
    deferred_bytes: usize,
}

impl AckQueue {
    /// Queues an answer that is due at once.
    pub fn push_answer(&mut self, link: LinkId, tag: u64, answer: TransferAnswer) {
        self.defer_answer(link, tag, answer, 0, Instant::default());
    }

    /// Queues an answer for a transfer of `size_bytes`. A plain acceptance only frees the peer's
    /// window, which is not worth a wake-up, so it waits for another frame until `deadline`.
    pub fn defer_answer(
        &mut self,
        link: LinkId,
        tag: u64,
        answer: TransferAnswer,
        size_bytes: usize,
        deadline: Instant,
    ) {
        let queued = self.links.entry(link).or_default();
        match queued.acks.last_mut() {
            Some(last) if last.answer == answer && last.tags().end == tag => last.tag_count += 1,
            _ => queued.acks.push(TransferAck { first_tag: tag, tag_count: 1, answer }),
        }
        queued.deferred_bytes += size_bytes;
        let can_wait =
            answer == TransferAnswer::ACCEPTED && queued.deferred_bytes < TARGET_BATCH_BYTES;
        self.deadlines.set_if_earlier(link, if can_wait { deadline } else { Instant::default() });
    }

    /// Makes the deferred answers of `link` due, because another frame is sent on it.
    pub fn release_answers(&mut self, link: LinkId) {
        if self.links.contains_key(&link) {
            self.deadlines.set_if_earlier(link, Instant::default());
        }
    }

    pub fn release_all_answers(&mut self) {
        self.links.keys().for_each(|link| self.deadlines.set(*link, Instant::default()));
    }

    pub fn pop_due(&mut self, now: Instant) -> Option<(LinkId, RelayFrame)> {
        let link = self.deadlines.pop_due(now)?;
        Some((link, RelayFrame::Acknowledge(self.links.swap_remove(&link)?.acks)))
    }

    pub fn next_deadline(&self) -> Option<Instant> {
        self.deadlines.next()
    }
}

#[cfg(test)]
mod tests {
    use zoweave_protocol::wire::relay::Refusal;

    use super::*;

    #[test]
    fn deferred_answers_merge_and_leave_with_the_next_due_one() {
        let (mut queue, link) = (AckQueue::default(), LinkId(1));
        for tag in [0, 1, 2, 4] {
            queue.defer_answer(link, tag, TransferAnswer::ACCEPTED, 1, Instant(10));
        }
        assert_eq!(queue.pop_due(Instant(9)), None);

        let refusal = TransferAnswer::Refused(Refusal::TooLarge);
        queue.push_answer(link, 5, refusal);
        let expected =
            [(0, 3, TransferAnswer::ACCEPTED), (4, 1, TransferAnswer::ACCEPTED), (5, 1, refusal)]
                .map(|(first_tag, tag_count, answer)| TransferAck { first_tag, tag_count, answer });
        assert_eq!(
            queue.pop_due(Instant(9)),
            Some((link, RelayFrame::Acknowledge(expected.into())))
        );
    }
}
