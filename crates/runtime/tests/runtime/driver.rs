//! A machine on real sockets, clocks and disks.

use std::path::Path;
use std::sync::Barrier;
use std::time::Duration;

use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinHandle;
use zoweave_protocol::{Frame, SigningKey};
use zoweave_runtime::driver::{Driver, DriverOptions};
use zoweave_runtime::machine::Liveness;
use zoweave_runtime::network::{ClientLink, MAX_UNAUTHENTICATED_FRAME_BYTES, bind_listener};
use zoweave_runtime::random::Generator;
use zoweave_runtime::store::StoreError;
use zoweave_runtime::{Handle, Input, LinkId, RequestError};

use crate::disk_store::create_empty_store;
use crate::test_machine::{
    Command, LOGIN, LOGOUT, REPLY_TASKS, TestMachine, build_frame, increment_counter,
};

struct Server {
    address: String,
    key: SigningKey,
    handle: Handle<Command, u64>,
    inputs: mpsc::UnboundedReceiver<Input<Command>>,
    stop_sender: oneshot::Sender<()>,
    task: JoinHandle<Result<(), StoreError>>,
}

impl Server {
    async fn start(directory: &Path) -> Self {
        Self::start_with_options(DriverOptions::new(directory.into())).await
    }

    async fn start_with_options(mut options: DriverOptions) -> Self {
        let listener = bind_listener("127.0.0.1:0".parse().unwrap()).unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let key = SigningKey::from_seed([1; 32]);
        options.server = Some((key.clone(), listener));
        let (input_sender, inputs) = mpsc::unbounded_channel();
        let driver = Driver::<TestMachine>::start(input_sender, options).await.unwrap();
        let handle = driver.create_handle();
        let (stop_sender, stop_receiver) = oneshot::channel();
        let task = tokio::spawn(driver.run(async { stop_receiver.await.unwrap_or_default() }));
        Self { address, key, handle, inputs, stop_sender, task }
    }

    async fn connect(&self, client_key: Option<SigningKey>) -> ClientLink {
        ClientLink::connect(&self.address, self.key.public_key(), client_key).await.unwrap()
    }

    async fn stop(self) {
        self.stop_sender.send(()).unwrap();
        self.task.await.unwrap().unwrap();
    }
}

#[tokio::test]
async fn handshake_proves_both_keys_and_yields_one_binding() {
    let directory = create_empty_store();
    let mut server = Server::start(directory.path()).await;
    let other_key = SigningKey::from_seed([2; 32]);
    let mut links = Vec::new();
    for client_key in [None, Some(other_key.clone())] {
        let expected_key = client_key.as_ref().map(SigningKey::public_key);
        let link = server.connect(client_key).await;
        let Some(Input::LinkOpened { peer_key, binding, .. }) = server.inputs.recv().await else {
            panic!("expected LinkOpened");
        };
        assert_eq!((peer_key, binding), (expected_key, link.binding()));
        links.push(link);
    }
    assert_ne!(links[0].binding(), links[1].binding());

    let result = ClientLink::connect(&server.address, other_key.public_key(), None).await;
    assert!(result.is_err_and(|error| error.reason.contains("the server has key")));
}

#[tokio::test]
async fn large_frame_needs_authentication_and_close_delivers_queued_frames() {
    let directory = create_empty_store();
    let server = Server::start(directory.path()).await;
    let large_frame = build_frame(&"x".repeat(8 * MAX_UNAUTHENTICATED_FRAME_BYTES));

    let mut unauthenticated = server.connect(None).await;
    unauthenticated.send(large_frame.clone());
    let Ok(Frame::Error(error)) = unauthenticated.receive().await else {
        panic!("expected an error")
    };
    assert!(error.to_string().contains("bytes in a frame exceed"));

    let mut member = server.connect(None).await;
    let frames = [build_frame(LOGIN), large_frame, build_frame(LOGOUT)];
    frames.iter().for_each(|frame| member.send(frame.clone()));
    for expected in frames {
        assert!(member.receive().await.unwrap() == expected);
    }
    assert_eq!(member.receive().await.unwrap_err().reason, "closed by the peer");
}

#[tokio::test]
async fn simultaneous_handshakes_all_complete() {
    let directory = create_empty_store();
    let server = Server::start(directory.path()).await;
    let mut links = futures_util::future::join_all((0..300).map(|_| server.connect(None))).await;
    for link in &mut links {
        link.send(build_frame("echo"));
        assert_eq!(link.receive().await, Ok(build_frame("echo")));
    }
}

#[tokio::test]
async fn state_survives_a_stop_and_dropped_request_is_cancelled() {
    let directory = create_empty_store();
    let mut server = Server::start(directory.path()).await;
    tokio::select! {
        _ = server.handle.request(|_, _| {}) => panic!("the command has no reply"),
        _ = server.inputs.recv() => {}
    }
    assert!(matches!(server.inputs.recv().await, Some(Input::CommandCancelled { .. })));
    assert_eq!(server.handle.request(increment_counter).await, Ok(1));
    let old_handle = server.handle.clone();
    server.stop().await;

    assert_eq!(old_handle.request(increment_counter).await, Err(RequestError::Interrupted));
    let server = Server::start(directory.path()).await;
    assert_eq!(server.handle.request(increment_counter).await, Ok(2));
}

#[tokio::test]
async fn suspension_drops_links_and_requests_but_keeps_the_store() {
    let directory = create_empty_store();
    let mut options = DriverOptions::new(directory.path().into());
    options.suspension_threshold = Duration::from_secs(4);
    let server = Server::start_with_options(options).await;
    assert_eq!(server.handle.request(increment_counter).await, Ok(1));
    let mut link = server.connect(None).await;

    let result =
        server.handle.request(|_, _| std::thread::sleep(Duration::from_millis(4100))).await;

    assert_eq!(result, Err(RequestError::Interrupted));
    assert!(link.receive().await.is_err());
    assert_eq!(server.handle.request(increment_counter).await, Ok(2));
}

#[tokio::test]
async fn passive_end_answers_keepalives_beyond_the_idle_timeout() {
    let directory = create_empty_store();
    let mut server = Server::start(directory.path()).await;
    let mut link = server.connect(None).await;
    assert!(matches!(server.inputs.recv().await, Some(Input::LinkOpened { link: LinkId(1), .. })));
    let set_passive: Command = |io, request| {
        io.set_liveness(LinkId(1), Liveness::Passive);
        io.reply(request, 0);
    };
    server.handle.request(set_passive).await.unwrap();

    tokio::time::sleep(Duration::from_secs(26)).await;
    link.send(build_frame("after the timeout"));
    assert_eq!(link.receive().await, Ok(build_frame("after the timeout")));
}

#[tokio::test]
async fn machine_draws_from_the_kernel() {
    let directory = create_empty_store();
    let server = Server::start(directory.path()).await;
    let is_kernel: Command =
        |io, request| io.reply(request, matches!(io.rng, Generator::Kernel).into());
    assert_eq!(server.handle.request(is_kernel).await.unwrap(), 1);
}

#[tokio::test]
async fn machine_keeps_running_beside_a_blocked_worker_task() {
    static BARRIER: Barrier = Barrier::new(2);
    let directory = create_empty_store();
    let mut server = Server::start(directory.path()).await;
    let blocked_request = server.handle.request(|io, request| {
        let task = io.workers.start_blocking_call(|| {
            BARRIER.wait();
            7
        });
        REPLY_TASKS.with_borrow_mut(|tasks| tasks.push((request, task)));
    });
    let other_request = async {
        server.inputs.recv().await;
        let reply = server.handle.request(increment_counter).await;
        BARRIER.wait();
        reply
    };
    assert_eq!(tokio::join!(blocked_request, other_request), (Ok(7), Ok(1)));
}
