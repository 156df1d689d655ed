//! Reads the frames that processes send. The checker itself does not know the wire format.

use std::collections::BTreeMap;

use zoweave_protocol::wire::feed::FeedReply;
use zoweave_protocol::wire::group::{GroupBody, GroupReply, GroupRequest};
use zoweave_protocol::wire::lookup::AnswerStatus;
use zoweave_protocol::wire::session::{Intent, LoginReply, NodeState, Verdict};
use zoweave_protocol::wire::view::{ViewBody, ViewRequest};
use zoweave_protocol::wire::{GroupFrame, LookupFrame, RelayFrame, SessionFrame, ViewFrame};
use zoweave_protocol::{AgentId, Frame, HubId, Instant, Notice, Tip};

use crate::log_monitor::LogMonitor;
use crate::lookup_monitor::LookupMonitor;
use crate::mail_monitor::MailMonitor;
use crate::network::Path;
use crate::{Host, LogFact, Observation};

/// The steps of the protocol right after which a fault is most likely to matter.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Activity {
    Login,
    Verdict,
    VersionReport,
    Transfer,
    Proposal,
    Cosignature,
    CatchUp,
    Broadcast,
    ViewChange,
    Replication,
}

#[derive(Default)]
pub(crate) struct FrameMonitor {
    pub lookups: LookupMonitor,
    /// The sequence number and the fence that each login presented, by connection and login number.
    presented_states: BTreeMap<(u64, u64), (u32, u32)>,
    /// The group that each node's connection has joined.
    joined_groups: BTreeMap<u64, HubId>,
    pub log: LogMonitor,
    pub mail: MailMonitor,
    /// If present, it collects the activity for the random driver.
    pub activity: Option<Vec<(Activity, Path)>>,
}

impl FrameMonitor {
    pub fn inspect_frame(
        &mut self,
        (now, path): (Instant, Path),
        frame: &Frame,
        mut record: impl FnMut(Observation),
    ) {
        self.lookups.inspect_frame(path, frame, &mut record);
        self.lookups.check_popular_agents((now, path), frame, &mut record);
        self.mail.inspect_sent_frame(path, frame, &mut record);
        if let Some(activity) = &mut self.activity {
            activity.extend(classify_frame(frame).map(|kind| (kind, path)));
        }
        if let Host::Hub(hub) = path.sender {
            for fact in self.log.inspect_sent_frame(hub, frame) {
                record(Observation::Log { hub, fact });
            }
            for notice in list_notices(frame).into_iter().cloned() {
                self.lookups.record_notice(&notice);
                record(Observation::NoticeSent { hub, receiver: path.receiver, notice });
            }
        }
        match (path.sender, path.receiver, frame) {
            (_, _, Frame::Session(SessionFrame::Join { invitation, .. })) => {
                self.joined_groups.insert(path.connection, invitation.hub);
            }
            (_, _, Frame::Session(SessionFrame::JoinWithTicket { ticket, .. })) => {
                self.joined_groups.insert(path.connection, ticket.home);
            }
            (Host::Hub(hub), _, Frame::Session(SessionFrame::ConfirmVersions(versions))) => {
                let (home, versions) = (self.joined_groups[&path.connection], versions.clone());
                record(Observation::Log {
                    hub,
                    fact: LogFact::VersionsConfirmed { home, versions },
                });
            }
            (Host::Node(_), Host::Hub(hub), Frame::Session(frame)) => {
                for (number, agent, tip, state) in list_logins(frame) {
                    let (home, sequence_number) =
                        (self.joined_groups[&path.connection], tip.sequence_number);
                    record(Observation::LoginSent { home, hub, agent, sequence_number });
                    if let Some(NodeState { fence, .. }) = state {
                        self.presented_states
                            .insert((path.connection, number), (sequence_number, fence));
                    }
                }
            }
            (
                Host::Hub(hub),
                Host::Node(node),
                Frame::Session(SessionFrame::LoginReplies(replies)),
            ) => {
                for &LoginReply { number, agent, ref verdict } in replies {
                    if matches!(verdict, Verdict::Attached { .. } | Verdict::Resumed { .. })
                        && let Some((sequence_number, fence)) =
                            self.presented_states.remove(&(path.connection, number))
                        && path.is_open
                    {
                        let home = self.joined_groups[&path.connection];
                        record(Observation::Attached {
                            hub,
                            home,
                            node,
                            agent,
                            sequence_number,
                            fence,
                        });
                    }
                }
            }
            (Host::Node(_), _, Frame::Lookup(LookupFrame::SubmitEvents(submissions))) => {
                for event in submissions.iter().flat_map(|submission| submission.events.last()) {
                    let (agent, sequence_number) = (event.agent(), event.sequence_number());
                    record(Observation::EventsSubmitted { agent, sequence_number });
                }
            }
            (
                Host::Node(node),
                _,
                Frame::Relay(
                    RelayFrame::Transfer(transfers) | RelayFrame::BackgroundTransfer(transfers),
                ),
            ) => {
                let headers = transfers.iter().map(|transfer| &transfer.envelope.header);
                for header in headers.filter(|header| header.kind.is_message_copy()) {
                    let (sender, id) = (header.sender, header.message_id);
                    record(Observation::MessageTransmitted { node, sender, id });
                }
            }
            (Host::Hub(hub), _, Frame::Group(frame)) => inspect_group_frame(hub, frame, record),
            _ => {}
        }
    }
}

/// Returns the number, agent and tip of each login or resume, and its state if it asks to attach.
fn list_logins(frame: &SessionFrame) -> Vec<(u64, AgentId, Tip, Option<NodeState>)> {
    match frame {
        SessionFrame::Login(logins) => Vec::from_iter(logins.iter().map(|login| {
            let state = match login.intent {
                Intent::Attach { state, .. } => Some(state),
                _ => None,
            };
            (login.number, login.agent, login.tip, state)
        })),
        SessionFrame::Resume(resumes) => Vec::from_iter(
            resumes
                .iter()
                .map(|resume| (resume.number, resume.agent, resume.tip, Some(resume.state))),
        ),
        _ => Vec::new(),
    }
}

fn inspect_group_frame(hub: usize, frame: &GroupFrame, mut record: impl FnMut(Observation)) {
    let is_current = match &frame.body {
        GroupBody::Request(GroupRequest::Propose(proposal)) => {
            for update in proposal.updates.iter() {
                let (agent, sequence_number) = (update.agent, update.tip.sequence_number);
                record(Observation::TipProposed { hub, agent, sequence_number });
            }
            // A home hub serves single agents before it has caught up on all.
            false
        }
        // A recovering cosigner certifies views too, without counters.
        GroupBody::Reply(GroupReply::Cosigned { counters, .. }) => !counters.is_empty(),
        GroupBody::Reply(GroupReply::CaughtUp) => true,
        GroupBody::Reply(GroupReply::Summary(summary)) => summary.state.is_current(),
        _ => false,
    };
    if is_current {
        record(Observation::CaughtUp { hub, home: frame.home });
    }
}

fn list_notices(frame: &Frame) -> Vec<&Notice> {
    match frame {
        Frame::Session(SessionFrame::Notices(notices)) => notices.iter().collect(),
        Frame::Session(SessionFrame::LoginReplies(replies)) => (replies.iter())
            .filter_map(|reply| match &reply.verdict {
                Verdict::Attached { notice, .. } => Some(notice),
                _ => None,
            })
            .collect(),
        Frame::Lookup(LookupFrame::Answer(answers)) => (answers.iter())
            .filter_map(|answer| match &answer.status {
                AnswerStatus::Noticed(notice) => Some(notice),
                _ => None,
            })
            .collect(),
        Frame::Lookup(LookupFrame::PopularAgents(agents)) => {
            agents.iter().map(|agent| &agent.credentials.notice).collect()
        }
        _ => Vec::new(),
    }
}

fn classify_frame(frame: &Frame) -> Option<Activity> {
    Some(match frame {
        Frame::Session(SessionFrame::Login(_) | SessionFrame::Resume(_)) => Activity::Login,
        Frame::Session(SessionFrame::LoginReplies(_)) => Activity::Verdict,
        Frame::Session(SessionFrame::Report { .. }) => Activity::VersionReport,
        Frame::Relay(RelayFrame::Transfer(_) | RelayFrame::BackgroundTransfer(_)) => {
            Activity::Transfer
        }
        Frame::View(ViewFrame { body: ViewBody::Request(request), .. }) => match request {
            ViewRequest::ReadState
            | ViewRequest::StoreCounter(_)
            | ViewRequest::ConfirmCounter(_) => return None,
            _ => Activity::ViewChange,
        },
        Frame::View(ViewFrame { body: ViewBody::FeedReply(reply), .. }) => match reply {
            FeedReply::Batches { .. } => Activity::Replication,
            _ => Activity::ViewChange,
        },
        Frame::Broadcast(_) => Activity::Broadcast,
        Frame::Group(frame) => match frame.body {
            GroupBody::Request(GroupRequest::Propose(_) | GroupRequest::Renew(_)) => {
                Activity::Proposal
            }
            GroupBody::Reply(GroupReply::Cosigned { .. }) => Activity::Cosignature,
            GroupBody::Reply(GroupReply::Fetched { .. }) => Activity::CatchUp,
            _ => return None,
        },
        _ => return None,
    })
}
