//! An authenticated caller: what its token covers, and its path to the state machine.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use zoweave_client::types::limits::MAX_BATCH_ITEMS;
use zoweave_client::types::{
    ApiError, BatchResults, ErrorCode, ListQuery, Name, PollRequest, PollResponse, SettleStatus,
    Timestamp,
};
use zoweave_runtime::http::parse_bearer_token;

use super::ApiState;
use super::extract::check_range;
use super::response::{HttpError, Json, JsonResult};
use super::sub_agent_tokens::is_descendant;
use super::tokens::{BearerToken, TokenInfo};
use crate::command::{InboxCommand, SubAgentQuota};
use crate::{Command, Reply};

/// A reply that took longer is released only if the token is still valid, so that a revocation
/// also ends long polls and event streams.
const REAUTHENTICATION_AGE: Duration = Duration::from_millis(100);

pub(super) struct Caller {
    state: Arc<ApiState>,
    token: Arc<BearerToken>,
    authenticated_at: Instant,
    /// The only agent that the token covers, apart from its sub-agents. `None` covers the whole node.
    pub scope: Option<Name>,
}

impl FromRequestParts<Arc<ApiState>> for Caller {
    type Rejection = HttpError;

    async fn from_request_parts(
        parts: &mut Parts,
        state: &Arc<ApiState>,
    ) -> Result<Self, HttpError> {
        let Some(token) = parse_bearer_token(&parts.headers) else {
            let message = "the header Authorization: Bearer TOKEN is missing; `zoweave node token` prints a token";
            return Err(ApiError::new(ErrorCode::Unauthorized, message).into());
        };
        let token = Arc::new(state.tokens.parse_token(token));
        let scope = state.authenticate_token(&token)?.agent;
        Ok(Self { state: state.clone(), token, authenticated_at: Instant::now(), scope })
    }
}

impl ApiState {
    fn authenticate_token(&self, token: &BearerToken) -> Result<TokenInfo, ApiError> {
        match self.tokens.verify_token(token) {
            Ok(Some(info)) => Ok(info),
            Ok(None) => Err(ApiError::new(
                ErrorCode::Unauthorized,
                "the bearer token is unknown, revoked or expired",
            )),
            Err(error) => {
                tracing::warn!(%error, "cannot verify an API token");
                Err(ApiError::new(ErrorCode::Unavailable, "the node cannot read its token files"))
            }
        }
    }

    pub(super) async fn run_command<T: TryFrom<Reply, Error = Reply>>(
        &self,
        command: Command,
    ) -> Result<T, ApiError> {
        let Some(reply) = (self.call_machine)(command).await else {
            return Err(ApiError::new(
                ErrorCode::Unavailable,
                "the node is stopping or restarting",
            ));
        };
        T::try_from(reply).map_err(|reply| match reply {
            Reply::Error(error) => error,
            _ => ApiError::new(
                ErrorCode::Internal,
                format!("the node's reply is not a {}", std::any::type_name::<T>()),
            ),
        })
    }
}

impl Caller {
    /// Returns the caller of a further call with the same token.
    pub(super) fn reauthenticate(&self) -> Result<Self, ApiError> {
        let scope = self.state.authenticate_token(&self.token)?.agent;
        Ok(Self {
            state: self.state.clone(),
            token: self.token.clone(),
            authenticated_at: Instant::now(),
            scope,
        })
    }

    pub(super) async fn run_command<T: TryFrom<Reply, Error = Reply>>(
        &self,
        command: impl Into<Command>,
    ) -> Result<T, ApiError> {
        let reply = self.execute_command(command).await?;
        self.check_token_after_call()?;
        Ok(reply)
    }

    /// The messages of a response that is withheld return to their queues.
    pub(super) async fn poll_inbox(&self, request: PollRequest) -> Result<PollResponse, ApiError> {
        let consumer = request.consumer.clone();
        let response: PollResponse = self.execute_command(InboxCommand::Poll(request)).await?;
        let Err(error) = self.check_token_after_call() else { return Ok(response) };
        if !response.messages.is_empty() {
            let command = InboxCommand::WithdrawResponse { consumer, cursor: response.cursor };
            let state = self.state.clone();
            // A separate task, since the caller may close its connection.
            tokio::spawn(
                async move { state.run_command::<Vec<SettleStatus>>(command.into()).await },
            );
        }
        Err(error)
    }

    /// Checks the token again first, since a request's body can arrive long after its headers.
    async fn execute_command<T: TryFrom<Reply, Error = Reply>>(
        &self,
        command: impl Into<Command>,
    ) -> Result<T, ApiError> {
        if self.authenticated_at.elapsed() > REAUTHENTICATION_AGE {
            self.state.authenticate_token(&self.token)?;
        }
        self.state.run_command(self.token.wrap_command(command.into()).into()).await
    }

    fn check_token_after_call(&self) -> Result<(), ApiError> {
        if self.authenticated_at.elapsed() > REAUTHENTICATION_AGE {
            self.state.authenticate_token(&self.token).map_err(|_| {
                // Not `unauthorized`, which would promise that the command changed nothing.
                ApiError::new(
                    ErrorCode::Unavailable,
                    "the bearer token became invalid during the call",
                )
            })?;
        }
        Ok(())
    }

    /// Responds with the command's reply.
    pub(super) async fn forward_command<T: TryFrom<Reply, Error = Reply>>(
        &self,
        command: impl Into<Command>,
    ) -> JsonResult<T> {
        Ok(Json(self.run_command(command).await?))
    }

    /// Runs the items that pass `check_item` as one command, and returns one result per item.
    pub(super) async fn run_batch<I, C: Into<Command>, T>(
        &self,
        items: BatchResults<I>,
        check_item: impl Fn(&I) -> Result<(), ApiError>,
        build_command: impl FnOnce(Vec<I>) -> C,
    ) -> Result<BatchResults<T>, ApiError>
    where
        BatchResults<T>: TryFrom<Reply, Error = Reply>,
    {
        let mut valid_items = Vec::with_capacity(items.len());
        let mut add_item = |item| check_item(&item).map(|()| valid_items.push(item));
        let checks: Vec<_> = items.into_iter().map(|item| item.and_then(&mut add_item)).collect();
        let command = build_command(valid_items).into();
        let mut results = self.run_command::<BatchResults<T>>(command).await?.into_iter();
        let mut take_result = |()| results.next().expect("a reply has one result per item");
        Ok(checks.into_iter().map(|check| check.and_then(&mut take_result)).collect())
    }

    /// Waits until the node may hold a further part of an upload in memory.
    pub(super) async fn reserve_upload_part(&self) -> tokio::sync::SemaphorePermit<'_> {
        self.state.upload_parts.acquire().await.expect("the semaphore is never closed")
    }

    pub(super) fn require_node_scope(&self) -> Result<(), ApiError> {
        self.scope.as_ref().map_or(Ok(()), |scope| {
            Err(ApiError::new(
                ErrorCode::Forbidden,
                format!("the token covers only the agent {scope:?}"),
            ))
        })
    }

    pub(super) fn require_agent(&self, agent: &Name) -> Result<(), ApiError> {
        let is_covered = |scope: &Name| scope == agent || is_descendant(agent, scope);
        if self.scope.as_ref().is_some_and(is_covered) { Ok(()) } else { self.require_node_scope() }
    }

    pub(super) fn read_sub_agent_quota(&self) -> Result<Option<SubAgentQuota>, ApiError> {
        Ok(self.token.get_sub_agent_quota(&self.state.authenticate_token(&self.token)?))
    }

    /// Returns a function that creates a sub-agent's token, which is revoked together with the caller's.
    pub(super) fn create_token_issuer(
        &self,
        expires_at: Timestamp,
    ) -> impl Fn(&Name) -> String + use<> {
        let token = self.token.clone();
        move |agent| token.derive_sub_agent_token(agent.clone(), expires_at)
    }

    /// Checks an optional agent filter, and narrows an absent one to the token's agent.
    pub(super) fn restrict_filter(&self, agent: Option<Name>) -> Result<Option<Name>, ApiError> {
        agent.iter().try_for_each(|agent| self.require_agent(agent))?;
        Ok(agent.or_else(|| self.scope.clone()))
    }

    pub(super) fn restrict_query(&self, query: ListQuery) -> Result<ListQuery, ApiError> {
        check_range("limit", query.limit as u64, 1, MAX_BATCH_ITEMS as u64)?;
        Ok(ListQuery { agent: self.restrict_filter(query.agent)?, ..query })
    }
}
