//! Restores one key's kept versions by writing them again, the oldest first. Each has its id, by which a later restore knows it.
//!
//! Invariant: that displaces a key's value only if the backup's own value or delete may replace it, and is sure to follow.
//! It is decided once, before anything is written.

use crate::{
    archive::{self, Saved, Value},
    history::History,
    ids,
    listing::Line,
    omissions::{Omission, Omissions},
    outlook::{Outlook, Sequel},
    pairing::has_no_id,
    prune::{destroy, was_restored},
    put::{Existing, Put, Writer, has_same_bytes, look_up},
    threads::wait,
};
use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use oncekv_api::{NO_ID, NULL_ID, UNVERSIONED};
use oncekv_client::{Error, Record};
use oncekv_command::transfer::Totals;
use oncekv_types::MAX_VERSIONS;
use std::{
    collections::{HashMap, HashSet},
    io::Read,
};

/// The id of a marker that a key has while a replay is under way. After an interruption, it tells the old version that was
/// left as the key's value from one that an earlier backup has restored. No write has this version.
pub const UNDER_WAY: &str = "v0.1";
/// One version may expire this often in the moment for which it is current.
const MOST_SETBACKS: usize = 10;

pub struct Replay<'a> {
    pub writer: &'a Writer,
    pub history: &'a History,
    pub outlook: Outlook,
}

/// The versions that the cluster has of the key.
struct Found {
    value: Option<Record>,
    /// The newest first.
    kept: Vec<Record>,
    kept_ids: HashSet<Option<String>>,
    /// A value that no rule had touched when it was saved is restored with no id. This has its version here, by that in the backup.
    copies: HashMap<String, String>,
    /// The newest value, kept or not, is one of those, as a [copy](ids) with another id.
    has_copy_on_top: bool,
}

impl Found {
    /// The newest first.
    fn records(&self) -> impl DoubleEndedIterator<Item = &Record> + Clone {
        self.value.iter().chain(&self.kept)
    }

    fn has_as_value(&self, saved: &Saved) -> bool {
        let copy = self.copies.get(&saved.version);
        self.value.as_ref().is_some_and(|value| value.id == saved.lineage.id || copy == Some(&value.version))
    }

    fn has(&self, saved: &Saved) -> bool {
        self.kept_ids.contains(&saved.lineage.id)
            || self.has_as_value(saved)
            || self.copies.contains_key(&saved.version)
    }

    fn mark(&self) -> Option<&Record> {
        self.kept.iter().find(|record| record.id.as_deref() == Some(UNDER_WAY))
    }
}

impl Replay<'_> {
    pub fn run(&self, omissions: &Omissions) -> Result<Totals> {
        let (found, kept, current) = (self.find()?, self.history.kept(), self.history.current());
        self.displaced_earlier(&found).inspect(|value| self.writer.ids.note_displaced(value));
        let is_restored = found.value.as_ref().is_some_and(|value| value.modified_given);
        let is_past = kept.iter().any(|(saved, _)| found.has_as_value(saved));
        let was_interrupted = found.mark().is_some() && is_restored && is_past;
        let may_write = found.value.is_none() || was_interrupted || self.may_displace(is_restored);
        // Nothing can be put beneath a version that is there. But a standby's own copies can be written again, on top.
        let may_rewrite = self.writer.is_behind && may_write && found.records().all(was_restored);
        let missing = match may_rewrite {
            true => kept.len() - self.count_in_order(&found),
            false if self.has_later_version(&found) => 0,
            false => kept.iter().take_while(|(saved, _)| !found.has(saved)).count(),
        };
        let beneath = kept[missing..].iter().filter(|(saved, _)| !found.has(saved)).count();
        omissions.add(Omission::VersionsBeneathOthers, beneath as u64);

        let wanted = missing + usize::from(current.is_some());
        let (mut left, mut is_marked) = (wanted, found.mark().is_some());
        if may_write && (missing > 0 || is_past) {
            if !is_marked && !self.may_displace(true) && found.kept.len() + wanted < MAX_VERSIONS {
                is_marked = unless_overtaken(self.delete(UNDER_WAY, None))?.is_some();
            }
            left = self.write(wanted, &found, is_past)?;
        } else if is_restored && current.is_none_or(|(saved, _)| !found.has_as_value(saved)) {
            // The replay of a later archive has left it.
            is_marked = false;
        }
        if is_marked && let Some(mark) = self.find()?.mark() {
            wait(destroy(self.writer.client.clone(), mark.clone()))?;
        }

        let mut totals = Totals::default();
        for (place, (saved, held)) in self.history.versions[..wanted].iter().enumerate() {
            let put = |value: Value| Put::new(self.writer, with_id(saved)).any(value);
            let is_kept = saved.lineage.order.is_some();
            match (place >= left || (!is_kept && self.history.read(held, put)?), is_kept) {
                (true, true) => (totals.versions, totals.bytes) = (totals.versions + 1, totals.bytes + held.size()),
                (true, false) => (totals.keys, totals.bytes) = (1, totals.bytes + held.size()),
                (false, true) => omissions.add(Omission::VersionsBehindValues, 1),
                (false, false) => totals.skipped = 1,
            }
        }
        // The backup's list of deletes counts any other.
        if self.outlook.sequel == Sequel::Marker && found.value.is_some() && wanted > 0 {
            (totals.deleted, totals.skipped) = if left < wanted { (1, 0) } else { (0, 1) };
        }
        Ok(totals)
    }

    fn find(&self) -> Result<Found> {
        let mut all = wait(self.writer.client.versions(&self.history.key))?.into_iter().peekable();
        let (value, kept) = (all.next_if(|record| record.order.is_none()), Vec::from_iter(all));
        let (mut copies, mut twins_beneath) = (HashMap::new(), HashMap::<u64, usize>::new());
        let values = || value.iter().chain(&kept).rev().filter(|it| !it.deleted);
        let by_date = values().into_group_map_by(|it| archive::unix_ms(it).ok());
        let by_id = HashMap::<_, _>::from_iter(values().filter_map(|it| Some((bare(&it.id)?, it))));
        for (saved, held) in self.history.versions.iter().rev().filter(|it| !it.0.lineage.is_marker) {
            let twins = twins_beneath.entry(saved.modified_unix_ms).or_default();
            let mut copy = bare(&with_id(saved).lineage.id).and_then(|id| by_id.get(id)).copied();
            let is_null = saved.lineage.id.as_ref().is_none_or(|id| id == UNVERSIONED || id.starts_with(NULL_ID));
            let dated = by_date.get(&Some(saved.modified_unix_ms)).filter(|_| copy.is_none());
            for (rank, &record) in dated.into_iter().flatten().enumerate() {
                // A value that was restored over itself has an older twin, whose copy is not its own.
                let older = *twins + self.outlook.beneath.get(&record.modified).unwrap_or(&0);
                // A null version gets a name once a newer one is destroyed.
                let had_no_id = is_null || (rank == older && bare(&record.id).is_none_or(|id| id == record.version));
                let is_alike = record.modified_given && record.size == held.size();
                if rank >= older
                    && had_no_id
                    && is_alike
                    && self.history.read(held, |value| self.has_bytes(record, value))?
                {
                    copy = Some(record);
                    break;
                }
            }
            copies.extend(copy.map(|record| (saved.version.clone(), record.version.clone())));
            *twins += 1;
        }
        let newest = value.iter().chain(&kept).find(|it| !it.deleted);
        let copied = newest.and_then(|value| Some((self.original_of(value)?, value.version.clone())));
        let (has_copy_on_top, kept_ids) = (copied.is_some(), kept.iter().map(|record| record.id.clone()).collect());
        copies.extend(copied);
        Ok(Found { value, kept_ids, kept, copies, has_copy_on_top })
    }

    /// The backup's own value, if an interrupted restore has taken it away. All that is above it then belongs beneath it.
    fn displaced_earlier<'a>(&self, found: &'a Found) -> Option<&'a Record> {
        let belongs_beneath = |record: &Record| {
            let is_own = self.history.kept().iter().any(|(saved, _)| saved.lineage.id == record.id);
            was_restored(record) && (is_own || self.outlook.kept.line_with_id_of(record).is_some())
        };
        let record = found.records().find(|record| !belongs_beneath(record))?;
        let current = self.history.current().map(|(saved, _)| with_id(saved).lineage.id);
        let id = self.outlook.value_id.as_deref().or(current.as_ref().and_then(bare))?;
        (self.writer.is_resumed && record.order.is_some() && Line::from(record).lasting_id() == id).then_some(record)
    }

    /// The kept version of the backup for which a standby's newest value stands, since a write or an expiry here had that one kept first.
    fn original_of(&self, value: &Record) -> Option<String> {
        let is_listed = self.history.versions.iter().any(|(saved, _)| saved.lineage.id == value.id)
            || self.outlook.kept.line_with_id_of(value).is_some()
            || self.outlook.value_id.as_deref() == Some(Line::from(value).lasting_id());
        if !self.writer.is_standby || is_listed {
            return None;
        }
        let is_original = |id: &str| ids::is_copy_of(value, id);
        let (saved, _) = self.history.kept().iter().find(|it| it.0.lineage.id.as_deref().is_some_and(is_original))?;
        Some(saved.version.clone())
    }

    /// For one of the same size.
    fn has_bytes(&self, record: &Record, value: Value) -> Result<bool> {
        let Some(found) = wait(self.writer.client.download_version(&record.key, &record.version))? else {
            return Ok(false);
        };
        let source: &mut dyn Read = match value {
            Value::Whole(ref bytes) => &mut &bytes[..],
            Value::Streamed { source, .. } => source,
        };
        has_same_bytes(found, source, |_| Ok(()))
    }

    /// For a value that a restore has stored, or for one that a client has.
    fn may_displace(&self, is_restored: bool) -> bool {
        self.outlook.sequel != Sequel::Nothing
            && match self.writer.existing {
                Existing::Overwrite => true,
                Existing::Update => is_restored,
                Existing::Compare | Existing::Keep => false,
            }
    }

    /// How many of this archive's kept versions, from the oldest on, the cluster has in order, and above those of earlier archives.
    fn count_in_order(&self, found: &Found) -> usize {
        let own = self.history.kept().iter().rev().map(|(saved, _)| saved);
        let oldest = own.clone().next().and_then(Saved::kept_name);
        let is_earlier = |record| self.outlook.kept.line_with_id_of(record).map(|line| &line.key) > oldest.as_ref();
        let mut above = found.records().take_while(|&record| !is_earlier(record)).collect_vec().into_iter().rev();
        let is_copy = |it: &Record, saved: &Saved| {
            it.id == saved.lineage.id || found.copies.get(&saved.version) == Some(&it.version)
        };
        own.take_while(|saved| above.any(|record| is_copy(record, saved))).count()
    }

    /// Whether the cluster's newest kept version that the backup has too is later than all of this archive's.
    fn has_later_version(&self, found: &Found) -> bool {
        let own = HashSet::<_>::from_iter(self.history.kept().iter().map(|(saved, _)| &saved.lineage.id));
        // The source may have restored an old version over later ones, and a standby follows that.
        let may_have_moved = |saved: &Saved| self.writer.is_standby && bare(&saved.lineage.id) != Some(&saved.version);
        let current = self.history.current().map(|(saved, _)| with_id(saved));
        let current = current.filter(|saved| !may_have_moved(saved)).map(|saved| saved.lineage.id);
        let mut listed = self.outlook.kept.clone();
        let is_later = |record: &Record| match &record.id {
            id if own.contains(id) => Some(false),
            id if Some(id) == current.as_ref() => Some(true),
            _ if self.outlook.value.as_deref() == Some(Line::from(record).lasting_id()) => Some(true),
            _ => listed.line_of(record).map(|line| line.key < self.outlook.newest),
        };
        found.kept.iter().filter(|record| !self.writer.ids.is_displaced(record)).find_map(is_later) == Some(true)
    }

    /// Writes the newest `left` versions. Returns how many are left, since a client has written the key meanwhile.
    fn write(&self, mut left: usize, found: &Found, is_past: bool) -> Result<usize> {
        let (wanted, mut version) = (left, found.value.as_ref().map(|value| value.version.clone()));
        // Which of the backup's versions the key's value is.
        let mut place = self.history.versions.iter().rposition(|(saved, _)| is_past && found.has_as_value(saved));
        if let Some(twin) = self.copy_without_id(wanted, found)
            && self.is_restored(twin)?
            && let Some(written) = unless_overtaken(self.write_one(wanted, version.clone(), found))?
        {
            (version, place) = (written, Some(wanted));
            // A standby's pruning takes one that has expired, with its marker.
            if twin.order.is_none() {
                wait(destroy(self.writer.client.clone(), twin.clone()))?;
            }
        }
        found.value.iter().for_each(|value| self.writer.ids.note_displaced(value));
        let mut setbacks = Vec::new();
        while left > 0 || (version.is_some() && self.history.current().is_none()) {
            let step = match &version {
                // Only a rule may keep a value that the backup doesn't.
                Some(version) if place.is_none() => self.delete(UNVERSIONED, Some(version)).map(|()| None),
                // It could expire again while the next is on its way.
                Some(version) if left == 0 || !setbacks.is_empty() => self.delete(NO_ID, Some(version)).map(|()| None),
                _ => self
                    .write_one(left - 1, version.take(), found)
                    .inspect(|_| (left, place) = (left - 1, Some(left - 1))),
            };
            version = match step {
                Err(error) if matches!(error.downcast_ref(), Some(Error::ConditionFailed { current: None })) => {
                    let found = self.undo_expiry()?;
                    left += usize::from(place == Some(left) && !found.has(&self.history.versions[left].0));
                    setbacks.retain(|&earlier| earlier == left);
                    setbacks.push(left);
                    ensure!(setbacks.len() <= MOST_SETBACKS, "an old version keeps expiring before it can be kept");
                    None
                }
                step => match unless_overtaken(step)? {
                    Some(version) => version,
                    None => break,
                },
            };
        }
        Ok(left.min(wanted))
    }

    /// The key's newest value, if it is that version's copy from before any rule, or under another id. It must be put again, or its
    /// source's id won't find it, or will find one that goes too soon.
    fn copy_without_id<'a>(&self, place: usize, found: &'a Found) -> Option<&'a Record> {
        let (saved, _) = self.history.versions.get(place)?;
        let kept = found.kept.iter().filter(|it| self.writer.is_standby && !it.deleted);
        let newest = found.value.iter().chain(kept).next()?;
        let is_copy = found.copies.get(&saved.version) == Some(&newest.version);
        (is_copy
            && (has_no_id(newest) || found.has_copy_on_top)
            && bare(&with_id(saved).lineage.id) != Some(&newest.version))
        .then_some(newest)
    }

    /// Only its attributes tell a client's null version, which may have the backup's date and bytes too.
    fn is_restored(&self, record: &Record) -> Result<bool> {
        let value = wait(look_up(&self.writer.client, &record.key))?.filter(|it| it.version == record.version);
        let is_known = value.is_some() || record.order.is_some();
        Ok(is_known && was_restored(&Record { attributes: value.and_then(|it| it.attributes), ..record.clone() }))
    }

    /// Onto the value with this version, or onto none. Gives the version of the key's new value, if it has one.
    fn write_one(&self, place: usize, version: Option<String>, found: &Found) -> Result<Option<String>> {
        let (saved, held) = &self.history.versions[place];
        if saved.lineage.is_marker {
            let id = saved.lineage.id.as_deref().context("a kept version has no id")?;
            return self.delete(id, version.as_deref()).map(|()| None);
        }
        let mut saved = with_id(saved);
        if let Some(id) = saved.lineage.id.as_mut().filter(|_| saved.lineage.order.is_none()) {
            *id = self.writer.ids.unless_kept(id, found.records());
        }
        self.history.read(held, |value| Ok(Some(Put::new(self.writer, saved).succeed(version, value)??)))
    }

    fn delete(&self, id: &str, version: Option<&str>) -> Result<()> {
        let delete = self.writer.client.delete(&self.history.key).restoring_id(id);
        Ok(wait(match version {
            Some(version) => delete.if_version(version),
            None => delete.if_absent(),
        })?)
    }

    /// An old value is often past its expiry. Under a rule, that has kept it and left a marker.
    fn undo_expiry(&self) -> Result<Found> {
        let found = self.find()?;
        let is_from_here = |it: &Record| has_no_id(it) || !was_restored(it);
        if let Some(marker) = found.kept.first().filter(|it| found.value.is_none() && it.deleted && is_from_here(it)) {
            wait(destroy(self.writer.client.clone(), marker.clone()))?;
        }
        Ok(found)
    }
}

fn bare(id: &Option<String>) -> Option<&str> {
    id.as_deref().map(|id| id.trim_start_matches(NULL_ID))
}

/// A value that no rule had touched needs one too, beside kept versions.
fn with_id(saved: &Saved) -> Saved {
    let mut saved = saved.clone();
    if saved.lineage.id.as_deref() == Some(UNVERSIONED) {
        saved.lineage.id = Some(format!("{NULL_ID}{}", saved.version));
    }
    saved
}

/// `None` if a client has written the key meanwhile.
fn unless_overtaken<T>(written: Result<T>) -> Result<Option<T>> {
    match written {
        Err(error) if matches!(error.downcast_ref(), Some(Error::ConditionFailed { .. })) => Ok(None),
        other => other.map(Some),
    }
}
