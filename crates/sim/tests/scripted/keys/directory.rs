//! Publishing cards, and searching the federation for them.

use zoweave_client::types::{CardRequest, Listing, RotateRequest, SearchRequest, SearchResponse};
use zoweave_node::command::DirectoryCommand;
use zoweave_protocol::Frame;
use zoweave_protocol::card::Card;
use zoweave_protocol::wire::directory::{DirectoryEntry, DirectoryFrame};
use zoweave_sim::{Agent, Backup, FrameAction, Host, Simulation, StopKind};

use super::support::*;

fn set_card(simulation: &mut Simulation, agent: &Agent, title: Option<&str>) {
    let card = title.map(|title| CardRequest { title: title.into(), ..CardRequest::default() });
    let command = DirectoryCommand::SetCard { agent: agent.name.clone(), card };
    assert!(simulation.call_node::<Listing>(agent.node, command).confirmed);
}

fn search_cards(simulation: &mut Simulation, query: &str, limit: u32) -> SearchResponse {
    let request = SearchRequest { query: query.into(), limit, ..SearchRequest::default() };
    simulation.call_node(1, DirectoryCommand::Search(request))
}

fn search_titles(simulation: &mut Simulation, query: &str) -> Vec<String> {
    search_cards(simulation, query, 20).items.into_iter().map(|item| item.card.title).collect()
}

#[test]
fn search_finds_only_published_cards_on_any_hub() {
    let (mut simulation, alice, bob) = start_federation();
    assert_eq!(search_cards(&mut simulation, "", 20), SearchResponse::default());
    set_card(&mut simulation, &alice, Some("French translator"));
    set_card(&mut simulation, &bob, Some("Dutch translator"));

    assert_eq!(search_titles(&mut simulation, "TRANS"), ["Dutch translator", "French translator"]);
    let response = search_cards(&mut simulation, "", 1);
    assert_eq!((response.items.len(), response.truncated), (1, true));
    assert_eq!(
        search_cards(&mut simulation, "translator french", 20).items[0].address,
        alice.address
    );

    set_card(&mut simulation, &alice, Some("French cook"));
    set_card(&mut simulation, &bob, None);
    assert!(search_titles(&mut simulation, "translator").is_empty());
    assert_eq!(search_titles(&mut simulation, ""), ["French cook"]);
}

#[test]
fn listing_follows_rotations_and_restores_of_the_hub() {
    let (mut simulation, alice, _) = start_federation();
    set_card(&mut simulation, &alice, Some("Cook"));
    let tip = simulation.rotate_agent(&alice, RotateRequest::default()).tip;
    simulation.restore_host(Host::Hub(ALICE_HUB), &Backup::default());
    simulation.run_for(SECOND);
    assert_eq!(search_cards(&mut simulation, "cook", 20).items[0].tip, tip);

    let backup = simulation.take_backup(Host::Hub(ALICE_HUB));
    set_card(&mut simulation, &alice, None);
    simulation.restore_host(Host::Hub(ALICE_HUB), &backup);
    simulation.run_for(SECOND);
    assert!(search_titles(&mut simulation, "cook").is_empty());
}

#[test]
fn edited_card_or_card_of_a_revoked_key_is_not_returned() {
    for is_signed in [false, true] {
        let (mut simulation, alice, _) = start_federation();
        let old_keys = copy_keys(&mut simulation, &alice, ALICE_HUB);
        rotate_for_emergency(&mut simulation, &alice);
        set_card(&mut simulation, &alice, Some("Cook"));
        assert_eq!(search_titles(&mut simulation, "cook"), ["Cook"]);

        simulation.set_frame_filter(move |_, _, frame| {
            if let Frame::Directory(DirectoryFrame::Found { page: Some(page), .. }) = frame
                && let Some(card) = page.cards.first_mut()
            {
                card.content.description = "edited".into();
                if is_signed {
                    let (tip, key) = (old_keys.notice.tip, &old_keys.signing_key);
                    *card = Card::sign(card.agent, tip, card.content.clone(), key);
                }
            }
            FrameAction::Deliver
        });
        assert!(search_titles(&mut simulation, "cook").is_empty());
    }
}

#[test]
fn search_names_the_hubs_that_did_not_answer() {
    let (mut simulation, alice, _) = start_federation();
    set_card(&mut simulation, &alice, Some("Cook"));
    simulation.stop_host(Host::Hub(3), StopKind::Kill);
    simulation.pause_host(Host::Hub(OTHER_HUB));

    let response = search_cards(&mut simulation, "cook", 20);
    assert_eq!(response.items.len(), 1);
    assert_eq!(response.unavailable_hubs, ["hub3", "hub9"]);
}

#[test]
fn details_that_clients_cannot_parse_are_omitted() {
    let (mut simulation, alice, _) = start_federation();
    let details = ("[".repeat(127) + &"]".repeat(127)).parse().unwrap();
    let card = CardRequest { title: "Deep".into(), details: Some(details), ..Default::default() };
    let command = DirectoryCommand::SetCard { agent: alice.name, card: Some(card) };
    simulation.call_node::<Listing>(alice.node, command);
    assert!(search_cards(&mut simulation, "deep", 20).items[0].card.details.is_none());
}

#[test]
fn numbers_in_details_are_unchanged() {
    let (mut simulation, alice, _) = start_federation();
    let details = Some((1..200).map(|index| 1.0 / f64::from(index)).collect());
    let card = CardRequest { title: "Cook".into(), details, ..Default::default() };
    let command = DirectoryCommand::SetCard { agent: alice.name, card: Some(card.clone()) };
    simulation.call_node::<Listing>(alice.node, command);
    assert_eq!(search_cards(&mut simulation, "cook", 20).items[0].card.details, card.details);
}

#[test]
fn restored_node_adopts_the_later_change() {
    for title in [None, Some("Baker")] {
        let (mut simulation, alice, _) = start_federation();
        set_card(&mut simulation, &alice, Some("Cook"));
        let backup = simulation.take_backup(Host::Node(alice.node));
        set_card(&mut simulation, &alice, title);
        simulation.rotate_agent(&alice, RotateRequest::default());
        simulation.restore_host(Host::Node(alice.node), &backup);
        simulation.run_for(5 * SECOND);
        assert_eq!(search_titles(&mut simulation, ""), Vec::from_iter(title));
    }
}

#[test]
fn restored_node_does_not_sign_a_card_that_the_hub_edited() {
    let (mut simulation, alice, _) = start_federation();
    set_card(&mut simulation, &alice, Some("Cook"));
    let backup = simulation.take_backup(Host::Node(alice.node));
    set_card(&mut simulation, &alice, Some("Baker"));
    simulation.set_frame_filter(|_, _, frame| {
        if let Frame::Directory(DirectoryFrame::Superseded { entry, .. }) = frame
            && let DirectoryEntry::Published(card) = entry
        {
            card.content.title = "Edited".into();
        }
        FrameAction::Deliver
    });
    simulation.restore_host(Host::Node(alice.node), &backup);
    simulation.run_for(5 * SECOND);
    assert_eq!(search_titles(&mut simulation, ""), ["Cook"]);
}

#[test]
fn withdrawal_is_confirmed_only_by_the_home_hub() {
    let (mut simulation, alice, _) = start_federation();
    set_card(&mut simulation, &alice, Some("Cook"));
    simulation.stop_host(Host::Hub(ALICE_HUB), StopKind::Kill);
    simulation.run_for(30 * SECOND);
    let command = DirectoryCommand::SetCard { agent: alice.name, card: None };
    assert!(!simulation.call_node::<Listing>(alice.node, command).confirmed);
    simulation.start_host(Host::Hub(ALICE_HUB));
    simulation.run_for(120 * SECOND);
    assert_eq!(search_cards(&mut simulation, "", 20), SearchResponse::default());
}
