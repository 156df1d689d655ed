//! The few fields of JSON-RPC requests and responses that the gateway reads, in A2A 1.0 and 0.3.

use std::collections::BTreeMap;

use a2a::{A2AError, error_code, methods};
use serde_json::value::RawValue;
use serde_json::{Value, json};
use zoweave_types::json::parse_untrusted_json;

use super::webhook::may_configure_webhook;

/// Task and context ids are kept in memory, so a task with a longer one is not tracked.
const MAX_ID_BYTES: usize = 512;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Version {
    V0_3,
    #[default]
    V1_0,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Operation {
    SendMessage,
    StreamMessage,
    GetTask,
    ListTasks,
    CancelTask,
    SubscribeToTask,
    GetExtendedCard,
    /// Any call that reads or sets a webhook, including a message that brings one.
    ConfigurePush,
    #[default]
    Other,
}

/// A JSON-RPC request. The default value stands for one that could not be parsed.
#[derive(Debug, Clone, Default)]
pub(super) struct Call {
    pub id: Value,
    pub operation: Operation,
    pub version: Version,
    pub task_id: Option<String>,
    pub context_id: Option<String>,
    pub message_id: Option<String>,
    tenant: Option<String>,
}

/// What a response or a stream event says about an A2A task.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) struct TaskSnapshot {
    pub id: String,
    pub context_id: Option<String>,
    pub phase: Phase,
}

/// The classes of A2A task states that the gateway distinguishes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Phase {
    Running,
    /// The task waits for a message.
    Interrupted,
    /// By a client, or by the gateway after a failure.
    Canceled,
    /// Any other terminal state.
    Finished,
}

/// One level of a JSON object. Its values stay text, so a response is read whatever the depth,
/// numbers and escapes of its other members. Any other JSON value is an empty object.
#[derive(Default)]
struct RawObject<'a>(BTreeMap<String, &'a RawValue>);

impl<'a> RawObject<'a> {
    fn parse(json: &'a str) -> Self {
        Self(serde_json::from_str(json).unwrap_or_default())
    }

    fn get_json(&self, name: &str) -> Option<&'a str> {
        Some(self.0.get(name).or_else(|| self.0.get(&convert_to_proto_name(name)))?.get())
    }

    fn get_object(&self, name: &str) -> Option<Self> {
        Some(Self::parse(self.get_json(name)?))
    }

    fn get_string(&self, name: &str) -> Option<String> {
        serde_json::from_str(self.get_json(name)?).ok()
    }

    fn get_id(&self, name: &str) -> Option<String> {
        read_id(&self.get_string(name)?.into())
    }
}

impl Operation {
    pub fn sends_message(self) -> bool {
        matches!(self, Self::SendMessage | Self::StreamMessage)
    }

    pub fn is_streaming(self) -> bool {
        matches!(self, Self::StreamMessage | Self::SubscribeToTask)
    }

    fn from_method(method: &str) -> Self {
        match method {
            methods::SEND_MESSAGE | "message/send" => Self::SendMessage,
            methods::SEND_STREAMING_MESSAGE | "message/stream" => Self::StreamMessage,
            methods::GET_TASK | "tasks/get" => Self::GetTask,
            methods::LIST_TASKS => Self::ListTasks,
            methods::CANCEL_TASK | "tasks/cancel" => Self::CancelTask,
            methods::SUBSCRIBE_TO_TASK | "tasks/resubscribe" => Self::SubscribeToTask,
            methods::GET_EXTENDED_AGENT_CARD | "agent/getAuthenticatedExtendedCard" => {
                Self::GetExtendedCard
            }
            _ => Self::Other,
        }
    }
}

impl Call {
    pub fn parse(body: &str) -> Result<Self, A2AError> {
        let request: Value = parse_untrusted_json(body).map_err(|error| {
            A2AError::new(error_code::PARSE_ERROR, format!("invalid JSON: {error}"))
        })?;
        if !request.is_object() {
            return Err(A2AError::new(error_code::INVALID_REQUEST, "the request is not an object"));
        }
        let (method, params) = (request["method"].as_str().unwrap_or(""), &request["params"]);
        let operation = if may_configure_webhook(body) {
            Operation::ConfigurePush
        } else {
            Operation::from_method(method)
        };
        let message = &params["message"];
        let read_message_field = |name| {
            read_id(&message[name]).or_else(|| read_id(&message[convert_to_proto_name(name)]))
        };
        let task_id = if operation.sends_message() {
            read_message_field("taskId")
        } else {
            read_id(&params["id"])
        };
        Ok(Self {
            id: request["id"].clone(),
            operation,
            version: if method.contains('/') { Version::V0_3 } else { Version::V1_0 },
            task_id,
            context_id: read_message_field("contextId"),
            message_id: read_message_field("messageId"),
            tenant: read_id(&params["tenant"]),
        })
    }

    pub fn format_result(&self, result: Value) -> String {
        json!({ "jsonrpc": "2.0", "id": self.id, "result": result }).to_string()
    }

    pub fn format_error(&self, error: &A2AError) -> String {
        json!({ "jsonrpc": "2.0", "id": self.id, "error": error.to_jsonrpc_error() }).to_string()
    }

    /// Returns a request that cancels `task_id`, in the version and for the tenant of this call.
    pub fn format_cancellation(&self, task_id: &str) -> String {
        self.format_task_request(&json!(1), ["tasks/cancel", methods::CANCEL_TASK], task_id)
    }

    /// Returns a request that reads `task_id`, with the id, version and tenant of this call.
    pub fn format_lookup(&self, task_id: &str) -> String {
        self.format_task_request(&self.id, ["tasks/get", methods::GET_TASK], task_id)
    }

    fn format_task_request(&self, id: &Value, methods: [&str; 2], task_id: &str) -> String {
        let method = match self.version {
            Version::V0_3 => methods[0],
            Version::V1_0 => methods[1],
        };
        let mut params = json!({ "id": task_id });
        if let Some(tenant) = &self.tenant {
            params["tenant"] = tenant.as_str().into();
        }
        json!({ "jsonrpc": "2.0", "id": id, "method": method, "params": params }).to_string()
    }
}

impl TaskSnapshot {
    /// Returns `None` unless the JSON-RPC `response` holds a task or a status update.
    pub fn from_response(response: &str) -> Option<Self> {
        let result = RawObject::parse(response).get_object("result")?;
        // Version 1.0 wraps the results of messages and streams in a field that names their type.
        let wrapped_task = result.get_object("task").or_else(|| result.get_object("statusUpdate"));
        Self::from_object(&wrapped_task.unwrap_or(result))
    }

    /// Returns the tasks in the JSON-RPC `response` to `ListTasks`, each with its byte range.
    pub fn from_list_response(response: &str) -> Vec<(Self, std::ops::Range<usize>)> {
        let result = RawObject::parse(response).get_object("result").unwrap_or_default();
        let items: Option<Vec<&RawValue>> =
            result.0.get("tasks").and_then(|tasks| serde_json::from_str(tasks.get()).ok());
        let read_item = |item: &RawValue| {
            let start = item.get().as_ptr().addr() - response.as_ptr().addr();
            let task = Self::from_object(&RawObject::parse(item.get()))?;
            Some((task, start..start + item.get().len()))
        };
        items.into_iter().flatten().filter_map(read_item).collect()
    }

    pub fn is_terminal(&self) -> bool {
        matches!(self.phase, Phase::Canceled | Phase::Finished)
    }

    fn from_object(task: &RawObject) -> Option<Self> {
        let state = task.get_object("status")?.get_string("state")?;
        let state = state.trim_start_matches("TASK_STATE_").to_ascii_lowercase().replace('_', "-");
        Some(Self {
            id: task.get_id("taskId").or_else(|| task.get_id("id"))?,
            context_id: task.get_id("contextId"),
            phase: match state.as_str() {
                "input-required" | "auth-required" => Phase::Interrupted,
                "canceled" => Phase::Canceled,
                "completed" | "failed" | "rejected" => Phase::Finished,
                _ => Phase::Running,
            },
        })
    }
}

/// Returns the snake case of `json_name`. A ProtoJSON parser must accept a field under both names.
fn convert_to_proto_name(json_name: &str) -> String {
    let mut name = String::new();
    for character in json_name.chars() {
        name.extend(character.is_ascii_uppercase().then_some('_'));
        name.push(character.to_ascii_lowercase());
    }
    name
}

fn read_id(value: &Value) -> Option<String> {
    value.as_str().filter(|id| (1..=MAX_ID_BYTES).contains(&id.len())).map(str::to_owned)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn task_state_is_read_whatever_the_other_members_are() {
        for metadata in [r#""\ud83d""#, "1e999", &("[".repeat(200) + &"]".repeat(200))] {
            let task =
                format!(r#"{{"id":"t","status":{{"state":"working"}},"metadata":{metadata}}}"#);
            let snapshot = TaskSnapshot::from_response(&format!(r#"{{"result":{task}}}"#));
            assert_eq!(snapshot.map(|task| task.phase), Some(Phase::Running), "{metadata}");
        }
    }

    #[test]
    fn fields_are_read_under_both_protojson_names() {
        for [task, context, message, update] in [
            ["taskId", "contextId", "messageId", "statusUpdate"],
            ["task_id", "context_id", "message_id", "status_update"],
        ] {
            let object =
                json!({ task: "t", context: "c", message: "m", "status": { "state": "working" } });
            let request = json!({ "method": "SendMessage", "params": { "message": object } });
            let call = Call::parse(&request.to_string()).unwrap();
            let snapshot =
                TaskSnapshot::from_response(&call.format_result(json!({ update: object })));
            let ids = [call.task_id, call.context_id, call.message_id];
            assert_eq!(ids, ["t", "c", "m"].map(|id| Some(id.to_owned())));
            let ids = snapshot.map(|snapshot| (snapshot.id, snapshot.context_id));
            assert_eq!(ids, Some(("t".to_owned(), Some("c".to_owned()))));
        }
    }

    #[test]
    fn task_state_is_read_in_both_versions() {
        let status = |state| json!({ "state": state });
        for (result, expected) in [
            (json!({ "task": { "id": "t", "status": status("TASK_STATE_WORKING") } }), Some(false)),
            (
                json!({ "statusUpdate": { "taskId": "t", "status": status("TASK_STATE_FAILED") } }),
                Some(true),
            ),
            (json!({ "id": "t", "status": status("input-required") }), Some(false)),
            (json!({ "taskId": "t", "status": status("canceled") }), Some(true)),
            (json!({ "message": { "taskId": "t" } }), None),
            (json!([]), None),
        ] {
            let snapshot = TaskSnapshot::from_response(&Call::default().format_result(result));
            assert_eq!(snapshot.map(|task| task.is_terminal()), expected);
        }
    }
}
