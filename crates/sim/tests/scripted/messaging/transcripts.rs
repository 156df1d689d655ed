//! Readers of transcripts, which the tests drive call by call. Alice requests, and bob works.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use zoweave_client::types::*;
use zoweave_node::Reply;
use zoweave_node::command::TasksCommand;
use zoweave_runtime::{Table, TableId};
use zoweave_sim::{ConsumerMode, StopKind};

use super::consumers::{LEASE, create_consumer, hold_version_reports, poll_inbox, settle_message};
use super::*;

/// One side of a task, with the index of its next read.
struct Side {
    agent: Agent,
    cursor: TranscriptCursor,
}

impl Side {
    fn try_update(
        &self,
        simulation: &mut Simulation,
        request: UpdateTaskRequest,
    ) -> Option<Outcome> {
        let request = UpdateTaskRequest { attempt: self.cursor.attempt, ..request };
        let update = TaskUpdate { agent: self.agent.name.clone(), task: self.cursor.task, request };
        let reply: Reply =
            simulation.call_node(self.agent.node, TasksCommand::Update(vec![update]));
        Some(BatchResults::<TaskChange>::try_from(reply).ok()?.remove(0).ok()?.message)
    }

    /// Sends an update, and lets it arrive.
    fn send(&self, simulation: &mut Simulation, state: Option<TaskState>, text: &str) -> Outcome {
        let request = UpdateTaskRequest { state, payload: text.into(), ..Default::default() };
        let outcome = self.try_update(simulation, request).expect("the task is open");
        simulation.run_for(SETTLE_TIME);
        outcome
    }

    fn build_poll(&self, wait_ms: u64) -> TasksCommand {
        let read = TranscriptRead { id: 0, cursor: self.cursor.clone(), filter: EntryFilter::All };
        TasksCommand::PollTranscripts(TranscriptPoll {
            reads: vec![read],
            wait_ms,
            ..Default::default()
        })
    }

    /// Returns an empty page if the read still waits after `wait_ms`.
    fn read_page(
        &mut self,
        simulation: &mut Simulation,
        wait_ms: u64,
    ) -> Result<TranscriptPage, ErrorCode> {
        let reply: Reply = simulation.call_node(self.agent.node, self.build_poll(wait_ms));
        let response = TranscriptPollResponse::try_from(reply).unwrap_or_default();
        let Some(result) = response.results.into_iter().next() else {
            return Ok(Default::default());
        };
        let page: TranscriptPage = Result::from(result.page).map_err(|error| error.code)?;
        self.cursor.index = Some(page.next_index);
        Ok(page)
    }

    /// Returns the payloads of the available entries, with `?` for each lost one and `!` for a restart.
    fn read_text(&mut self, simulation: &mut Simulation) -> String {
        let mut text = String::new();
        loop {
            let page = self.read_page(simulation, 2000).unwrap();
            let length = text.len();
            text += &"?".repeat(page.lost_count as usize);
            text += if page.is_restart { "!" } else { "" };
            text.extend(page.entries.iter().filter_map(|entry| entry.payload.as_text()));
            if page.end.is_some() || text.len() == length {
                return text;
            }
        }
    }

    fn acknowledge(&self, simulation: &mut Simulation) {
        let command = TasksCommand::AcknowledgeEntries(vec![self.cursor.clone()]);
        simulation.call_node::<Reply>(self.agent.node, command);
    }

    fn get_outcome(&self, simulation: &mut Simulation, sent: &Outcome, wait_ms: u64) -> Outcome {
        let key = MessageKey { agent: sent.agent.clone(), id: sent.id, send_id: sent.send_id };
        let request =
            OutcomesRequest { messages: vec![key], wait_ms, until: WaitCondition::AllFinal };
        let command = OutboxCommand::WaitForOutcomes(request);
        simulation.call_node::<Vec<Outcome>>(self.agent.node, command).remove(0)
    }
}

fn open_task(options: Options, timeout_ms: u64) -> (Simulation, Side, Agent) {
    let (mut simulation, alice, bob) = start_pair_with(options);
    (0..2).for_each(|node| simulation.set_consumer_mode(node, ConsumerMode::Idle));
    let request = OpenTaskRequest {
        use_transcript: true,
        timeout_ms: Some(timeout_ms),
        ..OpenTaskRequest::new(bob.address.clone(), "request")
    };
    let command = TasksCommand::Open(vec![ForAgent { agent: alice.name.clone(), request }]);
    let task = simulation.call_node::<BatchResults<TaskChange>>(0, command).remove(0).unwrap().task;
    let TaskInfo { agent, id, request_send_id, .. } = task;
    let cursor = TranscriptCursor { agent, task: id, request_send_id, attempt: None, index: None };
    (simulation, Side { agent: alice, cursor }, bob)
}

/// Claims the request for a new consumer, whose lease is `lease`.
fn start_attempt(
    simulation: &mut Simulation,
    bob: &Agent,
    name: &str,
    lease: Duration,
) -> (Side, ReceivedMessage) {
    let mut poll = PollRequest {
        use_transcripts: true,
        redeliver: true,
        wait_ms: 60_000,
        lease_ms: lease.as_millis() as u64,
        ..create_consumer(name, 1)
    };
    let request = poll_inbox(simulation, &mut poll).remove(0);
    let cursor = TranscriptCursor {
        agent: bob.name.clone(),
        task: request.task.unwrap().id,
        request_send_id: Some(request.send_id),
        attempt: Some(request.attempt),
        index: None,
    };
    (Side { agent: bob.clone(), cursor }, request)
}

const LONG_LEASE: Duration = Duration::from_hours(1);
const TIMEOUT_MS: u64 = 1_800_000;

fn start_task(lease: Duration) -> (Simulation, Side, Side) {
    let (mut simulation, requester, bob) = open_task(Options::default(), TIMEOUT_MS);
    let (worker, _) = start_attempt(&mut simulation, &bob, "first", lease);
    (simulation, requester, worker)
}

#[test]
fn update_is_delivered_only_once_it_is_acknowledged_and_stays_readable() {
    let (mut simulation, mut requester, worker) = start_task(LONG_LEASE);
    let sent = ["a", "b"].map(|text| worker.send(&mut simulation, None, text));
    assert_eq!(requester.read_text(&mut simulation), "ab");
    assert!(!worker.get_outcome(&mut simulation, &sent[0], 1000).is_final());

    requester.cursor.index = Some(1);
    requester.acknowledge(&mut simulation);
    simulation.restart_host(ALICE_NODE, StopKind::Kill);

    let states = sent.map(|sent| worker.get_outcome(&mut simulation, &sent, 20_000).state);
    assert_eq!(states, [MessageState::Delivered, MessageState::Pending]);
    for (index, expected) in [(None, "b"), (Some(0), "ab"), (Some(2), "")] {
        requester.cursor.index = index;
        assert_eq!(requester.read_text(&mut simulation), expected);
    }
}

#[test]
fn output_of_a_later_attempt_starts_a_page_with_a_restart() {
    let (mut simulation, mut requester, first) = start_task(LEASE);
    for text in ["0", "1"] {
        first.send(&mut simulation, None, text);
    }
    let (second, _) = start_attempt(&mut simulation, &first.agent, "second", LONG_LEASE);
    for text in ["0", "1", "2"] {
        second.send(&mut simulation, None, text);
    }

    assert_eq!(requester.read_text(&mut simulation), "01!012");
    requester.cursor.index = Some(2);
    let entries = requester.read_page(&mut simulation, 0).unwrap().entries;
    assert!(
        entries
            .iter()
            .map(|entry| (entry.index, entry.attempt))
            .eq([2, 3, 4].map(|index| (Some(index), 2)))
    );
}

#[test]
fn update_that_is_damaged_at_its_sender_is_a_reported_gap() {
    const OUTBOX_BODIES: Table<u64, ()> = Table::new(TableId::new(71, "outbox_bodies"));
    let (mut simulation, mut requester, worker) = start_task(LONG_LEASE);
    worker.send(&mut simulation, None, "a");
    lose_transfers(&mut simulation, ALICE_NODE, EnvelopeKind::Message, |_| true);
    worker.send(&mut simulation, None, "b");
    simulation.stop_host(BOB_NODE, StopKind::Graceful);
    let disk = simulation.disk_mut(BOB_NODE);
    let mut store = disk.take_snapshot().open_store();
    store.put(&OUTBOX_BODIES, &store.find_last_key(&OUTBOX_BODIES).unwrap(), &());
    disk.restore(store.take_snapshot().unwrap());
    simulation.clear_frame_filter();
    simulation.start_host(BOB_NODE);

    worker.send(&mut simulation, Some(TaskState::Completed), "c");

    simulation.run_for(Duration::from_mins(1));
    assert_eq!(requester.read_text(&mut simulation), "a?c");
}

#[test]
fn unread_update_waits_for_its_copy_under_the_workers_new_key() {
    let (mut simulation, mut requester, worker) = start_task(LONG_LEASE);
    worker.send(&mut simulation, None, "a");
    lose_transfers(&mut simulation, ALICE_NODE, EnvelopeKind::Message, |_| true);
    simulation.rotate_agent(&worker.agent, RotateRequest::emergency(false));
    simulation.run_for(SETTLE_TIME);
    assert_eq!(requester.read_text(&mut simulation), "");

    simulation.clear_frame_filter();

    let page = requester.read_page(&mut simulation, 60_000).unwrap();
    assert_eq!((page.lost_count, page.entries[0].sender_tip.sequence_number), (0, 1));
}

#[test]
fn input_is_offered_only_once_the_hub_has_its_claim() {
    let (mut simulation, requester, worker) = start_task(LONG_LEASE);
    requester.send(&mut simulation, None, "input");
    hold_version_reports(&mut simulation);

    let read = simulation.submit_command(1, worker.build_poll(0));

    simulation.run_for(SETTLE_TIME);
    assert!(!simulation.is_request_finished(read));
    simulation.clear_frame_filter();
    let response = TranscriptPollResponse::try_from(simulation.wait_for_reply(read).unwrap());
    assert_eq!(response.unwrap().results.len(), 1);
}

#[test]
fn answer_belongs_to_the_last_question_of_its_read_range() {
    let (mut simulation, requester, mut worker) = start_task(LONG_LEASE);
    let withdrawn = worker.send(&mut simulation, Some(TaskState::AuthRequired), "sign in");
    worker.send(&mut simulation, Some(TaskState::Working), "signed in");
    let open = worker.send(&mut simulation, Some(TaskState::InputRequired), "payee");

    for (start, end, expected) in
        [(0, 0, None), (1, 2, None), (0, 2, Some(withdrawn.id)), (0, 3, Some(open.id))]
    {
        let read_range = Some(IndexRange { start, end });
        requester
            .try_update(&mut simulation, UpdateTaskRequest { read_range, ..Default::default() });
        assert_eq!(worker.read_page(&mut simulation, 5000).unwrap().entries[0].reply_to, expected);
        let details =
            simulation.get_task_details(&requester.agent, requester.cursor.task, Duration::ZERO);
        assert_eq!(details.unwrap().question.is_none(), expected == Some(open.id));
    }
}

#[test]
fn later_attempt_gets_the_early_input_and_skips_the_earlier_answer() {
    let (mut simulation, requester, mut first) = start_task(Duration::from_secs(20));
    let early_input = requester.send(&mut simulation, None, "i");
    assert_eq!(first.read_text(&mut simulation), "i");
    first.acknowledge(&mut simulation);
    first.send(&mut simulation, Some(TaskState::InputRequired), "question");
    let stale_answer = requester.send(&mut simulation, None, "x");
    requester.send(&mut simulation, None, "c");
    let (mut second, request) = start_attempt(&mut simulation, &first.agent, "second", LONG_LEASE);
    assert_eq!(first.read_page(&mut simulation, 0), Err(ErrorCode::TaskEnded));

    second.send(&mut simulation, Some(TaskState::InputRequired), "question");
    assert_eq!(second.read_text(&mut simulation), "i");
    requester.send(&mut simulation, None, "a");
    simulation.restart_host(BOB_NODE, StopKind::Kill);
    assert_eq!(second.read_text(&mut simulation), "ac");
    second.acknowledge(&mut simulation);
    settle_message(
        &mut simulation,
        &create_consumer("second", 1),
        Settlement::Acknowledge,
        &request,
    );

    let reasons = [early_input, stale_answer].map(|sent| {
        let outcome = requester.get_outcome(&mut simulation, &sent, 20_000);
        outcome.is_final().then_some(outcome.failure.map(|failure| failure.reason))
    });
    assert_eq!(reasons, [Some(None), Some(Some(FailureReason::Skipped))]);
}

#[test]
fn named_reader_keeps_its_open_reads_until_the_node_restarts() {
    let (mut simulation, requester, worker) = start_task(LONG_LEASE);
    let reader = "reader".parse().ok();
    let reads = (0..2).map(|id| {
        let cursor = TranscriptCursor { index: Some(id), ..requester.cursor.clone() };
        TranscriptRead { id, cursor, filter: EntryFilter::All }
    });
    let first_poll =
        TranscriptPoll { reader: reader.clone(), reads: reads.collect(), ..Default::default() };
    simulation.call_node::<TranscriptPollResponse>(0, TasksCommand::PollTranscripts(first_poll));
    worker.send(&mut simulation, None, "a");
    let poll = TasksCommand::PollTranscripts(TranscriptPoll {
        reader,
        has_open_reads: true,
        ..Default::default()
    });

    let response: TranscriptPollResponse = simulation.call_node(0, poll.clone());

    assert!(response.results.iter().map(|result| result.id).eq([0]));
    simulation.restart_host(ALICE_NODE, StopKind::Kill);
    assert_eq!(simulation.call_node::<ApiError>(0, poll).code, ErrorCode::NotFound);
}

#[test]
fn transcript_and_its_charges_are_deleted_with_the_task() {
    let (mut simulation, mut requester, bob) = open_task(Options::default(), 600_000);
    let (mut worker, request) = start_attempt(&mut simulation, &bob, "first", LONG_LEASE);
    for _ in 0..100 {
        worker.send(&mut simulation, Some(TaskState::InputRequired), "question");
        requester.send(&mut simulation, None, "answer");
    }
    for side in [&mut requester, &mut worker] {
        assert!(side.read_text(&mut simulation).len() >= 600);
        side.acknowledge(&mut simulation);
    }
    worker.send(&mut simulation, Some(TaskState::Completed), "unread");
    settle_message(
        &mut simulation,
        &create_consumer("first", 1),
        Settlement::Acknowledge,
        &request,
    );

    simulation.run_for(Duration::from_mins(30));

    assert_eq!(requester.read_page(&mut simulation, 0), Err(ErrorCode::NotFound));
    for host in [ALICE_NODE, BOB_NODE] {
        let store = simulation.disk_mut(host).take_snapshot().open_store();
        // The bodies, the results, and the tables of transcripts.
        for number in [81, 142].into_iter().chain(110..=116) {
            let table = Table::<u8, ()>::new(TableId::new(number, "table"));
            assert!(store.find_last_key(&table).is_none(), "table {number} of {host:?}");
        }
        let account = zoweave_runtime::store::Account::root()
            .child(zoweave_runtime::store::AccountKind("finished"), &());
        assert_eq!(store.get_usage(&account), Default::default());
    }
}

/// Both sides send and read numbered updates while hosts crash, keys rotate and nodes are restored.
fn run_conversation(seed: u64) {
    let mut random = SmallRng::seed_from_u64(seed);
    let (mut simulation, requester, bob) =
        open_task(Options { seed, ..Options::default() }, TIMEOUT_MS);
    let (worker, request) = start_attempt(&mut simulation, &bob, "first", LONG_LEASE);
    let mut sides = [requester, worker];
    let (mut sent, mut read) = ([Vec::new(), Vec::new()], [Vec::new(), Vec::new()]);
    let (mut backup, mut is_restored) = (None, false);
    let mut read_entries = |simulation: &mut Simulation, side: &mut Side, wait_ms| {
        let page = side.read_page(simulation, wait_ms).unwrap_or_default();
        assert_eq!((page.lost_count, page.is_restart), (0, false), "seed {seed}");
        read[1 - side.agent.node].extend(page.entries.iter().map(|entry| entry.id));
        !page.entries.is_empty()
    };
    for _ in 0..80 {
        let node = random.random_range(0..2);
        let (side, host) = (&mut sides[node], Host::Node(node));
        match random.random_range(0..40) {
            0 => simulation.restart_host(host, StopKind::PowerLoss),
            1 => simulation.restart_host(Host::Hub(node), StopKind::Kill),
            2 => drop(simulation.submit_rotation(&side.agent, RotateRequest::default())),
            3 => backup = Some((host, simulation.take_backup(host))),
            4 if seed % 2 == 1
                && !is_restored
                && let Some((host, backup)) = &backup =>
            {
                simulation.restore_host(*host, backup);
                is_restored = true;
            }
            5..12 => side.acknowledge(&mut simulation),
            12..22 => drop(read_entries(&mut simulation, side, 20)),
            _ => {
                let idempotency_key = Some(sent[node].len().to_string());
                let request =
                    UpdateTaskRequest { idempotency_key, retry: true, ..Default::default() };
                sent[node]
                    .extend((0..5).find_map(|_| side.try_update(&mut simulation, request.clone())));
            }
        }
        simulation.run_for(Duration::from_millis(random.random_range(0..4_u64).pow(4)));
    }
    simulation.run_for(Duration::from_mins(1));
    for side in &mut sides {
        while read_entries(&mut simulation, side, 5000) {}
        side.acknowledge(&mut simulation);
    }
    settle_message(
        &mut simulation,
        &create_consumer("first", 1),
        Settlement::Acknowledge,
        &request,
    );

    for node in 0..2 {
        let sent_ids = Vec::from_iter(sent[node].iter().map(|outcome| outcome.id));
        // A restore can hide the response to a last update.
        assert!(sent_ids.iter().zip(&read[node]).all(|(sent, read)| sent == read), "seed {seed}");
        assert!(is_restored || sent_ids == read[node], "seed {seed}");
        for message in &sent[node] {
            let (outcome, is_read) = (
                sides[node].get_outcome(&mut simulation, message, 60_000),
                read[node].contains(&message.id),
            );
            let is_truthful = match outcome.failure {
                None => outcome.is_final() && is_read,
                Some(failure) => is_restored && (failure.may_have_been_processed || !is_read),
            };
            assert!(is_truthful, "seed {seed}, node {node}, is_read = {is_read}: {outcome:?}");
        }
    }
}

#[test]
fn readers_get_each_update_once_and_senders_learn_the_truth_under_faults() {
    (0..200).for_each(run_conversation);
}

#[test]
fn suspended_task_resumes_once_for_each_answer_under_faults() {
    for seed in 0..12 {
        let (mut simulation, alice, bob) =
            open_task(Options { seed, ..Options::default() }, 3_600_000);
        let mut random = SmallRng::seed_from_u64(seed);
        let mut inject_fault = |simulation: &mut Simulation| {
            let agent = [&alice.agent, &bob][random.random_range(0..2)];
            if random.random() {
                simulation.stop_host(Host::Node(agent.node), StopKind::PowerLoss);
                simulation.run_for(Duration::from_secs(random.random_range(0..40)));
                simulation.start_host(Host::Node(agent.node));
            } else {
                simulation.rotate_agent(
                    agent,
                    RotateRequest { emergency: random.random(), replace_secret: None },
                );
            }
            simulation.wait_for_state(agent, AgentState::Attached);
        };
        for step in 0..5 {
            let name = format!("worker-{}", step % 2);
            let (mut worker, request) = start_attempt(&mut simulation, &bob, &name, LONG_LEASE);
            let expected = (step > 0).then(|| Payload::from(format!("step {}", step - 1)));
            assert_eq!((request.attempt, &request.checkpoint), (1, &expected), "seed {seed}");
            if step > 0 {
                let entries = worker.read_page(&mut simulation, 60_000).unwrap().entries;
                assert_eq!(
                    Vec::from_iter(entries.into_iter().map(|entry| entry.payload)),
                    [expected.unwrap()]
                );
                worker.acknowledge(&mut simulation);
            }
            let checkpoint = Some(format!("step {step}").into());
            let question = UpdateTaskRequest {
                state: Some(TaskState::InputRequired),
                checkpoint,
                ..Default::default()
            };
            worker.try_update(&mut simulation, question).unwrap();
            let consumer = create_consumer(&name, 1);
            let status = settle_message(&mut simulation, &consumer, Settlement::Suspend, &request);
            assert_eq!(status, SettleStatus::Confirmed);
            inject_fault(&mut simulation);
            let mut other = PollRequest { wait_ms: 10_000, ..create_consumer("other", 1) };
            assert_eq!(poll_inbox(&mut simulation, &mut other), [], "seed {seed}");
            let answer =
                UpdateTaskRequest { payload: format!("step {step}").into(), ..Default::default() };
            alice.try_update(&mut simulation, answer).unwrap();
            inject_fault(&mut simulation);
        }
    }
}
