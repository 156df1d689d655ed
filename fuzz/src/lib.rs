//! Fuzz targets for the parsers of untrusted or damaged bytes. docs/testing.md lists them.

mod key_logs;
mod sealing;
mod store;
mod wire;

use zoweave_protocol::Frame;
use zoweave_protocol::bulletin::BulletinContent;

pub struct Target {
    pub name: &'static str,
    /// Returns whether the parser accepted the input, and panics if a property is violated.
    pub check_input: fn(&[u8]) -> bool,
    /// Returns inputs that the parser accepts.
    pub list_seeds: fn() -> Vec<Vec<u8>>,
}

pub const TARGETS: &[Target] = &[
    Target {
        name: "cesr",
        check_input: key_logs::check_stream,
        list_seeds: key_logs::list_streams,
    },
    Target {
        name: "evidence",
        check_input: key_logs::check_evidence,
        list_seeds: key_logs::list_evidence,
    },
    Target {
        name: "key_events",
        check_input: key_logs::check_merge,
        list_seeds: key_logs::list_logs,
    },
    Target {
        name: "chunks",
        check_input: wire::check_chunks,
        list_seeds: wire::list_chunk_streams,
    },
    Target {
        name: "frame",
        check_input: wire::check_round_trip::<Frame>,
        list_seeds: || wire::read_snapshot("frame"),
    },
    Target {
        name: "bulletin",
        check_input: wire::check_round_trip::<BulletinContent>,
        list_seeds: || wire::read_snapshot("bulletin_content"),
    },
    Target {
        name: "credentials",
        check_input: wire::check_credentials,
        list_seeds: || wire::read_snapshot("credentials"),
    },
    Target {
        name: "message",
        check_input: wire::check_message,
        list_seeds: || wire::read_snapshot("message_content"),
    },
    Target {
        name: "envelope",
        check_input: sealing::check_envelope,
        list_seeds: || wire::read_snapshot("envelope"),
    },
    Target {
        name: "plaintext",
        check_input: sealing::check_plaintext,
        list_seeds: sealing::list_plaintexts,
    },
    Target { name: "block", check_input: store::check_block, list_seeds: store::list_blocks },
    Target {
        name: "redo_record",
        check_input: store::check_redo_record,
        list_seeds: store::list_redo_records,
    },
    Target {
        name: "store_files",
        check_input: store::check_damaged_files,
        list_seeds: || vec![vec![0; 4]],
    },
];

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::sample::{Index, select};

    use super::TARGETS;

    #[test]
    fn targets_accept_their_seeds_and_hold_for_a_changed_byte() {
        for target in TARGETS {
            let seeds = (target.list_seeds)();
            assert!(seeds.iter().all(|seed| (target.check_input)(seed)), "{}", target.name);
            proptest!(ProptestConfig::with_cases(32), |(mut input in select(seeds), index: Index, mask: u8)| {
                *index.get_mut(&mut input) ^= mask;
                (target.check_input)(&input);
            });
        }
    }
}
