//! A machine that records its inputs, echoes frames and executes closures as commands.

use std::cell::RefCell;

use tokio::sync::mpsc::UnboundedSender;
use zoweave_protocol::wire::LinkError;
use zoweave_protocol::{Frame, Instant};
use zoweave_runtime::machine::WorkerTask;
use zoweave_runtime::{Input, Io, Machine, RequestId, Table, TableId};

pub const COUNTER: Table<(), u64> = Table::new(TableId::new(1, "counter"));
/// The text of the frame that makes the machine mark a link as authenticated.
pub const LOGIN: &str = "login";
/// The text of the frame that makes the machine close a link after its echo.
pub const LOGOUT: &str = "logout";

pub type Command = fn(&mut Io<u64>, RequestId);

thread_local! {
    /// The machine answers each request with the result of its task.
    pub static REPLY_TASKS: RefCell<Vec<(RequestId, WorkerTask<u64>)>> = RefCell::default();
}

pub struct TestMachine {
    inputs: UnboundedSender<Input<Command>>,
    is_stopped: bool,
}

impl Machine for TestMachine {
    type Config = UnboundedSender<Input<Command>>;
    type Command = Command;
    type Reply = u64;

    fn start(inputs: Self::Config, _io: &mut Io<u64>) -> Self {
        Self { inputs, is_stopped: false }
    }

    fn handle_input(&mut self, io: &mut Io<u64>, input: Input<Command>) {
        match &input {
            Input::Command { request, command } => command(io, *request),
            Input::Frame { link, frame } => {
                io.send(*link, frame.clone());
                if *frame == build_frame(LOGIN) {
                    io.mark_authenticated(*link, None);
                } else if *frame == build_frame(LOGOUT) {
                    io.close(*link);
                }
            }
            Input::Stop => self.is_stopped = true,
            _ => {}
        }
        let _ = self.inputs.send(input);
    }

    fn flush(&mut self, io: &mut Io<u64>) {
        REPLY_TASKS.with_borrow_mut(|tasks| {
            for (request, task) in tasks {
                if let Some(reply) = task.take_result() {
                    io.reply(*request, reply);
                }
            }
        });
    }

    fn next_timeout(&self) -> Option<Instant> {
        None
    }

    fn is_stopped(&self) -> bool {
        self.is_stopped
    }
}

pub fn build_frame(text: &str) -> Frame {
    LinkError::from_invalid_value("text", text).into()
}

pub fn increment_counter(io: &mut Io<u64>, request: RequestId) {
    let value = io.store.get(&COUNTER, &()).unwrap_or(0) + 1;
    io.store.put(&COUNTER, &(), &value);
    io.reply(request, value);
}
