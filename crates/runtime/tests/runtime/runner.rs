//! When the runner releases a step's outputs.

use zoweave_protocol::Now;
use zoweave_runtime::machine::{Runner, Step};
use zoweave_runtime::store::MemoryDisk;
use zoweave_runtime::{Input, Output, RequestId, Table, TableId};

use crate::test_machine::{COUNTER, Command, TestMachine, increment_counter};

fn start_runner(disk: &mut MemoryDisk) -> Runner<TestMachine> {
    let (sender, _) = tokio::sync::mpsc::unbounded_channel();
    Runner::start(sender, disk.open_store(), Now::default(), [0; 32]).0
}

fn run_command(runner: &mut Runner<TestMachine>, command: Command) -> Step<u64> {
    runner.step(Now::default(), [Input::Command { request: RequestId(0), command }])
}

fn build_reply(reply: u64) -> Output<u64> {
    Output::Reply { request: RequestId(0), reply }
}

#[test]
fn outputs_wait_for_the_writes_of_their_own_and_earlier_steps() {
    let mut disk = MemoryDisk::new();
    let mut runner = start_runner(&mut disk);
    let commands: [Command; _] =
        [increment_counter, |io, request| io.reply(request, 7), increment_counter];
    for command in commands {
        let step = run_command(&mut runner, command);
        assert_eq!(step.outputs, []);
        step.batch.into_iter().for_each(|batch| disk.write(batch));
    }

    let step = run_command(&mut runner, |io, request| io.reply_early(request, 8));
    assert_eq!(step.outputs, [build_reply(8)]);
    assert_eq!(runner.mark_durable(disk.sync_prefix(1)), [build_reply(1), build_reply(7)]);
    assert!(runner.is_waiting_for_sync());
    assert_eq!(disk.open_store().get(&COUNTER, &()), Some(1));
}

#[test]
fn failed_read_discards_the_step() {
    let mut runner = start_runner(&mut MemoryDisk::new());
    let step = run_command(&mut runner, |io, request| {
        const MISTYPED: Table<(), String> = Table::new(TableId::new(1, "mistyped"));
        increment_counter(io, request);
        io.reply_early(request, 0);
        io.store.get(&MISTYPED, &());
    });
    assert_eq!((step.batch, step.outputs), (None, Vec::new()));
    assert!(runner.io().store.error().is_some());
}

#[test]
fn outputs_wait_for_both_the_sync_and_the_replicas() {
    let mut disk = MemoryDisk::new();
    let mut runner = start_runner(&mut disk);
    runner.io_mut().set_replicated_commit(0);
    for _ in 0..2 {
        disk.write(run_command(&mut runner, increment_counter).batch.unwrap());
    }
    assert_eq!(runner.mark_durable(disk.sync_prefix(1)), []);
    let step = run_command(&mut runner, |io, _| io.set_replicated_commit(2));
    assert_eq!(step.outputs, [build_reply(1)]);
    assert_eq!(runner.mark_durable(disk.sync()), [build_reply(2)]);
}
