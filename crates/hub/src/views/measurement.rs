//! Measures what this member would add to a message's wait as the group's primary.
//!
//! The link's part is a `Ping` to all members until a majority has answered, less each one's shortest round
//! trip. A primary also counts the wait for up to 64 KiB of unacknowledged batches, and has the others'
//! pings padded to that size. The processor's part is the time per second in which the process could not
//! run, over the last 5 s and without its longest pause, plus what 10 ms of work would wait for a core. A
//! pause of more than 333 ms counts for 15 times its length, up to a minute.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use zoweave_protocol::collections::HashMap;
use zoweave_protocol::wire::view::ViewRequest;
use zoweave_protocol::{HubId, Instant};
use zoweave_runtime::store::CommitNumber;

use super::member::Member;
use super::requests::{OpenRequest, Purpose};
use super::voter::VOTES;
use crate::Context;

/// A measurement also answers the requests that arrive this long after its start.
const MAX_RESULT_AGE: Duration = Duration::from_millis(100);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Resource {
    Disk,
    Link,
    Processor,
}

#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Delays {
    /// From a write until it is durable.
    pub sync: Duration,
    /// What the round trip to a majority exceeds its distance by.
    pub link: Duration,
    /// What repeated pauses cost per second, and the wait for a core.
    pub pause: Duration,
}

impl Delays {
    pub fn compute_total(self) -> Duration {
        self.sync + self.link + self.pause
    }

    /// A pause also prolongs the other two, but not the reverse.
    pub fn find_slowest_resource(self) -> Resource {
        match self {
            _ if 4 * self.pause >= self.compute_total() => Resource::Processor,
            _ if self.sync >= self.link => Resource::Disk,
            _ => Resource::Link,
        }
    }
}

#[derive(Default)]
pub(super) struct Measurements {
    running: Option<Measurement>,
    /// With its start.
    pub latest: Option<(Instant, Delays)>,
    /// The shortest round trip to each member. It outlasts a link, which can reopen while the path is slow.
    distances: HashMap<HubId, Duration>,
}

struct Measurement {
    started_at: Instant,
    commit: CommitNumber,
    sync_delay: Option<Duration>,
    echo_count: usize,
    link_delay: Duration,
    /// A member whose echo is needed even if a majority has answered.
    required_member: Option<HubId>,
}

impl Measurements {
    /// Returns how long the running measurement has taken, if there is one.
    pub fn get_age(&self, context: &Context) -> Duration {
        let start = self.running.as_ref().map(|running| running.started_at);
        start.map_or(Duration::ZERO, |start| context.io.now.monotonic.duration_since(start))
    }

    /// The next echoes correct any excess.
    pub fn extend_distances(&mut self, extension: Duration) {
        self.distances.values_mut().for_each(|distance| *distance += extension);
    }

    fn get_distance(&mut self, context: &Context, member: HubId) -> Option<Duration> {
        let known = self.distances.get(&member).copied();
        known.or_else(|| {
            Some(*self.distances.entry(member).or_insert(context.links.get_round_trip(member)?))
        })
    }
}

impl Member {
    /// Returns a result from `request_time` or later. Without one, a measurement is running afterwards.
    pub fn poll_delays(
        &mut self,
        context: &mut Context,
        request_time: Instant,
        padding_bytes: u16,
    ) -> Option<Delays> {
        let is_fresh = |(start, _): &(Instant, _)| *start + MAX_RESULT_AGE >= request_time;
        let delays = self.measurements.latest.filter(is_fresh).map(|(_, delays)| delays);
        if delays.is_none() && self.measurements.running.is_none() {
            context.io.store.put(&VOTES, &self.group.home, &self.voter.votes);
            let commit = context.io.request_sync();
            self.wakeup.request_flush_after(context, commit);
            for member in Vec::from_iter(self.group.members()) {
                // The leader's links are the ones under suspicion.
                let length =
                    if Some(member) == self.get_leader() { 0 } else { padding_bytes.into() };
                let ping = ViewRequest::Ping { padding: vec![0; length] };
                self.send_request(context, Purpose::Ping, [member], ping);
            }
            self.measurements.running = Some(Measurement {
                started_at: context.io.now.monotonic,
                commit,
                sync_delay: None,
                echo_count: 0,
                link_delay: Duration::ZERO,
                // Of a follower's links, only that one carries enough to show a lack of bandwidth.
                required_member: (self.get_followed_view().map(|view| view.primary))
                    .filter(|_| self.slowness.is_held_for(context, Resource::Link)),
            });
        }
        delays
    }

    pub fn record_echo(&mut self, context: &Context, ping: &OpenRequest) {
        let round_trip = context.io.now.monotonic.duration_since(ping.sent_at);
        let distance = (self.measurements.get_distance(context, ping.peer))
            .map_or(round_trip, |distance| distance.min(round_trip));
        self.measurements.distances.insert(ping.peer, distance);
        let needed_count = self.count_needed_followers();
        let Some(running) = &mut self.measurements.running else { return };
        let is_required = running.required_member.take_if(|hub| *hub == ping.peer).is_some();
        running.echo_count += 1;
        if is_required || running.echo_count <= needed_count {
            running.link_delay = running.link_delay.max(round_trip - distance);
        }
    }

    pub fn advance_measurement(&mut self, context: &mut Context) {
        let (needed_count, primary) =
            (self.count_needed_followers(), self.get_followed_view().map(|view| view.primary));
        let Some(running) = &mut self.measurements.running else { return };
        if !context.io.is_durable(running.commit) {
            return self.wakeup.request_flush_after(context, running.commit);
        }
        let started_at = running.started_at;
        running.sync_delay.get_or_insert(context.io.now.monotonic.duration_since(started_at));
        running.required_member.take_if(|member| Some(*member) != primary);
        if running.echo_count >= needed_count && running.required_member.is_none() {
            self.requests.cancel_requests(Purpose::Ping);
            self.measurements.latest = Some((started_at, self.estimate_delays(context)));
            self.measurements.running = None;
        }
    }

    /// Returns lower bounds, from the running measurement or else from the work in progress.
    pub fn estimate_delays(&mut self, context: &Context) -> Delays {
        let now = context.io.now.monotonic;
        let pause = context.io.delays.compute_pause_rate(now) + context.io.delays.core_delay;
        let link = self.estimate_feed_delay(context);
        let Some(running) = &self.measurements.running else {
            return Delays { sync: context.io.measure_sync_wait(), link, pause };
        };
        let age = now.duration_since(running.started_at);
        let (sync, link) = (running.sync_delay.unwrap_or(age), link.max(running.link_delay));
        let awaited_members = match running.echo_count < self.count_needed_followers() {
            true => self.requests.list_peers([Purpose::Ping]),
            false => Vec::from_iter(running.required_member),
        };
        let distances =
            awaited_members.into_iter().map(|hub| self.measurements.get_distance(context, hub));
        let overdue = distances.flatten().max().map(|distance| age.saturating_sub(distance));
        Delays { sync, link: link.max(overdue.unwrap_or_default()), pause }
    }

    /// With this member, they are a majority.
    pub fn count_needed_followers(&self) -> usize {
        self.group.members().count() / 2
    }

    /// Returns by how much the acknowledgements that a confirmation needs are overdue.
    fn estimate_feed_delay(&mut self, context: &Context) -> Duration {
        let followers = self.subscribers.iter().filter(|feed| feed.stored_index.is_some());
        let mut delays = Vec::from_iter(followers.filter_map(|feed| {
            let distance = self.measurements.get_distance(context, feed.peer)?;
            let wait = feed.measure_wait(context.io.now.monotonic).saturating_sub(distance);
            // The others' pings carry no more than this.
            let share = f64::from(u16::MAX) / feed.unacknowledged_bytes.max(u16::MAX.into()) as f64;
            Some(wait.mul_f64(share))
        }));
        delays.sort_unstable();
        delays.get(self.count_needed_followers().saturating_sub(1)).copied().unwrap_or_default()
    }
}
