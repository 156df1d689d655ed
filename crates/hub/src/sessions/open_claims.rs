//! The claims that each agent had not ended at its latest report.
//!
//! A recovered node returns these to their consumers. A stale one could run a handler twice, while a
//! missing one only fails its message. So they are neither stored nor replicated, and any gap in an
//! agent's reports discards them.

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::session_log::{
    ClaimHolder, MAX_OPEN_CLAIM_COUNT, OpenClaimChanges, SessionEntry,
};
use zoweave_protocol::{AgentId, StateVersion};

const MAX_TOTAL_COUNT: usize = 8 * MAX_OPEN_CLAIM_COUNT;

type Holders = HashMap<[u8; 16], ClaimHolder>;

#[derive(Default)]
pub(super) struct OpenClaims {
    by_agent: HashMap<AgentId, (StateVersion, Holders)>,
    total_count: usize,
}

impl OpenClaims {
    /// Takes the changes out of `report`.
    pub fn apply_report(&mut self, agent: AgentId, report: &mut SessionEntry) {
        let OpenClaimChanges { base_counter, changes } = std::mem::take(&mut report.open_claims);
        let base = base_counter.map(|counter| StateVersion { counter, ..report.version });
        let previous = self.remove_agent(agent).filter(|(version, _)| Some(*version) == base);
        let (_, mut holders) = previous.unwrap_or_default();
        for (digest, holder) in changes {
            holders.swap_remove(&digest);
            if let Some(holder) = holder.filter(|_| holders.len() < MAX_OPEN_CLAIM_COUNT) {
                holders.insert(digest, holder);
            }
        }
        while self.total_count + holders.len() > MAX_TOTAL_COUNT
            && let Some((&evicted_agent, _)) = self.by_agent.first()
        {
            self.remove_agent(evicted_agent);
        }
        if !holders.is_empty() {
            holders.shrink_to(4 * holders.len());
            self.total_count += holders.len();
            self.by_agent.insert(agent, (report.version, holders));
        }
    }

    /// Returns no claim unless this process has received the report of `logged_version`.
    pub fn list_claims(&self, agent: AgentId, logged_version: StateVersion) -> OpenClaimChanges {
        let current = self.by_agent.get(&agent).filter(|(version, _)| *version == logged_version);
        let holders = current.into_iter().flat_map(|(_, holders)| holders);
        let changes = holders.map(|(digest, holder)| (*digest, Some(*holder))).collect();
        OpenClaimChanges { base_counter: None, changes }
    }

    fn remove_agent(&mut self, agent: AgentId) -> Option<(StateVersion, Holders)> {
        self.by_agent.swap_remove(&agent).inspect(|(_, holders)| self.total_count -= holders.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_version(counter: u64) -> StateVersion {
        StateVersion { counter, ..StateVersion::default() }
    }

    fn report_claim(claims: &mut OpenClaims, base_counter: Option<u64>, counter: u64) -> usize {
        let changes = vec![([counter as u8; 16], Some(ClaimHolder::default()))];
        let (version, open_claims) =
            (build_version(counter), OpenClaimChanges { base_counter, changes });
        let mut report = SessionEntry { version, open_claims, ..SessionEntry::default() };
        claims.apply_report(AgentId::MIN, &mut report);
        claims.list_claims(AgentId::MIN, version).changes.len()
    }

    #[test]
    fn missed_report_discards_the_open_claims() {
        let mut claims = OpenClaims::default();
        assert_eq!(report_claim(&mut claims, None, 1), 1);
        assert_eq!(report_claim(&mut claims, Some(1), 2), 2);
        assert_eq!(claims.list_claims(AgentId::MIN, build_version(3)).changes, []);
        assert_eq!(report_claim(&mut claims, Some(3), 4), 1);
        assert_eq!(report_claim(&mut claims, None, 5), 1);
        assert_eq!(claims.total_count, 1);
    }
}
