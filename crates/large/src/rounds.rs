//! Measures how long a record has stood unchanged, with no shared clock: in the rounds of those who walk over it.
//!
//! The count is kept in an attribute of the record, so it outlives restarts and changes of leader. It is kept in memory
//! too, for when that write fails. A walker adds to it only after it has seen no change for a whole round of its own, so
//! many walkers count no faster than one.

use oncekv_service::{Request, Response, Service};
use oncekv_types::{Change, Condition, Item, Key, Outcome, Value, Version, Write};
use std::time::Duration;
use tokio::time::Instant;

/// What a walker remembers of one record from round to round.
#[derive(Clone, Copy)]
pub struct Rounds {
    /// The record's, after this round.
    pub version: Version,
    pub is_over: bool,
    count: u32,
    counted_to: Instant,
}

impl Rounds {
    pub(crate) fn over(version: Version) -> Self {
        Self { version, is_over: true, count: 0, counted_to: Instant::now() }
    }
}

/// A wait that records sit through.
#[derive(Clone, Copy)]
pub struct Wait {
    pub attribute: &'static str,
    /// The count at which it is over.
    pub length: u32,
    /// A lower count is kept in memory only, so that it doesn't get in the way of whoever is still writing the record.
    pub stored_from: u32,
    /// What a round adds that comes so many seconds after the last. It must be bounded, since a clock may jump.
    pub step: fn(u64) -> u32,
}

impl Wait {
    /// Counts a round in which `key` was found to hold `item` and `value`.
    pub async fn count(
        self,
        service: &dyn Service,
        key: &Key,
        item: &Item,
        value: &Value,
        before: Option<Rounds>,
    ) -> Rounds {
        let stored = item.attributes.get(self.attribute).and_then(|count| count.parse().ok()).unwrap_or(0);
        let (count, counted_to) = match before.filter(|before| before.version == item.version) {
            Some(Rounds { count, counted_to, .. }) => {
                let seconds = counted_to.elapsed().as_secs();
                (count + (self.step)(seconds), counted_to + Duration::from_secs(seconds))
            }
            None => (stored, Instant::now()),
        };
        let mut rounds = Rounds { version: item.version, is_over: count >= self.length, count, counted_to };
        if count > stored && count >= self.stored_from && !rounds.is_over {
            let mut attributes = item.attributes.clone();
            attributes.insert(self.attribute.into(), count.to_string());
            let change = Change::Put { value: value.clone(), attributes, modified_unix_ms: None, guard: None };
            let condition = Condition::version(item.version);
            let write = Write::new(key.clone(), change, condition);
            if let Ok(Response::Written(Outcome::Stored { version, .. })) = service.call(Request::Write(write)).await {
                rounds.version = version;
            }
        }
        rounds
    }
}
