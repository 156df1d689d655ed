//! Whether a hub's rounds complete, and how many more cosigners may fail.

use std::fmt::Write;

use zoweave_protocol::wire::federation::{CosignerState, RoundReport};
use zoweave_protocol::{AlertKind, Federation};

use super::{Condition, Finding};

const COSIGNER_REMEDY: &str =
    "contact the operators of these cosigners, or ask the maintainers to replace them";

const NO_QUORUM: Condition = Condition::error("No quorum", COSIGNER_REMEDY)
    .with_alerts(&[AlertKind::NoSpareCosigner, AlertKind::RoundsFailing]);
const CLOCK_REJECTED: Condition = Condition::error(
    "Clock rejected",
    "synchronize the hub's clock, for example with `timedatectl set-ntp true`",
)
.with_alerts(&[AlertKind::RoundsFailing]);
const DEGRADED: Condition = Condition::warning("Degraded", COSIGNER_REMEDY);
const NO_SPARE_COSIGNER: Condition = DEGRADED.with_alerts(&[AlertKind::NoSpareCosigner]);
const SMALL_GROUP: Condition = Condition::warning(
    "No redundancy",
    "ask the maintainers for more cosigners, since one failure would stop all rounds",
);

/// Assesses a hub's `rounds`. Anyone can request them, so `doctor` calls this at a node too.
pub fn assess_quorum(rounds: &RoundReport, federation: &Federation) -> Finding {
    let (cosigner_count, signing_count) =
        (rounds.cosigners.len(), rounds.count_signing_cosigners());
    let mismatch_count = (rounds.cosigners.iter())
        .filter(|(_, state)| matches!(state, CosignerState::ClockMismatch { .. }))
        .count();
    let spare_count = rounds.count_spare_cosigners();
    let condition = match spare_count {
        ..0 if 2 * mismatch_count > cosigner_count => Some(CLOCK_REJECTED),
        ..0 => Some(NO_QUORUM),
        0 if signing_count == cosigner_count => Some(SMALL_GROUP),
        0 => Some(NO_SPARE_COSIGNER),
        _ => (signing_count < cosigner_count).then_some(DEGRADED),
    };
    let effect = match spare_count {
        ..0 => "rounds fail, so agents cannot attach or rotate",
        _ => "rounds complete",
    };
    let mut message = format!(
        "{effect}: {signing_count} of {cosigner_count} cosigners sign, and a round needs {}",
        rounds.threshold
    );
    for &(cosigner, state) in &rounds.cosigners {
        if state != CosignerState::Signing {
            write!(message, "; {} {state}", federation.format_hub_name(cosigner))
                .expect("writing to a string cannot fail");
        }
    }
    if rounds.is_stalled && signing_count >= usize::from(rounds.threshold) {
        message += "; they leave out the waiting agents, as when they cannot reach each other";
    }
    Finding::new("quorum", (condition, message))
}
