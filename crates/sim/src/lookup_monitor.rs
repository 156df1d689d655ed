//! Pairs each stored notice that an acting primary serves with what was witnessed before the query.

use std::collections::BTreeMap;

use zoweave_protocol::wire::group::{Authority, GroupBody, GroupRequest, Proposal};
use zoweave_protocol::wire::lookup::AnswerStatus;
use zoweave_protocol::wire::{GroupFrame, LookupFrame};
use zoweave_protocol::{AgentId, Frame, HubId, Notice};

use crate::network::Path;
use crate::{Host, Observation};

#[derive(Default)]
pub(crate) struct LookupMonitor {
    /// The sequence number of each agent's highest notice, by home hub.
    signed_tips: BTreeMap<(HubId, AgentId), u32>,
    /// The same when each of the client's open queries was sent, by connection and tag.
    queries: BTreeMap<(u64, u64), u32>,
    /// The latest hub that proposed as an acting primary, and the home hub of that group.
    pub acting_primary: Option<(usize, HubId)>,
}

impl LookupMonitor {
    pub fn record_notice(&mut self, notice: &Notice) {
        let signed = self.signed_tips.entry((notice.home(), notice.agent)).or_default();
        *signed = notice.tip.sequence_number.max(*signed);
    }

    pub fn inspect_frame(
        &mut self,
        path: Path,
        frame: &Frame,
        mut record: impl FnMut(Observation),
    ) {
        match (path.sender, frame) {
            (Host::Unauthenticated, Frame::Lookup(LookupFrame::Query(queries))) => {
                for query in queries {
                    let signed = self.signed_tips.get(&(query.home, query.agent));
                    self.queries
                        .extend(signed.map(|signed| ((path.connection, query.tag), *signed)));
                }
            }
            (Host::Hub(hub), Frame::Lookup(LookupFrame::Answer(answers))) => {
                for answer in answers {
                    if let Some(signed_before_query) =
                        self.queries.remove(&(path.connection, answer.tag))
                        && let AnswerStatus::Noticed(notice) = &answer.status
                    {
                        record(Observation::QueryAnswered {
                            hub,
                            notice: notice.clone(),
                            signed_before_query,
                        });
                    }
                }
            }
            (
                Host::Hub(hub),
                Frame::Group(GroupFrame {
                    home,
                    body:
                        GroupBody::Request(GroupRequest::Propose(Proposal {
                            authority: Authority::Acting(_),
                            ..
                        })),
                    ..
                }),
            ) => {
                self.acting_primary = Some((hub, *home));
            }
            _ => {}
        }
    }
}
