//! The read budget that an invitation's requests share, and the counter and alert of every limit.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use zoweave_protocol::collections::HashMap;
use zoweave_protocol::wire::LinkError;
use zoweave_protocol::{AlertKind, HubId, Instant, InvitationId};
use zoweave_runtime::LinkId;
use zoweave_runtime::token_bucket::{Rate, TokenBucket};

use crate::Context;
use crate::links::LinkRole;

/// Per hub or invitation, and as much as a link may queue. A step takes up to 100,000 requests, a
/// reply can have megabytes, and the limits on buffers apply only after the step.
const MAX_REPLY_BYTES_PER_STEP: usize = 256 << 20;
/// A flood raises one alert per limit in this time, so it evicts no other alerts.
const ALERT_INTERVAL: Duration = Duration::from_mins(10);

/// A limit on what an invitation or another hub can make this hub store or compute.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Limit {
    /// An invitation's rate of new agents.
    Agents,
    /// An invitation's rate of rotations.
    Rotations,
    /// An invitation's open links.
    Links,
    /// An invitation's rate of reads for watch lists, agent listings and searches.
    Reads,
    /// An invitation's share of what this hub broadcasts.
    BroadcastShare,
    /// The stored bulletins of one origin.
    BroadcastQuota,
    /// The stored logs of a group that this hub cosigns for.
    GroupBytes,
}

#[derive(Default)]
pub(crate) struct LimitState {
    pub refusal_counts: BTreeMap<Limit, u64>,
    next_alert_times: BTreeMap<Limit, Instant>,
    /// Only the hub's operator can add a key, by issuing an invitation.
    read_buckets: HashMap<InvitationId, TokenBucket>,
    /// The size of the immediate replies in the current step.
    reply_bytes: HashMap<Requester, usize>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Requester {
    Hub(HubId),
    Invitation(InvitationId),
}

impl LimitState {
    pub fn end_step(&mut self) {
        self.reply_bytes.clear();
    }
}

impl Limit {
    pub const ALL: [Self; 7] = [
        Self::Agents,
        Self::Rotations,
        Self::Links,
        Self::Reads,
        Self::BroadcastShare,
        Self::BroadcastQuota,
        Self::GroupBytes,
    ];

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Agents => "agents",
            Self::Rotations => "rotations",
            Self::Links => "links",
            Self::Reads => "reads",
            Self::BroadcastShare => "broadcast_share",
            Self::BroadcastQuota => "broadcast_quota",
            Self::GroupBytes => "group_bytes",
        }
    }
}

impl Context<'_> {
    /// Returns `None` for an unauthenticated link.
    pub(crate) fn get_requester(&self, link: LinkId) -> Option<Requester> {
        match self.links.get_role(link) {
            Some(LinkRole::InboundHub(hub) | LinkRole::OutboundHub(hub)) => {
                Some(Requester::Hub(hub))
            }
            _ => self.links.get_invitation(link).map(Requester::Invitation),
        }
    }

    /// Calls `handle_frame` for a frame from `link`, or closes `link` if its hub or invitation has
    /// exceeded [`MAX_REPLY_BYTES_PER_STEP`]. Unauthenticated clients have a byte rate instead.
    pub(crate) fn limit_replies(&mut self, link: LinkId, handle_frame: impl FnOnce(&mut Self)) {
        let Some(requester) = self.get_requester(link) else { return handle_frame(self) };
        let byte_count = self.limits.reply_bytes.get(&requester).copied().unwrap_or(0);
        if let Err(error) =
            LinkError::check_limit("bytes of unsent replies", byte_count, MAX_REPLY_BYTES_PER_STEP)
        {
            return self.reject_link(link, error);
        }
        let position = self.io.get_output_position();
        handle_frame(self);
        self.limits
            .reply_bytes
            .insert(requester, byte_count + self.io.measure_frames_since(position));
    }

    /// Charges work that was done for a node's `link`; a read is about 1 µs. If that uses up the
    /// invitation's budget, it closes the link and returns false.
    pub(crate) fn charge_reads(&mut self, link: LinkId, read_count: usize) -> bool {
        let Some(invitation) = self.links.get_invitation(link) else { return true };
        let rate = self.config.session_limits.read_rate();
        let bucket = self.limits.read_buckets.entry(invitation).or_default();
        let is_admitted = bucket.try_take(rate, self.io.now.monotonic, read_count as u64);
        if !is_admitted {
            self.reject_for_reads(link, invitation);
        }
        is_admitted
    }

    /// Closes a new `link` and returns false, unless `invitation` has half of its read budget. A
    /// node sends its whole watch list on a new link, and might never finish with less.
    pub(crate) fn require_read_budget(&mut self, link: LinkId, invitation: InvitationId) -> bool {
        let rate = self.config.session_limits.read_rate();
        let half_rate = Rate { burst_tokens: rate.burst_tokens / 2, ..rate };
        let bucket = self.limits.read_buckets.get(&invitation);
        let has_budget =
            bucket.is_none_or(|bucket| bucket.has_tokens(half_rate, self.io.now.monotonic));
        if !has_budget {
            self.reject_for_reads(link, invitation);
        }
        has_budget
    }

    /// Reports `limit`, and closes `link` with the same `error`.
    pub(crate) fn reject_for_limit(&mut self, link: LinkId, limit: Limit, error: LinkError) {
        self.report_limit(limit, &error);
        self.reject_link(link, error);
    }

    /// Counts one refusal. `detail` names the party that is over `limit`.
    pub(crate) fn report_limit(&mut self, limit: Limit, detail: impl Display) {
        let now = self.io.now.monotonic;
        *self.limits.refusal_counts.entry(limit).or_default() += 1;
        let next_alert_at = self.limits.next_alert_times.entry(limit).or_default();
        if *next_alert_at <= now {
            let detail = format!("{}: {detail}", limit.as_str());
            if self.alerts.raise(self.io, AlertKind::LimitReached, None, detail) {
                *next_alert_at = now + ALERT_INTERVAL;
            }
        }
    }

    fn reject_for_reads(&mut self, link: LinkId, invitation: InvitationId) {
        let rate = self.config.session_limits.read_rate();
        let unit =
            format!("the reads for watch lists, listings and searches of invitation {invitation}");
        self.reject_for_limit(link, Limit::Reads, rate.build_error(unit));
    }
}
