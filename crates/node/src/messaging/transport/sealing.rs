//! Seals each step's small envelopes as one batch, and each large one on a worker.

use std::collections::VecDeque;

use rand::SeedableRng;
use zoweave_protocol::codec::{self, SplitEncoding};
use zoweave_protocol::content::{MessageBody, MessageContent, ReceiptContent};
use zoweave_protocol::file_transfer::{FilePart, FileRequest, FileResponse};
use zoweave_protocol::receipt_token::ReceiptToken;
use zoweave_protocol::sealing::{SealError, SealRequest, Sealer};
use zoweave_protocol::wire::Lane;
use zoweave_protocol::{Envelope, EnvelopeHeader, EnvelopeKey, Timestamp};
use zoweave_runtime::LinkId;
use zoweave_runtime::machine::WorkerTask;
use zoweave_runtime::scheduling::Cost;
use zoweave_runtime::store::{DeferredValue, StoreError};

use super::Transmission;
use super::credentials::CredentialCache;
use crate::identity::Attached;
use crate::messaging::files::StoredPart;
use crate::messaging::services::Services;
use crate::pins::Peer;

pub enum Plaintext {
    Receipt(ReceiptContent),
    /// Leaves unsealed.
    Token(ReceiptToken),
    Withdrawal(Box<MessageContent>),
    /// The stored body replaces the content's.
    Message(Box<MessageContent>, DeferredValue<MessageBody>),
    FileRequest(FileRequest),
    MissingFile(FileRequest),
    /// The stored bytes replace the part's.
    FilePart(FilePart, DeferredValue<StoredPart>),
}

#[derive(Debug, thiserror::Error)]
pub enum SealingError {
    #[error(transparent)]
    DamagedPayload(#[from] StoreError),
    #[error(transparent)]
    UnusableKey(#[from] SealError),
}

type SealingResult = Result<Envelope, SealingError>;

struct SealingJob {
    tag: u64,
    transmission: Transmission,
    task: Option<WorkerTask<SealingResult>>,
    result: Option<SealingResult>,
}

#[derive(Default)]
pub struct SealingQueue {
    pub sealer: Sealer,
    pub(super) credentials: CredentialCache,
    queued: Vec<(u64, Transmission, Plaintext)>,
    /// The background lane's envelopes leave in order, whichever worker finishes first.
    background: VecDeque<SealingJob>,
}

impl Plaintext {
    /// Returns about the encoded size.
    pub fn size_bytes(&self) -> usize {
        match self {
            Self::Receipt(content) => size_of_val(content),
            Self::Token(token) => size_of_val(token),
            Self::Withdrawal(_) => size_of::<MessageContent>(),
            Self::Message(_, body) => body.byte_count(),
            Self::FileRequest(request) | Self::MissingFile(request) => size_of_val(request),
            Self::FilePart(_, bytes) => bytes.byte_count(),
        }
    }

    fn encode(self) -> Result<SplitEncoding, StoreError> {
        Ok(match self {
            Self::Receipt(content) => codec::encode(&content).into(),
            Self::Token(_) => unreachable!("a token is not sealed"),
            Self::Withdrawal(content) => codec::encode(&content).into(),
            Self::Message(mut content, body) => {
                content.body = body.load()?;
                SplitEncoding::new(&content, &content.body.payload.bytes)
            }
            Self::FileRequest(request) => codec::encode(&request).into(),
            Self::MissingFile(request) => codec::encode(&FileResponse::Missing(request)).into(),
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
        self.background.retain(|job| job.transmission.link != link);
    }

    /// Starts sealing what was pushed in this flush, and returns all that may leave now.
    pub fn seal_queued(
        &mut self,
        services: &mut Services,
    ) -> Vec<(u64, Transmission, SealingResult)> {
        self.sealer.erase_expired_keys(services.now().monotonic);
        let mut jobs = self.start_jobs(services);
        self.background
            .extend(jobs.extract_if(.., |job| job.transmission.lane == Lane::Background));
        let has_finished = |job: &mut SealingJob| {
            job.result = job.result.take().or_else(|| job.task.as_mut()?.take_result());
            job.result.is_some()
        };
        jobs.extend(std::iter::from_fn(|| self.background.pop_front_if(has_finished)));
        jobs.into_iter()
            .map(|job| (job.tag, job.transmission, job.result.expect("the job has finished")))
            .collect()
    }

    fn start_jobs(&mut self, services: &mut Services) -> Vec<SealingJob> {
        let (io, identity) = (&mut *services.context.io, &*services.identity);
        let (now, mut jobs, mut batch) = (io.now.monotonic, Vec::new(), Vec::new());
        for (tag, transmission, plaintext) in std::mem::take(&mut self.queued) {
            let Transmission { key, ref peer, lane, expires_at, .. } = transmission;
            let attached =
                identity.get_attached(key.sender).expect("no agent detaches within a flush");
            let (header, encryption_key) =
                (build_header(key, &attached, peer, expires_at), peer.encryption_key);
            let credentials =
                self.credentials.get_credentials(&io.store, identity, &attached, key.recipient);
            let (signing_key, cost) =
                (attached.signing_key, Cost::of_bytes(plaintext.size_bytes()));
            let mut job = SealingJob { tag, transmission, task: None, result: None };
            if let Plaintext::Token(token) = plaintext {
                let sealed = token.0.to_vec().into();
                job.result = Some(Ok(Envelope { header, credentials, sealed }));
            } else if lane == Lane::Background && cost > io.workers.max_inline_cost {
                let mut sealer = self.sealer.fork(now, &mut io.rng, encryption_key);
                let (signing_key, mut rng) =
                    (signing_key.clone(), rand::rngs::StdRng::from_rng(&mut io.rng));
                job.task = Some(io.workers.start_computation(cost, move || {
                    let (signing_key, content) = (&signing_key, plaintext.encode()?);
                    let request =
                        SealRequest { header, credentials, content, signing_key, encryption_key };
                    Ok(sealer.seal_batch(now, &mut rng, vec![request]).remove(0)?)
                }));
            } else {
                match plaintext.encode() {
                    Ok(content) => batch.push(SealRequest {
                        header,
                        credentials,
                        content,
                        signing_key,
                        encryption_key,
                    }),
                    Err(error) => job.result = Some(Err(error.into())),
                }
            }
            jobs.push(job);
        }
        self.credentials.evict_unused_entries(now, &services.context.config.settings);
        if !batch.is_empty() {
            let batched_jobs =
                jobs.iter_mut().filter(|job| job.task.is_none() && job.result.is_none());
            for (job, result) in batched_jobs.zip(self.sealer.seal_batch(now, &mut io.rng, batch)) {
                job.result = Some(result.map_err(Into::into));
            }
        }
        jobs
    }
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
