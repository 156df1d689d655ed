//! Pairs each stored notice that an acting primary serves with what was witnessed before the query,
//! and each popular agent's notice with what its hub signs while other hubs may serve it.

use std::collections::BTreeMap;
use std::time::Duration;

use zoweave_protocol::wire::group::{Authority, GroupBody, GroupRequest, Proposal};
use zoweave_protocol::wire::lookup::{AnswerStatus, PopularAgent};
use zoweave_protocol::wire::{GroupFrame, LookupFrame};
use zoweave_protocol::{AgentId, Credentials, Frame, HubId, Instant, Notice};

use crate::network::Path;
use crate::{Host, Observation};

/// With the highest tip that was signed when it was listed, and its expiry.
type PopularNotice = (Notice, u32, Instant);

#[derive(Default)]
pub(crate) struct LookupMonitor {
    /// The sequence number of each agent's highest notice, by home hub.
    signed_tips: BTreeMap<(HubId, AgentId), u32>,
    /// The same when each of the client's open queries was sent, by connection and tag.
    queries: BTreeMap<(u64, u64), u32>,
    /// By hub and connection, the notices that it has listed and not withdrawn.
    popular_notices: BTreeMap<(usize, u64), BTreeMap<AgentId, PopularNotice>>,
    /// The latest hub that proposed as an acting primary, and the home hub of that group.
    pub acting_primary: Option<(usize, HubId)>,
}

impl LookupMonitor {
    pub fn record_notice(&mut self, notice: &Notice) {
        let signed = self.signed_tips.entry((notice.home(), notice.agent)).or_default();
        *signed = notice.tip.sequence_number.max(*signed);
    }

    /// Reports a listed notice if its hub still uses that connection, and has signed a later tip.
    pub fn check_popular_agents(
        &mut self,
        (now, path): (Instant, Path),
        frame: &Frame,
        mut record: impl FnMut(Observation),
    ) {
        let Host::Hub(hub) = path.sender else { return };
        let key = (hub, path.connection);
        match frame {
            Frame::Lookup(LookupFrame::PopularAgents(agents)) => {
                for PopularAgent { credentials: Credentials { notice, .. }, lifetime_ms } in agents
                {
                    // The check of P1 decides about a notice that is already outdated when it is sent.
                    let signed_tip = self.signed_tips.get(&(notice.home(), notice.agent)).copied();
                    let known_tip = signed_tip.unwrap_or(0).max(notice.tip.sequence_number);
                    let entry = (
                        notice.clone(),
                        known_tip,
                        now + Duration::from_millis((*lifetime_ms).into()),
                    );
                    self.popular_notices.entry(key).or_default().insert(notice.agent, entry);
                }
            }
            Frame::Lookup(LookupFrame::WithdrawAgents(agents)) => {
                let notices = self.popular_notices.entry(key).or_default();
                notices.retain(|agent, _| !agents.contains(agent));
            }
            _ => {}
        }
        for (&agent, (notice, known_tip, expires_at)) in
            self.popular_notices.get(&key).into_iter().flatten()
        {
            let signed_tip = self.signed_tips.get(&(notice.home(), agent)).copied().unwrap_or(0);
            if now < *expires_at && *known_tip < signed_tip {
                let sequence_number = notice.tip.sequence_number;
                record(Observation::OutdatedNoticeListed { hub, agent, sequence_number });
            }
        }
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
