//! `bench`: loads a store of documents under a prefix of its own, edits them, and checks every answer.

mod check;
mod driver;
mod probe;
mod report;
mod saves;
mod text;
mod trace;
mod value;
mod versions;
mod workload;

use anyhow::{Result, anyhow, ensure};
use bytesize::ByteSize;
use driver::{Arrivals, Driver, Manner};
use oncekv_command::{connect::Cluster, output::warn, told_to_stop, transfer::finish_deletion};
use oncekv_types::Key;
use std::{path::PathBuf, sync::Arc, time::Duration};
use tokio_util::task::AbortOnDropHandle;
use trace::Trace;
use workload::{Shape, Workload};

#[derive(clap::Args)]
#[command(args_override_self = true)]
pub struct Options {
    #[command(flatten)]
    shape: Shape,
    /// How much to load first, as new keys
    #[arg(long, default_value = "200MB", value_name = "SIZE")]
    load: ByteSize,
    /// How much to put after that, in the steady phase; 0 leaves it out [default: 3 times --load]
    #[arg(long, value_name = "SIZE")]
    steady: Option<ByteSize>,
    /// End the steady phase after this long
    #[arg(long, value_name = "TIME")]
    duration: Option<humantime::Duration>,
    /// Operations at a time
    #[arg(long, default_value_t = 32, value_parser = clap::value_parser!(u32).range(1..=i64::from(driver::MOST_AT_ONCE)))]
    workers: u32,
    /// Open loop: in the steady phase, start this many operations a second, and time each from when it was due
    #[arg(long, value_name = "PER_SECOND", value_parser = clap::value_parser!(u32).range(1..))]
    rate: Option<u32>,
    /// At the end, once cleanup has rewritten nothing for this long, scan every folder once, with its values
    #[arg(long, value_name = "TIME")]
    read_back: Option<humantime::Duration>,
    /// Give every write an idempotency key
    #[arg(long)]
    exactly_once: bool,
    /// For autosave and versions: send each save as its edits, unless those are over half of it
    #[arg(long)]
    edits: bool,
    /// Count the bytes that the kernel writes to the device under this folder; give it for each node's disk
    #[arg(long = "disk", value_name = "DIR")]
    disks: Vec<PathBuf>,
    /// Count this process's CPU time and peak memory; give it for each node
    #[arg(long = "pid", value_name = "PID")]
    pids: Vec<u32>,
    /// Write a line of CSV for each operation: its kind, when it began in Unix seconds, its seconds and its bytes
    #[arg(long, value_name = "FILE")]
    trace: Option<PathBuf>,
    /// Where its keys go. No key may begin with this yet [default: bench-RANDOM/]
    #[arg(long)]
    prefix: Option<String>,
    /// Leave its keys in the store
    #[arg(long)]
    keep: bool,
}

impl Options {
    pub async fn run(self, cluster: &Cluster) -> Result<()> {
        let prefix = self.prefix.clone().unwrap_or_else(|| format!("bench-{:08x}/", rand::random::<u32>()));
        let workload = Workload::new(&self.shape, self.load.0, &prefix)?;
        Key::user(&workload.key(0))?;
        ensure!(self.duration.is_some() || self.shape.mix.puts(), "with no puts in --mix, give a --duration");
        ensure!(!self.edits || workload.has_saves(), "--edits needs the --workload autosave or versions");
        let probe = probe::Probe::new(&self.disks, &self.pids)?;
        let trace = self.trace.as_deref().map(Trace::create).transpose()?;
        let occupied = cluster.client.scan(&prefix).await?.next().await?.is_some();
        ensure!(!occupied, "some keys begin with {prefix:?} already; the benchmark needs a prefix of its own");
        cluster.client.load_routes(&prefix).await?;

        let driver = Arc::new(Driver::new(
            cluster.clone(),
            workload,
            probe,
            trace,
            Manner { exactly_once: self.exactly_once, edits: self.edits },
        ));
        // Among the workers, beginning an operation wakes no other thread.
        let (keep, phases) = (self.keep, AbortOnDropHandle::new(tokio::spawn(self.phases(driver.clone()))));
        let outcome = tokio::select! {
            outcome = phases => outcome?,
            () = told_to_stop()? => Err(anyhow!("interrupted")),
        };
        driver.finish_running().await;
        if keep || driver.saw_wrong_answer() {
            warn(format_args!("The keys are still there; `oncekv rm --prefix {prefix}` deletes them."));
            return outcome;
        }
        tokio::select! {
            deleted = finish_deletion(cluster.client.delete_prefix(&prefix)) => outcome.and(deleted.map(drop)),
            () = told_to_stop()? => Err(anyhow!("interrupted; `oncekv rm --prefix {prefix}` deletes the rest")),
        }
    }

    async fn phases(self, driver: Arc<Driver>) -> Result<()> {
        let closed = Arrivals::Closed { workers: self.workers };
        driver.phase("load", driver.workload.load(), closed, Duration::MAX).await?;
        let by_default = if self.duration.is_some() { u64::MAX } else { self.load.0.saturating_mul(3) };
        let steady_bytes = self.steady.map_or(by_default, |size| size.0);
        if steady_bytes > 0 {
            let arrivals = self.rate.map_or(closed, |per_second| Arrivals::Open { per_second });
            let limit = self.duration.map_or(Duration::MAX, Into::into);
            driver.phase("steady", driver.workload.steady(steady_bytes), arrivals, limit).await?;
        }
        if let Some(quiet) = self.read_back {
            driver.until_settled(*quiet).await?;
            driver.phase("read", driver.workload.read_back(), closed, Duration::MAX).await?;
        }
        Ok(())
    }
}
