//! One link to a hub, for tools that need no state machine.

use std::collections::VecDeque;
use std::time::Duration;

use zoweave_protocol::{Digest, Frame, PublicKey, SigningKey};

use super::Network;
use crate::descriptors::DescriptorBudget;
use crate::{Input, LinkId};

const LINK: LinkId = LinkId(1);

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("link closed: {reason}")]
pub struct LinkClosed {
    pub reason: String,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ReplyError {
    #[error(transparent)]
    LinkClosed(#[from] LinkClosed),
    #[error("the hub refused the request: {message:?}")]
    Refused { message: String },
    #[error("the hub did not answer within {timeout:?}")]
    Timeout { timeout: Duration },
}

/// Dropping it discards unsent frames; [`ClientLink::close`] delivers them.
pub struct ClientLink {
    network: Network,
    binding: Option<Digest>,
    frames: VecDeque<Frame>,
    error: Option<LinkClosed>,
}

impl ClientLink {
    /// Connects to the holder of `server_key`, as a hub if `client_key` is given.
    pub async fn connect(
        address: &str,
        server_key: PublicKey,
        client_key: Option<SigningKey>,
    ) -> Result<Self, LinkClosed> {
        let mut network = Network::new(client_key, DescriptorBudget::for_node());
        network.dial(LINK, address.to_owned(), server_key, None);
        let mut link = Self { network, binding: None, frames: VecDeque::new(), error: None };
        while link.binding.is_none() {
            link.receive_events().await?;
        }
        Ok(link)
    }

    /// Returns the TLS exporter value that a login signs.
    pub fn binding(&self) -> Digest {
        self.binding.expect("connect waits for the binding")
    }

    /// Queues `frame`. A failure surfaces in [`ClientLink::receive`].
    pub fn send(&mut self, frame: impl Into<Frame>) {
        self.network.send(LINK, frame.into());
    }

    /// Waits for the next frame. It is cancel safe.
    pub async fn receive(&mut self) -> Result<Frame, LinkClosed> {
        loop {
            if let Some(frame) = self.frames.pop_front() {
                return Ok(frame);
            }
            self.receive_events().await?;
        }
    }

    /// Passes frames to `select_reply` until it returns a value.
    pub async fn receive_reply<T>(
        &mut self,
        timeout: Duration,
        mut select_reply: impl FnMut(Frame) -> Option<T>,
    ) -> Result<T, ReplyError> {
        let deadline = tokio::time::Instant::now() + timeout;
        loop {
            let frame = tokio::time::timeout_at(deadline, self.receive()).await;
            match frame.map_err(|_| ReplyError::Timeout { timeout })?? {
                Frame::Error(error) => {
                    return Err(ReplyError::Refused { message: error.format_truncated() });
                }
                frame => {
                    if let Some(reply) = select_reply(frame) {
                        return Ok(reply);
                    }
                }
            }
        }
    }

    pub async fn close(mut self) {
        self.network.close_all().await;
    }

    async fn receive_events(&mut self) -> Result<(), LinkClosed> {
        self.error.clone().map_or(Ok(()), Err)?;
        self.network.wait_for_event().await;
        let mut inputs = Vec::<Input<()>>::new();
        self.network.take_inputs(&mut inputs);
        self.network.finish_step();
        for input in inputs {
            match input {
                Input::LinkOpened { binding, .. } => self.binding = Some(binding),
                Input::Frame { frame, .. } => self.frames.push_back(frame),
                Input::LinkClosed { reason, .. } => self.error = Some(LinkClosed { reason }),
                _ => {}
            }
        }
        Ok(())
    }
}
