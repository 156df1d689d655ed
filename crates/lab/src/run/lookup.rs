//! Queries one hub as an unauthenticated client would, verifies the answers and records them.

use std::collections::HashMap;

use zoweave_protocol::key_log::{MergeOutcome, merge_events};
use zoweave_protocol::wire::lookup::{Answer, AnswerStatus, Query, QueryMode};
use zoweave_protocol::{KeyEvent, KeyState, Notice, NoticeVerifier};
use zoweave_runtime::unauthenticated::{
    MAX_PIPELINED_QUERY_COUNT, UnauthenticatedClient, UnauthenticatedError,
};

use super::Context;
use crate::history::{Lookup, LookupAnswer};

/// Bounds the memory of the verified logs, which only save repeated verification.
const MAX_CACHED_LOG_COUNT: usize = 2048;

pub(super) struct HubLookup<'a> {
    context: &'a Context,
    hub: u32,
    client: Option<UnauthenticatedClient>,
    logs: HashMap<u32, Vec<KeyEvent>>,
    verifier: NoticeVerifier,
}

pub(super) struct LookupResult {
    pub agent: u32,
    pub answer: LookupAnswer,
    /// The notice, and the log up to its tip.
    pub verified: Option<(Notice, Vec<KeyEvent>)>,
}

pub(super) async fn connect_unauthenticated(
    context: &Context,
    hub: u32,
) -> Result<UnauthenticatedClient, UnauthenticatedError> {
    let entry = &context.cluster.keys.federation.hubs()[hub as usize];
    UnauthenticatedClient::connect(&entry.address, entry.id).await
}

impl<'a> HubLookup<'a> {
    pub fn new(context: &'a Context, hub: u32) -> Self {
        Self {
            context,
            hub,
            client: None,
            logs: HashMap::new(),
            verifier: NoticeVerifier::default(),
        }
    }

    /// Omits the agents for which the hub is unreachable, is at its rate limit or has more pages.
    pub async fn query_agents(&mut self, agents: &[u32]) -> Vec<LookupResult> {
        if self.logs.len() > MAX_CACHED_LOG_COUNT.max(agents.len()) {
            self.logs.clear();
        }
        let (recorder, hub) = (&self.context.recorder, self.hub);
        let mut results = Vec::new();
        for agents in agents.chunks(MAX_PIPELINED_QUERY_COUNT) {
            let asked = recorder.now();
            let Ok(answers) = self.send_queries(agents).await else { break };
            let time = recorder.now();
            for (&agent, answer) in agents.iter().zip(answers) {
                let result = self.verify_answer(agent, answer).unwrap_or_else(|reason| {
                    Some(LookupResult {
                        agent,
                        answer: LookupAnswer::Invalid(reason),
                        verified: None,
                    })
                });
                if let Some(result) = result {
                    recorder.append(Lookup {
                        time,
                        agent,
                        hub,
                        asked,
                        answer: result.answer.clone(),
                    });
                    results.push(result);
                }
                // Signature checks must not hold up the applications on this thread.
                tokio::task::yield_now().await;
            }
        }
        results
    }

    async fn send_queries(&mut self, agents: &[u32]) -> Result<Vec<Answer>, UnauthenticatedError> {
        let mut client = match self.client.take() {
            Some(client) => client,
            None => connect_unauthenticated(self.context, self.hub).await?,
        };
        let keys = &self.context.cluster.keys;
        let build_query = |agent: &u32| Query {
            tag: 0,
            agent: keys.get_agent_id(*agent),
            home: keys.get_hub_id(self.hub),
            known_tip: self.logs.get(agent).and_then(|log| log.last()).map(KeyEvent::tip),
            mode: QueryMode::Notice,
        };
        let answers =
            client.send_queries(&agents.iter().map(build_query).collect::<Vec<_>>()).await?;
        self.client = Some(client);
        Ok(answers)
    }

    fn verify_answer(
        &mut self,
        agent: u32,
        answer: Answer,
    ) -> Result<Option<LookupResult>, String> {
        let keys = &self.context.cluster.keys;
        let id = keys.get_agent_id(agent);
        let log = self.logs.entry(agent).or_default();
        let state = log.last().map(KeyState::from_verified_event);
        let merge = merge_events(id, state.as_ref(), &answer.events, |number| {
            log.get(number as usize).cloned()
        });
        if let MergeOutcome::Invalid(error) = merge.outcome {
            return Err(error.to_string());
        }
        log.extend(merge.appended);
        let mut verified = None;
        let answer = match answer.status {
            AnswerStatus::Noticed(notice) => {
                self.verifier
                    .verify_signatures(&notice, &keys.federation)
                    .map_err(|error| error.to_string())?;
                let tip = notice.tip;
                let matches_notice = |event: &KeyEvent| {
                    (event.agent(), event.tip(), event.home_hub())
                        == (notice.agent, tip, notice.home())
                };
                let events = log.get(..=tip.sequence_number as usize);
                let events = events.filter(|events| events.last().is_some_and(matches_notice));
                let events =
                    events.ok_or(format!("the notice names tip {tip}, which is not in the log"))?;
                verified = Some((notice, events.to_vec()));
                LookupAnswer::Notice(tip.into())
            }
            AnswerStatus::Duplicitous(evidence)
                if evidence.agent() == id && evidence.verify().is_ok() =>
            {
                LookupAnswer::Duplicitous
            }
            AnswerStatus::Duplicitous(_) => return Err("the evidence does not verify".to_owned()),
            AnswerStatus::Withheld => LookupAnswer::Withheld,
            AnswerStatus::Unverifiable => LookupAnswer::Unverifiable,
            AnswerStatus::Unknown => LookupAnswer::Unknown,
            AnswerStatus::Truncated | AnswerStatus::RateLimited | AnswerStatus::Unreachable => {
                return Ok(None);
            }
            _ => LookupAnswer::Other,
        };
        Ok(Some(LookupResult { agent, answer, verified }))
    }
}
