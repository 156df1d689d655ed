//! Adds the entries of a view whose log could not be read when its successor was installed.
//!
//! The successor starts with an empty log that names the missing view. Running nodes report their
//! entries again. An agent that still has none has had no report confirmed since, so its entry in the
//! missing log is complete, and the primary adopts it when a hub of that view returns. That log can
//! name a missing view too, which is read next.

use zoweave_protocol::session_log::SessionReport;
use zoweave_protocol::wire::view::{ViewReply, ViewRequest};
use zoweave_protocol::{AgentId, HubId, Instant, View};

use super::member::{Decision, Member};
use super::replication::BatchIndex;
use super::requests::Purpose;
use crate::{Context, Event};

/// A serving primary's read of the missing log.
pub(super) struct MissingLogRead {
    view: View,
    started_at: Instant,
    /// The hubs of `view` that may still have its log.
    sources: Vec<HubId>,
    /// After the last page: the batch that stores it, and the view that the read log itself lacks.
    completion: Option<(BatchIndex, Option<View>)>,
}

impl Member {
    pub fn advance_missing_log(&mut self, context: &mut Context) {
        let (Some(_), Some(view)) = (self.get_serving_view(), self.log.missing_view()) else {
            return self.cancel_missing_log_read();
        };
        if self.missing_log_read.is_none() {
            let (started_at, sources) = (context.io.now.monotonic, [view.primary, view.backup]);
            self.missing_log_read = Some(MissingLogRead {
                view,
                started_at,
                sources: sources.into(),
                completion: None,
            });
            sources.into_iter().for_each(|hub| self.request_former_entries(context, hub, None));
        }
        let mut read = self.missing_log_read.take().expect("the read has started");
        // A former member may never answer.
        read.sources.retain(|&hub| {
            self.group.contains(hub)
                || (context.federation.get_hub(hub).is_some()
                    && !self.poll_source(context, hub, read.started_at))
        });
        let next_view = match read.completion {
            Some((batch, next_view)) if self.is_batch_confirmed(batch) => next_view,
            None if read.sources.is_empty() => {
                self.warn_of_lost_log();
                None
            }
            _ => return self.missing_log_read = Some(read),
        };
        self.cancel_missing_log_read();
        self.log.set_missing_view(&mut context.io.store, next_view);
        // The next batch tells the backup.
        self.schedule_batch(context.io.now.monotonic);
        self.wakeup.request_flush();
        context.emit(Event::ViewChanged { home: self.group.home });
    }

    pub fn cancel_missing_log_read(&mut self) {
        self.missing_log_read = None;
        self.requests.cancel_requests(Purpose::MissingLog);
    }

    /// The promise ends the confirmations in view `former_number`, if this hub still served it.
    pub fn serve_former_entries(
        &mut self,
        context: &mut Context,
        number: u64,
        former_number: u64,
        after: Option<AgentId>,
    ) -> Decision {
        if !self.raise_promise(context, number) {
            return Decision::Refuse;
        }
        Decision::Reply(self.log.read_former_entries(context.io, former_number, after))
    }

    pub fn handle_former_entries(&mut self, context: &mut Context, hub: HubId, reply: ViewReply) {
        if let Some(after) = self.adopt_former_entries(context, hub, reply) {
            self.request_former_entries(context, hub, Some(after));
        }
    }

    fn request_former_entries(
        &mut self,
        context: &mut Context,
        hub: HubId,
        mut after: Option<AgentId>,
    ) {
        let Some(read) = &self.missing_log_read else { return };
        let (number, former_number) = (self.promised_number(), read.view.number);
        if hub == self.hub {
            loop {
                let reply = self.log.read_former_entries(context.io, former_number, after);
                after = self.adopt_former_entries(context, hub, reply);
                if after.is_none() {
                    break;
                }
            }
        } else if context.federation.get_hub(hub).is_some() {
            let request = ViewRequest::ReadFormerEntries { number, former_number, after };
            self.send_request(context, Purpose::MissingLog, [hub], request);
        }
    }

    /// Returns the agent after which the next page starts, if there is one.
    fn adopt_former_entries(
        &mut self,
        context: &Context,
        hub: HubId,
        reply: ViewReply,
    ) -> Option<AgentId> {
        let now = context.io.now.monotonic;
        match reply {
            ViewReply::FormerEntries { entries, missing_view } if entries.is_empty() => {
                let batch = self.schedule_batch(now)?;
                let read = self.missing_log_read.as_mut()?;
                // A dishonest primary can make a log name itself, or a later one.
                let next_view = missing_view.filter(|view| view.number < read.view.number);
                read.completion.get_or_insert((batch, next_view));
                None
            }
            ViewReply::FormerEntries { entries, .. } if !self.log.is_over_quota() => {
                let last_agent = entries.last().map(|(agent, _)| *agent);
                for (agent, entry) in entries {
                    if self.log.get_summary(agent).is_none() {
                        let report = SessionReport { agent, entry, is_complete: true };
                        self.append_report(now, report, true);
                    }
                }
                last_agent
            }
            _ => {
                self.missing_log_read.as_mut()?.sources.retain(|&source| source != hub);
                None
            }
        }
    }
}
