//! Destroys the mirrored versions at the target that the source has destroyed. No scan of changes tells of those, so a *sweep* compares all.
//!
//! Invariant: a version that the source lacks goes only if it is [the source's](super::claims), and `recover` has not run there since the
//! last sweep. Otherwise it is a conflict, unless a rule of the target's own keeps it. One that the source has a tombstone for needs no such
//! trust, and may have been written at the target before a switch. If such tombstones have gone unread, each version that may have had one is a conflict.

use super::{
    claims::{self, Claim, Claims},
    erased::Erased,
    link::{Link, Site},
    listing::{self, Forgotten},
    records::Records,
    workers::Replanned,
};
use crate::{
    archive::unix_ms,
    history::is_among_versions,
    listing::kept_name,
    prune::has_kept_any,
    rules::Policy,
    span::{self, Span},
};
use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use oncekv_api::{
    NO_ID, NULL_ID,
    mirror::{BoundPoint, Content, Notes, Permission, Swept, destroyed},
};
use oncekv_client::{Entry, Error, Record, Scanner};
use oncekv_command::output::warn;
use oncekv_types::{Format, Version};
use std::{
    cell::LazyCell,
    collections::{BTreeSet, HashSet},
    convert::Infallible,
    sync::atomic::Ordering::Relaxed,
    time::{Duration, Instant},
};
use xxhash_rust::xxh3::xxh3_64;

const LOOKS_EVERY: Duration = Duration::from_secs(5);
/// A sweep is followed by a rest that is this many times as long.
const REST_FACTOR: u64 = 20;
const ERASURES_AT_ONCE: usize = 256;
/// In a note. With more, the next sweep doubts all.
const MOST_DOUBTED: usize = 4096;

/// Whether a site may have lost versions that no sweep has looked for.
pub fn is_wanted(link: &Link, notes: &Notes) -> bool {
    let is_outdated = |last: &Swept| last.source_point.is_none() && last.doubted.len() <= MOST_DOUBTED;
    link.format >= Format::SIXTH
        && (link.wants_sweep.load(Relaxed) || notes.swept().is_none_or(|(last, _)| is_outdated(last)))
}

pub async fn keep_sweeping(link: &Link) -> Infallible {
    loop {
        tokio::time::sleep(LOOKS_EVERY).await;
        let is_due = |last: &Swept, age_ms| age_ms >= REST_FACTOR * last.took_ms || link.wants_sweep.load(Relaxed);
        sweep(link, is_due).await.map(drop).unwrap_or_else(|error| link.warn_of(&error));
    }
}

/// Before a first copy, so that every version that the target comes to keep is known to have been at the source.
pub async fn begin(link: &Link) -> Result<()> {
    if !listing::has_keys(&link.target, link.target.scan(&Span::default()).versions()).await? {
        sweep(link, |_, _| true).await?;
    }
    Ok(())
}

/// For a part that has found its point gone, before it notes another. A rollback ends only the points that saw what it
/// undid, so the last sweep's may still be good.
pub async fn end_trust(link: &Link) -> Result<()> {
    let notes = link.target.notes().await?;
    let Some((last, noted)) = notes.swept() else { return Ok(()) };
    let swept = Content::Swept(Swept { source_point: None, ..last.clone() });
    link.target.note(swept, Some(noted), Some(&link.planned)).await?.map(drop).context("a sweep has just ended")
}

/// `is_due` gets the note of the last one, and its age. Returns the number of conflicts.
pub async fn sweep(link: &Link, is_due: impl Fn(&Swept, u64) -> bool) -> Result<u64> {
    let (notes, began) = (link.target.notes().await?, Instant::now());
    let rests = notes.swept().is_some_and(|(last, noted)| !is_due(last, notes.now_unix_ms.abs_diff(noted.unix_ms)));
    if link.format < Format::SIXTH || rests {
        return Ok(notes.swept().map_or(0, |(last, _)| last.conflicts));
    }
    let point = listing::point_now(&link.source, &Span::default()).await?;
    link.wants_sweep.store(false, Relaxed);
    let (records, notes) = Records::read_with_notes(&link.target).await?;
    let claims = Claims::new(&notes, &Records::read(&link.source).await?, &records);
    let (trusted_since, (destroyed, doomed, doubted, conflicts)) =
        (claims.last.source_point.clone(), Default::default());
    let erased = Erased::new(&notes, &link.plan);
    let mut sweep = Sweep {
        link,
        claims,
        erased,
        trusted_since,
        destroyed,
        forgotten_from_ms: None,
        has_unexplained: false,
        doomed,
        doubted,
        conflicts,
    };
    sweep.check_source().await?;
    let was_trusted = sweep.is_trusted();
    let may_keep_last_copies = !was_trusted && !sweep.claims.rules.is_empty();
    if may_keep_last_copies || !sweep.erased.is_empty() || has_kept_any(link.target.scan(&Span::default())).await? {
        sweep.compare(&notes.cluster).await?;
    }
    let knows_all_doubted = sweep.is_trusted() == was_trusted && sweep.doubted.len() <= MOST_DOUBTED;
    let Sweep { claims, doubted, conflicts, has_unexplained, .. } = sweep;
    let destroyed_up_to = match &claims.last.destroyed_up_to {
        // They stay gone, and so the conflicts stay.
        points if points.is_empty() || has_unexplained => points.clone(),
        _ => vec![BoundPoint { span: Span::default(), point: point.clone() }],
    };
    let swept = Swept {
        source_point: knows_all_doubted.then_some(point),
        doubted,
        own_rules: claims.own_rules(),
        destroyed_up_to,
        conflicts,
        took_ms: began.elapsed().as_millis() as u64,
    };
    link.target.note(Content::Swept(swept), notes.swept().map(|(_, noted)| noted), Some(&link.planned)).await?;
    Ok(conflicts)
}

/// A site's keys, each with all its versions.
struct Histories<'a> {
    site: &'a Site,
    scanner: Scanner,
    next: Option<Record>,
    /// The keys of which more versions may come. Each is [among](is_among_versions) those of the one before.
    open: Vec<Vec<Record>>,
}

impl<'a> Histories<'a> {
    async fn open(site: &'a Site) -> Result<Self> {
        let scanner = site.bulk.scan(&site.prefix).versions().modified_given().read_ahead().await.context(site.name)?;
        let mut histories = Self { site, scanner, next: None, open: Vec::new() };
        histories.advance().await.map(|()| histories)
    }

    async fn advance(&mut self) -> Result<()> {
        if let Some(Entry::Key(record, _)) = self.scanner.next().await.context(self.site.name)? {
            self.next = Some(record);
        }
        Ok(())
    }

    /// They come in the order of [`place`].
    async fn next(&mut self) -> Result<Option<Vec<Record>>> {
        loop {
            let goes_on =
                |next: &mut Record| self.open.last().is_none_or(|it| is_among_versions(&next.key, &it[0].key));
            let Some(record) = self.next.take_if(goes_on) else { return Ok(self.open.pop()) };
            match self.open.last_mut().filter(|open| open[0].key == record.key) {
                Some(open) => open.push(record),
                None => self.open.push(vec![record]),
            }
            self.advance().await?;
        }
    }
}

fn place(history: &[Record]) -> String {
    kept_name(&history[0].key, "")
}

/// That of the write that made it, which both sites know it by.
pub fn first_version(record: &Record) -> &str {
    record.id.as_deref().map_or(&record.version, |id| id.trim_start_matches(NULL_ID))
}

/// Under `every`, each site may keep another value of the same period.
fn period(policy: &Policy, record: &Record) -> Option<u64> {
    unix_ms(record).ok()?.checked_div(1000 * u64::from(policy.keep()?.every_s?))
}

fn periods(policy: &Policy, versions: &[Record]) -> HashSet<u64> {
    versions.iter().filter(|it| !it.deleted).filter_map(|it| period(policy, it)).collect()
}

/// All that the other site may know them by.
fn names(versions: &[Record]) -> HashSet<&str> {
    versions.iter().flat_map(|record| [first_version(record), &record.version]).collect()
}

struct Sweep<'a> {
    link: &'a Link,
    claims: Claims,
    erased: Erased,
    /// That of the last sweep, if the source has lost nothing since.
    trusted_since: Option<String>,
    /// A digest of each version that the source remembers to have destroyed.
    destroyed: HashSet<u64>,
    /// If it may have forgotten some since a switch: the time from which the target's own versions could reach it.
    forgotten_from_ms: Option<u64>,
    /// It lacks some of those.
    has_unexplained: bool,
    doomed: Vec<Record>,
    doubted: BTreeSet<u64>,
    conflicts: u64,
}

impl Sweep<'_> {
    async fn compare(&mut self, target_id: &str) -> Result<()> {
        let site = &self.link.source;
        if site.format().await? >= Format::SIXTH {
            // What it destroyed as a target, or in a drill that was undone, was never meant for both sites.
            let notes = site.notes().await?;
            let promoted = notes.plan().filter(|(plan, _)| plan.is_promoted);
            // It may have taken over under another prefix, at any time before this mirror began.
            let after_ms = promoted.map_or(self.link.plan.began_unix_ms, |(_, noted)| noted.unix_ms);
            let add = |name: String| _ = self.destroyed.insert(xxh3_64(name.as_bytes()));
            site.bulk.scan(&site.prefix).each_destroyed(after_ms, add).await.context(site.name)?;
            let opposite = promoted.filter(|(plan, _)| plan.source == target_id && !self.link.overwrites);
            for BoundPoint { span, point } in self.claims.last.destroyed_up_to.iter().filter(|_| opposite.is_some()) {
                if listing::changes_of(site, site.scan(span).limit(1), Some(point)).await?.1 != Forgotten::Nothing {
                    self.forgotten_from_ms = opposite.map(|(plan, _)| plan.began_unix_ms);
                    break;
                }
            }
        }
        // In this order, so that the source has had whatever the target has.
        let (mut target, mut source) =
            (Histories::open(&self.link.target).await?, Histories::open(&self.link.source).await?);
        let mut there = source.next().await?;
        while let Some(here) = target.next().await? {
            while let Some(only_there) = there.take_if(|there| place(there) < place(&here)) {
                self.count_erased(&only_there, &[]);
                there = source.next().await?;
            }
            let same = there.take_if(|there| there[0].key == here[0].key).unwrap_or_default();
            if !same.is_empty() {
                there = source.next().await?;
            }
            self.count_erased(&same, &here);
            self.count_unexplained(&same, &here);
            self.judge(&same, here);
            if self.doomed.len() >= ERASURES_AT_ONCE {
                self.erase().await?;
            }
        }
        while let Some(only_there) = there.filter(|_| !self.erased.is_empty()) {
            self.count_erased(&only_there, &[]);
            there = source.next().await?;
        }
        self.erase().await
    }

    fn count_erased(&mut self, source: &[Record], target: &[Record]) {
        let here = LazyCell::new(|| HashSet::<_>::from_iter(target.iter().map(first_version)));
        let policy = LazyCell::new(|| Policy::of(&self.claims.rules, &source[0].key));
        let kept = LazyCell::new(|| periods(&policy, target));
        let has_other = |it: &Record| period(&policy, it).is_some_and(|period| kept.contains(&period));
        let mut lacking =
            source.iter().filter(|it| self.erased.covers(it) && !here.contains(first_version(it)) && !has_other(it));
        let Some(Record { key, version, .. }) = lacking.next() else { return };
        warn(format_args!(
            "Conflict: the target lacks versions of {key:?}, such as {version}, that its rule would have erased before the source's longer one arrived; back up the source, and see --overwrite"
        ));
        self.conflicts += 1 + lacking.count() as u64;
    }

    /// With no tombstone, one that the source has destroyed looks like one that never reached it.
    fn count_unexplained(&mut self, source: &[Record], target: &[Record]) {
        let Some(from_ms) = self.forgotten_from_ms else { return };
        let there = names(source);
        for record @ Record { key, version, .. } in target {
            let may_have_arrived = !record.deleted && claims::replaced_unix_ms(record).is_some_and(|it| it >= from_ms);
            let is_judged = claims::came_by(record, &self.link.plan) || self.was_destroyed(record);
            if may_have_arrived && !is_judged && !there.contains(first_version(record)) {
                (self.has_unexplained, self.conflicts) = (true, self.conflicts + 1);
                if self.link.note_named(claims::digest(record)) {
                    warn(format_args!(
                        "Conflict: the target keeps {version} of {key:?}, which the source never had, or has destroyed and forgotten; destroy it at the target, or keep it with --overwrite"
                    ));
                }
            }
        }
    }

    fn judge(&mut self, source: &[Record], target: Vec<Record>) {
        let there = names(source);
        let is_extra = |record: &Record| {
            !there.contains(first_version(record))
                && (claims::came_by(record, &self.link.plan) || self.was_destroyed(record))
        };
        if !source.is_empty() && !target.iter().any(is_extra) {
            return;
        }
        let (policy, claim) = (Policy::of(&self.claims.rules, &target[0].key), self.claims.of_key(&target[0].key));
        if claim == Claim::Target {
            return;
        }
        let is_extra = |it: &Record| {
            is_extra(it) && (claim != Claim::Both || self.was_destroyed(it) || self.claims.was_doubted(it))
        };
        let periods = periods(&policy, source);
        let (extra, others): (Vec<_>, Vec<_>) = target.into_iter().partition(|it| {
            is_extra(it) && (self.was_destroyed(it) || period(&policy, it).is_none_or(|it| !periods.contains(&it)))
        });
        let is_doubted = |it: &Record| match self.was_destroyed(it) {
            _ if self.link.overwrites => false,
            true => claim != Claim::Source,
            false => !self.is_trusted() || claim != Claim::Source || self.claims.was_doubted(it),
        };
        let (doubted, extra): (Vec<_>, Vec<_>) = extra.into_iter().partition(is_doubted);
        let (mut extra, value): (Vec<_>, Vec<_>) = extra.into_iter().partition(|record| record.order.is_some());
        // A value may be a last copy, which the key's next one would make into a kept version.
        doubted.iter().filter(|it| it.order.is_some() || policy.keep().is_some()).for_each(|it| self.doubt(it));
        // Each site makes its own markers, so they go only with the whole key.
        if source.is_empty() && value.is_empty() && doubted.is_empty() && others.iter().all(|record| record.deleted) {
            extra.extend(others);
        }
        self.doomed.extend(extra);
    }

    fn was_destroyed(&self, record: &Record) -> bool {
        let name = first_version(record).parse().map(|version: Version| destroyed(&record.key, version.digest()));
        name.is_ok_and(|name| self.destroyed.contains(&xxh3_64(name.as_bytes())))
    }

    fn doubt(&mut self, record @ Record { key, version, .. }: &Record) {
        if self.doubted.len() <= MOST_DOUBTED {
            self.doubted.insert(claims::digest(record));
        }
        if record.order.is_some() && self.link.note_named(claims::digest(record)) {
            warn(format_args!(
                "Conflict: the target keeps {version} of {key:?}, which the source may have lost or never kept, or has destroyed despite a rule of the target; see --overwrite"
            ));
        }
        self.conflicts += u64::from(record.order.is_some());
    }

    fn is_trusted(&self) -> bool {
        self.trusted_since.is_some() || self.link.overwrites
    }

    /// Ends the trust unless the source has lost nothing until now, and so until after what has been read.
    async fn check_source(&mut self) -> Result<()> {
        let (site, Some(own_point)) = (&self.link.source, &self.trusted_since) else { return Ok(()) };
        let notes = self.link.target.notes().await?;
        let mut points = vec![(Span::default(), own_point.clone())];
        points.extend(
            notes
                .spans()
                .into_iter()
                .filter_map(|(_, note)| Some((note?.0.span.clone(), note?.0.source_point.clone()?))),
        );
        let mut has_lost = notes.swept().is_none_or(|(last, _)| last.source_point.is_none());
        for (span, point) in points {
            has_lost = has_lost || span::is_recovered_since(site.scan(&span), &point).await.context(site.name)?;
        }
        if has_lost {
            self.trusted_since = None;
        }
        Ok(())
    }

    async fn erase(&mut self) -> Result<()> {
        self.check_source().await?;
        let mut doomed = std::mem::take(&mut self.doomed);
        for record in Vec::from_iter(doomed.extract_if(.., |it| !self.is_trusted() && !self.was_destroyed(it))) {
            if !record.deleted {
                self.doubt(&record);
            }
        }
        while !doomed.is_empty() {
            let fenced = destroy(self.link, doomed.split_off(doomed.len().saturating_sub(ERASURES_AT_ONCE))).await?;
            doomed.extend(fenced);
        }
        Ok(())
    }
}

/// Gives back those that may still be there, as any worker's fence can stop one.
async fn destroy(link: &Link, records: Vec<Record>) -> Result<Vec<Record>> {
    let seen = BoundPoint { span: Span::default(), point: listing::point_now(&link.target, &Span::default()).await? };
    // After the ticket was taken, so that the fence of any later promotion voids that.
    ensure!(link.is_planned(&link.target.notes().await?), Replanned);
    let permission = Permission { prefix: link.plan.prefix.clone(), seen, replaces: None, version: None, id: None };
    let destroy = |Record { key, version, .. }: &Record| {
        link.target
            .bulk
            .delete_version(key, version)
            .if_version(version)
            .restoring_id(NO_ID)
            .mirrored(&permission)
            .into_future()
    };
    let (answers, mut fenced) = (join_all(records.iter().map(destroy)).await, Vec::new());
    for (record, answer) in records.into_iter().zip(answers) {
        match answer {
            Err(Error::Refused { status: 404, .. } | Error::ConditionFailed { .. }) => {}
            Err(Error::Refused { status: 409, code, .. }) if code == "stale" => fenced.push(record),
            Err(Error::OutcomeUnknown(_)) => fenced.push(record),
            answer => answer.context(link.target.name)?,
        }
    }
    Ok(fenced)
}
