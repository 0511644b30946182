//! The `mirror` command. `oncekv-copy` does the work, and this says how that goes.

use crate::{
    probe::name_unreadable,
    site::{Http, site},
    threads::run_blocking,
};
use anyhow::{Context, Result, anyhow, bail, ensure};
use oncekv_command::{
    connect::Cluster,
    output::{bytes, counted, warn},
    told_to_stop, unless_interrupted,
};
use oncekv_copy::{
    Copied, Error, Event, Loss, LossKind, Mirror, Overwrite, Progress, Promotion, Site, Unsealed, Until,
};
use std::{
    cell::{Cell, RefCell},
    num::NonZeroU16,
    path::PathBuf,
    rc::Rc,
    time::{Duration, UNIX_EPOCH},
};
use tokio::{sync::Notify, time::Instant};

const REPORTS_EVERY: Duration = Duration::from_secs(1);
/// People get fewer lines than programs. And an outage fails every pass of every part, so most failures go unsaid.
const TELLS_EVERY: Duration = Duration::from_secs(5);
const LEAVES_WITHIN: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("action").args(["status", "promote", "switch", "overwrite"]))]
#[command(group = clap::ArgGroup::new("losing").args(["promote", "overwrite"]))]
#[command(group = clap::ArgGroup::new("ending").args(["promote", "once"]))]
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
    /// End once the target has all that was written before. Fail if it has diverged
    #[arg(long, conflicts_with = "status")]
    once: bool,
    /// Copy nothing, and say how far behind the target is. It needs only the target
    #[arg(long)]
    status: bool,
    /// End the copy, so that the target takes writes. It needs only the target
    #[arg(long)]
    promote: bool,
    /// Lock the source, copy its last writes, promote the target, and make the source its copy
    #[arg(long)]
    switch: bool,
    /// Have a diverged target follow the source again. It first lists what only the target has
    #[arg(long)]
    overwrite: bool,
    /// Give up what --once --overwrite has listed, or the uninstalled changes that --promote has named
    #[arg(long, requires_all = ["losing", "ending"])]
    yes: bool,
    /// With --once, make a promoted target a copy again, as at the end of a drill
    #[arg(long, conflicts_with_all = ["status", "promote", "switch"])]
    resume: bool,
    /// Show all that has arrived, though that may be half of a batch. It needs only the target, and may go with --promote
    #[arg(long, conflicts_with_all = ["once", "status", "switch", "overwrite", "resume", "yes"])]
    install_now: bool,
    /// Requests under way at a time, each for up to 4 MiB or one value
    #[arg(long, default_value = "16")]
    jobs: NonZeroU16,
}

impl Options {
    pub async fn run(self, cluster: &Cluster) -> Result<()> {
        let other = cluster.other_site(self.to.clone(), self.to_token_file.clone(), self.to_ca.clone())?;
        let target = site(&other, &self.prefix, "the target")?;
        if self.promote {
            return self.promote(&target, cluster).await;
        }
        if self.install_now {
            let keys = oncekv_copy::install_now(&target).await?;
            let text = format_args!(
                "Installed {}. The target is consistent again once the mirror has caught up",
                counted(keys, "key")
            );
            return cluster.report(serde_json::json!({ "keys": keys }), text);
        }
        if self.status {
            let progress = target.progress().await?.context("this prefix has never been mirrored to the target")?;
            return cluster.report(Report::of(progress), format_args!("The target {}", describe(&progress)));
        }
        // Once the target has taken over, a switch that is run again must go on to its end.
        if self.switch && target.settings().await?.copy_of.is_some() {
            check_readable(&other, &target).await.context("nothing was switched")?;
        }
        let (source_name, target_name) = (cluster.endpoints()[0].clone(), self.to[0].clone());
        let options =
            oncekv_copy::Options { jobs: self.jobs.get().into(), source_name, target_name, ..Default::default() };
        let reporter = Rc::new(Reporter::new(cluster));
        let listener = reporter.clone();
        let mirror = Mirror::new(site(cluster, &self.prefix, "the source")?, target.clone(), options, move |event| {
            listener.take(event)
        });
        let result = tokio::select! {
            result = self.mirror(&mirror, &reporter) => result,
            error = reporter.until_unheard() => Err(error),
        };
        if reporter.reported_at.get().is_some() {
            let _or_the_others_wait = tokio::time::timeout(LEAVES_WITHIN, mirror.leave()).await;
        }
        result?;
        if self.once { check_readable(&other, &target).await } else { Ok(()) }
    }

    async fn promote(&self, target: &Site<Http>, output: &Cluster) -> Result<()> {
        let unsealed = match (self.install_now, self.yes) {
            (true, _) => Unsealed::Install,
            (_, true) => Unsealed::Drop,
            _ => Unsealed::Refuse,
        };
        match oncekv_copy::promote(target, unsealed).await {
            Err(error @ Error::MuchStaged) => bail!(
                "{error}, so nothing has changed. Add --install-now to keep that, though batches may then be torn, or --yes to give it up"
            ),
            promotion => report_promotion(output, promotion?, ""),
        }
    }

    async fn mirror(&self, mirror: &Mirror<Http>, reporter: &Reporter) -> Result<()> {
        if self.switch {
            let promotion = unless_interrupted(async { Ok(mirror.switch().await?) }).await.context(
                "the switch has not ended, and the source may be locked. Run it again, or unlock the source with --promote",
            )?;
            return report_promotion(
                &reporter.output,
                promotion,
                ". The source is its copy: run the mirror the other way round",
            );
        }
        // Whatever starts a lasting mirror again doesn't mean to undo a promotion.
        match (self.overwrite, self.resume && self.once) {
            (true, resumes) => {
                let overwrite = Overwrite { gives_up: self.yes, resumes };
                unless_interrupted(Self::overwrite(mirror, overwrite, &reporter.output)).await?
            }
            (false, true) => unless_interrupted(async { Ok(mirror.resume().await?) }).await?,
            (false, false) => {}
        }
        if self.once {
            let progress = unless_interrupted(async { Ok(mirror.run(Until::CaughtUp).await?) }).await?;
            return reporter.report(progress, 0, mirror.copied());
        }
        let stop = told_to_stop()?;
        tokio::select! {
            result = mirror.run(Until::Stopped) => match result {
                Err(Error::Ended) => warn("The target has taken over, so the mirror ends"),
                result => _ = result?,
            },
            () = stop => {}
        }
        Ok(())
    }

    async fn overwrite(mirror: &Mirror<Http>, overwrite: Overwrite, output: &Cluster) -> Result<()> {
        let (mut written, mut has_staged) = (Ok(()), false);
        let list = |loss: Loss| {
            has_staged |= loss.kind == LossKind::Staged;
            written = std::mem::replace(&mut written, Ok(())).and_then(|()| report_loss(output, loss));
        };
        match mirror.overwrite(overwrite, list).await {
            Err(error @ Error::WouldLose(_)) => bail!(
                "{error}, and has kept them. {}Save what you want, as with `oncekv backup` at the target, and then run this with --once --overwrite --yes",
                if has_staged { "Those that are staged show after --install-now. " } else { "" }
            ),
            result => result.map_err(Into::into).and(written),
        }
    }
}

/// A mirror compares rows, and a row outlives the bytes that a dead drive has taken.
async fn check_readable(target: &Cluster, site: &Site<Http>) -> Result<()> {
    let (client, site) = (target.client.clone(), site.clone());
    let count = run_blocking(move || name_unreadable(&client, &site, client.scan(site.prefix()))).await?;
    ensure!(
        count == 0,
        "the target can't read {}. Promote it, destroy those there with `oncekv rm KEY --version VERSION`, and run the mirror with \
         --once --resume --overwrite --yes",
        counted(count, "value")
    );
    Ok(())
}

fn report_promotion(output: &Cluster, promotion: Promotion, more: &str) -> Result<()> {
    let Promotion { progress, is_whole, has_refused_settings } = promotion;
    if has_refused_settings {
        warn(
            "The target has refused the source's rules or buckets. Nothing expires there, and no bucket has a policy. Check them all, and set them again",
        );
    }
    if !is_whole {
        warn(
            "The target may have no state that its source has had: it was incomplete, had diverged, or has been through `recover`",
        );
    }
    let mut json = serde_json::json!(progress.map(Report::of));
    json["is_whole"] = is_whole.into();
    let lag_seconds = progress.map(|it| it.lag_seconds).filter(|lag| lag.is_finite() && more.is_empty());
    let behind = lag_seconds.map(|lag| format!(". It was {lag:.1} s behind")).unwrap_or_default();
    output.report(json, format_args!("The target has taken over{behind}{more}"))
}

fn report_loss(output: &Cluster, Loss { key, kind, row }: Loss) -> Result<()> {
    let kind = match kind {
        LossKind::Value => "value",
        LossKind::Version => "version",
        LossKind::Staged => "staged",
        LossKind::Delete => "delete",
        LossKind::Destroyed => "destroy",
    };
    let mut json = serde_json::json!({ "only_at_target": kind, "key": key.name() });
    let mut text = format!("{kind:7} {:?}", key.name());
    if let Some(row) = row {
        let modified = humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(row.modified_unix_ms));
        text += &format!(" {} {modified} {}", row.version, bytes(row.size_bytes));
        (json["version"], json["modified"]) = (row.version.to_string().into(), modified.to_string().into());
        json["size"] = row.size_bytes.into();
    }
    output.report(json, text)
}

#[derive(serde::Serialize)]
struct Report {
    #[serde(flatten)]
    progress: Progress,
    /// One if it has diverged, for the programs that watch release 0.6.0's count.
    conflicts: u64,
}

impl Report {
    fn of(progress: Progress) -> Self {
        Self { progress, conflicts: progress.diverged.is_some().into() }
    }
}

struct Reporter {
    output: Cluster,
    reported_at: Cell<Option<Instant>>,
    warned_at: Cell<Option<Instant>>,
    failure: RefCell<Option<anyhow::Error>>,
    has_failed: Notify,
}

impl Reporter {
    fn new(output: &Cluster) -> Self {
        let (reported_at, warned_at, failure, has_failed) = Default::default();
        Self { output: output.clone(), reported_at, warned_at, failure, has_failed }
    }

    fn take(&self, event: Event) {
        let is_due = |last: &Cell<Option<Instant>>, every| {
            last.get().is_none_or(|at| at.elapsed() >= every).then(|| last.set(Some(Instant::now()))).is_some()
        };
        match event {
            Event::Trouble(error) if is_due(&self.warned_at, TELLS_EVERY) => warn(format_args!(
                "{}: {error}",
                if error.may_pass() { "Trying again" } else { "A promotion would fail" }
            )),
            Event::Progress { progress, own_parts, copied }
                if is_due(&self.reported_at, if self.output.json { REPORTS_EVERY } else { TELLS_EVERY }) =>
            {
                if let Err(error) = self.report(progress, own_parts, copied) {
                    self.failure.replace(Some(error));
                    self.has_failed.notify_one();
                }
            }
            Event::Trouble(_) | Event::Progress { .. } => {}
        }
    }

    async fn until_unheard(&self) -> anyhow::Error {
        self.has_failed.notified().await;
        self.failure.take().unwrap_or_else(|| anyhow!("its output has closed"))
    }

    fn report(&self, progress: Progress, own_parts: usize, copied: Copied) -> Result<()> {
        #[derive(serde::Serialize)]
        struct Line {
            #[serde(flatten)]
            report: Report,
            own_parts: usize,
            #[serde(flatten)]
            copied: Copied,
        }
        let (keys, versions) = (counted(copied.keys, "value"), counted(copied.versions, "kept version"));
        let (deleted, size, sent) = (counted(copied.deleted, "delete"), bytes(copied.bytes), bytes(copied.sent_bytes));
        let text = format_args!(
            "The target {}. Copied {keys} ({size}), {versions} and {deleted}, sent as {sent}",
            describe(&progress)
        );
        self.output.report(Line { report: Report::of(progress), own_parts, copied }, text)
    }
}

fn describe(progress: &Progress) -> String {
    match (progress.diverged, progress.parts_comparing) {
        (Some(why), _) => format!("has diverged, and waits for --overwrite: {why}"),
        (None, 0) if progress.lag_seconds.is_finite() => format!("is {:.1} s behind", progress.lag_seconds),
        (None, 0) => "is incomplete".into(),
        (None, left) => format!("is incomplete in {left} of {}", counted(progress.parts, "part")),
    }
}
