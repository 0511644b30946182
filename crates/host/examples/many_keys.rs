//! Measures one node with very many tiny keys, calling it in process.
//!
//! ```sh
//! cargo run --release -p oncekv-host --example many_keys -- DIR KEYS load
//! cargo run --release -p oncekv-host --example many_keys -- DIR KEYS churn
//! ```
//!
//! `load` stores the keys in scattered order. `churn` overwrites random ones for a minute. Each says how long the node
//! took to serve, and ends by killing itself under load, so the next run measures a restart after a crash.

use anyhow::{Context, Result, bail};
use oncekv_host::Config;
use oncekv_types::*;
use rustix::process::{Signal, getpid, kill_process};
use std::{
    env, fs,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};
use tokio::time::sleep;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const WRITERS: usize = 2048;
const CHURN_TIME: Duration = Duration::from_secs(60);
const REPORT_PAUSE: Duration = Duration::from_secs(10);

#[derive(Default)]
struct Counts {
    begun: AtomicU64,
    done: AtomicU64,
    slowest_ms: AtomicU64,
}

/// A hundred documents to a folder, and folders in no order.
fn key(number: u64) -> Key {
    let folder = (number / 100).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 16;
    Key::new(Space::User, &format!("{folder:012x}/{:02}", number % 100))
}

async fn call(node: &dyn Service, request: Request) -> Response {
    loop {
        match node.call(request.clone()).await {
            Ok(response) => return response,
            Err(Error::NoSpace) => panic!("the disk is full"),
            Err(_) => sleep(Duration::from_millis(10)).await,
        }
    }
}

async fn write(node: Arc<dyn Service>, counts: Arc<Counts>, keys: u64, loading: bool) {
    loop {
        let number = Some(counts.begun.fetch_add(1, Relaxed)).filter(|&next| loading && next < keys);
        let key = key(number.unwrap_or_else(|| rand::random_range(0..keys)));
        let value = Value::new(rand::random::<[u8; 8]>().to_vec().into());
        let change = Change::Put { value, attributes: Attributes::new(), modified_unix_ms: None, guard: None };
        let began = Instant::now();
        call(
            &*node,
            Request::Write(Write { key, change, condition: Condition::default(), idempotency_key: None, permit: None }),
        )
        .await;
        counts.slowest_ms.fetch_max(began.elapsed().as_millis() as u64, Relaxed);
        counts.done.fetch_add(1, Relaxed);
    }
}

fn peak_memory() -> Result<String> {
    let status = fs::read_to_string("/proc/self/status")?;
    Ok(status.lines().find_map(|line| line.strip_prefix("VmHWM:")).context("no VmHWM")?.trim().into())
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let arguments: Vec<_> = env::args().collect();
    let (dir, keys, loading) = match &arguments[..] {
        [_, dir, keys, mode] if mode == "load" || mode == "churn" => (dir, keys.parse::<u64>()?, mode == "load"),
        _ => bail!("usage: many_keys DIR KEYS load|churn"),
    };
    let mut config = Config::new("n1", "many-keys", dir);
    config.peer.listen = std::net::TcpListener::bind("127.0.0.1:0")?.local_addr()?;
    config.founders = vec![config.peer_address()];
    if !config.dir.exists() || config.dir.read_dir()?.all(|entry| entry.is_ok_and(|it| it.file_name() == "lost+found"))
    {
        oncekv_host::init(&config)?;
    }

    let began = Instant::now();
    let host = oncekv_host::start(&config).await?;
    let (node, counts) = (host.service(), Arc::new(Counts::default()));
    let measure = async {
        call(&*node, Request::Get { key: key(0), value: true }).await;
        println!("serving after {:.2?}", began.elapsed());
        for number in (0..keys).step_by(keys.div_ceil(1000) as usize) {
            let found = call(&*node, Request::Get { key: key(number), value: true }).await;
            anyhow::ensure!(loading || found != Response::Absent, "key {number} is absent");
        }
        println!("a thousand gets, one at a time, done after {:.2?}", began.elapsed());
        for _ in 0..WRITERS {
            tokio::spawn(write(node.clone(), counts.clone(), keys, loading));
        }
        let (began, mut done) = (Instant::now(), 0);
        while if loading { done < keys + WRITERS as u64 } else { began.elapsed() < CHURN_TIME } {
            sleep(REPORT_PAUSE).await;
            let before = std::mem::replace(&mut done, counts.done.load(Relaxed));
            let (rate, slowest_ms) = ((done - before) / REPORT_PAUSE.as_secs(), counts.slowest_ms.swap(0, Relaxed));
            println!("{done} writes, {rate}/s, slowest {slowest_ms} ms, peak memory {}", peak_memory()?);
        }
        Ok(kill_process(getpid(), Signal::KILL)?)
    };
    tokio::select! {
        error = host.failed() => Err(error),
        ended = measure => ended,
    }
}
