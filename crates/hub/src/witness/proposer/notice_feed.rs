//! Sends the home hub's notices to its cosigners, any of which may have to serve them.

use std::collections::BTreeMap;
use std::time::Duration;

use zoweave_protocol::wire::group::GroupRequest;
use zoweave_protocol::wire::split_into_batches;
use zoweave_protocol::{Group, HubId, Instant, Timestamp};
use zoweave_runtime::Timers;
use zoweave_runtime::scheduling::Cost;

use super::notices::Notices;
use crate::Context;
use crate::witness::budget::SCANNING;
use crate::witness::frames::send_request;

/// Lets a restarted cosigner finish its own catch-up before it gets all notices again.
const RESEND_DELAY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct NoticeFeed {
    /// For each cosigner, the first batch that it has not been sent.
    next_batch_numbers: BTreeMap<HubId, u64>,
    resends: Timers<HubId>,
}

impl NoticeFeed {
    /// A new link can lead to a restored process, and the previous one can have lost frames.
    pub fn schedule_resend(&mut self, context: &Context, cosigner: HubId) {
        self.resends.set(cosigner, context.io.now.monotonic + RESEND_DELAY);
    }

    pub fn flush(&mut self, context: &mut Context, group: &Group, notices: &mut Notices) {
        while let Some(cosigner) = self.resends.pop_due(context.io.now.monotonic) {
            self.next_batch_numbers.remove(&cosigner);
        }
        let superseded_before = notices.remove_superseded_batches();
        for &cosigner in &group.cosigners {
            let next_number = self.next_batch_numbers.entry(cosigner).or_default();
            if context.links.get_outbound_link(cosigner).is_none() {
                *next_number = notices.next_batch_number();
            }
            for numbered_batches in split_into_batches(notices.list_batches(*next_number)) {
                let (numbers, batches): (Vec<u64>, Vec<_>) = numbered_batches.into_iter().unzip();
                if !context.io.budget.try_charge(SCANNING, Cost::of_rows(16 * batches.len())) {
                    break;
                }
                *next_number = numbers[numbers.len() - 1] + 1;
                let has_all = *next_number == notices.next_batch_number()
                    && !self.resends.contains(&cosigner);
                let superseded_before = if has_all { superseded_before } else { Timestamp(0) };
                send_request(
                    context,
                    group,
                    cosigner,
                    0,
                    GroupRequest::StoreNotices { batches, superseded_before },
                );
            }
        }
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        self.resends.next()
    }
}
