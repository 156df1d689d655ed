//! Keeps large requests and responses from blocking the machine's thread or exhausting memory.
//!
//! A handler reads its body after it has authenticated the caller. A large body first reserves its
//! length from the node's budget, or the largest length if it states none, and meanwhile waits in
//! its socket.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use bytes::Bytes;
use http_body_util::BodyExt;
use tokio::sync::{Mutex, mpsc, watch};
use tokio::time::{Instant, timeout_at};
use zoweave_client::types::limits::MAX_BODY_BYTES;
use zoweave_client::types::{ApiError, ErrorCode};

/// Converting this much JSON takes several times as long as waking another thread.
const MIN_LARGE_BODY_BYTES: usize = 128 << 10;
pub(super) const MAX_ADMITTED_BYTES: usize = 2 * MAX_BODY_BYTES;
/// How long a request keeps budget that it does not use: for bytes that a slow client has not
/// sent, or for a stored body while the request awaits an outcome.
const MAX_UNUSED_DURATION: Duration = Duration::from_secs(2);
/// A largest body arrives within this time at 5 Mbit/s. Waits for the budget do not count.
const BODY_TIMEOUT: Duration = Duration::from_secs(60);
/// Waiting bodies are refused once the budget has not changed for this long, as on a stalled disk.
/// Each holds a buffer, and cannot notice that its client has left.
const BUDGET_STALL_TIMEOUT: Duration = Duration::from_secs(30);

tokio::task_local! {
    /// The reservation of the request's body, until its command takes it.
    static COMMAND_RESERVATION: Cell<Option<Arc<Reservation>>>;
}

pub(super) struct BodyBudget {
    free_bytes: watch::Sender<usize>,
    /// Admits new bodies in order, so that smaller ones cannot starve a large one.
    admission_order: Mutex<()>,
}

/// The extension of a request whose body may be large.
#[derive(Clone)]
struct Admission {
    budget: Arc<BodyBudget>,
    /// Takes the reservation of the complete body.
    holder: mpsc::Sender<Arc<Reservation>>,
}

struct Reservation {
    budget: Arc<BodyBudget>,
    byte_count: usize,
}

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

/// Keeps the reservation that [`read_body`] makes until the handler has responded.
pub(super) async fn hold_reservation(
    State(budget): State<Arc<BodyBudget>>,
    mut request: Request,
    next: Next,
) -> Response {
    if request.body().size_hint().upper().is_some_and(|size| size < MIN_LARGE_BODY_BYTES as u64) {
        return next.run(request).await;
    }
    let (holder, mut reservations) = mpsc::channel(1);
    request.extensions_mut().insert(Admission { budget, holder });
    let hold = async {
        let _reservation = reservations.recv().await;
        tokio::time::sleep(MAX_UNUSED_DURATION).await;
    };
    let mut response =
        std::pin::pin!(COMMAND_RESERVATION.scope(Cell::default(), next.run(request)));
    tokio::select! {
        response = &mut response => return response,
        () = hold => {}
    }
    response.await
}

/// Returns the reservation that the current request's command must hold while it is queued.
pub(crate) fn take_reservation() -> Option<Box<dyn Send>> {
    Some(Box::new(COMMAND_RESERVATION.try_with(Cell::take).ok()??))
}

pub(super) async fn read_body(mut request: Request) -> Result<Bytes, ApiError> {
    let admission = request.extensions_mut().remove::<Admission>();
    let mut body = request.into_body();
    let max_size = body.size_hint().upper().map_or(MAX_BODY_BYTES, |size| size as usize);
    check_body_size(max_size)?;
    let (mut buffer, mut deadline) = (Vec::new(), Instant::now() + BODY_TIMEOUT);
    while buffer.len() < MIN_LARGE_BODY_BYTES {
        if !read_chunk(&mut body, &mut buffer, deadline).await? {
            return Ok(buffer.into());
        }
    }
    let Admission { budget, holder } = admission.expect("hold_reservation precedes each handler");
    let mut reservation = Reservation { budget: budget.clone(), byte_count: 0 };
    loop {
        let wait_start = Instant::now();
        tokio::select! {
            () = reservation.grow_to(max_size) => {}
            error = budget.wait_for_stall() => return Err(error),
        }
        deadline += wait_start.elapsed();
        buffer.reserve_exact(max_size - buffer.len());
        let read_to_end = async {
            while read_chunk(&mut body, &mut buffer, deadline).await? {}
            Ok::<_, ApiError>(())
        };
        let end = tokio::time::timeout(MAX_UNUSED_DURATION, read_to_end).await.ok().transpose()?;
        reservation.shrink_to(buffer.len());
        if end.is_some() || !read_chunk(&mut body, &mut buffer, deadline).await? {
            let reservation = Arc::new(reservation);
            let _ = holder.try_send(reservation.clone());
            COMMAND_RESERVATION.with(|slot| slot.set(Some(reservation)));
            buffer.shrink_to_fit();
            return Ok(buffer.into());
        }
    }
}

/// Returns false at the end of `body`. Copying the chunk lets the connection reuse its buffer.
async fn read_chunk(
    body: &mut Body,
    buffer: &mut Vec<u8>,
    deadline: Instant,
) -> Result<bool, ApiError> {
    let frame = timeout_at(deadline, body.frame()).await.map_err(|_| {
        ApiError::new(
            ErrorCode::Timeout,
            format!("the body did not arrive within {BODY_TIMEOUT:?}"),
        )
    })?;
    let Some(frame) = frame else { return Ok(false) };
    let frame = frame
        .map_err(|error| ApiError::invalid_request(format!("cannot read the body: {error}")))?;
    let chunk = frame.into_data().unwrap_or_default();
    check_body_size(buffer.len() + chunk.len())?;
    buffer.extend_from_slice(&chunk);
    Ok(true)
}

fn check_body_size(byte_count: usize) -> Result<(), ApiError> {
    if byte_count > MAX_BODY_BYTES {
        return Err(ApiError::new(
            ErrorCode::TooLarge,
            format!("the body exceeds {MAX_BODY_BYTES} bytes"),
        ));
    }
    Ok(())
}

impl BodyBudget {
    pub(super) fn new(byte_count: usize) -> Arc<Self> {
        Arc::new(Self {
            free_bytes: watch::Sender::new(byte_count),
            admission_order: Mutex::new(()),
        })
    }

    async fn wait_for_stall(&self) -> ApiError {
        let mut changes = self.free_bytes.subscribe();
        while tokio::time::timeout(BUDGET_STALL_TIMEOUT, changes.changed()).await.is_ok() {}
        let message = format!("the node has stored no large request for {BUDGET_STALL_TIMEOUT:?}");
        ApiError::new(ErrorCode::Backpressure, message)
    }
}

impl Reservation {
    /// A partly read body does not wait for its turn. So there is no deadlock: of the unfinished
    /// bodies, the one that grew last can always get back the bytes that it returned.
    async fn grow_to(&mut self, byte_count: usize) {
        let BodyBudget { free_bytes, admission_order } = &*self.budget;
        let _turn = if self.byte_count == 0 { Some(admission_order.lock().await) } else { None };
        let (missing_count, mut changes) = (byte_count - self.byte_count, free_bytes.subscribe());
        let take_bytes =
            |free: &mut usize| free.checked_sub(missing_count).map(|rest| *free = rest).is_some();
        while !free_bytes.send_if_modified(take_bytes) {
            changes.changed().await.expect("the budget holds the sender");
        }
        self.byte_count = byte_count;
    }

    fn shrink_to(&mut self, byte_count: usize) {
        self.budget.free_bytes.send_modify(|free| *free += self.byte_count - byte_count);
        self.byte_count = byte_count;
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}

#[cfg(test)]
mod tests {
    use axum::Router;
    use axum::routing::post;
    use tokio::io::AsyncWriteExt;
    use tokio::net::{TcpListener, TcpStream};

    use super::*;

    const LAST_CHUNK: &str = "0\r\n\r\n";

    /// Returns a chunked request that lacks its [`LAST_CHUNK`].
    fn build_unfinished_request() -> String {
        let chunk = "x".repeat(MIN_LARGE_BODY_BYTES);
        format!(
            "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n{:x}\r\n{chunk}\r\n",
            chunk.len()
        )
    }

    /// Sends `requests`, and returns the time until the server has read `read_count` bodies.
    async fn measure_uploads(
        requests: [&str; 2],
        budget_bytes: usize,
        read_count: usize,
    ) -> Duration {
        let (sender, mut body_sizes) = mpsc::unbounded_channel();
        let handler = async move |request: Request| {
            sender.send(read_body(request).await.unwrap().len()).unwrap();
            drop(take_reservation());
            std::future::pending::<()>().await;
        };
        let budget = BodyBudget::new(budget_bytes);
        let layer = axum::middleware::from_fn_with_state(budget.clone(), hold_reservation);
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, started_at) = (listener.local_addr().unwrap(), Instant::now());
        let router = Router::new().route("/", post(handler)).layer(layer);
        tokio::spawn(axum::serve(listener, router).into_future());

        let mut sockets = Vec::new();
        for request in requests {
            let (mut socket, mut budget_changes) =
                (TcpStream::connect(address).await.unwrap(), budget.free_bytes.subscribe());
            socket.write_all(request.as_bytes()).await.unwrap();
            sockets.push(socket);
            budget_changes.changed().await.unwrap();
        }
        for _ in 0..read_count {
            assert_eq!(body_sizes.recv().await, Some(MIN_LARGE_BODY_BYTES));
        }
        started_at.elapsed()
    }

    #[tokio::test]
    async fn chunked_body_waits_for_the_budget_but_not_for_an_earlier_response() {
        let request = build_unfinished_request() + LAST_CHUNK;
        assert!(
            measure_uploads([&request, &request], MAX_BODY_BYTES, 2).await >= MAX_UNUSED_DURATION
        );
    }

    #[tokio::test]
    async fn body_with_content_length_reserves_only_that_length() {
        let body = "x".repeat(MIN_LARGE_BODY_BYTES);
        let request = format!("POST / HTTP/1.1\r\nContent-Length: {}\r\n\r\n{body}", body.len());
        let uploads = measure_uploads([&request, &request], MIN_LARGE_BODY_BYTES, 2);
        assert!(tokio::time::timeout(BODY_TIMEOUT, uploads).await.unwrap() >= MAX_UNUSED_DURATION);
    }

    #[tokio::test]
    async fn stalled_upload_returns_its_unused_budget() {
        let (stalled, complete) =
            (build_unfinished_request(), build_unfinished_request() + LAST_CHUNK);
        let elapsed =
            measure_uploads([&stalled, &complete], MAX_BODY_BYTES + MIN_LARGE_BODY_BYTES, 1).await;
        assert!((MAX_UNUSED_DURATION..BODY_TIMEOUT).contains(&elapsed));
    }
}
