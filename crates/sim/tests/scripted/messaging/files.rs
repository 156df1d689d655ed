//! A file is one message. The simulator compares the stored content whenever one is offered.

use zoweave_client::types::{
    DeliveryKey, FileStatus, MessageKey, OpenTaskRequest, PollRequest, RotateRequest, TaskState,
};
use zoweave_node::command::{FileAddress, FilesCommand};
use zoweave_node::{Reply, count_file_rows};
use zoweave_protocol::file::FILE_PART_BYTES;
use zoweave_protocol::{FileInfo, Payload};
use zoweave_runtime::{Table, TableId};
use zoweave_sim::{Backup, ConsumerMode, StopKind, build_file_payload};

use super::consumers::{create_consumer, poll_inbox};
use super::*;

const ALICE_HUB: Host = Host::Hub(0);
const FILE_BYTES: usize = 40 * FILE_PART_BYTES + 1;
/// The file takes about two seconds.
const BYTES_PER_SECOND: u64 = 5_000_000;
/// Exceeds the time for which a node keeps a received file that nobody has read.
const UNREAD_RETENTION: Duration = Duration::from_mins(11);
const PARTS: Table<(u64, u64), Vec<u8>> = Table::new(TableId::new(242, "file_parts"));

struct FileTransfer {
    simulation: Simulation,
    alice: Agent,
    bob: Agent,
    message: MessageIndex,
    /// The bytes of all parts that alice's node has transmitted.
    transmitted_bytes: Rc<Cell<usize>>,
}

impl FileTransfer {
    fn start(ttl_ms: Option<u64>) -> Self {
        let (mut simulation, alice, bob) = start_pair();
        simulation.set_bandwidth(ALICE_HUB, BOB_HUB, BYTES_PER_SECOND);
        let transmitted_bytes = count_part_bytes(&mut simulation);
        let payload = build_file_payload("large", FILE_BYTES);
        let request = SendRequest { ttl_ms, ..SendRequest::new(bob.address.clone(), payload) };
        let message = simulation.send_request(&alice, MessageRequest::Send(request));
        Self { simulation, alice, bob, message, transmitted_bytes }
    }

    /// Runs until bob's node has half of the file.
    fn start_halfway(ttl_ms: Option<u64>) -> Self {
        let mut transfer = Self::start(ttl_ms);
        transfer.wait_for_bytes(FILE_BYTES / 2);
        transfer
    }

    fn wait_for_bytes(&mut self, byte_count: usize) {
        for _ in 0..1000 {
            let files = list_files(&mut self.simulation, 1);
            if files.first().is_some_and(|file| file.stored_bytes >= byte_count as u64) {
                return assert!(!files[0].is_complete);
            }
            self.simulation.run_for(Duration::from_millis(10));
        }
        panic!("bob's node has not stored {byte_count} bytes");
    }

    fn get_message_key(&self) -> MessageKey {
        let id = self.simulation.get_message_id(self.message);
        MessageKey { agent: self.alice.name.clone(), id, send_id: None }
    }

    #[track_caller]
    fn assert_no_file_rows(&mut self) {
        for host in [ALICE_NODE, BOB_NODE] {
            let store = self.simulation.disk_mut(host).take_snapshot().open_store();
            assert_eq!(count_file_rows(&store), 0, "{host:?}");
        }
    }
}

fn list_files(simulation: &mut Simulation, node: usize) -> Vec<FileStatus> {
    simulation.call_node::<Page<FileStatus>>(node, FilesCommand::List(ListQuery::default())).items
}

fn iter_parts(frame: &mut Frame) -> impl Iterator<Item = &mut Transfer> {
    let transfers = match frame {
        Frame::Relay(
            RelayFrame::Transfer(transfers) | RelayFrame::BackgroundTransfer(transfers),
        ) => transfers.as_mut_slice(),
        _ => &mut [],
    };
    transfers
        .iter_mut()
        .filter(|transfer| transfer.envelope.header.kind == EnvelopeKind::FileResponse)
}

fn count_part_bytes(simulation: &mut Simulation) -> Rc<Cell<usize>> {
    let byte_count = Rc::new(Cell::new(0));
    let counter = byte_count.clone();
    simulation.set_frame_filter(move |sender, _, frame| {
        for transfer in iter_parts(frame).filter(|_| sender == ALICE_NODE) {
            counter.set(counter.get() + transfer.envelope.sealed.len());
        }
        FrameAction::Deliver
    });
    byte_count
}

fn get_address(agent: &Agent, payload: &Payload) -> (FileAddress, u64) {
    let FileInfo { sha256, size_bytes, .. } = payload.to_file().unwrap();
    (FileAddress { agent: agent.name.clone(), sha256 }, size_bytes)
}

fn get_error_code(simulation: &mut Simulation, node: usize, command: FilesCommand) -> ErrorCode {
    simulation.call_node::<ApiError>(node, command).code
}

#[test]
fn files_around_the_part_size_are_delivered() {
    let (mut simulation, alice, bob) = start_pair();
    for size_bytes in [0, 1, FILE_PART_BYTES, FILE_PART_BYTES + 1, 3 * FILE_PART_BYTES] {
        for recipient in [&bob, &alice] {
            let payload = build_file_payload("file", size_bytes);
            let message = simulation.send_message(&alice, recipient, payload);
            simulation.assert_delivered(message);
        }
    }
    simulation.check_promises().unwrap();
}

#[test]
fn transfer_fills_a_slow_link_and_transmits_each_part_once() {
    for round_trip in [Duration::ZERO, Duration::from_millis(80)] {
        let mut transfer = FileTransfer::start(None);
        transfer.simulation.add_round_trip(ALICE_HUB, BOB_HUB, round_trip);
        transfer.wait_for_bytes(8 * FILE_PART_BYTES);
        let started_at = transfer.simulation.now();
        transfer.wait_for_bytes(38 * FILE_PART_BYTES);
        let seconds = transfer.simulation.now().duration_since(started_at).as_secs_f64();
        let rate = (30 * FILE_PART_BYTES) as f64 / seconds;
        assert!(rate > 0.9 * BYTES_PER_SECOND as f64, "{rate} bytes per second");
        transfer.simulation.assert_delivered(transfer.message);
        assert!(transfer.transmitted_bytes.get() < FILE_BYTES + FILE_PART_BYTES);
    }
}

#[test]
fn sender_says_that_the_file_is_in_transit() {
    let mut transfer = FileTransfer::start_halfway(None);
    let command = OutboxCommand::Get(transfer.get_message_key());
    let info: MessageInfo = transfer.simulation.call_node(0, command);
    assert!(info.waiting_for.unwrap().contains("its file"));
}

#[test]
fn transcript_keeps_a_file_only_until_it_is_read() {
    let (mut simulation, alice, bob) = start_pair();
    let (task, request) = simulation.open_task(&alice, &bob, "request");
    simulation.assert_delivered(request);
    let payload = build_file_payload("result", 100);
    let (file, _) = get_address(&alice, &payload);
    let state = Some(TaskState::Completed);
    let update = zoweave_client::types::UpdateTaskRequest { state, payload, ..Default::default() };
    let result = simulation.send_request(&bob, MessageRequest::UpdateTask(task, update));
    simulation.assert_delivered(result);
    simulation.run_for(UNREAD_RETENTION);

    let reply = simulation.call_node(0, FilesCommand::ReadPart { file, index: 0, is_whole: true });
    assert!(matches!(reply, Reply::FilePart(bytes) if bytes.len() == 100));
    simulation.run_for(Duration::from_secs(16));
    assert_eq!(list_files(&mut simulation, 0), []);
}

#[test]
fn later_messages_of_the_same_stream_pass_a_file() {
    let FileTransfer { mut simulation, alice, bob, message, .. } =
        FileTransfer::start_halfway(None);
    let messages = send_numbered(&mut simulation, &alice, &bob, 3);
    assert_delivered_in_order(&mut simulation, &messages, Duration::from_millis(200));
    simulation.assert_delivered(message);
    simulation.check_promises().unwrap();
}

#[test]
fn no_message_passes_a_file_that_has_arrived() {
    let FileTransfer { mut simulation, alice, bob, message, .. } = FileTransfer::start(None);
    simulation.set_consumer_mode(1, ConsumerMode::Idle);
    simulation.run_for(Duration::from_secs(1));
    let waiting = simulation.send_message(&alice, &bob, "sent during the transfer");
    simulation.run_for(Duration::from_secs(10));
    assert!(list_files(&mut simulation, 1)[0].is_complete);
    let later = simulation.send_message(&alice, &bob, "sent after the arrival");
    simulation.run_for(SETTLE_TIME);

    simulation.set_consumer_mode(1, ConsumerMode::Acknowledge);

    [message, waiting, later].into_iter().for_each(|each| simulation.assert_delivered(each));
    let messages = simulation.history().list_handled_messages(1);
    let texts: Vec<_> = messages.iter().map(|message| message.payload.as_text()).collect();
    assert_eq!(texts.last(), Some(&Some("sent after the arrival")), "{texts:?}");
}

#[test]
fn small_file_keeps_its_position_and_needs_no_sender() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.stop_host(BOB_NODE, StopKind::Graceful);
    simulation.send_message(&alice, &bob, build_file_payload("small", FILE_PART_BYTES));
    simulation.send_message(&alice, &bob, "later");
    simulation.run_for(Duration::from_secs(5));
    simulation.stop_host(ALICE_NODE, StopKind::Graceful);
    simulation.start_host(BOB_NODE);
    simulation.run_for(Duration::from_secs(5));

    let messages = simulation.history().list_handled_messages(1);
    let texts: Vec<_> = messages.iter().map(|message| message.payload.as_text()).collect();
    assert_eq!(texts, [None, Some("later")]);
}

#[test]
fn task_waits_for_the_files_of_its_request_and_its_result() {
    let (mut simulation, alice, bob) = start_pair();
    let (task, request) = simulation.open_task(&alice, &bob, build_file_payload("in", FILE_BYTES));
    simulation.assert_delivered(request);
    let update = zoweave_client::types::UpdateTaskRequest {
        state: Some(TaskState::Completed),
        payload: build_file_payload("out", FILE_BYTES),
        ..Default::default()
    };
    let (file, _) = get_address(&alice, &update.payload);
    simulation.send_request(&bob, MessageRequest::UpdateTask(task, update));

    let info = simulation.get_task(&alice, task, Duration::from_secs(10)).unwrap();
    assert_eq!(info.state, TaskState::Completed);
    assert!(simulation.call_node::<FileStatus>(0, FilesCommand::Get(file)).is_complete);
}

#[test]
fn consumer_without_accept_files_is_offered_no_file() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.set_consumer_mode(bob.node, ConsumerMode::Idle);
    let files = [1, FILE_BYTES].map(|size_bytes| {
        simulation.send_message(&alice, &bob, build_file_payload("file", size_bytes))
    });
    simulation.run_for(SETTLE_TIME);
    simulation.send_message(&alice, &bob, "later");
    simulation.run_for(SETTLE_TIME);

    let mut poll = PollRequest { accept_files: false, ..create_consumer("old", 10) };
    let messages = poll_inbox(&mut simulation, &mut poll);

    assert_eq!(Vec::from_iter(messages.iter().map(|message| message.payload.to_file())), [None]);
    for message in files {
        assert_failed(&mut simulation, message, FailureReason::NoConsumer, false);
    }
}

#[test]
fn transfer_resumes_after_a_power_loss_of_any_process() {
    for host in [ALICE_NODE, ALICE_HUB, BOB_HUB, BOB_NODE] {
        let mut transfer = FileTransfer::start_halfway(None);
        let failed_at = transfer.simulation.now();
        transfer.simulation.restart_host(host, StopKind::PowerLoss);
        transfer.simulation.assert_delivered(transfer.message);
        let duration = transfer.simulation.now().duration_since(failed_at);
        // Half of the file takes 1 s. Only a repeated request, after 2 s, shows that a link is dead.
        assert!(duration < Duration::from_secs(4), "{duration:?} after the loss of {host:?}");
        assert!(transfer.transmitted_bytes.get() < FILE_BYTES * 5 / 4, "{host:?}");
        transfer.simulation.check_promises().unwrap();
    }
}

#[test]
fn transfer_resumes_after_an_absence_of_either_node() {
    for host in [ALICE_NODE, BOB_NODE] {
        let mut transfer = FileTransfer::start_halfway(None);
        transfer.simulation.stop_host(host, StopKind::Graceful);
        transfer.simulation.run_for(Duration::from_mins(20));
        transfer.simulation.start_host(host);
        let started_at = transfer.simulation.now();
        transfer.simulation.assert_delivered(transfer.message);
        let duration = transfer.simulation.now().duration_since(started_at);
        assert!(duration < Duration::from_secs(3), "{duration:?} after the start of {host:?}");
    }
}

#[test]
fn transfer_resumes_after_an_emergency_rotation_of_either_agent() {
    for is_sender in [true, false] {
        let mut transfer = FileTransfer::start_halfway(None);
        let agent = if is_sender { &transfer.alice } else { &transfer.bob };
        transfer.simulation.rotate_agent(agent, RotateRequest::emergency(false));
        transfer.simulation.assert_delivered(transfer.message);
        assert!(transfer.transmitted_bytes.get() < FILE_BYTES * 5 / 4);
        transfer.simulation.check_promises().unwrap();
    }
}

#[test]
fn corrupted_parts_are_requested_again() {
    let mut transfer = FileTransfer::start(None);
    let mut part_count = 0;
    transfer.simulation.set_frame_filter(move |_, receiver, frame| {
        for transfer in iter_parts(frame).filter(|_| receiver == BOB_NODE) {
            part_count += 1;
            if part_count % 15 == 0 {
                transfer.envelope.sealed = transfer.envelope.sealed.slice(1..);
            }
        }
        FrameAction::Deliver
    });
    transfer.simulation.assert_delivered(transfer.message);
}

#[test]
fn restored_recipient_continues_at_its_backup() {
    let mut transfer = FileTransfer::start_halfway(None);
    let backup = transfer.simulation.take_backup(BOB_NODE);
    transfer.wait_for_bytes(FILE_BYTES * 3 / 4);
    transfer.simulation.restore_host(BOB_NODE, &backup);
    transfer.simulation.assert_delivered(transfer.message);
    assert!(transfer.transmitted_bytes.get() < FILE_BYTES * 3 / 2);
    transfer.simulation.check_promises().unwrap();
}

#[test]
fn backup_from_during_a_delivered_transfer_leaves_no_message() {
    let mut transfer = FileTransfer::start_halfway(None);
    let backup = transfer.simulation.take_backup(BOB_NODE);
    transfer.simulation.assert_delivered(transfer.message);
    transfer.simulation.restore_host(BOB_NODE, &backup);
    transfer.simulation.run_for(Duration::from_secs(11));
    assert_eq!(transfer.simulation.get_queue_sizes(1).inbox_message_count, 0);
    assert_eq!(transfer.simulation.history().count_handler_runs(transfer.message), 1);
    transfer.assert_no_file_rows();
}

#[test]
fn file_of_a_task_that_its_sender_has_ended_blocks_no_message() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.set_bandwidth(ALICE_HUB, BOB_HUB, BYTES_PER_SECOND);
    let (task, request) = simulation.open_task(&alice, &bob, "request");
    simulation.assert_delivered(request);
    let payload = build_file_payload("input", FILE_BYTES);
    let update = zoweave_client::types::UpdateTaskRequest { payload, ..Default::default() };
    let input = simulation.send_request(&alice, MessageRequest::UpdateTask(task, update));
    simulation.run_for(Duration::from_secs(1));
    simulation.restore_host(BOB_NODE, &Backup::default());
    assert!(simulation.wait_for_outcome(input).failure.is_some());

    let message = simulation.send_message(&alice, &bob, "later");
    simulation.assert_delivered(message);
    simulation.run_for(Duration::from_secs(11));
    assert_eq!(list_files(&mut simulation, 1), []);
}

#[test]
fn cancellation_that_a_restore_erased_still_ends_the_transfer() {
    let mut transfer = FileTransfer::start_halfway(None);
    let backup = transfer.simulation.take_backup(BOB_NODE);
    transfer.simulation.stop_host(BOB_NODE, StopKind::Graceful);
    transfer.simulation.call_node::<Reply>(0, OutboxCommand::Cancel(transfer.get_message_key()));
    transfer.simulation.run_for(SETTLE_TIME);
    transfer.simulation.restore_host(BOB_HUB, &Backup::default());
    transfer.simulation.restore_host(BOB_NODE, &backup);
    transfer.simulation.run_for(Duration::from_secs(20));
    assert_eq!(transfer.simulation.get_queue_sizes(1).inbox_message_count, 0);
    transfer.assert_no_file_rows();
}

#[test]
fn restored_sender_ends_the_transfer_on_both_sides() {
    let mut transfer = FileTransfer::start_halfway(Some(60_000));
    transfer.simulation.restore_host(ALICE_NODE, &Backup::default());
    assert_failed(&mut transfer.simulation, transfer.message, FailureReason::SenderRestored, true);
    transfer.simulation.run_for(Duration::from_secs(15));
    assert_eq!(list_files(&mut transfer.simulation, 1)[0].stored_bytes, 0);
    transfer.simulation.run_for(Duration::from_secs(50));
    let dead_letters = list_dead_letters(&mut transfer.simulation, 1);
    assert!(matches!(dead_letters[..], [DeadLetter { unverified: true, .. }]));
    transfer.assert_no_file_rows();
}

#[test]
fn cancellation_deletes_both_copies() {
    let mut transfer = FileTransfer::start_halfway(None);
    let command = OutboxCommand::Cancel(transfer.get_message_key());
    transfer.simulation.call_node::<Reply>(0, command);
    assert_failed(&mut transfer.simulation, transfer.message, FailureReason::Canceled, true);
    transfer.simulation.run_for(Duration::from_secs(11));
    assert_eq!(transfer.simulation.history().count_handler_runs(transfer.message), 0);
    assert!(transfer.transmitted_bytes.get() < FILE_BYTES * 3 / 4);
    transfer.assert_no_file_rows();
}

#[test]
fn expiry_deletes_both_copies() {
    let mut transfer = FileTransfer::start_halfway(Some(1500));
    assert_failed(&mut transfer.simulation, transfer.message, FailureReason::Expired, false);
    transfer.simulation.run_for(Duration::from_secs(11));
    transfer.assert_no_file_rows();
}

#[test]
fn dead_letter_keeps_its_file_until_it_is_deleted() {
    let mut transfer = FileTransfer::start(None);
    transfer.simulation.set_consumer_mode(1, ConsumerMode::Reject);
    assert_failed(&mut transfer.simulation, transfer.message, FailureReason::Rejected, true);
    transfer.simulation.restart_host(BOB_NODE, StopKind::Kill);
    transfer.simulation.run_for(UNREAD_RETENTION);
    assert!(list_files(&mut transfer.simulation, 1)[0].is_complete);

    let key: DeliveryKey = list_dead_letters(&mut transfer.simulation, 1)[0].message.key();
    transfer.simulation.call_node::<Reply>(1, InboxCommand::DeleteDeadLetters(vec![key]));
    transfer.simulation.run_for(UNREAD_RETENTION);
    transfer.assert_no_file_rows();
}

#[test]
fn abandoned_upload_is_deleted_after_an_hour() {
    let (mut simulation, alice, _) = start_pair();
    let (file, size_bytes) = get_address(&alice, &build_file_payload("abandoned", FILE_BYTES));
    simulation
        .call_node::<FileStatus>(0, FilesCommand::StartUpload { file: file.clone(), size_bytes });
    let bytes = vec![0; FILE_PART_BYTES].into();
    simulation
        .call_node::<FileStatus>(0, FilesCommand::WritePart { file, size_bytes, index: 0, bytes });
    simulation.restart_host(ALICE_NODE, StopKind::PowerLoss);
    simulation.run_for(Duration::from_mins(50));
    assert_eq!(list_files(&mut simulation, 0)[0].stored_bytes, FILE_PART_BYTES as u64);
    simulation.run_for(Duration::from_mins(11));
    assert_eq!(count_file_rows(&simulation.disk_mut(ALICE_NODE).take_snapshot().open_store()), 0);
}

#[test]
fn upload_with_another_digest_cannot_be_sent() {
    let (mut simulation, alice, bob) = start_pair();
    let payload = build_file_payload("changed", 3);
    let (file, size_bytes) = get_address(&alice, &payload);
    simulation
        .call_node::<FileStatus>(0, FilesCommand::StartUpload { file: file.clone(), size_bytes });
    let write = FilesCommand::WritePart { file, size_bytes, index: 0, bytes: "abc".into() };
    assert_eq!(get_error_code(&mut simulation, 0, write), ErrorCode::InvalidRequest);
    let result = call_send(&mut simulation, &alice, SendRequest::new(bob.address, payload));
    assert_eq!(result.unwrap_err().code, ErrorCode::NeedsUpload);
}

#[test]
fn file_that_differs_from_its_digest_is_never_offered() {
    // The first value decodes as a part, and the second is unreadable.
    for bytes in [Some(vec![7; FILE_PART_BYTES]), None] {
        let mut transfer = FileTransfer::start_halfway(None);
        transfer.simulation.stop_host(ALICE_NODE, StopKind::Graceful);
        let disk = transfer.simulation.disk_mut(ALICE_NODE);
        let mut store = disk.take_snapshot().open_store();
        let (file_id, _) = store.find_last_key(&PARTS).unwrap();
        match bytes {
            Some(bytes) => store.put(&PARTS, &(file_id, 39), &bytes),
            None => store.put(&Table::new(TableId::new(242, "file_parts")), &(file_id, 39u64), &()),
        }
        disk.restore(store.take_snapshot().unwrap());
        transfer.simulation.start_stopped_hosts();

        let failure = transfer.simulation.wait_for_outcome(transfer.message).failure.unwrap();
        assert_eq!(failure.reason, FailureReason::PayloadDamaged);
        assert_eq!(transfer.simulation.history().count_handler_runs(transfer.message), 0);
        transfer.simulation.run_for(Duration::from_secs(11));
        transfer.assert_no_file_rows();
    }
}

#[test]
fn file_beyond_a_quota_is_refused_before_any_part() {
    for node in [0, 1] {
        let (mut simulation, alice, bob) = start_pair();
        simulation.node_config_mut(node).file_quota_bytes = FILE_BYTES as u64 - 1;
        simulation.restart_host(Host::Node(node), StopKind::Graceful);
        simulation.set_consumer_mode(1, ConsumerMode::Idle);
        let transmitted_bytes = count_part_bytes(&mut simulation);
        let message =
            simulation.send_message(&alice, &bob, build_file_payload("large", FILE_BYTES));
        simulation.run_for(Duration::from_secs(5));
        match simulation.get_result(message).unwrap() {
            Err(error) => assert_eq!((node, error.code), (0, ErrorCode::TooLarge)),
            Ok(_) => assert_failed(&mut simulation, message, FailureReason::TooLarge, false),
        }
        assert_eq!(transmitted_bytes.get(), 0);
    }
}

#[test]
fn file_beyond_the_recipients_disk_fails() {
    let mut simulation = Simulation::new(Options::default());
    simulation.disk_mut(BOB_NODE).use_real_store(0, 2 * FILE_BYTES as u64);
    simulation.start_stopped_hosts();
    let (alice, bob) = (simulation.create_agent(0, "alice"), simulation.create_agent(1, "bob"));
    let message = simulation.send_message(&alice, &bob, build_file_payload("large", FILE_BYTES));
    assert_failed(&mut simulation, message, FailureReason::TooLarge, false);
    let message = simulation.send_message(&alice, &bob, build_file_payload("fits", FILE_BYTES / 8));
    simulation.assert_delivered(message);
}

#[test]
fn file_waits_while_earlier_ones_use_the_quota() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.node_config_mut(1).file_quota_bytes = FILE_BYTES as u64;
    simulation.restart_host(BOB_NODE, StopKind::Graceful);
    let payloads = ["first", "second"].map(|name| build_file_payload(name, FILE_BYTES));
    let (first_file, _) = get_address(&bob, &payloads[0]);
    let [first, second] = payloads.map(|payload| simulation.send_message(&alice, &bob, payload));
    simulation.assert_delivered(first);
    simulation.run_for(Duration::from_secs(5));
    assert!(simulation.get_result(second).is_none());

    simulation.call_node::<FileStatus>(1, FilesCommand::Delete(first_file));
    simulation.assert_delivered(second);
}

#[test]
fn received_file_is_forwarded_without_an_upload() {
    let (mut simulation, alice, bob) = start_pair();
    let carol = simulation.create_agent(0, "carol");
    let payload = build_file_payload("shared", FILE_BYTES);
    let message = simulation.send_message(&alice, &bob, payload.clone());
    simulation.assert_delivered(message);
    let (file, _) = get_address(&carol, &payload);
    let download = FilesCommand::StartDownload(file.clone());
    assert_eq!(get_error_code(&mut simulation, 0, download), ErrorCode::NotFound);

    call_send(&mut simulation, &bob, SendRequest::new(carol.address.clone(), payload)).unwrap();
    simulation.run_for(Duration::from_secs(5));
    assert_eq!(simulation.call_node::<FileStatus>(0, FilesCommand::Get(file)).sender, Some(bob.id));
    assert_eq!(simulation.history().list_handled_messages(0).len(), 1);
}

#[test]
fn waiting_files_keep_their_order_across_a_restart() {
    for names in [["a", "b"], ["b", "a"]] {
        let (mut simulation, alice, bob) = start_pair();
        simulation.node_config_mut(1).file_quota_bytes = FILE_BYTES as u64;
        simulation.restart_host(BOB_NODE, StopKind::Graceful);
        let earlier = simulation.send_message(&alice, &bob, build_file_payload("c", FILE_BYTES));
        simulation.assert_delivered(earlier);
        let requests = names.map(|name| {
            let (_, request) =
                simulation.open_task(&alice, &bob, build_file_payload(name, FILE_BYTES));
            simulation.run_for(Duration::from_secs(2));
            request
        });
        simulation.restart_host(BOB_NODE, StopKind::Graceful);

        for (name, request) in ["c", names[0]].into_iter().zip(requests) {
            let (file, _) = get_address(&bob, &build_file_payload(name, FILE_BYTES));
            simulation.call_node::<FileStatus>(1, FilesCommand::Delete(file));
            simulation.assert_delivered(request);
        }
    }
}

#[test]
fn dead_letter_without_its_file_says_so_and_is_not_retried() {
    let mut transfer = FileTransfer::start_halfway(None);
    let simulation = &mut transfer.simulation;
    let backup = simulation.take_backup(BOB_NODE);
    simulation.set_consumer_mode(1, ConsumerMode::Hold);
    simulation
        .wait_until(|simulation| simulation.history().count_handler_runs(transfer.message) > 0);
    simulation.restore_host(BOB_NODE, &backup);
    assert_failed(simulation, transfer.message, FailureReason::OutcomeUnknown, true);

    let dead_letter = list_dead_letters(simulation, 1).remove(0);
    let command = InboxCommand::RetryDeadLetters(vec![dead_letter.message.key()]);
    let result = simulation.call_node::<BatchResults<DeliveryKey>>(1, command).remove(0);
    assert_eq!(result.unwrap_err().code, ErrorCode::InvalidState);
    assert!(dead_letter.payload_damaged);
}

#[test]
fn unread_file_is_kept_after_a_restored_sender_has_repeated_it() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.set_bandwidth(ALICE_HUB, BOB_HUB, BYTES_PER_SECOND);
    let backup = simulation.take_backup(ALICE_NODE);
    let request = SendRequest {
        idempotency_key: Some("key".into()),
        ..SendRequest::new(bob.address.clone(), build_file_payload("large", FILE_BYTES))
    };
    simulation.send_request(&alice, MessageRequest::Send(request.clone()));
    simulation.run_for(Duration::from_secs(1));
    simulation.restore_host(ALICE_NODE, &backup);
    simulation.run_for(Duration::from_secs(15));
    assert_eq!(list_files(&mut simulation, 1)[0].stored_bytes, 0);

    let retry = MessageRequest::Send(SendRequest { retry: true, ..request });
    let message = simulation.send_request(&alice, retry);
    assert_eq!(simulation.wait_for_outcome(message).failure, None);
    simulation.run_for(Duration::from_mins(5));
    assert!(matches!(list_files(&mut simulation, 1)[..], [FileStatus { is_complete: true, .. }]));
}

#[test]
#[should_panic(expected = "bug 72.8: small files exceed file_quota")]
fn small_files_respect_the_quota() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.node_config_mut(1).file_quota_bytes = 2 * FILE_PART_BYTES as u64;
    simulation.restart_host(BOB_NODE, StopKind::Graceful);
    for name in ["a", "b", "c"] {
        simulation.send_message(&alice, &bob, build_file_payload(name, FILE_PART_BYTES));
    }
    simulation.run_for(Duration::from_secs(5));
    let complete_count =
        list_files(&mut simulation, 1).iter().filter(|file| file.is_complete).count();
    assert!(complete_count <= 2, "bug 72.8: small files exceed file_quota");
}

#[test]
fn canceled_task_ends_the_transfer_of_its_request() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.set_bandwidth(ALICE_HUB, BOB_HUB, BYTES_PER_SECOND / 10);
    let transmitted_bytes = count_part_bytes(&mut simulation);
    let (task, _) = simulation.open_task(&alice, &bob, build_file_payload("in", FILE_BYTES));
    simulation.run_for(Duration::from_secs(2));
    let state = Some(TaskState::Canceled);
    let update = zoweave_client::types::UpdateTaskRequest { state, ..Default::default() };
    simulation.send_request(&alice, MessageRequest::UpdateTask(task, update));

    let later = simulation.send_message(&alice, &bob, "later");
    simulation.assert_delivered(later);
    assert!(transmitted_bytes.get() < FILE_BYTES / 2);
    assert_eq!(list_handled_payloads(&simulation, 1), ["later"]);
    assert_eq!(list_files(&mut simulation, 1), []);
    simulation.check_promises().unwrap();
}

#[test]
fn lost_files_of_tasks_do_not_withhold_their_senders_credit() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.node_config_mut(1).inbox_capacity = 2;
    simulation.restart_host(BOB_NODE, StopKind::Graceful);
    simulation.set_consumer_mode(1, ConsumerMode::Acknowledge);
    let backup = simulation.take_backup(ALICE_NODE);
    simulation.filter_frames(FrameAction::Drop, |sender, _, frame| {
        sender == ALICE_NODE && iter_parts(&mut frame.clone()).next().is_some()
    });
    for name in ["first", "second", "third"] {
        let payload = build_file_payload(name, 2 * FILE_PART_BYTES);
        let request = OpenTaskRequest::new(bob.address.clone(), payload);
        simulation.send_request(&alice, MessageRequest::OpenTask(request));
        simulation.run_for(SETTLE_TIME);
    }
    simulation.restore_host(ALICE_NODE, &backup);
    simulation.clear_frame_filter();
    simulation.run_for(SETTLE_TIME);
    let message = simulation.send_message(&alice, &bob, "exhausts the credit");
    simulation.assert_delivered(message);

    let message = simulation.send_message(&alice, &bob, "later");

    simulation.assert_delivered(message);
}
