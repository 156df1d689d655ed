//! Divides a run into phases at the start and the end of each fault.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::history::{Time, convert_to_time};
use crate::scenario::{Action, Scenario};

/// A transition begins this long before its fault, which also delays the messages in transit.
const TRANSITION_LEAD: Duration = Duration::from_secs(2);
/// A transition ends this long after the start or end of its fault.
const TRANSITION_DURATION: Duration = Duration::from_secs(5);

/// A span of scheduled times. The phases of a scenario cover its `duration` without gaps.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Phase {
    pub name: String,
    pub start: Time,
    pub end: Time,
}

pub fn list_phases(scenario: &Scenario) -> Vec<Phase> {
    let mut starts = vec![(Duration::ZERO, "before".to_owned())];
    let mut previous_time = Duration::ZERO;
    for (time, [transition, remainder]) in list_changes(scenario) {
        // A change that closely follows another takes at most half of the time between them.
        let start = time.saturating_sub(TRANSITION_LEAD).max((previous_time + time) / 2);
        starts.retain(|(earlier_start, _)| *earlier_start < start);
        starts.extend([(start, transition), (time + TRANSITION_DURATION, remainder)]);
        previous_time = time;
    }
    starts.retain(|(start, _)| start.is_zero() || *start < scenario.duration);
    let ends = starts.iter().skip(1).map(|(start, _)| *start).chain([scenario.duration]);
    let create_phase = |((start, name), end): (&(Duration, String), Duration)| Phase {
        name: name.clone(),
        start: convert_to_time(*start),
        end: convert_to_time(end),
    };
    starts.iter().zip(ends).map(create_phase).collect()
}

/// Returns the index of the phase that contains `time`. The drain belongs to the last phase.
pub fn find_phase(phases: &[Phase], time: Time) -> usize {
    phases.partition_point(|phase| phase.start <= time).saturating_sub(1)
}

/// Returns each time at which a fault starts or ends, with the names of the two phases that follow.
/// An event with `over` or `every` counts as one fault. At equal times, the first start gives the names.
fn list_changes(scenario: &Scenario) -> BTreeMap<Duration, [String; 2]> {
    let mut changes = BTreeMap::new();
    let events = scenario.events.iter().enumerate().rev();
    for (index, event) in events.filter(|(_, event)| is_fault(&event.action)) {
        let name = format!("{}-{}", event.action.name(), index + 1);
        changes.insert(event.at, ["start", "during"].map(|suffix| format!("{name}-{suffix}")));
        let length = match event.action {
            Action::Rotate { .. } => Some(Duration::ZERO),
            _ => event.action.fault_duration(),
        };
        if let Some(length) = length.filter(|_| event.every.is_none()) {
            let end = event.at.saturating_add(event.over).saturating_add(length);
            changes.entry(end).or_insert(["end", "after"].map(|suffix| format!("{name}-{suffix}")));
        }
    }
    changes.retain(|&time, _| time < scenario.duration);
    changes
}

fn is_fault(action: &Action) -> bool {
    !matches!(
        action,
        Action::Backup { .. } | Action::Move { .. } | Action::Rotate { emergency: false, .. }
    )
}
