//! A recipient's checks of a notice (promise P2).

use std::sync::Arc;
use std::time::Duration;

use humantime::format_duration;

use super::merkle::verify_proof;
use super::{Cosignature, Notice, RoundCertificate, RoundHeader};
use crate::collections::Cache;
use crate::federation::SigningGroup;
use crate::{AgentId, Federation, HubId, Instant, Settings, Timestamp, Tip};

/// A cached certificate takes about 550 bytes, so a full cache takes about 2 MiB.
const CERTIFICATE_CACHE_CAPACITY: usize = 4096;

/// Checks notices, and remembers the certificates whose signatures it has checked. Another notice
/// of a known round costs only its proof's hashes.
pub struct NoticeVerifier {
    /// Maps a certificate to its first copy, which all verified notices of the round then share.
    certificates: Cache<Arc<RoundCertificate>, Arc<RoundCertificate>>,
}

/// What the caller's verified log says about the agent.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ExpectedNotice {
    pub agent: AgentId,
    pub tip: Tip,
    /// The home hub that the log names at `tip`.
    pub home: HubId,
}

/// A notice that passed [`NoticeVerifier::verify`], which is the only constructor.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct VerifiedNotice(Notice);

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum NoticeError {
    #[error("notice names agent {actual}, expected {expected}")]
    AgentMismatch { actual: AgentId, expected: AgentId },
    #[error("notice names tip {actual}, expected {expected}")]
    TipMismatch { actual: Tip, expected: Tip },
    #[error("notice comes from hub {actual}, but the key log names home hub {expected}")]
    HomeMismatch { actual: HubId, expected: HubId },
    #[error(
        "notice age {} exceeds notice_ttl - max_clock_skew = {}",
        format_duration(*age), format_duration(*max_age)
    )]
    Expired { age: Duration, max_age: Duration },
    #[error(
        "notice issued_at is {} ahead of this clock, over max_clock_skew {}",
        format_duration(*offset), format_duration(*max_clock_skew)
    )]
    IssuedInFuture { offset: Duration, max_clock_skew: Duration },
    #[error("notice names federation version {version}, but the latest known is {known_version}")]
    UnknownFederationVersion { version: u32, known_version: u32 },
    #[error("the federation file has no group of hub {home} for version {version}")]
    UnknownHome { home: HubId, version: u32 },
    #[error(
        "notice was issued over notice_ttl after {replaced_at}, when its group of version {version} was replaced"
    )]
    FormerGroup { version: u32, replaced_at: Timestamp },
    #[error("notice proof for entry index {index} does not lead to the signed root")]
    InvalidProof { index: u8 },
    #[error("the home hub's signature excludes entry index {index}")]
    ExcludedByHome { index: u8 },
    #[error("notice has {cosignature_count} cosignatures and needs {threshold}")]
    TooFewCosignatures { cosignature_count: usize, threshold: usize },
    #[error(
        "cosignature with cosigner_index {cosigner_index} is invalid, repeated or out of order"
    )]
    InvalidCosignature { cosigner_index: u8 },
    #[error("the signature of home hub {home} is invalid")]
    InvalidHomeSignature { home: HubId },
}

impl NoticeVerifier {
    /// Checks that `notice` is about `expected`, is fresh at `now`, and is signed by its group.
    pub fn verify(
        &mut self,
        notice: &Notice,
        expected: ExpectedNotice,
        federation: &Federation,
        settings: &Settings,
        now: Timestamp,
    ) -> Result<VerifiedNotice, NoticeError> {
        expected.check_subject(notice)?;
        notice.check_age(settings, now)?;
        notice.certificate.header.check_group(federation, settings)?;
        let certificate = self.verify_signatures(notice, federation)?;
        Ok(VerifiedNotice(Notice { certificate, ..notice.clone() }))
    }

    /// Checks only that the group signed the notice's entry, whatever its age. Returns the shared
    /// copy of its certificate.
    pub fn verify_signatures(
        &mut self,
        notice: &Notice,
        federation: &Federation,
    ) -> Result<Arc<RoundCertificate>, NoticeError> {
        let group = find_group(&notice.certificate.header, federation)?;
        check_coverage(notice, group)?;
        if let Some(certificate) = self.certificates.get(&notice.certificate) {
            return Ok(certificate.clone());
        }
        verify_certificate(&notice.certificate, group)?;
        self.certificates.insert(notice.certificate.clone(), notice.certificate.clone());
        Ok(notice.certificate.clone())
    }

    /// Forgets the certificates that no notice has used since their agents' last renewal.
    pub fn evict_unused_certificates(&mut self, now: Instant, settings: &Settings) {
        self.certificates.evict_unused(now, settings.notice_refresh_interval());
    }
}

impl Default for NoticeVerifier {
    fn default() -> Self {
        Self { certificates: Cache::new(CERTIFICATE_CACHE_CAPACITY) }
    }
}

impl RoundHeader {
    /// Checks that the round's group was in force at `issued_at`, or within `notice_ttl` before.
    pub fn check_group(
        &self,
        federation: &Federation,
        settings: &Settings,
    ) -> Result<(), NoticeError> {
        match find_group(self, federation)?.replaced_at {
            Some(replaced_at) if self.issued_at > replaced_at + settings.notice_ttl => {
                Err(NoticeError::FormerGroup { version: self.federation_version, replaced_at })
            }
            _ => Ok(()),
        }
    }
}

impl Notice {
    /// Checks that the notice is neither too old nor too far in the future at `now`.
    pub fn check_age(&self, settings: &Settings, now: Timestamp) -> Result<(), NoticeError> {
        check_notice_age(self.issued_at(), settings, now)
    }
}

/// As [`Notice::check_age`], for a caller that kept only a verified notice's `issued_at`.
pub fn check_notice_age(
    issued_at: Timestamp,
    settings: &Settings,
    now: Timestamp,
) -> Result<(), NoticeError> {
    let (age, max_age) = (now.duration_since(issued_at), settings.max_notice_age());
    if age > max_age {
        return Err(NoticeError::Expired { age, max_age });
    }
    let (offset, max_clock_skew) = (issued_at.duration_since(now), settings.max_clock_skew);
    if offset > max_clock_skew {
        return Err(NoticeError::IssuedInFuture { offset, max_clock_skew });
    }
    Ok(())
}

impl ExpectedNotice {
    fn check_subject(self, notice: &Notice) -> Result<(), NoticeError> {
        if notice.agent != self.agent {
            return Err(NoticeError::AgentMismatch { actual: notice.agent, expected: self.agent });
        }
        if notice.tip != self.tip {
            return Err(NoticeError::TipMismatch { actual: notice.tip, expected: self.tip });
        }
        if notice.home() != self.home {
            return Err(NoticeError::HomeMismatch { actual: notice.home(), expected: self.home });
        }
        Ok(())
    }
}

impl VerifiedNotice {
    pub fn into_inner(self) -> Notice {
        self.0
    }
}

impl std::ops::Deref for VerifiedNotice {
    type Target = Notice;

    fn deref(&self) -> &Notice {
        &self.0
    }
}

fn find_group<'a>(
    header: &RoundHeader,
    federation: &'a Federation,
) -> Result<SigningGroup<'a>, NoticeError> {
    let (home, version) = (header.home, header.federation_version);
    let known_version = federation.version();
    if version > known_version {
        return Err(NoticeError::UnknownFederationVersion { version, known_version });
    }
    federation.get_signing_group(home, version).ok_or(NoticeError::UnknownHome { home, version })
}

/// Checks that the entry is in the round, and that the home hub and `t` cosigners include it.
fn check_coverage(notice: &Notice, group: SigningGroup) -> Result<(), NoticeError> {
    let (index, certificate) = (notice.index, &notice.certificate);
    if !verify_proof(notice) {
        return Err(NoticeError::InvalidProof { index });
    }
    if !certificate.home_signature.covers(index) {
        return Err(NoticeError::ExcludedByHome { index });
    }
    let cosignatures = certificate.cosignatures.iter();
    let cosignature_count = cosignatures.filter(|signer| signer.signature.covers(index)).count();
    let threshold = group.threshold();
    if cosignature_count < threshold {
        return Err(NoticeError::TooFewCosignatures { cosignature_count, threshold });
    }
    Ok(())
}

fn verify_certificate(
    certificate: &RoundCertificate,
    group: SigningGroup,
) -> Result<(), NoticeError> {
    let header = &certificate.header;
    if !header.verify_home_signature(&certificate.home_signature) {
        return Err(NoticeError::InvalidHomeSignature { home: header.home });
    }
    verify_cosignatures(header, &certificate.cosignatures, group)
}

pub(crate) fn verify_cosignatures(
    header: &RoundHeader,
    cosignatures: &[Cosignature],
    group: SigningGroup,
) -> Result<(), NoticeError> {
    let mut previous_index = None;
    for cosignature in cosignatures {
        let cosigner_index = cosignature.cosigner_index;
        let is_valid = previous_index < Some(cosigner_index)
            && (group.cosigners.get(usize::from(cosigner_index))).is_some_and(|cosigner| {
                header.verify_cosignature(*cosigner, &cosignature.signature)
            });
        if !is_valid {
            return Err(NoticeError::InvalidCosignature { cosigner_index });
        }
        previous_index = Some(cosigner_index);
    }
    Ok(())
}
