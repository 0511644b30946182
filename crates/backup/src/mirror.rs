//! The `mirror` command. `oncekv-copy` does the work, and this says how that goes.

use crate::{
    probe::{may_have_any, name_unreadable},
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
use oncekv_types::Format;
use std::{
    cell::{Cell, RefCell},
    convert::Infallible,
    num::NonZeroU16,
    path::PathBuf,
    rc::Rc,
    time::{Duration, UNIX_EPOCH},
};
use tokio::{
    sync::Notify,
    time::{Instant, timeout},
};

const REPORTS_EVERY: Duration = Duration::from_secs(1);
/// People get fewer lines than programs. And an outage fails every pass of every part, so most failures go unsaid.
const TELLS_EVERY: Duration = Duration::from_secs(5);
const LEAVES_WITHIN: Duration = Duration::from_secs(3);
/// systemd waits for 90 s.
const INSTALLS_WITHIN: Duration = Duration::from_secs(60);
const ASKS_STATUS_EVERY: Duration = Duration::from_secs(10);
/// While the target still has unreadable values. Those may be another prefix's, so it doubles each time.
const CHECKS_AGAIN_AFTER: Duration = Duration::from_secs(300);

pub(crate) const KEEPS_MORE_HISTORY: &str = "The source's rules keep less history than an admin's here did, so they have been \
    lengthened, perhaps with no time limit. See `oncekv rule show`; an admin may shorten them";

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
            return self.promote(&target, &other, cluster).await;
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
        let (source_name, target_name) = (cluster.endpoints()[0].clone(), self.to[0].clone());
        let options =
            oncekv_copy::Options { jobs: self.jobs.get().into(), source_name, target_name, ..Default::default() };
        let reporter = Rc::new(Reporter::new(cluster));
        let listener = reporter.clone();
        let mirror = Mirror::new(site(cluster, &self.prefix, "the source")?, target.clone(), options, move |event| {
            listener.take(event)
        });
        let result = tokio::select! {
            result = self.mirror(&mirror, (&other, &target), &reporter) => result,
            error = reporter.until_unheard() => Err(error),
        };
        if reporter.reported_at.get().is_some() {
            leave(&mirror).await;
        }
        result
    }

    async fn promote(&self, target: &Site<Http>, cluster: &Cluster, output: &Cluster) -> Result<()> {
        let unsealed = match (self.install_now, self.yes) {
            (true, _) => Unsealed::Install,
            (_, true) => Unsealed::Drop,
            _ => Unsealed::Refuse,
        };
        match oncekv_copy::promote(target, unsealed).await {
            Err(error @ Error::MuchStaged) => bail!(
                "{error}, so nothing has changed. Add --install-now to keep that, though batches may then be torn, or --yes to give it up"
            ),
            Err(error) => Err(error.into()),
            // To read them all could take hours, and the clients are waiting.
            Ok(promotion) => {
                report_promotion(output, promotion, cluster.client.status().await.is_ok_and(|it| may_have_any(&it)), "")
            }
        }
    }

    async fn mirror(&self, mirror: &Mirror<Http>, target: Target<'_>, reporter: &Reporter) -> Result<()> {
        if self.switch {
            // Once the target has taken over, a switch that is run again must go on to its end.
            if target.1.settings().await?.copy_of.is_some() {
                make_readable(mirror, target).await.context("nothing was switched")?;
            }
            let promotion = unless_interrupted(async { Ok(mirror.switch().await?) }).await.context(
                "the switch has not ended, and the source may be locked. Run it again, or unlock the source with --promote",
            )?;
            return report_promotion(
                &reporter.output,
                promotion,
                false,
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
            let readable = make_readable(mirror, target).await;
            return reporter.report(progress, 0, mirror.copied()).and(readable);
        }
        let stop = told_to_stop()?;
        tokio::select! {
            result = mirror.run(Until::Stopped) => match result {
                Err(Error::Ended) => warn("The target has taken over, so the mirror ends"),
                result => _ = result?,
            },
            () = stop => {}
            never = watch_values(mirror, target.0) => match never {},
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

type Target<'a> = (&'a Cluster, &'a Site<Http>);

async fn leave(mirror: &Mirror<Http>) {
    if timeout(LEAVES_WITHIN, mirror.has_left_a_seal()).await == Ok(Ok(true)) {
        let install = unless_interrupted(async { Ok(timeout(INSTALLS_WITHIN, mirror.install()).await?) });
        if install.await.is_err() {
            warn("The target has not installed its last snapshot, so its backups fail until the mirror runs again");
        }
    }
    let _or_the_others_wait = timeout(LEAVES_WITHIN, mirror.leave()).await;
}

/// Sends the values again that the target can't read, and fails if any is left.
async fn make_readable(mirror: &Mirror<Http>, (cluster, site): Target<'_>) -> Result<()> {
    let count = || {
        let (client, site) = (cluster.client.clone(), site.clone());
        run_blocking(move || name_unreadable(&client, &site, client.scan(site.prefix())))
    };
    let lost @ 1.. = count().await? else { return Ok(()) };
    warn(format_args!("Sending {} again", counted(lost, "value")));
    mirror.check_values();
    unless_interrupted(async { Ok(mirror.run(Until::CaughtUp).await?) }).await?;
    let left = count().await?;
    ensure!(
        left == 0,
        "the target still can't read {}; see that the source can, and run this again. If another mirror is running, give it time to send its share first",
        counted(left, "value")
    );
    Ok(())
}

/// Has the mirror check its values whenever the target reports more that are unreadable.
async fn watch_values(mirror: &Mirror<Http>, target: &Cluster) -> Infallible {
    let (mut known, mut pause, mut again_at) = (0, CHECKS_AGAIN_AFTER, Instant::now());
    loop {
        if let Some(status) = target.client.status().await.ok().filter(|it| it.formats().active >= Format::EIGHTH) {
            let count = status.unreadable_values();
            if count > known || (count > 0 && Instant::now() >= again_at) {
                warn(format_args!(
                    "The target can't read {}. Looking for those of this prefix",
                    counted(count, "value")
                ));
                mirror.check_values();
                pause = if count > known { CHECKS_AGAIN_AFTER } else { pause * 2 };
                again_at = Instant::now() + pause;
            }
            // It falls for a while when a node restarts.
            known = if count == 0 && Instant::now() >= again_at { 0 } else { known.max(count) };
        }
        tokio::time::sleep(ASKS_STATUS_EVERY).await;
    }
}

fn report_promotion(output: &Cluster, promotion: Promotion, may_lack_values: bool, more: &str) -> Result<()> {
    let Promotion { progress, is_whole, has_refused_settings, lacks_unconfirmed, keeps_more_history } = promotion;
    if keeps_more_history {
        warn(KEEPS_MORE_HISTORY);
    }
    if may_lack_values {
        warn(
            "The target may have values that it can't read, and a mirror back won't bring those. Run `oncekv verify` there, and restore them from a backup of the source",
        );
    }
    if lacks_unconfirmed {
        warn(
            "The source had not confirmed its rules since `recover`, so they have come with no times: nothing expires, and no version goes. Set them again. A mirror back replaces the source's",
        );
    }
    if has_refused_settings {
        warn(
            "The target has refused the source's rules or buckets. It has no expiries and policies, or earlier ones. Check them all, and set them again",
        );
    }
    if !is_whole {
        warn(
            "The target may have no state that its source has had: it was incomplete, had diverged, or has been through `recover`",
        );
    }
    let mut json = serde_json::json!(progress.map(Report::of));
    (json["is_whole"], json["may_lack_values"]) = (is_whole.into(), may_lack_values.into());
    json["lacks_rules"] = (has_refused_settings || lacks_unconfirmed).into();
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
