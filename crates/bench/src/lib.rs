//! `bench`: loads a store of documents under a prefix of its own, edits them, and checks every answer.

mod arrivals;
mod check;
mod driver;
mod probe;
mod report;
mod s3;
mod saves;
mod tenant;
mod text;
mod trace;
mod value;
mod versions;
mod workload;

use anyhow::{Result, anyhow};
use arrivals::Bursts;
use bytesize::ByteSize;
use futures_util::future::join_all;
use oncekv_command::{connect::Cluster, told_to_stop};
use std::{path::PathBuf, sync::Arc};
use tenant::Tenant;
use tokio_util::task::AbortOnDropHandle;
use workload::Shape;

#[derive(clap::Parser)]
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
    #[command(flatten)]
    bursts: Bursts,
    /// In the steady phase, callers give up this long after an operation was due. That counts as a miss, not an error
    #[arg(long, value_name = "TIME")]
    deadline: Option<humantime::Duration>,
    /// Callers don't tell the store of their --deadline
    #[arg(long, requires = "deadline")]
    unannounced: bool,
    /// Send the steady phase as bulk work, which gets only what others leave
    #[arg(long)]
    bulk: bool,
    /// Run another tenant beside the steady phase, with these options and its own keys; it may be given several times
    #[arg(long = "tenant", value_name = "OPTIONS", allow_hyphen_values = true)]
    tenants: Vec<String>,
    /// At the end, once cleanup has rewritten nothing for this long, scan every folder once, with its values
    #[arg(long, value_name = "TIME")]
    read_back: Option<humantime::Duration>,
    /// Give every write an idempotency key
    #[arg(long)]
    exactly_once: bool,
    /// For autosave and versions: send each save as a PATCH, unless those are over half of it
    #[arg(long)]
    edits: bool,
    /// Send each value as it is, as other clients do. Otherwise text goes compressed, and a save as its edits
    #[arg(long)]
    whole: bool,
    /// The most that the client keeps of the values that it has read or saved [default: 256MiB]
    #[arg(long, value_name = "SIZE", conflicts_with_all = ["whole", "edits"])]
    client_cache: Option<ByteSize>,
    /// In the steady phase, send puts and gets through S3, each to any of these addresses, given with commas
    #[arg(long, value_name = "URL", value_delimiter = ',', conflicts_with_all = ["edits", "bulk", "deadline"])]
    s3: Vec<reqwest::Url>,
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
        let others: Vec<_> = self.tenants.iter().map(|words| tenant::parse(words)).collect::<Result<_>>()?;
        let mut tenants = Vec::new();
        let mut outcome = async {
            for (number, options) in [self].into_iter().chain(others).enumerate() {
                tenants.push(Arc::new(Tenant::new(number, options, cluster).await?));
            }
            // Among the workers, beginning an operation wakes no other thread.
            tokio::select! {
                outcome = AbortOnDropHandle::new(tokio::spawn(phases(tenants.clone()))) => outcome?,
                () = told_to_stop()? => Err(anyhow!("interrupted")),
            }
        }
        .await;
        for tenant in tenants {
            outcome = outcome.and(tenant.clean_up(cluster).await);
        }
        outcome
    }
}

/// The first tenant's steady phase sets the length of all.
async fn phases(tenants: Vec<Arc<Tenant>>) -> Result<()> {
    for tenant in &tenants {
        tenant.load().await?;
    }
    let (first, others) = tenants.split_first().expect("there is always one");
    let lead = async {
        let outcome = first.steady().await;
        others.iter().for_each(|other| other.stop());
        outcome
    };
    let (outcome, of_others) = tokio::join!(lead, join_all(others.iter().map(|other| other.steady())));
    of_others.into_iter().fold(outcome, Result::and)?;
    first.read_back().await
}
