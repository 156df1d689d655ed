//! Compares verdicts and key states with those that keripy recorded in a manifest.

use std::path::{Path, PathBuf};

use serde_json::{Value, json};
use zoweave_keri::{LogError, Verdict, WitnessPolicy, verify_log};

fn get_fixture_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures")
}

pub fn read_fixture(name: &str) -> String {
    std::fs::read_to_string(get_fixture_directory().join(name).with_extension("cesr")).unwrap()
}

pub fn compute_verdict(stream: impl AsRef<[u8]>) -> Verdict {
    verify_log(stream.as_ref(), WitnessPolicy::RequireThreshold).verdict
}

fn format_items(items: &[impl ToString]) -> Vec<String> {
    items.iter().map(ToString::to_string).collect()
}

fn check_manifest(directory: &Path) {
    let manifest: Value =
        serde_json::from_slice(&std::fs::read(directory.join("manifest.json")).unwrap()).unwrap();
    let vectors = manifest["vectors"].as_array().unwrap();
    assert!(!vectors.is_empty());
    for vector in vectors {
        let file = vector["file"].as_str().unwrap();
        let stream = std::fs::read(directory.join(file)).unwrap();
        let report = verify_log(&stream, WitnessPolicy::RequireThreshold);
        let (verdict, conflict_sequence_number) = match &report.verdict {
            Verdict::Valid => ("valid", None),
            Verdict::Invalid(_) => ("invalid", None),
            Verdict::Unsupported(_) => ("unsupported", None),
            Verdict::Duplicitous(conflict) => ("duplicitous", Some(conflict.sequence_number)),
        };
        let state = report.state.as_ref();
        let establishment = state.map(|state| &state.establishment);
        let actual = json!({
            "expected": verdict,
            "conflict_sequence_number": conflict_sequence_number,
            // A manifest may give the claimed prefix of a log whose inception is invalid.
            "prefix": state.map_or(vector["prefix"].clone(), |state| state.prefix.to_string().into()),
            "sequence_number": state.map(|state| state.sequence_number),
            "tip_said": state.map(|state| state.said.to_string()),
            "witnesses": state.map(|state| format_items(&state.witnesses)),
            "current_keys": establishment.map(|fields| format_items(&fields.keys)),
            "next_key_digests": establishment.map(|fields| format_items(&fields.next_key_digests)),
        });
        for (field, value) in actual.as_object().unwrap() {
            assert_eq!(value, &vector[field], "{field} of {file}: {:?}", report.verdict);
        }
    }
    println!("{} logs in {} agree with keripy", vectors.len(), directory.display());
}

#[test]
fn fixtures_agree_with_keripy() {
    check_manifest(&get_fixture_directory());
}

#[test]
#[ignore = "needs KERI_VECTORS, a directory with further logs and their manifest"]
fn external_vectors_agree_with_keripy() {
    let directory = PathBuf::from(std::env::var_os("KERI_VECTORS").expect("KERI_VECTORS is set"));
    check_manifest(&directory);
    for entry in directory.read_dir().unwrap().map(|entry| entry.unwrap().path()) {
        if entry.is_dir() {
            check_manifest(&entry);
        }
    }
}

#[test]
fn byte_order_mark_and_line_breaks_between_messages_are_ignored() {
    let stream = read_fixture("valid_profile").replace(r#"{"v":"#, "\r\n{\"v\":");
    assert_eq!(compute_verdict(format!("\u{feff}{stream}\r\n")), Verdict::Valid);
}

#[test]
fn witness_policy_decides_whether_receipts_are_required() {
    let stream = read_fixture("invalid_too_few_receipts");
    assert_eq!(verify_log(stream.as_bytes(), WitnessPolicy::Ignore).verdict, Verdict::Valid);
}

#[test]
fn stream_without_events_is_invalid() {
    assert_eq!(compute_verdict("\n"), Verdict::Invalid(LogError::Empty));
}

#[test]
fn second_identifier_is_invalid_rather_than_duplicitous() {
    let stream = read_fixture("valid_profile") + &read_fixture("valid_multisig");
    assert!(matches!(compute_verdict(stream), Verdict::Invalid(_)));
}

#[test]
fn unsupported_features_are_named() {
    let stream = read_fixture("valid_profile");
    for (original, replacement, feature) in [
        (r#""t":"icp""#, r#""t":"dip""#, "delegation"),
        (r#""kt":"1""#, r#""kt":[1]"#, "weighted threshold"),
        ("}-AABA", "}-GABA", "counter -G"),
        ("}-AABA", "}-AABC", "signature code C"),
        ("}-AABA", "}-CAX-KAWA", "CESR 2"),
        ("{", "--AAACAA{", "CESR 2"),
        ("KERI10JSON", "KERICAAJSON", "version KERICAAJSO"),
        ("KERI10JSON", "KERI10CBOR", "version KERI10CBOR"),
    ] {
        let expected = Verdict::Unsupported(feature.to_owned());
        assert_eq!(compute_verdict(stream.replacen(original, replacement, 1)), expected);
    }
}

#[test]
fn binary_attachments_are_unsupported() {
    let stream = read_fixture("valid_profile");
    let body = &stream.as_bytes()[..=stream.find("}-AAB").unwrap()];
    let expected = Verdict::Unsupported("binary CESR".to_owned());
    assert_eq!(compute_verdict([body, &[0xf8, 0x00, 0x01]].concat()), expected);
}
