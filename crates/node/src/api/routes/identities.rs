//! Any agent's verified key state, key log and evidence. All of it is public.

use utoipa_axum::routes;
use zoweave_client::types::*;

use super::Routes;
use crate::api::caller::Caller;
use crate::api::extract::{Path, Query};
use crate::api::response::JsonResult;
use crate::command::PinsCommand;

pub(super) fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(resolve_identity))
        .routes(routes!(export_log))
        .routes(routes!(list_evidence))
        .routes(routes!(export_evidence))
}

/// Asks an agent's hub for its key state, and verifies the answer.
#[utoipa::path(get, path = "/v1/identities/{address}", params(("address" = Address, Path)),
    responses((status = OK, body = IdentityInfo)))]
async fn resolve_identity(
    caller: Caller,
    Path(address): Path<Address>,
) -> JsonResult<Box<IdentityInfo>> {
    caller.forward_command(PinsCommand::Resolve { address }).await
}

/// Returns an agent's verified key log.
#[utoipa::path(get, path = "/v1/identities/{address}/log", params(("address" = Address, Path)),
    responses((status = OK, body = KeyLogExport)))]
async fn export_log(caller: Caller, Path(address): Path<Address>) -> JsonResult<KeyLogExport> {
    caller.forward_command(PinsCommand::ExportLog { address }).await
}

/// Lists the identifiers for which the node holds evidence of duplicity.
#[utoipa::path(get, path = "/v1/evidence", params(ListQuery),
    responses((status = OK, body = Page<EvidenceInfo>)))]
async fn list_evidence(
    caller: Caller,
    Query(query): Query<ListQuery>,
) -> JsonResult<Page<EvidenceInfo>> {
    caller.forward_command(PinsCommand::ListEvidence(caller.restrict_query(query)?)).await
}

/// Returns evidence in a form that anyone can verify offline.
#[utoipa::path(get, path = "/v1/evidence/{address}", params(("address" = Address, Path)),
    responses((status = OK, body = EvidenceExport)))]
async fn export_evidence(
    caller: Caller,
    Path(address): Path<Address>,
) -> JsonResult<EvidenceExport> {
    caller.forward_command(PinsCommand::ExportEvidence { address }).await
}
