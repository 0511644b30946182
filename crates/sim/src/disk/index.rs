//! The index as of one commit, in memory.
//!
//! As in a real one, a row that has been replaced or removed takes room until a merge, and walks have to pass over it.

use crate::Dice;
use bytes::Bytes;
use oncekv_storage::disk::{Changes, DiskError, LostSpan, MAX_INDEX_KEY_BYTES, Pair, Tables};
use std::{collections::BTreeSet, ops::Bound};

type Rows = imbl::OrdMap<Bytes, Bytes>;

/// The rows are remembered at each multiple of these many commits, as a real index's older runs remember them.
const REMEMBER_EVERY: [u64; 3] = [1, 4, 32];

#[derive(Clone, Default)]
pub struct Index {
    pub rows: Rows,
    pub size_bytes: u64,
    unmerged: Unmerged,
    /// Where damage has gone beyond the parity. Every read fails until the index is salvaged.
    pub ruined: Vec<LostSpan>,
    commits: u64,
    earlier: [Rows; REMEMBER_EVERY.len()],
}

/// What has been committed since the last merge.
#[derive(Clone, Default)]
struct Unmerged {
    commits: u64,
    /// With that of the rows that it has removed.
    weight_bytes: u64,
    /// What a merge would free.
    outdated_bytes: u64,
    removed: imbl::OrdSet<Bytes>,
}

impl Index {
    /// About as `oncekv-index` chooses, for one that is idle or cramped, or for a busy one.
    pub fn is_due_for_merge(&self, is_eager: bool) -> bool {
        let Unmerged { commits, weight_bytes, outdated_bytes, .. } = self.unmerged;
        let (least_commits, share) = if is_eager { (1, 8) } else { (7, 2) };
        commits >= least_commits && weight_bytes >= (self.size_bytes - outdated_bytes) / share
    }

    pub fn merge(&mut self) {
        self.size_bytes -= std::mem::take(&mut self.unmerged).outdated_bytes;
    }

    pub fn with(&self, changes: &Changes) -> Self {
        let mut next = self.clone();
        next.commits += 1;
        next.unmerged.commits += 1;
        for (earlier, every) in next.earlier.iter_mut().zip(REMEMBER_EVERY) {
            if self.commits.is_multiple_of(every) {
                *earlier = self.rows.clone();
            }
        }
        let size = |key: &[u8], value: Option<&[u8]>| value.map_or(0, |value| (key.len() + value.len()) as u64);
        for (key, value) in changes.iter() {
            assert!(key.len() <= MAX_INDEX_KEY_BYTES, "contract: the index was given a key of {} bytes", key.len());
            let old = match value {
                Some(value) => next.rows.insert(Bytes::copy_from_slice(key), Bytes::copy_from_slice(value)),
                None => next.rows.remove(key),
            };
            let (new_bytes, old_bytes) = (size(key, value.or(Some(&[]))), size(key, old.as_deref()));
            next.size_bytes += new_bytes;
            next.unmerged.weight_bytes += new_bytes;
            next.unmerged.outdated_bytes += old_bytes;
            if value.is_none() {
                next.unmerged.weight_bytes += old_bytes;
                next.unmerged.outdated_bytes += new_bytes;
                next.unmerged.removed.insert(Bytes::copy_from_slice(key));
            }
        }
        next
    }

    pub fn forget_earlier_rows(&mut self) {
        self.earlier.fill(self.rows.clone());
    }

    /// Keys and values, with those that are only remembered.
    pub fn all_rows_ever(&self) -> impl Iterator<Item = &Bytes> {
        self.earlier.iter().chain([&self.rows]).flat_map(|rows| rows.keys().chain(rows.values()))
    }

    /// All of the index, or a stretch of its rows.
    pub fn any_span(&self, dice: &mut Dice) -> LostSpan {
        let (all, rows) = (LostSpan::all(), self.rows.len());
        if dice.chance(20) {
            return all;
        }
        let first = dice.within(0..=rows);
        let len = dice.pick(&[1, 5, rows / 8 + 1, rows / 2 + 1]);
        let start = self.rows.keys().nth(first).filter(|_| first > 0).cloned().unwrap_or(all.start);
        LostSpan { start, end: self.rows.keys().nth(first + len).cloned().unwrap_or(all.end) }
    }

    /// In each ruined span, some or all rows go missing, or go back to what they once were.
    pub fn salvaged(&self, dice: &mut Dice) -> Self {
        let mut changes = Vec::new();
        for span in &self.ruined {
            let all = [Rows::new()].into_iter().chain(self.earlier.clone()).collect::<Vec<_>>();
            let pasts = if dice.chance(50) { &all[..] } else { &all[dice.within(0..all.len())..][..1] };
            let within =
                |rows: &Rows| Vec::from_iter(rows.range(span.start.clone()..span.end.clone()).map(|row| row.0.clone()));
            let percent = dice.pick(&[20, 100]);
            for key in pasts.iter().chain([&self.rows]).flat_map(within).collect::<BTreeSet<_>>() {
                if dice.chance(percent) {
                    changes.push((key.clone(), pasts[dice.within(0..pasts.len())].get(&key).cloned()));
                }
            }
        }
        changes.extend(self.ruined.iter().map(|span| (span.key(), Some(Bytes::new()))));
        Self { ruined: Vec::new(), ..self.with(&Changes::from_iter(changes)) }
    }

    pub fn check(&self) -> Result<(), DiskError> {
        let damage = || DiskError::IndexDamaged("a simulated table has lost more than its parity covers".into());
        self.ruined.is_empty().then_some(()).ok_or_else(damage)
    }
}

impl Tables for Index {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        self.check().map(|()| self.rows.get(key).cloned())
    }

    fn split_keys(&self, start: &[u8], end: &[u8]) -> Vec<Bytes> {
        self.range(start, end).flatten().skip(7).step_by(7).map(|(key, _)| key).collect()
    }

    fn range(&self, start: &[u8], end: &[u8]) -> Box<dyn Iterator<Item = Result<Pair, DiskError>> + '_> {
        assert!(start < end, "the index was asked for an empty span");
        let bounds = (Bound::Included(start), Bound::Excluded(end));
        let rows = self.rows.range::<_, [u8]>(bounds);
        let mut removed = self.unmerged.removed.range::<_, [u8]>(bounds).peekable();
        let rows = rows.map(Some).chain([None]).filter_map(move |row| {
            let passed = std::iter::from_fn(|| removed.next_if(|key| row.is_none_or(|row| *key < row.0)));
            oncekv_storage::note_rows_visited(passed.count() as u64);
            row
        });
        Box::new(
            self.check().err().map(Err).into_iter().chain(rows.map(|(key, value)| Ok((key.clone(), value.clone())))),
        )
    }
}
