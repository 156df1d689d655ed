//! The local API's uploads, downloads and queries.

use std::ops::Bound;

use bytes::Bytes;
use zoweave_client::types::{ApiError, ErrorCode, FileStatus, ListQuery, Page};
use zoweave_protocol::collections::HashMap;
use zoweave_protocol::{AgentId, FailureReason, FileDigest, Name};
use zoweave_runtime::RequestId;
use zoweave_runtime::machine::WorkerTask;
use zoweave_runtime::scheduling::Cost;
use zoweave_runtime::store::StoreError;

use super::admission::Refusal;
use super::assembly::build_initial_state;
use super::retention::UPLOAD_RETENTION;
use super::tables::{BodyKey, FileKey, FileState, PARTS, StoredPart};
use super::{Entry, build_range};
use crate::command::{FileAddress, FilesCommand};
use crate::messaging::outbox::OutboxKey;
use crate::messaging::services::Services;

#[derive(Default)]
pub(super) struct FileCommands {
    /// By file, the writes that are not yet stored, each with its part's index.
    writes: HashMap<FileKey, Vec<(RequestId, u64)>>,
    reads: HashMap<RequestId, Read>,
}

struct Read {
    key: FileKey,
    file_id: u64,
    task: WorkerTask<Result<StoredPart, StoreError>>,
}

impl FileCommands {
    pub fn handle_command(
        &mut self,
        services: &mut Services,
        request: RequestId,
        command: FilesCommand,
    ) {
        let result = match command {
            FilesCommand::StartUpload { file, size_bytes } => {
                start_upload(services, request, &file, size_bytes)
            }
            FilesCommand::WritePart { file, size_bytes, index, bytes } => {
                build_upload_key(services, &file, size_bytes)
                    .and_then(|key| self.write_part(services, request, key, index, bytes))
            }
            FilesCommand::ReadPart { file, index, is_whole } => {
                self.read_part(services, request, &file, index, is_whole)
            }
            FilesCommand::StartDownload(file) => get_file(services, &file).and_then(|status| {
                let status = Some(status).filter(|status| status.is_complete);
                let status = status.ok_or_else(|| build_not_found(&file))?;
                services.context.io.reply_early(request, status.into());
                Ok(())
            }),
            FilesCommand::Get(file) => get_file(services, &file)
                .map(|status| services.context.io.reply(request, status.into())),
            FilesCommand::Delete(file) => delete_file(services, &file)
                .map(|status| services.context.io.reply(request, status.into())),
            FilesCommand::List(query) => list_files(services, &query)
                .map(|page| services.context.io.reply(request, page.into())),
        };
        if let Err(error) = result {
            services.context.io.reply(request, error.into());
        }
    }

    pub fn cancel_command(&mut self, request: RequestId) {
        self.reads.swap_remove(&request);
        self.writes.retain(|_, writes| {
            writes.retain(|(write, _)| *write != request);
            !writes.is_empty()
        });
    }

    /// Answers the writes that a change of the file's row has decided.
    pub fn answer_writes(&mut self, services: &mut Services, key: FileKey) {
        let Some(mut writes) = self.writes.swap_remove(&key) else { return };
        let result = get_upload(services, key)
            .map(|entry| (entry.row.stored_part_count, describe_file(services, key, entry)));
        let is_decided = |(_, index): &mut (RequestId, u64)| {
            !result.as_ref().is_ok_and(|(stored_part_count, _)| *index >= *stored_part_count)
        };
        for (request, _) in writes.extract_if(.., is_decided) {
            services.context.io.reply(request, result.clone().map(|(_, status)| status).into());
        }
        if !writes.is_empty() {
            self.writes.insert(key, writes);
        }
    }

    /// Returns the sent messages whose file has turned out to be damaged.
    pub fn finish_reads(&mut self, services: &mut Services) -> Vec<OutboxKey> {
        let Services { files, context, .. } = services;
        let mut damaged_messages = Vec::new();
        self.reads.retain(|request, Read { key, file_id, task }| {
            let Some(result) = task.take_result() else { return true };
            let result = result.map(|StoredPart(bytes)| bytes).map_err(|error| {
                if matches!(error, StoreError::Corrupt { .. })
                    && files.entries.get(key).is_some_and(|entry| entry.row.id == *file_id)
                {
                    damaged_messages.extend(files.fail_damaged_file(context, *key));
                }
                let message = format!("the node cannot read the file {}: {error}", key.sha256);
                ApiError::new(ErrorCode::Internal, message)
            });
            // The digest determines the content, so no crash can make this answer wrong.
            context.io.reply_early(*request, result.into());
            false
        });
        damaged_messages
    }

    fn write_part(
        &mut self,
        services: &mut Services,
        request: RequestId,
        key: FileKey,
        index: u64,
        bytes: Bytes,
    ) -> Result<(), ApiError> {
        let stored_part_count = get_upload(services, key)?.row.stored_part_count;
        if index >= stored_part_count {
            if services.store().is_disk_nearly_full() {
                return Err(ApiError::new(ErrorCode::Backpressure, "the node's disk is full"));
            }
            if !services.files.add_part(key, index, bytes) {
                let message =
                    format!("part {index} does not follow the {stored_part_count} stored parts");
                return Err(ApiError::new(ErrorCode::InvalidState, message));
            }
        }
        services.files.retain_file(services.context, key, UPLOAD_RETENTION);
        self.writes.entry(key).or_default().push((request, index));
        self.answer_writes(services, key);
        Ok(())
    }

    fn read_part(
        &mut self,
        services: &mut Services,
        request: RequestId,
        file: &FileAddress,
        index: u64,
        is_whole: bool,
    ) -> Result<(), ApiError> {
        let copy =
            services.files.find_complete_copy(services.find_agent(&file.agent)?, file.sha256);
        let (key, file_id) =
            copy.map(|(key, entry)| (key, entry.row.id)).ok_or_else(|| build_not_found(file))?;
        let part = services.store().get_deferred(&PARTS, &(file_id, index));
        let part = part.ok_or_else(|| build_not_found(file))?;
        let cost = Cost::of_bytes(part.byte_count());
        let task = services.context.io.workers.start_computation(cost, move || part.load());
        self.reads.insert(request, Read { key, file_id, task });
        services.files.retain_after_read(services.context, key, is_whole.then_some(index));
        Ok(())
    }
}

fn build_upload_key(
    services: &Services,
    file: &FileAddress,
    size_bytes: u64,
) -> Result<FileKey, ApiError> {
    let agent = services.find_agent(&file.agent)?;
    Ok(FileKey { agent, sha256: file.sha256, size_bytes, origin: agent })
}

fn start_upload(
    services: &mut Services,
    request: RequestId,
    file: &FileAddress,
    size_bytes: u64,
) -> Result<(), ApiError> {
    let mut key = build_upload_key(services, file, size_bytes)?;
    let copy = services.files.find_complete_copy(key.agent, key.sha256).map(|(copy, _)| copy);
    key = copy.filter(|copy| copy.size_bytes == size_bytes).unwrap_or(key);
    let is_new = get_upload(services, key).is_err();
    let Services { files, context, .. } = services;
    if is_new {
        files.admission.check_file(context, key, None).map_err(|refusal| match refusal {
            Refusal::Permanent(message) => ApiError::new(ErrorCode::TooLarge, message),
            Refusal::Temporary(message) => ApiError::new(ErrorCode::Backpressure, message),
        })?;
        files.create_file(context, key, None);
        files.update_row(&mut context.io.store, key, |row| row.state = build_initial_state());
    }
    files.retain_file(context, key, UPLOAD_RETENTION);
    let status = describe_file(services, key, &services.files.entries[&key]);
    match is_new {
        // It says that nothing is stored, which stays true after a crash.
        true => services.context.io.reply_early(request, status.into()),
        false => services.context.io.reply(request, status.into()),
    }
    Ok(())
}

fn get_upload<'a>(services: &'a Services, key: FileKey) -> Result<&'a Entry, ApiError> {
    let sha256 = key.sha256;
    match services.files.entries.get(&key).map(|entry| (entry, &entry.row.state)) {
        Some((entry, FileState::Partial { .. } | FileState::Complete)) => Ok(entry),
        Some((_, FileState::Failed(FailureReason::PayloadDamaged))) => Err(ApiError::new(
            ErrorCode::InvalidRequest,
            format!(
                "the content does not have the sha256 {sha256}; the file may have changed during the upload"
            ),
        )),
        _ => Err(ApiError::new(
            ErrorCode::InvalidState,
            format!("the upload of {sha256} was deleted; repeat it from offset 0"),
        )),
    }
}

/// Describes the copy that has the most parts.
fn get_file(services: &Services, file: &FileAddress) -> Result<FileStatus, ApiError> {
    let agent = services.find_agent(&file.agent)?;
    let copies = services.files.iter_copies(agent, file.sha256);
    let copy = (services.files.find_complete_copy(agent, file.sha256))
        .or_else(|| copies.max_by_key(|(_, entry)| entry.row.stored_part_count));
    let (key, entry) = copy.ok_or_else(|| build_not_found(file))?;
    Ok(describe_file(services, key, entry))
}

fn delete_file(services: &mut Services, file: &FileAddress) -> Result<FileStatus, ApiError> {
    let status = get_file(services, file)?;
    let copies = services.files.iter_copies(services.find_agent(&file.agent)?, file.sha256);
    let unused_copies = copies.filter(|(_, entry)| entry.bodies.is_empty());
    let keys: Vec<_> = unused_copies.map(|(key, _)| key).collect();
    if keys.is_empty() {
        let message = format!("a message or a dead letter has the file {}", file.sha256);
        return Err(ApiError::new(ErrorCode::InvalidState, message));
    }
    keys.into_iter().for_each(|key| services.files.delete_file(services.context, key));
    Ok(status)
}

/// The cursor is `NAME/SHA256/SIZE/ORIGIN`.
fn list_files(services: &Services, query: &ListQuery) -> Result<Page<FileStatus>, ApiError> {
    let agent = query.agent.as_ref().map(|name| services.find_agent(name)).transpose()?;
    let agents = agent.unwrap_or(AgentId::MIN)..=agent.unwrap_or(AgentId::MAX);
    let range = build_range(agents, FileDigest::MIN..=FileDigest::MAX);
    let parse_key = |text: &str| {
        let [name, sha256, size_bytes, origin] = *text.splitn(4, '/').collect::<Vec<_>>() else {
            return None;
        };
        Some(FileKey {
            agent: services.identity.find_agent(name)?,
            sha256: sha256.parse().ok()?,
            size_bytes: size_bytes.parse().ok()?,
            origin: origin.parse().ok()?,
        })
        .filter(|key| range.contains(key))
    };
    let start = match query.after.as_deref().map(parse_key) {
        None => Bound::Included(*range.start()),
        Some(key) => Bound::Excluded(key.ok_or_else(ApiError::invalid_after)?),
    };
    let entries = services.files.entries.range((start, Bound::Included(*range.end())));
    let entries = entries.filter(|(key, _)| services.identity.get_agent(key.agent).is_some());
    let page = query.collect_page(entries, |(key, _)| {
        let FileKey { agent, sha256, size_bytes, origin } = **key;
        format!("{}/{sha256}/{size_bytes}/{origin}", get_agent_name(services, agent))
    });
    let items = page.items.into_iter().map(|(key, entry)| describe_file(services, *key, entry));
    Ok(Page { items: items.collect(), next: page.next })
}

fn describe_file(services: &Services, key: FileKey, entry: &Entry) -> FileStatus {
    let sent_bodies =
        entry.bodies.iter().filter(|(_, body)| matches!(body, BodyKey::Outbox { .. }));
    let get_sent_bytes = |(recipient, _): &(AgentId, _)| match key.count_parts() {
        1 => key.size_bytes,
        _ => entry.sent_bytes.get(recipient).copied().unwrap_or(0),
    };
    FileStatus {
        agent: get_agent_name(services, key.agent),
        sha256: key.sha256,
        size_bytes: key.size_bytes,
        stored_bytes: key.compute_offset(entry.row.stored_part_count),
        is_complete: entry.row.state == FileState::Complete,
        sender: entry.row.hub.map(|_| key.origin),
        sent_bytes: sent_bodies.map(get_sent_bytes).min(),
    }
}

fn get_agent_name(services: &Services, agent: AgentId) -> Name {
    services.get_agent_name(agent).expect("the caller has just found the agent")
}

fn build_not_found(FileAddress { agent, sha256 }: &FileAddress) -> ApiError {
    let message = format!("agent {agent} has no complete file with sha256 {sha256}");
    ApiError::new(ErrorCode::NotFound, message)
}
