//! Checks a stopped node's folder. It fails if anything there is damaged, or has yet to arrive.

use crate::output::{bytes, counted, printable, progress, say};
use anyhow::{Result, ensure};
use oncekv_host::FolderReport;
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Options {
    /// The node's data directory. Nothing in it is changed
    dir: PathBuf,
    /// Where its drives are, if not where the node last saw them
    #[arg(long, value_name = "PATH", num_args = 1..)]
    drive: Vec<PathBuf>,
    /// Instead of checking, copy into this new directory what is left of the values that a damaged index has lost
    #[arg(long, value_name = "DIR")]
    save_lost: Option<PathBuf>,
}

impl Options {
    pub fn run(self, json: bool) -> Result<()> {
        if let Some(to) = &self.save_lost {
            let saved = oncekv_host::save_remnants(&self.dir, &self.drive, to)?;
            let mut text = format!("Saved {}; keys.jsonl names their keys", counted(saved.pieces, "piece"));
            if saved.unnamed_bytes > 0 {
                let size = bytes(saved.unnamed_bytes);
                text += &format!("\nThe files unnamed-* have {size} more, whose keys are lost or were deleted");
            }
            return say(if json { serde_json::to_string(&saved)? } else { text });
        }
        let bar = progress("{spinner} checked {decimal_bytes}, at {decimal_bytes_per_sec}");
        let report = oncekv_host::inspect(&self.dir, &self.drive, |checked| bar.set_position(checked))?;
        drop(bar);
        say(if json { serde_json::to_string(&report)? } else { describe(&report).join("\n") })?;
        ensure!(report.found.faults == 0, "the folder is damaged. Start the node, and its peers will repair it");
        ensure!(
            report.found.values_to_fetch == 0,
            "the node stopped while it was catching up. Start it, and it will go on"
        );
        Ok(())
    }
}

fn describe(FolderReport { name, cluster, found }: &FolderReport) -> Vec<String> {
    let verdict = match (found.faults, found.values_to_fetch) {
        (0, 0) => "INTACT".into(),
        (0, values) => format!("INCOMPLETE, with no damage but {} still to fetch", counted(values, "value")),
        (faults, _) => format!("DAMAGED, {}", counted(faults, "fault")),
    };
    let mut lines = vec![format!("{verdict}: node {} of cluster {}", printable(name), printable(cluster))];
    lines.extend(found.examples.iter().map(|fault| format!("  {}", printable(fault))));
    lines.extend([
        format!("Checkpoint {}: {}, {}", found.checkpoint, counted(found.keys, "key"), bytes(found.live_bytes)),
        format!("Batches in the journal since then, whose values are not checked: {}", found.batches_since),
        format!("Values take {} in {}", bytes(found.value_file_bytes), counted(found.value_files, "file")),
    ]);
    lines
}
