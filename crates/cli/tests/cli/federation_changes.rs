//! The procedures of docs/runbooks/ that change the federation, with messages flowing throughout.

use std::path::Path;

use zoweave::local::{LocalHub, ReservedPorts, WAIT_TIMEOUT};
use zoweave_client::Agent;
use zoweave_client::types::RotateRequest;
use zoweave_protocol::{Digest, HubDescriptor, Settings, SigningKey};
use zoweave_runtime::config::load_federation;
use zoweave_runtime::unauthenticated::{ResolvedStatus, resolve_agent};

use crate::support::*;
use crate::traffic::Traffic;

const PUBLISH: &str = "federation publish federation.json";

fn plan_and_sign(directory: &Path, command: &str, arguments: &str) -> String {
    run_command(directory, &format!("federation {command} federation.json {arguments}"));
    run_command(directory, "federation sign federation.json --maintainer-key maintainer.key")
}

/// Needs a round under the latest version.
async fn rotate_key(agent: &Agent) {
    assert!(
        agent
            .client()
            .rotate_agent(agent.name(), &RotateRequest::default(), WAIT_TIMEOUT)
            .await
            .unwrap()
            .witnessed
    );
}

async fn wait_for_version(hubs: &[LocalHub], version: u32) {
    for hub in hubs {
        wait_until(async || Ok(hub.admin.get_status().await?.federation_version == version)).await;
    }
}

/// Moves agents of `node-0`, and returns how many addresses at `hub` the command printed.
fn move_agents(directory: &Path, arguments: &str, hub: &str) -> usize {
    save_command_output(directory, &format!("hub invite {hub}"), "invitation.txt");
    let command = format!("agent move {arguments} --invitation-file invitation.txt --node node-0");
    run_command(directory, &command).matches(&format!("@{hub}")).count()
}

/// Removes `hub-0`, and restarts `node-0` with a federation file that lacks its inviting hub.
async fn remove_first_hub(federation: &mut TestFederation) {
    plan_and_sign(federation.path(), "remove-hub", "hub-0");
    run_command(federation.path(), PUBLISH);
    federation.hubs.remove(0).process.stop().await.unwrap();
    run_command(federation.path(), "federation fetch node-0/federation.json");
    federation.nodes[0].process.stop().await.unwrap();
    federation.start().await.unwrap();
    let address = run_command(federation.path(), "agent create new-agent --node node-0");
    assert!(address.ends_with("@hub-2"), "{address}");
    let report = run_command(federation.path(), "doctor node-0");
    assert!(report.contains("hub-2 and all its cosigners answer"), "{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn hubs_join_change_address_and_leave_under_traffic() {
    let (mut federation, alice, bob) = TestFederation::start_with_agents(3).await;
    let traffic = Traffic::start(&alice, &bob);
    let directory = &federation.path().to_owned();
    let mut ports = ReservedPorts::default();
    let [listen, admin_listen, new_address] =
        [(); 3].map(|()| ports.reserve_free_address().unwrap());

    let options = format!("--listen {listen} --admin-listen {admin_listen}");
    run_command(directory, &format!("hub init hub-3 --name hub-3 --operator operator-3 {options}"));
    let plan = plan_and_sign(directory, "add-hub", "hub-3/hub.json");
    assert!(plan.contains("cosigners of hub-0: hub-1 hub-2 -> hub-1 hub-2 hub-3"), "{plan}");
    run_command(directory, PUBLISH);
    std::fs::copy(federation.federation_path(), directory.join("hub-3/federation.json")).unwrap();
    federation.hubs.push(LocalHub::open(EXECUTABLE.as_ref(), &directory.join("hub-3")).unwrap());
    federation.start().await.unwrap();

    plan_and_sign(directory, "set-address", &format!("hub-0 {new_address}"));
    run_command(directory, PUBLISH);
    rotate_key(&alice).await;
    federation.hubs[0].process.stop().await.unwrap();
    let config_path = directory.join("hub-0/hub.toml");
    let (config, old_address) =
        (std::fs::read_to_string(&config_path).unwrap(), federation.hubs[0].directory.listen);
    std::fs::write(config_path, config.replace(&old_address.to_string(), &new_address.to_string()))
        .unwrap();
    federation.start().await.unwrap();

    federation.hubs.remove(2).process.kill().await.unwrap();
    plan_and_sign(directory, "remove-hub", "hub-2");
    run_command(directory, PUBLISH);
    wait_for_version(&federation.hubs, 5).await;
    rotate_key(&alice).await;
    traffic.stop_and_verify().await;

    let spread = run_command(directory, "agent rotate bob --emergency --keep-secret --node node-1");
    assert!(spread.contains("has reached 3 of 3 hubs"), "{spread}");

    // Version 1 has the old address of hub-0. Hub-1 supplies the referral and the later versions.
    let (first_version, settings) = (&federation.federation, Settings::default());
    let resolved =
        resolve_agent(first_version, &settings, alice.id(), first_version.hubs()[1].id).await;
    assert!(
        matches!(resolved.unwrap().status, ResolvedStatus::Verified(notice) if notice.federation_version() == 4)
    );
    let fetched = run_command(directory, "federation fetch node-1/federation.json");
    assert!(fetched.ends_with("Version 5 is signed and valid."), "{fetched}");
}

#[tokio::test(flavor = "multi_thread")]
async fn two_lost_cosigners_are_replaced_in_steps_under_traffic() {
    let (mut federation, alice, bob) = TestFederation::start_with_agents(8).await;
    let traffic = Traffic::start(&alice, &bob);
    let directory = &federation.path().to_owned();
    for index in [3, 2] {
        federation.hubs.remove(index).process.kill().await.unwrap();
    }
    run_command(directory, "federation replace-cosigner federation.json hub-0 hub-2 --with hub-7");
    plan_and_sign(directory, "remove-hub", "hub-2 hub-3");
    run_command(directory, PUBLISH);
    wait_for_version(&federation.hubs, 5).await;

    // Of the first five cosigners of hub-0, only hub-1 remains.
    for index in [3, 2] {
        federation.hubs.remove(index).process.kill().await.unwrap();
    }
    rotate_key(&alice).await;
    traffic.stop_and_verify().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn majorities_move_into_their_areas_under_traffic() {
    let (mut federation, alice, bob) = TestFederation::start_with_agents(10).await;
    let traffic = Traffic::start(&alice, &bob);
    let directory = &federation.path().to_owned();
    run_command(
        directory,
        "federation set-area federation.json even hub-0 hub-2 hub-4 hub-6 hub-8",
    );
    assert_command_fails(
        directory,
        "federation set-area federation.json odd hub-1 hub-11",
        "hub-11",
    );
    plan_and_sign(directory, "set-area", "Odd hub-1 hub-3 hub-5 hub-7 HUB-9");
    run_command(directory, PUBLISH);
    let report = run_command(directory, "doctor node-0");
    assert!(report.contains("area \"even\" has 3 members of the group of hub-0"), "{report}");

    let reassign = "federation reassign-cosigners federation.json --maintainer-key maintainer.key";
    run_command(directory, reassign);
    let placed = load_federation(&federation.federation_path()).unwrap();
    for group in placed.groups() {
        let get_parity = |hub| placed.get_index(hub).unwrap() % 2;
        let local_members =
            group.members().filter(|hub| get_parity(*hub) == get_parity(group.home));
        assert_eq!(local_members.count(), 5);
    }
    wait_for_version(&federation.hubs, placed.version()).await;
    rotate_key(&alice).await;
    traffic.stop_and_verify().await;
    let report = run_command(directory, "doctor node-0");
    assert!(report.contains("hub-0 reaches a majority") && !report.contains("area \""), "{report}");
    let repeated = run_json_command(directory, reassign);
    assert_eq!(repeated["version"], placed.version());

    for index in [9, 7, 5, 3, 1] {
        federation.hubs.remove(index).process.kill().await.unwrap();
    }
    rotate_key(&alice).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn doctor_finds_a_small_cosigner_and_the_reassignment_replaces_it() {
    let (federation, alice, _) = TestFederation::start_with_agents(7).await;
    let directory = &federation.path().to_owned();
    assert!(run_command(directory, "doctor hub-0").contains("have the capacity"));
    assert_command_fails(
        directory,
        "federation set-size federation.json hub-1 --capacity 0",
        "zero",
    );

    // No hub states its agents, so only the real counts of hub-0 and hub-1 exceed this.
    let plan = plan_and_sign(directory, "set-size", "hub-1 --capacity 1");
    assert!(plan.contains("capacity of hub-1: - -> 1"), "{plan}");
    run_command(directory, PUBLISH);
    let report = run_command(directory, "doctor hub-1");
    assert!(report.contains("hub-1 is too small: its groups have 2 agents"), "{report}");

    plan_and_sign(directory, "set-size", "hub-0 --agents 1000");
    run_command(directory, PUBLISH);
    assert!(run_command(directory, "doctor node-0").contains("1000 of them on hub-0"));
    run_command(
        directory,
        "federation reassign-cosigners federation.json --maintainer-key maintainer.key",
    );
    // The quorum check fails until the new group has signed.
    wait_until(async || Ok(build_command(directory, "doctor node-0").output()?.status.success()))
        .await;
    let report = run_command(directory, "doctor node-0");
    assert!(report.contains("have the capacity"), "{report}");
    rotate_key(&alice).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn hub_is_emptied_and_removed_under_traffic() {
    let (mut federation, alice, bob) = TestFederation::start_with_agents(4).await;
    let traffic = Traffic::start(&alice, &bob);
    let directory = &federation.path().to_owned();
    let retired = run_command(directory, "agent create obsolete --node node-0");
    run_command(directory, "agent create worker --count 20 --node node-0");

    assert_command_fails(directory, "agent retire obsolete --node node-0", "--yes");
    run_command(directory, "agent retire obsolete --yes --node node-0");
    let identity = run_json_command(directory, &format!("resolve {retired} --node node-1"));
    assert_eq!(identity["status"], "retired");
    let send = format!("send --from bob {retired} hello --wait --node node-1");
    assert_command_fails(directory, &send, "retired");
    assert_eq!(move_agents(directory, "alice", "hub-3"), 1);
    assert_eq!(move_agents(directory, "--all", "hub-2"), 21);
    remove_first_hub(&mut federation).await;

    traffic.stop_and_verify().await;
}

#[tokio::test]
async fn agents_leave_a_dead_hub_and_each_waiting_message_gets_an_outcome() {
    let (mut federation, alice, bob) = TestFederation::start_with_agents(4).await;
    let directory = &federation.path().to_owned();
    run_command(directory, "agent create worker --count 20 --node node-0");
    deliver_text(&bob, &alice, "before the failure").await;
    federation.hubs[0].process.kill().await.unwrap();
    let outbound = submit_text(&alice, &bob, "during the outage").await;
    let inbound = submit_text(&bob, &alice, "during the outage").await;

    assert_eq!(move_agents(directory, "--all --without-old-hub", "hub-2"), 21);

    let mut consumer = start_consumer(&bob);
    assert_eq!(receive_text(&mut consumer).await, "during the outage");
    consumer.close().await.unwrap();
    run_with_timeout(alice.wait_for_outcome(outbound)).await.unwrap();
    // The move races with the failover, and is a recovery unless the acting primary gave a verdict.
    if alice.client().get_agent(alice.name()).await.unwrap().fence > 0 {
        let error = run_with_timeout(bob.wait_for_outcome(inbound)).await.unwrap_err();
        assert!(error.to_string().contains("outcome_unknown"), "{error}");
    } else {
        let mut consumer = start_consumer(&alice);
        assert_eq!(receive_text(&mut consumer).await, "during the outage");
        consumer.close().await.unwrap();
        run_with_timeout(bob.wait_for_outcome(inbound)).await.unwrap();
    }
    remove_first_hub(&mut federation).await;
    deliver_text(&alice, &bob, "from the new hub").await;
    deliver_text(&bob, &alice, "to the original address").await;
}

#[tokio::test]
async fn unsafe_and_conflicting_plans_are_not_published() {
    let mut federation = TestFederation::start(4, 1).await;
    federation.open_agent(0, "alice").await;
    let directory = &federation.path().to_owned();
    let assert_refused = |command, arguments, expected_message| {
        plan_and_sign(directory, command, arguments);
        assert_command_fails(directory, &format!("{PUBLISH} --timeout 1s"), expected_message);
        std::fs::remove_file(directory.join("federation.plan.json")).unwrap();
    };
    assert_refused("remove-hub", "hub-0", "--abandon-agents");
    federation.hubs[3].process.kill().await.unwrap();
    assert_refused("remove-hub", "hub-2", "fewer than the 2 reachable cosigners");
    wait_for_version(&federation.hubs[..3], 1).await;

    federation.hubs[2].process.kill().await.unwrap();
    assert_refused("remove-hub", "hub-2 hub-3", "is not settled");
    wait_for_version(&federation.hubs[..2], 2).await;

    std::fs::write(federation.federation_path(), federation.federation.file().to_json()).unwrap();
    assert_refused("remove-hub", "hub-3", "has a version 2 that is not in this plan");
}

#[tokio::test]
async fn applied_versions_outlast_the_data_directory() {
    let mut federation = TestFederation::start(3, 1).await;
    let directory = &federation.path().to_owned();
    let mut ports = ReservedPorts::default();
    let address = ports.reserve_free_address().unwrap();
    let options = format!("--listen {address} --region Asia");
    run_command(directory, &format!("hub init late --name late --operator late {options}"));
    assert!(plan_and_sign(directory, "add-hub", "late/hub.json").contains("region asia"));
    let plan = plan_and_sign(directory, "set-location", "hub-1 --failure-domain rack-7");
    assert!(plan.contains("failure domain of hub-1: 127.0.0.1 -> rack-7"), "{plan}");

    let config_path = directory.join("node-0/node.toml");
    let config = std::fs::read_to_string(&config_path).unwrap();
    std::fs::write(config_path, format!("{config}peer_addresses.late = '{address}'")).unwrap();
    federation.nodes[0].process.stop().await.unwrap();
    federation.nodes[0].start().await.unwrap();
    assert!(run_command(directory, "doctor node-0").contains("peer_addresses names \"late\""));

    run_command(directory, PUBLISH);
    for name in ["hub-0", "node-0"] {
        let path = directory.join(name).join("federation.json");
        wait_until(async || Ok(load_federation(&path)?.version() == 3)).await;
    }
    federation.stop().await.unwrap();
    run_command(directory, "node restore node-0 --empty");
    federation.nodes[0].process.start().unwrap();
    let client = &federation.nodes[0].client;
    wait_until(async || Ok(client.get_status().await?.federation_version == 3)).await;
}

/// The long names make the file as large as that of 1,000 hubs after a reassignment and its reversal.
#[tokio::test]
async fn file_of_a_thousand_hubs_is_published_and_fetched() {
    let federation = TestFederation::start(6, 0).await;
    let (directory, mut ports) = (federation.path(), ReservedPorts::default());
    let unused_address = ports.reserve_free_address().unwrap().to_string();
    let write_descriptor = |index: u32| {
        let descriptor = HubDescriptor {
            name: format!("{index:0>200}"),
            id: SigningKey::from_seed(Digest::hash_bytes(&index.to_le_bytes()).0)
                .public_key()
                .into(),
            operator: format!("operator-{index}"),
            address: unused_address.clone(),
            location: Default::default(),
        };
        let name = format!("{index}.json");
        std::fs::write(directory.join(&name), serde_json::to_string(&descriptor).unwrap()).unwrap();
        name
    };
    plan_and_sign(directory, "add-hub", &Vec::from_iter((6..1000).map(write_descriptor)).join(" "));
    run_command(directory, PUBLISH);
    wait_for_version(&federation.hubs, 2).await;
    std::fs::write(directory.join("copy.json"), federation.federation.file().to_json()).unwrap();
    assert_eq!(run_json_command(directory, "federation fetch copy.json")["version"], 2);
}

#[tokio::test]
async fn removed_hub_reports_its_removal() {
    let federation = TestFederation::start(3, 0).await;
    plan_and_sign(federation.path(), "remove-hub", "hub-2");
    run_command(federation.path(), PUBLISH);
    wait_for_version(&federation.hubs, 3).await;
    let status = run_command(federation.path(), "hub status hub-2");
    assert!(status.contains("removed from the federation"), "{status}");
}

#[tokio::test]
async fn maintainers_sign_separate_copies_of_a_plan() {
    let federation = TestFederation::start(2, 0).await;
    let directory = federation.path();
    let keys = ["second", "third"]
        .map(|name| run_command(directory, &format!("federation maintainer-key {name}.key")));
    let address = &federation.federation.hubs()[0].address.replace("127.0.0.1", "localhost");
    plan_and_sign(directory, "set-address", &format!("hub-0 {address}"));
    run_command(directory, PUBLISH);
    plan_and_sign(directory, "set-maintainers", &format!("{} --threshold 2", keys.join(" ")));
    assert_command_fails(directory, PUBLISH, "0 valid maintainer signatures and needs 2");

    for name in ["second", "third"] {
        let path = directory.join(name).with_extension("json");
        std::fs::write(&path, federation.federation.file().to_json()).unwrap();
        std::fs::copy(directory.join("federation.plan.json"), path.with_extension("plan.json"))
            .unwrap();
        let sign = format!("federation sign {name}.json --maintainer-key {name}.key");
        assert_command_fails(directory, &sign, "`zoweave federation fetch`");
        run_command(directory, &format!("federation fetch {name}.json"));
        run_command(directory, &sign);
    }
    run_command(directory, "federation merge federation.json second.plan.json third.plan.json");
    run_command(directory, PUBLISH);
    wait_for_version(&federation.hubs, 3).await;
    let sign = "federation sign federation.json --maintainer-key maintainer.key";
    assert_command_fails(directory, sign, "is not a maintainer key");
}
