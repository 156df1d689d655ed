//! The input of a task whose Rust handler detaches it.

use serde_json::json;
use zoweave_client::ConsumerOptions;
use zoweave_client::types::{
    FailureReason, OpenTaskRequest, Payload, TaskState, UpdateTaskRequest,
};

use crate::support::{TestFederation, run_with_timeout};

#[tokio::test(flavor = "multi_thread")]
async fn detaching_handler_acknowledges_no_skipped_answer() {
    assert_stale_answer_fails(Reader::Handler).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn detached_handle_acknowledges_no_skipped_answer() {
    assert_stale_answer_fails(Reader::DetachedHandle).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn unread_handle_acknowledges_no_stale_answer() {
    assert_stale_answer_fails(Reader::Nobody).await;
}

/// What reads the input of the second attempt.
#[derive(Clone, Copy, PartialEq)]
enum Reader {
    Handler,
    DetachedHandle,
    Nobody,
}

async fn assert_stale_answer_fails(reader: Reader) {
    let reads_in_handler = reader == Reader::Handler;
    let (_federation, alice, bob) = TestFederation::start_with_agents(2).await;
    let request = OpenTaskRequest::new(bob.address().clone(), "job");
    let opened = run_with_timeout(alice.submit_task(request)).await.unwrap();
    let id = opened.task.id;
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
    let (handle_sender, mut handles) = tokio::sync::mpsc::unbounded_channel();
    let server = bob.build_server().with_options(options).on_task(move |_, task| {
        let handle_sender = handle_sender.clone();
        async move {
            task.send_update(Some(TaskState::InputRequired), "second question".into()).await?;
            if reads_in_handler {
                task.receive_update().await?;
            }
            task.detach();
            assert!(handle_sender.send(task).is_ok());
            Ok(Payload::default())
        }
    });
    let _server = server.start();
    let second_question = run_with_timeout(task.receive_update()).await.unwrap().unwrap();
    if !reads_in_handler {
        // The request is acknowledged when its handler has returned.
        run_with_timeout(alice.wait_for_outcome(opened.message.id)).await.unwrap();
    }
    let mut answer_ids = Vec::new();
    for reply_to in [question_id, second_question.id] {
        let answer =
            UpdateTaskRequest { reply_to: Some(reply_to), ..create_update(None, "answer") };
        answer_ids.push(alice.submit_task_update(id, answer).await.unwrap().message.id);
    }

    let handle = run_with_timeout(handles.recv()).await.unwrap();
    if reader == Reader::Nobody {
        // It follows both answers in their stream, so they have arrived once it is delivered.
        let request = OpenTaskRequest::new(bob.address().clone(), "later request");
        let later = alice.submit_task(request).await.unwrap();
        run_with_timeout(alice.wait_for_outcome(later.message.id)).await.unwrap();
        handle.send_update(Some(TaskState::Completed), "result".into()).await.unwrap();
        run_with_timeout(task.wait_for_result()).await.unwrap();
        for id in answer_ids {
            let outcome = run_with_timeout(alice.wait_for_outcome(id)).await;
            assert!(
                matches!(&outcome, Err(zoweave_client::Error::Failed(failure)) if !failure.may_have_been_processed),
                "the unread answer ended as {outcome:?}"
            );
        }
        return;
    }
    if !reads_in_handler {
        let answer = run_with_timeout(handle.receive_update()).await.unwrap().unwrap();
        assert_eq!(answer.id, answer_ids[1]);
    }
    let outcome = run_with_timeout(alice.wait_for_outcome(answer_ids[0])).await;
    assert!(
        matches!(&outcome, Err(zoweave_client::Error::Failed(failure)) if failure.reason == FailureReason::Skipped),
        "the skipped answer ended as {outcome:?}"
    );
    run_with_timeout(alice.wait_for_outcome(answer_ids[1])).await.unwrap();

    // The failure has ended the task at neither node.
    handle.send_update(Some(TaskState::Completed), "result".into()).await.unwrap();
    run_with_timeout(task.wait_for_result()).await.unwrap();
}
