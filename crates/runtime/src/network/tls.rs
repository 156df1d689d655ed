//! TLS 1.3 with raw Ed25519 public keys (RFC 7250) instead of certificates.
//!
//! The dialer pins the server's key. The server accepts any client key, or none, and reports the
//! key that was proved; the machine decides what that key may do. ALPN checks the wire version.

use std::sync::{Arc, LazyLock};

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{ResolvesClientCert, Resumption};
use rustls::crypto::{CryptoProvider, aws_lc_rs as provider};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::{CertifiedKey, Signer};
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error, ServerConfig,
    SignatureAlgorithm, SignatureScheme,
};
use zoweave_protocol::crypto::Verify;
use zoweave_protocol::{Digest, PublicKey, Signature, SigningKey};

/// The wire version's ALPN name. Later releases keep it, and announce capabilities instead.
pub const WIRE_PROTOCOL: &str = "zoweave/4";

/// The DER encoding of an Ed25519 SubjectPublicKeyInfo up to the key itself (RFC 8410).
const SUBJECT_PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
/// The `tls-exporter` channel binding (RFC 9266).
const EXPORTER_LABEL: &[u8] = b"EXPORTER-Channel-Binding";

static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    // Processors have instructions for SHA-256 but not for SHA-384, which rustls prefers.
    let cipher_suites = vec![
        provider::cipher_suite::TLS13_AES_128_GCM_SHA256,
        provider::cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
    ];
    Arc::new(CryptoProvider { cipher_suites, ..crate::random::build_tls_provider() })
});

pub fn build_server_config(key: &SigningKey) -> ServerConfig {
    let mut config = ServerConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider supports TLS 1.3")
        .with_client_cert_verifier(Arc::new(AnyClientKey))
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(certify_key(key))));
    config.alpn_protocols = vec![WIRE_PROTOCOL.into()];
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    config
}

pub fn build_client_config(server_key: PublicKey, client_key: Option<&SigningKey>) -> ClientConfig {
    let mut config = ClientConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider supports TLS 1.3")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(PinnedServerKey(server_key)))
        .with_client_cert_resolver(Arc::new(OptionalClientKey(client_key.map(certify_key))));
    config.alpn_protocols = vec![WIRE_PROTOCOL.into()];
    config.resumption = Resumption::disabled();
    config
}

/// Returns the key that the peer proved in a completed handshake.
pub fn get_peer_key(connection: &rustls::Connection) -> Option<PublicKey> {
    parse_public_key(connection.peer_certificates()?.first()?).ok()
}

pub fn export_binding(connection: &rustls::Connection) -> Result<Digest, Error> {
    connection.export_keying_material([0; 32], EXPORTER_LABEL, None).map(Digest)
}

fn certify_key(key: &SigningKey) -> Arc<CertifiedKey> {
    let encoded_key = [SUBJECT_PUBLIC_KEY_PREFIX, &key.public_key().0].concat();
    Arc::new(CertifiedKey::new(vec![encoded_key.into()], Arc::new(HandshakeSigner(key.clone()))))
}

fn parse_public_key(encoded_key: &[u8]) -> Result<PublicKey, Error> {
    let bytes = encoded_key.strip_prefix(SUBJECT_PUBLIC_KEY_PREFIX);
    let key = bytes.and_then(|bytes| bytes.try_into().ok()).ok_or(CertificateError::BadEncoding)?;
    Ok(PublicKey(key))
}

#[derive(Debug, Clone)]
struct HandshakeSigner(SigningKey);

impl rustls::sign::SigningKey for HandshakeSigner {
    fn choose_scheme(&self, offered: &[SignatureScheme]) -> Option<Box<dyn Signer>> {
        offered.contains(&self.scheme()).then(|| Box::new(self.clone()) as _)
    }

    fn algorithm(&self) -> SignatureAlgorithm {
        SignatureAlgorithm::ED25519
    }
}

impl Signer for HandshakeSigner {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, Error> {
        Ok(self.0.sign_raw(message).0.to_vec())
    }

    fn scheme(&self) -> SignatureScheme {
        SignatureScheme::ED25519
    }
}

#[derive(Debug)]
struct OptionalClientKey(Option<Arc<CertifiedKey>>);

impl ResolvesClientCert for OptionalClientKey {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        self.0.clone()
    }

    fn only_raw_public_keys(&self) -> bool {
        true
    }

    fn has_certs(&self) -> bool {
        self.0.is_some()
    }
}

/// The methods that rustls's two verifier traits have in common.
macro_rules! define_signature_verification {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _encoded_key: &CertificateDer<'_>,
            _signed: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            encoded_key: &CertificateDer<'_>,
            signed: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let key = parse_public_key(encoded_key)?;
            let signature = signed.signature().try_into().map(Signature);
            if signed.scheme == SignatureScheme::ED25519
                && signature.is_ok_and(|signature| key.verify_raw(message, &signature))
            {
                Ok(HandshakeSignatureValid::assertion())
            } else {
                Err(CertificateError::BadSignature.into())
            }
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

#[derive(Debug)]
struct PinnedServerKey(PublicKey);

impl ServerCertVerifier for PinnedServerKey {
    define_signature_verification!();

    fn verify_server_cert(
        &self,
        encoded_key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let (actual, expected) = (parse_public_key(encoded_key)?, self.0);
        if actual != expected {
            return Err(Error::General(format!("the server has key {actual}, not {expected}")));
        }
        Ok(ServerCertVerified::assertion())
    }
}

#[derive(Debug)]
struct AnyClientKey;

impl ClientCertVerifier for AnyClientKey {
    define_signature_verification!();

    fn client_auth_mandatory(&self) -> bool {
        false
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        encoded_key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        parse_public_key(encoded_key).map(|_| ClientCertVerified::assertion())
    }
}
