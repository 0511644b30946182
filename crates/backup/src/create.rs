//! `backup`. Whatever its kind, a backup that has not been finished is never taken for one that has.

use crate::{
    archive::{FORMAT, FORMAT_IN_PARTS, FORMAT_SINCE_POINTS, Header, Summary},
    input::BUFFER_BYTES,
    manifest::{MANIFEST, PLAN},
    parts::{LOOK_EVERY, Worker},
    pipe::Pipe,
    plan::Plan,
    publish::publish_new,
    repository::Repository,
    save::Job,
    source::{Backup, Settings, Use},
    space::{retrying_scan, scans_ended},
    threads::{run_blocking, wait},
};
use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use oncekv_command::{
    connect::Cluster,
    output::{counted, say_aside, warn},
    transfer::{Meter, Totals},
};
use std::{
    fs::File,
    io::{self, BufWriter, IsTerminal, Seek, Write},
    num::NonZeroUsize,
    path::{self, PathBuf},
    time::{Duration, SystemTime},
};

const SYNC_EVERY: Duration = Duration::from_millis(100);
/// By default one part is read from each node at a time, up to this many for a machine.
const MOST_JOBS: usize = 16;
/// For one archive. Together they keep up with one stream from the nodes.
const PACKING_THREADS: usize = 4;

const USE_PARTS: &str = "Back up in parts, to `FOLDER/` or `s3://BUCKET/PATH`, since each part is a short scan";

#[derive(clap::Args)]
pub struct Options {
    /// Only the keys that begin with this; '' for the whole cluster, with its buckets and access keys
    prefix: String,
    /// The tar archive to write, or `-` for standard output. `FOLDER/` or `s3://BUCKET/PATH` gets a backup in parts
    #[arg(default_value = "-")]
    file: PathBuf,
    /// Hold only what has changed since this backup
    #[arg(long, value_name = "EARLIER")]
    since: Option<PathBuf>,
    /// Replace the file if it is there
    #[arg(long)]
    overwrite: bool,
    /// How to compress it [default: zstd, but none for `FILE.tar` and standard output]
    #[arg(long, value_name = "KIND")]
    compress: Option<Compression>,
    /// Help with a backup in parts that another machine begins: wait for its plan, and succeed once it is finished
    #[arg(long)]
    join: bool,
    /// Parts to save at a time [default: one for each node, up to 16]
    #[arg(long)]
    jobs: Option<NonZeroUsize>,
    /// The most that a part holds, unless one key with its versions is larger
    #[arg(long, default_value = "4GiB", value_name = "SIZE")]
    part_size: ByteSize,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Compression {
    Zstd,
    None,
}

/// Of a backup in parts.
#[derive(serde::Serialize)]
struct Report {
    #[serde(flatten)]
    summary: Summary,
    /// What its closing archive holds.
    #[serde(skip_serializing_if = "Option::is_none")]
    meanwhile: Option<Totals>,
}

impl Options {
    pub async fn run(self, cluster: &Cluster) -> Result<()> {
        let (cluster, name) = (cluster.clone(), self.file.display().to_string());
        if Repository::is_at(&self.file) {
            return run_blocking(move || self.write_parts(&cluster).context(name)).await;
        }
        ensure!(!self.join, "--join is for a backup in parts, to `FOLDER/` or `s3://BUCKET/PATH`");
        if self.file.as_os_str() != "-" {
            return self.write_file(cluster).await;
        }
        ensure!(!io::stdout().is_terminal(), "name a file for the archive, or pipe it somewhere");
        run_blocking(move || {
            // Standard output's own buffer would look for line ends.
            let out = File::from(std::os::fd::AsFd::as_fd(&io::stdout()).try_clone_to_owned()?);
            let is_empty_file = out.metadata().is_ok_and(|it| it.is_file() && it.len() == 0);
            let summary = if is_empty_file { self.fill_file(&cluster, out) } else { self.fill_stream(&cluster, out) }?;
            say_aside(if cluster.json { serde_json::to_string(&summary)? } else { format!("Saved {summary}") });
            Ok(())
        })
        .await
    }

    fn job(&self, cluster: &Cluster) -> Result<Job> {
        let scans_ended_before = scans_ended(&wait(cluster.status())?);
        let client = &cluster.client;
        let settings = Settings { ca: cluster.ca.as_deref(), ..Settings::default() };
        let earlier =
            self.since.as_deref().map(|location| Backup::open(location, Use::Listing, settings)).transpose()?;
        let before = earlier.as_ref().and_then(|earlier| earlier.header.as_ref());
        if let Some(Header { prefix, .. }) = before {
            ensure!(
                *prefix == self.prefix,
                "--since names a backup of the prefix {prefix:?}, not of {:?}",
                self.prefix
            );
        }
        let (id, since) = (format!("{:032x}", rand::random::<u128>()), before.map(|header| header.id.clone()));
        let since_checksum = earlier.as_ref().filter(|earlier| earlier.has_points()).map(Backup::checksum);
        let format = if since_checksum.is_some() { FORMAT_SINCE_POINTS } else { FORMAT };
        let header = Header { format, id, since, since_checksum, prefix: self.prefix.clone(), registries: None };
        wait(client.load_routes(&self.prefix))?;
        Ok(Job {
            client: client.clone(),
            header,
            earlier,
            first_point: None,
            began: SystemTime::now(),
            scans_ended_before,
            site: crate::site::site(cluster, &self.prefix, "the cluster")?,
            meter: Meter::new(),
            compresses: self.compress.map_or(!self.asks_for_plain_tar(), |kind| kind == Compression::Zstd),
        })
    }

    fn asks_for_plain_tar(&self) -> bool {
        let is_named_so = self.file.extension().is_some_and(|it| it == "tar") && !Repository::is_at(&self.file);
        is_named_so || self.file.as_os_str() == "-"
    }

    fn fill_stream(&self, cluster: &Cluster, out: File) -> Result<Summary> {
        let job = self.job(cluster)?;
        let mut pipe = Pipe::new(packed(&job, out));
        retrying_scan(&job, &Default::default(), USE_PARTS, || pipe.attempt(|out| write_archive(&job, out)))
    }

    /// An archive is one scan, so it is begun again if a purge or a node's failure ends that.
    fn fill_file(&self, cluster: &Cluster, mut out: File) -> Result<Summary> {
        let job = self.job(cluster)?;
        retrying_scan(&job, &Default::default(), USE_PARTS, || {
            out.set_len(0)?;
            out.rewind()?;
            write_archive(&job, packed(&job, &out))
        })
    }

    async fn write_file(self, cluster: Cluster) -> Result<()> {
        let (path, overwrite) = (self.file.clone(), self.overwrite);
        let (folder, name) = (path::absolute(&path)?.with_file_name(""), path.display());
        ensure!(path.is_file() || !path.exists(), "{name} is not a regular file; use `-` for a stream");
        // It may be the only copy of keys that have since been deleted.
        ensure!(overwrite || !path.exists(), "{name} is there already; --overwrite replaces it");
        let own = path.canonicalize().ok();
        let is_own_base = own.is_some() && own == self.since.as_ref().and_then(|earlier| earlier.canonicalize().ok());
        ensure!(!is_own_base, "{name} can't be replaced by the changes since itself");
        let partial = tempfile::NamedTempFile::new_in(&folder).with_context(|| format!("can't write {name}"))?;
        let source = cluster.clone();
        let out = partial.as_file().try_clone()?;
        let summary = tokio::select! {
            summary = run_blocking(move || self.fill_file(&source, out)) => summary,
            failed = sync_meanwhile(partial.reopen()?) => Err(failed.into()),
        }
        .with_context(|| format!("{name} was not written"))?;
        if overwrite {
            partial.as_file().sync_all()?;
            partial.persist(&path)?;
            File::open(folder)?.sync_all()?;
        } else {
            ensure!(publish_new(partial, &path)?, "{name} has appeared meanwhile; --overwrite replaces it");
        }
        cluster.report(&summary, format_args!("Saved {summary}, to {name}"))
    }

    fn write_parts(&self, cluster: &Cluster) -> Result<()> {
        ensure!(!self.overwrite, "--overwrite replaces only a file; delete the old backup, or name another folder");
        let mut job = self.job(cluster)?;
        job.header.format = FORMAT_IN_PARTS;
        let by_default = || wait(cluster.client.status()).map(|status| status.nodes.len().clamp(1, MOST_JOBS));
        let jobs = self.jobs.map_or_else(by_default, |jobs| Ok(jobs.get()))?;
        let repository = Repository::create(&self.file, cluster.ca.as_deref())?;
        let plan = self.plan(&repository, &job, jobs)?;
        plan.header.check_format()?;
        // A command that knows no closing archive, or no kept versions, could join it.
        ensure!(
            plan.header.format == FORMAT_IN_PARTS,
            "it holds a backup that an earlier release began; begin another, with this release on every machine"
        );
        let [planned, given] = [&plan.header, &job.header].map(|it| (&it.prefix, &it.since, &it.since_checksum));
        let is_same = planned == given;
        ensure!(is_same, "it holds a backup that was begun with another prefix or another --since");
        plan.check_cluster(&job.client)?;
        job.header = plan.header.of_part();
        let manifest = Worker { repository: &repository, plan: &plan, job: &job, jobs }.run()?;
        drop(job);
        let (summary, parts) = (manifest.summary(), counted(manifest.parts.len() as u64, "part"));
        let meanwhile = manifest.closing.map(|closing| closing.ending.summary.totals);
        let more = meanwhile.map(|totals| format!(", with what changed meanwhile: {totals}")).unwrap_or_default();
        let text = format!("Saved {summary}, in {parts} to {}{more}", self.file.display());
        cluster.report(Report { summary, meanwhile }, format_args!("{text}"))
    }

    /// The plan that is there, or a new one.
    fn plan(&self, repository: &Repository, job: &Job, jobs: usize) -> Result<Plan> {
        // Or a nightly job that always names one folder would seem to succeed.
        let is_refused = !self.join && repository.has(MANIFEST)?;
        ensure!(!is_refused, "it holds a finished backup already; name another folder");
        if self.join && !repository.has(PLAN)? {
            warn("Waiting for a machine without --join to begin the backup");
        }
        loop {
            if let Some(plan) = repository.read_json(PLAN)? {
                return Ok(plan);
            }
            if self.join {
                std::thread::sleep(LOOK_EVERY);
                continue;
            }
            if repository.holds_anything()? {
                // Another machine may just have begun.
                ensure!(repository.has(PLAN)?, "it holds other files; a backup in parts needs a folder of its own");
                continue;
            }
            repository.create_json(PLAN, &Plan::new(job, self.part_size.0, jobs)?)?;
        }
    }
}

fn packed<'a>(job: &Job, out: impl Write + 'a) -> Box<dyn Write + 'a> {
    crate::pack::packer(out, if job.compresses { PACKING_THREADS } else { 0 })
}

fn write_archive(job: &Job, out: impl Write) -> Result<Summary> {
    job.save_all(&mut BufWriter::with_capacity(BUFFER_BYTES, out))
}

/// Keeps the disk busy while the archive is written, so that little is left for the end. It returns only to fail.
///
/// `file` must be opened apart from the writer's, since Linux reports a failed sync once to each opening.
async fn sync_meanwhile(file: File) -> io::Error {
    let file = tokio::fs::File::from_std(file);
    loop {
        tokio::time::sleep(SYNC_EVERY).await;
        if let Err(error) = file.sync_data().await {
            return error;
        }
    }
}
