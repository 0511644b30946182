//! A benchmark's figures: a line for each second, and one for each phase. MB and GB are powers of ten.

use super::workload::Kind;
use hdrhistogram::Histogram;
use serde::Serialize;
use std::{
    collections::BTreeMap,
    fmt,
    time::{Duration, Instant},
};

/// What happened in some stretch of time.
pub struct Tally {
    began: Instant,
    micros: BTreeMap<Kind, Histogram<u64>>,
    pub put_bytes: u64,
    read_bytes: u64,
    pub errors: u64,
    pub wrong: u64,
    pub missed: u64,
    pub repeated: u64,
    last_put: Instant,
    longest_put_gap: Duration,
}

#[derive(Serialize)]
struct Latency {
    ops: u64,
    p50_ms: f64,
    p99_ms: f64,
    p999_ms: f64,
    max_ms: f64,
}

#[derive(Serialize)]
pub struct Figures {
    phase: &'static str,
    /// Which `--tenant` it is, from 1.
    #[serde(skip_serializing_if = "Option::is_none")]
    tenant: Option<usize>,
    /// Which second of the phase this is. It is left out of the figures for the whole phase.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub second: Option<u64>,
    seconds: f64,
    acked_bytes: u64,
    put_mb_per_s: f64,
    read_mb_per_s: f64,
    ops_per_s: f64,
    puts_per_s: f64,
    latency: BTreeMap<Kind, Latency>,
    longest_put_gap_ms: Option<f64>,
    errors: u64,
    wrong: u64,
    /// Operations that had not ended by their deadline. They are in no other figure.
    missed: u64,
    /// How often a write was made anew, since the client could not tell its outcome.
    repeated: u64,
    #[serde(flatten)]
    pub cost: Cost,
}

/// Each figure is there only if it was measured.
#[derive(Default, Serialize)]
pub struct Cost {
    /// The paths, headers and bodies of all the client's requests.
    pub sent_bytes: Option<u64>,
    pub sent_bytes_per_put: Option<u64>,
    /// By the kernel's count, over all the disks given.
    pub written_bytes: Option<u64>,
    /// By the kernel's count, for each replica.
    pub written_per_acked_byte: Option<f64>,
    /// The same by the nodes' own count, which leaves out the index and the file system.
    pub logged_per_acked_byte: Option<f64>,
    /// For each replica: by the kernel's count if there is one, and else by the nodes'.
    pub written_bytes_per_put: Option<u64>,
    /// For each replica.
    pub cpu_s_per_acked_gb: Option<f64>,
    pub peak_memory_bytes: Option<u64>,
}

pub fn round(number: f64) -> f64 {
    (number * 1e3).round() / 1e3
}

impl Tally {
    pub fn new() -> Self {
        Self {
            began: Instant::now(),
            micros: BTreeMap::new(),
            put_bytes: 0,
            read_bytes: 0,
            errors: 0,
            wrong: 0,
            missed: 0,
            repeated: 0,
            last_put: Instant::now(),
            longest_put_gap: Duration::ZERO,
        }
    }

    pub fn answered(&mut self, kind: Kind, time: Duration, bytes: u64) {
        let micros = self.micros.entry(kind).or_insert_with(|| Histogram::new(3).expect("three digits are allowed"));
        micros.record(time.as_micros() as u64).expect("the histogram grows");
        if kind == Kind::Put {
            self.put_bytes += bytes;
            let now = Instant::now();
            self.longest_put_gap = self.longest_put_gap.max(now - std::mem::replace(&mut self.last_put, now));
        } else {
            self.read_bytes += bytes;
        }
    }

    pub fn puts(&self) -> u64 {
        self.micros.get(&Kind::Put).map_or(0, Histogram::len)
    }

    pub fn figures(&self, phase: &'static str, tenant: Option<usize>) -> Figures {
        let seconds = self.began.elapsed().as_secs_f64();
        let latency = |micros: &Histogram<u64>| {
            let [p50_ms, p99_ms, p999_ms, max_ms] =
                [0.5, 0.99, 0.999, 1.0].map(|share| micros.value_at_quantile(share) as f64 / 1e3);
            Latency { ops: micros.len(), p50_ms, p99_ms, p999_ms, max_ms }
        };
        let gap = self.longest_put_gap.max(self.last_put.elapsed());
        Figures {
            phase,
            tenant,
            second: None,
            seconds: round(seconds),
            acked_bytes: self.put_bytes,
            put_mb_per_s: round(self.put_bytes as f64 / 1e6 / seconds),
            read_mb_per_s: round(self.read_bytes as f64 / 1e6 / seconds),
            ops_per_s: round(self.micros.values().map(Histogram::len).sum::<u64>() as f64 / seconds),
            puts_per_s: round(self.puts() as f64 / seconds),
            latency: self.micros.iter().map(|(kind, micros)| (*kind, latency(micros))).collect(),
            longest_put_gap_ms: (self.put_bytes > 0).then(|| round(gap.as_secs_f64() * 1e3)),
            errors: self.errors,
            wrong: self.wrong,
            missed: self.missed,
            repeated: self.repeated,
            cost: Cost::default(),
        }
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self {
            phase, seconds, put_mb_per_s: put, read_mb_per_s: read, ops_per_s: ops, errors, wrong, cost, ..
        } = self;

        self.tenant.map_or(Ok(()), |number| write!(f, "tenant {number} "))?;
        let missed = if self.missed > 0 { format!(", {} missed their deadline", self.missed) } else { String::new() };
        if let Some(second) = self.second {
            write!(f, "{phase:6} {second:4} s  put {put:6.1} MB/s  read {read:6.1} MB/s  {ops:6.0} ops/s  p99 ms:")?;
            self.latency.iter().try_for_each(|(kind, it)| write!(f, " {kind} {:.1}", it.p99_ms))?;
            f.write_str(&missed)?;
            return cost
                .written_bytes
                .map_or(Ok(()), |bytes| write!(f, "  disks {:.1} MB/s", bytes as f64 / 1e6 / seconds));
        }
        writeln!(f, "{phase}: put {put:.1} MB/s, read {read:.1} MB/s, {ops:.0} ops/s, over {seconds:.1} s")?;
        for (kind, Latency { ops, p50_ms, p99_ms, p999_ms, max_ms }) in &self.latency {
            write!(f, "  {kind:6} {ops:9} ops  p50 {p50_ms:7.2} ms  p99 {p99_ms:7.2} ms")?;
            writeln!(f, "  p99.9 {p999_ms:7.2} ms  max {max_ms:7.2} ms")?;
        }
        let notes = [
            (self.longest_put_gap_ms, "ms was the longest time without an acknowledged put"),
            (cost.sent_bytes_per_put.map(|bytes| bytes as f64), "bytes sent by the client for each put"),
            (cost.written_per_acked_byte, "bytes written a replica for each byte acknowledged, by the kernel's count"),
            (cost.logged_per_acked_byte, "bytes written a replica for each byte acknowledged, by the nodes' count"),
            (cost.written_bytes_per_put.map(|bytes| bytes as f64), "bytes written a replica for each put"),
            (cost.cpu_s_per_acked_gb, "CPU-seconds a replica for each GB acknowledged"),
            (
                cost.peak_memory_bytes.map(|bytes| bytes as f64 / f64::from(1 << 20)),
                "MiB was the largest node's peak memory",
            ),
        ];
        for (figure, meaning) in notes {
            figure.map_or(Ok(()), |figure| writeln!(f, "  {figure:.2} {meaning}"))?;
        }
        if self.repeated > 0 {
            writeln!(f, "  {} writes were made anew, since their outcome was unknown", self.repeated)?;
        }
        write!(f, "  {errors} errors, {wrong} wrong answers{missed}")
    }
}
