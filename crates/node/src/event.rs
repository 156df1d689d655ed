//! What one component of the node tells the others. Every component sees each event within the
//! step that emitted it, so their reactions commit together.

#[derive(Debug, Clone)]
pub enum Event {
    // From links and identity.

    // From pins.

    // From the outbox, the inbox and tasks.

    // From the machine.
    /// A graceful stop has begun.
    StopRequested,
}
