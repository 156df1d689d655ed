//! Dials HTTP servers outside the federation, such as a webhook or a bucket's.

use std::io;
use std::sync::Arc;

use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::connect::HttpConnector;
use rustls::{ClientConfig, RootCertStore};

/// Fails if `uses_tls` is set and the system has no root certificates.
pub fn build_https_connector(uses_tls: bool) -> io::Result<HttpsConnector<HttpConnector>> {
    let provider = Arc::new(crate::random::build_tls_provider());
    let builder = HttpsConnectorBuilder::new();
    let builder = if uses_tls {
        (builder.with_provider_and_native_roots(provider))
            .map_err(|error| io::Error::other(format!("needs root certificates: {error}")))?
    } else {
        let config = ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .map_err(io::Error::other)?
            .with_root_certificates(RootCertStore::empty());
        builder.with_tls_config(config.with_no_client_auth())
    };
    Ok(builder.https_or_http().enable_http1().build())
}
