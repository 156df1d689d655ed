//! Which frames may leave before the writes of their step are durable.

use super::feed::FeedRequest;
use super::group::{GroupBody, GroupRequest};
use super::view::{ViewBody, ViewReply};
use super::{
    BroadcastFrame, DirectoryFrame, DuplicateHub, FederationFrame, Frame, Hello, LinkError,
    RegisterFrame, ReplicaFrame, SessionFrame,
};

/// A frame that stays true if a crash undoes the step that sends it.
///
/// The kinds of frame for which that always holds convert with `From`.
#[derive(Debug)]
pub struct EarlyFrame(Frame);

impl EarlyFrame {
    /// The caller states that `frame` depends on no write that is not yet durable.
    ///
    /// # Panics
    ///
    /// If [`Frame::requires_commit`] holds.
    #[track_caller]
    pub fn new(frame: impl Into<Frame>) -> Self {
        let frame = frame.into();
        assert!(!frame.requires_commit(), "this frame must wait for the commit of its step");
        Self(frame)
    }
}

impl Frame {
    /// Whether the receiver relies on the sender's disk for any frame of this kind.
    pub fn requires_commit(&self) -> bool {
        match self {
            Self::Group(frame) => matches!(
                frame.body,
                GroupBody::Reply(_)
                    | GroupBody::Request(
                        GroupRequest::Propose(_)
                            | GroupRequest::Confirm(_)
                            | GroupRequest::Renew(_)
                            | GroupRequest::ConfirmRenewal { .. }
                    )
            ),
            // No quorum counts a state as a vote, so it may include writes that a crash will lose.
            Self::View(frame) => matches!(
                frame.body,
                ViewBody::Reply(ViewReply::Granted | ViewReply::Voted { .. })
                    | ViewBody::FeedRequest(FeedRequest::Acknowledge { .. })
            ),
            Self::Session(frame) => matches!(
                frame,
                SessionFrame::Login(_)
                    | SessionFrame::Report { .. }
                    | SessionFrame::Leave
                    | SessionFrame::Left
            ),
            Self::Federation(frame) => matches!(frame, FederationFrame::Report(_)),
            Self::Replica(frame) => matches!(frame, ReplicaFrame::Acknowledge { .. }),
            _ => false,
        }
    }
}

impl From<EarlyFrame> for Frame {
    fn from(frame: EarlyFrame) -> Self {
        frame.0
    }
}

macro_rules! allow_early {
    ($($payload:ty),*) => {$(
        impl From<$payload> for EarlyFrame {
            fn from(payload: $payload) -> Self {
                Self(payload.into())
            }
        }
    )*};
}

allow_early!(Hello, LinkError, BroadcastFrame, DirectoryFrame, DuplicateHub, RegisterFrame);
