//! Nodes in this process, on phantom disks.

use crate::load::{Keys, MEAN_BYTES};
use anyhow::{Result, bail};
use futures_util::future::try_join_all;
use oncekv_host::{Config, Host, disk::phantom};
use oncekv_service::{ClusterStatus, Health, NodeStatus, Request, Response, Service};
use std::{
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

/// What each disk writes. Values are really sent, so a faster one needs more cores.
pub const DISK_BYTES_PER_S: u64 = 100_000_000;
/// About what a full node has.
const RANGES: u64 = 400;
const RANGES_WITH_DRIVES: u64 = 1500;
const FLASH_PERCENT: u64 = 3;
const TELL_EVERY: Duration = Duration::from_secs(10);

pub struct Cluster {
    pub keys: Keys,
    pub configs: Vec<Config>,
    hosts: Vec<Option<Host>>,
}

impl Cluster {
    pub fn new(folder: &Path, nodes: u16, drives: u8, keys: u64) -> Result<Self> {
        phantom::enable(DISK_BYTES_PER_S);
        let mut configs = Vec::new();
        for number in 1..=nodes {
            let mut config = Config::new(&format!("n{number}"), "full-size", folder.join(format!("n{number}")));
            config.peer.listen = ([127, 0, 0, 1], 9400 + number).into();
            config.set("compression.enabled=false")?;
            config.drives = (1..=drives).map(|drive| folder.join(format!("n{number}-drive{drive}"))).collect();
            if drives > 0 {
                config.set("storage.cache=1GiB")?;
            }
            configs.push(config);
        }
        let founders = Vec::from_iter(configs.iter().map(Config::peer_address));
        configs.iter_mut().for_each(|config| config.founders.clone_from(&founders));
        let mut cluster = Self { keys: Keys::new(keys), configs, hosts: (0..nodes).map(|_| None).collect() };
        cluster.size_for(keys)?;
        Ok(cluster)
    }

    /// From their next start, so many keys make the disks 75% full, and fill all the ranges.
    pub fn size_for(&mut self, keys: u64) -> Result<()> {
        for config in &mut self.configs {
            let (bytes, drives) = (keys * MEAN_BYTES / 3 * 4, config.drives.len() as u64);
            let (flash_percent, ranges) = if drives > 0 { (FLASH_PERCENT, RANGES_WITH_DRIVES) } else { (100, RANGES) };
            config.set(&format!("storage.capacity={}", bytes / 100 * flash_percent))?;
            config.set(&format!("range.max_size={}", keys * MEAN_BYTES / ranges))?;
            if let Some(each_bytes) = bytes.checked_div(drives) {
                config.set(&format!("storage.drive_capacity={each_bytes}"))?;
            }
        }
        Ok(())
    }

    pub async fn start_all(&mut self) -> Result<()> {
        let hosts = try_join_all(self.configs.iter().map(oncekv_host::start)).await?;
        self.hosts.iter_mut().zip(hosts).for_each(|(slot, host)| *slot = Some(host));
        self.until(|status| status.health == Health::Healthy).await.map(drop)
    }

    pub async fn start(&mut self, node: usize) -> Result<()> {
        self.hosts[node] = Some(oncekv_host::start(&self.configs[node]).await?);
        Ok(())
    }

    pub async fn stop(&mut self, node: usize) {
        self.hosts[node].take().expect("it runs").stop().await;
    }

    pub async fn stop_all(&mut self) {
        for node in 0..self.hosts.len() {
            self.stop(node).await;
        }
    }

    pub fn service(&self, node: usize) -> Arc<dyn Service> {
        self.hosts[node].as_ref().expect("it runs").service()
    }

    /// The first status of which that holds.
    pub async fn until(&self, holds: impl Fn(&ClusterStatus) -> bool) -> Result<ClusterStatus> {
        let mut told_at = Instant::now();
        loop {
            match self.service(0).call(Request::Status).await {
                Ok(Response::Status(status)) if status.complete && holds(&status) => return Ok(*status),
                Ok(Response::Status(status)) if told_at.elapsed() > TELL_EVERY => {
                    let ClusterStatus { health, ranges, ranges_at_risk, keys, .. } = *status;
                    eprintln!(
                        "  waiting: {health:?}, with {keys} keys in {ranges} ranges, and {ranges_at_risk} at risk"
                    );
                    told_at = Instant::now();
                }
                Ok(Response::Status(_)) | Err(_) => tokio::time::sleep(Duration::from_millis(200)).await,
                Ok(other) => bail!("a status was answered with {other:?}"),
            }
        }
    }

    pub async fn node(&self, node: usize) -> Result<NodeStatus> {
        Ok(self.until(|status| status.nodes.len() == self.hosts.len()).await?.nodes.remove(node))
    }
}
