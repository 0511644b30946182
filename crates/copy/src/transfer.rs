//! Reads a batch's values at a cut of the source, as they are stored, and stages its rows.

use crate::{
    Error, Outcome, Result, Site, StagedRow, Transport,
    changes::{BATCH_BYTES, Change},
    mirror::Shared,
    writer::Writer,
};
use oncekv_api::copy::{MAX_RECORD_BYTES, MAX_ROWS, Read, take_blob};
use oncekv_types::{Content, CutView, WantedValue};
use std::{
    collections::BTreeSet,
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    time::Duration,
};

/// A row may be offered without its value, then as a delta, and then whole. Its base may need the same.
const OFFERS: usize = 5;
/// Values that a full target has refused are sent again no faster than this, which is 4 MB/s.
const PAUSE_PER_KB: Duration = Duration::from_micros(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(3600);

/// The target has had no room for a value of this size. It finds that out only once it has the bytes.
#[derive(Clone, Copy)]
pub(crate) struct Pause {
    least_bytes: u64,
    until: Duration,
    /// The install of a later seal may make room.
    sealed: u64,
}

pub(crate) struct Transfer<'a, T> {
    pub shared: &'a Shared<T>,
    pub source: &'a Site<T>,
    pub cut: &'a CutView,
    pub writer: &'a Writer<T>,
    pub round: u64,
    pub sealed: u64,
    pub is_bulk: bool,
    /// Set before it sends any row.
    pub has_staged: &'a AtomicBool,
    /// Raised to each row's [serial](oncekv_types::Row::rules), before that is sent.
    pub serial: &'a AtomicU64,
    /// See [`Plan::only_removes`](oncekv_api::copy::Plan::only_removes).
    pub only_removes: bool,
    /// From then on it stages only what takes no room. Installing that may make some.
    pub is_full: AtomicBool,
}

impl<T: Transport> Transfer<'_, T> {
    /// Says whether the target had room for them all.
    pub async fn stage(&self, mut changes: &[Change]) -> Result<bool> {
        while !changes.is_empty() {
            let (mut value_bytes, mut key_bytes) = (0, 0);
            let fits = |change: &&Change| {
                (value_bytes, key_bytes) = (value_bytes + change.bytes(), key_bytes + change.key.raw().len() + 32);
                value_bytes <= BATCH_BYTES && key_bytes <= MAX_RECORD_BYTES / 2
            };
            let run;
            (run, changes) = changes.split_at(changes.iter().take(MAX_ROWS).take_while(fits).count().max(1));
            let _job = self.shared.jobs.acquire().await;
            self.stage_run(run.to_vec()).await?;
        }
        Ok(!self.is_full.load(Relaxed))
    }

    /// It shares no bytes that the target has, or had. The caller has a job.
    pub async fn stage_whole(&self, change: Change) -> Result<()> {
        self.has_staged.store(true, Relaxed);
        if !change.is_large {
            self.stage_run(vec![Change { has_base: false, ..change }]).await?;
        } else if self.stage_large(&change).await? == Outcome::Staged {
            self.shared.count(|copied| copied.add(&change));
        }
        if self.is_full.load(Relaxed) { Err(Error::Full) } else { Ok(()) }
    }

    fn pause(&self) -> Option<Pause> {
        self.shared.pause.get().filter(|pause| pause.sealed == self.sealed && self.shared.now() < pause.until)
    }

    fn may_have_room(&self, bytes: u64) -> bool {
        let is_paused = self.pause().is_some_and(|pause| bytes >= pause.least_bytes);
        !(self.is_full.fetch_or(is_paused, Relaxed) || is_paused)
    }

    fn note_refusal(&self, bytes: u64) {
        let (now, pause) = (self.shared.now(), self.pause());
        let until = pause.map_or(now, |it| it.until) + PAUSE_PER_KB * u32::try_from(bytes / 1000).unwrap_or(u32::MAX);
        let least_bytes = pause.map_or(bytes, |it| it.least_bytes.min(bytes));
        self.shared.pause.set(Some(Pause { least_bytes, until: until.min(now + LONGEST_PAUSE), sealed: self.sealed }));
        self.is_full.store(true, Relaxed);
    }

    async fn stage_run(&self, mut left: Vec<Change>) -> Result<()> {
        left.retain(|change| change.row.is_none() || !self.only_removes);
        for change in Vec::from_iter(left.extract_if(.., |change| change.is_present)) {
            if !self.has_pieces(&change).await? {
                left.push(change);
            }
        }
        for _ in 0..OFFERS {
            left.retain(|change| change.wanted_bytes().is_none_or(|bytes| self.may_have_room(bytes)));
            if left.is_empty() {
                return Ok(());
            }
            let mut contents = self.read(&left).await?.into_iter();
            let row = |change: &Change| StagedRow {
                content: change.wanted_bytes().and_then(|_| contents.next()),
                ..offer(change)
            };
            let rows = Vec::from_iter(left.iter().map(row));
            self.has_staged.store(true, Relaxed);
            let serial = rows.iter().filter_map(|it| it.row.as_ref()?.rules).max();
            self.serial.fetch_max(serial.map_or(0, u64::from), Relaxed);
            let outcomes = self.writer.stage(self.round, &rows, self.is_bulk).await?;
            let mut coming = BTreeSet::new();
            for ((change, row), outcome) in std::mem::take(&mut left).into_iter().zip(&rows).zip(outcomes) {
                let outcome = match outcome {
                    Outcome::LacksValue if change.is_large => self.stage_large(&change).await?,
                    // It shares those of another row, which `recover` may have taken.
                    Outcome::Staged if change.is_large && !self.has_pieces(&change).await? => {
                        self.stage_large(&change).await?
                    }
                    other => other,
                };
                let sent_bytes = row.content.as_ref().map_or(0, |content| content.blob.size_bytes());
                self.shared.count(|copied| copied.sent_bytes += sent_bytes);
                match outcome {
                    Outcome::Staged => self.shared.count(|copied| copied.add(&change)),
                    Outcome::NoSpace if sent_bytes > 0 => self.note_refusal(change.bytes()),
                    Outcome::NoSpace => self.is_full.store(true, Relaxed),
                    Outcome::LacksBase => left.push(Change { has_base: coming.contains(&row.key), ..change }),
                    Outcome::LacksValue => {
                        coming.insert(&row.key);
                        left.push(Change { is_known: false, ..change });
                    }
                }
            }
        }
        let refusal = |change: &Change| Err(Error::Passing(format!("the target can't decode {:?}", change.key.name())));
        left.first().map_or(Ok(()), refusal)
    }

    /// The contents of those that want any.
    async fn read(&self, changes: &[Change]) -> Result<Vec<Content>> {
        let wanted = changes.iter().filter_map(|change| {
            let value = WantedValue { position: change.key.row(change.order), has_base: change.has_base };
            Some((change.wanted_bytes()?, self.cut.locate(&value.position).1, value))
        });
        let mut contents = Vec::new();
        for run in Vec::from_iter(wanted).chunk_by(|one, next| one.1 == next.1) {
            let ((_, snapshot, first), values) = (&run[0], run.iter().map(|(.., value)| value.clone()).collect());
            let room_bytes = run.iter().map(|(bytes, ..)| *bytes as u32).sum();
            let mut body =
                self.source.read(&first.position, &Read::Values { snapshot: *snapshot, values, room_bytes }).await?;
            for _ in run {
                let mut content = self.source.take(&mut body)?;
                take_blob(&mut body, &mut content)
                    .ok_or_else(|| self.source.passing("a value was damaged on its way"))?;
                contents.push(content);
            }
        }
        Ok(contents)
    }

    async fn has_pieces(&self, change: &Change) -> Result<bool> {
        self.writer.site.as_bulk(self.is_bulk).has_pieces(&change.key, change.order).await
    }

    async fn stage_large(&self, change: &Change) -> Result<Outcome> {
        let size_bytes = change.row.as_ref().map_or(0, |row| row.size_bytes);
        if !self.may_have_room(size_bytes) {
            return Ok(Outcome::NoSpace);
        }
        let position = change.key.row(change.order);
        let (value, chunks) = self.source.read_large(self.cut.locate(&position).1, &position).await?;
        self.shared.count(|copied| copied.sent_bytes += size_bytes);
        let outcome = self.writer.stage_large(self.round, &offer(change), value, chunks, self.is_bulk).await?;
        if outcome == Outcome::NoSpace {
            self.note_refusal(size_bytes);
        }
        Ok(outcome)
    }
}

/// Without its value.
fn offer(Change { key, order, row, .. }: &Change) -> StagedRow {
    StagedRow { key: key.clone(), order: *order, row: row.clone(), content: None }
}
