//! Selectors as written in a scenario file. [`crate::plan`] resolves them.

use serde::de::value::{MapAccessDeserializer, SeqAccessDeserializer};
use serde::de::{MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};

/// Selects agents or nodes. The default selects all of them.
#[derive(Debug, Clone, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Selector {
    pub hubs: Option<HubSelector>,
    pub region: Option<String>,
    pub host: Option<u32>,
    pub count: Option<u32>,
    pub fraction: Option<f64>,
    pub whole_nodes: bool,
    pub group: Option<String>,
    pub distribution: DistributionKind,
    pub exponent: Option<f64>,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DistributionKind {
    #[default]
    Uniform,
    Zipf,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum HubSelector {
    Indexes(Vec<u32>),
    Filter(HubFilter),
}

#[derive(Debug, Clone, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HubFilter {
    pub count: Option<u32>,
    pub operator: Option<u32>,
    pub region: Option<String>,
    pub host: Option<u32>,
}

impl Selector {
    /// Returns false if the selector can only refer to a group.
    pub fn has_criteria(&self) -> bool {
        self.hubs.is_some()
            || self.region.is_some()
            || self.host.is_some()
            || self.is_sample()
            || self.whole_nodes
    }

    pub fn is_sample(&self) -> bool {
        self.count.is_some() || self.fraction.is_some()
    }

    /// Returns 0 for the uniform distribution.
    pub fn get_zipf_exponent(&self) -> f64 {
        match self.distribution {
            DistributionKind::Uniform => 0.0,
            DistributionKind::Zipf => self.exponent.unwrap_or(1.0),
        }
    }
}

// An untagged enum would not name an unknown key in its error.
impl<'de> Deserialize<'de> for HubSelector {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(HubSelectorVisitor)
    }
}

struct HubSelectorVisitor;

impl<'de> Visitor<'de> for HubSelectorVisitor {
    type Value = HubSelector;

    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .write_str("a list of hub indexes, or a table with count, operator, region or host")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, sequence: A) -> Result<HubSelector, A::Error> {
        Vec::deserialize(SeqAccessDeserializer::new(sequence)).map(HubSelector::Indexes)
    }

    fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<HubSelector, A::Error> {
        HubFilter::deserialize(MapAccessDeserializer::new(map)).map(HubSelector::Filter)
    }
}
