//! How long requests have waited on this node, by what they waited for.

use oncekv_types::Limit;
use std::{collections::BTreeMap, time::Duration};

#[derive(Default)]
pub struct Waits(BTreeMap<Limit, Duration>);

impl Waits {
    pub fn add(&mut self, limit: Limit, waited: Duration) {
        if !waited.is_zero() {
            *self.0.entry(limit).or_default() += waited;
        }
    }

    pub fn microseconds_by_name(&self) -> BTreeMap<String, u64> {
        self.0.iter().map(|(limit, waited)| (limit.name().into(), waited.as_micros() as u64)).collect()
    }
}
