//! Random runs: one from each seed.

use crate::{Cluster, Coverage, Dice, Shape, nemesis::Nemesis, secs};
use std::{
    cell::Cell,
    collections::BTreeMap,
    fmt,
    panic::catch_unwind,
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};
use tracing_subscriber::fmt::{
    SubscriberBuilder,
    format::{DefaultFields, Format, Full, Writer},
};

thread_local! {
    /// The simulated time on this thread, for log lines.
    pub(crate) static NOW: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// Kinds of run.
const TWO_SITES: u32 = 9;
const DEAD_DRIVE: u32 = 10;
const MISSED_MOVES: u32 = 11;
const CROWDING: u32 = 13;
const LASTING_FAULT: u32 = 14;

type Timer = fn(&mut Writer) -> fmt::Result;

/// Prints the faults and the nodes' logs with the simulated time.
pub fn logger(level: tracing::Level) -> SubscriberBuilder<DefaultFields, Format<Full, Timer>> {
    let timer: Timer = |out| write!(out, "{:10.6}", NOW.get().as_secs_f64());
    tracing_subscriber::fmt().with_max_level(level).with_timer(timer).with_target(false).with_ansi(false)
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Failure {
    pub seed: u64,
    pub at: Duration,
    pub message: String,
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { seed, at, message } = self;
        writeln!(f, "seed {seed} failed at {at:.3?}: {message}")?;
        write!(f, "  replay: cargo run --release -p oncekv-sim -- --first {seed} --seeds 1 --log debug")
    }
}

/// The cluster of a seed's run, and which of 16 kinds that is.
fn draw(dice: &mut Dice) -> (Shape, u32) {
    (Shape::draw(dice), dice.within(0..16))
}

/// Whether this seed's run has the HTTP and S3 front ends too.
pub fn has_front_ends(seed: u64) -> bool {
    matches!(draw(&mut Dice::new(seed)).1, 6 | 8)
}

/// Whether it mirrors between two sites. That takes long, so three in four of its kind are plain runs.
pub fn has_two_sites(seed: u64) -> bool {
    draw(&mut Dice::new(seed)).1 == TWO_SITES && seed.is_multiple_of(4) && !is_in_oldest_format(seed)
}

/// Whether it ends in a forced recovery.
pub fn has_recovery(seed: u64) -> bool {
    draw(&mut Dice::new(seed)).1 == 2
}

/// Whether a node misses moves between ranges.
pub fn has_missed_moves(seed: u64) -> bool {
    draw(&mut Dice::new(seed)).1 == MISSED_MOVES && seed.is_multiple_of(2) && !is_in_oldest_format(seed)
}

/// Whether one disk's values are damaged unnoticed while a node lags.
pub fn has_hidden_damage(seed: u64) -> bool {
    draw(&mut Dice::new(seed)).1 == 7
}

/// Whether it crowds the disks with long rows.
pub fn has_crowding(seed: u64) -> bool {
    draw(&mut Dice::new(seed)).1 == CROWDING
}

/// Whether two disks or all go back to copies at once.
pub fn has_rollbacks(seed: u64) -> bool {
    draw(&mut Dice::new(seed)).1 == 1 && seed % 4 < 2
}

/// Whether a disk returns to a machine that has kept its witness.
pub fn has_old_witness(seed: u64) -> bool {
    draw(&mut Dice::new(seed)).1 == 5 && seed.is_multiple_of(3) && !is_in_oldest_format(seed)
}

/// Whether it has a fault that never ends.
pub fn has_lasting_fault(seed: u64) -> bool {
    draw(&mut Dice::new(seed)).1 == LASTING_FAULT || has_dead_drive(seed)
}

/// Whether its nodes have drives.
pub fn has_drives(seed: u64) -> bool {
    dice_for_drives(seed).chance(50)
}

/// Whether one of those never returns.
fn has_dead_drive(seed: u64) -> bool {
    draw(&mut Dice::new(seed)).1 == DEAD_DRIVE && has_drives(seed) && !is_in_oldest_format(seed)
}

/// They are apart from the others, so that nothing else of a run's shape depends on its drives.
fn dice_for_drives(seed: u64) -> Dice {
    Dice::new(!seed)
}

/// Every fourth thousand runs as a cluster does whose upgrade is not finished.
fn is_in_oldest_format(seed: u64) -> bool {
    seed / 1000 % 4 == 3
}

/// Returns the run's digest, and what it covered.
pub fn run(seed: u64) -> Result<(u64, Coverage), Failure> {
    let outcome = catch_unwind(|| {
        let mut dice = Dice::new(seed);
        let (mut shape, kind) = draw(&mut dice);
        if kind < 3 || kind == 5 {
            // A full disk beside a lost node would be two faults.
            shape.settings.storage.capacity_bytes = 8 << 20;
        }
        let loses_indexes = kind == 2 && dice.chance(25);
        if loses_indexes {
            // With a single range, no copy is left whole.
            (shape.settings.range_max_bytes, shape.settings.range_max_keys) = (1 << 30, 1 << 30);
            shape.settings.placement.heavy_load_bytes_per_s = 1 << 40;
        }
        if kind == 7 || loses_indexes {
            // With one of the other two suspended, a range would wait for the node that crashes.
            shape.settings.storage.capacity_bytes = 8 << 20;
            (shape.settings.suspend_after, shape.settings.repair_after) = (secs(50), secs(600));
        }
        if has_front_ends(seed) {
            if dice.chance(25) || seed.is_multiple_of(3) {
                shape.settings.release.newest_format = oncekv_types::Format::OLDEST;
            }
            // The front ends count on a receipt's whole life.
            shape.settings.receipt_life = Shape::default().settings.receipt_life;
            shape.settings.scan_life = Shape::default().settings.scan_life;
            shape.settings.storage.capacity_bytes = 8 << 20;
        }
        if is_in_oldest_format(seed) {
            shape.settings.release.newest_format = oncekv_types::Format::OLDEST;
        }
        if has_two_sites(seed) {
            shape.suit_a_site();
        }
        if kind == 15 {
            shape.suit_attrition();
        }
        if kind == LASTING_FAULT {
            shape.suit_lasting_faults(&mut dice);
        }
        if kind >= 12 && dice.chance(40) {
            shape.sizes = Vec::from_iter((0..shape.nodes).map(|_| dice.pick(&[1, 1, 4, 32])));
        }
        if kind == CROWDING {
            shape.suit_crowding(&mut dice);
        }
        if has_missed_moves(seed) {
            shape.suit_missed_moves(&mut dice);
        }
        if has_dead_drive(seed) {
            shape.suit_a_dead_drive();
        }
        if has_drives(seed) {
            shape.draw_drives(&mut dice_for_drives(seed).fork());
        }
        shape.finds_namesakes = seed.is_multiple_of(2);
        tracing::info!("{shape:?}");
        let mut cluster = Cluster::new(seed, shape);
        if has_rollbacks(seed) {
            dice.pick(&[Cluster::suffer_two_old_disks, Cluster::suffer_a_rollback_of_all])(&mut cluster);
            return (cluster.digest(), cluster.coverage);
        }
        if has_missed_moves(seed) {
            cluster.suffer_missed_moves();
            cluster.finish();
            return (cluster.digest(), cluster.coverage);
        }
        cluster.draw_readers();
        // Those have rules of their own.
        if !has_front_ends(seed) && !has_two_sites(seed) && kind != CROWDING {
            cluster.draw_versions();
        }
        match kind {
            0 | 1 => cluster.suffer_outages(),
            2 if loses_indexes => cluster.suffer_index_losses(),
            2 => cluster.suffer_disaster(),
            3 | 4 => cluster.beside_cold_values(|cluster| Nemesis::with_decay().rampage(cluster)),
            5 if has_old_witness(seed) => cluster.suffer_an_old_witness(),
            5 if dice.chance(50) => cluster.suffer_replacements_in_turn(),
            5 => cluster.suffer_successions(),
            _ if has_front_ends(seed) => cluster.rampage_with_front_ends(),
            _ if has_two_sites(seed) => cluster.rampage_with_two_sites(),
            7 => cluster.suffer_hidden_damage(),
            _ if has_dead_drive(seed) => cluster.suffer_a_dead_drive(),
            LASTING_FAULT => cluster.suffer_a_lasting_fault(),
            CROWDING => cluster.suffer_crowding(),
            15 if dice.chance(30) => cluster.suffer_beside_a_last_copy(),
            15 => cluster.suffer_attrition(),
            _ => {
                if kind.is_multiple_of(2) {
                    cluster.draw_upgrade();
                }
                cluster.beside_cold_values(|cluster| Nemesis::default().rampage(cluster));
            }
        }
        cluster.finish();
        if !cluster.shape.sizes.is_empty() {
            cluster.coverage.hit("run: unequal disks");
            cluster.wait_until_quiet();
        }
        cluster.coverage.add("simulated seconds", cluster.now.as_secs());
        (cluster.digest(), cluster.coverage)
    });
    outcome.map_err(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        Failure { seed, at: NOW.get(), message: text.unwrap_or("a panic").into() }
    })
}

#[derive(Default)]
pub struct Summary {
    pub passed: u64,
    /// In the order of their seeds.
    pub failures: Vec<Failure>,
    /// Of the runs that passed.
    pub coverage: Coverage,
}

/// Starts no more seeds once `max_failures` have failed or hung. The thread of a hung one is left running.
pub fn run_many(
    mut seeds: impl Iterator<Item = u64>,
    threads: usize,
    max_failures: usize,
    hung_after: Duration,
) -> Summary {
    let (sender, outcomes) = mpsc::channel();
    let (mut summary, mut running) = (Summary::default(), BTreeMap::new());
    loop {
        while running.len() < threads
            && summary.failures.len() < max_failures
            && let Some(seed) = seeds.next()
        {
            let sender = sender.clone();
            thread::spawn(move || sender.send((seed, run(seed))).ok());
            running.insert(seed, Instant::now());
        }
        let Some((&oldest, began)) = running.first_key_value() else { break };
        let hung =
            Failure { seed: oldest, at: Duration::ZERO, message: format!("hung: for {hung_after:?} of real time") };
        let (seed, outcome) =
            outcomes.recv_timeout(hung_after.saturating_sub(began.elapsed())).unwrap_or((oldest, Err(hung)));
        match outcome {
            _ if running.remove(&seed).is_none() => {}
            Ok((_, coverage)) => {
                summary.passed += 1;
                summary.coverage.merge(&coverage);
            }
            Err(failure) => summary.failures.push(failure),
        }
    }
    summary.failures.sort_by_key(|failure| failure.seed);
    summary
}
