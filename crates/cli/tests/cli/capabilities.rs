//! A running hub and a peer of a later release.

use std::time::SystemTime;

use zoweave_protocol::wire::{Capabilities, Hello};
use zoweave_protocol::{Frame, ProcessId, SigningKey};
use zoweave_runtime::files::read_seed_file;
use zoweave_runtime::network::ClientLink;

use crate::support::{TestFederation, deliver_text, run_command, run_with_timeout, wait_until};

#[tokio::test]
async fn unknown_capabilities_are_shown_and_not_used() {
    let (mut federation, alice, bob) = TestFederation::start_with_agents(4).await;
    let directory = &federation.path().to_owned();
    federation.hubs[3].process.stop().await.unwrap();
    let key =
        SigningKey::from_seed(read_seed_file(&directory.join("hub-3/secrets/hub.key")).unwrap());
    let hub = &federation.federation.hubs()[0];
    let mut link = ClientLink::connect(&hub.address, hub.id.public_key(), Some(key)).await.unwrap();
    link.send(Hello {
        process_id: ProcessId::MIN,
        federation_version: 1,
        sent_at: SystemTime::now().into(),
        capabilities: Capabilities::from_numbers(&[62, 63]),
    });
    let Frame::Hello(hello) = run_with_timeout(link.receive()).await.unwrap() else { panic!() };
    assert_eq!(hello.capabilities, Capabilities::SUPPORTED);

    wait_until(async || Ok(run_command(directory, "hub status hub-0").contains(" 62 63 "))).await;
    let groups = federation.hubs[0].admin.get_status().await.unwrap().capabilities.groups;
    assert!(!groups["hub-0"].contains(&63));
    assert!(run_command(directory, "node status node-0").contains("capabilities of the hub"));
    deliver_text(&alice, &bob, "beside a later release").await;
}
