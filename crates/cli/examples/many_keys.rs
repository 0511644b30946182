//! Loads one node with very many small keys, and then gets and overwrites them at random.
//!
//! ```sh
//! many_keys load CONFIG KEYS     # runs the node in this process, which is quicker than HTTP
//! many_keys churn URL KEYS       # against `oncekv serve`; `--help` has the options
//! ```
//!
//! A value follows from its key and from how often that was overwritten, so every get is checked. Those counts are kept
//! in a file from one `churn` to the next.

use anyhow::{Result, ensure};
use clap::{Args, Parser};
use futures_util::future::try_join_all;
use oncekv_client::Client;
use oncekv_host::Config;
use oncekv_service::{Request, Service};
use oncekv_types::{Attributes, Change, Condition, Error, Key, Space, Value, Write};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::{
    collections::{BTreeMap, HashSet},
    fs,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
    time::Duration,
};
use tokio::time::{Instant, sleep, sleep_until};

#[path = "../src/allocator.rs"]
mod allocator;

const LOADERS: u64 = 2048;
const LOADED_BYTES: usize = 32;

#[derive(Parser)]
enum Mode {
    Load { config: PathBuf, keys: u64 },
    Churn(Churn),
}

#[derive(Args)]
struct Churn {
    url: String,
    keys: u64,
    /// The file that counts each key's overwrites
    #[arg(long, default_value = "overwrites")]
    counts: PathBuf,
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    #[arg(long, default_value_t = 256)]
    workers: u32,
    /// Open loop: operations a second, each timed from when it was due
    #[arg(long)]
    rate: Option<f64>,
    /// The share of operations that are gets
    #[arg(long, default_value_t = 0.5)]
    gets: f64,
    /// The size of an overwrite
    #[arg(long, default_value_t = LOADED_BYTES)]
    size: usize,
    /// Also gets the first key every millisecond, to see whether other keys' reads delay it
    #[arg(long)]
    hot: bool,
    /// Also prints the slowest request of each tenth of a second, in ms
    #[arg(long)]
    timeline: bool,
}

/// A hundred documents to a folder, and folders in no order.
fn key(number: u64) -> String {
    let folder = (number / 100).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 16;
    format!("{folder:012x}/{:02}", number % 100)
}

fn value(number: u64, overwrites: u8, size: usize) -> Vec<u8> {
    let mut value = vec![0; size];
    SmallRng::seed_from_u64(number << 8 | u64::from(overwrites)).fill_bytes(&mut value);
    value
}

async fn store(node: &dyn Service, number: u64) -> Result<()> {
    let value = Value::new(value(number, 0, LOADED_BYTES).into());
    let change = Change::Put { value, attributes: Attributes::new(), modified_unix_ms: None, guard: None };
    let key = Key::new(Space::User, &key(number));
    let write = Write {
        key,
        change,
        condition: Condition::default(),
        idempotency_key: None,
        permit: None,
        options: None,
        brief: None,
        keep: None,
    };
    while let Err(error) = node.call(Request::Write(write.clone())).await {
        ensure!(!matches!(error, Error::NoSpace), "the disk is full");
        sleep(Duration::from_millis(10)).await;
    }
    Ok(())
}

async fn load(config: &Path, keys: u64) -> Result<()> {
    let host = oncekv_host::start(&Config::load(config)?).await?;
    let began = Instant::now();
    let loaders = (0..LOADERS).map(|first| {
        let node = host.service();
        tokio::spawn(async move {
            for number in (first..keys).step_by(LOADERS as usize) {
                store(&*node, number).await?;
                if (number + 1) % 1_000_000 == 0 {
                    println!("{} keys after {:.0?}", number + 1, began.elapsed());
                }
            }
            Ok(())
        })
    });
    tokio::select! {
        error = host.failed() => Err(error),
        ended = try_join_all(loaders) => ended?.into_iter().collect(),
    }
}

#[derive(Default)]
struct Ledger {
    overwrites: Vec<u8>,
    /// A key has one request at a time, so each get has just one right answer.
    busy: HashSet<u64>,
    puts: Vec<Duration>,
    gets: Vec<Duration>,
    hot_gets: Vec<Duration>,
    /// From when each request was sent. A loop that has fallen behind sends long after the request was due.
    answers: Vec<Duration>,
    /// By the tenth of a second in which it was due.
    slowest: BTreeMap<u128, Duration>,
}

struct Run {
    options: Churn,
    client: Client,
    ledger: Mutex<Ledger>,
    began: Instant,
}

impl Run {
    fn ledger(&self) -> std::sync::MutexGuard<'_, Ledger> {
        self.ledger.lock().expect("no worker panics")
    }

    fn is_over(&self, at: Instant) -> bool {
        at >= self.began + Duration::from_secs(self.options.seconds)
    }

    async fn check(&self, number: u64) -> Result<()> {
        let overwrites = self.ledger().overwrites[number as usize];
        let found = self.client.get(&key(number)).await?.map(|object| object.value).unwrap_or_default();
        ensure!(found == value(number, overwrites, found.len().max(LOADED_BYTES)), "{} is wrong", key(number));
        Ok(())
    }

    async fn overwrite(&self, number: u64) -> Result<()> {
        let overwrites = self.ledger().overwrites[number as usize].wrapping_add(1);
        self.client.put(&key(number), value(number, overwrites, self.options.size)).await?;
        self.ledger().overwrites[number as usize] = overwrites;
        Ok(())
    }

    async fn work(self: Arc<Self>, worker: u32) -> Result<()> {
        for turn in (worker..).step_by(self.options.workers as usize) {
            let paced = |rate| self.began + Duration::from_secs_f64(f64::from(turn) / rate);
            let due = self.options.rate.map_or_else(Instant::now, paced);
            if self.is_over(due) {
                break;
            }
            if due > Instant::now() {
                sleep_until(due).await;
            }
            let mut numbers = std::iter::repeat_with(|| rand::random_range(1..self.options.keys));
            let number = numbers.find(|&number| self.ledger().busy.insert(number)).expect("it never ends");
            let sent = Instant::now();
            if rand::random_bool(self.options.gets) {
                self.check(number).await?;
                self.ledger().gets.push(due.elapsed());
            } else {
                self.overwrite(number).await?;
                self.ledger().puts.push(due.elapsed());
            }
            let mut ledger = self.ledger();
            ledger.answers.push(sent.elapsed());
            ledger.busy.remove(&number);
            let slowest = ledger.slowest.entry((due - self.began).as_millis() / 100).or_default();
            *slowest = due.elapsed().max(*slowest);
        }
        Ok(())
    }

    async fn watch_hot_key(&self) -> Result<()> {
        while self.options.hot && !self.is_over(Instant::now()) {
            let began = Instant::now();
            self.check(0).await?;
            self.ledger().hot_gets.push(began.elapsed());
            sleep(Duration::from_millis(1)).await;
        }
        Ok(())
    }
}

async fn churn(options: Churn) -> Result<()> {
    let overwrites = if options.counts.exists() { fs::read(&options.counts)? } else { vec![0; options.keys as usize] };
    let client = Client::builder(&options.url).timeout(Duration::from_secs(60)).build()?;
    let ledger = Mutex::new(Ledger { overwrites, ..Ledger::default() });
    let run = Arc::new(Run { options, client, ledger, began: Instant::now() });
    let workers = (0..run.options.workers).map(|worker| tokio::spawn(run.clone().work(worker)));
    let (ended, watched) = tokio::join!(try_join_all(workers), run.watch_hot_key());
    let seconds = run.began.elapsed().as_secs_f64();
    let Ledger { overwrites, puts, gets, hot_gets, answers, slowest, .. } = std::mem::take(&mut *run.ledger());
    fs::write(&run.options.counts, overwrites)?;
    for (kind, mut times) in [("puts", puts), ("gets", gets), ("hot gets", hot_gets), ("answers", answers)] {
        times.sort();
        if let (count, Some(slowest)) = (times.len(), times.last()) {
            let (rate, p50, p99) = (count as f64 / seconds, times[count / 2], times[count * 99 / 100]);
            println!("{count} {kind}, {rate:.0}/s, p50 {p50:.1?}, p99 {p99:.1?}, slowest {slowest:.1?}");
        }
    }
    if run.options.timeline {
        println!("{:?}", Vec::from_iter(slowest.values().map(Duration::as_millis)));
    }
    ended?.into_iter().chain([watched]).collect()
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    oncekv_host::grow_handle_table();
    match Mode::parse() {
        Mode::Load { config, keys } => load(&config, keys).await,
        Mode::Churn(options) => churn(options).await,
    }
}
