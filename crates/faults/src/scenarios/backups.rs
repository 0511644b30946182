//! Backups that are taken and restored under faults. What each restores goes into the record as a read, made while the
//! backup ran, so it is held to the same promises as any other.

use super::large::large_put;
use crate::{
    Bench, DEADLINE,
    client::{Change, Client, ScanPlan},
    cluster::Shape,
    eventually,
    load::Crowd,
    output_of, text,
};
use anyhow::{Context, Result, ensure};
use oncekv_history::{Action, Entry, Scan, Span};
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use std::{
    path::{Path, PathBuf},
    process::Command,
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    thread,
    time::Duration,
};

/// A restore among other keys may make new versions, and in this folder the record names a value by its bytes.
const PREFIX: &str = "faults/both/";
/// Every other backup goes there, over what the last one has left.
const STANDBY: &str = "standby/";
const KEYS: usize = 200;
const LONGEST_CHAIN: usize = 4;

fn key(number: usize) -> String {
    format!("{PREFIX}{number:03}")
}

pub fn backups(bench: &Bench, time: Duration) -> Result<()> {
    bench.trial(Shape::sized(4, 1024, "2MiB"), |trial| {
        trial.client.must_write(&large_put(&key(KEYS), &mut trial.rng))?;
        let mut crowd = Crowd::default();
        for id in 0..4 {
            let (client, mut rng) = (trial.client.sibling(id), SmallRng::seed_from_u64(trial.rng.random()));
            crowd.add(move || {
                let key = key(rng.random_range(0..KEYS));
                client.write(&match rng.random_range(0..10) {
                    0 => Change::delete(&key),
                    1..4 => Change::put(&key, rng.random_range(8..60_000)),
                    _ => Change::put_value(&key, text::draft(&key, &mut rng)),
                });
                thread::sleep(Duration::from_millis(20));
            });
        }
        let (folder, done, kept) = (trial.cluster.folder().into(), AtomicBool::new(false), AtomicUsize::new(0));
        let mut keeper = Keeper { client: trial.client.clone(), binary: &bench.binary, folder, chain: Vec::new() };
        let are_too_few = || kept.load(Relaxed) <= LONGEST_CHAIN;
        thread::scope(|scope| {
            let keeping = scope.spawn(|| {
                for turn in (0..).take_while(|_| !done.load(Relaxed)) {
                    kept.fetch_add(keeper.take_turn(turn)?.into(), Relaxed);
                }
                Ok(())
            });
            // How many fit in the time depends on the machine, so the faults go on until there are enough.
            let is_owed = |elapsed| are_too_few() && !keeping.is_finished() && elapsed < time + DEADLINE;
            let struck = trial.strike_while(|elapsed| elapsed < time || is_owed(elapsed));
            done.store(true, Relaxed);
            struck.and(keeping.join().expect("the keeper does not panic"))
        })?;
        drop(crowd);
        trial.say(format_args!("{} backups were restored", kept.load(Relaxed)));
        ensure!(!are_too_few(), "that is too few to prove anything");
        Ok(())
    })
}

struct Keeper<'a> {
    client: Client,
    binary: &'a Path,
    folder: PathBuf,
    chain: Vec<String>,
}

impl Keeper<'_> {
    /// Says whether the backup succeeded. If it did, it must pass its check and restore.
    fn take_turn(&mut self, turn: usize) -> Result<bool> {
        if self.chain.len() == LONGEST_CHAIN {
            self.chain.clear();
        }
        let (client, in_parts) = (self.client.at(turn), turn % 3 == 2);
        let path = format!("{}/backup{turn}{}", self.folder.display(), if in_parts { "/" } else { ".tar" });
        let mut backup = client.command(self.binary, &["backup", PREFIX, &path]);
        backup.args(self.chain.last().iter().flat_map(|last| ["--since", last]));
        let began_us = client.record.now_us();
        if let Err(error) = output_of(&mut backup) {
            client.record.say(format_args!("backup {turn} failed: {error:#}"));
            let check = output_of(Command::new(self.binary).arg("check-backup").args(&self.chain).arg(&path));
            ensure!(check.is_err(), "{path} passes its check, although it failed");
            return Ok(false);
        }
        let during = began_us..client.record.now_us();
        self.chain.push(path);
        output_of(Command::new(self.binary).arg("check-backup").args(&self.chain))?;
        let into = if turn % 2 == 1 { STANDBY.into() } else { format!("restored/{turn}/") };
        let entries = self.restore(&client, &into)?;
        client.record.say(format_args!("backup {turn}, link {}, restored {} keys", self.chain.len(), entries.len()));
        client.add(
            &during,
            Action::Scan(Scan { span: Span::Prefix(PREFIX.into()), delimiter: None, entries, complete: true }),
        );
        Ok(true)
    }

    /// Gives what the chain holds, under the names that it was saved from.
    fn restore(&self, client: &Client, into: &str) -> Result<Vec<Entry>> {
        let mut restore = client.command(self.binary, &["restore", "--prefix", PREFIX, "--into", into]);
        restore.args(&self.chain).args(["--standby", "--overwrite"].iter().filter(|_| into == STANDBY));
        eventually(DEADLINE, || output_of(&mut restore))?;
        let mut entries = eventually(DEADLINE, || client.scan(&ScanPlan::whole(into)).context("a scan failed"))?;
        // This also checks that the content type came back.
        entries.iter().step_by(20).try_for_each(|entry| client.must_get(entry.name()).map(drop))?;
        let unwanted = entries.iter().filter(|_| into != STANDBY);
        client.must_write_all(&Vec::from_iter(unwanted.map(|entry| Change::delete(entry.name()))))?;
        client.record.forget(into);
        for entry in &mut entries {
            if let Entry::Item { key, .. } = entry {
                *key = key.replacen(into, PREFIX, 1);
            }
        }
        Ok(entries)
    }
}
