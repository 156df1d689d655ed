//! Queries a hub's key logs and shows it events, without a node or an account.

use std::time::{Duration, SystemTime};

use zoweave_protocol::key_log::{MergeOutcome, merge_events, start_verification};
use zoweave_protocol::notice::{ExpectedNotice, NoticeError, NoticeVerifier};
use zoweave_protocol::wire::lookup::{
    Answer, AnswerStatus, Continuation, LookupFrame, MAX_NOTICE_WAIT, MAX_PAGE_LENGTH,
    MAX_QUERY_COUNT, PageCursor, Query, QueryMode, Submission, SubmissionOutcome,
};
use zoweave_protocol::{
    AgentId, Evidence, Federation, Frame, HubEntry, HubId, KeyEvent, KeyState, Notice, Settings,
};

use crate::federation::FederationClient;
use crate::network::{ClientLink, ReplyError};

const REPLY_TIMEOUT: Duration = MAX_NOTICE_WAIT.saturating_add(Duration::from_secs(5));
/// The pause before a rate-limited page is requested again.
const RATE_LIMIT_DELAY: Duration = Duration::from_millis(100);

/// The answers to one frame take at most about 2 MiB, and a hub queues 8 MiB for an unauthenticated client.
pub const MAX_PIPELINED_QUERY_COUNT: usize = 3 * MAX_QUERY_COUNT;

/// A link to one hub.
pub struct UnauthenticatedClient {
    link: ClientLink,
    /// From the hub's hello, once that has been read.
    federation_version: u32,
    next_tag: u64,
}

/// What [`resolve_agent`] verified.
#[derive(Debug, Clone)]
pub struct ResolvedAgent {
    pub log: Vec<KeyEvent>,
    pub key_state: Option<KeyState>,
    pub status: ResolvedStatus,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum ResolvedStatus {
    /// The notice is valid and names the log's tip.
    Verified(Notice),
    Withheld,
    Unverifiable,
    Duplicitous(Evidence),
    Retired,
    Unknown,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum UnauthenticatedError {
    #[error(transparent)]
    Reply(#[from] ReplyError),
    #[error("the hub is at its rate limit for lookups")]
    RateLimited,
    #[error("the hub does not answer for the agent's group; try again")]
    NotPrimary,
    #[error("the home hub is unreachable ({0}), and no cosigner answers for it; try again")]
    Unreachable(ReplyError),
    #[error("the hub's answer does not verify")]
    InvalidAnswer,
    #[error("the hub's notice is invalid: {0}")]
    InvalidNotice(NoticeError),
    #[error("home hub {hub} is not in the federation file")]
    UnknownHub { hub: HubId },
}

/// Fetches and verifies the log and notice of `agent`, starting at `home` and following moves.
pub async fn resolve_agent(
    federation: &Federation,
    settings: &Settings,
    agent: AgentId,
    mut home: HubId,
) -> Result<ResolvedAgent, UnauthenticatedError> {
    let (mut log, mut key_state) = (Vec::new(), None::<KeyState>);
    let mut federation = federation.clone();
    let status = loop {
        let (entry, client, status) =
            fetch_log_from_primary(&federation, home, agent, &mut log, &mut key_state).await?;
        // If this fails, a check that needs the later version reports so below.
        if client.federation_version > federation.version()
            && let Ok(mut client) = FederationClient::connect(entry).await
            && let Ok(latest) = client.fetch_latest(federation.clone()).await
        {
            federation = latest;
        }
        break match (status, &key_state) {
            (AnswerStatus::Duplicitous(evidence), _)
                if evidence.agent() == agent && evidence.verify().is_ok() =>
            {
                ResolvedStatus::Duplicitous(evidence)
            }
            (_, Some(state)) if state.is_retired() => ResolvedStatus::Retired,
            (_, Some(state)) if state.home_hub != home => {
                home = state.home_hub;
                continue;
            }
            (AnswerStatus::Noticed(notice), Some(state)) => {
                let expected = ExpectedNotice { agent, tip: state.tip, home };
                let notice = NoticeVerifier::default()
                    .verify(&notice, expected, &federation, settings, SystemTime::now().into())
                    .map_err(UnauthenticatedError::InvalidNotice)?;
                ResolvedStatus::Verified(notice.into_inner())
            }
            (AnswerStatus::Withheld, _) => ResolvedStatus::Withheld,
            (AnswerStatus::Unverifiable, _) => ResolvedStatus::Unverifiable,
            (AnswerStatus::Unknown, _) => ResolvedStatus::Unknown,
            _ => return Err(UnauthenticatedError::InvalidAnswer),
        };
    };
    Ok(ResolvedAgent { log, key_state, status })
}

/// Merges the log of `home`, or else of the cosigner that answers for it, into `log`. The primary
/// can change between any two queries, so each page can send the requester to the next member.
async fn fetch_log_from_primary<'a>(
    federation: &'a Federation,
    home: HubId,
    agent: AgentId,
    log: &mut Vec<KeyEvent>,
    key_state: &mut Option<KeyState>,
) -> Result<(&'a HubEntry, UnauthenticatedClient, AnswerStatus), UnauthenticatedError> {
    let mut fetch_from_member = async |hub| {
        let entry = federation.get_hub(hub).ok_or(UnauthenticatedError::UnknownHub { hub })?;
        let mut client = UnauthenticatedClient::connect(&entry.address, hub).await?;
        match client.fetch_log(home, agent, log, key_state).await? {
            AnswerStatus::Unreachable => Err(UnauthenticatedError::NotPrimary),
            status => Ok((entry, client, status)),
        }
    };
    let home_error = match fetch_from_member(home).await {
        Err(UnauthenticatedError::Reply(error)) => UnauthenticatedError::Unreachable(error),
        Err(error @ UnauthenticatedError::NotPrimary) => error,
        result => return result,
    };
    for &cosigner in federation.get_group(home).map_or(&[][..], |group| &group.cosigners) {
        if let Ok(answer) = fetch_from_member(cosigner).await {
            return Ok(answer);
        }
    }
    Err(home_error)
}

impl UnauthenticatedClient {
    pub async fn connect(address: &str, hub: HubId) -> Result<Self, UnauthenticatedError> {
        let link =
            ClientLink::connect(address, hub.public_key(), None).await.map_err(ReplyError::from)?;
        Ok(Self { link, federation_version: 0, next_tag: 0 })
    }

    /// Returns the hub's unverified answers in the order of `queries`, whose tags are ignored.
    pub async fn send_queries(
        &mut self,
        queries: &[Query],
    ) -> Result<Vec<Answer>, UnauthenticatedError> {
        let mut answers = Vec::with_capacity(queries.len());
        for batch in queries.chunks(MAX_PIPELINED_QUERY_COUNT) {
            let tags = self.next_tag..self.next_tag + batch.len() as u64;
            self.next_tag = tags.end;
            let tagged = batch.iter().zip(tags.clone()).map(|(query, tag)| Query { tag, ..*query });
            for frame_queries in Vec::from_iter(tagged).chunks(MAX_QUERY_COUNT) {
                self.link.send(LookupFrame::Query(frame_queries.to_vec()));
            }
            let expected_count = answers.len() + batch.len();
            self.receive_until(|frame| {
                let LookupFrame::Answer(received) = frame else { return None };
                answers.extend(received.into_iter().filter(|answer| tags.contains(&answer.tag)));
                (answers.len() == expected_count).then_some(())
            })
            .await?;
        }
        answers.sort_by_key(|answer| answer.tag);
        Ok(answers)
    }

    /// Shows consecutive `events` to the group of `home`, page by page, until one is not stored.
    pub async fn show_events(
        &mut self,
        home: HubId,
        events: &[KeyEvent],
    ) -> Result<SubmissionOutcome, UnauthenticatedError> {
        for page in events.chunks(MAX_PAGE_LENGTH) {
            let tag = self.next_tag;
            self.next_tag += 1;
            let submission =
                Submission { tag, agent: page[0].agent(), home, events: page.to_vec() };
            self.link.send(LookupFrame::SubmitEvents(vec![submission]));
            let find_result = |frame| match frame {
                LookupFrame::SubmissionResults(results) => {
                    results.into_iter().find(|result| result.tag == tag)
                }
                _ => None,
            };
            let outcome = self.receive_until(find_result).await?.outcome;
            if outcome != SubmissionOutcome::Stored {
                return Ok(outcome);
            }
        }
        Ok(SubmissionOutcome::Stored)
    }

    /// Merges the hub's log into `log`, and returns the status of its last page.
    async fn fetch_log(
        &mut self,
        home: HubId,
        agent: AgentId,
        log: &mut Vec<KeyEvent>,
        key_state: &mut Option<KeyState>,
    ) -> Result<AnswerStatus, UnauthenticatedError> {
        let mut cursor = PageCursor::new(log.last().map(KeyEvent::tip));
        loop {
            let (known_tip, mode) = (cursor.known_tip, QueryMode::Notice);
            let answer = self.fetch_page(Query { tag: 0, agent, home, known_tip, mode }).await?;
            start_verification(&answer.events);
            let read_event = |sequence_number: u32| log.get(sequence_number as usize).cloned();
            let merge = merge_events(agent, key_state.as_ref(), &answer.events, read_event);
            log.extend(merge.appended);
            *key_state = merge.state.or(key_state.take());
            match (cursor.advance(&answer, &merge.outcome), merge.outcome) {
                (_, MergeOutcome::Fork(evidence)) => {
                    return Ok(AnswerStatus::Duplicitous(evidence));
                }
                (Continuation::Complete, _) => return Ok(answer.status),
                (Continuation::Invalid, _) => return Err(UnauthenticatedError::InvalidAnswer),
                (Continuation::QueryAgain, _) => {}
            }
        }
    }

    async fn fetch_page(&mut self, query: Query) -> Result<Answer, UnauthenticatedError> {
        let deadline = tokio::time::Instant::now() + REPLY_TIMEOUT;
        while tokio::time::Instant::now() < deadline {
            let answer = self.send_queries(&[query]).await?.remove(0);
            if answer.status != AnswerStatus::RateLimited {
                return Ok(answer);
            }
            tokio::time::sleep(RATE_LIMIT_DELAY).await;
        }
        Err(UnauthenticatedError::RateLimited)
    }

    /// Passes lookup frames to `handle_frame` until it returns a value.
    async fn receive_until<T>(
        &mut self,
        mut handle_frame: impl FnMut(LookupFrame) -> Option<T>,
    ) -> Result<T, ReplyError> {
        let select_reply = |frame| match frame {
            Frame::Lookup(frame) => handle_frame(frame),
            Frame::Hello(hello) => {
                self.federation_version = hello.federation_version;
                None
            }
            _ => None,
        };
        self.link.receive_reply(REPLY_TIMEOUT, select_reply).await
    }
}
