//! Takes a [`Mender`]'s steps, and corrects the rows that it finds.

use super::Store;
use crate::{
    Result,
    disk::{Done, JobId, SegmentId, SegmentKind},
    jobs::Task,
    model::{Extent, Located, Place},
    owners,
    read::{Reading, Source},
    rewrite::Copied,
    room::Room,
    salvage::{Finding, Loss, Mender, Stage, has_extent},
    space::Target,
};
use oncekv_types::{Key, Value};

impl Store {
    /// Whether it is still looking for what damage to the index has left wrong. That ends unaided.
    pub fn is_mending(&self) -> bool {
        self.mender.is_some()
    }

    fn mender(&mut self) -> &mut Mender {
        self.mender.as_mut().expect("the index is being mended")
    }

    /// Takes as many steps as it can without waiting.
    pub(super) fn mend(&mut self) -> Result<()> {
        while let Some(stage) = self.mender.as_mut().and_then(|mender| mender.stage.take()) {
            if let Some(waiting) = self.take_stage(stage)? {
                self.mender().stage = Some(waiting);
                break;
            }
        }
        Ok(())
    }

    /// Gives it back if it has to wait.
    fn take_stage(&mut self, stage: Stage) -> Result<Option<Stage>> {
        match stage {
            Stage::Compare if self.index_awaits_merge() || self.is_behind() => return Ok(Some(stage)),
            Stage::Compare if !self.rewrites.copied.is_empty() => return Ok(Some(stage)),
            // A stray that can't be read is given up.
            Stage::Compare if self.cold.drives.are_starting(self.now) => return Ok(Some(stage)),
            Stage::Compare => self.compare()?,
            Stage::Copy(blobs) => match self.room(self.bytes_for(&blobs)) {
                Room::Now => {
                    _ = self.rewrites.start(blobs, Target::Holes, Task::CopyStrays, &mut self.space, &mut self.jobs)
                }
                Room::Soon => return Ok(Some(Stage::Copy(blobs))),
                Room::Never => self.sort_strays(blobs.into_iter().map(|(blob, _)| (blob, None)))?,
            },
            Stage::AwaitCheckpoint(number) if self.checkpointed() < number => return Ok(Some(stage)),
            Stage::AwaitCheckpoint(_) => {
                tracing::info!("the salvage of the index has ended");
                self.mender = None;
                if !self.keeps_unlisted() {
                    self.space.stop_keeping();
                }
            }
        }
        Ok(None)
    }

    fn compare(&mut self) -> Result<()> {
        let mender = self.mender.as_mut().expect("the index is being mended");
        let strays = mender.take_strays(self.settings.step_bytes);
        if !strays.is_empty() {
            let (reading, _) = self.reads.start(strays.clone(), Source::Disk, Task::ReadStrays, &mut self.jobs);
            if let Reading::Ready(values) = reading {
                self.sort_strays(strays.into_iter().zip(values))?;
            }
        } else if !mender.start_step(self.index.view(), &mut self.jobs) {
            Loss::remove_seen(&mut self.index)?;
            mender.stage = Some(Stage::AwaitCheckpoint(self.checkpoints.request()));
        }
        Ok(())
    }

    pub(super) fn finish_comparing(&mut self) -> Result<()> {
        for finding in self.mender().finish_step()? {
            match finding {
                Finding::Listed(extent, key) => self.mend_listed(extent, &key)?,
                Finding::Item(key) => self.mend_item(&key)?,
            }
        }
        self.mender().stage = Some(Stage::Compare);
        Ok(())
    }

    fn mend_listed(&mut self, mut extent: Extent, key: &Key) -> Result<()> {
        let sorted = SegmentId { kind: SegmentKind::Sorted, ..extent.segment };
        if sorted.is_cold() || self.space.segments().get(sorted).is_some() {
            extent.segment = sorted;
        }
        if !self.index.lists(extent, key)? || has_extent(self.index.view(), key, extent)? {
            return Ok(());
        }
        self.index.strike_extent(extent);
        if self.mender().has_lost_items() {
            self.unlisted.add(&mut self.index, extent, key);
            self.space.detach(extent);
            self.garbage.bury(&[extent]);
        }
        Ok(())
    }

    fn mend_item(&mut self, key: &Key) -> Result<()> {
        let Some(record) = self.index.view().item(key)? else { return Ok(()) };
        if record.needs_repair() {
            // This lists it for repair.
            self.items().replace(key, Some(&record), Some(record.clone()))?;
        }
        for blob in record.locate_all(key) {
            if owners::is_borrowed(self.index.view(), key, &blob.slot)? {
                continue;
            }
            for &extent in blob.place().extents() {
                if !self.mender().doubts(extent, key) || self.index.lists(extent, key)? {
                    continue;
                }
                if self.mender().has_lost_items() {
                    self.mender().add_stray(blob);
                    break;
                }
                self.index.list_extent(extent, key);
            }
        }
        Ok(())
    }

    /// One that fails its checksum is no sign of damage, since its blocks were dead.
    pub(super) fn finish_reading_strays(&mut self, job: JobId, done: Done) -> Result<()> {
        let found = self.reads.finish(job, done)?;
        self.sort_strays(found.wanted.into_iter().zip(found.values))
    }

    /// Those with a value are copied next. The others will have to be fetched.
    fn sort_strays(&mut self, strays: impl Iterator<Item = (Located, Option<Value>)>) -> Result<()> {
        let mut intact = Vec::new();
        for (blob, value) in strays {
            match value {
                Some(value) => intact.push((blob, value)),
                None => self.rewrites.copied.push_back(Copied::Whole(blob, Place::default())),
            }
        }
        self.repoint_copies()?;
        self.mender().stage = Some(if intact.is_empty() { Stage::Compare } else { Stage::Copy(intact) });
        Ok(())
    }

    pub(super) fn finish_copying_strays(&mut self, job: JobId, done: Done) -> Result<()> {
        self.mender().stage = Some(Stage::Compare);
        self.finish_rewrite(job, done)
    }
}
