//! What one component of the hub tells the others. Every component sees each event within the
//! step that emitted it, so their reactions commit together.

use zoweave_protocol::{AgentId, HubId, ProcessId};
use zoweave_runtime::machine::LinkId;

#[derive(Debug, Clone)]
pub enum Event {
    // From links.
    /// The link that this hub dialed to `hub` is open.
    PeerConnected {
        hub: HubId,
    },
    /// The link to `hub` closed or could not be opened. Frames sent on it may be lost.
    PeerDisconnected {
        hub: HubId,
    },
    /// `hub` runs as `process_id`, according to a hello or a start announcement. The event can
    /// repeat for one process.
    HubRestarted {
        hub: HubId,
        process_id: ProcessId,
    },
    /// A link of any role closed.
    LinkClosed {
        link: LinkId,
    },

    // From the witness.

    // From sessions.
    /// The attach reply for `agent` has been sent on `link`.
    AgentAttached {
        agent: AgentId,
        link: LinkId,
    },
    AgentDetached {
        agent: AgentId,
    },

    // From the machine.
    /// A graceful stop has begun.
    StopRequested,
}
