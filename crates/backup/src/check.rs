//! `check-backup`. It reads every byte that `restore` would, and needs no cluster.
//!
//! Invariant: a chain passes only if a restore gives each key of its last listing, at the listed version.

use crate::{
    archive::{Saved, Summary},
    chain::Chain,
    source::Settings,
    threads::{for_each, run_blocking},
};
use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use oncekv_client::MAX_OBJECT_BYTES;
use oncekv_command::{
    output::say,
    transfer::{Meter, Totals},
};
use oncekv_types::Key;
use serde_json::json;
use std::path::PathBuf;

const JOBS: usize = 8;

#[derive(clap::Args)]
pub struct Options {
    /// A backup, and any that follow it, in order: files, folders, `s3://BUCKET/PATH`, or `-` for standard input
    #[arg(value_name = "BACKUP", required = true)]
    backups: Vec<PathBuf>,
}

/// What one archive holds.
pub(crate) struct Checked {
    backup: usize,
    summary: Option<Summary>,
    /// What counts at the end of the chain.
    pub totals: Totals,
}

/// Whether a node will take the value under `key`.
pub(crate) fn check_storable(key: &str, mut saved: Saved, size: u64) -> Result<()> {
    saved.take_parts();
    let attributes = oncekv_types::Attributes::from_iter(saved.attributes);
    ensure!(attributes.could_be_stored(), "{key:?} has more attributes than a value may have");
    Key::user(key).with_context(|| format!("{key:?}"))?;
    ensure!(size <= MAX_OBJECT_BYTES, "{key:?} is larger than the 1 TiB that a value may have");
    Ok(())
}

/// Checks the archives that may hold keys with `prefix`. `judge` looks at each key and its value's size, and says whether it counts.
pub(crate) fn check(
    chain: &Chain,
    prefix: &str,
    judge: impl Fn(Saved, u64) -> Result<bool> + Sync,
) -> Result<Vec<Checked>> {
    let all = Meter::new();
    for_each(JOBS, &chain.places(prefix), |&place| {
        let mut meter = all.sibling();
        let summary = chain.audit(place, prefix, |saved, value| {
            match (saved.lineage.order.is_some(), judge(saved, value.size())?) {
                (true, true) => meter.count_version(value.size()),
                (false, true) => meter.count(value.size()),
                (_, false) => {}
            }
            Ok(())
        })?;
        chain.each_deleted(place, |_| Ok(()))?;
        Ok(Checked { backup: place.backup, summary, totals: meter.finish() })
    })
}

impl Options {
    pub async fn run(self, json: bool, ca: Option<PathBuf>) -> Result<()> {
        run_blocking(move || {
            let chain = Chain::open(&self.backups, Settings { ca: ca.as_deref(), ..Settings::default() }, false)?;
            let checked =
                check(&chain, "", |saved, size| check_storable(&saved.key.clone(), saved, size).map(|()| true))?;
            let totals: Totals = checked.iter().fold(Totals::default(), |sum, it| sum + it.totals);
            let mut summaries = checked.into_iter().filter_map(|it| Some((it.backup, it.summary?))).into_group_map();
            let mut backups = Vec::<(_, Option<Summary>)>::new();
            for (number, backup) in chain.backups().iter().enumerate() {
                let summary = summaries.remove(&number).and_then(|all| all.into_iter().reduce(Summary::and));
                match (backups.last_mut().filter(|_| backup.is_closing()), summary) {
                    (Some((_, Some(parts))), Some(closing)) => *parts = Summary { totals: parts.totals, ..closing },
                    (_, summary) => backups.push((&backup.name, summary)),
                }
            }
            let restorable = chain.begins_with_full_backup();
            if json {
                let backups: Vec<_> =
                    backups.iter().map(|(name, summary)| json!({ "name": name, "summary": summary })).collect();
                return say(
                    json!({ "keys": totals.keys, "bytes": totals.bytes, "full": restorable, "backups": backups }),
                );
            }
            for (name, summary) in backups {
                summary.map_or(Ok(()), |summary| say(format_args!("{name}: {summary}")))?;
            }
            if chain.last().foreign_names().is_some() && totals.keys > 0 {
                say("This is another program's archive. It has no checksums, so its files' contents can't be checked")?;
            }
            match restorable {
                true => say(format_args!("OK: a restore would give {totals}")),
                false => say("OK, but these are only changes: a restore needs the backups before them too"),
            }
        })
        .await
    }
}
