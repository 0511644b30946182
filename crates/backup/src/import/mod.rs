//! `import` copies a bucket from another S3 store, with its versions, dates, tags and ETags.
//!
//! The bucket here is a [copy](oncekv_copy::Feed) while it runs. Each round stages some keys and seals them, so a key has all of one
//! listing's versions or none. It keeps no notes: a later run finds what is missing by comparing the two buckets.

mod download;
mod listing;
mod lock;
mod plan;
mod rounds;
mod source;
mod transfer;

pub(crate) use lock::is_mark;

use crate::{
    bucket::bucket_and_path,
    probe::may_have_any,
    restore,
    site::site,
    threads::{self, run_blocking, wait},
};
use anyhow::{Context, Result, bail, ensure};
use listing::Listing;
use oncekv_command::{
    connect::Cluster,
    output::{bytes, counted, progress, warn},
};
use oncekv_types::Format;
use rounds::Rounds;
use source::Source;
use std::{fmt, num::NonZeroU16, path::PathBuf, sync::Arc};
use transfer::Transfer;

#[derive(clap::Args)]
pub struct Options {
    /// The bucket to copy. AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_REGION are for its store
    #[arg(value_name = "s3://BUCKET")]
    bucket: PathBuf,
    /// The other store's S3 endpoint
    #[arg(long, env = "AWS_ENDPOINT_URL", value_name = "URL")]
    from: String,
    /// The bucket's name here [default: the same]
    #[arg(long, value_name = "BUCKET")]
    into: Option<String>,
    /// Leave the bucket read-only, for a later import to bring up to date
    #[arg(long)]
    standby: bool,
    /// Give up the versions from an earlier import that the source has since replaced or deleted. Otherwise their objects
    /// are left out, and the bucket stays read-only
    #[arg(long)]
    overwrite: bool,
    /// Also read what earlier imports have copied from both stores, and compare its bytes
    #[arg(long)]
    verify: bool,
    /// Don't check bytes against their ETags, for a store whose ETags only look like MD5s
    #[arg(long)]
    no_md5: bool,
    /// Objects to copy at a time. Each may take 40 MiB of memory
    #[arg(long, default_value = "32")]
    jobs: NonZeroU16,
}

/// Why one object is not brought up to date. The others go on.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct LeftOut(String);

impl LeftOut {
    fn new(why: &str) -> Self {
        Self(why.into())
    }
}

#[derive(Clone, Copy, Default, serde::Serialize)]
struct Report {
    /// That the source has listed, with those that are deleted and still have versions.
    objects: u64,
    /// The values that were copied, current and kept.
    versions: u64,
    bytes: u64,
    /// Those of them whose bytes matched no MD5, as they had none.
    without_md5: u64,
    /// Those whose ETags can't be kept.
    new_etags: u64,
    markers: u64,
    /// Versions and markers from earlier imports, that stay and that were given up.
    present: u64,
    removed: u64,
    /// Objects.
    left_out: u64,
    /// Objects that the source has, and that its first listing lacked.
    skipped: u64,
}

impl Report {
    fn add(&mut self, other: Self) {
        self.objects += other.objects;
        self.versions += other.versions;
        self.bytes += other.bytes;
        self.without_md5 += other.without_md5;
        self.new_etags += other.new_etags;
        self.markers += other.markers;
        self.present += other.present;
        self.removed += other.removed;
        self.left_out += other.left_out;
        self.skipped += other.skipped;
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} ({})", counted(self.versions, "version"), bytes(self.bytes))?;
        if self.markers > 0 {
            write!(f, " and {}", counted(self.markers, "delete marker"))?;
        }
        write!(f, " of {}", counted(self.objects, "object"))?;
        let more = [
            (self.present, "here already"),
            (self.removed, "given up"),
            (self.without_md5, "with no MD5 to check"),
            (self.new_etags, "with new ETags"),
        ];
        more.iter()
            .filter(|it| it.0 > 0)
            .try_for_each(|(count, words)| write!(f, "; {} {words}", counted(*count, "version")))
    }
}

/// Repeats the work after a failure of either store that may pass.
async fn persist<T, F: Future<Output = Result<T>>>(mut work: impl FnMut() -> F) -> Result<T> {
    let may_pass = |error: &anyhow::Error| threads::may_pass(error) || source::may_pass(error);
    for pause in threads::pauses() {
        match work().await {
            Err(error) if may_pass(&error) => warn(format_args!("trying again: {error:#}")),
            ended => return ended,
        }
        tokio::time::sleep(pause).await;
    }
    work().await
}

impl Options {
    pub async fn run(self, cluster: &Cluster) -> Result<()> {
        let cluster = cluster.clone();
        run_blocking(move || self.import(&cluster)).await
    }

    fn import(&self, cluster: &Cluster) -> Result<()> {
        let Some((theirs, "")) = bucket_and_path(&self.bucket).filter(|it| !it.0.is_empty()) else {
            bail!("name a whole bucket, as in s3://BUCKET");
        };
        let (name, source) = (self.into.as_deref().unwrap_or(theirs), Arc::new(Source::new(&self.from, theirs)?));
        ensure!(oncekv_s3::elsewhere::is_bucket_name(name), "no bucket here may be named {name:?}; see --into");
        let (prefix, mark) = (format!("{name}/"), lock::mark(&source.url));
        let site = site(cluster, &prefix, "the cluster")?;
        // So that a wrong endpoint or key shows before the bucket is locked.
        let begin = || {
            let format = wait(cluster.client.status())?.formats().active;
            ensure!(format >= Format::EIGHTH, "it needs a healthy cluster that has run `finish-upgrade`");
            ensure!(
                restore::persist(|| site.is_owned())?,
                "it needs an owner's access key for the bucket, as it sets dates"
            );
            let began_unix_ms = restore::persist(|| site.now_unix_ms())?;
            let versioning = wait(persist(|| listing::versioning(&source))).context("GetBucketVersioning failed")?;
            let first = wait(Listing::new(source.clone(), versioning.is_some()).next())?;
            Ok((began_unix_ms, versioning, first, lock::lock(&site, &mark)?))
        };
        let (began_unix_ms, versioning, first, mut feed) = begin().context("nothing was imported")?;
        let import = || {
            let mut settings = restore::persist(|| site.settings())?;
            lock::add_bucket(&mut settings, name, versioning, began_unix_ms);
            threads::retrying_as("trying again", || Ok(wait(feed.seal(mark.clone(), Some(&settings)))?))?;
            let (rules, bar) = (restore::in_force(&prefix, &settings), progress(rounds::PROGRESS));
            let may_have_unreadable = self.verify || may_have_any(&wait(cluster.client.status())?);
            let transfer = Transfer {
                reader: may_have_unreadable.then_some(&site),
                options: self,
                source,
                has_versions: versioning.is_some(),
                client: &cluster.client,
                rules,
                bar,
            };
            let report = Rounds::new(&transfer, &mut feed, &prefix, &mark).copy_all(first)?;
            // One write of a client would end all further imports.
            if !self.standby && report.left_out == 0 && report.skipped == 0 {
                // A client may have read a value at the source that was written after its listing.
                restore::persist(|| feed.doubt_dates_since(began_unix_ms))?;
                restore::persist(|| feed.promote())?;
            }
            anyhow::Ok(report)
        };
        let report = import().context("the bucket takes no writes until this is run again")?;
        let state = if self.standby { ". The bucket is read-only until an import without --standby" } else { "" };
        cluster.report(report, format_args!("Imported {report}{state}"))?;
        let promote = format!("`oncekv mirror {prefix} --to {} --promote`", cluster.endpoints()[0]);
        ensure!(
            report.left_out == 0,
            "left out {}, so the bucket stays read-only. Run this again, or go on without them: {promote}",
            counted(report.left_out, "object"),
        );
        ensure!(
            self.standby || report.skipped == 0,
            "the source's listing skipped {}, which are here now. But it may have skipped others, such as deleted objects that \
             still have versions, so the bucket stays read-only. Stop the source's writes and run this again, or go on: {promote}",
            counted(report.skipped, "object"),
        );
        Ok(())
    }
}
