//! Keeps the rollback counters that the serving hubs send, and returns them after each join. They show a
//! rollback of hubs that no remaining hub can show.
//!
//! Six arrive each second, and nearly all are replaced before a join. So only a join verifies them.

use zoweave_protocol::HubId;
use zoweave_protocol::collections::HashMap;
use zoweave_protocol::wire::SessionFrame;
use zoweave_protocol::wire::view::RollbackCounter;
use zoweave_runtime::LinkId;

use crate::Context;

#[derive(Default)]
pub(crate) struct HubCounters {
    verified: HashMap<HubId, RollbackCounter>,
    /// The highest since the last join, by sender and signer. A forged counter therefore displaces only
    /// one that its sender could have withheld.
    unverified: HashMap<(LinkId, HubId), RollbackCounter>,
}

impl HubCounters {
    pub fn merge_counters(
        &mut self,
        context: &Context,
        link: LinkId,
        counters: Vec<(HubId, RollbackCounter)>,
    ) {
        for (hub, counter) in counters.into_iter().take(context.federation.hubs().len()) {
            if self.unverified.get(&(link, hub)).is_none_or(|known| known.value < counter.value)
                && context.federation.get_hub(hub).is_some()
            {
                self.unverified.insert((link, hub), counter);
            }
        }
    }

    pub fn return_counters(&mut self, context: &mut Context, link: LinkId) {
        for ((_, hub), counter) in self.unverified.drain(..) {
            if self.verified.get(&hub).is_none_or(|known| known.value < counter.value)
                && counter.verify(hub)
            {
                self.verified.insert(hub, counter);
            }
        }
        if !self.verified.is_empty() {
            let counters = self.verified.clone().into_iter().collect();
            context.io.send(link, SessionFrame::Counters(counters));
        }
    }
}
