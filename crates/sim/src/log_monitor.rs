//! Reads the frames of view changes and of the session log, for the checker's model of the log.

use std::collections::{BTreeMap, BTreeSet};

use zoweave_protocol::session_log::{
    ClaimKind, ClaimPosition, MAX_CLAIM_COUNT, SessionEntry, SessionReport,
};
use zoweave_protocol::wire::feed::{FeedReply, FeedRequest};
use zoweave_protocol::wire::session::{LoginReply, Verdict};
use zoweave_protocol::wire::view::{ViewBody, ViewReply, ViewRequest};
use zoweave_protocol::wire::{SessionFrame, ViewFrame};
use zoweave_protocol::{AgentId, Frame, HubId, StateVersion, Timestamp, View};

use crate::{Host, LogChange};

/// What a hub did, or found, that decides whether a limit of the session log applies.
#[derive(Debug, Clone)]
pub enum LogFact {
    /// The hub started on a disk with this rollback counter.
    DiskOpened {
        counter: u64,
    },
    /// The hub answered a login with `Unconfirmed`, or had no entry to import.
    EntryMissing {
        agent: AgentId,
    },
    /// The hub acknowledged or reported the rollback counter of `home`.
    CounterStored {
        home: HubId,
        counter: u64,
    },
    /// The hub reached step 3 of a view change.
    ViewProposed {
        home: HubId,
        view: View,
    },
    /// A dishonest member has hidden the counter that it stores.
    ForgedCounterReceived {
        home: HubId,
        forger: usize,
    },
    /// The hub announced that the view has started.
    ViewInstalled {
        home: HubId,
        view: View,
    },
    /// The hub told a primary that it has installed the log, for the first time in that feed.
    InstallAcknowledged {
        home: HubId,
    },
    /// A sync changed a log on the hub's disk, or a restore did.
    LogStored {
        change: LogChange,
        is_restored: bool,
    },
    /// The hub confirmed that a majority has the agent's entry, at `version` or later.
    EntryStored {
        agent: AgentId,
        version: StateVersion,
    },
    VersionsConfirmed {
        home: HubId,
        versions: Vec<(AgentId, StateVersion)>,
    },
    /// The hub sent a recovered node no entry, or one whose dropped claims may cover unclaimed mail.
    IncompleteEntrySent {
        agent: AgentId,
    },
    /// The hub sent a recovered node a complete entry with these watermarks.
    WatermarksSent {
        positions: Vec<ClaimPosition>,
    },
    ReportsReceived(Vec<SessionReport>),
}

#[derive(Default)]
pub(crate) struct LogMonitor {
    confirmed_versions: BTreeMap<AgentId, StateVersion>,
    /// The counters that each hub has received, by group and request id.
    received_counters: BTreeMap<(usize, HubId, u64), u64>,
    /// The feeds that each hub has opened and not yet installed, by group and request id.
    installing_feeds: BTreeSet<(usize, HubId, u64)>,
}

/// A watermark of claims that were in order leaves an entry complete.
fn is_incomplete(entry: &SessionEntry) -> bool {
    let markers = entry.claims.iter().filter(|claim| claim.kind() == ClaimKind::OutOfOrder);
    (entry.horizon, entry.mail_fence) != (Timestamp(0), 0) || markers.count() == MAX_CLAIM_COUNT
}

impl LogMonitor {
    pub fn inspect_sent_frame(&mut self, hub: usize, frame: &Frame) -> Vec<LogFact> {
        match frame {
            Frame::View(frame) => self.inspect_view_frame(hub, frame).into_iter().collect(),
            Frame::Session(SessionFrame::ConfirmVersions(versions)) => {
                self.confirmed_versions.extend(versions.iter().copied());
                versions
                    .iter()
                    .map(|&(agent, version)| LogFact::EntryStored { agent, version })
                    .collect()
            }
            Frame::Session(SessionFrame::LoginReplies(replies)) => (replies.iter())
                .filter_map(|&LoginReply { agent, ref verdict, .. }| match verdict {
                    Verdict::Attached { logged_version: Some(version), .. }
                        if Some(version) >= self.confirmed_versions.get(&agent) =>
                    {
                        Some(LogFact::EntryStored { agent, version: *version })
                    }
                    Verdict::ImportEntry(Some(entry)) if !is_incomplete(entry) => {
                        let positions = entry.claims.iter().filter_map(|claim| claim.position);
                        let positions = Vec::from_iter(
                            positions.filter(|position| position.kind == ClaimKind::Watermark),
                        );
                        (!positions.is_empty()).then_some(LogFact::WatermarksSent { positions })
                    }
                    Verdict::ImportEntry(_) => Some(LogFact::IncompleteEntrySent { agent }),
                    _ => None,
                })
                .chain(replies.iter().filter_map(|&LoginReply { agent, ref verdict, .. }| {
                    matches!(verdict, Verdict::Unconfirmed | Verdict::ImportEntry(None))
                        .then_some(LogFact::EntryMissing { agent })
                }))
                .collect(),
            _ => Vec::new(),
        }
    }

    pub fn inspect_received_frame(
        &mut self,
        hub: usize,
        frame: &Frame,
        find_sender: impl FnOnce() -> Option<Host>,
    ) -> Option<LogFact> {
        match *frame {
            Frame::Session(SessionFrame::Report { ref reports, .. }) => {
                return Some(LogFact::ReportsReceived(reports.clone()));
            }
            Frame::View(ViewFrame { home, request_id, ref body, .. }) => match body {
                ViewBody::Request(ViewRequest::StoreCounter(counter)) => {
                    self.received_counters.insert((hub, home, request_id), counter.value);
                }
                ViewBody::Reply(ViewReply::State(state)) => {
                    state.votes.rollback_counter.filter(|counter| counter.value == u64::MAX)?;
                    let Host::Hub(forger) = find_sender()? else { return None };
                    return Some(LogFact::ForgedCounterReceived { home, forger });
                }
                _ => {}
            },
            _ => {}
        }
        None
    }

    fn inspect_view_frame(&mut self, hub: usize, frame: &ViewFrame) -> Option<LogFact> {
        let home = frame.home;
        match frame.body {
            ViewBody::FeedReply(FeedReply::Start(ref start)) => {
                Some(LogFact::ViewProposed { home, view: start.view? })
            }
            ViewBody::FeedRequest(FeedRequest::Open { .. }) => {
                self.installing_feeds.insert((hub, home, frame.request_id));
                None
            }
            ViewBody::FeedRequest(FeedRequest::Acknowledge { is_installed: true, .. }) => {
                let is_first = self.installing_feeds.remove(&(hub, home, frame.request_id));
                is_first.then_some(LogFact::InstallAcknowledged { home })
            }
            ViewBody::Request(ViewRequest::Announce(view)) => {
                Some(LogFact::ViewInstalled { home, view })
            }
            ViewBody::Reply(ViewReply::State(ref state)) => {
                Some(LogFact::CounterStored { home, counter: state.votes.rollback_counter?.value })
            }
            ViewBody::Reply(ViewReply::Granted) => {
                let counter = self.received_counters.remove(&(hub, home, frame.request_id))?;
                Some(LogFact::CounterStored { home, counter })
            }
            _ => None,
        }
    }
}
