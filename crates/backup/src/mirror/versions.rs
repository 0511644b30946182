//! Destroys the mirrored versions at the target that the source has destroyed. No scan of changes tells of those, so a *sweep* compares all.
//!
//! Invariant: a version that the source lacks goes only if the last sweep left no such version, and `recover` has not run at the source
//! since. Otherwise the source may have lost it or never kept it, and it is a conflict.

use super::{
    link::{Link, Site},
    listing,
    records::Records,
    workers::Replanned,
};
use crate::{
    archive::unix_ms,
    history::is_among_versions,
    listing::kept_name,
    prune::{destroy, has_kept_any},
    rules::{Policy, Table},
    span::{self, Span},
};
use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use oncekv_api::{
    NULL_ID,
    mirror::{Content, Swept},
};
use oncekv_client::{Entry, Record, Scanner};
use oncekv_command::output::warn;
use oncekv_types::Format;
use std::{
    collections::HashSet,
    convert::Infallible,
    time::{Duration, Instant},
};

const LOOKS_EVERY: Duration = Duration::from_secs(5);
/// A sweep is followed by a rest that is this many times as long.
const REST_FACTOR: u64 = 20;
const ERASURES_AT_ONCE: usize = 256;

pub async fn keep_sweeping(link: &Link) -> Infallible {
    loop {
        tokio::time::sleep(LOOKS_EVERY).await;
        let is_due = |last: &Swept, age_ms| age_ms >= REST_FACTOR * last.took_ms;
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
    let (last, noted) = notes.swept().unzip();
    let last = last.cloned().unwrap_or_default();
    if link.format < Format::SIXTH || noted.is_some_and(|it| !is_due(&last, notes.now_unix_ms.abs_diff(it.unix_ms))) {
        return Ok(last.conflicts);
    }
    let (point, records) =
        (listing::point_now(&link.source, &Span::default()).await?, Records::read(&link.target).await?);
    let mut sweep = Sweep {
        link,
        copied_rules: records.copied_rules(&notes),
        rules: records.rules,
        trusted_since: last.source_point,
        doomed: Vec::new(),
        conflicts: 0,
        has_extra: false,
    };
    sweep.check_source().await?;
    let may_keep_last_copies = !sweep.is_trusted() && !sweep.rules.is_empty();
    if may_keep_last_copies || has_kept_any(link.target.scan(&Span::default())).await? {
        sweep.compare().await?;
    }
    let (source_point, conflicts) = ((!sweep.has_extra).then_some(point), sweep.conflicts);
    let swept = Swept { source_point, conflicts, took_ms: began.elapsed().as_millis() as u64 };
    link.target.note(Content::Swept(swept), noted, Some(&link.planned)).await?;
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

struct Sweep<'a> {
    link: &'a Link,
    /// The target's, and those of them that it has from the source.
    rules: Table,
    copied_rules: Table,
    /// A point at which the source had every mirrored version.
    trusted_since: Option<String>,
    doomed: Vec<Record>,
    conflicts: u64,
    /// The target keeps a mirrored version that the source lacks, or may come to.
    has_extra: bool,
}

impl Sweep<'_> {
    async fn compare(&mut self) -> Result<()> {
        // In this order, so that the source has had whatever the target has.
        let (mut target, mut source) =
            (Histories::open(&self.link.target).await?, Histories::open(&self.link.source).await?);
        let mut there = source.next().await?;
        while let Some(here) = target.next().await? {
            while there.as_ref().is_some_and(|there| place(there) < place(&here)) {
                there = source.next().await?;
            }
            self.judge(there.as_deref().filter(|there| there[0].key == here[0].key).unwrap_or_default(), here);
            if self.doomed.len() >= ERASURES_AT_ONCE {
                self.erase().await?;
            }
        }
        self.erase().await
    }

    fn judge(&mut self, source: &[Record], target: Vec<Record>) {
        let there = HashSet::<_>::from_iter(source.iter().flat_map(|record| [first_version(record), &record.version]));
        let is_extra = |record: &Record| record.mirrored && !there.contains(first_version(record));
        if !source.is_empty() && !target.iter().any(is_extra) {
            return;
        }
        let [policy, copied] = [&self.rules, &self.copied_rules].map(|table| Policy::of(table, &target[0].key));
        // Under `every`, each site may keep another value of the same period.
        let period = |record: &Record| unix_ms(record).ok()?.checked_div(1000 * u64::from(policy.keep()?.every_s?));
        let periods = HashSet::<_>::from_iter(source.iter().filter(|it| !it.deleted).filter_map(period));
        let (extra, others): (Vec<_>, Vec<_>) =
            target.into_iter().partition(|it| is_extra(it) && period(it).is_none_or(|it| !periods.contains(&it)));
        let (mut extra, value): (Vec<_>, Vec<_>) = extra.into_iter().partition(|record| record.order.is_some());
        // It may be a last copy, which the key's next value would make into a kept version.
        self.has_extra |= !value.is_empty() && policy.keep().is_some() && !self.is_trusted();
        if copied.keeps_fewer_versions(&policy) {
            self.has_extra |= !extra.is_empty();
            return;
        }
        // Each site makes its own markers, so they go only with the whole key.
        if source.is_empty() && value.is_empty() && others.iter().all(|record| record.deleted) {
            extra.extend(others);
        }
        self.doomed.extend(extra);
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
            (self.trusted_since, self.has_extra) = (None, true);
        }
        Ok(())
    }

    async fn erase(&mut self) -> Result<()> {
        self.check_source().await?;
        let (link, doomed) = (self.link, std::mem::take(&mut self.doomed));
        if !self.is_trusted() {
            for Record { key, version, .. } in doomed.iter().filter(|record| !record.deleted) {
                if self.conflicts == 0 {
                    warn(format_args!(
                        "Conflict: the target keeps versions that the source may have lost or never kept, such as {version} of {key:?}; see --overwrite"
                    ));
                }
                (self.conflicts, self.has_extra) = (self.conflicts + 1, true);
            }
            return Ok(());
        }
        for records in doomed.chunks(ERASURES_AT_ONCE) {
            ensure!(link.is_planned(&link.target.notes().await?), Replanned);
            let erasures = records.iter().map(|record| destroy(link.target.bulk.clone(), record.clone()));
            try_join_all(erasures).await.context(link.target.name)?;
        }
        Ok(())
    }
}
