//! Finds the line that a backup has for a cluster's kept version.
//!
//! Most have the same id everywhere. But a value that no rule had touched is restored with none, and so each site gives it its own.

use crate::listing::Line;
use itertools::Itertools;
use oncekv_client::Record;
use oncekv_types::PUT_AT;
use std::collections::{BTreeSet, HashMap};

/// For one key.
#[derive(Clone, Default)]
pub struct Pairing {
    lines: Vec<Line>,
    by_id: HashMap<String, usize>,
    /// The places of those that are not yet paired.
    by_date: HashMap<String, BTreeSet<usize>>,
    /// The records that were paired by date, by their lines' places.
    guesses: HashMap<usize, Record>,
    /// The places of those that are not yet paired, and whose dates release 0.5.0 has left out. Any may have been a null version once.
    undated: BTreeSet<usize>,
}

impl Pairing {
    pub fn new(lines: Vec<Line>) -> Self {
        let by_id = lines.iter().enumerate().map(|(place, line)| (line.lasting_id().into(), place)).collect();
        let dates = lines.iter().enumerate().filter_map(|(place, line)| Some((line.date()?.into(), place)));
        let has_all_dates = lines.iter().any(Line::has_alias);
        let undated = lines.iter().positions(|line| !has_all_dates && line.date().is_none()).collect();
        Self { by_id, by_date: dates.into_grouping_map().collect(), lines, guesses: HashMap::new(), undated }
    }

    /// Records come the newest first.
    pub fn line_of(&mut self, record: &Record) -> Option<&Line> {
        self.place_of(record).map(|place| &self.lines[place])
    }

    /// A record that has one is never [unpaired](Self::unpaired).
    pub fn line_with_id_of(&self, record: &Record) -> Option<&Line> {
        self.by_id.get(Line::from(record).lasting_id()).map(|&place| &self.lines[place])
    }

    pub fn has_original_of(&self, record: &Record) -> bool {
        self.by_id.keys().any(|id| crate::ids::is_copy_of(record, id))
    }

    /// Gives it back if it has no line. Or gives an earlier record, which had only the date of this one's line.
    pub fn unpaired(&mut self, mut record: Record) -> Option<Record> {
        while let Some(place) = self.place_of(&record).or_else(|| self.weaker_guess(&record)) {
            let is_exact = |it: &Record| Line::from(it).lasting_id() == self.lines[place].lasting_id();
            record = if is_exact(&record) { self.guesses.remove(&place) } else { self.guesses.insert(place, record) }?;
        }
        (!has_no_id(&record) || self.undated.pop_first().is_none()).then_some(record)
    }

    /// The place of a record with the same date that is less likely to be its line's.
    fn weaker_guess(&self, record: &Record) -> Option<usize> {
        let claim = |it: &Record| (has_no_id(it), Line::from(it).is_null());
        let is_weaker = |it: &Record| !record.deleted && it.modified == record.modified && claim(it) < claim(record);
        self.guesses.iter().filter(|(_, it)| is_weaker(it)).map(|(&place, _)| place).max()
    }

    fn place_of(&mut self, record: &Record) -> Option<usize> {
        let (own, lines) = (Line::from(record), &self.lines);
        let free = own.date().and_then(|date| self.by_date.get_mut(date));
        let may_be = |&&place: &&usize| date_counts(record, &lines[place]);
        let place = *self.by_id.get(own.lasting_id()).or_else(|| free.as_ref()?.iter().find(may_be))?;
        free.into_iter().for_each(|free| _ = free.remove(&place));
        self.undated.remove(&place);
        Some(place)
    }
}

/// Whether the record is the value that has this line.
pub fn is_copy(record: &Record, line: &Line) -> bool {
    let own = Line::from(record);
    own.lasting_id() == line.lasting_id() || (own.date() == line.date() && date_counts(record, line))
}

/// Whether one of the two may have been restored with no id. One whose date a client gave in format 6 always gets its own.
fn date_counts(record: &Record, line: &Line) -> bool {
    let got_id = record.attributes.as_ref().is_some_and(|attributes| attributes.contains_key(PUT_AT));
    !record.deleted && (has_no_id(record) || (!got_id && (Line::from(record).is_null() || line.is_null())))
}

/// For a value that was restored.
pub fn has_no_id(record: &Record) -> bool {
    Line::from(record).lasting_id() == record.version
}

#[test]
fn a_version_with_no_id_stays_while_a_line_of_release_0_5_0_may_be_its_own() {
    use serde_json::{from_value, json};
    let line = |id| from_value(json!({ "key": "k", "version": id, "is_kept": true, "id": id })).unwrap();
    let record = |version, id| {
        let modified = "2027-01-01T00:00:00.000Z";
        from_value(json!({ "key": "k", "version": version, "id": id, "size": 1, "modified": modified, "order": "1" }))
            .unwrap()
    };
    for (ids, is_destroyed) in [(&["v1.2", "v1.1"][..], false), (&["v1.2"], true)] {
        let mut pairing = Pairing::new(ids.iter().map(line).collect());
        assert!(pairing.unpaired(record("v2.2", "v1.2")).is_none());
        assert_eq!(pairing.unpaired(record("v2.1", "null:v2.1")).is_some(), is_destroyed);
    }
}
