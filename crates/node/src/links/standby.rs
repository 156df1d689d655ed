//! Idle links to the members of a group that are not its primary.
//!
//! A member takes over only while a node has joined it, and announces its view on that link, which
//! then becomes the first link. A failover therefore needs no handshake.

use std::ops::RangeInclusive;
use std::time::Duration;

use zoweave_protocol::wire::SessionFrame;
use zoweave_protocol::{Digest, Frame, HubId, Instant, Now, ProcessId, View};
use zoweave_runtime::LinkId;
use zoweave_runtime::scheduling::Backoff;

use super::{GroupLinks, JOIN_TIMEOUT, JoinedLink, Links, dial_hub};
use crate::Context;

const REDIAL_DELAYS: RangeInclusive<Duration> = Duration::from_millis(50)..=Duration::from_secs(2);
/// The backup can be down, paused or slow without the node's knowledge, so one more cosigner is joined.
const STANDBY_COSIGNER_COUNT: usize = 2;
/// While the primary fails, one further cosigner is joined after each such interval.
const TAKEOVER_TIMEOUT: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Standby {
    pub link: Option<LinkId>,
    pub binding: Option<Digest>,
    pub hub_process_id: Option<ProcessId>,
    /// The member's wall clock, and this node's monotonic clock when that reading arrived.
    clock_reading: Option<Now>,
    pub is_joined: bool,
    pub view: Option<View>,
    failures: Backoff,
    next_dial_at: Instant,
}

impl Standby {
    /// Lets a member that becomes the primary confirm the wall clock of a node without a hub's time.
    /// The reading may predate a suspension, so it must not contradict that clock.
    pub fn confirm_wall_clock(&self, context: &mut Context) {
        let (Some(reading), now) = (self.clock_reading, context.io.now) else { return };
        let hub_time = reading.wall + now.monotonic.duration_since(reading.monotonic);
        if context.io.clock.get_reference_time().is_none()
            && now.wall.abs_diff(hub_time) <= context.config.settings.max_clock_skew
        {
            context.io.clock.set_reference_time(hub_time);
        }
    }
}

impl Links {
    pub(crate) fn is_standby_link(&mut self, link: LinkId) -> bool {
        self.find_standby(link).is_some()
    }

    /// Returns the joined link to `home` while another member is the primary.
    pub(crate) fn get_home_standby_link(&self, home: HubId) -> Option<JoinedLink> {
        let standby =
            self.groups.get(&home)?.standbys.get(&home).filter(|standby| standby.is_joined)?;
        Some(JoinedLink { link: standby.link?, binding: standby.binding? })
    }

    pub(crate) fn list_home_standby_links(&self) -> impl Iterator<Item = (HubId, LinkId)> {
        self.groups.keys().filter_map(|&home| Some((home, self.get_home_standby_link(home)?.link)))
    }

    /// The inverse of [`Self::get_home_standby_link`].
    pub(crate) fn find_standby_home(&self, link: LinkId) -> Option<HubId> {
        self.list_home_standby_links().find(|&(_, joined)| joined == link).map(|(home, _)| home)
    }

    /// Returns a joined standby link to another hub than that of the lookup link.
    pub(crate) fn get_standby_watch_link(&self) -> Option<LinkId> {
        let group_index = self.connections.get(&self.get_lookup_link()?)?.slot.group_index;
        let standbys = self.groups[group_index].standbys.values();
        standbys.filter(|standby| standby.is_joined).filter_map(|standby| standby.link).min()
    }

    /// Lists the members that have not failed and need a standby link, with that link once it has joined.
    pub(crate) fn list_standby_members(&self) -> impl Iterator<Item = (HubId, Option<LinkId>)> {
        let standbys = self.groups.values().flat_map(|group| &group.standbys);
        standbys
            .filter(|(_, standby)| standby.failures.failure_count() == 0)
            .map(|(&member, standby)| (member, standby.link.filter(|_| standby.is_joined)))
    }

    pub(crate) fn handle_standby_frame(
        &mut self,
        context: &mut Context,
        link: LinkId,
        frame: Frame,
    ) {
        let Some((group_index, standby)) = self.find_standby(link) else { return };
        match frame {
            Frame::Hello(hello) => {
                standby.hub_process_id = Some(hello.process_id);
                standby.clock_reading = Some(Now { wall: hello.sent_at, ..context.io.now });
            }
            Frame::Session(SessionFrame::Joined) => {
                standby.is_joined = true;
                standby.failures.reset();
                self.join_timers.cancel(&link);
            }
            Frame::Session(SessionFrame::View(view)) => {
                standby.view = Some(view);
                self.adopt_view(context, group_index, view);
            }
            Frame::Session(frame @ SessionFrame::CheckLink { .. }) => {
                if let Some(first_link) = self.groups[group_index].slots[0].joined {
                    context.io.send(first_link.link, frame);
                }
            }
            _ => {}
        }
    }

    pub(super) fn handle_standby_opened(
        &mut self,
        context: &mut Context,
        link: LinkId,
        binding: Digest,
    ) {
        for group in self.groups.values_mut() {
            let mut standbys = group.standbys.iter_mut();
            if let Some((&member, standby)) = standbys.find(|(_, known)| known.link == Some(link)) {
                standby.binding = Some(binding);
                return group.send_join(context, (link, binding), member);
            }
        }
    }

    pub(super) fn handle_standby_closed(&mut self, context: &mut Context, link: LinkId) {
        self.join_timers.cancel(&link);
        if let Some((_, standby)) = self.find_standby(link) {
            let delay =
                standby.failures.record_failure_with_jitter(REDIAL_DELAYS, &mut context.io.rng);
            let next_dial_at = context.io.now.monotonic + delay;
            *standby = Standby { failures: standby.failures, next_dial_at, ..Standby::default() };
        }
    }

    /// Also returns the index of the link's group.
    pub(super) fn find_standby(&mut self, link: LinkId) -> Option<(usize, &mut Standby)> {
        self.groups.values_mut().enumerate().find_map(|(index, group)| {
            Some((index, group.standbys.values_mut().find(|standby| standby.link == Some(link))?))
        })
    }

    pub(super) fn update_standbys(&mut self, context: &mut Context, group_index: usize) {
        let (group, now) = (&mut self.groups[group_index], context.io.now.monotonic);
        group.failing_since =
            group.is_primary_failing().then(|| group.failing_since.unwrap_or(now));
        let timeout_count = group.failing_since.map_or(0, |start| {
            (now.duration_since(start).as_millis() / TAKEOVER_TIMEOUT.as_millis()) as usize
        });
        let cosigner_count = STANDBY_COSIGNER_COUNT + timeout_count;
        let members = group.select_standby_members(cosigner_count);
        for (_, standby) in group.standbys.extract_if(.., |member, _| !members.contains(member)) {
            standby.link.inspect(|&link| context.io.close(link));
        }
        group.next_standby_update =
            (group.failing_since.filter(|_| cosigner_count < group.tickets.len()))
                .map(|start| start + TAKEOVER_TIMEOUT * (timeout_count as u32 + 1));
        for member in members {
            let standby = group.standbys.entry(member).or_default();
            if standby.link.is_some() {
                continue;
            }
            if standby.next_dial_at > now {
                let times = group.next_standby_update.into_iter().chain([standby.next_dial_at]);
                group.next_standby_update = times.min();
            } else if let Some(link) = dial_hub(context, member) {
                standby.link = Some(link);
                self.join_timers.set(link, now + JOIN_TIMEOUT);
            }
        }
    }
}

impl GroupLinks {
    /// A single cosigner never takes over.
    pub(super) fn expects_takeover(&self) -> bool {
        self.tickets.len() > 1 && self.standbys.values().any(|standby| standby.is_joined)
    }

    /// Selects the home hub, and cosigners from the backup on, until `cosigner_count` have no failed link.
    fn select_standby_members(&self, cosigner_count: usize) -> Vec<HubId> {
        if !self.is_active {
            return Vec::new();
        }
        let mut members = Vec::from_iter(self.tickets.iter().map(|ticket| ticket.member));
        members.retain(|member| *member != self.primary);
        members.sort_by_key(|member| Some(*member) != self.view.map(|view| view.backup));
        let has_failed = |member: &HubId| {
            self.standbys.get(member).is_some_and(|standby| standby.failures.failure_count() > 0)
        };
        let mut working_indexes = (0..members.len()).filter(|&index| !has_failed(&members[index]));
        if let Some(index) = working_indexes.nth(cosigner_count.max(1) - 1) {
            members.truncate(index + 1);
        }
        members.extend(Some(self.invitation.hub).filter(|home| *home != self.primary));
        members
    }
}
