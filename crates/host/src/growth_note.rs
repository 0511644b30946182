//! A note beside the settings, that a cluster has grown from this one node.
//!
//! A copy of the disk from before then knows no peer, and if the settings name none either, nothing else tells it from a single
//! node that has rebooted. So such a node lets nobody join until it has written the note, which no copy of the disk takes back.

use crate::{Config, config::Source, folder::Folder};
use anyhow::{Context, Result};
use std::{fs, io::Write, path::PathBuf};

/// Settings from the environment have no place for one.
#[derive(Clone)]
pub struct GrowthNote(Option<PathBuf>);

impl GrowthNote {
    /// `None` if the settings name other nodes, or a program makes them afresh at each start.
    pub fn of(config: &Config) -> Option<Self> {
        let path = match &config.source {
            Source::Program => return None,
            Source::Environment => None,
            Source::File(file) => Some(file.with_added_extension("grown")),
        };
        config.other_seeds().next().is_none().then_some(Self(path))
    }

    /// The number in the founder's mark, and how often its cluster has grown.
    fn read(&self) -> Option<(u64, usize)> {
        let text = fs::read_to_string(self.0.as_ref()?).ok()?;
        let (mark, growths) = text.trim().split_once(' ')?;
        mark.parse().ok().zip(growths.parse().ok())
    }

    /// For a folder that was founded from this mark, or is about to be. Says why it is an old copy, if it is.
    pub fn objection(&self, mark: u64, folder: &Folder) -> Option<String> {
        let is_ahead =
            self.read().is_some_and(|(noted, growths)| noted == mark && growths > folder.lineage().times_grown());
        let path = self.0.as_ref()?.display();
        is_ahead.then(|| {
            format!("{path} shows that its cluster has grown since; delete that only if no other node is left")
        })
    }

    /// Brings it up to the folder's lineage. Blocks.
    pub fn update(&self, folder: &Folder) -> Result<()> {
        let growths = folder.lineage().times_grown();
        let Some(mark) = folder.charter().map(|charter| charter.id.mark()) else { return Ok(()) };
        if growths <= self.read().filter(|&(noted, _)| noted == mark).map_or(0, |(_, growths)| growths) {
            return Ok(());
        }
        let path =
            self.0.as_ref().context("the settings are in no file, beside which to note that the cluster has grown")?;
        let write = || {
            let mut file = fs::File::options().write(true).create(true).truncate(false).open(path)?;
            // Of one length, so that it is replaced by a single write.
            file.write_all(format!("{mark:020} {growths:010}\n").as_bytes())?;
            file.sync_all()?;
            crate::files::sync_folder(&path.with_file_name(""))
        };
        write().with_context(|| format!("cannot write {}", path.display()))
    }
}
