//! Seals each step's small envelopes as one batch, and each large one on a worker. A large batch of
//! messages goes to a worker too, while they wait for the hub's confirmation anyway.

use std::collections::VecDeque;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{CryptoRng, SeedableRng};
use zoweave_protocol::codec::{self, SplitEncoding};
use zoweave_protocol::collections::HashMap;
use zoweave_protocol::content::{
    Endorsement, MessageBody, MessageContent, ReceiptContent, RecipientTimes,
};
use zoweave_protocol::file_transfer::{FilePart, FileRequest, FileResponse};
use zoweave_protocol::receipt_token::ReceiptToken;
use zoweave_protocol::sealing::{SealError, SealRequest, Sealer};
use zoweave_protocol::wire::Lane;
use zoweave_protocol::{
    AgentId, Envelope, EnvelopeHeader, EnvelopeKey, Instant, SigningKey, Timestamp,
};
use zoweave_runtime::LinkId;
use zoweave_runtime::machine::WorkerTask;
use zoweave_runtime::scheduling::Cost;
use zoweave_runtime::store::{DeferredValue, StoreError};

use super::Transmission;
use super::batch_worker::{BatchWorker, estimate_envelope_cost};
use super::credentials::CredentialCache;
use crate::identity::Attached;
use crate::messaging::files::StoredPart;
use crate::messaging::services::Services;
use crate::pins::Peer;

pub enum Plaintext {
    Receipt(ReceiptContent),
    /// Leaves unsealed.
    Token(ReceiptToken, Option<RecipientTimes>),
    Withdrawal(Box<MessageContent>),
    Endorsement(Box<Endorsement>),
    /// The stored body replaces the content's.
    Message(Box<MessageContent>, DeferredValue<MessageBody>),
    FileRequest(FileRequest),
    MissingFile(FileRequest),
    /// The stored bytes replace the part's.
    FilePart(FilePart, DeferredValue<StoredPart>),
    /// A channel's frame, which all its members may share.
    Encoded(Bytes),
}

#[derive(Debug, thiserror::Error)]
pub enum SealingError {
    #[error(transparent)]
    DamagedPayload(#[from] StoreError),
    #[error(transparent)]
    UnusableKey(#[from] SealError),
    #[error("the sender has detached")]
    Discarded,
}

type SealingResult = Result<Envelope, SealingError>;

/// A transmission with its tag and its result.
type Finished = (u64, Transmission, SealingResult);

/// All that sealing needs, so that any thread can do it.
struct SealingJob {
    tag: u64,
    transmission: Transmission,
    header: EnvelopeHeader,
    credentials: Bytes,
    /// Sealing takes it.
    plaintext: Option<Plaintext>,
    signing_key: SigningKey,
}

struct BackgroundJob {
    link: LinkId,
    /// Absent for a small envelope, which the inline batch seals.
    task: Option<WorkerTask<Finished>>,
    result: Option<Finished>,
}

#[derive(Default)]
pub struct SealingQueue {
    worker: BatchWorker<Sealer, Vec<Finished>>,
    pub(super) credentials: CredentialCache,
    queued: Vec<(u64, Transmission, Plaintext)>,
    /// The bulk lane's messages after the worker's batch.
    waiting: Vec<SealingJob>,
    /// How many of the bulk lane's messages were pushed, and how many of those have been returned.
    pushed_count: u64,
    returned_count: u64,
    /// By agent, the `pushed_count` at its latest detach.
    discarded_ends: HashMap<AgentId, u64>,
    /// The background lane's envelopes leave in order, whichever worker finishes first.
    background: VecDeque<BackgroundJob>,
}

impl Plaintext {
    /// Returns about the encoded size.
    pub fn size_bytes(&self) -> usize {
        match self {
            Self::Receipt(content) => size_of_val(content),
            Self::Token(token, times) => size_of_val(token) + size_of_val(times),
            Self::Withdrawal(_) | Self::Endorsement(_) => size_of::<MessageContent>(),
            Self::Message(_, body) => body.byte_count(),
            Self::FileRequest(request) | Self::MissingFile(request) => size_of_val(request),
            Self::Encoded(bytes) => bytes.len(),
            Self::FilePart(_, bytes) => bytes.byte_count(),
        }
    }

    fn encode(self) -> Result<SplitEncoding, StoreError> {
        Ok(match self {
            Self::Receipt(content) => codec::encode(&content).into(),
            Self::Token(..) => unreachable!("a token is not sealed"),
            Self::Withdrawal(content) => codec::encode(&content).into(),
            Self::Endorsement(endorsement) => codec::encode(&endorsement).into(),
            Self::Message(mut content, body) => {
                content.body = body.load()?;
                SplitEncoding::new(&content, &content.body.payload.bytes)
            }
            Self::FileRequest(request) => codec::encode(&request).into(),
            Self::MissingFile(request) => codec::encode(&FileResponse::Missing(request)).into(),
            Self::Encoded(bytes) => bytes.to_vec().into(),
            Self::FilePart(part, bytes) => {
                let StoredPart(bytes) = bytes.load()?;
                SplitEncoding::new(
                    &FileResponse::Part(FilePart { bytes: bytes.clone(), ..part }),
                    &bytes,
                )
            }
        })
    }
}

impl SealingQueue {
    pub fn push(&mut self, tag: u64, transmission: Transmission, plaintext: Plaintext) {
        self.queued.push((tag, transmission, plaintext));
    }

    pub fn discard_link(&mut self, link: LinkId) {
        self.background.retain(|job| job.link != link);
    }

    /// Gives the agent's unsealed messages on the bulk lane the result [`SealingError::Discarded`].
    pub fn discard_messages(&mut self, agent: AgentId) {
        if self.returned_count < self.pushed_count {
            self.discarded_ends.insert(agent, self.pushed_count);
        }
    }

    /// See [`Sealer::discard_keys`].
    pub fn discard_keys(&mut self) {
        self.worker.discard_states();
    }

    pub fn next_erasure_time(&self) -> Option<Instant> {
        self.worker.states().into_iter().filter_map(Sealer::next_erasure_time).min()
    }

    /// Starts sealing what was pushed in this flush, and returns all that may leave now.
    pub fn seal_queued(&mut self, services: &mut Services) -> Vec<Finished> {
        let now = services.now().monotonic;
        let mut finished = self.worker.take_result().unwrap_or_default();
        self.worker.states_mut().into_iter().for_each(|sealer| sealer.erase_expired_keys(now));
        let mut inline_jobs = self.distribute_jobs(services, &mut finished);
        let io = &mut *services.context.io;
        if !self.worker.is_running() {
            let costs = self.waiting.iter().map(SealingJob::estimate_cost);
            let cost = costs.fold(Cost::default(), |sum, cost| sum + cost);
            let mut jobs = std::mem::take(&mut self.waiting);
            if cost <= io.workers.max_inline_cost {
                inline_jobs.append(&mut jobs);
            } else {
                let mut rng = StdRng::from_rng(&mut io.rng);
                self.worker.start_batch(&mut io.workers, cost, move |sealer| {
                    seal_jobs(sealer, now, &mut rng, jobs)
                });
            }
        }
        if !inline_jobs.is_empty() {
            finished.append(&mut seal_jobs(&mut self.worker.state, now, &mut io.rng, inline_jobs));
        }
        let unsealed_jobs =
            self.background.iter_mut().filter(|job| job.task.is_none() && job.result.is_none());
        let results =
            finished.extract_if(.., |(_, transmission, _)| transmission.lane == Lane::Background);
        unsealed_jobs.zip(results).for_each(|(job, result)| job.result = Some(result));
        self.replace_discarded_results(&mut finished);
        let has_finished = |job: &mut BackgroundJob| {
            job.result = job.result.take().or_else(|| job.task.as_mut()?.take_result());
            job.result.is_some()
        };
        finished.extend(std::iter::from_fn(|| self.background.pop_front_if(has_finished)?.result));
        finished
    }

    fn replace_discarded_results(&mut self, finished: &mut [Finished]) {
        for (_, Transmission { key, .. }, result) in finished {
            if key.kind.is_message_copy() {
                if self
                    .discarded_ends
                    .get(&key.sender)
                    .is_some_and(|end| self.returned_count < *end)
                {
                    *result = Err(SealingError::Discarded);
                }
                self.returned_count += 1;
            }
        }
        self.discarded_ends.retain(|_, end| self.returned_count < *end);
    }

    /// Returns the jobs that must not wait for the worker.
    fn distribute_jobs(
        &mut self,
        services: &mut Services,
        finished: &mut Vec<Finished>,
    ) -> Vec<SealingJob> {
        let (io, identity) = (&mut *services.context.io, &*services.identity);
        let (now, mut inline_jobs) = (io.now.monotonic, Vec::new());
        for (tag, transmission, plaintext) in std::mem::take(&mut self.queued) {
            let Transmission { key, ref peer, link, lane, expires_at, .. } = transmission;
            let attached =
                identity.get_attached(key.sender).expect("no agent detaches within a flush");
            let (header, encryption_key) =
                (build_header(key, &attached, peer, expires_at), peer.encryption_key);
            let credentials =
                self.credentials.get_credentials(&io.store, identity, &attached, key.recipient);
            if let Plaintext::Token(token, times) = plaintext {
                let sealed = token.encode_receipt(times).into();
                finished.push((tag, transmission, Ok(Envelope { header, credentials, sealed })));
                continue;
            }
            let signing_key = attached.signing_key.clone();
            let job = SealingJob {
                tag,
                transmission,
                header,
                credentials,
                plaintext: Some(plaintext),
                signing_key,
            };
            let cost = job.estimate_cost();
            if lane == Lane::Background && cost > io.workers.max_inline_cost {
                let mut sealer = self.worker.state.fork(now, &mut io.rng, encryption_key);
                let mut rng = StdRng::from_rng(&mut io.rng);
                let task = io.workers.start_computation(cost, move || {
                    seal_jobs(&mut sealer, now, &mut rng, vec![job]).remove(0)
                });
                self.background.push_back(BackgroundJob { link, task: Some(task), result: None });
            } else if lane == Lane::Background {
                self.background.push_back(BackgroundJob { link, task: None, result: None });
                inline_jobs.push(job);
            } else if key.kind.is_message_copy() {
                self.pushed_count += 1;
                self.waiting.push(job);
            } else {
                inline_jobs.push(job);
            }
        }
        self.credentials.evict_unused_entries(now, &services.context.config.settings);
        inline_jobs
    }
}

impl SealingJob {
    fn estimate_cost(&self) -> Cost {
        estimate_envelope_cost(self.plaintext.as_ref().map_or(0, Plaintext::size_bytes))
    }
}

/// Returns one result per job, in order.
fn seal_jobs(
    sealer: &mut Sealer,
    now: Instant,
    rng: &mut impl CryptoRng,
    mut jobs: Vec<SealingJob>,
) -> Vec<Finished> {
    let mut requests = Vec::with_capacity(jobs.len());
    let mut read_errors = Vec::with_capacity(jobs.len());
    for SealingJob { transmission, header, credentials, plaintext, signing_key, .. } in &mut jobs {
        let (header, encryption_key) = (*header, transmission.peer.encryption_key);
        let credentials = std::mem::take(credentials);
        let content = plaintext.take().expect("a job is sealed once").encode();
        let request = content.map(|content| SealRequest {
            header,
            credentials,
            content,
            signing_key,
            encryption_key,
        });
        read_errors.push(request.map(|request| requests.push(request)).err());
    }
    let mut envelopes = sealer.seal_batch(now, rng, requests).into_iter();
    let results = std::iter::zip(jobs, read_errors).map(|(job, read_error)| {
        let result = match read_error {
            Some(error) => Err(error.into()),
            None => envelopes.next().expect("each request has a result").map_err(Into::into),
        };
        (job.tag, job.transmission, result)
    });
    results.collect()
}

pub(super) fn build_header(
    key: EnvelopeKey,
    attached: &Attached,
    peer: &Peer,
    expires_at: Timestamp,
) -> EnvelopeHeader {
    EnvelopeHeader {
        kind: key.kind,
        sender: key.sender,
        sender_hub: attached.hub,
        sender_tip: attached.tip,
        recipient: key.recipient,
        recipient_hub: peer.home,
        encryption_sequence_number: peer.tip.sequence_number,
        message_id: key.message_id,
        expires_at,
    }
}
