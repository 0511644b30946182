//! One range's part of a scan: a snapshot of the index, whose values stay readable until it is closed.

use super::{read, scan::OpenScan};
use crate::{
    core::Core,
    recovery,
    task::{Cx, Served},
};
use oncekv_replication::Command;
use oncekv_storage::{PinId, View};
use oncekv_types::{Error, Folders, Key, Moment, PageSize, ScanEntry, Span, Unique};
use oncekv_wire::Reply;
use std::{collections::BTreeMap, time::Duration};

/// Each write is compared with every open part.
const MAX_PARTS: usize = 8192;
/// A hold only helps an attempt to succeed, so letting it lapse is always safe.
const HOLD_AT_MOST: Duration = Duration::from_secs(1);
/// Parts outlive their scan by this much, so that it need not refresh them with every page.
pub const GRACE: Duration = Duration::from_secs(10);

struct Part {
    span: Span,
    view: View,
    pin: PinId,
    /// A write to the span has been applied since the snapshot.
    disturbed: bool,
    used_at: Moment,
}

#[derive(Default)]
pub struct Scans {
    /// Those that this node coordinates.
    pub(super) open: BTreeMap<Unique, OpenScan>,
    parts: BTreeMap<Unique, Part>,
    holds: BTreeMap<Unique, (Span, Moment)>,
}

impl Scans {
    pub fn disturb(&mut self, key: &Key) {
        self.parts.values_mut().for_each(|part| part.disturbed = part.disturbed || part.span.contains(key));
    }

    pub fn disturb_span(&mut self, span: &Span) {
        self.parts.values_mut().for_each(|part| part.disturbed |= part.span.overlaps(span));
    }

    pub fn holds_back(&self, key: &Key) -> bool {
        self.holds.values().any(|(span, _)| span.contains(key))
    }

    pub fn open_parts(&self) -> u64 {
        self.parts.len() as u64
    }
}

impl Core {
    pub fn close_part(&mut self, id: Unique) {
        self.scans.holds.remove(&id);
        if let Some(part) = self.scans.parts.remove(&id) {
            self.store.unpin(part.pin);
        }
    }

    fn part(&mut self, id: Unique) -> Served<&Part> {
        let part =
            self.scans.parts.get_mut(&id).filter(|part| self.store.is_pinned(part.pin)).ok_or(Error::ScanGone)?;
        part.used_at = self.now.moment;
        Ok(part)
    }

    pub fn keep_parts(&mut self, ids: &[Unique]) -> Served<()> {
        ids.iter().try_for_each(|&id| self.part(id).map(drop))
    }

    pub fn tick_scans(&mut self) {
        let (now, life) = (self.now.moment, self.settings.scan_life);
        self.scans.holds.retain(|_, (_, until)| now < *until);
        let unused: Vec<_> =
            self.scans.open.iter().filter(|(_, scan)| now - scan.used_at > life).map(|(&id, _)| id).collect();
        unused.into_iter().for_each(|id| self.close_scan(id));
        for (_, part) in self.scans.parts.extract_if(.., |_, part| now - part.used_at > life + GRACE) {
            self.store.unpin(part.pin);
        }
        self.scans.parts.retain(|_, part| self.store.is_pinned(part.pin));
    }
}

pub async fn open(cx: &Cx, id: Unique, span: Span, hold: bool) -> Served<Span> {
    if hold {
        let barrier = cx.with(|core| {
            let range = core.owner(&span.start).map(|replica| replica.range().clone());
            let proposed = range.and_then(|range| Some((core.propose(range.id, Command::Barrier)?.1, range.span)));
            let (barrier, held) = proposed.ok_or_else(|| core.elsewhere(&span.start))?;
            core.scans.holds.insert(id, (span.intersection(&held), core.now.moment + HOLD_AT_MOST));
            Served::Ok(barrier)
        })?;
        barrier.await.ok();
    }
    let span = read::confirm(cx, &span).await?;
    let mut core = cx.core();
    if core.scans.parts.len() >= MAX_PARTS {
        return Err(Error::Overloaded.into());
    }
    // A repeated message must not replace a snapshot that may already have been confirmed.
    if let Some(part) = core.scans.parts.get(&id) {
        return Ok(part.span.clone());
    }
    let ((pin, view), used_at) = (core.store.pin(span.clone()), core.now.moment);
    core.scans.parts.insert(id, Part { span: span.clone(), view, pin, disturbed: false, used_at });
    Ok(span)
}

/// Succeeds only if the snapshot was still the span's committed state when this call began.
pub async fn confirm(cx: &Cx, id: Unique) -> Served<()> {
    let span = cx.with(|core| core.part(id).map(|part| part.span.clone()))?;
    let current = read::confirm(cx, &span).await;
    let mut core = cx.core();
    core.scans.holds.remove(&id);
    if current? == span && !core.part(id)?.disturbed { Ok(()) } else { Err(core.elsewhere(&span.start)) }
}

pub async fn read(cx: &Cx, id: Unique, from: Key, folders: Option<Folders>, size: PageSize) -> Served<Reply> {
    let (view, mut span) = cx.with(|core| core.part(id).map(|part| (part.view.clone(), part.span.from(&from))))?;
    let (mut entries, mut wanted, mut value_bytes, mut next) = (Vec::new(), Vec::new(), 0, None);
    'seek: loop {
        for row in view.items(&span) {
            let (key, record) = row?;
            let fits = !size.values || value_bytes + record.item.size_bytes() <= size.room_bytes.into();
            if entries.len() >= size.entries.clamp(1, PageSize::MAX_ENTRIES) as usize
                || value_bytes >= PageSize::VALUE_BYTES
                || !(fits || entries.is_empty())
            {
                next = Some(key);
                break 'seek;
            }
            if let Some(folder) = folders.as_ref().and_then(|folders| folders.folder_of(&key)) {
                span.start = folder.prefix_end();
                entries.push(ScanEntry::Folder(folder));
                continue 'seek;
            }
            if !fits {
                let next = Some(key.successor());
                return Ok(Reply::PartPage {
                    entries: vec![ScanEntry::Item { key, item: record.item, value: None }],
                    next,
                });
            }
            if size.values {
                value_bytes += record.item.size_bytes();
                wanted.push(record.locate(&key));
            }
            entries.push(ScanEntry::Item { key, item: record.item, value: None });
        }
        break;
    }
    if size.values {
        let mut values = recovery::read_or_fetch(cx, wanted).await?.into_iter();
        for entry in &mut entries {
            if let ScanEntry::Item { key, item, value } = entry {
                *value = values.next().flatten();
                if value.is_none() {
                    let current = cx.core().store.view().item(key)?.is_some_and(|now| now.item.version == item.version);
                    return Err(if current { Error::Unreadable } else { Error::ScanGone }.into());
                }
            }
        }
    }
    Ok(Reply::PartPage { entries, next })
}
