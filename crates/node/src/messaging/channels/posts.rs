//! Submits an application's post until the log has it.
//!
//! A post lives only as long as its call. Its id makes every repetition harmless, so nothing is stored.

use std::ops::RangeInclusive;
use std::time::Duration;

use zoweave_client::types::{ApiError, ChannelState, ErrorCode, PostReceipt, PostRequest};
use zoweave_protocol::channel::{MemberFrame, PostAnswer, PostBody, PostHeader, SignedPost};
use zoweave_protocol::{Digest, Instant, MessageId};
use zoweave_runtime::scheduling::{Backoff, Cost};

use super::calls::build_state_error;
use super::log::Log;
use super::owner::Submission;
use super::{Channel, JOB, Role, Runtime, Task};

const RESEND_DELAYS: RangeInclusive<Duration> = Duration::from_secs(1)..=Duration::from_secs(8);

pub struct PendingPost {
    pub id: MessageId,
    body: PostBody,
    body_digest: Digest,
    is_retry: bool,
    /// The epoch of the first submission.
    pub first_epoch: Option<u64>,
    submissions: Backoff,
    resend_at: Instant,
    pub answer: Option<PostAnswer>,
}

impl PendingPost {
    pub fn new(request: PostRequest, random_id: MessageId) -> Self {
        let PostRequest { payload, headers, idempotency_key, retry } = request;
        let body = PostBody { headers, payload };
        Self {
            id: idempotency_key.as_deref().map_or(random_id, MessageId::from_idempotency_key),
            body_digest: body.compute_digest(),
            body,
            is_retry: retry,
            first_epoch: None,
            submissions: Backoff::default(),
            resend_at: Instant::default(),
            answer: None,
        }
    }

    /// Returns the call's result, once it has one. `is_refused` says that the owner has refused the
    /// agent since the call began.
    pub fn advance(
        &mut self,
        runtime: &mut Runtime,
        channel: &mut Channel,
        is_refused: bool,
    ) -> Option<Result<PostReceipt, ApiError>> {
        let (log, now) = (&channel.log, runtime.services.now().monotonic);
        if let Some((index, body_digest)) =
            log.find_post(runtime.services.store(), log.key.agent, self.id)
        {
            let answer = PostAnswer::Exists { index, body_digest };
            return (index <= channel.get_last_index()).then(|| self.convert_answer(log, answer));
        }
        if let Some(answer) = self.answer {
            return Some(self.convert_answer(log, answer));
        }
        // Only the owner knows whether an earlier submission was appended.
        let may_exist = self.is_retry || self.first_epoch.is_some();
        match channel.get_state(runtime) {
            ChannelState::Forked => return Some(Err(build_state_error(log, ChannelState::Forked))),
            ChannelState::NotMember if is_refused && (!may_exist || log.key.is_owned()) => {
                return Some(self.convert_answer(log, PostAnswer::NotMember));
            }
            ChannelState::NotMember if may_exist => {}
            ChannelState::Active => {}
            _ => return None,
        }
        let task = Task::Log(log.key.clone());
        if now >= self.resend_at {
            let Some(post) = self.sign_post(runtime, log) else {
                runtime.wait_for_attach(log.key.agent, task);
                return None;
            };
            let epoch = log.row.head.epoch();
            let may_repeat = self.is_retry || self.first_epoch.is_some_and(|first| first != epoch);
            if let Role::Owner(owner) = &mut channel.role {
                let log = &mut channel.log;
                if let Submission::Answered(answer) =
                    owner.append_post(runtime, log, post, may_repeat)
                {
                    return Some(self.convert_answer(log, answer));
                }
            } else {
                let chain = runtime.services.identity.keys.get_chain(log.key.agent).cloned();
                let frame = MemberFrame::Submit { post: Box::new(post), may_repeat, chain };
                if !runtime.send_to_owner(log, frame) {
                    return None;
                }
            }
            self.first_epoch.get_or_insert(epoch);
            self.resend_at = now + self.submissions.record_failure(RESEND_DELAYS);
        }
        runtime.scheduler.timers.set_if_earlier(task, self.resend_at);
        None
    }

    fn sign_post(&self, runtime: &mut Runtime, log: &Log) -> Option<SignedPost> {
        let (io, identity) = (&mut *runtime.services.context.io, &*runtime.services.identity);
        let attached = identity.get_attached(log.key.agent)?;
        io.budget
            .charge(JOB, Cost::of_signatures(1) + Cost::of_bytes(self.body.payload.bytes.len()));
        let header = PostHeader {
            author: log.key.agent,
            home_hub: attached.hub,
            tip: attached.tip,
            id: self.id,
            created_at: io.now.wall,
            head: log.row.head,
        };
        Some(SignedPost::sign(
            &log.key.to_channel(),
            header,
            self.body.clone(),
            attached.signing_key,
        ))
    }

    fn convert_answer(&self, log: &Log, answer: PostAnswer) -> Result<PostReceipt, ApiError> {
        let (code, message) = match answer {
            PostAnswer::Exists { index, body_digest } if body_digest == self.body_digest => {
                return Ok(PostReceipt { index, id: self.id });
            }
            PostAnswer::Exists { index, .. } => (
                ErrorCode::IdempotencyConflict,
                format!("idempotency_key was used for the different post {index}"),
            ),
            PostAnswer::NotMember => return Err(build_state_error(log, ChannelState::NotMember)),
            PostAnswer::OutcomeUnknown => (
                ErrorCode::OutcomeUnknown,
                "the channel's owner was restored, and some members may have read this post".into(),
            ),
            PostAnswer::DiskFull => {
                (ErrorCode::Backpressure, "the disk of the channel's owner is full".into())
            }
        };
        Err(ApiError::new(code, message))
    }
}
