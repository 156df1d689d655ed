//! The small calls of the message path, multiplexed on one upgraded connection.

use std::collections::VecDeque;
use std::io;

use axum::extract::Request;
use axum::http::StatusCode;
use axum::http::header::{CONNECTION, UPGRADE};
use axum::response::{IntoResponse, Response};
use futures_util::future::{AbortHandle, abortable};
use futures_util::stream::{self, FuturesUnordered};
use futures_util::{FutureExt, StreamExt};
use hyper::upgrade::Upgraded;
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncWriteExt, BufReader};
use utoipa_axum::routes;
use zoweave_client::stream_frame::*;
use zoweave_client::types::*;
use zoweave_protocol::collections::HashMap;
use zoweave_runtime::http::{ConnectionPermit, IDLE_TIMEOUT};

use super::{Routes, events, inbox, messages, submissions, transcripts};
use crate::api::caller::Caller;
use crate::api::extract::{BatchItems, Path, SubmissionItems, parse_json};
use crate::api::response::{HttpError, Json};

pub(super) fn build_routes() -> Routes {
    Routes::new().routes(routes!(upgrade_connection))
}

/// With the header `Upgrade: zoweave`, turns the connection into a stream of calls.
#[utoipa::path(get, path = "/v1/stream", responses((status = SWITCHING_PROTOCOLS)))]
async fn upgrade_connection(caller: Caller, mut request: Request) -> Result<Response, HttpError> {
    let protocol = request.headers().get(UPGRADE).and_then(|value| value.to_str().ok());
    if !protocol.is_some_and(|protocol| protocol.eq_ignore_ascii_case(PROTOCOL)) {
        return Err(
            ApiError::invalid_request(format!("the header Upgrade must be {PROTOCOL}")).into()
        );
    }
    let permit = request.extensions_mut().remove::<ConnectionPermit>();
    tokio::spawn(async move {
        if let Ok(connection) = hyper::upgrade::on(request).await
            && let Err(error) = serve_calls(&caller, connection).await
        {
            tracing::debug!(%error, "a call stream has ended");
        }
        drop(permit);
    });
    Ok((StatusCode::SWITCHING_PROTOCOLS, [(CONNECTION, "upgrade"), (UPGRADE, PROTOCOL)])
        .into_response())
}

/// Returning cancels the open calls, as the end of an HTTP connection does.
async fn serve_calls(caller: &Caller, connection: Upgraded) -> io::Result<()> {
    let (reader, mut writer) = tokio::io::split(TokioIo::new(connection));
    let mut requests = std::pin::pin!(stream::unfold(BufReader::new(reader), |mut reader| async {
        Some((StreamFrame::read_from(&mut reader).await, reader))
    }));
    let mut abort_handles = HashMap::<u64, AbortHandle>::default();
    let (mut calls, mut responses) = (FuturesUnordered::new(), VecDeque::new());
    loop {
        tokio::select! {
            biased;
            Some(result) = calls.next() => {
                if let Ok(response @ StreamFrame { id, .. }) = result {
                    abort_handles.swap_remove(&id);
                    responses.push_back(response);
                }
            }
            Some(request) = requests.next(), if responses.len() < MAX_OPEN_CALL_COUNT => {
                let request = request?;
                abort_handles.swap_remove(&request.id).inspect(AbortHandle::abort);
                if request.label != CANCEL_LABEL {
                    let (id, open_count) = (request.id, abort_handles.len());
                    let (call, handle) = abortable(answer_call(caller, request, open_count).boxed());
                    calls.push(call);
                    abort_handles.insert(id, handle);
                }
            }
            () = std::future::ready(()), if !responses.is_empty() => {
                writer.write_all_buf(&mut take_next_frame(&mut responses).encode()).await?;
            }
            () = tokio::time::sleep(IDLE_TIMEOUT), if abort_handles.is_empty() => return Ok(()),
        }
    }
}

/// Large responses take turns with the others, part by part.
fn take_next_frame(responses: &mut VecDeque<StreamFrame>) -> StreamFrame {
    let mut response = responses.pop_front().expect("responses is not empty");
    if response.body.len() <= MAX_FRAME_BODY_BYTES {
        return response;
    }
    let (id, body) = (response.id, response.body.split_to(MAX_FRAME_BODY_BYTES));
    responses.push_back(response);
    StreamFrame { id, label: PART_LABEL.into(), body }
}

async fn answer_call(caller: &Caller, request: StreamFrame, open_count: usize) -> StreamFrame {
    let response =
        run_call(caller, &request.label, &request.body, open_count).await.into_response();
    let label = response.status().as_str().to_owned();
    let body = axum::body::to_bytes(response.into_body(), usize::MAX).await;
    StreamFrame { id: request.id, label, body: body.expect("the body is in memory") }
}

async fn run_call(
    caller: &Caller,
    path: &str,
    body: &[u8],
    open_count: usize,
) -> Result<Response, HttpError> {
    let caller = caller.reauthenticate()?;
    if open_count >= MAX_OPEN_CALL_COUNT {
        let message = format!("the stream has {open_count} open calls, which is the limit");
        return Err(ApiError::new(ErrorCode::Backpressure, message).into());
    }
    Ok(match path {
        "/v1/inbox" => inbox::poll_inbox(caller, Json(parse_json(body)?)).await?,
        "/v1/inbox/acknowledge" => {
            inbox::settle_messages(caller, Path(Settlement::Acknowledge), Json(parse_json(body)?))
                .await
                .into_response()
        }
        "/v1/transcripts" => transcripts::poll_transcripts(caller, Json(parse_json(body)?)).await?,
        "/v1/transcripts/acknowledge" => {
            transcripts::acknowledge_entries(caller, BatchItems::parse(body)?).await.into_response()
        }
        "/v1/events" => events::poll_events(caller, Json(parse_json(body)?)).await.into_response(),
        "/v1/batch/messages" => {
            messages::send_messages(caller, BatchItems::parse(body)?).await.into_response()
        }
        "/v1/batch/submissions" => {
            submissions::submit_items(caller, SubmissionItems::parse(body)?).await.into_response()
        }
        _ => {
            return Err(ApiError::new(
                ErrorCode::NotFound,
                format!("a stream cannot call {path:?}"),
            )
            .into());
        }
    })
}
