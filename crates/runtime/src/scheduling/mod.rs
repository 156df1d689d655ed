//! The primitives with which components decide when work runs. All take time from the caller.
//!
//! | Question | Type |
//! |---|---|
//! | May this step do more of a long job? | [`StepBudget`] |
//! | When is the next attempt after a failure? | [`Backoff`] |
//! | How long may an answer take? | [`RoundTripEstimator`] |
//! | Was this process paused, or busy? | [`ProcessDelays`] |
//! | When does the next batch leave? | [`Coalescer`] |
//! | Whose item is next? | [`FairQueue`] |
//! | Which requests wait for this key, and until when? | [`Waiters`] |

mod backoff;
mod coalescer;
mod fair_queue;
mod process_delays;
mod round_trip;
mod step_budget;
mod waiters;

pub use self::backoff::Backoff;
pub use self::coalescer::{Coalescer, Spacing};
pub use self::fair_queue::FairQueue;
pub use self::process_delays::ProcessDelays;
pub use self::round_trip::RoundTripEstimator;
pub use self::step_budget::{Cost, Job, StepBudget};
pub use self::waiters::Waiters;
