//! Checks, in every order of events within some bounds, the rules that `oncekv-replication` adds to Raft: doubt, the
//! fence, suspension, parking, gaps, judges, excuses, old witnesses, relays, giving way, and commits that the leader's disk lacks. It is a second, much smaller statement of those rules, and
//! shares no code with them.
//!
//! One range has replicas 0, 1 and 2, and perhaps 3. A *disk* is anything that can act as a replica. The main fault is
//! a fork: a second disk of a replica appears, empty or copied, and both may then act at any time or never again. That
//! covers a lost disk, an old image, a disk that returns, and two processes under one name. Only one replica forks,
//! as the fault model says, but any may reboot. That same replica may find an entry's value damaged. Any number of
//! replicas may lose the ends of their logs, provided that they know it, or start on empty disks. Or they may go back to copies,
//! provided that some other node, their *judge*, has heard them since.
//!
//! Left out: pre-votes and timing, which only delay; splits, merges and snapshots.

mod disk;
mod members;
pub mod values;
mod world;

pub use members::Changes;
use stateright::{Checker, HasDiscoveries, Model};
use std::collections::BTreeSet;
pub use world::{PROMISES, sometimes};

/// How much may happen in one history.
#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct Bounds {
    #[arg(long, value_enum, default_value_t)]
    pub changes: Changes,
    /// How many steps of those changes may be proposed
    #[arg(long, default_value_t = 4)]
    pub steps: u8,
    /// How many terms may follow the first
    #[arg(long, default_value_t = 1)]
    pub elections: u8,
    /// Besides the entry that each new leader appends
    #[arg(long, default_value_t = 1)]
    pub writes: u8,
    #[arg(long, default_value_t = 1)]
    pub forks: u8,
    /// Each fork is another folder, which begins empty and may act before an excuse too. Only the first disk of its replica reboots
    #[arg(long)]
    pub bare: bool,
    /// Each fork is what a move to another machine leaves behind: a copy that still has its witness. The disk that moves reboots
    #[arg(long)]
    pub old_witness: bool,
    #[arg(long, default_value_t = 0)]
    pub reboots: u8,
    /// Clean stops in which a replica parks
    #[arg(long, default_value_t = 0)]
    pub parkings: u8,
    /// Times that a trustee releases a parked replica. That one may then also start again with no reboot
    #[arg(long, default_value_t = 0)]
    pub releases: u8,
    /// Times that a replica, which may be any, knowingly loses the end of its log. Use it with --forks 0
    #[arg(long, default_value_t = 0)]
    pub losses: u8,
    /// Times that a replica, which may be any, loses its disk and starts on an empty one. Use it with --forks 0
    #[arg(long, default_value_t = 0)]
    pub wipes: u8,
    /// Times that a replica, which may be any, reboots onto a copy of its disk. Only a node outside the range has heard it since. Use it with --forks 0
    #[arg(long, default_value_t = 0)]
    pub rollbacks: u8,
    /// Times that such a copy is renewed. At first each is from the start
    #[arg(long, default_value_t = 0)]
    pub copies: u8,
    /// Times that a replica in doubt is told not to wait for the others. The operator is right, so forks sleep until the last
    #[arg(long, default_value_t = 0)]
    pub excuses: u8,
    /// Values that are damaged before their entries are known to be committed
    #[arg(long, default_value_t = 0)]
    pub spoils: u8,
    /// Times that a replica asks the others again, for its floor or for a damaged value
    #[arg(long, default_value_t = 0)]
    pub reviews: u8,
    /// Times that one follower hands entries to another
    #[arg(long, default_value_t = 0)]
    pub relays: u8,
    /// Times that a leader's disk stalls. What it appends is then unsynced, until the disk goes on or a crash takes that
    #[arg(long, default_value_t = 0)]
    pub tails: u8,
    /// Messages that arrive at any later time, and at any disk of their receiver
    #[arg(long, default_value_t = 0)]
    pub late: u8,
    /// Only this replica forks, parks or has a value damaged [default: any]
    #[arg(long)]
    pub replica: Option<usize>,
    /// Breaks a rule, to show that the model can tell
    #[arg(long, value_enum)]
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Flaw {
    /// A replica in doubt takes no new incarnation
    NoFence,
    /// A voter is suspended without a joint configuration
    SuspendInOneStep,
    /// A trustee vouches for a parked disk more than once
    VouchAgain,
    /// A voter that is not the trustee releases a parked replica
    AnyoneReleases,
    /// A released replica needs only one voter's word even after a reboot
    ReleaseAnyDisk,
    /// Doubt ends although a majority has lost entries
    IgnoreGaps,
    /// Replicas that have rebooted together ask only the range's members
    AskOnlyMembers,
    /// A disk needs no judge once its doubt has ended, even below its floor
    JudgeOnlyInDoubt,
    /// An empty disk reports no gap
    EmptyWithoutGap,
    /// A replica with a gap counts towards the majority that goes on without an excused voter
    ExcuseBesideGaps,
    /// A parked replica goes on without its trustee, if that is excused
    ExcuseTrustee,
    /// A disk goes on without an excused voter, though another has run in its place
    ExcuseReplacedDisk,
    /// A disk in another's place takes just the next incarnation
    NoLeap,
    /// A disk that has its witness takes part at once after a long absence
    TrustOldWitness,
    /// It takes the word of a voter that has had a long absence too
    AnyVoterConfirms,
    /// A sole voter in doubt asks only the members that it knows
    TrustAlone,
    /// A replica with a damaged value gives way without asking who else has the entry
    GiveWayUnasked,
    /// A relay goes out although its entries have been overwritten meanwhile
    RelayOverwritten,
    /// A leader learns of no incarnation from an acknowledgement
    AckWithoutFence,
    /// A replica with a damaged value asks the others only once
    AskOnce,
}

pub struct Verdict {
    pub states: usize,
    /// A promise that can be broken, and the events that break it.
    pub counterexample: Option<(&'static str, Vec<String>)>,
    /// Those of [`sometimes`] that some history reaches.
    pub reached: BTreeSet<&'static str>,
}

impl Bounds {
    /// Breadth first finds the shortest counterexample, and depth first needs far less memory.
    pub fn check(self, threads: usize) -> Verdict {
        let builder = self.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures);
        if self.flaw.is_some() { Verdict::of(builder.spawn_bfs()) } else { Verdict::of(builder.spawn_dfs()) }
    }
}

impl Verdict {
    fn of(checker: impl Checker<Bounds>) -> Self {
        let checker = checker.join();
        let mut found = checker.discoveries();
        let broken = PROMISES.map(|name| Some((name, found.remove(name)?.into_actions())));
        let tell = |(name, events): (_, Vec<_>)| (name, events.iter().map(|event| format!("{event:?}")).collect());
        let counterexample = broken.into_iter().flatten().next().map(tell);
        Self { states: checker.unique_state_count(), counterexample, reached: found.into_keys().collect() }
    }
}
