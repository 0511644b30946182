//! What each key may hold. Keys are numbers, and so are the writes to a key. A value follows from the two.

use std::{collections::HashMap, f64::consts::TAU, sync::Mutex, time::SystemTime};

const POOL_BYTES: usize = 32 << 20;

/// In Unix seconds.
pub fn now() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().expect("the clock is set").as_secs_f64()
}

/// SplitMix64. Every run draws the same.
pub fn mix(seed: u64) -> u64 {
    let x = seed.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ (x >> 31)
}

/// Above 0, and at most 1.
pub fn unit(seed: u64) -> f64 {
    ((mix(seed) >> 11) + 1) as f64 / (1u64 << 53) as f64
}

#[derive(Default)]
struct History {
    /// When each write was acknowledged. It is infinite while the write may yet land, and negative once it is refused.
    ends: Vec<f64>,
    /// The latest start of an acknowledged write. A read may not give a write that ended before it.
    floor: f64,
}

pub struct Model {
    mean_bytes: usize,
    sigma: f64,
    pool: Vec<u8>,
    keys: Mutex<HashMap<u64, History>>,
}

impl Model {
    pub fn new(mean_bytes: usize, sigma: f64) -> Self {
        let pool = (0..POOL_BYTES as u64 / 8).flat_map(|it| mix(it).to_le_bytes()).collect();
        Self { mean_bytes, sigma, pool, keys: Mutex::default() }
    }

    fn with<T>(&self, key: u64, step: impl FnOnce(&mut History) -> T) -> T {
        step(self.keys.lock().expect("nothing panics under this lock").entry(key).or_default())
    }

    fn body(&self, key: u64, write: u64) -> &[u8] {
        let seed = mix(mix(key) ^ write);
        let normal = (-2.0 * unit(seed).ln()).sqrt() * (TAU * unit(!seed)).cos();
        let bytes = self.mean_bytes as f64 * (self.sigma * normal - self.sigma * self.sigma / 2.0).exp();
        let bytes = if self.sigma > 0.0 { bytes.clamp(8e3, 2e6) as usize } else { self.mean_bytes };
        &self.pool[seed as usize % (POOL_BYTES - bytes)..][..bytes - size_of::<u64>()]
    }

    /// The write's number, and its value.
    pub fn begin_write(&self, key: u64) -> (usize, Vec<u8>) {
        let write = self.with(key, |history| {
            history.ends.push(f64::INFINITY);
            history.ends.len() - 1
        });
        (write, [&(write as u64).to_le_bytes(), self.body(key, write as u64)].concat())
    }

    pub fn acknowledge(&self, key: u64, write: usize, began: f64) {
        self.with(key, |history| (history.ends[write], history.floor) = (now(), history.floor.max(began)));
    }

    pub fn refuse(&self, key: u64, write: usize) {
        self.with(key, |history| history.ends[write] = -1.0);
    }

    /// Zero if no write has been acknowledged.
    pub fn floor(&self, key: u64) -> f64 {
        self.with(key, |history| history.floor)
    }

    /// For a read that began when the key had that floor.
    pub fn allows(&self, key: u64, floor: f64, value: &[u8]) -> bool {
        let Some((write, body)) = value.split_first_chunk() else { return false };
        let write = u64::from_le_bytes(*write);
        let end = self.with(key, |history| history.ends.get(write as usize).copied());
        end.is_some_and(|end| end >= floor) && body == self.body(key, write)
    }
}
