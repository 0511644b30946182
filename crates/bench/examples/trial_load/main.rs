//! The load of `bench/trial.py`: an open loop on the Rust client, with arrivals at random. It checks every answer.
//!
//! It puts its keys, says `loaded`, and then takes a rate from each line of its input. At the input's end it reads all
//! keys back, and says `checked`. The trace has a line for each operation: its kind, when it was due, the seconds from
//! then, its outcome, and its key.

mod model;

use clap::{ArgAction, Parser, builder::BoolishValueParser};
use futures_util::{StreamExt, stream};
use model::{Model, mix, now, unit};
use oncekv_client::{Client, Entry, Error};
use std::{
    fs::File,
    io::{BufWriter, Write},
    path::PathBuf,
    sync::{Arc, Mutex, MutexGuard, mpsc},
    time::Duration,
};

const MOST_IN_FLIGHT: usize = 40_000;
/// A prime. Stepping by it spreads neighbouring numbers over all keys.
const STRIDE: u64 = 1_000_003;

#[derive(Parser)]
struct Options {
    #[arg(long, required = true, value_delimiter = ',')]
    endpoints: Vec<String>,
    #[arg(long)]
    trace: PathBuf,
    #[arg(long)]
    prefix: String,
    #[arg(long)]
    keys: u64,
    /// Keys in a folder.
    #[arg(long, default_value_t = 20)]
    folder: u64,
    /// The number of the first folder.
    #[arg(long, default_value_t = 0)]
    first: u64,
    /// Each put makes a new key, above all others.
    #[arg(long, default_value_t = false, action = ArgAction::Set, value_parser = BoolishValueParser::new())]
    ascending: bool,
    /// The mean bytes of a value. Values don't compress.
    #[arg(long, default_value_t = 40_000)]
    size: usize,
    /// In hundredths. Unless it is 0, sizes are log-normal, from 8 KB to 2 MB.
    #[arg(long, default_value_t = 100)]
    sigma: u32,
    /// In hundredths. With 0, all keys are equally busy.
    #[arg(long, default_value_t = 80)]
    zipf: u32,
    /// In percent. What is neither a put nor a list is a get.
    #[arg(long, default_value_t = 70)]
    put: u64,
    #[arg(long, default_value_t = 5)]
    list: u64,
    /// Each knows only what it has found out itself.
    #[arg(long, default_value_t = 4)]
    clients: usize,
    #[arg(long)]
    zone: Option<String>,
    /// No connection is shared.
    #[arg(long, default_value_t = false, action = ArgAction::Set, value_parser = BoolishValueParser::new())]
    plain: bool,
    /// How many of the first puts are under way at once.
    #[arg(long, default_value_t = 16)]
    workers: usize,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Load,
    Put,
    Get,
    List,
    Check,
}

struct Load {
    options: Options,
    clients: Vec<Client>,
    model: Model,
    trace: Mutex<BufWriter<File>>,
}

impl Load {
    fn new(options: Options) -> anyhow::Result<Self> {
        let client = |at: usize| {
            let mut urls = options.endpoints.iter().cycle().skip(at).take(options.endpoints.len());
            let first = Client::builder(urls.next().expect("one is required")).timeout(Duration::from_secs(10));
            let builder = urls.fold(first, |builder, url| builder.endpoint(url));
            let builder = if options.plain { builder.plain_http() } else { builder };
            options.zone.iter().fold(builder, |builder, zone| builder.zone(zone)).build()
        };
        let clients = (0..options.clients).map(client).collect::<Result<_, _>>()?;
        let model = Model::new(options.size, f64::from(options.sigma) / 100.0);
        Ok(Self { clients, model, trace: Mutex::new(BufWriter::new(File::create(&options.trace)?)), options })
    }

    fn folder(&self, key: u64) -> String {
        let Options { prefix, first, folder, ascending, .. } = &self.options;
        let number = first + key / folder;
        format!("{prefix}{:012x}/", if *ascending { number } else { mix(number) >> 16 })
    }

    fn name(&self, key: u64) -> String {
        format!("{}{key:09}", self.folder(key))
    }

    /// Returns whether the answer was right.
    async fn send(&self, client: &Client, kind: Kind, key: u64) -> Result<bool, Error> {
        let model = &self.model;
        match kind {
            Kind::Load | Kind::Put => {
                let (began, (write, value)) = (now(), model.begin_write(key));
                let result = client.put(&self.name(key), value).await;
                match &result {
                    Ok(_) => model.acknowledge(key, write, began),
                    Err(Error::OutcomeUnknown(_) | Error::Protocol(_)) => {}
                    Err(_) => model.refuse(key, write),
                }
                result.map(|_| true)
            }
            Kind::Get | Kind::Check => {
                let floor = model.floor(key);
                let found = client.get(&self.name(key)).await?;
                Ok(found.map_or(floor == 0.0, |found| model.allows(key, floor, &found.value)))
            }
            Kind::List => {
                let first = key - key % self.options.folder;
                let stored = Vec::from_iter((first..first + self.options.folder).filter(|&it| model.floor(it) > 0.0));
                let (mut scan, mut found) = (client.scan(&self.folder(key)).await?, Vec::new());
                while let Some(Entry::Key(record, _)) = scan.next().await? {
                    found.push(record.key);
                }
                let has_all = stored.into_iter().all(|it| found.binary_search(&self.name(it)).is_ok());
                Ok(found.is_sorted_by(|a, b| a < b) && has_all)
            }
        }
    }

    async fn run(self: Arc<Self>, kind: Kind, key: u64, due: f64, number: u64) {
        let client = &self.clients[number as usize % self.clients.len()];
        let mut result = self.send(client, kind, key).await;
        for _ in 0..3 {
            if result.is_err() && matches!(kind, Kind::Load | Kind::Check) {
                result = self.send(client, kind, key).await;
            }
        }
        let outcome = match result.inspect_err(|error| eprintln!("{:.2} {kind:?} {error}", now())) {
            Ok(true) => "ok".into(),
            Ok(false) => "WRONG".into(),
            Err(Error::OutcomeUnknown(_)) => "unknown".into(),
            Err(Error::Refused { status, .. }) => status.to_string(),
            Err(Error::Unavailable(_)) => "unavailable".into(),
            Err(_) => "broken".into(),
        };
        self.note(kind, key, due, &outcome);
    }

    fn trace(&self) -> MutexGuard<'_, BufWriter<File>> {
        self.trace.lock().expect("the trace is written")
    }

    fn note(&self, kind: Kind, key: u64, due: f64, outcome: &str) {
        let (kind, wait, key) = (format!("{kind:?}").to_lowercase(), now() - due, self.name(key));
        writeln!(self.trace(), "{kind} {due:.4} {wait:.5} {outcome} {key}").expect("the trace is written");
    }

    async fn run_on_each(self: &Arc<Self>, kind: Kind, keys: u64, workers: usize) -> anyhow::Result<()> {
        let run = |at| tokio::spawn(self.clone().run(kind, at * STRIDE % keys, now(), at));
        let mut runs = stream::iter(0..keys).map(run).buffer_unordered(workers);
        while let Some(ended) = runs.next().await {
            ended?;
        }
        Ok(self.trace().flush()?)
    }

    /// Blocks until the rates end, since a thread's sleep is finer than a task's. Returns how many keys there are then.
    fn follow(self: &Arc<Self>, rates: mpsc::Receiver<f64>) -> anyhow::Result<u64> {
        let Options { mut keys, zipf, put, list, ascending, .. } = self.options;
        let weight = |rank| (rank as f64).powf(-f64::from(zipf) / 100.0);
        let mut sum = 0.0;
        let ranks = Vec::from_iter((1..=keys).map(|rank| {
            sum += weight(rank);
            sum
        }));
        let (mut rate, mut due, mut flushed, mut number) = (0.0, now(), 0.0, 0);
        loop {
            match rates.recv_timeout(Duration::from_secs_f64((due - now()).clamp(0.0, 0.05))) {
                Ok(told) => rate = told,
                Err(mpsc::RecvTimeoutError::Timeout) => {}
                Err(mpsc::RecvTimeoutError::Disconnected) => return Ok(keys),
            }
            if rate == 0.0 {
                due = now() + 0.01;
            }
            while due <= now() {
                number += 1;
                let kind = match mix(number) % 100 {
                    dice if dice < put => Kind::Put,
                    dice if dice < put + list => Kind::List,
                    _ => Kind::Get,
                };
                let key = if ascending && kind == Kind::Put {
                    keys += 1;
                    keys - 1
                } else if zipf > 0 {
                    ranks.partition_point(|&it| it < unit(mix(number)) * sum) as u64 * STRIDE % ranks.len() as u64
                } else {
                    mix(mix(number)) % keys
                };
                match Arc::strong_count(self) > MOST_IN_FLIGHT {
                    true => self.note(kind, key, due, "dropped"),
                    false => drop(tokio::spawn(self.clone().run(kind, key, due, number))),
                }
                due -= unit(number << 32).ln() / rate;
            }
            if now() > flushed + 0.2 {
                flushed = now();
                self.trace().flush()?;
            }
        }
    }
}

#[tokio::main(worker_threads = 2)]
async fn main() -> anyhow::Result<()> {
    let load = Arc::new(Load::new(Options::parse())?);
    load.run_on_each(Kind::Load, load.options.keys, load.options.workers).await?;
    println!("loaded");
    let (tell, rates) = mpsc::channel();
    let lines = || std::io::stdin().lines().map_while(Result::ok);
    std::thread::spawn(move || lines().try_for_each(|line| tell.send(line.parse().expect("a line has a rate"))));
    let keys = load.follow(rates)?;
    while Arc::strong_count(&load) > 1 {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    load.run_on_each(Kind::Check, keys, 32).await?;
    println!("checked");
    Ok(())
}
