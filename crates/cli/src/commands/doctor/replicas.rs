//! The checks of a node's replicas.

use zoweave_client::types::{ReplicaRole, ReplicationStatus};

use super::report::Report;

const RUNBOOK: &str = "see docs/runbooks/replicas.md";

pub fn check_replicas(report: &mut Report, status: &ReplicationStatus) {
    let has_active =
        status.replicas.iter().any(|replica| replica.role == Some(ReplicaRole::Active));
    match (&status.wait_reason, has_active) {
        (Some(reason), false) => {
            report.add_error("replicas", format!("this replica waits because {reason}"), RUNBOOK)
        }
        (Some(reason), true) => {
            report.add_warning("replicas", format!("this replica waits because {reason}"), RUNBOOK)
        }
        (None, _) => {}
    }
    for replica in &status.replicas {
        let (name, address) = (&replica.name, &replica.address);
        match (replica.role, &replica.link_error) {
            (_, Some(error)) => report.add_warning(
                "replicas",
                format!("replica {name} is unreachable at {address}: {error}"),
                "start it and open that port to the other replicas, or remove it",
            ),
            (None, None) => report.add_warning(
                "replicas",
                format!("replica {name} has no link to this one"),
                "run `zoweave doctor` there",
            ),
            (Some(role), None) if replica.can_take_over() => report.add_success(
                "replicas",
                format!("replica {name} is synchronized, with the role {role}"),
            ),
            (Some(role), None) => report.add_warning(
                "replicas",
                format!("replica {name} has the role {role}, and cannot take over"),
                "wait with `zoweave node replica list --wait`, or run `zoweave doctor` there",
            ),
        }
    }
}
