//! A caller who may have the node sign key events.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep};
use utoipa::IntoParams;
use zoweave_client::types::{AgentInfo, ApiError, BatchResults, ErrorCode, ROTATION_SECRET_HEADER};
use zoweave_protocol::RotationSecret;

use super::ApiState;
use super::caller::Caller;
use super::extract::{Query, Wait};
use super::response::HttpError;
use crate::Reply;
use crate::command::IdentityCommand;
use crate::keyring::parse_secrets;

/// A caller usually publishes the result, so by default these calls wait until it is witnessed.
const DEFAULT_WAIT: Duration = Duration::from_secs(30);
const RETRY_INTERVAL: Duration = Duration::from_millis(20);

pub(super) type AgentResults = Result<BatchResults<AgentInfo>, ApiError>;

/// Only a token for the whole node yields one.
pub(super) struct Signer<Q = Wait> {
    pub caller: Caller,
    pub query: Q,
    secrets: SecretHeader,
    pub wait: Duration,
}

#[derive(IntoParams)]
#[into_params(parameter_in = Header, names("Zoweave-Rotation-Secret"))]
pub(super) struct SecretHeader(
    /// For a node that does not store its rotation secrets: the secrets in hexadecimal, from oldest
    /// to newest and separated by commas. The node keeps them in memory until it responds.
    #[param(value_type = Option<String>)]
    Vec<RotationSecret>,
);

impl<Q: DeserializeOwned + Send> FromRequestParts<Arc<ApiState>> for Signer<Q>
where
    Wait: for<'a> From<&'a Q>,
{
    type Rejection = HttpError;

    async fn from_request_parts(
        parts: &mut Parts,
        state: &Arc<ApiState>,
    ) -> Result<Self, HttpError> {
        let caller = Caller::from_request_parts(parts, state).await?;
        caller.require_node_scope()?;
        Self::for_caller(caller, parts, state).await
    }
}

/// As [`Signer`], for any token. The handler checks that it covers the delegator.
pub(super) struct DelegatingSigner(pub Signer);

impl FromRequestParts<Arc<ApiState>> for DelegatingSigner {
    type Rejection = HttpError;

    async fn from_request_parts(
        parts: &mut Parts,
        state: &Arc<ApiState>,
    ) -> Result<Self, HttpError> {
        let caller = Caller::from_request_parts(parts, state).await?;
        Signer::for_caller(caller, parts, state).await.map(Self)
    }
}

impl<Q: DeserializeOwned + Send> Signer<Q>
where
    Wait: for<'a> From<&'a Q>,
{
    async fn for_caller(
        caller: Caller,
        parts: &mut Parts,
        state: &Arc<ApiState>,
    ) -> Result<Self, HttpError> {
        let Query(query) = Query::<Q>::from_request_parts(parts, state).await?;
        let wait = Wait::from(&query).get_duration(DEFAULT_WAIT)?;
        let mut secrets = Vec::new();
        for value in parts.headers.get_all(ROTATION_SECRET_HEADER) {
            for text in String::from_utf8_lossy(value.as_bytes()).split(',') {
                secrets.extend(parse_secrets(text).map_err(|_| {
                    ApiError::invalid_request(
                        "a secret in Zoweave-Rotation-Secret is not 64 hexadecimal digits",
                    )
                })?);
            }
        }
        Ok(Self { caller, query, secrets: SecretHeader(secrets), wait })
    }
}

impl<Q> Signer<Q> {
    /// `build_command` gets the request's wait.
    pub(super) async fn run_command(
        self,
        build_command: impl FnOnce(Duration) -> IdentityCommand,
    ) -> AgentResults {
        let command = Box::new(build_command(self.wait));
        self.caller
            .run_command(IdentityCommand::WithSecrets { secrets: self.secrets.0, command })
            .await
    }

    /// As [`Self::run_command`], and repeats the command during the wait while it is `unavailable`.
    pub(super) async fn run_when_available<T: TryFrom<Reply, Error = Reply>>(
        self,
        build_command: impl Fn(Duration) -> IdentityCommand,
    ) -> Result<T, ApiError> {
        let deadline = Instant::now() + self.wait;
        loop {
            let command = Box::new(build_command(deadline.duration_since(Instant::now())));
            let command = IdentityCommand::WithSecrets { secrets: self.secrets.0.clone(), command };
            match self.caller.run_command(command).await {
                Err(ApiError { code: ErrorCode::Unavailable, .. })
                    if Instant::now() + RETRY_INTERVAL < deadline =>
                {
                    sleep(RETRY_INTERVAL).await
                }
                result => return result,
            }
        }
    }
}
