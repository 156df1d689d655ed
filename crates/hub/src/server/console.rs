//! Serves the web console's files, which are compiled into the binary. They hold no data, and so
//! need no token: the console reads everything through the admin API.

use axum::Router;
use axum::http::header;
use axum::routing::get;

/// Allows only this server's own files. Trusted Types make the browser refuse every API that
/// parses a string as HTML, so text from a peer cannot become markup.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; \
    frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'";

macro_rules! embed_files {
    ($($path:literal,)*) => {
        &[$((concat!("/console/", $path), include_str!(concat!("../../console/src/", $path))),)*]
    };
}

const INDEX: (&str, &str) = ("/", include_str!("../../console/src/index.html"));
const FILES: &[(&str, &str)] = embed_files![
    "api.js",
    "chart.js",
    "components.js",
    "dom.js",
    "format.js",
    "health.js",
    "logo.svg",
    "main.js",
    "samples.js",
    "shell.js",
    "styles/components.css",
    "styles/layout.css",
    "styles/theme.css",
    "styles/views.css",
    "views/agent.js",
    "views/agents.js",
    "views/alerts.js",
    "views/duplicity.js",
    "views/groups.js",
    "views/invitations.js",
    "views/mailboxes.js",
    "views/overview.js",
    "views/peer-map.js",
    "views/peers.js",
    "views/sign-in.js",
];

pub(super) fn build_router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    FILES.iter().chain([&INDEX]).fold(Router::new(), |router, &(path, contents)| {
        let headers = [
            (header::CONTENT_TYPE, get_content_type(path)),
            (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::REFERRER_POLICY, "no-referrer"),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get((headers, contents)))
    })
}

fn get_content_type(path: &str) -> &'static str {
    match path.rsplit_once('.') {
        Some((_, "js")) => "text/javascript; charset=utf-8",
        Some((_, "css")) => "text/css; charset=utf-8",
        Some((_, "svg")) => "image/svg+xml",
        _ => "text/html; charset=utf-8",
    }
}
