//! Reads what hubs receive and acknowledge, for the checks of the protocol's invariants.

use std::collections::BTreeMap;

use zoweave_protocol::session_log::{LoggedClaim, SessionEntry};
use zoweave_protocol::wire::feed::{FeedReply, LogEntry};
use zoweave_protocol::wire::group::{AgentUpdate, GroupBody, GroupReply, GroupRequest};
use zoweave_protocol::wire::session::{Intent, LoginReply, Verdict};
use zoweave_protocol::wire::view::{ViewBody, ViewReply, ViewRequest};
use zoweave_protocol::wire::{GroupFrame, SessionFrame, ViewFrame};
use zoweave_protocol::{AgentId, Epoch, Frame, HubId};
use zoweave_runtime::LinkId;

#[derive(Debug, Clone)]
pub enum HubFact {
    /// Through a feed.
    ClaimsReceived(Vec<LoggedClaim>),
    /// To a node that has recovered.
    EntrySent {
        agent: AgentId,
        /// The login's.
        sequence_number: u32,
        entry: Box<SessionEntry>,
    },
    EpochsReceived(Vec<(AgentId, Epoch)>),
    EpochsProposed(Vec<(AgentId, Epoch)>),
    /// The hub sent the verdict `Attached`.
    EpochGranted {
        agent: AgentId,
        epoch: Epoch,
        mail_fence: u32,
    },
    /// The hub sent the verdict `AwaitingNotice`.
    TipWitnessed {
        agent: AgentId,
        sequence_number: u32,
    },
    /// `promised_number` is the process's highest acknowledged promise when the proposal arrived.
    RoundCosigned {
        view_number: u64,
        promised_number: u64,
    },
    /// The hub received the votes of a current member.
    VotesRead {
        home: HubId,
        promised_number: u64,
    },
    /// The hub granted a `Promise`.
    VoteGranted {
        home: HubId,
        view_number: u64,
    },
}

/// Names a request that a hub has received on one link.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum RequestKey {
    Round(HubId, u64),
    Vote(HubId, u64),
}

/// Follows one hub process.
#[derive(Default)]
pub(crate) struct InvariantMonitor {
    /// What becomes true when the hub grants each request.
    pending_facts: BTreeMap<(LinkId, RequestKey), HubFact>,
    /// The sequence number and the mail fence of each login.
    pending_logins: BTreeMap<(LinkId, u64), (u32, u32)>,
    pending_promises: BTreeMap<(LinkId, RequestKey), u64>,
    promised_numbers: BTreeMap<HubId, u64>,
}

impl InvariantMonitor {
    pub fn inspect_received_frame(&mut self, link: LinkId, frame: &Frame) -> Option<HubFact> {
        match *frame {
            Frame::Session(SessionFrame::Login(ref logins)) => {
                for login in logins {
                    let mail_fence = match login.intent {
                        Intent::Attach { state, .. } => state.mail_fence,
                        _ => 0,
                    };
                    self.pending_logins
                        .insert((link, login.number), (login.tip.sequence_number, mail_fence));
                }
            }
            Frame::Group(GroupFrame { home, request_id, ref body, .. }) => {
                if let GroupBody::Request(GroupRequest::Propose(proposal)) = body
                    && let Some(view_number) = proposal.authority.view_number()
                {
                    let promised_number = self.promised_numbers.get(&home).copied().unwrap_or(0);
                    (self.pending_facts.entry((link, RequestKey::Round(home, request_id))))
                        .or_insert(HubFact::RoundCosigned { view_number, promised_number });
                }
                return list_epochs(body).map(HubFact::EpochsReceived);
            }
            Frame::View(ViewFrame {
                home,
                body: ViewBody::Reply(ViewReply::State(ref state)),
                ..
            }) if state.is_current => {
                let promised_number = state.votes.promised_number;
                return Some(HubFact::VotesRead { home, promised_number });
            }
            Frame::View(ViewFrame {
                home,
                request_id,
                body: ViewBody::Request(ref request),
                ..
            }) => {
                let key = (link, RequestKey::Vote(home, request_id));
                if let ViewRequest::Promise { number } | ViewRequest::ReadPosition { number } =
                    *request
                {
                    self.pending_promises.insert(key, number);
                }
                if let ViewRequest::Promise { number: view_number } = *request {
                    self.pending_facts.insert(key, HubFact::VoteGranted { home, view_number });
                }
            }
            Frame::View(ViewFrame { body: ViewBody::FeedReply(ref reply), .. }) => {
                let claims = list_claims(reply);
                return (!claims.is_empty()).then_some(HubFact::ClaimsReceived(claims));
            }
            _ => {}
        }
        None
    }

    pub fn inspect_sent_frame(&mut self, link: LinkId, frame: &Frame) -> Vec<HubFact> {
        let mut take_fact = |key| self.pending_facts.remove(&(link, key));
        match *frame {
            Frame::Session(SessionFrame::LoginReplies(ref replies)) => (replies.iter())
                .filter_map(|&LoginReply { number, agent, ref verdict }| {
                    let (sequence_number, mail_fence) =
                        *self.pending_logins.get(&(link, number))?;
                    match *verdict {
                        Verdict::Attached { epoch, .. } => {
                            Some(HubFact::EpochGranted { agent, epoch, mail_fence })
                        }
                        Verdict::ImportEntry(ref entry) => Some(HubFact::EntrySent {
                            agent,
                            sequence_number,
                            entry: entry.clone()?,
                        }),
                        Verdict::AwaitingNotice { .. } => {
                            Some(HubFact::TipWitnessed { agent, sequence_number })
                        }
                        _ => None,
                    }
                })
                .collect(),
            Frame::Group(GroupFrame { home, request_id, ref body, .. }) => {
                Vec::from_iter(match body {
                    GroupBody::Request(_) => list_epochs(body).map(HubFact::EpochsProposed),
                    GroupBody::Reply(GroupReply::Cosigned { .. }) => {
                        take_fact(RequestKey::Round(home, request_id))
                    }
                    GroupBody::Reply(_) => None,
                })
            }
            Frame::View(ViewFrame {
                home,
                request_id,
                body: ViewBody::Reply(ViewReply::Voted { .. }),
                ..
            }) => {
                let key = RequestKey::Vote(home, request_id);
                if let Some(number) = self.pending_promises.remove(&(link, key)) {
                    self.promised_numbers.insert(home, number);
                }
                Vec::from_iter(take_fact(key))
            }
            _ => Vec::new(),
        }
    }
}

fn list_claims(reply: &FeedReply) -> Vec<LoggedClaim> {
    let entries: Vec<&SessionEntry> = match reply {
        FeedReply::Batches { batches, .. } => {
            batches.iter().flat_map(|batch| &batch.reports).map(|report| &report.entry).collect()
        }
        FeedReply::Entries(entries) => (entries.iter().flatten())
            .filter_map(|entry| match entry {
                LogEntry::Session(entry) => Some(entry),
                LogEntry::Record(_) => None,
            })
            .collect(),
        _ => Vec::new(),
    };
    entries.iter().flat_map(|entry| &entry.claims).copied().collect()
}

fn list_epochs(body: &GroupBody) -> Option<Vec<(AgentId, Epoch)>> {
    let updates: &[AgentUpdate] = match body {
        GroupBody::Request(GroupRequest::Propose(proposal)) => &proposal.updates,
        GroupBody::Reply(
            GroupReply::Corrections(updates)
            | GroupReply::Fetched { updates, .. }
            | GroupReply::Logs(updates),
        ) => updates,
        _ => return None,
    };
    Some(
        updates
            .iter()
            .filter_map(|update| Some((update.agent, update.attachment()?.epoch)))
            .collect(),
    )
}
