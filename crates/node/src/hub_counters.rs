//! Keeps the rollback counters that the serving hubs send, and returns them after each join. They show a
//! rollback of hubs that no remaining hub can show.

use zoweave_protocol::HubId;
use zoweave_protocol::collections::HashMap;
use zoweave_protocol::wire::SessionFrame;
use zoweave_protocol::wire::view::RollbackCounter;
use zoweave_runtime::LinkId;

use crate::Context;

#[derive(Default)]
pub(crate) struct HubCounters(HashMap<HubId, RollbackCounter>);

impl HubCounters {
    pub fn merge_counters(&mut self, context: &Context, counters: Vec<(HubId, RollbackCounter)>) {
        for (hub, counter) in counters.into_iter().take(context.federation.hubs().len()) {
            if self.0.get(&hub).is_none_or(|known| known.value < counter.value)
                && context.federation.get_hub(hub).is_some()
                && counter.verify(hub)
            {
                self.0.insert(hub, counter);
            }
        }
    }

    pub fn return_counters(&self, context: &mut Context, link: LinkId) {
        if !self.0.is_empty() {
            context.io.send(link, SessionFrame::Counters(self.0.clone().into_iter().collect()));
        }
    }
}
