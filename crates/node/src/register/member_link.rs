//! Keeps a replica's link to one member of the group open.

use std::ops::RangeInclusive;
use std::time::Duration;

use zoweave_protocol::{HubId, Instant, View};
use zoweave_runtime::dialer::{Destination, Dialer};
use zoweave_runtime::scheduling::Backoff;
use zoweave_runtime::{Io, LinkId};

/// A restarted home hub takes its group back after its catch-up, and should find the replicas joined.
const REDIAL_DELAYS: RangeInclusive<Duration> =
    Duration::from_millis(20)..=Duration::from_millis(500);

#[derive(Default)]
pub(super) struct MemberLink {
    pub dialer: Dialer,
    /// Every dialed link that has not closed.
    links: Vec<LinkId>,
    /// The link in use.
    pub link: Option<LinkId>,
    /// The last one that the member announced on that link.
    pub view: Option<View>,
    /// Of the last request that was sent since that announcement.
    pub sent_number: Option<u64>,
    pub has_requested_tickets: bool,
    pub backoff: Backoff,
    next_dial_time: Instant,
}

impl MemberLink {
    pub fn owns(&self, link: LinkId) -> bool {
        self.links.contains(&link)
    }

    /// Starts the attempts that are due.
    pub fn dial<R>(
        &mut self,
        io: &mut Io<R>,
        destination: &Destination,
        transit_hubs: impl Iterator<Item = HubId>,
    ) {
        let now = io.now.monotonic;
        if self.dialer.next_timeout().is_some_and(|time| time <= now) {
            let transit_hubs = transit_hubs.map(|hub| (hub, 0));
            self.links.extend(self.dialer.handle_timeout(io, destination, transit_hubs));
        }
        if self.get_dial_time().is_some_and(|time| time <= now) {
            self.links.extend(self.dialer.dial(io, destination));
            self.next_dial_time = now + *REDIAL_DELAYS.end();
        }
    }

    /// Returns whether `link`, which has opened, is now the link in use.
    pub fn adopt_link<R>(
        &mut self,
        io: &mut Io<R>,
        destination: &Destination,
        link: LinkId,
    ) -> bool {
        if self.dialer.get_attempt_route(link).is_none() {
            return false;
        }
        if let Some(previous) = self.link {
            io.close(previous);
            self.dialer.handle_link_loss();
        }
        self.dialer.handle_link_opened(io, destination, link);
        self.set_link(Some(link));
        true
    }

    pub fn handle_link_closed<R>(&mut self, io: &mut Io<R>, link: LinkId, is_refused: bool) {
        self.links.retain(|other| *other != link);
        if self.link == Some(link) {
            self.dialer.handle_link_loss();
            self.set_link(None);
        } else if !self.dialer.handle_attempt_failure(link, is_refused) {
            return;
        }
        let delay = self.backoff.record_failure_with_jitter(REDIAL_DELAYS, &mut io.rng);
        self.next_dial_time = io.now.monotonic + delay;
    }

    pub fn close_links<R>(self, io: &mut Io<R>) {
        self.links.into_iter().for_each(|link| io.close(link));
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        self.get_dial_time().into_iter().chain(self.dialer.next_timeout()).min()
    }

    fn get_dial_time(&self) -> Option<Instant> {
        (self.link.is_none() && !self.dialer.has_direct_attempt()).then_some(self.next_dial_time)
    }

    fn set_link(&mut self, link: Option<LinkId>) {
        (self.link, self.view, self.sent_number) = (link, None, None);
        self.has_requested_tickets = false;
    }
}
