//! What crashes and decay do to a disk.

use super::{
    HardDisk, Media,
    media::{BLOCK, Block, File, pieces},
};
use crate::Dice;
use bytes::Bytes;
use oncekv_storage::disk::{Changes, FileId, Job, LostSpan};
use oncekv_types::Key;
use std::{collections::BTreeSet, sync::Arc};

const SECTOR: usize = 512;

/// Harm to data that had been synced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Damage {
    FlipValueBits,
    TruncateSegment,
    RemoveSegment,
    ReplaceSegment,
    FlipJournalBit,
    TruncateJournal,
    RemoveJournal,
    ReplaceJournal,
    Index,
}

impl Damage {
    pub const ALL: [Self; 9] = [
        Self::FlipValueBits,
        Self::TruncateSegment,
        Self::RemoveSegment,
        Self::ReplaceSegment,
        Self::FlipJournalBit,
        Self::TruncateJournal,
        Self::RemoveJournal,
        Self::ReplaceJournal,
        Self::Index,
    ];

    fn is_to_journal(self) -> bool {
        matches!(self, Self::FlipJournalBit | Self::TruncateJournal | Self::RemoveJournal | Self::ReplaceJournal)
    }
}

/// A mixture of sectors from two blocks, and perhaps one of noise.
fn tear(dice: &mut Dice, one: &Block, other: &Block) -> Block {
    let [mut torn, other] = [one, other].map(|block| block.as_deref().unwrap_or_default().to_vec());
    torn.resize(BLOCK, 0);
    for (at, sector) in torn.chunks_mut(SECTOR).enumerate() {
        match dice.within(0..8) {
            0 => sector.fill_with(|| dice.within(0..=u8::MAX)),
            1..4 => sector.iter_mut().zip(at * SECTOR..).for_each(|(byte, i)| *byte = *other.get(i).unwrap_or(&0)),
            _ => {}
        }
    }
    Some(torn.into())
}

fn flip(dice: &mut Dice, bytes: &mut Bytes) {
    let mut flipped = bytes.to_vec();
    flipped[dice.within(0..bytes.len())] ^= 1 << dice.within(0..8);
    *bytes = flipped.into();
}

fn flip_some(dice: &mut Dice, file: &mut File) {
    let percent = dice.pick(&[10, 30, 100]);
    for bytes in file.blocks.iter_mut().flatten().filter(|bytes| !bytes.is_empty()) {
        if dice.chance(percent) {
            flip(dice, bytes);
        }
    }
}

impl Media {
    /// Does none, some or all of a job, and syncs none of its writes.
    pub fn interrupt(&mut self, dice: &mut Dice, job: Job) {
        let percent = dice.pick(&[0, 50, 90, 100, 100]);
        match job {
            Job::Write(runs) => {
                for run in &runs {
                    let Some(file) = self.files.get_mut(&run.region.file) else { continue };
                    pieces(run).filter(|_| dice.chance(percent)).for_each(|(at, bytes)| file.set(at, Some(bytes)));
                }
            }
            Job::Create { file, len_bytes } if percent == 50 => {
                self.perform(Job::Create { file, len_bytes: dice.within(0..=len_bytes) });
            }
            job if dice.chance(percent) => drop(self.perform(job)),
            _ => {}
        }
    }

    /// Keeps, loses or tears each block that was not synced, and may bring back files whose removal was not.
    pub fn lose_power(&mut self, dice: &mut Dice) {
        let kept_percent = dice.pick(&[0, 50, 90]);
        self.files.extend(std::mem::take(&mut self.removed).into_iter().filter(|_| !dice.chance(kept_percent)));
        for file in self.files.values_mut() {
            for (at, old) in std::mem::take(&mut file.unsynced) {
                if let Some(block) = file.blocks.get_mut(at).filter(|_| !dice.chance(kept_percent)) {
                    *block = if block.is_some() && dice.chance(40) { tear(dice, block, &old) } else { old };
                }
            }
        }
    }

    pub fn damage(&mut self, dice: &mut Dice, damage: Damage) {
        let is_to_values = !damage.is_to_journal() && damage != Damage::Index;
        if is_to_values && !self.drives.is_empty() && dice.chance(50) {
            let bay = dice.within(0..self.drives.len());
            return self.damage_drive(dice, bay);
        }
        self.spoiled |= is_to_values;
        let target = match damage.is_to_journal() {
            true => Some(FileId::Journal),
            false => dice.pick_any(self.files_of_values()),
        };
        match (damage, target.and_then(|id| self.files.get_mut(&id))) {
            (Damage::Index, _) if !self.held.open.is_empty() && dice.chance(50) => {
                self.ruin_cached_index(self.index.any_span(dice));
            }
            (Damage::Index, _) => self.ruin_index(self.index.any_span(dice)),
            (_, None) => {}
            (Damage::FlipValueBits | Damage::FlipJournalBit, Some(file)) => flip_some(dice, file),
            (Damage::TruncateSegment | Damage::TruncateJournal, Some(file)) => {
                file.blocks.truncate(dice.within(0..file.blocks.len().max(1)));
            }
            (Damage::RemoveSegment | Damage::RemoveJournal, Some(_)) => self.replace(dice, target, None),
            (Damage::ReplaceSegment | Damage::ReplaceJournal, Some(file)) => {
                let zeros = File { blocks: vec![Some(Bytes::new()); file.blocks.len()], ..File::default() };
                self.replace(dice, target, Some(zeros));
            }
        }
    }

    /// Flips bits in one of the drive's files, cuts it short or removes it.
    pub fn damage_drive(&mut self, dice: &mut Dice, bay: usize) {
        self.has_lost_a_drive = true;
        let files = &mut self.drives[bay].files;
        let Some((&id, file)) = dice.pick_any(files.iter_mut()) else { return };
        match dice.within(0..4) {
            0 => _ = files.remove(&id),
            1 => file.blocks.truncate(dice.within(0..file.blocks.len().max(1))),
            _ => flip_some(dice, file),
        }
    }

    /// Makes this image a copy that took until `later`: the index and each file are from one time or the other.
    pub fn mix_with(&mut self, dice: &mut Dice, later: &Self) {
        self.spoiled = true;
        if !self.drives.is_empty() {
            let either = |(own, later): (&HardDisk, &HardDisk)| dice.pick(&[own, later]).clone();
            let mixed = self.drives.iter().zip(&later.drives).map(either).collect();
            self.meet_drives(mixed);
        }
        for id in BTreeSet::from_iter(self.files.keys().chain(later.files.keys()).copied()) {
            if dice.chance(if id == FileId::Journal { 80 } else { 50 }) {
                self.files.remove(&id);
                self.files.extend(later.files.get(&id).map(|file| (id, file.clone())));
            }
        }
        self.ruins.extend(later.ruins.iter().cloned());
        if dice.chance(30) {
            (self.index, self.formats) = (later.index.clone(), later.formats);
        }
    }

    /// Gives a file's name to another, or to none. A process that has it open keeps it, though any handle may just have
    /// been closed to make way for others.
    fn replace(&mut self, dice: &mut Dice, target: Option<FileId>, other: Option<File>) {
        let Some(id) = target else { return };
        self.held.nameless.insert(id);
        self.held.impostors.remove(&id);
        self.held.impostors.extend(other.map(|other| (id, other)));
        if !self.held.open.contains(&id) || (id != FileId::Journal && dice.chance(20)) {
            self.close(id);
        }
    }

    fn close(&mut self, id: FileId) {
        self.held.open.remove(&id);
        if self.held.nameless.remove(&id) {
            self.files.remove(&id);
            self.files.extend(self.held.impostors.remove_entry(&id));
        }
    }

    /// Deletes every file that the running process has open. It keeps them all.
    pub fn unlink_open_files(&mut self) {
        let open = self.held.open.iter().filter(|id| self.files.contains_key(id));
        self.held.nameless.extend(open);
    }

    /// Damages a span of the index that the running process has in its caches.
    pub fn ruin_cached_index(&mut self, span: LostSpan) {
        self.held.hidden_ruins.push(span);
    }

    /// What only its handles and caches had is gone.
    pub fn end_process(&mut self) {
        for id in std::mem::take(&mut self.held.open) {
            self.close(id);
        }
        self.reveal_ruins();
    }

    pub(super) fn reveal_ruins(&mut self) {
        for span in std::mem::take(&mut self.held.hidden_ruins) {
            self.ruin_index(span);
        }
    }

    /// Whether a fault can have harmed this key's value. If its row was lost, one from the past may point at blocks that
    /// have been written again.
    pub fn may_have_harmed(&self, key: &Key) -> bool {
        let row = [b"k", key.raw()].concat();
        self.spoiled || self.has_lost_a_drive || self.ruins.iter().any(|span| span.start <= row && row < span.end)
    }

    /// Flips a bit in every copy of the value that starts with these bytes. Returns how many there were.
    pub fn damage_value(&mut self, dice: &mut Dice, value: &[u8]) -> usize {
        self.spoiled = true;
        let files = self.files.values_mut().chain(self.drives.iter_mut().flat_map(|drive| drive.files.values_mut()));
        let blocks = files.flat_map(|file| file.blocks.iter_mut().flatten());
        blocks.filter(|bytes| !bytes.is_empty() && value.starts_with(bytes)).map(|bytes| flip(dice, bytes)).count()
    }

    pub fn has_damaged_index(&self) -> bool {
        !self.index.ruined.is_empty()
    }

    /// Damages a span of the index beyond its parity.
    pub fn ruin_index(&mut self, span: LostSpan) {
        self.ruins.push(span.clone());
        Arc::make_mut(&mut self.index).ruined.push(span);
    }

    /// A salvage that has found no row in the span. The node must be down.
    pub fn lose_rows(&mut self, span: LostSpan) {
        let rows = self.index.rows.range(span.start.clone()..span.end.clone());
        let changes = Changes::from_iter(rows.map(|(key, _)| (key, None::<Bytes>)));
        self.index = Arc::new(self.index.with(&changes));
        self.suspect_rows(span);
    }

    /// A salvage that has found the span's rows as they are in an earlier image. The node must be down.
    pub fn revert_rows(&mut self, span: LostSpan, earlier: &Self) {
        let rows = earlier.index.rows.range(span.start.clone()..span.end.clone());
        self.lose_rows(span);
        self.index = Arc::new(self.index.with(&rows.map(|(key, row)| (key, Some(row.clone()))).collect()));
    }

    /// A salvage that can't vouch for the span, though every row there is right. The node must be down.
    pub fn suspect_rows(&mut self, span: LostSpan) {
        let note = Changes::from_iter([(span.key(), Some(Bytes::new()))]);
        self.index = Arc::new(self.index.with(&note));
    }

    /// What a host does once the index has proved damaged.
    pub fn salvage_index(&mut self, dice: &mut Dice) {
        self.index = Arc::new(self.index.salvaged(dice));
    }
}
