//! Steps that a cluster without faults must get through. Each tries again until its deadline.

use crate::{
    DEADLINE,
    client::{BOTH, Change, Client, Found, ScanPlan},
    eventually,
};
use anyhow::{Context, Result, bail, ensure};
use oncekv_history::{Entry, Outcome};
use oncekv_service::{ClusterStatus, Health};
use std::{path::Path, process::Command, thread};

impl Client {
    /// Fails unless the cluster is healthy now, with every node up.
    pub fn healthy(&self) -> Result<ClusterStatus> {
        let status = self.status()?;
        let up = status.nodes.iter().filter(|node| node.up).count();
        let told = || serde_json::to_string(&status).unwrap_or_default();
        ensure!(status.health == Health::Healthy && up >= self.nodes(), "the cluster is not healthy: {}", told());
        Ok(status)
    }

    /// Sends a write once, and fails unless it succeeds.
    pub fn granted(&self, change: &Change) -> Result<()> {
        match self.write(change) {
            Outcome::Stored { .. } | Outcome::Deleted => Ok(()),
            other => bail!("a write of {:?} ended as {other:?}", change.key),
        }
    }

    pub fn must_write(&self, change: &Change) -> Result<()> {
        let change = Change { idempotency_key: Some(format!("{:032x}", rand::random::<u128>())), ..change.clone() };
        eventually(DEADLINE, || self.granted(&change))
    }

    /// Makes the changes, several at a time.
    pub fn must_write_all(&self, changes: &[Change]) -> Result<()> {
        thread::scope(|scope| {
            let write = |share: &[Change]| share.iter().try_for_each(|change| self.must_write(change));
            let shares = changes.chunks(changes.len().div_ceil(8).max(1));
            let writers: Vec<_> = shares.map(|share| scope.spawn(move || write(share))).collect();
            writers.into_iter().try_for_each(|writer| writer.join().expect("a writer does not panic"))
        })
    }

    pub fn must_get(&self, key: &str) -> Result<Option<Found>> {
        eventually(DEADLINE, || self.get(key).with_context(|| format!("{key:?} can't be read")))
    }

    pub fn must_s3_get(&self, key: &str) -> Result<Option<Found>> {
        eventually(DEADLINE, || self.s3_get(key).with_context(|| format!("{key:?} can't be read through S3")))
    }

    /// Puts every byte under `prefix` in the record, and gives the keys.
    pub fn must_scan(&self, prefix: &str) -> Result<Vec<String>> {
        let scan = || self.scan(&ScanPlan::whole(prefix)).with_context(|| format!("{prefix:?} can't be scanned"));
        Ok(names(&eventually(DEADLINE, scan)?))
    }

    /// Reads all that [`crate::load::Crowd::mixed`] left under `prefix`, through each node.
    pub fn read_back(&self, prefix: &str) -> Result<()> {
        for (node, family) in (0..self.nodes()).flat_map(|node| [(node, "http"), (node, BOTH)]) {
            self.at(node).must_scan(&format!("{prefix}{family}/"))?;
        }
        for (turn, key) in self.s3_keys(prefix)?.iter().enumerate() {
            self.at(turn).must_s3_get(key)?;
        }
        Ok(())
    }

    /// Deletes all that [`crate::load::Crowd::mixed`] left under `prefix`.
    pub fn clear(&self, prefix: &str) -> Result<()> {
        let (http, both) = (format!("{prefix}http/"), format!("{prefix}{BOTH}/"));
        let keys = [self.must_scan(&http)?, self.must_scan(&both)?, self.s3_keys(prefix)?].concat();
        self.must_write_all(&keys.iter().map(|key| Change::delete(key)).collect::<Vec<_>>())
    }

    fn s3_keys(&self, prefix: &str) -> Result<Vec<String>> {
        if self.endpoint().s3.is_none() {
            return Ok(Vec::new());
        }
        let list = || self.s3_list(&format!("{prefix}s3/"), false, 1000).context("the objects can't be listed");
        Ok(names(&eventually(DEADLINE, list)?))
    }

    pub fn must_make_bucket(&self) -> Result<()> {
        let wanted = self.endpoint().s3.is_some();
        eventually(DEADLINE, || (!wanted || self.s3_make_bucket()).then_some(()).context("the bucket can't be made"))
    }

    /// Runs `oncekv verify` once.
    pub fn verify(&self, binary: &Path) -> Result<String> {
        let output = self.command(binary, &["verify"]).output()?;
        let told = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).trim().to_string();
        // Damage is repaired and may be asked about again. Replicas that differ are never acceptable.
        if told.contains("DISAGREE") {
            self.record.wrong(format_args!("verify said: {told}"));
        }
        ensure!(output.status.success(), "verify failed: {told}");
        Ok(told)
    }

    /// An `oncekv` command for this client's node.
    pub fn command(&self, binary: &Path, arguments: &[&str]) -> Command {
        let mut command = Command::new(binary);
        self.access.grant(&mut command);
        command.args(arguments).args(["--endpoint", &self.endpoint().http]);
        command
    }
}

fn names(entries: &[Entry]) -> Vec<String> {
    entries.iter().map(|entry| entry.name().into()).collect()
}
