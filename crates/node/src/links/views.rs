//! Moves a group's links to the primary of its latest view.

use std::time::Duration;

use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::{HubId, View};
use zoweave_runtime::dialer::Dialer;
use zoweave_runtime::{LinkId, Table};

use super::standby::Standby;
use super::{Connection, GroupLinks, Links, Outage, SlotId};
use crate::{Context, table_ids};

/// By home hub. It only tells a new process which members to dial first.
pub(super) const VIEWS: Table<HubId, View> = Table::new(table_ids::GROUP_VIEWS);
/// A member that was restored alone learns its group's view well within this time.
const LOST_VIEW_TIMEOUT: Duration = Duration::from_secs(10);

impl Links {
    pub(crate) fn handle_view(&mut self, context: &mut Context, link: LinkId, view: View) {
        let group_index = self.connections[&link].slot.group_index;
        self.groups[group_index].record_primary_view(context, view);
        self.adopt_view(context, group_index, view);
    }

    /// Overlapping restores of a majority can erase a view. Its own primary then stays below it.
    pub(super) fn discard_lost_view(&mut self, context: &mut Context, group_index: usize) {
        let (group, now) = (&mut self.groups[group_index], context.io.now.monotonic);
        let Some((view, _)) = group.lower_view.take_if(|(_, deadline)| *deadline <= now) else {
            return;
        };
        tracing::warn!(hub = %group.primary, "the primary has lost its view; following an earlier one");
        // New links repeat the announcements that were ignored.
        for (_, standby) in std::mem::take(&mut group.standbys) {
            standby.link.inspect(|&link| context.io.close(link));
        }
        group.max_view_number = 0;
        self.adopt_view(context, group_index, view);
    }

    /// Ignores a lower view, whose primary may not know that it is deposed.
    pub(super) fn adopt_view(&mut self, context: &mut Context, group_index: usize, view: View) {
        let group = &mut self.groups[group_index];
        if view.number <= group.max_view_number && !mutation::is_removed(Rule::NodeKeepsHighestView)
        {
            return;
        }
        (group.max_view_number, group.lower_view) = (view.number, None);
        if group.view.replace(view) != Some(view) {
            context.io.store.put(&VIEWS, &group.invitation.hub, &view);
        }
        self.follow_primary(context, group_index);
    }

    /// Without a ticket for the view's primary, the node waits for the home hub.
    pub(super) fn follow_primary(&mut self, context: &mut Context, group_index: usize) {
        let group = &mut self.groups[group_index];
        let home = group.invitation.hub;
        let primary = group.view.map(|view| view.primary);
        let primary = primary.filter(|member| group.find_ticket(*member).is_some()).unwrap_or(home);
        if primary == group.primary || self.is_stopping {
            return;
        }
        let [home_name, primary_name] =
            [home, primary].map(|hub| context.federation.format_hub_name(hub));
        tracing::info!(home = home_name, primary = primary_name, "following a new primary");
        for (link, _) in self.attempts.extract_if(.., |_, index| *index == group_index) {
            context.io.close(link);
        }
        // A link that closes after an error logs no warning.
        group.last_error = Some(String::new());
        let slot = SlotId { group_index, index: 0 };
        self.close_link(context, slot, "deposed");

        let (group, now) = (&mut self.groups[group_index], context.io.now.monotonic);
        group.primary = primary;
        group.outage = Some(Outage { started_at: now, next_dial_at: now });
        (group.dialer, group.last_error, group.failing_since) = Default::default();
        let Some(ref standby @ Standby { link: Some(link), binding, hub_process_id, view, .. }) =
            group.standbys.swap_remove(&primary)
        else {
            return;
        };
        if !standby.is_joined {
            return context.io.close(link);
        }
        standby.confirm_wall_clock(context);
        (group.dialer, group.is_active) = (Dialer::with_direct_link(), true);
        group.slots[0].link = Some(link);
        self.connections.insert(link, Connection { slot, binding, hub_process_id, refusal: None });
        self.handle_joined(context, link);
        if let Some(view) = view {
            self.groups[group_index].record_primary_view(context, view);
        }
    }
}

impl GroupLinks {
    fn record_primary_view(&mut self, context: &Context, view: View) {
        let deadline = (self.lower_view)
            .map_or(context.io.now.monotonic + LOST_VIEW_TIMEOUT, |(_, deadline)| deadline);
        self.lower_view = (view.number < self.max_view_number).then_some((view, deadline));
    }
}
