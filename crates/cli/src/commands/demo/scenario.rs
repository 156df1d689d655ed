//! The demo's six parts. Node `i` has its home at hub `i`, and hosts one agent.

use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use zoweave_client::Client;
use zoweave_client::types::{
    EventData, IdentityStatus, KeyStateInfo, OpenTaskRequest, ReceivedMessage, RotateRequest,
    TaskState, UpdateTaskRequest,
};
use zoweave_protocol::AlertKind;

use super::application::{Application, wait_for_event};
use super::report::Report;
use crate::local::adversary::{StolenIdentity, inject_envelope, query_evidence};
use crate::local::{LocalFederation, WAIT_TIMEOUT, retry_until_ok};

const ALICE: usize = 0;
const BOB: usize = 1;
const CAROL: usize = 2;

pub struct Scenario<'a> {
    local: &'a mut LocalFederation,
    directory: &'a Path,
    report: Report,
    alice: Application,
    bob: Application,
    carol: Application,
}

impl<'a> Scenario<'a> {
    pub async fn start(
        local: &'a mut LocalFederation,
        directory: &'a Path,
        mut report: Report,
    ) -> Result<Self> {
        report.print_heading("A federation on this machine")?;
        local.start().await?;
        let (hub_count, node_count) = (local.hubs.len(), local.nodes.len());
        report.print_result(format!(
            "{hub_count} hubs and {node_count} nodes run as separate processes, linked by TLS"
        ))?;
        let (alice, bob, carol) = tokio::try_join!(
            Application::create_agent(&local.nodes[ALICE], "alice"),
            Application::create_agent(&local.nodes[BOB], "bob"),
            Application::create_agent(&local.nodes[CAROL], "carol"),
        )?;
        report.print_result("alice, bob and carol have identities at hub-0, hub-1 and hub-2")?;
        Ok(Self { local, directory, report, alice, bob, carol })
    }

    pub async fn deliver_message(&mut self) -> Result<ReceivedMessage> {
        self.report.print_heading("1. A sealed message to another hub")?;
        let sent = self.alice.send_text(&self.bob, "hello").await?;
        let message = self.bob.receive_text("hello").await?;
        ensure!(message.sender_tip == self.alice.agent.tip, "unexpected sender: {message:?}");
        self.report
            .print_result(format!("bob processed \"hello\" from {}", message.sender_address()))?;
        self.bob.acknowledge_message(&message).await?;
        self.alice.wait_until_delivered(&[sent]).await?;
        self.report.print_result("alice saw: delivered")?;
        Ok(message)
    }

    pub async fn deliver_message_without_hub(&mut self) -> Result<()> {
        self.report.print_heading("2. A hub dies")?;
        self.local.hubs[BOB].process.kill().await?;
        let killed_at = Instant::now();
        self.report.print_result("hub-1, the home of bob, was killed")?;
        let sent = self.alice.send_text(&self.bob, "failover").await?;
        self.bob.process_text("failover").await?;
        self.alice.wait_until_delivered(&[sent]).await?;
        let elapsed_ms = killed_at.elapsed().as_millis();
        let status = self.bob.client.get_status().await?;
        let primary = status.acting_primary.context("bob's node has no acting primary")?;
        self.report.print_result(format!(
            "{primary} took over; alice's next message was delivered {elapsed_ms} ms after the kill"
        ))?;
        self.local.hubs[BOB].start().await?;
        retry_until_ok(async || {
            let status = self.bob.client.get_status().await?;
            ensure!(status.is_settled && status.acting_primary.is_none(), "hub-1 is not primary");
            Ok(())
        })
        .await?;
        self.report.print_result("hub-1 was started, and took bob back")
    }

    /// `genuine` is a message that alice sent with the key that she now revokes.
    pub async fn restore_hub_after_rotation(&mut self, genuine: &ReceivedMessage) -> Result<()> {
        self.report.print_heading("3. A hub is restored to before an emergency rotation")?;
        let backup = self.directory.join("hub-backup");
        self.local.hubs[ALICE].process.copy_data_to(&backup)?;
        self.report.print_result("hub-0 was backed up while alice had key 0")?;
        self.alice.rotate_keys(RotateRequest::emergency(false)).await?;
        self.report.print_result("alice made an emergency rotation to key 1")?;
        self.local.nodes[ALICE].process.stop().await?;
        self.report.print_result("alice went offline")?;
        self.local.hubs[ALICE].process.replace_data_with(&backup).await?;
        self.local.hubs[ALICE].process.start()?;
        self.report.print_result(
            "hub-0 was killed, overwritten with the backup and started; it was not told",
        )?;

        let tip = resolve_keys(&self.carol, &self.alice).await?.tip;
        ensure!(tip == self.alice.agent.tip, "carol resolved the revoked tip {tip}");
        self.report.print_result(format!(
            "carol, who never met alice, resolved key {}",
            tip.sequence_number
        ))?;
        self.send_forgery_to_carol(genuine).await?;
        self.local.nodes[ALICE].start().await?;
        self.report.print_result("alice is back online")
    }

    async fn send_forgery_to_carol(&mut self, genuine: &ReceivedMessage) -> Result<()> {
        let hubs = self.local.federation.hubs();
        let attacker = StolenIdentity::read_from_node(
            &self.local.nodes[ALICE],
            &self.alice.agent,
            hubs[ALICE].id,
        )?;
        let carol_keys = resolve_keys(&self.bob, &self.carol).await?;
        let envelope =
            attacker.forge_envelope(genuine, (self.carol.agent.id, hubs[CAROL].id), &carol_keys)?;
        let forged_id = envelope.header.message_id;

        let mut events = self.carol.follow_events().await?;
        let home = &self.local.hubs[ALICE];
        let process_id = home.admin.get_status().await?.process_id;
        inject_envelope(&hubs[CAROL], home.directory.read_key()?, process_id, envelope).await?;
        let reason = wait_for_event(&mut events, "the forged envelope", |event| match event {
            EventData::EnvelopeRejected { id, reason, .. } if id == forged_id => Some(reason),
            _ => None,
        })
        .await?;
        self.report.print_result(format!("carol rejected an envelope signed with key 0: {reason}"))
    }

    pub async fn restore_node_during_task(&mut self) -> Result<()> {
        self.report.print_heading("4. A node is restored in the middle of a task")?;
        let request = OpenTaskRequest::new(self.bob.agent.address.clone(), "task");
        let task = self.alice.client.open_task(self.alice.name(), &request).await?.task.id;
        self.bob.process_text("task").await?;
        self.report.print_result("bob started a task for alice")?;

        let backup = self.directory.join("node-backup");
        let sent = self.alice.send_text(&self.bob, "payment").await?;
        let payment = self.bob.receive_text("payment").await?;
        self.local.nodes[BOB].process.copy_data_to(&backup)?;
        self.bob.acknowledge_message(&payment).await?;
        self.alice.wait_until_delivered(&[sent]).await?;
        self.report.print_result(
            "bob processed \"payment\"; a backup of his node still holds it as unfinished",
        )?;

        self.local.nodes[BOB].process.replace_data_with(&backup).await?;
        let queued_texts = ["queued-1", "queued-2", "queued-3"];
        let mut queued = Vec::new();
        for text in queued_texts {
            queued.push(self.alice.send_text(&self.bob, text).await?);
        }
        self.report.print_result(
            "his node was killed and overwritten with that backup; alice sent 3 more messages",
        )?;

        self.local.nodes[BOB].start().await?;
        let alert =
            wait_for_event(
                &mut self.bob.follow_events().await?,
                "the restore",
                |event| match event {
                    EventData::Alert { alert } if alert.kind == AlertKind::Restored => Some(alert),
                    _ => None,
                },
            )
            .await?;
        self.report.print_result(format!(
            "at its first hub contact the node raised the alert: {}",
            alert.kind.as_str()
        ))?;
        let (bob_reason, alice_reason) = tokio::try_join!(
            self.bob.wait_for_task_failure(task),
            self.alice.wait_for_task_failure(task)
        )?;
        self.report.print_result(format!(
            "the task failed for bob ({bob_reason}) and for alice ({alice_reason})"
        ))?;

        // Messages arrive in order, so a second offer of "payment" would come first.
        for text in queued_texts {
            self.bob.process_text(text).await?;
        }
        self.alice.wait_until_delivered(&queued).await?;
        let processed = self.bob.processed_texts.join(", ");
        self.report
            .print_result(format!("all were delivered, and bob processed each once: {processed}"))
    }

    pub async fn destroy_node_with_standby(&mut self) -> Result<()> {
        self.report
            .print_heading("5. A node with a standby is destroyed in the middle of a task")?;
        let standby = self.local.add_standby(&std::env::current_exe()?, BOB).await?;
        let urls = [BOB, standby].map(|node| self.local.nodes[node].client.url().to_owned());
        let token = self.local.nodes[BOB].directory.open_tokens().read_default_token()?;
        self.bob.client = Client::for_replicas(&urls, &token)?;
        let tip = self.bob.client.get_agent(self.bob.name()).await?.tip;
        self.report.print_result("`zoweave node replica add` gave bob's node a standby")?;

        let request = OpenTaskRequest::new(self.bob.agent.address.clone(), "second task");
        let task = self.alice.client.open_task(self.alice.name(), &request).await?.task.id;
        self.bob.process_text("second task").await?;
        let sent = self.alice.send_text(&self.bob, "invoice").await?;
        let invoice = self.bob.receive_text("invoice").await?;
        self.report.print_result("bob started a task for alice, and is processing \"invoice\"")?;

        let process = &mut self.local.nodes[BOB].process;
        process.kill().await?;
        let killed_at = Instant::now();
        std::fs::remove_dir_all(process.directory().join("data"))?;
        self.report.print_result("his node was killed, and its data was deleted")?;
        self.bob.acknowledge_message(&invoice).await?;
        self.alice.wait_until_delivered(&[sent]).await?;
        let elapsed_ms = killed_at.elapsed().as_millis();
        self.report.print_result(format!(
            "the standby took over; \"invoice\" was delivered {elapsed_ms} ms after the kill"
        ))?;

        let (state, payload) = (Some(TaskState::Completed), "result".into());
        let result = UpdateTaskRequest { state, payload, ..Default::default() };
        self.bob.client.update_task(self.bob.name(), task, &result).await?;
        self.alice.process_text("result").await?;
        let task = self.alice.client.get_task(self.alice.name(), task, WAIT_TIMEOUT).await?;
        ensure!(task.state == TaskState::Completed, "the task did not complete: {task:?}");
        let new_tip = self.bob.client.get_agent(self.bob.name()).await?.tip;
        ensure!(new_tip == tip, "bob rotated from {tip} to {new_tip}");
        self.report.print_result("bob completed the task, and still has the same key")
    }

    pub async fn fork_log(&mut self) -> Result<()> {
        self.report.print_heading("6. A key log is forked")?;
        let hubs = self.local.federation.hubs();
        self.carol.rotate_keys(RotateRequest::default()).await?;
        StolenIdentity::read_from_node(
            &self.local.nodes[CAROL],
            &self.carol.agent,
            hubs[CAROL].id,
        )?
        .show_fork(&hubs[5])
        .await?;
        self.report.print_result(
            "carol rotated; an attacker with her rotation secret showed hub-5 a different rotation",
        )?;

        let path = self.directory.join("evidence.cesr");
        for hub in hubs {
            let evidence = retry_until_ok(async || {
                query_evidence(hub, self.carol.agent.id, hubs[CAROL].id).await
            })
            .await?;
            evidence.verify()?;
            std::fs::write(&path, evidence.to_cesr())?;
        }
        self.report.print_result(format!(
            "all {} hubs answer \"duplicitous\", with the evidence",
            hubs.len()
        ))?;

        self.local.stop().await?;
        self.report.print_result("every hub and node stopped")?;
        let mut command = tokio::process::Command::new(std::env::current_exe()?);
        let output = command.args(["evidence", "verify"]).arg(&path).output().await?;
        ensure!(output.status.success(), "`zoweave evidence verify` failed: {output:?}");
        self.report.print_result("`zoweave evidence verify` confirmed the evidence offline")
    }

    pub fn finish(mut self) -> Result<()> {
        self.report.print_heading("Every step had the expected result.")
    }
}

/// Returns the first verified key state that `resolver` gets for `subject`.
async fn resolve_keys(resolver: &Application, subject: &Application) -> Result<KeyStateInfo> {
    retry_until_ok(async || {
        let identity = resolver.client.resolve_identity(&subject.agent.address).await?;
        (identity.key_state.filter(|_| identity.status == IdentityStatus::Verified))
            .with_context(|| format!("{} is {}", subject.name(), identity.status))
    })
    .await
}
