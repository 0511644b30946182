//! A backup and the later ones that hold its changes. Together they stand for the last one's point in time.
//!
//! The last listing says which values still count, so each key is handed over once, in no need of any order.

use crate::{
    archive::{Saved, Summary, Value},
    audit::Audit,
    listing::Walk,
    source::{Backup, Settings, Use},
};
use anyhow::{Result, ensure};
use std::path::PathBuf;

pub struct Chain(Vec<Backup>);

/// One archive of one backup.
#[derive(Clone, Copy)]
pub struct Place {
    pub backup: usize,
    archive: usize,
}

impl Chain {
    pub fn open(locations: &[PathBuf], settings: Settings) -> Result<Self> {
        let purpose = if locations.len() == 1 { Use::Values } else { Use::Both };
        let backups =
            locations.iter().map(|location| Backup::open(location, purpose, settings)).collect::<Result<Vec<_>>>()?;
        for [earlier, later] in backups.array_windows() {
            let since = later.header.as_ref().and_then(|header| header.since.as_ref());
            let follows = since.is_some() && since == earlier.header.as_ref().map(|header| &header.id);
            ensure!(
                follows,
                "{} was not made with `--since {}`; name the backups in order, and leave none out",
                later.name,
                earlier.name
            );
        }
        Ok(Self(backups))
    }

    pub fn backups(&self) -> &[Backup] {
        &self.0
    }

    pub fn last(&self) -> &Backup {
        self.0.last().expect("a chain is not empty")
    }

    pub fn begins_with_full_backup(&self) -> bool {
        self.0[0].is_full()
    }

    /// The archives that may hold keys with this prefix.
    pub fn places(&self, prefix: &str) -> Vec<Place> {
        let of_backup = |(backup, it): (usize, &Backup)| {
            let may_hold =
                |&archive: &usize| it.spans[archive].contains(prefix) || it.spans[archive].start.starts_with(prefix);
            (0..it.spans.len()).filter(may_hold).map(|archive| Place { backup, archive }).collect::<Vec<_>>()
        };
        self.0.iter().enumerate().flat_map(of_backup).collect()
    }

    /// Checks the whole archive, and hands over the values that no later backup replaces or deletes.
    pub fn each_value(
        &self,
        place: Place,
        mut each: impl FnMut(Saved, Value) -> Result<()>,
    ) -> Result<Option<Summary>> {
        let backup = &self.0[place.backup];
        if place.backup + 1 == self.0.len() {
            return backup.each_value(place.archive, each);
        }
        let mut last = Walk::new(self.last().listing(&backup.spans[place.archive]))?;
        backup.each_value(place.archive, |saved, value| match last.version_of(&saved.key)? {
            Some(version) if version == saved.version => each(saved, value),
            _ => Ok(()),
        })
    }

    /// Like [`Chain::each_value`], and fails if a key with `prefix` that should be in the archive is not.
    pub fn audit(
        &self,
        place: Place,
        prefix: &str,
        mut each: impl FnMut(Saved, Value) -> Result<()>,
    ) -> Result<Option<Summary>> {
        let Some(mut audit) = Audit::new(&self.0, place.backup, place.archive, prefix)? else {
            return self.each_value(place, each);
        };
        let summary = self.each_value(place, |saved, value| {
            audit.found(&saved.key, &saved.version)?;
            each(saved, value)
        })?;
        audit.finish().map(|()| summary)
    }

    /// Hands over the keys that the archive has as deleted, unless a later backup has them again.
    pub fn each_deleted(&self, place: Place, mut each: impl FnMut(String) -> Result<()>) -> Result<()> {
        let backup = &self.0[place.backup];
        // Only there is the listing in a file of its own, which reading the archive doesn't check.
        if place.backup == 0 {
            let lines = backup.is_in_parts().then(|| backup.listing(&backup.spans[place.archive]));
            return lines.into_iter().flatten().next().transpose().map(drop);
        }
        let span = &backup.spans[place.archive];
        let mut last = Walk::new(self.last().listing(span))?;
        for line in backup.listing(span) {
            let line = line?;
            if line.version.is_none() && last.version_of(&line.key)?.is_none() {
                each(line.key)?;
            }
        }
        Ok(())
    }
}
