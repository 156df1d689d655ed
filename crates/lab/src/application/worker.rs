//! Works on a task: sends its updates at equal intervals, then its result.

use std::sync::Arc;

use rand::SeedableRng;
use tokio::sync::mpsc;
use zoweave_protocol::{TaskId, TaskState};

use super::{Application, InterruptedTask, OpenTask, Operation, Outgoing, TaskSide};
use crate::history::{Handler, convert_to_time};
use crate::plan::random::PlanRng;
use crate::plan::{MessageNumber, draw_size};

impl Application {
    pub(super) fn start_worker(self: &Arc<Self>, id: TaskId, request: &Handler) {
        let side = TaskSide { id, is_requester: false };
        let task =
            OpenTask { number: request.message, agent: request.recipient, is_known_to_node: true };
        self.tracker.lock().unwrap().open_task(side, task);
        self.context.spawn_until_stopped(self.clone().work_on_task(side, request.clone(), None));
    }

    pub(super) fn resume_workers(self: &Arc<Self>) {
        let tasks = std::mem::take(&mut self.tracker.lock().unwrap().interrupted_tasks);
        for InterruptedTask { id, request, submitted } in tasks {
            let side = TaskSide { id, is_requester: false };
            self.context.spawn_until_stopped(self.clone().work_on_task(
                side,
                request,
                Some(submitted),
            ));
        }
    }

    /// `submitted` is present if an earlier lab process began the work.
    async fn work_on_task(
        self: Arc<Self>,
        side: TaskSide,
        request: Handler,
        submitted: Option<Vec<MessageNumber>>,
    ) {
        // Otherwise a power loss could erase the record of a request whose updates have left.
        self.context.sync_history_if_resumable().await;
        let start = self.context.recorder.now();
        let scenario = &self.context.plan.scenario;
        let Some(traffic) = self.get_traffic(request.message) else { return };
        let mut rng = PlanRng::seed_from_u64(scenario.seed ^ request.message.0);
        let (completion, mut completions) = mpsc::channel(1);
        let mut completion = Some(completion);
        let last_step = u64::from(traffic.task_updates) + 1;
        for step in 1..=last_step {
            let elapsed = traffic.task_duration.mul_f64(step as f64 / last_step as f64);
            let scheduled = request.time + convert_to_time(elapsed);
            self.context.recorder.sleep_until(scheduled).await;
            if step == last_step {
                // Concurrent calls can overtake each other, and no update may follow the result.
                completion = None;
                completions.recv().await;
            }
            if !self.tracker.lock().unwrap().open_tasks.contains_key(&side) {
                return;
            }
            let state = if step == last_step { TaskState::Completed } else { TaskState::Working };
            let number = MessageNumber(request.message.0 + step);
            let mut update = Outgoing::new(
                number,
                scheduled,
                [request.recipient, request.sender],
                draw_size(traffic.size, &mut rng),
                Operation::UpdateTask { task: side.id, state, _completion: completion.clone() },
            );
            match &submitted {
                Some(submitted) if submitted.contains(&number) => continue,
                // The earlier lab process may have sent it, and lost the record.
                Some(_) if scheduled < start => update.called = Some(scheduled),
                _ => {}
            }
            self.send_message(update);
        }
    }
}
