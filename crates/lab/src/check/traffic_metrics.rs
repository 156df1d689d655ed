//! Counts and latencies of each traffic's messages and tasks.

use super::Checker;
use crate::history::{Answer, Submission};
use crate::report::compute_timeline_interval;

/// Keeps the timeline's many histograms small.
const TIMELINE_SIGNIFICANT_DIGITS: u32 = 2;

impl Checker<'_> {
    pub(super) fn measure_traffic(&mut self) {
        let index = self.index;
        let interval = compute_timeline_interval(index.scenario);
        for (&message, records) in &index.messages {
            let Some((submission, traffic_index)) =
                records.submission.as_ref().zip(message.traffic_index())
            else {
                continue;
            };
            let Submission { scheduled, called, ref answer, .. } = **submission;
            let totals = self.summary.traffic.entry(traffic_index).or_default();
            totals.scheduled += 1;
            totals.backpressure_refusals += u64::from(submission.backpressure_refusals);
            if *answer == Answer::Refused {
                totals.refused += 1;
                continue;
            }
            let result = match (answer, records.get_outcome()) {
                (_, Some(outcome)) => outcome
                    .failure
                    .map_or(Ok(outcome.time), |failure| Err(failure.reason.to_string())),
                (Answer::Error(code), None) => Err(code.clone()),
                (_, None) => Err("unfinished".to_owned()),
            };
            let latency = result.as_ref().ok().map(|delivered| delivered - scheduled);
            totals.submit_delay.add_value(Some(called - scheduled));
            totals.accepted_latency.add_value(result.as_ref().ok().map(|time| time - called));
            let timeline =
                totals.latency_timeline.entry(scheduled / interval * interval).or_default();
            timeline.add_rounded_value(latency, TIMELINE_SIGNIFICANT_DIGITS);
            match &result {
                Ok(delivered) => {
                    totals.delivered += 1;
                    totals.last_delivery.0 = totals.last_delivery.0.max(*delivered);
                    *totals
                        .delivery_timeline
                        .entry(delivered / interval * interval)
                        .or_default() += 1;
                }
                Err(reason) => *totals.failed.entry(reason.clone()).or_default() += 1,
            }
            if message.find_task(index.scenario) == Some(message) {
                let mut ends = index.task_ends.get(&message).into_iter().flatten();
                let reason = match ends.find(|end| end.is_requester && end.node == submission.node)
                {
                    Some(end) => end.reason.clone(),
                    None => result.err().or(Some("unfinished".to_owned())),
                };
                match reason {
                    Some(reason) => *totals.failed_tasks.entry(reason).or_default() += 1,
                    None => totals.completed_tasks += 1,
                }
            }
        }
    }
}
