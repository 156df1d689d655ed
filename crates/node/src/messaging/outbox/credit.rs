//! How many messages a stream may transmit after a hop has refused one.
//!
//! The stream then asks for credit with a probe, which has no payload. Each grant is twice the
//! previous one, and is requested once the hub has answered that one's messages. So the path never
//! refuses much more than it has just taken.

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
    },
    Requested {
        last_grant: u32,
    },
}

impl StreamCredit {
    pub const REVOKED: Self =
        Self::Limited { remaining_count: 0, unanswered_count: 0, last_grant: 0 };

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
    pub fn record_answer(&mut self) -> bool {
        let Self::Limited { unanswered_count: count @ 1.., .. } = self else { return false };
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
        let Self::Limited { last_grant, unanswered_count: 0, .. } = *self else { return false };
        *self = Self::Requested { last_grant };
        true
    }

    /// A refusal since the request cancels the grant.
    pub fn apply_grant(&mut self) {
        *self = match *self {
            Self::Requested { last_grant: MAX_GRANT.. } => Self::Unlimited,
            Self::Requested { last_grant } => {
                let grant = (2 * last_grant).max(1);
                Self::Limited { remaining_count: grant, unanswered_count: 0, last_grant: grant }
            }
            other => other,
        };
    }
}
