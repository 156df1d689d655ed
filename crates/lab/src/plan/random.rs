//! Seeded draws. Each purpose has its own stream, so that editing one table of a scenario does not
//! change the draws of the others.

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_distr::Zipf;
use rand_distr::weighted::WeightedAliasIndex;

/// Fast, and the same on every platform.
pub type PlanRng = Xoshiro256PlusPlus;

pub fn derive_bytes(seed: u64, purpose: &str) -> [u8; 32] {
    blake3::derive_key("zoweave-lab plan", format!("{seed} {purpose}").as_bytes())
}

pub fn derive_rng(seed: u64, purpose: &str) -> PlanRng {
    PlanRng::from_seed(derive_bytes(seed, purpose))
}

/// A non-empty set of instances in a seeded order of popularity.
#[derive(Debug)]
pub struct Ranking {
    instances: Vec<u32>,
    exponent: f64,
    /// Absent for the uniform distribution.
    zipf: Option<Zipf<f64>>,
}

/// Some instances of a [`Ranking`], with the weights that they have in it.
pub struct RankingSubset {
    instances: Vec<u32>,
    weights: WeightedAliasIndex<f64>,
    /// The probability that a draw from the whole ranking is one of `instances`.
    pub probability: f64,
}

impl Ranking {
    pub fn new(mut instances: Vec<u32>, exponent: f64, rng: &mut PlanRng) -> Result<Self, String> {
        if instances.is_empty() {
            return Err("selects no agent".to_owned());
        }
        let zipf = (exponent != 0.0).then(|| Zipf::new(instances.len() as f64, exponent));
        let zipf = zipf.transpose().map_err(|_| format!("exponent = {exponent} is below 0"))?;
        instances.shuffle(rng);
        Ok(Self { instances, exponent, zipf })
    }

    /// Returns `None` if the selected instances have no weight.
    pub fn select_subset(&self, is_selected: impl Fn(u32) -> bool) -> Option<RankingSubset> {
        let (mut instances, mut weights, mut total_weight) = (Vec::new(), Vec::new(), 0.0);
        for (rank, &instance) in (1u32..).zip(&self.instances) {
            let weight = f64::from(rank).powf(-self.exponent);
            total_weight += weight;
            if is_selected(instance) {
                instances.push(instance);
                weights.push(weight);
            }
        }
        let probability = weights.iter().sum::<f64>() / total_weight;
        Some(RankingSubset {
            instances,
            weights: WeightedAliasIndex::new(weights).ok()?,
            probability,
        })
    }

    pub fn instances(&self) -> &[u32] {
        &self.instances
    }

    pub fn draw_instance(&self, rng: &mut PlanRng) -> u32 {
        let count = self.instances.len();
        self.instances[match self.zipf {
            Some(zipf) => (rng.sample(zipf) as usize).clamp(1, count) - 1,
            None => rng.random_range(0..count),
        }]
    }
}

impl RankingSubset {
    pub fn draw_instance(&self, rng: &mut PlanRng) -> u32 {
        self.instances[rng.sample(&self.weights)]
    }
}
