//! Divides the process's limit on open files, so that connections never take what the store needs.

/// For the standard streams, the listeners, the event loops and the redo log.
const FIXED_DESCRIPTOR_COUNT: usize = 32;

/// Connections get fourteen sixteenths, and segments one. The last is for files that are open only
/// briefly: the output of checkpoints and compactions, secrets, and the sockets of name lookups.
#[derive(Debug, Clone, Copy)]
pub struct DescriptorBudget {
    /// Dialed and accepted, in any state.
    pub link_count: usize,
    pub http_connection_count: usize,
}

impl DescriptorBudget {
    pub fn for_hub() -> Self {
        Self::divide_limit(13)
    }

    /// A node has a link for each agent at most, and a connection for each waiting application.
    pub fn for_node() -> Self {
        Self::divide_limit(7)
    }

    /// The store reads further segments without keeping them open.
    pub(crate) fn count_segments() -> usize {
        compute_sixteenth()
    }

    fn divide_limit(link_sixteenths: usize) -> Self {
        let sixteenth = compute_sixteenth();
        Self {
            link_count: link_sixteenths * sixteenth,
            http_connection_count: (14 - link_sixteenths) * sixteenth,
        }
    }
}

fn compute_sixteenth() -> usize {
    let limit = rustix::process::getrlimit(rustix::process::Resource::Nofile).current;
    let limit = limit.and_then(|limit| limit.try_into().ok()).unwrap_or(usize::MAX);
    (limit.saturating_sub(FIXED_DESCRIPTOR_COUNT) / 16).max(1)
}
