//! The `[network]` table of a scenario file: the areas, and the round trips between them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use humantime_serde::Serde;
use serde::Deserialize;

/// Links time out long before, and times in microseconds stay far from overflow.
const MAX_ROUND_TRIP: Duration = Duration::from_secs(60);

/// The default has one unnamed area, without delays.
#[derive(Debug, Clone, Default, Deserialize)]
#[serde(try_from = "NetworkSection")]
pub struct Areas {
    /// A name can repeat. An area is identified by any of its indexes.
    names: Vec<String>,
    /// By the indexes of two areas.
    round_trips: Vec<Vec<Duration>>,
    pub local_round_trip: Duration,
    /// Whether the federation file names the areas. It always has them as regions.
    pub has_area_hints: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NetworkSection {
    areas: Vec<String>,
    #[serde(default)]
    round_trips: BTreeMap<String, Serde<Duration>>,
    #[serde(default, with = "humantime_serde")]
    local_round_trip: Duration,
    area_hints: Option<bool>,
}

impl Areas {
    /// Absent if the scenario has no `[network]`. Indexes past the end of the list repeat it.
    pub fn get_name(&self, index: u32) -> Option<&str> {
        Some(&self.names[(index as usize).checked_rem(self.names.len())?])
    }

    /// Counts a repeated name each time.
    pub fn count(&self) -> u32 {
        self.names.len() as u32
    }

    pub fn get_round_trip(&self, left: u32, right: u32) -> Duration {
        match self.names.len() {
            0 => Duration::ZERO,
            count => self.round_trips[left as usize % count][right as usize % count],
        }
    }
}

impl TryFrom<NetworkSection> for Areas {
    type Error = String;

    fn try_from(section: NetworkSection) -> Result<Self, String> {
        let NetworkSection { areas, round_trips, local_round_trip, area_hints } = section;
        if areas.is_empty() {
            return Err("areas must have at least one name".to_owned());
        }
        let durations = round_trips.values().map(|duration| **duration);
        if durations.chain([local_round_trip]).any(|duration| duration > MAX_ROUND_TRIP) {
            return Err(format!("a round trip must be at most {MAX_ROUND_TRIP:?}"));
        }
        // The federation file compares its hints without regard to letter case.
        let names = Vec::from_iter(areas.iter().map(|name| name.to_ascii_lowercase()));
        let mut unused_keys = BTreeSet::from_iter(round_trips.keys());
        let mut find_round_trip = |left: &String, right: &String| {
            if left == right {
                return Ok(local_round_trip);
            }
            let pairs = [format!("{left}-{right}"), format!("{right}-{left}")];
            let is_pair = |key: &String| pairs.contains(&key.to_ascii_lowercase());
            let entries = Vec::from_iter(round_trips.iter().filter(|(key, _)| is_pair(key)));
            let [(key, duration)] = entries[..] else {
                let count = entries.len();
                return Err(format!("round_trips has {count} keys for {:?}, expected 1", pairs[0]));
            };
            unused_keys.remove(key);
            Ok(**duration)
        };
        let round_trips = (names.iter())
            .map(|left| names.iter().map(|right| find_round_trip(left, right)).collect())
            .collect::<Result<_, _>>()?;
        if let Some(key) = unused_keys.first() {
            return Err(format!("round_trips key {key:?} does not name two different areas"));
        }
        let has_area_hints = area_hints.unwrap_or(true);
        Ok(Self { names, round_trips, local_round_trip, has_area_hints })
    }
}
