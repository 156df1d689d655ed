//! A keyring whose writes fail.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use zoweave_node::keyring::{JournalEntry, KeyringError, KeyringStorage, MemoryKeyring};
use zoweave_protocol::RotationSecret;

use super::*;

#[derive(Debug)]
struct FaultyKeyring {
    contents: MemoryKeyring,
    write_count: AtomicUsize,
    failing_write_index: usize,
}

impl FaultyKeyring {
    fn count_write(&self) -> Result<&MemoryKeyring, KeyringError> {
        if self.write_count.fetch_add(1, Ordering::Relaxed) == self.failing_write_index {
            return Err(KeyringError::Io {
                path: "keyring".into(),
                error: std::io::Error::other("EIO"),
            });
        }
        Ok(&self.contents)
    }
}

impl KeyringStorage for FaultyKeyring {
    fn load_secrets(&self) -> Result<Vec<RotationSecret>, KeyringError> {
        self.contents.load_secrets()
    }

    fn append_secret(&self, secret: &RotationSecret) -> Result<(), KeyringError> {
        self.count_write()?.append_secret(secret)
    }

    fn load_journal(&self) -> Result<Vec<JournalEntry>, KeyringError> {
        self.contents.load_journal()
    }

    fn append_journal(&self, entries: &[JournalEntry]) -> Result<(), KeyringError> {
        self.count_write()?.append_journal(entries)
    }
}

#[test]
fn no_change_is_signed_unless_its_secret_and_its_journal_entry_are_durable() {
    // The secret is written before the ordinary event, and the journal entry after it.
    for (failing_write_index, expected_sequence_number) in [(0, 0), (1, 1)] {
        let (mut simulation, alice, bob) = start_with_agents();
        let (contents, write_count) = (simulation.keyring(0).clone(), AtomicUsize::new(0));
        simulation.node_config_mut(0).keyring =
            Arc::new(FaultyKeyring { contents, write_count, failing_write_index });
        simulation.restart_host(NODE, StopKind::Graceful);
        simulation.wait_for_state(&alice, AgentState::Attached);
        let build_command = || build_rotation(&alice, RotateRequest::emergency(true));

        simulation.submit_command(0, build_command());
        simulation.run_for(SECOND);

        assert_eq!(simulation.get_agent_info(&alice).tip.sequence_number, expected_sequence_number);
        assert_messages_flow(&mut simulation, &alice, &bob);
        let info = call_for_agent(&mut simulation, 0, build_command()).unwrap();
        assert_eq!(info.tip.sequence_number, expected_sequence_number + 2);
    }
}
