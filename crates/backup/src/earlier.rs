//! The keys of the backup before a new one, for a new archive that lists them all, and so compares every version.
//!
//! An earlier archive that lists only changes doesn't have them, and the backups before it need not be at hand. The cluster
//! stands in: a key that it has, and that has not changed since that archive's point, is in the chain with that version.

use crate::{
    archive::Listed,
    listing::{self, Line, Lines, Listings, Lookup, Walk, overlay},
    source::Backup,
    span::{self, Span},
    threads::wait,
};
use anyhow::Result;
use itertools::Itertools;
use oncekv_client::{ChangeScan, Client, Error, Scan};
use std::cell::Cell;

pub struct Earlier<'a> {
    pub client: &'a Client,
    pub prefix: &'a str,
    pub backup: &'a Backup,
    /// Set once a walk has come to keys of which it may lack some that have been deleted since.
    pub lacks_deletes: Cell<bool>,
}

impl Earlier<'_> {
    pub fn listings(&self, span: &Span) -> Result<Listings<'_>> {
        let last = self.backup.closing.as_deref().unwrap_or(self.backup);
        let keys = match &self.backup.closing {
            None => self.lines(span)?,
            Some(closing) if closing.has_any(Listed::Changes) => {
                overlay(self.lines(span)?, closing.lines(0, span.clone())?)
            }
            Some(closing) => closing.lines(0, span.clone())?,
        };
        Ok(Listings { keys: Walk::new(keys)?, versions: last.walk_versions(span)? })
    }

    /// Those before any closing archive.
    fn lines(&self, span: &Span) -> Result<Lines<'_>> {
        let of_archive = |(archive, part)| match self.backup.listed(archive) {
            Listed::All | Listed::AllButDeletes => self.backup.lines(archive, part),
            Listed::Changes => self.stand_in(archive, &part),
        };
        let lines = self.backup.archives_within(span).into_iter().map(of_archive).flatten_ok().map(Result::flatten);
        if !self.backup.has_any(Listed::Changes) {
            return Ok(Box::new(lines));
        }
        // The new archive's own scan would expire while these are made.
        let mut all = listing::Writer::new()?;
        lines.into_iter().try_for_each(|line| all.add(&line?))?;
        all.into_lines()
    }

    /// The keys come first. So one that changes meanwhile is among the changes, or has a version that is gone for good.
    fn stand_in(&self, archive: usize, part: &Span) -> Result<Lines<'static>> {
        let point = self.backup.point(archive).expect("an archive of changes has a point");
        let present = self.list(span::scan(part, self.client, self.prefix), Scan::changes, part, true)?;
        let changed = |since: &dyn Fn(Scan) -> ChangeScan| {
            unless_gone(self.list(
                span::scan(&self.backup.spans[archive], self.client, self.prefix),
                since,
                part,
                false,
            ))
        };
        if let Some(changed) = changed(&|scan| scan.since(point))? {
            return Ok(overlay(present, changed));
        }
        self.lacks_deletes.set(true);
        Ok(match changed(&|scan| scan.since(point).may_miss_deletes())? {
            Some(changed) => overlay(present, changed),
            // After a forced recovery, or in another cluster, no key is known to be unchanged.
            None => Box::new(std::iter::empty()),
        })
    }

    /// The scan's keys within `part`. Unless `with_versions`, each gets one that no value has, and so counts as changed.
    fn list(
        &self,
        scan: Scan,
        begin: impl Fn(Scan) -> ChangeScan,
        part: &Span,
        with_versions: bool,
    ) -> Result<Lines<'static>> {
        let mut lines = listing::Writer::new()?;
        wait(async {
            // Only a cursor can skip ahead without changing the span, to which a point is tied.
            let mut next = Some(begin(scan.limit(1)));
            while let Some(page) = next {
                let mut changes = page.await?;
                while let Some(change) = changes.next().await? {
                    let Line { key, version, .. } = Line::from(&change);
                    if part.contains(&key) {
                        lines.add(&Line::new(key, version.filter(|_| with_versions).or(Some(String::new()))))?;
                    } else if key > part.start {
                        return Ok(());
                    }
                }
                next = changes.cursor().map(|cursor| self.client.resume(cursor).start(&part.start).changes());
            }
            anyhow::Ok(())
        })?;
        lines.into_lines()
    }
}

/// Tells which changes since a point some later archives have already, so that no chain has a value twice.
pub struct Repeats<'a> {
    later: &'a Backup,
    /// Only the listings of archives with changes are read.
    open: Option<(&'a Span, Lookup<'a>)>,
}

impl<'a> Repeats<'a> {
    pub fn new(later: &'a Backup) -> Self {
        Self { later, open: None }
    }

    /// Lines must come in order.
    pub fn has(&mut self, line: &Line) -> Result<bool> {
        let (_, lookup) = match &mut self.open {
            Some(open) if open.0.contains(&line.key) => open,
            other => {
                let archive = self.later.spans.partition_point(|span| span.start <= line.key) - 1;
                let span = &self.later.spans[archive];
                other.insert((span, Lookup::new(self.later.lines(archive, span.clone())?)))
            }
        };
        Ok(lookup.line_of(&line.key)?.is_some_and(|known| known.version == line.version))
    }
}

/// `None` if it has failed because its point is gone.
pub fn unless_gone<T>(scanned: Result<T>) -> Result<Option<T>> {
    match scanned {
        Err(error) if error.downcast_ref().is_some_and(Error::is_point_gone) => Ok(None),
        other => other.map(Some),
    }
}
