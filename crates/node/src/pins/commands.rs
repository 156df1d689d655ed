//! The local API's view of pins: key states, logs and evidence.

use std::ops::Bound;

use zoweave_client::types::{
    Address, ApiError, ErrorCode, EvidenceExport, EvidenceInfo, IdentityInfo, IdentityStatus,
    KeyLogExport, ListQuery, Page,
};
use zoweave_protocol::AgentId;
use zoweave_protocol::key_log::export_cesr;
use zoweave_protocol::wire::lookup::AnswerStatus;
use zoweave_runtime::RequestId;

use super::resolver::{LookupKind, LookupResult, list_hubs_with_missing_receipts};
use super::{Pins, table};
use crate::command::PinsCommand;
use crate::contacts::resolve_address;
use crate::identity::Identity;
use crate::{Context, Reply};

/// What a command returns after its lookup.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Report {
    Identity,
    Log,
}

impl Pins {
    pub(crate) fn handle_command(
        &mut self,
        context: &mut Context,
        identity: &Identity,
        request: RequestId,
        command: PinsCommand,
    ) {
        let (address, report) = match command {
            PinsCommand::Resolve { address } => (address, Report::Identity),
            PinsCommand::ExportLog { address } => (address, Report::Log),
            PinsCommand::ListEvidence(query) => {
                return context.io.reply(request, list_evidence(context, &query).into());
            }
            PinsCommand::ExportEvidence { address } => {
                let reply = export_evidence(context, identity, &address).into();
                return context.io.reply(request, reply);
            }
        };
        let (agent, hub_hint) = match resolve_address(context, identity, &address) {
            Ok(destination) => destination,
            Err(error) => return context.io.reply(request, error.into()),
        };
        let home = self.get_peer(context, agent).map(|peer| peer.home).or(hub_hint);
        if self.is_duplicitous(agent) {
            let result = LookupResult::Status(AnswerStatus::LogOnly);
            let reply = self.build_report(context, agent, report, result);
            context.io.reply(request, reply);
        } else if let Some(home) = home {
            self.start_lookup(context, (agent, LookupKind::Report(request, report)), home);
        } else {
            let message = format!("this node has never met {agent}; use IDENTIFIER@hub");
            context.io.reply(request, ApiError::invalid_request(message).into());
        }
    }

    pub(super) fn build_report(
        &mut self,
        context: &Context,
        agent: AgentId,
        report: Report,
        result: LookupResult,
    ) -> Reply {
        let info = self.describe_identity(context, agent, result);
        match report {
            Report::Identity => info.map(Box::new).into(),
            Report::Log => info.and_then(|info| export_log(context, &info)).into(),
        }
    }

    fn describe_identity(
        &mut self,
        context: &Context,
        agent: AgentId,
        result: LookupResult,
    ) -> Result<IdentityInfo, ApiError> {
        let is_duplicitous = self.is_duplicitous(agent);
        let state = self.table.get_pin(&context.io.store, agent).map(|pin| &pin.state);
        let build_error = |code, cause: &str| {
            Err(ApiError::new(code, format!("cannot resolve {agent}: {cause}")))
        };
        let (status, notice) = match result {
            _ if is_duplicitous => (IdentityStatus::Duplicitous, None),
            _ if state.is_some_and(|state| state.is_retired()) => (IdentityStatus::Retired, None),
            LookupResult::Noticed(notice) => (IdentityStatus::Verified, Some(notice)),
            LookupResult::Status(AnswerStatus::Withheld) => (IdentityStatus::Withheld, None),
            LookupResult::Status(AnswerStatus::Unverifiable) => {
                (IdentityStatus::Unverifiable, None)
            }
            LookupResult::Status(AnswerStatus::Unknown) => (IdentityStatus::Unknown, None),
            LookupResult::Status(AnswerStatus::RateLimited) => {
                return build_error(ErrorCode::Backpressure, "a hub's lookup limit is reached");
            }
            LookupResult::Status(AnswerStatus::Unreachable) => {
                return build_error(ErrorCode::Unavailable, "its home hub is unreachable");
            }
            LookupResult::TimedOut => {
                return build_error(ErrorCode::Timeout, "this node's hub did not answer");
            }
            LookupResult::InvalidNotice(error) => {
                return build_error(ErrorCode::Unavailable, &error.to_string());
            }
            LookupResult::InvalidAnswer | LookupResult::Status(_) => {
                return build_error(ErrorCode::Unavailable, "its home hub's answer is invalid");
            }
        };
        Ok(crate::describe_identity(agent, status, state, notice.as_ref(), context.federation))
    }
}

fn export_log(context: &Context, info: &IdentityInfo) -> Result<KeyLogExport, ApiError> {
    let IdentityInfo { id, status, .. } = *info;
    if status == IdentityStatus::Duplicitous {
        let message = format!("{id} has two conflicting logs; export its evidence instead");
        return Err(ApiError::new(ErrorCode::InvalidState, message));
    }
    if info.key_state.is_none() {
        let message = format!("the hub returned no log for {id}, whose status is {status}");
        return Err(ApiError::new(ErrorCode::NotFound, message));
    }
    let events = table::read_log(&context.io.store, id);
    if let Some(&hub) = list_hubs_with_missing_receipts(context, &events).first() {
        let message = format!(
            "the log of {id} lacks KERI receipts of hub {}, and would not verify; export it when that hub has witnessed its events and is reachable",
            context.federation.format_hub_name(hub)
        );
        return Err(ApiError::new(ErrorCode::Unavailable, message));
    }
    Ok(KeyLogExport { id, cesr: export_cesr(&events) })
}

fn list_evidence(context: &Context, query: &ListQuery) -> Result<Page<EvidenceInfo>, ApiError> {
    let start = query.parse_after()?.map_or(Bound::Unbounded, Bound::Excluded);
    let forks = table::list_forks(&context.io.store, start, query.limit);
    let items = forks.into_iter().map(|(id, sequence_number)| EvidenceInfo { id, sequence_number });
    Ok(query.collect_page(items, |item| item.id.to_string()))
}

fn export_evidence(
    context: &Context,
    identity: &Identity,
    address: &Address,
) -> Result<EvidenceExport, ApiError> {
    let (id, _) = resolve_address(context, identity, address)?;
    let evidence = table::get_evidence(&context.io.store, id).ok_or_else(|| {
        ApiError::new(ErrorCode::NotFound, format!("this node holds no evidence against {id}"))
    })?;
    Ok(EvidenceExport { id, cesr: evidence.to_cesr() })
}
