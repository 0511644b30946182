//! The keys, and writes of zeros to them.

use oncekv_host::disk::phantom::zeros;
use oncekv_service::{Request, Service};
use oncekv_types::{Change, Condition, Key, Space, Value, Write, checksum};
use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep, sleep_until},
};

pub const MEAN_BYTES: u64 = 150_000;
const WORKERS: usize = 64;

/// They come in tiles, each a copy of the first.
#[derive(Clone, Copy)]
pub struct Keys {
    pub in_tile: u64,
    pub tiles: u64,
}

impl Keys {
    pub fn new(count: u64) -> Self {
        let in_tile = (count / 500).max(10_000).min(count);
        Self { in_tile, tiles: count / in_tile }
    }

    pub fn count(self) -> u64 {
        self.in_tile * self.tiles
    }

    /// Of 69 bytes, with a hundred documents to a user. A key's copies are its neighbours, so each range grows alike.
    pub fn key(self, number: u64) -> Key {
        let hash = |number: u64| checksum(&number.wrapping_mul(number | 1).to_le_bytes());
        let (tile, original) = (number / self.in_tile, hash(number % self.in_tile) >> 28);
        let (user, folder, name) = (tile / 100, tile % 100 / 20, hash(!number) >> 16);
        let name = format!("accounts/{original:09x}{user:03x}/folders/{folder:02}/documents/{name:012x}/content.draft");
        Key::new(Space::User, &name)
    }

    pub fn any(self) -> Key {
        self.key(rand::random_range(0..self.count()))
    }
}

pub fn put(size_bytes: usize) -> Change {
    let value = Value::new(zeros(size_bytes));
    Change::Put { value, attributes: Default::default(), modified_unix_ms: None, guard: None }
}

pub fn document() -> Change {
    of_mean_size(MEAN_BYTES)
}

/// Log-normal, from 8 KB to 2 MB.
pub fn of_mean_size(mean_bytes: u64) -> Change {
    /// The median is then half of the mean.
    const SIGMA: f64 = 1.2;
    let [radius, turn] = [(); 2].map(|()| 1.0 - rand::random::<f64>());
    let normal = (-2.0 * radius.ln()).sqrt() * (std::f64::consts::TAU * turn).cos();
    put((mean_bytes as f64 / 2.0 * (SIGMA * normal).exp()).clamp(8e3, 2e6) as usize)
}

/// Makes so many writes, each until it succeeds, at that rate or else flat out. Returns their p99, from when each was due.
pub async fn run(
    node: Arc<dyn Service>,
    count: u64,
    per_s: Option<f64>,
    make: impl Fn(u64) -> (Key, Change) + Copy + Send + 'static,
) -> Duration {
    let (began, next) = (Instant::now(), Arc::new(AtomicU64::new(0)));
    let worker = |(node, next): (Arc<dyn Service>, Arc<AtomicU64>)| async move {
        let mut times = Vec::new();
        while let Some(turn) = Some(next.fetch_add(1, Relaxed)).filter(|&turn| turn < count) {
            let due = per_s.map_or_else(Instant::now, |per_s| began + Duration::from_secs_f64(turn as f64 / per_s));
            sleep_until(due).await;
            let (key, change) = make(turn);
            let write = Write::new(key, change, Condition::default());
            while node.call(Request::Write(write.clone())).await.is_err() {
                sleep(Duration::from_millis(10)).await;
            }
            times.push(due.elapsed());
        }
        times
    };
    let workers = JoinSet::from_iter(std::iter::repeat_n((node, next), WORKERS).map(worker));
    let mut times = workers.join_all().await.concat();
    times.sort_unstable();
    times[times.len() * 99 / 100]
}
