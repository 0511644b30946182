//! What a chain has of a key beyond the kept versions in one archive.
//!
//! Invariant: a key's value is put after all its kept versions. Archives are restored in order, and most values come with their
//! versions or later. Any other is *deferred* to a second reading of its archive.

use crate::{
    archive::{Lineage, Saved},
    chain::{Chain, Place},
    history::is_among_versions,
    listing::{Line, Lookup, Walk, kept_name},
    pairing::Pairing,
};
use anyhow::Result;
use itertools::Itertools;
use oncekv_types::MAX_VALUE_BYTES;
use std::{
    collections::HashMap,
    sync::{Mutex, MutexGuard},
};
use xxhash_rust::xxh3::xxh3_128;

/// What the restore does to the key after those versions, if it may replace a value.
#[derive(Clone, Copy, PartialEq)]
pub enum Sequel {
    Value,
    Delete,
    /// The newest of them is a marker, and that is all that tells of a delete.
    Marker,
    /// The chain has neither a value nor a delete, or its value was restored before.
    Nothing,
}

pub struct Outlook {
    pub sequel: Sequel,
    /// The versions that the last backup lists: that of the key's value, and the kept ones.
    pub value: Option<String>,
    pub kept: Pairing,
    /// That value's, which differs if it was restored or brought back.
    pub value_id: Option<String>,
    /// The name of this archive's newest kept one.
    pub newest: String,
    /// How many values of each date are listed beneath this archive's.
    pub beneath: HashMap<String, usize>,
}

/// For the digest of each key whose value would come too early: the archive that has it, once that has been read.
#[derive(Default)]
pub struct Deferred(Mutex<HashMap<u128, Option<Place>>>);

impl Deferred {
    fn keys(&self) -> MutexGuard<'_, HashMap<u128, Option<Place>>> {
        self.0.lock().expect("nothing panics under this lock")
    }

    /// Finds those keys, if it is shown each of the archive's values and its size before the restore begins.
    pub fn survey<'a>(&'a self, chain: &'a Chain, place: Place) -> Result<impl FnMut(&Saved, u64) -> Result<()> + 'a> {
        // Each key of which versions may yet come, and whether its value would have been put by then.
        let (mut outlooks, mut open) = (Outlooks::new(chain, place, self)?, Vec::<(String, bool)>::new());
        let repeats_before = chain.may_repeat_before_unix_ms(place);
        Ok(move |Saved { key, lineage, modified_unix_ms, .. }: &Saved, size| {
            open.retain(|(other, _)| is_among_versions(key, other));
            if lineage.order.is_none() {
                let may_be_repeat = *modified_unix_ms < repeats_before;
                open.push((key.clone(), may_be_repeat || (size > MAX_VALUE_BYTES as u64 && !lineage.is_followed)));
                return Ok(());
            }
            if open.last().is_none_or(|(other, _)| other != key) {
                let [own, last] = outlooks.lines(key)?;
                open.push((key.clone(), own == last && last.flatten().is_some()));
            }
            if open.last().is_some_and(|&(_, is_early)| is_early) {
                self.keys().insert(xxh3_128(key.as_bytes()), None);
            }
            Ok(())
        })
    }

    /// Whether this value of the archive waits for the second reading.
    pub fn takes(&self, place: Place, saved: &Saved) -> bool {
        saved.lineage.order.is_none()
            && self.keys().get_mut(&xxh3_128(saved.key.as_bytes())).map(|found| *found = Some(place)).is_some()
    }

    /// The archives to read again.
    pub fn places(&self) -> Vec<Place> {
        self.keys().values().flatten().copied().unique().collect()
    }
}

/// For one archive's keys, in the order of their kept versions.
pub struct Outlooks<'a> {
    deferred: &'a Deferred,
    /// The archive's own keys, those at the chain's end, and their kept versions. A lone full backup needs none.
    listed: Option<([Lookup<'a>; 2], Walk<'a>)>,
    /// Whether each key that the chain doesn't list is deleted.
    deletes_unlisted: bool,
}

impl<'a> Outlooks<'a> {
    pub fn new(chain: &'a Chain, place: Place, deferred: &'a Deferred) -> Result<Self> {
        let listed = || {
            let keys = [chain.own_lines(place)?, chain.lines_from(place)].map(Lookup::new);
            anyhow::Ok((keys, chain.last().walk_versions(chain.span(place))?))
        };
        let is_needed = !chain.last().is_full() && chain.backups()[place.backup].lists_versions();
        Ok(Self { deferred, listed: is_needed.then(listed).transpose()?, deletes_unlisted: chain.lacks_deletes(place) })
    }

    /// The version in the key's line, if it has a line: in this archive, and at the chain's end.
    fn lines(&mut self, key: &str) -> Result<[Option<Option<String>>; 2]> {
        let Some(([own, last], _)) = &mut self.listed else { return Ok([None, None]) };
        Ok([own.line_of(key)?, last.line_of(key)?].map(|line| line.map(|line| line.version.clone())))
    }

    /// Takes the archive's first and last kept version of the key.
    pub fn of(&mut self, key: &str, [newest, oldest]: [&Lineage; 2]) -> Result<Outlook> {
        let [own, last] = self.lines(key)?;
        let is_deferred = self.deferred.keys().get(&xxh3_128(key.as_bytes())).is_some_and(Option::is_some);
        let sequel = match &last {
            _ if is_deferred => Sequel::Value,
            Some(Some(_)) if own == last => Sequel::Nothing,
            Some(Some(_)) => Sequel::Value,
            _ if own.is_some() || self.deletes_unlisted => Sequel::Delete,
            _ if newest.is_marker => Sequel::Marker,
            _ => Sequel::Nothing,
        };
        let lines = self.listed.as_mut().map_or(Ok(Vec::new()), |(_, versions)| versions.kept_of(key))?;
        let [newest, oldest] = [newest, oldest].map(|it| kept_name(key, it.order.as_deref().unwrap_or_default()));
        let beneath = lines.iter().filter(|line| line.key > oldest).filter_map(Line::date).counts_by(String::from);
        let line = self.listed.as_mut().map_or(Ok(None), |([_, last], _)| last.line_of(key))?;
        let value_id = line.map(|line| line.lasting_id().into());
        Ok(Outlook { sequel, value_id, value: last.flatten(), kept: Pairing::new(lines), newest, beneath })
    }
}
