//! A timer for delays and throttles. Tokio's rounds up to the next millisecond, which would double a
//! round trip of 2 ms.

use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};

use tokio::sync::oneshot;

type Request = (Instant, oneshot::Sender<()>);

static REQUESTS: LazyLock<Sender<Request>> = LazyLock::new(|| {
    let (sender, receiver) = mpsc::channel();
    std::thread::spawn(move || serve_requests(&receiver));
    sender
});

pub(super) async fn sleep_until(due: Instant) {
    if due > Instant::now() {
        let (sender, receiver) = oneshot::channel();
        REQUESTS.send((due, sender)).expect("the timer's thread never ends");
        let _ = receiver.await;
    }
}

fn serve_requests(requests: &Receiver<Request>) {
    // Dropping a sender ends its sleep.
    let mut senders: BTreeMap<Instant, Vec<oneshot::Sender<()>>> = BTreeMap::new();
    loop {
        let now = Instant::now();
        senders = senders.split_off(&now);
        let timeout = senders.keys().next().map_or(Duration::MAX, |&due| due - now);
        if let Ok((due, sender)) = requests.recv_timeout(timeout) {
            senders.entry(due).or_default().push(sender);
        }
    }
}
