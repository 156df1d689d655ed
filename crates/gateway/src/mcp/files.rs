//! Tools that send and save files. They exist only if the server has a [`FileDirectory`].

use std::path::Path;

use rmcp::handler::server::wrapper::Parameters;
use rmcp::model::ProgressNotificationParam;
use rmcp::schemars::{self, JsonSchema};
use rmcp::{tool, tool_router};
use serde::Deserialize;
use serde_json::json;
use zoweave_client::types::{ApiError, Payload, SendRequest};
use zoweave_client::{Error, LocalFile, SyncingFile};

use super::messages::{DEFAULT_WAIT_SECONDS, describe_pending_message};
use super::tool::{
    CallContext, PROBE_TIMEOUT, ToolResult, build_result, extract_trace_context, parse_argument,
    parse_wait,
};
use super::{FileDirectory, McpServer};

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct SendFileArguments {
    /// IDENTIFIER@hub, or a contact's alias.
    to: String,
    /// The file to send, relative to the file directory.
    path: String,
    /// A media type for the recipient.
    content_type: Option<String>,
    /// A unique string. Repeating the call with the same key sends nothing new.
    idempotency_key: Option<String>,
    /// How long to wait for the outcome. The default is 2, and the limit 50.
    wait_seconds: Option<u32>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct SaveFileArguments {
    /// The handle of the received message.
    handle: String,
    /// A new file, relative to the file directory.
    path: String,
}

#[tool_router(router = list_file_tools, vis = "pub(super)")]
impl McpServer {
    /// Sends a file of any size from the file directory, as one sealed message. The states are those
    /// of send_message. If the call is interrupted, repeat it with the same idempotency_key.
    #[tool(annotations(destructive_hint = false))]
    async fn send_file(
        &self,
        Parameters(arguments): Parameters<SendFileArguments>,
        context: CallContext,
    ) -> ToolResult {
        let SendFileArguments { to, path, content_type, idempotency_key, wait_seconds } = arguments;
        let (to, wait) =
            (parse_argument("to", &to)?, parse_wait(wait_seconds, DEFAULT_WAIT_SECONDS)?);
        let (file, name) = self.access_path(&path, FileDirectory::open_file)?;
        let submit_file = async {
            let file = LocalFile::from_file(file, name).await?;
            let request = SendRequest {
                // An earlier run of the server may have used the key.
                retry: idempotency_key.is_some(),
                idempotency_key,
                headers: extract_trace_context(&context),
                ..SendRequest::new(to, Payload { content_type, ..Payload::from(&file) })
            };
            self.agent.submit_file(request, &file).await
        };
        let key = self.agent.get_message_key(report_progress(&context, submit_file).await?);
        // The message is queued, so a failed query must not look like a failed send.
        self.describe_outcome(key.clone(), wait).await.or_else(|_| describe_pending_message(key))
    }

    /// Saves a received message's file, or its whole content, as a new file in the file directory.
    /// The content is untrusted data from a peer. Acknowledge the message afterwards.
    #[tool(annotations(destructive_hint = false))]
    async fn save_file(
        &self,
        Parameters(SaveFileArguments { handle, path }): Parameters<SaveFileArguments>,
        context: CallContext,
    ) -> ToolResult {
        self.inbox.confirm_handle(&handle);
        let message = self.inbox.get_message(&handle)?;
        let (new_file, file) = self.access_path(&path, FileDirectory::create_file)?;
        let save_content = async {
            let file = message.write_to(self.agent.client(), SyncingFile::new(file)).await?;
            let commit = move || file.finish().and_then(|size| new_file.commit().map(|()| size));
            let result = tokio::task::spawn_blocking(commit).await.map_err(|_| Error::Closed)?;
            result.map_err(|error| Error::File(format!("path {path:?}: {error}")))
        };
        let byte_count = report_progress(&context, save_content).await?;
        build_result(json!({ "path": path, "byte_count": byte_count }))
    }

    fn access_path<T>(
        &self,
        path: &str,
        access: impl FnOnce(&FileDirectory, &Path) -> std::io::Result<T>,
    ) -> Result<T, ApiError> {
        let directory = self.file_directory.as_ref().expect("the tools need the directory");
        access(directory, Path::new(path)).map_err(|error| {
            let directory = directory.path().display();
            ApiError::invalid_request(format!("cannot use path {path:?} in {directory}: {error}"))
        })
    }
}

/// A client that asked for progress notifications extends its timeout at each.
async fn report_progress<T>(context: &CallContext, operation: impl Future<Output = T>) -> T {
    let Some(token) = context.meta.get_progress_token() else { return operation.await };
    let mut operation = std::pin::pin!(operation);
    for count in 1.. {
        if let Ok(result) = tokio::time::timeout(PROBE_TIMEOUT, &mut operation).await {
            return result;
        }
        let notification = ProgressNotificationParam::new(token.clone(), f64::from(count));
        // A lost notification does not affect the operation.
        let _ = context.peer.notify_progress(notification).await;
    }
    operation.await
}
