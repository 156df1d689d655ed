//! The validation rules: how one event changes the key state.
//!
//! [`KeyState::from_event`] is the only function that decides whether an event may follow another.
//! It leaves the SAID and Ed25519 computations to its caller, which may cache or parallelize them.

use std::collections::HashSet;

use crate::{Digest, Establishment, Event, EventKind, Key, Prefix};

/// The keys and witnesses in force after one event.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct KeyState {
    pub prefix: Prefix,
    pub sequence_number: u64,
    pub said: Digest,
    /// The sequence number of the latest `icp` or `rot`.
    pub establishment_sequence_number: u64,
    pub establishment: Establishment,
    pub witnesses: Vec<Key>,
    /// Whether the inception has the trait `EO`, which forbids `ixn`.
    pub is_establishment_only: bool,
}

/// The indexes that a controller's signature carries.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Signer {
    /// The index in the current keys.
    pub index: usize,
    /// The index in the prior event's next key digests, unless the key is current only.
    pub prior_next_index: Option<usize>,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ValidationError {
    #[error("field d is {said}, but the event's SAID is {computed}")]
    WrongSaid { said: Digest, computed: Digest },
    #[error("prefix {prefix} does not derive from the log's inception event")]
    WrongPrefix { prefix: Prefix },
    #[error("the log does not start with an inception event")]
    MissingInception,
    #[error("an inception event cannot follow another event")]
    RepeatedInception,
    #[error("sequence number is {actual}, expected {expected}")]
    WrongSequenceNumber { actual: u64, expected: u64 },
    #[error("prior SAID is {actual}, expected {expected}")]
    WrongPriorSaid { actual: Digest, expected: Digest },
    #[error("the identifier has no next keys, so no event can follow")]
    Abandoned,
    #[error("trait EO forbids interaction events")]
    EstablishmentOnly,
    #[error("a non-transferable prefix cannot have next keys, witnesses or seals")]
    NonTransferablePrefix,
    #[error("threshold {field} is {threshold}, which is invalid for a list of {list_length}")]
    InvalidThreshold { field: &'static str, threshold: u64, list_length: usize },
    #[error("witness {witness} is listed twice")]
    DuplicateWitness { witness: Key },
    #[error("field br is not a subset of the current witnesses in their order")]
    InvalidWitnessRemoval,
    #[error("{signer_count} valid controller signatures are below the threshold kt = {threshold}")]
    TooFewSignatures { signer_count: usize, threshold: u64 },
    #[error("{signer_count} signatures by pre-committed keys are below the prior nt = {threshold}")]
    TooFewCommittedKeys { signer_count: usize, threshold: u64 },
    #[error("{witness_count} valid witness signatures are below the threshold bt = {threshold}")]
    TooFewWitnessSignatures { witness_count: usize, threshold: u64 },
}

impl KeyState {
    /// Returns the state after `event`, which follows `prior` or, without one, starts a log.
    ///
    /// The caller has checked [`Event::verify_said`]. `verify_signers` gets the keys in force
    /// after the event, and returns the signers whose signatures verify.
    pub fn from_event(
        prior: Option<&Self>,
        event: &Event,
        verify_signers: impl FnOnce(&[Key]) -> Vec<Signer>,
    ) -> Result<Self, ValidationError> {
        let state = match prior {
            None => Self::apply_inception(event)?,
            Some(prior) => prior.apply_successor(event)?,
        };
        let expected = prior.map_or(0, |prior| prior.sequence_number + 1);
        if event.sequence_number != expected {
            let actual = event.sequence_number;
            return Err(ValidationError::WrongSequenceNumber { actual, expected });
        }
        state.check_thresholds()?;

        let Establishment { keys, signing_threshold: threshold, .. } = &state.establishment;
        let signers = verify_signers(keys);
        let signer_count = count_distinct(signers.iter().map(|signer| signer.index));
        if (signer_count as u64) < *threshold {
            return Err(ValidationError::TooFewSignatures { signer_count, threshold: *threshold });
        }
        if let (Some(prior), EventKind::Rotation { .. }) = (prior, &event.kind) {
            prior.check_commitments(keys, &signers)?;
        }
        Ok(state)
    }

    fn apply_inception(event: &Event) -> Result<Self, ValidationError> {
        let EventKind::Inception { establishment, witnesses, traits } = &event.kind else {
            return Err(ValidationError::MissingInception);
        };
        let is_derived = match event.prefix {
            Prefix::SelfAddressing(digest) => digest == event.said,
            Prefix::Basic(key) => establishment.keys == [key],
        };
        if !is_derived {
            return Err(ValidationError::WrongPrefix { prefix: event.prefix });
        }
        let is_bare = establishment.next_key_digests.is_empty()
            && witnesses.is_empty()
            && event.seals == "[]";
        if matches!(event.prefix, Prefix::Basic(key) if !key.is_transferable) && !is_bare {
            return Err(ValidationError::NonTransferablePrefix);
        }
        check_distinct_witnesses(witnesses)?;
        Ok(Self {
            prefix: event.prefix,
            sequence_number: 0,
            said: event.said,
            establishment_sequence_number: 0,
            establishment: establishment.clone(),
            witnesses: witnesses.clone(),
            is_establishment_only: traits.iter().any(|name| name == "EO"),
        })
    }

    fn apply_successor(&self, event: &Event) -> Result<Self, ValidationError> {
        let prior_said = event.prior_said().ok_or(ValidationError::RepeatedInception)?;
        if event.prefix != self.prefix {
            return Err(ValidationError::WrongPrefix { prefix: event.prefix });
        }
        if prior_said != self.said {
            return Err(ValidationError::WrongPriorSaid {
                actual: prior_said,
                expected: self.said,
            });
        }
        if self.establishment.next_key_digests.is_empty() {
            return Err(ValidationError::Abandoned);
        }
        let mut state =
            Self { sequence_number: event.sequence_number, said: event.said, ..self.clone() };
        match &event.kind {
            EventKind::Rotation { establishment, removed_witnesses, added_witnesses, .. } => {
                state.establishment_sequence_number = event.sequence_number;
                state.establishment = establishment.clone();
                state.change_witnesses(removed_witnesses, added_witnesses)?;
            }
            _ if self.is_establishment_only => return Err(ValidationError::EstablishmentOnly),
            _ => {}
        }
        Ok(state)
    }

    fn change_witnesses(&mut self, removed: &[Key], added: &[Key]) -> Result<(), ValidationError> {
        if !added.is_empty() {
            check_distinct_witnesses(&[&self.witnesses, added].concat())?;
        }
        let mut removed = removed.iter().peekable();
        self.witnesses.retain(|witness| removed.next_if_eq(&witness).is_none());
        if removed.next().is_some() {
            return Err(ValidationError::InvalidWitnessRemoval);
        }
        self.witnesses.extend_from_slice(added);
        Ok(())
    }

    fn check_thresholds(&self) -> Result<(), ValidationError> {
        let establishment = &self.establishment;
        let witness_count = self.witnesses.len();
        for (field, threshold, minimum, list_length) in [
            ("kt", establishment.signing_threshold, 1, establishment.keys.len()),
            ("nt", establishment.next_threshold, 0, establishment.next_key_digests.len()),
            ("bt", establishment.witness_threshold, witness_count.min(1), witness_count),
        ] {
            if !(minimum as u64..=list_length as u64).contains(&threshold) {
                return Err(ValidationError::InvalidThreshold { field, threshold, list_length });
            }
        }
        Ok(())
    }

    /// Checks that enough `signers` of a rotation use keys to which this state committed.
    fn check_commitments(&self, keys: &[Key], signers: &[Signer]) -> Result<(), ValidationError> {
        let Establishment { next_threshold, next_key_digests, .. } = &self.establishment;
        let signer_count = count_distinct(signers.iter().filter_map(|signer| {
            let index = signer.prior_next_index?;
            let commitment = keys.get(signer.index)?.compute_commitment();
            (next_key_digests.get(index) == Some(&commitment)).then_some(index)
        }));
        // No signature set satisfies nt = 0. Otherwise anyone could rotate such a log.
        if *next_threshold == 0 || (signer_count as u64) < *next_threshold {
            let threshold = *next_threshold;
            return Err(ValidationError::TooFewCommittedKeys { signer_count, threshold });
        }
        Ok(())
    }
}

pub(crate) fn count_distinct(indexes: impl Iterator<Item = usize>) -> usize {
    let mut indexes: Vec<usize> = indexes.collect();
    indexes.sort_unstable();
    indexes.dedup();
    indexes.len()
}

fn check_distinct_witnesses(witnesses: &[Key]) -> Result<(), ValidationError> {
    let mut seen = HashSet::new();
    match witnesses.iter().find(|witness| !seen.insert(*witness)) {
        Some(&witness) => Err(ValidationError::DuplicateWitness { witness }),
        None => Ok(()),
    }
}
