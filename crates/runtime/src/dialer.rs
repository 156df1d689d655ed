//! Finds a working route to one hub: the direct one, or a tunnel through a transit hub.
//!
//! Attempts race, and the first link that opens wins. So a dead transit hub needs no timeout, and a
//! stalled link stays in use until there is a better one. docs/protocol/tunnels.md gives the rules.
//!
//! An unmeasured round trip counts as 333 ms. The delay between transit hubs doubles, less a random part of
//! up to half, and doubles again if the target refused the transit hub too. Each failure lowers a transit
//! hub's rank, and ties are broken at random. A sparse link's first attempt prefers the hub's active links,
//! whose state is recent.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use rand::RngExt;
use zoweave_protocol::collections::HashMap;
use zoweave_protocol::{Federation, HubId, Instant, Ticket};

use crate::machine::{LinkStatus, Transit};
use crate::scheduling::{Backoff, RoundTripEstimator};
use crate::{Io, LinkId};

/// An attempt has at least the shortest delay, plus the two round trips of its handshakes, before the
/// next one starts. The longest bounds the load that a hub which is down causes at the transit hubs.
const ATTEMPT_DELAYS: RangeInclusive<Duration> =
    Duration::from_millis(250)..=Duration::from_secs(30);
/// Added before the first tunnel to a hub that refuses connections. It has probably crashed, and its
/// clients' handshakes would delay the transit hubs while they replace it.
const REFUSAL_DELAY: Duration = Duration::from_secs(1);
/// How often the direct route is tried while a tunnel is in use. A switch resends what is in
/// flight, so this also bounds the cost of a path that fails repeatedly.
const DIRECT_RETRY_INTERVAL: Duration = Duration::from_secs(10);
/// How long a link that stalls during a large frame may recover before the first attempt. It doubles
/// with each such link that is lost, until it exceeds the pauses of the path.
const TRANSFER_STALL_DELAYS: RangeInclusive<Duration> =
    Duration::from_secs(1)..=Duration::from_secs(32);
/// That delay is reset after this long without such a stall.
const TRANSFER_BACKOFF_LIFETIME: Duration = Duration::from_mins(10);
/// A link that has recovered from a stall by itself gets twice that stall's duration, up to this, before
/// the next stall starts a race. Its cause was probably a process that lacks CPU time, to which handshakes and a
/// change of the link would only add work.
const MAX_RECOVERY_DELAY: Duration = Duration::from_secs(8);
const RECOVERY_DELAY_LIFETIME: Duration = Duration::from_secs(30);
/// If two links in a row stall this soon after replacing a stalled one, the route is not the cause. That
/// delay then doubles, from `MIN_REPEATED_RACE_DELAY` on.
const REPEATED_STALL_INTERVAL: Duration = Duration::from_secs(5);
const MIN_REPEATED_RACE_DELAY: Duration = Duration::from_secs(1);
/// A hub that is only slow gets the attempts of all its peers at once. For a [sparse](Dialer::is_sparse)
/// link, a stall therefore starts a race only after this long.
const SPARSE_STALL_DELAY: Duration = Duration::from_secs(2);
const SPARSE_DIRECT_RETRY_INTERVAL: Duration = Duration::from_mins(1);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Route {
    Direct,
    Tunnel { transit_hub: HubId },
}

/// The hub to reach, and what the caller knows about the way there.
pub struct Destination<'a> {
    pub hub: HubId,
    pub federation: &'a Federation,
    /// Addresses to dial instead of the federation file's, by hub name.
    pub peer_addresses: &'a BTreeMap<String, String>,
    /// A node's tickets. A hub needs none.
    pub tickets: &'a [Ticket],
}

/// The owner calls [`Self::dial`] whenever it needs a link and has none, at its own pace. Tunnel
/// attempts accompany those calls, so they end when the need does.
#[derive(Default)]
pub struct Dialer {
    /// Whether the link is one of very many to its hub, and no group depends on it.
    pub is_sparse: bool,
    /// The route of the link in use.
    route: Option<Route>,
    is_stalled: bool,
    stalled_at: Instant,
    recovery_delay: Duration,
    recovery_delay_expires_at: Instant,
    /// Whether the previous link was stalled when it ended, until the present one stalls.
    has_replaced_stalled_link: bool,
    opened_at: Instant,
    was_stall_repeated: bool,
    is_refused: bool,
    /// Whether the last link that opened is a tunnel.
    was_tunneled: bool,
    round_trip: Option<Duration>,
    attempts: Vec<(LinkId, Route)>,
    next_attempt_at: Option<Instant>,
    backoff: Backoff,
    /// Counts the links that were lost in [`LinkStatus::StalledInTransfer`].
    transfer_backoff: Backoff,
    transfer_backoff_expires_at: Instant,
    /// Whether the latest stall was such a one.
    is_transfer_at_risk: bool,
    /// By transit hub, the attempts and stalls since its last success.
    failure_counts: HashMap<HubId, u32>,
}

impl Route {
    pub fn transit_hub(self) -> Option<HubId> {
        match self {
            Self::Direct => None,
            Self::Tunnel { transit_hub } => Some(transit_hub),
        }
    }
}

impl Destination<'_> {
    /// Returns `None` if a hub of the route is not in the federation.
    pub fn dial<R>(&self, io: &mut Io<R>, route: Route) -> Option<LinkId> {
        let get_address =
            |hub| Some(self.federation.get_hub(hub)?.select_address(self.peer_addresses));
        let transit = match route {
            Route::Direct => None,
            Route::Tunnel { transit_hub } => Some(Box::new(Transit {
                address: get_address(transit_hub)?.to_owned(),
                key: transit_hub.public_key(),
                ticket: self.tickets.iter().find(|ticket| ticket.member == transit_hub).cloned(),
            })),
        };
        Some(io.dial(get_address(self.hub)?, self.hub.public_key(), transit))
    }
}

impl Dialer {
    /// For an owner that already has a link on the direct route.
    pub fn with_direct_link() -> Self {
        Self { route: Some(Route::Direct), ..Self::default() }
    }

    /// The route of the link in use, if there is one.
    pub fn route(&self) -> Option<Route> {
        self.route
    }

    pub fn is_stalled(&self) -> bool {
        self.is_stalled
    }

    /// Whether there is no link, and the last direct attempt was refused.
    pub fn is_refused(&self) -> bool {
        self.is_refused
    }

    /// The latest measurement, which can be that of a closed link.
    pub fn round_trip(&self) -> Option<Duration> {
        self.round_trip
    }

    /// Returns `None` if `link` has lost to another.
    pub fn get_attempt_route(&self, link: LinkId) -> Option<Route> {
        self.attempts.iter().find(|(other, _)| *other == link).map(|(_, route)| *route)
    }

    pub fn has_direct_attempt(&self) -> bool {
        self.attempts.iter().any(|(_, route)| *route == Route::Direct)
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        self.next_attempt_at
    }

    /// Returns the link of a new direct attempt, unless one is under way.
    pub fn dial<R>(&mut self, io: &mut Io<R>, destination: &Destination) -> Option<LinkId> {
        if self.next_attempt_at.is_none() {
            self.schedule_attempt(io);
        }
        self.start_attempt(io, destination, Route::Direct)
    }

    /// Starts the attempts that are due at [`Self::next_timeout`], and returns their links. Of the
    /// `transit_hubs`, those with a lower rank are tried first.
    pub fn handle_timeout<R>(
        &mut self,
        io: &mut Io<R>,
        destination: &Destination,
        transit_hubs: impl IntoIterator<Item = (HubId, u32)>,
    ) -> Vec<LinkId> {
        let is_link_needed = self.route.is_some() || self.has_direct_attempt();
        // A path that drops only large packets completes a handshake, so the tunnel goes first.
        let prefers_tunnel = self.route == Some(Route::Direct) && self.backoff.failure_count() == 0;
        let mut links = Vec::new();
        if self.route.is_none() || self.is_stalled {
            links.extend(self.start_tunnel_attempt(io, destination, transit_hubs));
            self.backoff.record_failure(ATTEMPT_DELAYS);
        }
        if links.is_empty() || !prefers_tunnel {
            links.extend(self.start_attempt(io, destination, Route::Direct));
        }
        self.next_attempt_at = None;
        if is_link_needed {
            self.schedule_attempt(io);
        }
        links
    }

    /// Takes the place of [`Self::handle_timeout`] while the owner has too many attempts.
    pub fn postpone_attempt(&mut self, deadline: Instant) {
        let is_link_needed = self.route.is_some() || self.has_direct_attempt();
        self.next_attempt_at = is_link_needed.then_some(deadline);
    }

    /// Makes the attempt `link` the link in use. The owner closes the previous one first.
    pub fn handle_link_opened<R>(
        &mut self,
        io: &mut Io<R>,
        destination: &Destination,
        link: LinkId,
    ) {
        let Some(route) = self.remove_attempt(link) else { return };
        self.cancel_attempts(io);
        let hub = destination.federation.format_hub_name(destination.hub);
        if let Route::Tunnel { transit_hub } = route {
            self.failure_counts.swap_remove(&transit_hub);
            let transit_hub = destination.federation.format_hub_name(transit_hub);
            tracing::warn!(hub, transit_hub, "the direct path to a hub fails; using a tunnel");
        } else if self.was_tunneled {
            tracing::info!(hub, "the direct path to a hub works again");
        }
        self.was_tunneled = route != Route::Direct;
        (self.route, self.is_refused, self.opened_at) = (Some(route), false, io.now.monotonic);
        self.schedule_attempt(io);
    }

    /// Returns whether `link` was a direct attempt while no link is in use. The owner then decides
    /// when to dial again.
    pub fn handle_attempt_failure(&mut self, link: LinkId, is_refused: bool) -> bool {
        match self.remove_attempt(link) {
            Some(Route::Direct) if self.route.is_none() => {
                if is_refused && !self.is_refused {
                    self.next_attempt_at = self.next_attempt_at.map(|time| time + REFUSAL_DELAY);
                }
                self.is_refused = is_refused;
                return true;
            }
            // The hub refuses a transit hub too, so it is probably down.
            Some(Route::Tunnel { .. }) if is_refused => {
                self.backoff.record_failure(ATTEMPT_DELAYS);
            }
            _ => {}
        }
        false
    }

    /// Records the `status` of the link in use.
    pub fn handle_status<R>(&mut self, io: &mut Io<R>, status: LinkStatus) {
        match status {
            LinkStatus::Stalled | LinkStatus::StalledInTransfer
                if self.route.is_some() && !self.is_stalled =>
            {
                let now = io.now.monotonic;
                if self.recovery_delay_expires_at <= now {
                    self.recovery_delay = Duration::ZERO;
                }
                let is_repeated = std::mem::take(&mut self.has_replaced_stalled_link)
                    && now < self.opened_at + REPEATED_STALL_INTERVAL;
                if std::mem::replace(&mut self.was_stall_repeated, is_repeated) && is_repeated {
                    self.recovery_delay = (2 * self.recovery_delay)
                        .clamp(MIN_REPEATED_RACE_DELAY, MAX_RECOVERY_DELAY);
                    self.recovery_delay_expires_at = now + RECOVERY_DELAY_LIFETIME;
                }
                (self.is_stalled, self.stalled_at) = (true, now);
                let min_delay = if self.is_sparse { SPARSE_STALL_DELAY } else { Duration::ZERO };
                let mut delay = self.recovery_delay.max(min_delay);
                self.is_transfer_at_risk = status == LinkStatus::StalledInTransfer;
                if self.is_transfer_at_risk {
                    if self.transfer_backoff_expires_at <= now {
                        self.transfer_backoff.reset();
                    }
                    self.transfer_backoff_expires_at = now + TRANSFER_BACKOFF_LIFETIME;
                    delay = delay.max(self.transfer_backoff.compute_delay(TRANSFER_STALL_DELAYS));
                }
                self.next_attempt_at = Some(now + delay);
                if let Some(Route::Tunnel { transit_hub }) = self.route {
                    *self.failure_counts.entry(transit_hub).or_default() += 1;
                }
            }
            LinkStatus::Stalled | LinkStatus::StalledInTransfer => {}
            LinkStatus::Responsive { round_trip } => {
                self.round_trip = Some(round_trip);
                if self.is_stalled {
                    let delay = 2 * io.now.monotonic.duration_since(self.stalled_at);
                    self.recovery_delay = delay.clamp(self.recovery_delay, MAX_RECOVERY_DELAY);
                    self.recovery_delay_expires_at = io.now.monotonic + RECOVERY_DELAY_LIFETIME;
                    self.cancel_attempts(io);
                    self.schedule_attempt(io);
                }
            }
        }
    }

    /// Ends the backoff of the tunnel attempts, because the hub has shown that it is running.
    pub fn reset_backoff<R>(&mut self, io: &mut Io<R>) {
        if let (None, previous @ Some(_)) = (self.route, self.next_attempt_at) {
            self.backoff.reset();
            self.schedule_attempt(io);
            self.next_attempt_at = self.next_attempt_at.min(previous);
        }
    }

    /// Records that the link in use has closed.
    pub fn handle_link_loss(&mut self) {
        if self.route.take().is_some() {
            if self.is_stalled && self.is_transfer_at_risk {
                self.transfer_backoff.record_failure(TRANSFER_STALL_DELAYS);
            }
            self.has_replaced_stalled_link = std::mem::take(&mut self.is_stalled);
            self.next_attempt_at = None;
        }
    }

    fn start_tunnel_attempt<R>(
        &mut self,
        io: &mut Io<R>,
        destination: &Destination,
        transit_hubs: impl IntoIterator<Item = (HubId, u32)>,
    ) -> Option<LinkId> {
        let candidates = transit_hubs.into_iter().filter(|(hub, _)| *hub != destination.hub);
        // The few best hubs are near each other, and so often share a broken path to the destination.
        let min_rank = u32::from(self.is_sparse && self.backoff.failure_count() > 0);
        // Ties are broken at random, which spreads the load.
        let (transit_hub, _) = candidates.min_by_key(|(hub, rank)| {
            (
                min_rank.max(*rank).saturating_add(*self.failure_counts.get(hub).unwrap_or(&0)),
                io.rng.random::<u32>(),
            )
        })?;
        *self.failure_counts.entry(transit_hub).or_default() += 1;
        self.start_attempt(io, destination, Route::Tunnel { transit_hub })
    }

    fn start_attempt<R>(
        &mut self,
        io: &mut Io<R>,
        destination: &Destination,
        route: Route,
    ) -> Option<LinkId> {
        if self.attempts.iter().any(|(_, other)| *other == route) {
            return None;
        }
        destination.dial(io, route).inspect(|&link| self.attempts.push((link, route)))
    }

    fn remove_attempt(&mut self, link: LinkId) -> Option<Route> {
        self.attempts.extract_if(.., |(other, _)| *other == link).next().map(|(_, route)| route)
    }

    fn cancel_attempts<R>(&mut self, io: &mut Io<R>) {
        self.attempts.drain(..).for_each(|(link, _)| io.close(link));
        self.backoff.reset();
        self.is_stalled = false;
    }

    fn schedule_attempt<R>(&mut self, io: &mut Io<R>) {
        let delay = match self.route.filter(|_| !self.is_stalled) {
            Some(Route::Direct) => None,
            Some(Route::Tunnel { .. }) if self.is_sparse => Some(SPARSE_DIRECT_RETRY_INTERVAL),
            Some(Route::Tunnel { .. }) => Some(DIRECT_RETRY_INTERVAL),
            None => Some(self.backoff.compute_delay(ATTEMPT_DELAYS)),
        };
        let round_trip = self.round_trip.unwrap_or(RoundTripEstimator::default().smoothed());
        let min_delay = *ATTEMPT_DELAYS.start() + 2 * round_trip;
        self.next_attempt_at = delay
            .map(|delay| io.now.monotonic + io.rng.random_range(delay / 2..=delay).max(min_delay));
    }
}
