//! A cosigner's part in a renewal. Its conditions are those of a round, for each index in all pages.

use std::collections::BTreeMap;

use zoweave_protocol::notice::{EntrySet, MerkleTree, RoundHeader};
use zoweave_protocol::wire::group::{GroupReply, GroupRequest, RenewalPage};
use zoweave_protocol::{Digest, HubId, Instant};

use super::count_required_confirmations;
use crate::Context;
use crate::witness::frames::{Requester, send_request};
use crate::witness::renewal_pages::RenewalPages;
use crate::witness::replica::{LogChanges, Replica};

#[derive(Default)]
pub(super) struct RenewalCosigner {
    /// Numbers this process's confirmation requests.
    request_id: u64,
    renewal: Option<Renewal>,
    /// Each other cosigner's confirmation request for a renewal whose last page has not arrived.
    waiting_requests: BTreeMap<HubId, (Requester, Digest)>,
}

struct Renewal {
    requester: Requester,
    deadline: Instant,
    pages: RenewalPages,
    /// Present after the last page.
    header: Option<RoundHeader>,
    confirmations: BTreeMap<HubId, EntrySet>,
    /// The indexes of this hub's latest signature.
    signed: Option<EntrySet>,
}

impl RenewalCosigner {
    pub fn add_page(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        requester: Requester,
        page: RenewalPage,
        is_current: bool,
    ) {
        if page.index == 0 {
            self.request_id += 1;
            self.renewal = Some(Renewal {
                requester,
                deadline: context.io.now.monotonic
                    + context.config.settings.notice_refresh_interval(),
                pages: RenewalPages::new(page.issued_at),
                header: None,
                confirmations: BTreeMap::new(),
                signed: None,
            });
        }
        let is_next_page = |renewal: &&mut Renewal| {
            (renewal.requester, renewal.pages.page_count(), renewal.header)
                == (requester, page.index.into(), None)
        };
        let Some(renewal) = self.renewal.as_mut().filter(is_next_page) else { return };
        let latest = (page.entries.iter().zip(0..=u8::MAX)).filter_map(|(&(agent, tip), index)| {
            replica.borrow_entry(&context.io.store, agent)?.is_latest_tip(tip).then_some(index)
        });
        renewal.pages.add_page(&MerkleTree::new(page.entries.clone()), latest.collect());
        if page.is_last {
            let root = renewal.header.insert(renewal.pages.build_header(&replica.group).0).root;
            if !is_current {
                return send_refusal(context, requester);
            }
            for &cosigner in &replica.group.cosigners {
                send_request(
                    context,
                    &replica.group,
                    cosigner,
                    self.request_id,
                    GroupRequest::ConfirmRenewal { root },
                );
            }
        }
    }

    pub fn add_request(&mut self, cosigner: HubId, requester: Requester, root: Digest) {
        self.waiting_requests.insert(cosigner, (requester, root));
    }

    pub fn add_confirmation(&mut self, cosigner: HubId, request_id: u64, stored: EntrySet) {
        if let Some(renewal) = self.renewal.as_mut().filter(|_| request_id == self.request_id) {
            renewal.confirmations.insert(cosigner, stored);
        }
    }

    pub fn handle_log_changes(&mut self, changes: &LogChanges) {
        if let Some(renewal) = &mut self.renewal {
            renewal.pages.handle_log_changes(changes);
        }
    }

    pub fn flush(&mut self, context: &mut Context, replica: &Replica, is_current: bool) {
        self.renewal.take_if(|renewal| renewal.deadline <= context.io.now.monotonic);
        let Some(renewal) = &mut self.renewal else { return };
        let Some(header) = renewal.header else { return };
        let stored = renewal.pages.used.difference(renewal.pages.rejected);
        for (_, (requester, _)) in
            self.waiting_requests.extract_if(.., |_, (_, root)| *root == header.root)
        {
            requester.send_reply(context, GroupReply::RenewalConfirmed(stored));
        }
        if is_current {
            renewal.sign_confirmed(context, replica, header);
        }
    }
}

impl Renewal {
    /// Signs once enough cosigners have answered, and again after each further answer that adds an index.
    fn sign_confirmed(&mut self, context: &mut Context, replica: &Replica, header: RoundHeader) {
        let required_count = count_required_confirmations(replica);
        let unsigned = self.pages.find_latest().difference(self.signed.unwrap_or_default());
        let is_confirmed = |index: &u8| {
            self.confirmations.values().filter(|stored| stored.contains(*index)).count()
                >= required_count
        };
        if self.confirmations.len() < required_count
            || (self.signed.is_some() && !unsigned.iter().any(|index| is_confirmed(&index)))
        {
            return;
        }
        let signed =
            *self.signed.insert(self.pages.find_latest().iter().filter(is_confirmed).collect());
        if context.io.now.wall.abs_diff(header.issued_at) > context.config.settings.max_clock_skew {
            return send_refusal(context, self.requester);
        }
        let signature =
            Some(header.sign_as_cosigner(&context.config.key, self.pages.used.difference(signed)));
        let counters = replica.signed_counters().to_vec();
        self.requester.send_reply(context, GroupReply::RenewalCosigned { signature, counters });
    }
}

fn send_refusal(context: &mut Context, requester: Requester) {
    requester
        .send_reply(context, GroupReply::RenewalCosigned { signature: None, counters: Vec::new() });
}
