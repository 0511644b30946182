//! Finds the line that a backup has for a cluster's kept version.
//!
//! Most have the same id everywhere. But a value that no rule had touched is restored with none, and so each site gives it its own.

use crate::listing::Line;
use itertools::Itertools;
use oncekv_client::Record;
use std::collections::{BTreeSet, HashMap};

/// For one key.
#[derive(Clone, Default)]
pub struct Pairing {
    lines: Vec<Line>,
    by_id: HashMap<String, usize>,
    /// The places of those that are not yet paired.
    by_date: HashMap<String, BTreeSet<usize>>,
}

impl Pairing {
    pub fn new(lines: Vec<Line>) -> Self {
        let by_id = lines.iter().enumerate().map(|(place, line)| (line.lasting_id().into(), place)).collect();
        let dates = lines.iter().enumerate().filter_map(|(place, line)| Some((line.date()?.into(), place)));
        Self { by_id, by_date: dates.into_grouping_map().collect(), lines }
    }

    /// Records come the newest first. A date counts only if one of the two may have been restored with no id.
    pub fn line_of(&mut self, record: &Record) -> Option<&Line> {
        let (own, lines) = (Line::from(record), &self.lines);
        let free = own.date().and_then(|date| self.by_date.get_mut(date));
        let may_be = |&&place: &&usize| own.lasting_id() == record.version || own.is_null() || lines[place].is_null();
        let place = *self.by_id.get(own.lasting_id()).or_else(|| free.as_ref()?.iter().find(may_be))?;
        free.into_iter().for_each(|free| _ = free.remove(&place));
        Some(&lines[place])
    }
}
