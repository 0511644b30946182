//! A mirror in three processes that die and freeze, between two secure clusters that are both under faults.
//!
//! Each key has one writer, which notes its states in order. What readers see at the target must follow that order.
//!
//! A second mirror copies a *ledger*, whose keys all get one number in each batch. It is killed now and then, and its target is
//! promoted. That must then have one number too.

use super::large::large_put;
use crate::{
    Bench, DEADLINE,
    client::{Change, Client, ScanPlan},
    cluster::Shape,
    eventually,
    load::Crowd,
    output_of, text,
    trial::Trial,
};
use anyhow::{Context, Result, bail, ensure};
use oncekv_history::{Entry, Seen};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use rustix::process::{Pid, Signal, kill_process};
use std::{
    collections::BTreeMap,
    fs::File,
    process::{Child, Command, Stdio},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

const PREFIX: &str = "mirrored/";
const WRITERS: usize = 6;
const KEYS: usize = 300;
const LEDGER: &str = "ledger/";
/// So many keys, each with enough beside it to fill a range.
const ACCOUNTS: usize = 5;
/// The first keeps its versions for long enough that the sites can be compared. The next erases some all the time.
const RULES: [(&str, &str); 2] = [("1", r#"{"history":{}}"#), ("0", r#"{"history":{"for":"4s"}}"#)];

/// The states that each key has gone through. All begin absent.
#[derive(Default)]
struct States(Mutex<BTreeMap<String, Vec<Option<Seen>>>>);

impl States {
    fn note(&self, key: &str, state: Option<Seen>) {
        let mut all = self.0.lock();
        let states = all.entry(key.into()).or_insert_with(|| vec![None]);
        if states.last() != Some(&state) {
            states.push(state);
        }
    }

    fn note_scan(&self, client: &Client) -> Result<()> {
        let mut found = BTreeMap::from_iter((0..=KEYS).map(|number| (key(number), None)));
        for entry in client.scan(&ScanPlan::whole(PREFIX)).context("a scan failed")? {
            if let Entry::Item { key, seen } = entry {
                found.insert(key, Some(seen));
            }
        }
        // The target's own record has none of the writes.
        client.record.forget(PREFIX);
        found.into_iter().for_each(|(key, state)| self.note(&key, state));
        Ok(())
    }

    /// Gives how many changes were seen.
    fn check_against(&self, source: &Self) -> Result<usize> {
        let (seen, source) = (self.0.lock(), source.0.lock());
        for (key, seen) in seen.iter() {
            let written = source.get(key).map_or(&[None][..], Vec::as_slice);
            let mut rest = written.iter();
            if let Some(at) = seen.iter().position(|state| !rest.any(|written| written == state)) {
                bail!("at the target, {key} went from {:?} to {:?}, which is no later state", seen[at - 1], seen[at]);
            }
            ensure!(seen.last() == written.last(), "{key} ends as {:?}, not {:?}", seen.last(), written.last());
        }
        Ok(seen.values().map(|states| states.len() - 1).sum())
    }
}

fn key(number: usize) -> String {
    format!("{PREFIX}{number:03}")
}

fn write(client: &Client, change: &Change, written: &States) -> Result<()> {
    client.must_write(change)?;
    let found = client.must_get(&change.key)?;
    written.note(&change.key, found.map(|found| Seen::with_bytes(found.version, &found.bytes)));
    Ok(())
}

fn ledger_keys() -> [String; ACCOUNTS] {
    std::array::from_fn(|number| format!("{LEDGER}{number}"))
}

/// It needs no answer, since any number will do.
fn write_ledger(client: &Client, number: u64) -> Result<String> {
    let put = |key| format!("{}\n{number:09}\n", serde_json::json!({ "put": key, "size": 9 }));
    client.call_with("POST", "/v1/batch", &ledger_keys().map(put).concat())
}

/// Promotes the target, as if its source were lost, checks what it has, and makes it a copy again.
fn drill(command: &impl Fn() -> Command, target: &Client) -> Result<()> {
    let run = |options: &[&str]| eventually(DEADLINE, || output_of(command().args(options)));
    let promotion: serde_json::Value = serde_json::from_str(&run(&["--promote", "--yes", "--json"])?)?;
    ensure!(promotion["is_whole"] == true, "a promotion gave {promotion}");
    let number = |key: &String| eventually(DEADLINE, || target.at_next().call("GET", &format!("/v1/kv/{key}")));
    let numbers = ledger_keys().iter().map(number).collect::<Result<Vec<_>>>()?;
    ensure!(numbers.iter().all(|number| *number == numbers[0]), "a promoted target has half of a batch: {numbers:?}");
    run(&["--once", "--resume"]).map(drop)
}

/// The records of the versions that no rule erases.
fn lasting_versions(client: &Client) -> Result<Vec<String>> {
    let scan =
        eventually(DEADLINE, || client.call("GET", &format!("/v1/scan?versions=true&prefix={PREFIX}{}", RULES[0].0)))?;
    Ok(scan.lines().filter(|line| line.starts_with("{\"key\"")).map(String::from).collect())
}

/// It is killed when dropped.
struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        let _it_may_have_ended = (self.0.kill(), self.0.wait());
    }
}

fn command(source: &Trial, target: &Trial, prefix: &'static str) -> impl Fn() -> Command + Clone + use<> {
    let urls = |site: &Trial| Vec::from_iter(site.cluster.endpoints().into_iter().map(|it| it.http)).join(",");
    let (from, to, secrets) = (urls(source), urls(target), target.cluster.folder().join("secrets/127.0.0.1"));
    let (client, binary) = (source.client.clone(), source.binary.clone());
    move || {
        let mut command = client.command(&binary, &["mirror", prefix, "--endpoint", &from, "--to", &to]);
        command.arg("--to-ca").arg(secrets.join("ca.crt")).arg("--to-token-file").arg(secrets.join("admin.key"));
        command
    }
}

pub fn mirror(bench: &Bench, time: Duration) -> Result<()> {
    let (shape, other) = (Shape::sized(3, 1024, "1MiB"), Bench { seed: !bench.seed, ..bench.clone() });
    bench.trial(shape.clone(), |source| {
        other.trial(shape, |target| {
            let result = mirror_under_faults(source, target, time);
            target.client.record.forget(PREFIX);
            result
        })
    })
}

fn mirror_under_faults(source: &mut Trial, target: &mut Trial, time: Duration) -> Result<()> {
    let [command, of_drills] = [PREFIX, LEDGER].map(|prefix| command(source, target, prefix));
    let (written, seen) = (Arc::<States>::default(), Arc::<States>::default());
    for (prefix, rule) in RULES {
        source.until(|client| client.call_with("PUT", &format!("/v1/rules/{PREFIX}{prefix}"), rule))?;
    }
    source.until(|client| write_ledger(client, 0))?;
    for key in ledger_keys() {
        source.client.must_write(&Change::put(&format!("{key}/filling"), 900_000))?;
    }
    eventually(DEADLINE, || output_of(of_drills().arg("--once")))?;
    let (mut crowd, mut keeper, mut number) = (Crowd::default(), source.client.sibling(WRITERS), 0);
    crowd.add(move || {
        (keeper, number) = (keeper.at_next(), number + 1);
        let _it_may_be_down = write_ledger(&keeper, number);
        thread::sleep(Duration::from_millis(30));
    });
    let (client, drills) = (target.client.clone(), Arc::<AtomicUsize>::default());
    let (mut rng, counted) = (SmallRng::seed_from_u64(source.rng.random()), drills.clone());
    crowd.add(move || {
        let running = of_drills().stdout(Stdio::null()).stderr(Stdio::null()).spawn().map(Process);
        thread::sleep(Duration::from_millis(rng.random_range(300..3000)));
        drop(running.expect("the nodes have started"));
        drill(&of_drills, &client).unwrap_or_else(|error| client.record.wrong(format_args!("{error:#}")));
        counted.fetch_add(1, Relaxed);
    });
    for id in 0..WRITERS {
        let (client, mut rng) = (source.client.sibling(id), SmallRng::seed_from_u64(source.rng.random()));
        let written = written.clone();
        crowd.add(move || {
            // Low numbers are busier.
            let key = key((rng.random::<f64>().powi(2) * (KEYS / WRITERS) as f64) as usize * WRITERS + id);
            let exists = written.0.lock().get(&key).is_some_and(|states| states.last() != Some(&None));
            let change = match rng.random_range(0..10) {
                0..2 => Change::delete(&key),
                2..5 => Change::put(&key, rng.random_range(8..90_000)),
                5..7 if exists => Change::append(&key, &rng.random::<[u8; 16]>()),
                _ => Change::put_value(&key, text::draft(&key, &mut rng)),
            };
            write(&client, &change, &written).unwrap_or_else(|error| client.record.wrong(format_args!("{error:#}")));
            thread::sleep(Duration::from_millis(10));
        });
    }
    let (mut reader, noted) = (target.client.clone(), seen.clone());
    crowd.add(move || {
        reader = reader.at_next();
        let _it_may_be_down = noted.note_scan(&reader);
        thread::sleep(Duration::from_millis(100));
    });
    for number in 0..3 {
        let log = File::create(source.cluster.folder().join(format!("mirror{number}.log")))?;
        let (command, mut rng) = (command.clone(), SmallRng::seed_from_u64(source.rng.random()));
        let (record, mut running) = (source.client.record.clone(), None::<Process>);
        crowd.add(move || {
            let log = || log.try_clone().expect("it is open");
            let start = || Process(command().stdout(log()).stderr(log()).spawn().expect("the nodes have started"));
            let Process(child) = running.get_or_insert_with(start);
            for (signal, most_ms) in [(Signal::CONT, 6000), (Signal::STOP, 7000), (Signal::CONT, 1000)] {
                kill_process(Pid::from_child(child), signal).expect("it has not been waited for");
                thread::sleep(Duration::from_millis(rng.random_range(0..most_ms)));
            }
            // It refuses to start while a site is down.
            let exit = child.try_wait().expect("it is our child");
            exit.iter()
                .filter(|exit| exit.code() != Some(1))
                .for_each(|exit| record.wrong(format_args!("a mirror ended with {exit}")));
            running.take_if(|_| exit.is_some() || rng.random_bool(0.3));
        });
    }
    write(&source.client, &large_put(&key(KEYS), &mut source.rng), &written)?;
    thread::scope(|scope| {
        let striking = scope.spawn(|| target.strike_for(time));
        source.strike_for(time).and(striking.join().expect("a nemesis does not panic"))
    })?;
    drop(crowd);
    let report = output_of(command().arg("--once"))?;
    eventually(DEADLINE, || seen.note_scan(&target.client))?;
    let changes = seen.check_against(&written)?;
    let [kept, copied] = [&source.client, &target.client].map(lasting_versions);
    let (kept, copied, drills) = (kept?, copied?, drills.load(Relaxed));
    ensure!(kept == copied, "the target has other versions than its source: {} for {}", copied.len(), kept.len());
    let report = report.lines().last().unwrap_or_default();
    source.say(format_args!(
        "{changes} changes and {} versions were seen at the target, in {drills} drills. {report}",
        kept.len()
    ));
    Ok(())
}
