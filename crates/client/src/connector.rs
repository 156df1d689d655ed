//! Opens connections to the node: TCP, and with the feature `https` also TLS.

use hyper_util::client::legacy::connect::HttpConnector;

use crate::{Error, Result};

#[cfg(feature = "https")]
pub(crate) type Connector = hyper_rustls::HttpsConnector<HttpConnector>;
#[cfg(not(feature = "https"))]
pub(crate) type Connector = HttpConnector;

/// Trusts the system's root certificates, or those of `SSL_CERT_FILE` and `SSL_CERT_DIR`.
#[cfg(feature = "https")]
pub(crate) fn build_connector(uses_tls: bool) -> Result<Connector> {
    use hyper_rustls::ConfigBuilderExt;

    let provider = rustls::crypto::aws_lc_rs::default_provider();
    let builder = rustls::ClientConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()
        .expect("the default provider supports the default versions");
    let builder = if uses_tls {
        builder.with_native_roots().map_err(|error| {
            Error::Configuration(format!("an https:// url needs root certificates: {error}"))
        })?
    } else {
        builder.with_root_certificates(rustls::RootCertStore::empty())
    };
    Ok((build_tcp_connector(), builder.with_no_client_auth()).into())
}

#[cfg(not(feature = "https"))]
pub(crate) fn build_connector(uses_tls: bool) -> Result<Connector> {
    if uses_tls {
        let message = "an https:// url needs the feature `https` of zoweave-client";
        return Err(Error::Configuration(message.into()));
    }
    Ok(build_tcp_connector())
}

fn build_tcp_connector() -> HttpConnector {
    let mut connector = HttpConnector::new();
    connector.set_nodelay(true);
    connector.enforce_http(!cfg!(feature = "https"));
    connector
}
