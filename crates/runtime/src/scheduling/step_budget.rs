//! Limits the work of one step, so that no backlog delays the inputs that arrive meanwhile.
//!
//! Work is counted, not timed, which keeps the state machines deterministic.

use std::ops::Add;

/// CPU time, in units of roughly a microsecond.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Cost(usize);

impl Cost {
    /// Reading or writing `row_count` small rows.
    pub const fn of_rows(row_count: usize) -> Self {
        Self(row_count * 2)
    }

    /// Making or verifying `signature_count` signatures, or as many key exchanges.
    pub const fn of_signatures(signature_count: usize) -> Self {
        Self(signature_count * 40)
    }

    /// Copying, hashing or encrypting `byte_count` bytes.
    pub const fn of_bytes(byte_count: usize) -> Self {
        Self(byte_count.div_ceil(512))
    }
}

impl Add for Cost {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(self.0.saturating_add(other.0))
    }
}

/// Names a kind of work that can span several steps.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Job(pub &'static str);

/// What each job has spent in the current step.
///
/// Jobs run until they have spent [`Self::STEP_LIMIT`] together. Each may still spend an eighth of
/// that, so a job that runs early in a step cannot starve a later one. The runner starts another
/// step at once after one that deferred a job, so a job needs no timer to resume.
#[derive(Debug, Default)]
pub struct StepBudget {
    job_costs: Vec<(Job, Cost)>,
    total_cost: Cost,
    has_deferred_job: bool,
    urgent_jobs: Vec<Job>,
}

impl StepBudget {
    pub const STEP_LIMIT: Cost = Cost(8000);
    const MIN_JOB_SHARE: Cost = Cost(Self::STEP_LIMIT.0 / 8);

    /// Lets `job` spend the whole limit in every step, whatever the others have spent. The later
    /// stages of a pipeline need that to keep up with the first.
    pub fn mark_urgent(&mut self, job: Job) {
        self.urgent_jobs.extend((!self.urgent_jobs.contains(&job)).then_some(job));
    }

    /// Charges `cost` and returns true, or defers `job` to the next step. Call it only with work
    /// at hand. The last charge may exceed the limit, so an item of any size makes progress.
    pub fn try_charge(&mut self, job: Job, cost: Cost) -> bool {
        let is_exhausted = self.is_exhausted(job);
        if is_exhausted {
            self.has_deferred_job = true;
        } else {
            self.charge(job, cost);
        }
        !is_exhausted
    }

    /// Charges work whose cost is known only afterwards, or that cannot be deferred.
    pub fn charge(&mut self, job: Job, cost: Cost) {
        self.total_cost = self.total_cost + cost;
        match self.job_costs.iter_mut().find(|(charged, _)| *charged == job) {
            Some((_, job_cost)) => *job_cost = *job_cost + cost,
            None => self.job_costs.push((job, cost)),
        }
    }

    pub fn is_exhausted(&self, job: Job) -> bool {
        self.total_cost >= Self::STEP_LIMIT && self.has_spent_share(job)
    }

    /// A long job that no message waits for stops at its share, since a message passes through a dozen steps.
    pub fn has_spent_share(&self, job: Job) -> bool {
        let share =
            if self.urgent_jobs.contains(&job) { Self::STEP_LIMIT } else { Self::MIN_JOB_SHARE };
        self.job_costs.iter().any(|&(charged, cost)| charged == job && cost >= share)
    }

    /// As [`Self::has_spent_share`], but `job` may also spend as much as all others have. It then keeps
    /// half of a busy process's time, where its share of each long step would be a tenth.
    pub fn has_spent_half(&self, job: Job) -> bool {
        self.has_spent_share(job)
            && (self.job_costs.iter())
                .any(|&(charged, cost)| charged == job && cost + cost >= self.total_cost)
    }

    pub fn has_deferred_job(&self) -> bool {
        self.has_deferred_job
    }

    pub fn job_costs(&self) -> &[(Job, Cost)] {
        &self.job_costs
    }

    pub fn total_cost(&self) -> Cost {
        self.total_cost
    }

    pub fn begin_step(&mut self) {
        self.job_costs.clear();
        (self.total_cost, self.has_deferred_job) = Default::default();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_admitted(budget: &mut StepBudget, job: Job) -> usize {
        (0..100_000).take_while(|_| budget.try_charge(job, Cost::of_signatures(1))).count()
    }

    #[test]
    fn job_may_spend_as_much_as_the_others() {
        for (other_count, expected_count) in [(0, 25), (150, 150)] {
            let (mut budget, job) = (StepBudget::default(), Job("pulls"));
            budget.charge(Job("other"), Cost::of_signatures(other_count));
            while !budget.has_spent_half(job) {
                budget.charge(job, Cost::of_signatures(1));
            }
            assert_eq!(budget.total_cost(), Cost::of_signatures(other_count + expected_count));
        }
    }

    #[test]
    fn later_job_keeps_a_share_of_an_exhausted_step() {
        let mut budget = StepBudget::default();
        assert_eq!(count_admitted(&mut budget, Job("first")), 200);
        assert_eq!(count_admitted(&mut budget, Job("second")), 25);
        budget.mark_urgent(Job("third"));
        assert_eq!(count_admitted(&mut budget, Job("third")), 200);
        assert!(budget.has_deferred_job());

        budget.begin_step();
        assert!(budget.try_charge(Job("second"), Cost::of_bytes(1 << 30)));
        assert!(budget.is_exhausted(Job("second")) && !budget.has_deferred_job());
    }
}
