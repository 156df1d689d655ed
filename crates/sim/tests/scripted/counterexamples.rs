//! One counterexample for each rule about attaches and messages. The witness's own tests have those
//! for the rules about notices.
//!
//! Each script runs twice. The checker must accept it with all rules, and reject it without one.

use std::time::Duration;

use zoweave_client::types::{RotateRequest, SendRequest};
use zoweave_protocol::Frame;
use zoweave_protocol::mutation::{Rule, assert_rule_is_needed};
use zoweave_protocol::session_log::{LoggedClaim, MAX_CLAIM_COUNT};
use zoweave_protocol::wire::SessionFrame;
use zoweave_protocol::wire::session::Intent;
use zoweave_sim::{
    Agent, Backup, ConsumerMode, FrameAction, Host, MessageRequest, Options, Simulation, StopKind,
};

use crate::session_log::wait_for_fence;

/// The node of the recipient, which all faults concern.
const NODE: Host = Host::Node(1);
const SENDER_NODE: Host = Host::Node(0);

/// Each method runs until its effects, including a recovery or a resend, are complete.
struct Script {
    simulation: Simulation,
    sender: Agent,
    recipient: Agent,
}

impl Script {
    fn run_until_idle(&mut self) {
        self.simulation.run_for(Duration::from_secs(3));
    }

    fn send_message(&mut self) {
        self.simulation.send_message(&self.sender, &self.recipient, "payload");
        self.run_until_idle();
    }

    fn rotate_key(&mut self, request: RotateRequest) {
        self.simulation.submit_rotation(&self.recipient, request);
        self.run_until_idle();
    }

    fn set_consumer_mode(&mut self, mode: ConsumerMode) {
        self.simulation.set_consumer_mode(self.recipient.node, mode);
        self.run_until_idle();
    }

    fn restart_host(&mut self, host: Host, kind: StopKind) {
        self.simulation.restart_host(host, kind);
        self.run_until_idle();
    }

    fn take_backup(&mut self) -> Backup {
        self.simulation.take_backup(NODE)
    }

    /// Also ends the loss of the node's frames.
    fn restore_node(&mut self, backup: &Backup) {
        self.restore_node_and_drop_logins(backup, |_| false);
    }

    fn restore_node_and_drop_logins(&mut self, backup: &Backup, is_dropped: fn(&Intent) -> bool) {
        self.drop_node_frames(move |frame| {
            matches!(frame, Frame::Session(SessionFrame::Login(logins)) if is_dropped(&logins[0].intent))
        });
        self.simulation.restore_host(NODE, backup);
        self.run_until_idle();
    }

    fn drop_node_frames(&mut self, is_dropped: impl Fn(&Frame) -> bool + 'static) {
        self.simulation.set_frame_filter(move |sender, _, frame| {
            if sender == NODE && is_dropped(frame) {
                FrameAction::Drop
            } else {
                FrameAction::Deliver
            }
        });
    }

    /// Returns a backup that the hub will find stale.
    fn take_stale_backup(&mut self) -> Backup {
        let backup = self.take_backup();
        self.send_message();
        backup
    }
}

fn start_script() -> Script {
    let options = Options { hub_count: 4, node_hubs: vec![0, 1], ..Options::default() };
    let mut simulation = Simulation::start(options);
    let sender = simulation.create_agent(0, "sender");
    let recipient = simulation.create_agent(1, "recipient");
    let mut script = Script { simulation, sender, recipient };
    script.send_message();
    script
}

#[track_caller]
fn assert_counterexample(rule: Rule, run_script: fn(&mut Script)) {
    assert_rule_is_needed(rule, || {
        let mut script = start_script();
        run_script(&mut script);
        script.simulation.check_promises().inspect_err(|violation| println!("{violation}")).is_ok()
    });
}

fn is_recovery_attach(intent: &Intent) -> bool {
    matches!(intent, Intent::Attach { state, .. } if state.fence > 0)
}

/// Starts a handler whose consumer then dies. Returns a backup from before its message.
fn start_handler(script: &mut Script) -> Backup {
    let backup = script.take_backup();
    script.set_consumer_mode(ConsumerMode::Hold);
    script.send_message();
    script.simulation.restart_consumer(script.recipient.node);
    backup
}

fn restore_during_a_handler(script: &mut Script) {
    let backup = start_handler(script);
    script.restore_node(&backup);
}

#[test]
fn unconfirmed_claim_is_not_offered() {
    assert_counterexample(Rule::HubConfirmsClaim, |script| {
        script.drop_node_frames(|_| true);
        restore_during_a_handler(script);
    });
}

#[test]
fn resend_of_an_imported_claim_is_not_processed() {
    assert_counterexample(Rule::RecoveryImportsEntry, restore_during_a_handler);
}

fn restore_without_a_session_log(script: &mut Script) {
    let backup = start_handler(script);
    script.simulation.restore_disk(NODE, &backup);
    lose_session_log(script);
}

#[test]
fn resend_to_a_node_that_recovered_without_an_entry_is_fenced() {
    assert_counterexample(Rule::MailFenceRejectsMessages, restore_without_a_session_log);
}

#[test]
fn resend_keeps_the_recipients_first_sequence_number() {
    assert_counterexample(Rule::RecipientSequenceNumberIsFixed, |script| {
        let backup = start_handler(script);
        script.simulation.filter_frames(FrameAction::Drop, |sender, _, frame| {
            sender == SENDER_NODE && matches!(frame, Frame::Relay(_))
        });
        script.simulation.restore_disk(NODE, &backup);
        lose_session_log(script);
        // The sender pins the recipient's new key before it resends.
        script.simulation.send_message(&script.recipient, &script.sender, "new key");
        script.run_until_idle();
        script.simulation.clear_frame_filter();
        script.restart_host(SENDER_NODE, StopKind::Kill);
    });
}

#[test]
fn message_that_a_backup_holds_as_unclaimed_is_checked_at_its_claim() {
    assert_counterexample(Rule::ClaimChecksImports, |script| {
        script.set_consumer_mode(ConsumerMode::Idle);
        script.send_message();
        let backup = script.take_backup();
        script.set_consumer_mode(ConsumerMode::Acknowledge);
        script.restore_node(&backup);
    });
}

#[test]
fn claim_whose_report_was_lost_is_reported_before_its_offer() {
    assert_counterexample(Rule::StoredClaimIsReportedAgain, |script| {
        let backup = script.take_backup();
        script.set_consumer_mode(ConsumerMode::Hold);
        script
            .drop_node_frames(|frame| matches!(frame, Frame::Session(SessionFrame::Report { .. })));
        script.simulation.send_message(&script.sender, &script.recipient, "payload");
        script.simulation.run_for(Duration::from_millis(200));
        script.simulation.filter_frames(FrameAction::Drop, |_, receiver, _| receiver == NODE);
        script.simulation.send_message(&script.recipient, &script.sender, "a later version");
        script.simulation.run_for(Duration::from_millis(500));
        script.simulation.clear_frame_filter();
        script.restart_host(NODE, StopKind::Kill);
        script.simulation.restart_consumer(script.recipient.node);
        script.restore_node(&backup);
    });
}

#[test]
fn new_entry_keeps_the_imported_claims() {
    assert_counterexample(Rule::CompleteReportHasImports, |script| {
        let backup = start_handler(script);
        script.simulation.pause_host(SENDER_NODE);
        script.restore_node(&backup);
        lose_session_log(script);
        script.restore_node(&backup);
        script.restart_host(SENDER_NODE, StopKind::Kill);
    });
}

/// Restores a recipient whose entry has dropped a handled message's claim, which may have no position.
fn restore_with_dropped_claim(script: &mut Script, has_position: bool) {
    let mut report_count = 0;
    script.simulation.set_frame_filter(move |sender, _, frame| {
        if let (NODE, Frame::Session(SessionFrame::Report { reports, .. })) = (sender, frame)
            && let [claim] = &mut reports[0].entry.claims[..]
        {
            claim.position.take_if(|_| !has_position);
            report_count += 1;
            // They stand for as many messages that expire later.
            let digests =
                (1..MAX_CLAIM_COUNT as u128).filter(|_| report_count > 1).map(u128::to_be_bytes);
            let claim = *claim;
            reports[0].entry.claims.extend(digests.map(|digest| LoggedClaim { digest, ..claim }));
        }
        FrameAction::Deliver
    });
    let backup = start_handler(script);
    script.send_message();
    script.restore_node(&backup);
}

#[test]
fn claim_that_a_full_log_dropped_is_covered_by_a_watermark() {
    assert_counterexample(Rule::WatermarkCoversDroppedClaims, |script| {
        restore_with_dropped_claim(script, true)
    });
}

#[test]
fn claim_of_version_0_3_that_a_full_log_dropped_is_covered_by_the_horizon() {
    assert_counterexample(Rule::HorizonCoversDroppedClaims, |script| {
        restore_with_dropped_claim(script, false)
    });
}

#[test]
fn message_that_was_answered_as_unprocessed_stays_unprocessed() {
    assert_counterexample(Rule::UnprocessedOutcomeIsLogged, |script| {
        script.set_consumer_mode(ConsumerMode::Idle);
        let request = SendRequest {
            ttl_ms: Some(40_000),
            ..SendRequest::new(script.recipient.address.clone(), "payload")
        };
        script.simulation.send_request(&script.sender, MessageRequest::Send(request));
        script.simulation.set_clock_offset(NODE, 20_000);
        script.simulation.run_for(Duration::from_secs(25));
        let backup = script.take_backup();
        script.set_consumer_mode(ConsumerMode::Acknowledge);
        script.simulation.set_clock_offset(NODE, 0);
        script.restore_node(&backup);
    });
}

#[test]
fn retry_that_outlives_its_first_message_is_logged_before_its_answer() {
    assert_counterexample(Rule::ExtendedRecordIsLogged, |script| {
        let backups = [NODE, SENDER_NODE].map(|host| script.simulation.take_backup(host));
        let request = SendRequest {
            ttl_ms: Some(3_600_000),
            ..SendRequest::new(script.recipient.address.clone(), "payload")
        };
        let message = script.simulation.send_request(&script.sender, MessageRequest::Send(request));
        script.simulation.run_for(Duration::from_mins(55));
        script.simulation.restore_host(SENDER_NODE, &backups[1]);
        script.simulation.repeat_request(message);
        script.simulation.run_for(Duration::from_mins(45));
        script.send_message();
        script.restore_node(&backups[0]);
        script.simulation.restore_host(SENDER_NODE, &backups[1]);
        script.simulation.repeat_request(message);
        script.run_until_idle();
    });
}

#[test]
fn attachment_without_an_entry_admits_no_restored_node() {
    assert_counterexample(Rule::RoundWritesRecordAtAttach, |script| {
        script.restart_host(NODE, StopKind::Graceful);
        let backup = script.take_stale_backup();
        script.simulation.stop_host(NODE, StopKind::PowerLoss);
        script.simulation.restore_disk(NODE, &backup);
        lose_session_log(script);
    });
}

#[test]
fn copy_that_counted_further_in_an_earlier_epoch_is_stale() {
    assert_counterexample(Rule::StateVersionIncludesEpoch, |script| {
        let common_state = script.take_backup();
        script.drop_node_frames(|_| true);
        for _ in 0..8 {
            script.simulation.send_message(&script.recipient, &script.sender, "unreported");
            script.simulation.run_for(Duration::from_millis(10));
        }
        let first_copy = script.take_backup();
        script.restore_node(&common_state);
        script.send_message();
        script.restore_node(&first_copy);
    });
}

#[test]
fn backup_with_the_key_but_not_the_fence_of_a_recovery_is_stale() {
    assert_counterexample(Rule::RecordHoldsFence, |script| {
        let stale_backup = script.take_stale_backup();
        script.drop_node_frames(|_| true);
        script.rotate_key(RotateRequest::default());
        let rotated_backup = script.take_backup();
        script.restore_node(&stale_backup);
        script.restore_node(&rotated_backup);
    });
}

#[test]
fn crash_before_the_recovery_commit_leaves_the_node_stale() {
    assert_counterexample(Rule::LogAdoptedInRecoveryCommit, |script| {
        let backup = script.take_backup();
        script.rotate_key(RotateRequest::default());
        script.restore_node_and_drop_logins(&backup, |intent| *intent == Intent::Inquire);
        script.simulation.clear_frame_filter();
        script.restart_host(NODE, StopKind::Kill);
    });
}

#[test]
fn backup_of_the_recovery_commit_attaches_only_once() {
    assert_counterexample(Rule::TipReachesFenceBeforeAttach, |script| {
        let stale_backup = script.take_stale_backup();
        script.restore_node_and_drop_logins(&stale_backup, is_recovery_attach);
        let recovered_backup = script.take_backup();
        script.simulation.keyring(script.recipient.node).take_secrets();
        script.restore_node(&recovered_backup);
        script.send_message();
        script.restore_node(&recovered_backup);
    });
}

#[test]
fn copy_that_fences_at_the_number_of_a_rotation_is_stale() {
    assert_counterexample(Rule::RotationIsNewAttach, |script| {
        let stale_backup = script.take_stale_backup();
        let current_backup = script.take_backup();
        script.restore_node_and_drop_logins(&stale_backup, is_recovery_attach);
        let recovered_backup = script.take_backup();
        script.restore_node(&current_backup);
        script.rotate_key(RotateRequest::default());
        script.send_message();
        script.restore_node(&recovered_backup);
    });
}

#[test]
fn restored_node_that_rotates_while_detached_recovers() {
    assert_counterexample(Rule::DetachedRotationIsRecovery, |script| {
        let backup = script.take_backup();
        script.rotate_key(RotateRequest::default());
        script.simulation.isolate_host(NODE);
        script.restore_node(&backup);
        script.rotate_key(RotateRequest::emergency(false));
        script.simulation.heal_partitions();
        script.run_until_idle();
    });
}

#[test]
fn restore_to_before_an_acknowledgement_runs_no_handler() {
    assert_counterexample(Rule::ConsumerKeepsIdUntilConfirmed, |script| {
        script.set_consumer_mode(ConsumerMode::Hold);
        script.send_message();
        script.drop_node_frames(|_| true);
        let backup = script.take_backup();
        script.set_consumer_mode(ConsumerMode::Acknowledge);
        script.restore_node(&backup);
    });
}

/// Only the attachments remain.
fn lose_session_log(script: &mut Script) {
    script.simulation.lose_session_log(1);
    script.simulation.start_stopped_hosts();
    script.run_until_idle();
}

#[test]
fn loss_of_the_session_log_alone_causes_no_recovery() {
    assert_counterexample(Rule::SameProcessAttaches, lose_session_log);
}

#[test]
fn node_crash_just_after_an_attach_causes_no_recovery() {
    let mut script = start_script();
    script.restart_host(NODE, StopKind::Kill);
    script.simulation.hosts().for_each(|host| script.simulation.stop_host(host, StopKind::Kill));
    script.simulation.restore_disk(Host::Hub(1), &Backup::default());
    script.simulation.start_stopped_hosts();
    script.send_message();
    assert_eq!(wait_for_fence(&mut script.simulation, &script.recipient), 0);
    script.simulation.check_promises().unwrap();
}
