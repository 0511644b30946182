//! One user of the store in a benchmark, with its own prefix, client and figures.

use crate::{
    Options,
    arrivals::Arrivals,
    driver::{Driver, Manner},
    probe::Probe,
    s3::Bucket,
    trace::Trace,
    workload::Workload,
};
use anyhow::{Result, bail, ensure};
use clap::Parser;
use oncekv_client::{Builder, Error, Method};
use oncekv_command::{connect::Cluster, output::warn, told_to_stop, transfer::finish_deletion};
use oncekv_types::Key;
use serde_json::{Value, json};
use std::{sync::Arc, time::Duration};

pub struct Tenant {
    number: usize,
    options: Options,
    prefix: String,
    driver: Arc<Driver>,
    /// That of an access key that was made for it.
    key_id: Option<String>,
}

pub fn parse(words: &str) -> Result<Options> {
    let options = Options::try_parse_from(["--tenant"].into_iter().chain(words.split_whitespace()))?;
    ensure!(options.tenants.is_empty() && options.read_back.is_none(), "a --tenant takes no --tenant or --read-back");
    Ok(options)
}

/// The id and the token of a new access key, since nodes tell tenants apart by those. An open cluster makes none.
async fn make_key(cluster: &Cluster, prefix: &str) -> Result<Option<[String; 2]>> {
    let spec = json!({ "name": "bench", "role": "read-write", "prefix": prefix });
    match cluster.client.call_json::<Value>(Method::POST, "/v1/keys", Some(&spec)).await {
        Ok(made) => Ok(Some([&made["key"]["id"], &made["token"]].map(|text| text.as_str().unwrap_or_default().into()))),
        Err(Error::Refused { status: 400, message, .. }) => {
            warn(format_args!("This tenant has no access key of its own: {message}"));
            Ok(None)
        }
        Err(error) => Err(error.into()),
    }
}

impl Tenant {
    /// The first is number 0.
    pub async fn new(number: usize, options: Options, cluster: &Cluster) -> Result<Self> {
        let prefix = options.prefix.clone().unwrap_or_else(|| format!("bench-{:08x}/", rand::random::<u32>()));
        // The workers' tasks draw from it.
        let workload = Box::leak(Box::new(Workload::new(&options.shape, options.load.0, &prefix)?));
        Key::user(&workload.key(0))?;
        let ends = number > 0 || options.duration.is_some() || options.shape.mix.puts();
        ensure!(ends, "with no puts in --mix, give a --duration");
        ensure!(!options.edits || workload.has_saves(), "--edits needs the --workload autosave or versions");
        ensure!(options.s3.is_empty() || !workload.has_appends(), "S3 has no appends");
        options.bursts.check()?;
        let probe = Probe::new(&options.disks, &options.pids)?;
        let trace = options.trace.as_deref().map(Trace::create).transpose()?;
        let occupied = cluster.client.scan(&prefix).await?.next().await?.is_some();
        ensure!(!occupied, "some keys begin with {prefix:?} already; the benchmark needs a prefix of its own");

        let key = if number > 0 { make_key(cluster, &prefix).await? } else { None };
        let deadline = options.deadline.map(Duration::from);
        let cache_bytes = options.client_cache.map(|size| size.0 as usize).or(options.edits.then_some(0));
        let builder = || {
            let builder = cache_bytes.into_iter().fold(cluster.builder()?, Builder::cache_bytes);
            anyhow::Ok(if options.whole { builder.whole_values() } else { builder })
        };
        let mut cluster = cluster.clone();
        cluster.client = builder()?.build()?;
        cluster.client.load_routes(&prefix).await?;
        let mut client = cluster.client.clone();
        if key.is_some() || deadline.is_some() || options.bulk {
            let builder = key.iter().fold(builder()?, |builder, [_, token]| builder.token(token));
            let announced = deadline.filter(|_| !options.unannounced);
            let builder = announced.into_iter().fold(builder, |builder, deadline| builder.deadline(deadline));
            client = if options.bulk { builder.bulk() } else { builder }.build()?;
        }
        let tenant = (number > 0).then_some(number);
        let bucket = match options.s3.is_empty() {
            true => None,
            false => Some(Bucket::create(&cluster, &options.s3, &prefix).await?),
        };
        let manner =
            Manner { bucket, exactly_once: options.exactly_once, edits: options.edits, client, deadline, tenant };
        let driver = Arc::new(Driver::new(cluster, workload, probe, trace, manner));
        Ok(Self { number, options, prefix, driver, key_id: key.map(|[id, _]| id) })
    }

    fn closed_loop(&self) -> Arrivals {
        Arrivals::Closed { workers: self.options.workers }
    }

    pub async fn load(&self) -> Result<()> {
        self.driver.phase("load", self.driver.workload.load(), self.closed_loop(), Duration::MAX).await
    }

    pub async fn steady(&self) -> Result<()> {
        let Options { load, steady, duration, rate, bursts, .. } = self.options;
        let by_default = if duration.is_some() || self.number > 0 { u64::MAX } else { load.0.saturating_mul(3) };
        let steady_bytes @ 1.. = steady.map_or(by_default, |size| size.0) else { return Ok(()) };
        let arrivals = rate.map_or(self.closed_loop(), |per_second| Arrivals::Open { per_second, bursts });
        let limit = duration.map_or(Duration::MAX, Into::into);
        let _only_a_head_start = self.driver.manner.client.load_routes(&self.prefix).await;
        self.driver.phase("steady", self.driver.workload.steady(steady_bytes), arrivals, limit).await
    }

    /// It begins no more operations.
    pub fn stop(&self) {
        self.driver.stop();
    }

    pub async fn read_back(&self) -> Result<()> {
        let Some(quiet) = self.options.read_back else { return Ok(()) };
        self.driver.until_settled(*quiet).await?;
        self.driver.phase("read", self.driver.workload.read_back(), self.closed_loop(), Duration::MAX).await
    }

    pub async fn clean_up(&self, cluster: &Cluster) -> Result<()> {
        let prefix = &self.prefix;
        self.stop();
        self.driver.finish_running().await;
        if let Some(id) = &self.key_id {
            cluster.call(Method::DELETE, &format!("/v1/keys/{id}")).await?;
        }
        if self.options.keep || self.driver.saw_wrong_answer() {
            warn(format_args!("The keys are still there; `oncekv rm --prefix {prefix}` deletes them."));
            return Ok(());
        }
        tokio::select! {
            deleted = finish_deletion(cluster.client.delete_prefix(prefix), 0) => deleted.map(drop)?,
            () = told_to_stop()? => bail!("interrupted; `oncekv rm --prefix {prefix}` deletes the rest"),
        }
        if let Some(bucket) = &self.driver.manner.bucket {
            bucket.delete().await?;
        }
        Ok(())
    }
}
