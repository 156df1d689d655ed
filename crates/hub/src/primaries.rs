//! Which member serves each group, as far as this hub knows.
//!
//! A member reports a new primary to each hub that has a link to it. A hub that the primary fails also
//! asks the members. Either way they report each later view for as long as the link stays open.
//! Reports are unsigned, so one cosigner's report never diverts a group's traffic.

use std::collections::BTreeMap;

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::wire::group::GroupView;
use zoweave_protocol::wire::{EarlyFrame, LookupFrame};
use zoweave_protocol::{Group, HubId};

use crate::{Context, Event};

/// By home hub, the groups whose members were asked.
#[derive(Default)]
pub(crate) struct Primaries(HashMap<HubId, WatchedGroup>);

#[derive(Default)]
struct WatchedGroup {
    primary: Option<HubId>,
    /// The members that were asked or have reported on their current link, and the latest report of each.
    reports: BTreeMap<HubId, Option<GroupView>>,
}

impl Context<'_> {
    /// Returns the hub to which lookups and mail for the agents of `home` go.
    pub fn get_primary(&self, home: HubId) -> HubId {
        self.primaries.0.get(&home).and_then(|group| group.primary).unwrap_or(home)
    }

    /// Asks the members of the group of `home` for its view, unless they report it already.
    /// [`Event::PrimaryChanged`] follows if another member serves the group, now or later.
    pub fn suspect_primary(&mut self, home: HubId) {
        let federation = self.federation.clone();
        for member in federation.get_group(home).into_iter().flat_map(Group::members) {
            let reports = &mut self.primaries.0.entry(home).or_default().reports;
            if member != self.hub_id && !reports.contains_key(&member) {
                reports.insert(member, None);
                self.send_early_to_hub(member, EarlyFrame::new(LookupFrame::WatchView { home }));
            }
        }
    }

    /// Records that `member`, which may be this hub, has installed `view`.
    pub(crate) fn record_view_report(&mut self, home: HubId, member: HubId, view: GroupView) {
        if !self
            .federation
            .get_group(home)
            .is_some_and(|group| group.contains(member) && group.contains(view.primary))
        {
            return;
        }
        let old_primary = self.get_primary(home);
        let group = self.primaries.0.entry(home).or_default();
        let is_watched = group.reports.insert(member, Some(view)).is_some() || old_primary != home;
        let is_credible = |&(reporter, view): &(&HubId, &Option<GroupView>)| {
            [home, self.hub_id].contains(reporter)
                || group.reports.values().filter(|report| *report == view).count() > 1
        };
        let latest = group.reports.iter().filter(is_credible).filter_map(|(_, view)| *view).max();
        group.primary = latest.map(|view| view.primary).or(group.primary);
        if self.get_primary(home) != old_primary {
            self.emit(Event::PrimaryChanged { home });
        }
        // A hub that has no use for the group does not dial its members.
        if is_watched && self.get_primary(home) != view.primary {
            self.suspect_primary(home);
        }
    }

    /// Discards the views whose primary has left the group. No member tells that hub of a later one.
    pub(crate) fn discard_former_primaries(&mut self) {
        self.primaries.0.retain(|&home, group| {
            let is_member =
                |hub| self.federation.get_group(home).is_some_and(|group| group.contains(hub));
            let is_valid = group.primary.is_none_or(is_member);
            if !is_valid {
                self.events.push_back(Event::PrimaryChanged { home });
            }
            is_valid
        });
    }

    /// Discards the reports of `hub`, whose link has closed.
    pub(crate) fn discard_view_reports(&mut self, hub: HubId) {
        self.primaries.0.retain(|&home, group| {
            group.reports.remove(&hub);
            if group.reports.is_empty() && group.primary.is_some_and(|primary| primary != home) {
                self.events.push_back(Event::PrimaryChanged { home });
            }
            !group.reports.is_empty()
        });
    }
}
