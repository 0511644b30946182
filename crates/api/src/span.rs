//! The keys of one part of a backup, or of a mirror.

use serde::{Deserialize, Serialize};

/// Among the keys with some prefix, those from `start` and before `end`. An empty bound is none.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Span {
    pub start: String,
    pub end: String,
}

impl Span {
    pub fn contains(&self, key: &str) -> bool {
        *self.start <= *key && (self.end.is_empty() || *key < *self.end)
    }

    pub fn overlaps(&self, other: &Self) -> bool {
        self.contains(&other.start) || other.contains(&self.start)
    }

    /// For two that overlap.
    pub fn intersection(&self, other: &Self) -> Self {
        let end = [&self.end, &other.end].into_iter().filter(|end| !end.is_empty()).min();
        Self { start: (&self.start).max(&other.start).clone(), end: end.cloned().unwrap_or_default() }
    }
}
