//! Reads and publishes federation versions at a hub, without an account.

use std::time::Duration;

use zoweave_protocol::federation::{FederationError, FederationFile};
use zoweave_protocol::wire::federation::{FederationFrame, FederationReport};
use zoweave_protocol::{Federation, Frame, HubEntry};

use crate::network::{ClientLink, LinkClosed};

/// Covers the handshakes, or one request, across continents.
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(5);

pub struct FederationClient {
    link: ClientLink,
}

#[derive(Debug, thiserror::Error)]
pub enum FederationClientError {
    #[error(transparent)]
    LinkClosed(#[from] LinkClosed),
    #[error("the hub refused the request: {message:?}")]
    Refused { message: String },
    #[error("the hub did not answer within {EXCHANGE_TIMEOUT:?}")]
    Timeout(#[from] tokio::time::error::Elapsed),
    #[error("the hub's next version does not follow from this file: {0}")]
    InvalidSuccessor(FederationError),
}

impl FederationClient {
    pub async fn connect(hub: &HubEntry) -> Result<Self, FederationClientError> {
        let link = ClientLink::connect(&hub.address, hub.id.public_key(), None);
        Ok(Self { link: tokio::time::timeout(EXCHANGE_TIMEOUT, link).await?? })
    }

    /// Returns the hub's latest version, verified through each one since `federation`.
    pub async fn fetch_latest(
        &mut self,
        mut federation: Federation,
    ) -> Result<Federation, FederationClientError> {
        loop {
            self.link
                .send(FederationFrame::Request { version: federation.version().saturating_add(1) });
            let reply = self.receive_reply(|frame| match frame {
                FederationFrame::File(file) => Some(Some(*file)),
                FederationFrame::Missing { .. } => Some(None),
                _ => None,
            });
            let Some(file) = reply.await? else { return Ok(federation) };
            federation = federation
                .verify_successor(file)
                .map_err(FederationClientError::InvalidSuccessor)?;
        }
    }

    /// Offers `file` to the hub. The next report shows whether the hub applied it.
    pub fn send_file(&mut self, file: &FederationFile) {
        self.link.send(FederationFrame::File(file.clone().into()));
    }

    pub async fn fetch_report(&mut self) -> Result<FederationReport, FederationClientError> {
        self.link.send(FederationFrame::RequestReport);
        let select_report = |frame| match frame {
            FederationFrame::Report(report) => Some(report),
            _ => None,
        };
        self.receive_reply(select_report).await
    }

    async fn receive_reply<T>(
        &mut self,
        select: impl Fn(FederationFrame) -> Option<T>,
    ) -> Result<T, FederationClientError> {
        let deadline = tokio::time::Instant::now() + EXCHANGE_TIMEOUT;
        loop {
            match tokio::time::timeout_at(deadline, self.link.receive()).await?? {
                Frame::Federation(frame) => {
                    if let Some(reply) = select(frame) {
                        return Ok(reply);
                    }
                }
                Frame::Error(error) => {
                    return Err(FederationClientError::Refused { message: error.message });
                }
                _ => {}
            }
        }
    }
}
