//! How many messages a stream may transmit after a hop has refused one.
//!
//! The stream then asks for credit with a probe, which has no payload. Each grant is twice the
//! previous one, and is requested once the hub has answered that one's messages. So the path never
//! refuses much more than it has just taken.
//!
//! A grant does not grow after one that the path took longer than [`CUT_THROUGH_TIMEOUT`] to carry.
//! A larger one would only queue on a slow link, ahead of other streams' messages.

use zoweave_protocol::Instant;
use zoweave_protocol::wire::relay::{CUT_THROUGH_TIMEOUT, Credit};

/// A stream that has had a grant of this size without a refusal is limited only by the link's window.
const MAX_GRANT: u32 = 4096;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum StreamCredit {
    #[default]
    Unlimited,
    Limited {
        remaining_count: u32,
        unanswered_count: u32,
        last_grant: u32,
        next_grant: u32,
        granted_at: Instant,
    },
    Requested {
        next_grant: u32,
    },
}

impl StreamCredit {
    pub const REVOKED: Self = Self::Limited {
        remaining_count: 0,
        unanswered_count: 0,
        last_grant: 1,
        next_grant: 1,
        granted_at: Instant(0),
    };

    /// Takes the credit for one message, if there is any.
    pub fn try_take(&mut self) -> bool {
        match self {
            Self::Limited { remaining_count: count @ 1.., .. } => *count -= 1,
            Self::Limited { .. } | Self::Requested { .. } => return false,
            Self::Unlimited => {}
        }
        true
    }

    pub fn record_transmission(&mut self) {
        if let Self::Limited { unanswered_count, .. } = self {
            *unanswered_count += 1;
        }
    }

    /// Returns whether that was the last answer which the next request awaited.
    pub fn record_answer(&mut self, now: Instant, credit: Credit) -> bool {
        let Self::Limited {
            unanswered_count: count @ 1.., last_grant, next_grant, granted_at, ..
        } = self
        else {
            return false;
        };
        if credit == Credit::Scarce && *granted_at + CUT_THROUGH_TIMEOUT <= now {
            *next_grant = *last_grant;
        }
        *count -= 1;
        *count == 0
    }

    /// After a timeout: a copy that was dropped before it left gets no answer.
    pub fn stop_awaiting_answers(&mut self) {
        if let Self::Limited { unanswered_count, .. } = self {
            *unanswered_count = 0;
        }
    }

    /// Returns whether the caller must send a request, because no request or copy is unanswered.
    pub fn begin_request(&mut self) -> bool {
        let Self::Limited { next_grant, unanswered_count: 0, .. } = *self else { return false };
        *self = Self::Requested { next_grant };
        true
    }

    /// A refusal since the request cancels the grant.
    pub fn apply_grant(&mut self, now: Instant) {
        *self = match *self {
            Self::Requested { next_grant } if next_grant > MAX_GRANT => Self::Unlimited,
            Self::Requested { next_grant: grant } => Self::Limited {
                remaining_count: grant,
                unanswered_count: 0,
                last_grant: grant,
                next_grant: 2 * grant,
                granted_at: now,
            },
            other => other,
        };
    }
}
