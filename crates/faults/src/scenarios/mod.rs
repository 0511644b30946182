//! Named stories, each of which puts one promise where it is most likely to break.

mod backups;
mod capacity;
mod large;
mod lasting;
mod mirror;
mod operator;
mod placement;
mod quorum;
mod repair;
mod replaced;
mod shared_ids;
mod sorting;
mod versions;

use crate::{Bench, Fault, Pace, Soak, client::Change, cluster::name, nemesis::Nemesis, trial::Trial};
use anyhow::{Result, ensure};
use clap::ValueEnum;
use rand::seq::SliceRandom;
use std::time::{Duration, Instant};

const MEMORY_BOUND_BYTES: u64 = 512 << 20;
/// Enough for two cores.
const LIGHT: Pace = Pace { clients: 9, rest_ms: 20 };

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Scenario {
    /// kill -9 of the leader and of all nodes, under load and during cleanup, loses and revives nothing
    Crashes,
    /// Each kind of fault once, on four nodes under load
    EveryFault,
    /// Each fault of a drive once, with full drives, a purge, and flash that is lost or old beside its drives
    DriveFaults,
    /// After kill -9 of all nodes, any two of three serve again
    AnyTwo,
    /// A node that is cut off refuses reads, scans and writes, while the others serve
    CutOff,
    /// A node with an empty disk does not help a stale peer to a majority
    EmptyDisk,
    /// Nor does a node with an old copy of its disk, rebooted or not
    OldDisk,
    /// Nor does a disk that returns after an empty one, or a copy on another machine, has acted in its place
    ReplacedDisk,
    /// Nor does a hung node that wakes after another has taken its name. If that one still runs, it keeps the name
    HungNode,
    /// A node that loses power just after another has died waits, and an empty node in the dead one's place loses nothing
    RebootBesideDead,
    /// A clean reboot just after another node has died waits for nobody
    CleanReboot,
    /// Nor does any reboot once that node has been silent for a minute. Takes that long
    LateReboot,
    /// Two disks that `recover` gave up start again, and serve nothing stale
    GivenUp,
    /// A node that missed changes to 1% of the data receives little more than those
    CatchUp,
    /// A dead node's replicas are rebuilt elsewhere, and it serves nothing stale when it returns
    LostNode,
    /// The scrub finds damage in cold data, and each kind of damage to each kind of file is repaired
    Damage,
    /// A full cluster answers puts with 507, serves reads and deletes, and recovers unaided
    FullDisk,
    /// Restarting each node in turn under load fails no request
    RollingRestart,
    /// An operator drains, restarts and replaces disks and drives as fast as the tools allow. Nothing is lost or stopped
    Operator,
    /// Slow and greedy clients are refused or held back, within a node's memory
    Overload,
    /// Crashes, partitions and an emptied disk under load, with TLS and credentials on
    Secure,
    /// While placement has no majority, every node serves the ranges that have one, and those elect and split
    NoPlacement,
    /// A write that is repeated after almost five minutes of faults takes effect once. Takes that long
    OldRetries,
    /// Under faults, S3 calls that share an invocation id all apply, and their retries take effect once
    SharedIds,
    /// While a follower is frozen, cut off or dead, the others stay within their disks and memory. Takes minutes
    LongAbsence,
    /// Values over 16 MiB stay linearizable and whole under faults, and their unused pieces go. Takes minutes
    LargeValues,
    /// The same, with 20 s of faults
    LargeValuesBriefly,
    /// Backups that are taken and restored under faults hold what the store held. Takes minutes
    Backups,
    /// The same, with 25 s of faults
    BackupsBriefly,
    /// A mirror's target never goes back, is whole when promoted and ends equal, under faults of both sites and of its processes. Takes minutes
    Mirror,
    /// The same, with 20 s of faults
    MirrorBriefly,
    /// Crashes while small values are being sorted lose and revive nothing. Takes minutes
    Sorting,
    /// The same, with one round for each node
    SortingBriefly,
    /// Each version that a rule keeps stays readable under faults, until it is destroyed. Takes minutes
    Versions,
    /// The same, with 15 s of faults
    VersionsBriefly,
}

impl Scenario {
    pub fn run(self, bench: &Bench) -> Result<()> {
        let soak = |bench, nodes, seconds, faults: &[Fault]| {
            Soak { nodes, time: Duration::from_secs(seconds), pace: LIGHT, faults: faults.into() }.run(bench)
        };
        let secure = Bench { secure: true, ..bench.clone() };
        match self {
            Self::Crashes => soak(bench, 3, 15, &[Fault::KillLeader, Fault::KillAll]),
            Self::EveryFault => soak(bench, 4, 0, &Fault::possible(bench)),
            Self::DriveFaults => {
                let bench = Bench { drives: true, ..bench.clone() };
                let mut faults = Fault::possible(&bench);
                faults.retain(|it| {
                    it.is_of_a_drive() || matches!(it, Fault::EmptyDisk | Fault::OldDisk | Fault::Fill | Fault::Purge)
                });
                soak(&bench, 3, 0, &faults)
            }
            Self::AnyTwo => quorum::any_two(bench),
            Self::CutOff => quorum::cut_off(bench),
            Self::EmptyDisk => quorum::forgetful(bench, quorum::Loss::Empty),
            Self::OldDisk => {
                quorum::forgetful(bench, quorum::Loss::Old)?;
                quorum::forgetful(bench, quorum::Loss::OldAndRebooted)
            }
            Self::ReplacedDisk => [true, false].into_iter().try_for_each(|empty| replaced::replaced_disk(bench, empty)),
            Self::HungNode => [true, false].into_iter().try_for_each(|lives| replaced::hung_node(bench, lives)),
            Self::RebootBesideDead => quorum::reboot_beside_dead(bench),
            Self::CleanReboot => quorum::reboot_unaided(bench, true),
            Self::LateReboot => quorum::reboot_unaided(bench, false),
            Self::GivenUp => replaced::given_up(bench),
            Self::CatchUp => repair::catch_up(bench),
            Self::LostNode => repair::lost_node(bench),
            Self::Damage => repair::damage(bench),
            Self::FullDisk => capacity::full_disk(bench),
            Self::RollingRestart => capacity::rolling_restart(bench),
            Self::Operator => operator::hasty_operator(bench),
            Self::Overload => capacity::overload(bench),
            Self::Secure => soak(&secure, 4, 0, &[Fault::KillAll, Fault::Partition, Fault::EmptyDisk]),
            Self::NoPlacement => placement::no_majority(&secure),
            Self::OldRetries => lasting::old_retries(bench),
            Self::SharedIds => shared_ids::shared_ids(bench),
            Self::LongAbsence => lasting::long_absence(bench),
            Self::LargeValues => large::large_values(bench, Duration::from_secs(150)),
            Self::LargeValuesBriefly => large::large_values(bench, Duration::from_secs(20)),
            Self::Backups => backups::backups(bench, Duration::from_secs(180)),
            Self::BackupsBriefly => backups::backups(bench, Duration::from_secs(25)),
            Self::Mirror => mirror::mirror(&secure, Duration::from_secs(180)),
            Self::MirrorBriefly => mirror::mirror(&secure, Duration::from_secs(20)),
            Self::Sorting => sorting::sorting(bench, 10),
            Self::SortingBriefly => sorting::sorting(bench, 3),
            Self::Versions => versions::versions(bench, Duration::from_secs(150)),
            Self::VersionsBriefly => versions::versions(bench, Duration::from_secs(15)),
        }
    }
}

impl Trial {
    /// Makes faults of every kind but `Fill`, and waits until the cluster has recovered.
    fn strike_for(&mut self, time: Duration) -> Result<()> {
        self.strike_while(|elapsed| elapsed < time)
    }

    fn strike_while(&mut self, goes_on: impl Fn(Duration) -> bool) -> Result<()> {
        let (began, mut nemesis, mut faults) =
            (Instant::now(), Nemesis::default(), Fault::possible(self.cluster.bench()));
        faults.retain(|&fault| fault != Fault::Fill);
        faults.shuffle(&mut self.rng);
        for &fault in faults.iter().cycle().take_while(|_| goes_on(began.elapsed())) {
            nemesis.strike(self, fault, "")?;
        }
        self.say(format_args!("faults: {:?}", nemesis.drawn));
        nemesis.cure(self)?;
        self.settle().map(drop)
    }

    fn check_memory(&self, node: usize) -> Result<()> {
        let peak_bytes = self.cluster.peak_memory_bytes(node)?;
        self.say(format_args!("{} held at most {} MiB", name(node), peak_bytes >> 20));
        ensure!(peak_bytes <= MEMORY_BOUND_BYTES, "that is over {} MiB", MEMORY_BOUND_BYTES >> 20);
        Ok(())
    }
}

/// Puts for `count` new values under `prefix`.
pub(crate) fn puts(prefix: &str, count: usize, size_bytes: usize) -> Vec<Change> {
    (0..count).map(|number| Change::put(&format!("{prefix}{number:04}"), size_bytes)).collect()
}
