//! Keeps large requests and responses from blocking the machine's thread or exhausting memory.

use std::sync::Arc;
use std::time::Duration;

use axum::body::HttpBody;
use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use tokio::sync::Semaphore;
use zoweave_client::types::limits::MAX_BODY_BYTES;

/// Converting this much JSON takes several times as long as waking another thread.
const MIN_LARGE_BODY_BYTES: usize = 128 << 10;
/// Further large requests wait in their sockets.
pub(super) const MAX_ADMITTED_BYTES: usize = 2 * MAX_BODY_BYTES;
/// A request that takes longer has a slow client or awaits an outcome, and must not block others.
const MAX_ADMISSION_DURATION: Duration = Duration::from_secs(2);

/// Runs the conversion of a body of about `byte_count` bytes, on another thread if that is large.
pub(super) async fn convert_body<T: Send + 'static>(
    byte_count: usize,
    convert: impl FnOnce() -> T + Send + 'static,
) -> T {
    if byte_count < MIN_LARGE_BODY_BYTES {
        return convert();
    }
    tokio::task::spawn_blocking(convert).await.expect("a JSON conversion does not panic")
}

/// `budget` has one permit per byte.
pub(super) async fn admit_request(
    State(budget): State<Arc<Semaphore>>,
    request: Request,
    next: Next,
) -> Response {
    let byte_count = request.body().size_hint().lower() as usize;
    if !(MIN_LARGE_BODY_BYTES..=MAX_BODY_BYTES).contains(&byte_count) {
        return next.run(request).await;
    }
    let permits = budget.acquire_many(byte_count as u32).await;
    let mut response = std::pin::pin!(next.run(request));
    if let Ok(response) = tokio::time::timeout(MAX_ADMISSION_DURATION, &mut response).await {
        return response;
    }
    drop(permits);
    response.await
}

#[cfg(test)]
mod tests {
    use axum::Router;
    use axum::routing::post;
    use tokio::io::AsyncWriteExt;
    use tokio::net::{TcpListener, TcpStream};
    use tokio::time::Instant;

    use super::*;

    #[tokio::test]
    async fn large_request_waits_for_the_budget_but_not_for_an_earlier_response() {
        let (sender, mut admission_times) = tokio::sync::mpsc::unbounded_channel();
        let handler = async move || {
            sender.send(Instant::now()).unwrap();
            std::future::pending::<()>().await;
        };
        let budget = Arc::new(Semaphore::new(MIN_LARGE_BODY_BYTES));
        let layer = axum::middleware::from_fn_with_state(budget, admit_request);
        let router = Router::new().route("/", post(handler)).layer(layer);
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, started_at) = (listener.local_addr().unwrap(), Instant::now());
        tokio::spawn(axum::serve(listener, router).into_future());

        let head = format!("POST / HTTP/1.1\r\nContent-Length: {MIN_LARGE_BODY_BYTES}\r\n\r\n");
        let mut sockets = Vec::new();
        for _ in 0..2 {
            let mut socket = TcpStream::connect(address).await.unwrap();
            socket.write_all(head.as_bytes()).await.unwrap();
            sockets.push(socket);
        }
        admission_times.recv().await.unwrap();
        assert!(admission_times.recv().await.unwrap() >= started_at + MAX_ADMISSION_DURATION);
    }
}
