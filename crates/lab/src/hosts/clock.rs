//! Measures this host's clock against host 0's, as NTP does: the offset comes from the exchange
//! with the shortest round trip, and half of that round trip bounds its error.
//!
//! The records keep the first offset. Clocks drift by tens of milliseconds an hour, so later
//! measurements raise its error bound.

use std::time::Duration;

use anyhow::{Context, Result};
use tokio::time::{Instant, timeout};
use zoweave_protocol::Timestamp;

use super::Hosts;
use crate::history::{Clock, Recorder, SECOND, Time, convert_to_time, read_wall_clock};

const SAMPLE_COUNT: usize = 8;
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// Host 0 can start late, or be cut off when a replaced host joins.
const MEASUREMENT_TIMEOUT: Duration = Duration::from_secs(120);
const DRIFT_INTERVAL: Time = 60 * SECOND;

impl Clock {
    /// Returns this offset with the error bound that the `later` measurement gives it.
    fn add_drift(&self, later: &Self) -> Self {
        let error = (later.offset - self.offset).abs() + later.error;
        Self { time: later.time, offset: self.offset, error }
    }
}

impl Hosts {
    /// Returns the time 0 that host 0 chooses: the first whole second that is `delay` after its call.
    pub async fn agree_on_epoch(&self, delay: Duration) -> Result<Timestamp> {
        if self.index == 0 {
            let seconds = (read_wall_clock() + convert_to_time(delay)) / SECOND + 1;
            return Ok(Timestamp(seconds as u64 * 1000));
        }
        let deadline = Instant::now() + MEASUREMENT_TIMEOUT;
        loop {
            match self.exchange_status(None, false).await {
                Err(_) if Instant::now() < deadline => tokio::time::sleep(RETRY_DELAY).await,
                result => {
                    let address = self.get_address(0, self.base_port);
                    return result.map(|status| status.epoch).with_context(|| {
                        format!(
                            "UDP address {address} did not answer within {MEASUREMENT_TIMEOUT:?}"
                        )
                    });
                }
            }
        }
    }

    /// Records the error of the `first` offset until `end`, when the drain takes over the status service.
    pub async fn record_drift(
        &self,
        epoch: Timestamp,
        first: &Clock,
        recorder: &Recorder,
        end: Time,
    ) {
        loop {
            recorder
                .sleep_until((recorder.now().max(0) / DRIFT_INTERVAL + 1) * DRIFT_INTERVAL)
                .await;
            let Some(remaining) = recorder.compute_remaining(end) else { return };
            if let Ok(Ok(later)) =
                timeout(remaining, self.measure_clock(epoch, recorder.now())).await
            {
                recorder.append(first.add_drift(&later));
            }
        }
    }

    /// `time` becomes the record's time.
    pub async fn measure_clock(&self, epoch: Timestamp, time: Time) -> Result<Clock> {
        if self.index == 0 {
            return Ok(Clock { time, offset: 0, error: 0 });
        }
        let deadline = Instant::now() + MEASUREMENT_TIMEOUT;
        let (mut samples, mut last_error) = (Vec::new(), String::new());
        while samples.len() < SAMPLE_COUNT && Instant::now() < deadline {
            let sent = read_wall_clock();
            match self.exchange_status(Some(epoch), false).await {
                Ok(status) => {
                    let error = (read_wall_clock() - sent) / 2;
                    let offset = (sent + error).saturating_sub(status.wall_time);
                    samples.push(Clock { time, offset, error });
                }
                Err(error) => {
                    last_error = error.to_string();
                    tokio::time::sleep(RETRY_DELAY).await;
                }
            }
        }
        samples.into_iter().min_by_key(|clock| clock.error).with_context(|| {
            format!(
                "UDP address {} did not answer within {MEASUREMENT_TIMEOUT:?} ({last_error}); \
                 check that host 0 runs with the same --start-time",
                self.get_address(0, self.base_port)
            )
        })
    }
}
