//! Restores keys among others, in a prefix that goes on taking writes.
//!
//! Invariant: no two histories are merged. A key that has no row gets all of the backup's, in one entry. Any other gets only the
//! value, as from a client, and only if the options allow that.

use super::{
    Job, Report, buckets,
    note::Note,
    omissions::Omission,
    put::{Existing, Put, delete},
    rows::{self, Batch, Maker, persist},
    settings,
};
use crate::{
    archive::{Saved, Value},
    chain::Place,
    listing::{self, Line, Lookup, is_among_versions},
    site::Http,
    threads::{retrying_as, wait},
};
use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use oncekv_api::NULL_ID;
use oncekv_client::{Entry, Record};
use oncekv_command::transfer::{Totals, Uploads};
use oncekv_copy::Feed;
use oncekv_types::Span;
use std::{
    collections::{HashMap, HashSet},
    sync::Mutex,
};

struct Among<'a> {
    job: &'a Job<'a>,
    existing: Existing,
    /// `None` if it can only put values.
    staging: Option<(Feed<Http>, Maker)>,
    /// The key and the id of each of the backup's kept versions. A line with none ends a batch.
    kept: Mutex<listing::Writer>,
    /// The keys that are [`Marked`], and may have values here.
    marked: Mutex<listing::Writer>,
}

pub fn restore(job: &Job, mut note: Option<&mut Note>) -> Result<Report> {
    check_changes(job, note.as_deref()).context("nothing was restored")?;
    let buckets = buckets::Changes::plan(job, note.as_deref_mut()).context("nothing was restored")?;
    note.map_or(Ok(()), |note| note.begin(&job.chain)).context("nothing was restored")?;
    let registries = settings::add(job, true).context("no value was restored")?;
    buckets.apply(job).context("no value was restored")?;
    let mut staging = None;
    if let Some(site) = &job.site {
        let (mut feed, rules) =
            (persist(|| Feed::unlocked(site))?, settings::in_force(site.prefix(), &persist(|| site.settings())?));
        // An earlier attempt may have left some.
        drop_staged(job, &mut feed)?;
        staging = Some((feed, Maker::new(site, rules, false)?));
    }
    let existing = match (job.options.overwrite, job.options.keep_existing) {
        (true, _) => Existing::Overwrite,
        (_, true) => Existing::Keep,
        _ => Existing::Compare,
    };
    let mut among =
        Among { job, existing, staging, kept: listing::Writer::new()?.into(), marked: listing::Writer::new()?.into() };
    // Deletes come last, since one may leave a key with no row, when only some of its versions are still to come.
    let restore = || {
        let values = job.each_place(|place| among.restore_values(place))?;
        // An install that finds no staged row doesn't notice a fence.
        among.staging.iter().try_for_each(|(feed, _)| persist(|| feed.check_turn()))?;
        anyhow::Ok(values + job.each_place(|place| among.delete_all(place))? + among.delete_marked()?)
    };
    let restored = restore();
    if let Some((feed, _)) = &mut among.staging {
        let _or_the_next_attempt_does = (restored.is_err().then(|| drop_staged(job, feed)), wait(feed.end()));
    }
    let (mut totals, left_out) = (restored?, among.count_missing()?);
    totals.versions = totals.versions.saturating_sub(left_out);
    job.omissions.add(Omission::VersionsOfOtherKeys, left_out);
    Ok(Report { totals, destroyed: 0, registries })
}

/// Changes alone can't tell a client's value from that of the backup before them, nor give back one that has gone.
fn check_changes(job: &Job, note: Option<&Note>) -> Result<()> {
    let (chain, options) = (&job.chain, job.options);
    let Some(note) = note.filter(|_| !chain.begins_with_full_backup()) else { return Ok(()) };
    let first = &chain.backups()[0].name;
    ensure!(
        note.is_continued_by(chain),
        "{first} holds only changes, and this cluster's last restore was not of the backup before it; name the backups before it first"
    );
    ensure!(
        note.is_finished_by(chain),
        "this cluster's restore of another backup was begun, and never finished; run that again, and go on from there"
    );
    // With --keep-existing, the job that feeds a standby of release 0.6.0 would succeed, and skip every changed value.
    ensure!(
        options.overwrite,
        "{first} holds only changes, and this prefix is no exact copy of the backup before it. For a standby, name the whole chain \
         with --standby. Otherwise give --overwrite"
    );
    if let Some(place) = chain.places(&options.prefix).into_iter().find(|&place| chain.lacks_deletes(place)) {
        ensure!(
            options.delete_unlisted,
            "{} lacks some deletes, as its cluster had forgotten them; name the backups before it too, or give --delete-unlisted",
            chain.backups()[place.backup].name
        );
    }
    Ok(())
}

fn drop_staged(job: &Job, feed: &mut Feed<Http>) -> Result<()> {
    retrying_as("trying again", || Ok(wait(feed.drop_staged(&job.names.span(&Default::default())))?))
}

impl Among<'_> {
    fn restore_values(&self, place: Place) -> Result<Totals> {
        let job = self.job;
        let mut puts = Uploads::new(job.meter.sibling());
        let is_last = place.backup + 1 == job.chain.backups().len();
        // Otherwise a later backup may have more of a key's rows.
        let feed = self.staging.as_ref().map(|(feed, _)| feed).filter(|_| is_last || !job.has_versions);
        let mut rest = feed.map(|feed| (feed, job.names.span(job.chain.span(place))));
        let mut marked = Marked::new(job, place);
        rows::each_batch(job, place, |batch| {
            let open = rows::first_open(&batch);
            self.restore_batch(batch, &mut puts, &mut marked)?;
            if let Some((feed, rest)) = rest.as_mut().filter(|(_, rest)| rest.start < open) {
                let done = Span { start: std::mem::replace(&mut rest.start, open.clone()), end: open };
                persist(|| feed.install_absent(&done))?;
            }
            Ok(())
        })?;
        rest.iter().try_for_each(|(feed, rest)| persist(|| feed.install_absent(rest)))?;
        wait(puts.finish())
    }

    fn restore_batch(&self, batch: Batch, puts: &mut Uploads, marked: &mut Marked) -> Result<()> {
        let (job, mut staged) = (self.job, Vec::new());
        let present = match self.staging {
            Some(_) => self.look_up(Vec::from_iter(batch.iter().map(|(saved, _)| &*saved.key)))?,
            None => HashMap::new(),
        };
        self.note_kept(&batch)?;
        let unreadable = self.unreadable_among(&batch, &present)?;
        for (saved, value) in batch {
            let (records, size) = (present.get(&saved.key), value.size());
            let is_value = |record: &Record| record.order.is_none() && record.version == saved.version;
            let is_unreadable = unreadable.contains(&(saved.key.clone(), saved.version.clone()));
            let may_have_value = self.staging.is_none() || records.into_iter().flatten().any(|it| it.order.is_none());
            if marked.is_delete(job, &saved)? && may_have_value {
                self.marked.lock().expect("nothing panics under this lock").add(&Line::new(saved.key.clone(), None))?;
            }
            match (&self.staging, value) {
                (Some((_, maker)), value) if records.is_none() => {
                    rows::count(&mut puts.meter, &saved, size);
                    staged.push((maker.make(job, saved, size)?, value));
                }
                (None, _) if saved.lineage.order.is_some() => job.omissions.add(Omission::VersionsWithoutRight, 1),
                _ if saved.lineage.order.is_some() && is_unreadable => {
                    job.omissions.add(Omission::UnreadableVersions, 1)
                }
                _ if saved.lineage.order.is_some() => puts.meter.count_version(size),
                _ if self.existing != Existing::Keep
                    && !is_unreadable
                    && records.into_iter().flatten().any(is_value) =>
                {
                    puts.meter.count(size)
                }
                (_, Value::Whole(bytes)) => {
                    wait(puts.start(saved.key.clone(), size, Put::new(job, saved, self.existing).whole(bytes)))?
                }
                (_, Value::Streamed { source, .. }) => {
                    let (key, put) = (saved.key.clone(), Put::new(job, saved, self.existing));
                    let is_stored = put.streamed(size, source).with_context(|| format!("stopped at {key:?}"))?;
                    wait(puts.start(key, size, std::future::ready(Ok(is_stored))))?
                }
            }
        }
        self.staging.as_ref().map_or(Ok(()), |(feed, _)| rows::stage(feed, staged))
    }

    /// Names the batch's versions that are here and can't be read, and gives them with their keys.
    fn unreadable_among(
        &self,
        batch: &Batch,
        present: &HashMap<String, Vec<Record>>,
    ) -> Result<HashSet<(String, String)>> {
        let equal = batch
            .iter()
            .filter_map(|(saved, _)| present.get(&saved.key)?.iter().find(|it| it.version == saved.version));
        let found = self.job.probe.name(&Vec::from_iter(equal))?;
        Ok(found.into_iter().map(|it| (it.key.clone(), it.version.clone())).collect())
    }

    /// The rows that readers see, of those of the keys that have any.
    fn look_up(&self, keys: Vec<&str>) -> Result<HashMap<String, Vec<Record>>> {
        let Some((least, greatest)) = keys.iter().minmax().into_option() else { return Ok(HashMap::new()) };
        let into = self.job.names.prefixes().expect("it stages rows").into;
        let (scan, keys) =
            (self.job.client.scan(into).start(least).end(&format!("{greatest}\0")), keys.iter().counts());
        let read = async || {
            let (mut scanner, mut found) =
                (scan.clone().versions().modified_given().read_ahead().await?, HashMap::<_, Vec<_>>::new());
            while let Some(Entry::Key(record, _)) = scanner.next().await? {
                if keys.contains_key(&&*record.key) {
                    found.entry(record.key.clone()).or_default().push(record);
                }
            }
            anyhow::Ok(found)
        };
        retrying_as("trying again", || wait(read()))
    }

    fn note_kept(&self, batch: &Batch) -> Result<()> {
        let kept = batch.iter().filter(|(saved, _)| self.staging.is_some() && saved.lineage.order.is_some());
        let lines = Vec::from_iter(kept.map(|(saved, _)| Line::new(saved.key.clone(), saved.lineage.id.clone())));
        let end = lines.first().map(|_| Line::new(String::new(), None));
        let mut kept = self.kept.lock().expect("nothing panics under this lock");
        lines.iter().chain(&end).try_for_each(|line| kept.add(line))
    }

    /// Only now is it known which keys had rows, since a client may have written one while its versions were staged.
    fn count_missing(mut self) -> Result<u64> {
        let kept =
            std::mem::replace(self.kept.get_mut().expect("nothing panics under this lock"), listing::Writer::new()?);
        let (mut batch, mut missing) = (Vec::<(String, String)>::new(), 0);
        for line in kept.into_lines()? {
            if let Line { key, version: Some(id), .. } = line? {
                batch.push((key, id.trim_start_matches(NULL_ID).into()));
                continue;
            }
            let present = self.look_up(Vec::from_iter(batch.iter().map(|(key, _)| &**key)))?;
            let ids = present
                .iter()
                .flat_map(|(key, all)| all.iter().map(move |it| (key, Line::from(it).lasting_id().to_owned())));
            let ids = ids.counts();
            missing += batch.iter().filter(|(key, id)| !ids.contains_key(&(key, id.clone()))).count() as u64;
            batch.clear();
        }
        Ok(missing)
    }

    fn delete_marked(&self) -> Result<Totals> {
        let (mut deletes, none) = (Uploads::new(self.job.meter.sibling()), listing::Writer::new()?);
        let marked = std::mem::replace(&mut *self.marked.lock().expect("nothing panics under this lock"), none);
        for line in marked.into_lines()? {
            let key = line?.key;
            wait(deletes.start(key.clone(), 0, delete(self.job.client.clone(), key, self.existing)))?;
        }
        wait(deletes.finish()).map(as_deletes)
    }

    fn delete_all(&self, place: Place) -> Result<Totals> {
        let (job, mut deletes) = (self.job, Uploads::new(self.job.meter.sibling()));
        let mut start =
            |key: String| wait(deletes.start(key.clone(), 0, delete(job.client.clone(), key, self.existing)));
        if let Some(prefixes) = job.names.prefixes().filter(|_| job.chain.lacks_deletes(place)) {
            let scan = crate::span::scan(&job.names.bounds(job.chain.span(place)), job.client, prefixes.into);
            let (mut scanner, mut listed) = (wait(scan.read_ahead())?, job.chain.walk_from(place)?);
            while let Some(Entry::Key(record, _)) = wait(scanner.next())? {
                if listed.version_of(&job.names.original(&record.key))?.is_none() {
                    start(record.key)?;
                }
            }
        } else {
            job.chain.each_deleted(place, |key| job.names.key(&key).map_or(Ok(()), |key| start(key.name().into())))?;
        }
        wait(deletes.finish()).map(as_deletes)
    }
}

fn as_deletes(totals: Totals) -> Totals {
    Totals { deleted: totals.keys, skipped: totals.skipped, ..Totals::default() }
}

/// A full backup lists no deletes, but has a marker on top of some keys.
struct Marked<'a> {
    is_full: bool,
    /// The keys that have had a row, and may have more.
    open: Vec<String>,
    /// What later backups make of them.
    later: Option<Lookup<'a>>,
}

impl<'a> Marked<'a> {
    fn new(job: &'a Job, place: Place) -> Self {
        let is_full = place.backup == 0 && job.chain.begins_with_full_backup();
        let later = (is_full && job.chain.backups().len() > 1).then(|| Lookup::new(job.chain.lines_from(place)));
        Self { is_full, open: Vec::new(), later }
    }

    /// For each of the archive's rows, in order.
    fn is_delete(&mut self, job: &Job, saved: &Saved) -> Result<bool> {
        self.open.retain(|key| is_among_versions(&saved.key, key));
        if !self.is_full || self.open.contains(&saved.key) {
            return Ok(false);
        }
        self.open.push(saved.key.clone());
        let (true, Some(later)) = (saved.lineage.is_marker, &mut self.later) else {
            return Ok(saved.lineage.is_marker);
        };
        Ok(later.line_of(&job.names.original(&saved.key))?.is_none_or(|line| line.version.is_none()))
    }
}
