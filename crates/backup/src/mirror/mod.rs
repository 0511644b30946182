//! `mirror` keeps a prefix's keys at a second site, the *target*, as they are at the *source*.
//!
//! The prefix is cut into *parts*. One worker at a time copies a part, in *passes*. All that outlasts a worker is in notes
//! at the target.
//!
//! | Invariant | Kept by |
//! |---|---|
//! | A change replaces only what was read from the source before it | `pass.rs`, and the target's log |
//! | No pass ends while a write of an earlier one, or of another worker, may still apply | `pass.rs` |
//! | What `recover` has taken from the source stays at the target | `copy.rs`, `versions.rs` |
//! | A note's points and lag pass no key that is neither copied nor a conflict | `memory.rs`, `pass.rs` |
//! | A moved value has its new name at the target before it loses the old | `holds.rs`, `moves.rs` |
//! | No value overtakes a rule that would keep the one before it | `source_rules.rs` |
//! | Two sites never mirror to each other | `direction.rs` |

mod arrivals;
mod circles;
mod claims;
mod copy;
mod direction;
mod erased;
mod holds;
mod latest;
mod link;
mod listing;
mod memory;
mod moves;
mod pass;
mod records;
mod routes;
mod source_rules;
mod versions;
mod workers;

use crate::threads::may_pass;
use anyhow::{Context, Result, ensure};
use direction::Resume;
use futures_util::FutureExt;
use link::Site;
use oncekv_api::mirror::Progress;
use oncekv_command::{
    connect::Cluster,
    output::{counted, warn},
    unless_interrupted,
};
use std::{num::NonZeroU16, path::PathBuf, time::Duration};

const JOINS_EVERY: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Options {
    /// Only the keys that begin with this; '' for the whole cluster
    prefix: String,
    /// Any node of the target; several may be given, with commas
    #[arg(long, required = true, value_name = "URL", value_delimiter = ',')]
    to: Vec<String>,
    /// A file with the target's access token [default: the source's token]
    #[arg(long, env = "ONCEKV_TO_TOKEN_FILE", value_name = "FILE")]
    to_token_file: Option<PathBuf>,
    /// The target's certificate authority [default: that of --ca]
    #[arg(long, env = "ONCEKV_TO_CA", value_name = "FILE")]
    to_ca: Option<PathBuf>,
    /// End once the target has all that was written before. Fail if there are conflicts
    #[arg(long)]
    once: bool,
    /// Settle conflicts by replacing or deleting the target's values
    #[arg(long)]
    overwrite: bool,
    /// Go on after --promote, as at the end of a drill. Give it with --once
    #[arg(long)]
    resume: bool,
    /// Copy nothing, and say how far behind the target is. It needs only the target
    #[arg(long, conflicts_with_all = ["once", "overwrite", "resume"])]
    status: bool,
    /// End the mirror for all its processes, so that the target can take over. It needs only the target
    #[arg(long, conflicts_with_all = ["once", "overwrite", "resume", "status"])]
    promote: bool,
    /// Requests under way at a time, each for up to 2 MiB or one value
    #[arg(long, default_value = "16")]
    jobs: NonZeroU16,
}

impl Options {
    pub async fn run(self, source: &Cluster) -> Result<()> {
        let target = source.other_site(self.to.clone(), self.to_token_file.clone(), self.to_ca.clone())?;
        let target = Site::new("the target", &target, &self.prefix)?;
        if self.promote {
            let progress = direction::promote(&target).await?;
            return source.report(progress, format_args!("The target has taken over. It was {}", describe(&progress)));
        }
        if self.status {
            let notes = target.notes().await?;
            ensure!(notes.plan().is_none_or(|(plan, _)| !plan.is_promoted), "the target has taken over");
            let progress = notes.progress().context("this prefix has never been mirrored to the target")?;
            return source.report(progress, format_args!("The target is {}", describe(&progress)));
        }
        let (output, source) = (source, Site::new("the source", source, &self.prefix)?);
        // It doesn't wait for the target, which might be promoted meanwhile.
        let resume = if self.resume { Some(unless_interrupted(Resume::new(&target, self.once)).await?) } else { None };
        let mut has_joined = false;
        loop {
            let run = async {
                let plan = unless_interrupted(direction::join(&source, &target, resume.as_ref())).await?;
                has_joined = true;
                let format = unless_interrupted(target.format()).await?;
                let link = link::Link::new(
                    source.clone(),
                    target.clone(),
                    format,
                    plan,
                    self.overwrite,
                    self.jobs.get().into(),
                );
                workers::Process::new(link, output, self.once).run().await
            };
            match run.await {
                Err(error) if error.is::<workers::Replanned>() || error.is::<workers::Upgraded>() => {
                    warn(format_args!("Beginning again: {error}"))
                }
                // Somebody waits for `--once`, and should hear at once of a site that is down, or mistyped.
                Err(error) if may_pass(&error) && (has_joined || !self.once) => {
                    warn(format_args!("Trying again: {error:#}"));
                    unless_interrupted(tokio::time::sleep(JOINS_EVERY).map(Ok)).await?;
                }
                ending => return ending,
            }
        }
    }
}

fn describe(progress: &Progress) -> String {
    let mut text = match progress.parts_comparing {
        0 => format!("{:.1} s behind", progress.lag_seconds),
        left => format!("incomplete in {left} of {}", counted(progress.parts, "part")),
    };
    if progress.conflicts > 0 {
        text += &format!(", with {}", counted(progress.conflicts, "conflict"));
    }
    text
}
