//! The routes. Each handler's annotation defines both its path and its OpenAPI operation.

mod agents;
mod channels;
mod contacts;
mod delegations;
mod directory;
mod events;
mod files;
mod identities;
mod inbox;
mod messages;
mod replicas;
mod retirements;
mod rotations;
mod status;
mod stream;
mod sub_agents;
mod submissions;
mod tasks;
mod transcripts;

use std::sync::Arc;

use utoipa::OpenApi;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{Content, Ref, ResponseBuilder};
use zoweave_client::types::ErrorResponse;

type Routes = utoipa_axum::router::OpenApiRouter<Arc<super::ApiState>>;

#[derive(OpenApi)]
#[openapi(
    info(title = "Zoweave node API", description = "The local API of one Zoweave node."),
    components(schemas(ErrorResponse, zoweave_protocol::FileInfo)),
    security(("bearer" = [])),
)]
struct Document;

pub(super) fn build_routes() -> Routes {
    Routes::with_openapi(Document::openapi())
        .merge(status::build_routes())
        .merge(replicas::build_routes())
        .merge(agents::build_routes())
        .merge(rotations::build_routes())
        .merge(retirements::build_routes())
        .merge(delegations::build_routes())
        .merge(sub_agents::build_routes())
        .merge(messages::build_routes())
        .merge(inbox::build_routes())
        .merge(tasks::build_routes())
        .merge(transcripts::build_routes())
        .merge(files::build_routes())
        .merge(channels::build_routes())
        .merge(stream::build_routes())
        .merge(submissions::build_routes())
        .merge(identities::build_routes())
        .merge(contacts::build_routes())
        .merge(directory::build_routes())
        .merge(events::build_routes())
}

/// Builds the API's description. It is not cached, so that an idle node does not hold it.
pub fn build_openapi() -> utoipa::openapi::OpenApi {
    let mut document = build_routes().into_openapi();
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("bearer", scheme);
    let error_response = ResponseBuilder::new()
        .description("The node refused the request.")
        .content("application/json", Content::new(Some(Ref::from_schema_name("ErrorResponse"))))
        .build();
    for item in document.paths.paths.values_mut() {
        for operation in
            [&mut item.get, &mut item.post, &mut item.put, &mut item.delete].into_iter().flatten()
        {
            operation.responses.responses.insert("default".into(), error_response.clone().into());
        }
    }
    document
}
