//! The input of a task whose Rust handler detaches it.

use serde_json::json;
use zoweave_client::ConsumerOptions;
use zoweave_client::types::{OpenTaskRequest, Payload, TaskState, UpdateTaskRequest};

use crate::support::{TestFederation, run_with_timeout};

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "bug 11.1: the skipped answer is delivered")]
async fn detaching_handler_acknowledges_no_skipped_answer() {
    let (_federation, alice, bob) = TestFederation::start_with_agents(2).await;
    let request = OpenTaskRequest::new(bob.address().clone(), "job");
    let id = run_with_timeout(alice.submit_task(request)).await.unwrap().task.id;
    let create_update =
        |state, text: &str| UpdateTaskRequest { state, payload: text.into(), ..Default::default() };

    // The first attempt asks a question and stops polling.
    let poll = json!({"consumer": "first", "wait_ms": 30_000, "lease_ms": 3000, "redeliver": true});
    let response = bob.client().poll_inbox(&serde_json::from_value(poll).unwrap()).await.unwrap();
    assert_eq!(response.messages.len(), 1);
    let question = create_update(Some(TaskState::InputRequired), "first question");
    let question_id = bob.submit_task_update(id, question).await.unwrap().message.id;
    let task = alice.resume_task(id).await.unwrap();
    run_with_timeout(task.receive_update()).await.unwrap();

    let options = ConsumerOptions { redeliver: true, ..ConsumerOptions::default() };
    let server = bob.build_server().with_options(options).on_task(|_, task| async move {
        task.send_update(Some(TaskState::InputRequired), "second question".into()).await?;
        task.receive_update().await?;
        task.detach();
        Ok(Payload::default())
    });
    let _server = server.start();
    let second_question = run_with_timeout(task.receive_update()).await.unwrap().unwrap();
    let mut answer_ids = Vec::new();
    for reply_to in [question_id, second_question.id] {
        let answer =
            UpdateTaskRequest { reply_to: Some(reply_to), ..create_update(None, "answer") };
        answer_ids.push(alice.submit_task_update(id, answer).await.unwrap().message.id);
    }

    let outcome = run_with_timeout(alice.wait_for_outcome(answer_ids[0])).await;
    assert!(outcome.is_err(), "bug 11.1: the skipped answer is delivered");
}
