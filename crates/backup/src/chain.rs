//! A backup and the later ones that hold its changes. Together they stand for the last one's point in time.
//!
//! Their listings, each laid over those before, say which values still count. So each key is handed over once, in no need of any order.

use crate::{
    archive::{Listed, Saved, Summary, Value},
    audit::Audit,
    listing::{Line, Lines, Walk, overlay},
    source::{Backup, Settings, Use},
    span::Span,
};
use anyhow::{Result, ensure};
use itertools::Itertools;
use std::path::PathBuf;

pub struct Chain(Vec<Backup>);

/// One archive of one backup.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Place {
    pub backup: usize,
    archive: usize,
}

/// What these backups, in order, say of the span's keys. It lacks those that are unchanged since before the first.
pub fn listing<'a>(backups: &'a [Backup], span: &Span) -> Lines<'a> {
    let Some((last, before)) = backups.split_last() else { return Box::new(std::iter::empty()) };
    let of_archive = move |(archive, part): (usize, Span)| match last.listed(archive) {
        _ if before.is_empty() => Ok(Box::new(last.lines(archive, part)?.map_ok(Line::unchanged)) as Lines),
        Listed::Changes => Ok(overlay(listing(before, &part), last.lines(archive, part)?)),
        Listed::All | Listed::AllButDeletes => last.lines(archive, part),
    };
    Box::new(last.archives_within(span).into_iter().map(of_archive).flatten_ok().map(Result::flatten))
}

/// Along the keys that count after these backups, but for those that a later one than the first holds as a change. That may be a
/// repeat of the first one's value.
pub fn still_needed<'a>(backups: &'a [Backup], span: &Span) -> Result<Walk<'a>> {
    Walk::new(listing(backups, span).filter_ok(|line| !line.is_change))
}

impl Chain {
    /// A lone full backup's listing is read only if it is needed.
    pub fn open(locations: &[PathBuf], settings: Settings, needs_listing: bool) -> Result<Self> {
        let purpose = if locations.len() == 1 && !needs_listing { Use::Values } else { Use::Both };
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
            // A whole listing is checked key by key instead.
            let contents = later.header.as_ref().and_then(|header| header.since_checksum.clone());
            ensure!(
                !later.has_any(Listed::Changes) || contents == Some(earlier.checksum()),
                "{} has been made anew since {} saved the changes to it",
                earlier.name,
                later.name
            );
        }
        let with_closing = |mut backup: Backup| {
            let closing = backup.closing.take();
            std::iter::once(backup).chain(closing.map(|it| *it))
        };
        Ok(Self(backups.into_iter().flat_map(with_closing).collect()))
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
        let mut needed = still_needed(&self.0[place.backup..], self.span(place))?;
        let mut kept = self.last().walk_versions(self.span(place))?;
        backup.each_value(place.archive, |mut saved, value| {
            let listed = saved.kept_name().map_or_else(|| needed.line_of(&saved.key), |name| kept.line_of(&name))?;
            let Some(line) = listed.filter(|line| line.version.as_ref() == Some(&saved.version)) else { return Ok(()) };
            line.amend(&mut saved);
            each(saved, value)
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
        let mut of_versions = Audit::of_versions(&self.0, place.backup, place.archive, prefix)?;
        let summary = self.each_value(place, |saved, value| {
            match saved.kept_name() {
                Some(name) => of_versions.found(&name, &saved.version)?,
                None => audit.found(&saved.key, &saved.version)?,
            }
            each(saved, value)
        })?;
        audit.finish().and(of_versions.finish()).map(|()| summary)
    }

    /// Hands over the keys that the archive has as deleted, unless a later backup has them again.
    pub fn each_deleted(&self, place: Place, mut each: impl FnMut(String) -> Result<()>) -> Result<()> {
        let (backup, span) = (&self.0[place.backup], self.span(place));
        // A full backup deletes nothing, not even a key that its closing archive takes back.
        if backup.follows_no_backup() {
            // Only in parts is the listing in a file of its own, which reading the archive doesn't check.
            return backup.is_in_parts().then(|| backup.lines(place.archive, span.clone())).transpose().map(drop);
        }
        let own = self.own_lines(place)?;
        let lines = match backup.listed(place.archive) {
            // A key from before is deleted, unless it has a line of its own.
            Listed::AllButDeletes => {
                let before = listing(&self.0[..place.backup], span).filter_ok(|line| line.version.is_some());
                overlay(Box::new(before.map_ok(|line| Line::new(line.key, None))), own)
            }
            Listed::All | Listed::Changes => own,
        };
        let mut last = self.walk_from(place)?;
        for line in lines.filter_ok(|line| line.version.is_none()) {
            let key = line?.key;
            if last.version_of(&key)?.is_none() {
                each(key)?;
            }
        }
        Ok(())
    }

    fn own_lines(&self, place: Place) -> Result<Lines<'_>> {
        self.0[place.backup].lines(place.archive, self.span(place).clone())
    }

    /// What the archive and the later backups say of the keys of its span.
    pub fn lines_from(&self, place: Place) -> Lines<'_> {
        listing(&self.0[place.backup..], self.span(place))
    }

    pub fn span(&self, place: Place) -> &Span {
        &self.0[place.backup].spans[place.archive]
    }

    /// Only ranges that have never kept a version are listed so.
    pub fn lists_only_changes(&self, place: Place) -> bool {
        self.0[place.backup].has_listing() && self.0[place.backup].listed(place.archive) == Listed::Changes
    }

    /// Whether the archive lacks deletes that the chain can't work out either.
    pub fn lacks_deletes(&self, place: Place) -> bool {
        !self.begins_with_full_backup() && self.0[place.backup].listed(place.archive) == Listed::AllButDeletes
    }

    /// Along the keys of the archive's span that it and the later backups list, and that count at the chain's end.
    pub fn walk_from(&self, place: Place) -> Result<Walk<'_>> {
        Walk::new(self.lines_from(place))
    }
}
