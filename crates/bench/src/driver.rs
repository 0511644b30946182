//! Sends a phase's operations as they arrive, has each answer judged, and reports as it goes.

use super::{
    arrivals::Arrivals,
    check::{Checker, LOADED, Read, Seen, WriteId},
    probe::Probe,
    report::{Cost, Tally, round},
    s3::Bucket,
    saves::{LastSave, Saves},
    trace::Trace,
    workload::{Kind, Op, Workload},
};
use anyhow::{Result, ensure};
use bytes::Bytes;
use oncekv_client::{Client, Edits, Entry, Error, Write};
use oncekv_command::{connect::Cluster, output::warn};
use oncekv_types::REPLICAS;
use std::{
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{
    sync::Semaphore,
    time::{Instant, interval_at, sleep, sleep_until, timeout_at},
};

/// In an open loop, further operations wait in the driver, which counts as latency. Each holds its value in memory.
pub const MOST_AT_ONCE: u32 = 4000;
const WRITE_ATTEMPTS: usize = 5;
const COMPLAINTS_SHOWN: u64 = 10;
const SECOND: Duration = Duration::from_secs(1);

/// How operations are sent.
pub struct Manner {
    pub exactly_once: bool,
    pub edits: bool,
    /// These three are for all but the load.
    pub bucket: Option<Bucket>,
    pub client: Client,
    pub deadline: Option<Duration>,
    /// `None` for the first.
    pub tenant: Option<usize>,
}

enum Fault {
    Error(Error),
    Wrong(String),
    /// Its caller has given up.
    Missed,
}

impl From<Error> for Fault {
    fn from(error: Error) -> Self {
        Self::Error(error)
    }
}

struct State {
    checker: Checker,
    phase: Tally,
    second: Tally,
    trace: Option<Trace>,
}

pub struct Driver {
    cluster: Cluster,
    pub workload: &'static Workload,
    probe: Probe,
    pub manner: Manner,
    is_stopped: AtomicBool,
    saves: Saves,
    slots: Arc<Semaphore>,
    state: Mutex<State>,
}

impl Driver {
    pub fn new(
        cluster: Cluster,
        workload: &'static Workload,
        probe: Probe,
        trace: Option<Trace>,
        manner: Manner,
    ) -> Self {
        let state = Mutex::new(State { checker: Checker::default(), phase: Tally::new(), second: Tally::new(), trace });
        Self {
            cluster,
            workload,
            probe,
            manner,
            is_stopped: AtomicBool::new(false),
            saves: Saves::default(),
            slots: Arc::new(Semaphore::new(MOST_AT_ONCE as usize)),
            state,
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics under this lock")
    }

    pub fn saw_wrong_answer(&self) -> bool {
        self.state().phase.wrong > 0
    }

    pub fn stop(&self) {
        self.is_stopped.store(true, Relaxed);
    }

    pub async fn finish_running(&self) {
        drop(self.slots.acquire_many(MOST_AT_ONCE).await);
    }

    /// Fails if any operation did.
    pub async fn phase(
        self: &Arc<Self>,
        name: &'static str,
        ops: impl Iterator<Item = Op> + Send + 'static,
        arrivals: Arrivals,
        limit: Duration,
    ) -> Result<()> {
        self.probe.sync()?;
        let (logged_before, written_before, cpu_before) =
            (self.logged().await, self.probe.written_bytes(), self.probe.cpu_seconds());
        let client = if name == "load" { &self.cluster.client } else { &self.manner.client };
        let sent_before = client.sent_bytes();
        self.state().phase = Tally::new();
        self.state().second = Tally::new();
        tokio::select! {
            () = self.send_all(ops, arrivals, limit) => {}
            failed = self.report_seconds(name) => failed?,
        }
        let mut figures = self.state().phase.figures(name, self.manner.tenant);
        self.state().trace.as_mut().map_or(Ok(()), Trace::flush)?;
        let cpu_seconds = self.probe.cpu_seconds().zip(cpu_before).map(|(after, before)| after - before);
        let sent_bytes = (name == "load" || self.manner.bucket.is_none()).then(|| client.sent_bytes() - sent_before);
        let logged = self.logged().await;
        self.probe.sync()?;
        let written_bytes = self.probe.written_bytes().zip(written_before).map(|(after, before)| after - before);

        let tally = &self.state().phase;
        let copies = logged.map_or(REPLICAS, |(_, copies)| copies) as u64;
        let replicated_bytes = (tally.put_bytes * copies) as f64;
        let per_byte = |amount: f64| (replicated_bytes > 0.0).then(|| round(amount / replicated_bytes));
        let logged_bytes = logged.zip(logged_before).and_then(|((after, _), (before, _))| after.checked_sub(before));
        figures.cost = Cost {
            sent_bytes,
            sent_bytes_per_put: sent_bytes.and_then(|bytes| bytes.checked_div(tally.puts())),
            written_bytes,
            written_per_acked_byte: written_bytes.and_then(|bytes| per_byte(bytes as f64)),
            logged_per_acked_byte: logged_bytes.and_then(|bytes| per_byte(bytes as f64)),
            written_bytes_per_put: written_bytes
                .or(logged_bytes)
                .and_then(|bytes| bytes.checked_div(tally.puts() * copies)),
            cpu_s_per_acked_gb: cpu_seconds.and_then(|seconds| per_byte(seconds * 1e9)),
            peak_memory_bytes: self.probe.peak_memory_bytes(),
        };
        self.cluster.report(&figures, &figures)?;
        ensure!(tally.wrong == 0, "the store gave wrong answers");
        ensure!(tally.errors == 0, "some operations failed");
        Ok(())
    }

    /// Until cleanup has rewritten nothing on any node for `quiet`.
    pub async fn until_settled(&self, quiet: Duration) -> Result<()> {
        let (mut rewritten_bytes, mut since) = (0, Instant::now());
        while since.elapsed() < quiet {
            sleep(SECOND).await;
            let nodes = self.cluster.client.status().await?.nodes;
            let latest: u64 = nodes.iter().map(|node| node.metrics.disk.rewritten_bytes_total).sum();
            if std::mem::replace(&mut rewritten_bytes, latest) != latest {
                since = Instant::now();
            }
        }
        Ok(())
    }

    /// The bytes that the nodes say they have written, and how many copies they keep.
    async fn logged(&self) -> Option<(u64, usize)> {
        let nodes = self.cluster.client.status().await.ok().filter(|status| status.complete)?.nodes;
        Some((nodes.iter().map(|node| node.metrics.disk.written_bytes_total).sum(), nodes.len().min(REPLICAS)))
    }

    async fn report_seconds(&self, name: &'static str) -> Result<()> {
        let (mut ticks, mut written) = (interval_at(Instant::now() + SECOND, SECOND), self.probe.written_bytes());
        for second in 1.. {
            ticks.tick().await;
            self.state().trace.as_mut().map_or(Ok(()), Trace::flush)?;
            let mut figures =
                std::mem::replace(&mut self.state().second, Tally::new()).figures(name, self.manner.tenant);
            let before = std::mem::replace(&mut written, self.probe.written_bytes());
            (figures.second, figures.cost.written_bytes) =
                (Some(second), written.zip(before).map(|(now, before)| now - before));
            self.cluster.report(&figures, &figures)?;
        }
        Ok(())
    }

    async fn send_all(
        self: &Arc<Self>,
        ops: impl Iterator<Item = Op> + Send + 'static,
        arrivals: Arrivals,
        limit: Duration,
    ) {
        let (driver, began) = (self.clone(), Instant::now());
        // The steady phase can't be judged over a load with holes.
        let ops = ops.take_while(move |op| {
            began.elapsed() < limit
                && !driver.is_stopped.load(Relaxed)
                && !(op.loads && driver.state().phase.errors > 0)
        });
        match arrivals {
            Arrivals::Closed { workers } => self.start_workers(ops, workers).await,
            Arrivals::Open { per_second, bursts } => {
                self.send_when_due(ops, bursts.times(per_second).map(|time| began + time)).await;
            }
        }
        self.finish_running().await;
    }

    async fn start_workers(self: &Arc<Self>, ops: impl Iterator<Item = Op> + Send + 'static, workers: u32) {
        let ops = Arc::new(Mutex::new(ops));
        for _ in 0..workers {
            let (driver, ops, slot) = (self.clone(), ops.clone(), self.slots.clone().acquire_owned().await);
            let next = move || ops.lock().expect("nothing panics under this lock").next();
            tokio::spawn(async move {
                while let Some(op) = next() {
                    driver.run(op, Instant::now()).await;
                }
                drop(slot);
            });
        }
    }

    async fn send_when_due(self: &Arc<Self>, mut ops: impl Iterator<Item = Op>, times: impl Iterator<Item = Instant>) {
        for due in times {
            if due > Instant::now() {
                sleep_until(due).await;
            }
            let (driver, slot) = (self.clone(), self.slots.clone().acquire_owned().await);
            let Some(op) = ops.next() else { return };
            tokio::spawn(async move {
                // Boxed, or spawning would copy all its state several times.
                Box::pin(driver.run(op, due)).await;
                drop(slot);
            });
        }
    }

    async fn run(&self, op: Op, began: Instant) {
        let outcome = match self.manner.deadline.filter(|_| !op.loads) {
            Some(deadline) => Box::pin(self.perform_by(op, began + deadline)).await,
            None => self.perform(op).await,
        };
        self.record(op, began.elapsed(), outcome);
    }

    fn record(&self, op: Op, time: Duration, outcome: Result<u64, Fault>) {
        let State { phase, second, trace, .. } = &mut *self.state();
        if let (Some(trace), Ok(bytes)) = (trace, &outcome) {
            trace.add(op.kind, time, *bytes);
        }
        for tally in [&mut *phase, second] {
            match outcome {
                Ok(bytes) => tally.answered(op.kind, time, bytes),
                Err(Fault::Error(_)) => tally.errors += 1,
                Err(Fault::Wrong(_)) => tally.wrong += 1,
                Err(Fault::Missed) => tally.missed += 1,
            }
        }
        match outcome {
            Err(Fault::Error(error)) if phase.errors <= COMPLAINTS_SHOWN => {
                warn(format_args!("{:?}: {error}", op.kind))
            }
            Err(Fault::Wrong(what)) if phase.wrong <= COMPLAINTS_SHOWN => {
                warn(format_args!("WRONG {:?}: {what}", op.kind))
            }
            _ => {}
        }
    }

    fn note_repeat(&self) {
        let State { phase, second, .. } = &mut *self.state();
        phase.repeated += 1;
        second.repeated += 1;
    }

    /// A write that is given up stays in doubt.
    async fn perform_by(&self, op: Op, end: Instant) -> Result<u64, Fault> {
        match timeout_at(end, self.perform(op)).await {
            Ok(Err(Fault::Error(_))) if Instant::now() >= end => Err(Fault::Missed),
            outcome => outcome.unwrap_or(Err(Fault::Missed)),
        }
    }

    fn client(&self, op: Op) -> &Client {
        if op.loads { &self.cluster.client } else { &self.manner.client }
    }

    fn bucket(&self, op: Op) -> Option<&Bucket> {
        self.manner.bucket.as_ref().filter(|_| !op.loads)
    }

    /// Gives the bytes of the values put or read.
    async fn perform(&self, op: Op) -> Result<u64, Fault> {
        let (client, key) = (self.client(op), self.workload.key(op.document));
        match op.kind {
            Kind::Put | Kind::Delete => {
                let mut last = if self.manner.edits { Some(self.saves.turn(op.document).await) } else { None };
                let deletes = op.kind == Kind::Delete;
                let id = if op.loads { LOADED } else { self.state().checker.begin_write(op.document, deletes) };
                let in_doubt = if deletes {
                    self.write(|| client.delete(&key)).await?.1
                } else {
                    let (version, in_doubt) =
                        self.put(&key, op, id, last.as_mut().and_then(|last| last.take())).await?;
                    // An attempt in doubt may yet give the key another version.
                    if let Some(last) = last.as_mut().filter(|_| !in_doubt) {
                        **last = Some(LastSave { op, write: id, version });
                    }
                    in_doubt
                };
                let checker = &mut self.state().checker;
                checker.acknowledge(op.document, id, in_doubt);
                if self.workload.appends(op) {
                    checker.note_append(op.document, id);
                }
                Ok(op.content.size as u64)
            }
            Kind::Get => {
                let read = self.state().checker.begin_read(op.document);
                let value = match self.bucket(op) {
                    Some(bucket) => Box::pin(bucket.get(&key)).await?,
                    None => client.get(&key).await?.map(|object| object.value),
                };
                self.judge(&read, value.map(Some))
            }
            Kind::List | Kind::Scan => self.read_folder(op).await,
        }
    }

    async fn put(&self, key: &str, op: Op, id: WriteId, last: Option<LastSave>) -> Result<(String, bool), Error> {
        let (client, value) = (self.client(op), Bytes::from(self.workload.value(op, id)));
        if let Some(bucket) = self.bucket(op) {
            // Only edits need the version.
            return Box::pin(bucket.put(key, value)).await.map(|()| (String::new(), false));
        }
        if self.workload.appends(op) {
            return self.write(|| client.append(key, &value).at_most_once()).await;
        }
        if let Some(last) = last {
            let edits = Edits::between(&self.workload.value(last.op, last.write), &value);
            if edits.size_bytes() <= value.len() / 2 {
                let patch = client.patch(key, &last.version, edits);
                match if self.manner.exactly_once { patch } else { patch.at_most_once() }.await {
                    // It can't land after the put below.
                    Err(Error::OutcomeUnknown(_)) => self.note_repeat(),
                    // An earlier put that was in doubt has landed.
                    Err(Error::ConditionFailed { .. }) if self.state().checker.has_doubts(op.document, id) => {}
                    answer => return Ok((answer?, false)),
                }
            }
        }
        self.write(|| client.put(key, value.clone())).await
    }

    /// Also gives whether an attempt before the one that succeeded may land too.
    async fn write<T: 'static>(&self, write: impl Fn() -> Write<T>) -> Result<(T, bool), Error> {
        if self.manner.exactly_once {
            return Ok((write().exactly_once().await?, false));
        }
        let mut attempts = 1;
        loop {
            match write().await {
                Err(Error::OutcomeUnknown(_)) if attempts < WRITE_ATTEMPTS => {
                    self.note_repeat();
                    attempts += 1;
                }
                answer => return Ok((answer?, attempts > 1)),
            }
        }
    }

    async fn read_folder(&self, op: Op) -> Result<u64, Fault> {
        let (prefix, documents) = self.workload.folder(op.document);
        let reads: Vec<Read> = documents.map(|document| self.state().checker.begin_read(document)).collect();
        let scan = self.client(op).scan(&prefix);
        let mut scanner = if op.kind == Kind::Scan { scan.values() } else { scan }.await?;
        let (mut next, mut bytes) = (scanner.next().await?, 0);
        for read in &reads {
            let key = self.workload.key(read.document);
            let Some(Entry::Key(_, value)) = next.take_if(|entry| matches!(entry, Entry::Key(it, _) if it.key == key))
            else {
                self.judge(read, None)?;
                continue;
            };
            bytes += self.judge(read, Some(value))?;
            next = scanner.next().await?;
        }
        next.map_or(Ok(bytes), |_| Err(Fault::Wrong(format!("{prefix} has a key too many, or out of order"))))
    }

    /// `found` is `None` for an absent key, and holds `None` for one that came without its value.
    fn judge(&self, read: &Read, found: Option<Option<Bytes>>) -> Result<u64, Fault> {
        let writes = found.iter().flatten().find_map(|value| self.workload.writes_of(read.document, value));
        let seen = match (&found, writes.as_deref()) {
            (None, _) => Seen::Absent,
            (Some(None), _) => Seen::Present,
            (_, Some(&[.., last])) => Seen::Value(last),
            _ => Seen::Damaged,
        };
        let wrong = |what: &str| Err(Fault::Wrong(format!("{} {what}", self.workload.key(read.document))));
        let checker = &self.state().checker;
        if !checker.allows(read, seen) {
            return wrong(&format!("was {seen:?}"));
        }
        match writes.and_then(|writes| checker.fault_in_appends(read, &writes, self.manner.exactly_once)) {
            Some(fault) => wrong(fault),
            None => Ok(found.flatten().map_or(0, |value| value.len() as u64)),
        }
    }
}
