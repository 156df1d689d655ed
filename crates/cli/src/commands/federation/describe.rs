//! Shows a federation, and every difference that a maintainer's signature would approve.

use zoweave_protocol::federation::{FederationFile, FormerName};
use zoweave_protocol::{Federation, HubEntry};

use super::plan::Plan;
use crate::output::{escape_text, format_optional, format_rows};

const FIELD_NAMES: [&str; 9] = [
    "name",
    "operator",
    "address",
    "area",
    "region",
    "failure domain",
    "agents",
    "capacity",
    "cosigners",
];

pub fn describe_plan(plan: &Plan) -> String {
    let header = [
        "HUB",
        "OPERATOR",
        "ADDRESS",
        "AREA",
        "REGION",
        "FAILURE DOMAIN",
        "AGENTS",
        "CAPACITY",
        "COSIGNERS",
    ];
    let table = format_rows(header, plan.base.hubs.iter().map(|hub| list_fields(&plan.base, hub)));
    let verdict = match Federation::new(plan.base.clone()) {
        Ok(_) => format!("Version {} is signed and valid.", plan.base.version),
        Err(error) => format!("Not usable yet: {error}."),
    };
    let mut lines = vec![table, verdict];
    for (previous, next) in plan.list_steps() {
        lines.push(format!("\nPlanned version {}, dated {}:", next.version, next.issued_at));
        lines.extend(
            list_changes(previous, next).iter().map(|change| format!("  {}", escape_text(change))),
        );
        let results = [previous, next].map(|file| next.verify_signatures(&file.maintainers));
        lines.push(match results {
            [Err(error), _] => format!("Not ready: {error}."),
            [_, Err(error)] => format!("Not ready: {error} of the new maintainers."),
            _ => "Ready to publish.".to_owned(),
        });
    }
    if !plan.planned_versions.is_empty() {
        lines.push(format!("\nThe plan is in {}.", plan.plan_path().display()));
    }
    lines.join("\n")
}

fn list_changes(previous: &FederationFile, next: &FederationFile) -> Vec<String> {
    let mut changes = Vec::new();
    if next.maintainers != previous.maintainers {
        changes.push(format!(
            "require the signatures of {} of these maintainers:",
            next.maintainers.threshold
        ));
        changes.extend(next.maintainers.keys.iter().map(|key| format!("  {key}")));
    }
    let removed_hubs =
        previous.hubs.iter().filter(|old| next.hubs.iter().all(|hub| hub.id != old.id));
    changes.extend(removed_hubs.map(|hub| format!("remove {}", hub.name)));
    // A name that is listed here makes nodes leave that hub, and redirects addresses.
    for (verb, first, second) in [("record", next, previous), ("drop", previous, next)] {
        let names = first.former_names.iter().filter(|name| !second.former_names.contains(name));
        changes.extend(names.map(|FormerName { name, id }| {
            format!("{verb} {name} as a former name of key {id}, whose agents must move")
        }));
    }
    for hub in &next.hubs {
        let Some(old) = previous.hubs.iter().find(|old| old.id == hub.id) else {
            let [name, operator, address, area, region, domain, agents, capacity, cosigners] =
                list_fields(next, hub);
            changes.push(format!(
                "add {name} of {operator} at {address}, key {}, cosigners {cosigners}, \
                 area {area}, region {region}, failure domain {domain}, \
                 agents {agents}, capacity {capacity}",
                hub.id
            ));
            continue;
        };
        let values = list_fields(previous, old).into_iter().zip(list_fields(next, hub));
        for (field, (old, new)) in FIELD_NAMES.iter().zip(values) {
            if old != new {
                changes.push(format!("{field} of {}: {old} -> {new}", hub.name));
            }
        }
    }
    changes
}

fn list_fields(file: &FederationFile, hub: &HubEntry) -> [String; 9] {
    let size = file.get_size(hub);
    [
        hub.name.clone(),
        hub.operator.clone(),
        hub.address.clone(),
        format_optional(file.get_area(hub)),
        format_optional(file.get_region(hub)),
        file.get_failure_domain(hub),
        format_optional((size.agents > 0).then_some(size.agents)),
        format_optional(size.capacity),
        hub.cosigners.join(" "),
    ]
}
