//! Who may post and read.

use zoweave_node::command::ContactsCommand;

use super::*;

#[test]
fn late_member_gets_only_the_allowed_history() {
    for (history, expected) in
        [(ChannelHistory::SinceAdded, &["late"][..]), (ChannelHistory::All, &["early", "late"])]
    {
        let simulation = Simulation::start(build_options());
        let (mut room, owner, alice, _) =
            start_room_with(simulation, |request| request.history = history);
        let carol = room.simulation.create_agent(2, "carol");
        room.post_text(&alice, "early").unwrap();
        assert_eq!(room.read_page(&carol, 0), Err(ErrorCode::NotMember));
        assert_eq!(room.post_text(&carol, "refused"), Err(ErrorCode::NotMember));
        room.add_member(&owner, &carol);
        room.post_text(&carol, "late").unwrap();
        room.assert_texts(&carol, expected);
    }
}

#[test]
fn removed_member_neither_posts_nor_reads_later_posts() {
    let (mut room, owner, alice, bob) = start_room();
    let index = room.post_text(&bob, "before").unwrap();
    room.remove_member(&owner, &bob);
    room.post_text(&alice, "after").unwrap();
    assert_eq!(room.post_text(&bob, "refused"), Err(ErrorCode::NotMember));
    assert_eq!(room.read_page(&bob, index), Err(ErrorCode::NotMember));
    room.add_member(&owner, &bob);
    room.post_text(&alice, "again").unwrap();
    room.assert_texts(&bob, &["before", "again"]);
    room.assert_texts(&alice, &["before", "after", "again"]);
}

#[test]
fn membership_by_delegator_ends_with_the_delegation_the_rule_or_an_exclusion() {
    for cause in ["revocation", "expiry", "rule", "exclusion", "block"] {
        let (mut room, owner, alice, _) = start_room();
        let [organization, carol] =
            ["organization", "carol"].map(|name| room.simulation.create_agent(2, name));
        let delegators = vec![organization.address.clone()];
        room.change_members(
            &owner,
            MembershipChange { add_delegators: delegators.clone(), ..Default::default() },
        );
        assert_eq!(room.post_text(&carol, "refused"), Err(ErrorCode::NotMember));
        room.simulation.delegate_to(&organization, &carol, Duration::from_mins(1));
        room.post_text(&carol, "before").unwrap();
        match cause {
            "revocation" => _ = room.simulation.revoke_delegation(&organization, &carol),
            "expiry" => room.simulation.run_for(Duration::from_mins(1)),
            "rule" => room.change_members(
                &owner,
                MembershipChange { remove_delegators: delegators, ..Default::default() },
            ),
            "exclusion" => room.remove_member(&owner, &carol),
            _ => {
                let sender = Some(organization.address.clone());
                let rule = AccessRule { agent: None, sender, access: Some(Access::Block) };
                room.simulation.call_node::<AccessRule>(0, ContactsCommand::SetAccessRule(rule));
            }
        }
        room.simulation.run_for(Duration::from_secs(1));
        room.post_text(&alice, "after").unwrap();
        assert_eq!(room.post_text(&carol, "refused"), Err(ErrorCode::NotMember), "{cause}");
        room.assert_texts(&carol, &["before"]);
    }
}
