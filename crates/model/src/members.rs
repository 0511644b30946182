//! The configurations that a range goes through, one for each generation.

/// A set of replicas, with a bit for each.
pub type Set = u8;
pub const REPLICAS: usize = 4;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum Changes {
    #[default]
    None,
    /// Replica 2 is suspended, and gets its vote back
    Suspend,
    /// Replica 2 begins suspended, gets its vote back, and is suspended again
    Restore,
    /// Replica 3 joins as a learner, and replaces replica 2
    Move,
    /// Replica 2 begins suspended and replica 3 as a learner, which then replaces it
    Repair,
    /// The same, but replica 3 only joins the voters, and replica 2 then gets its vote back
    Join,
    /// Of four voters, replica 2 loses its vote, and later takes that of replica 3
    Shed,
    /// Replica 0 begins alone, and gains replica 1. A fork acts only after that, as it would lose the only copy before
    Grow,
}

#[derive(Clone, Copy)]
pub struct Members {
    pub all: Set,
    /// The two halves of the voters. They differ while the configuration is joint.
    pub old: Set,
    pub new: Set,
}

const fn members(all: Set, old: Set, new: Set) -> Members {
    Members { all, old, new }
}

const THREE: Members = members(0b0111, 0b0111, 0b0111);
const SUSPENDING: Members = members(0b0111, 0b0111, 0b0011);
const SUSPENDED: Members = members(0b0111, 0b0011, 0b0011);
const RESTORING: Members = members(0b0111, 0b0011, 0b0111);
const LEARNING: Members = members(0b1111, 0b0111, 0b0111);
const SWAPPING: Members = members(0b1111, 0b0111, 0b1011);
const LEARNING_BESIDE_SUSPENDED: Members = members(0b1111, 0b0011, 0b0011);
const PROMOTING: Members = members(0b1111, 0b0011, 0b1011);
const RETIRED: Members = members(0b1111, 0b1011, 0b1011);
const RETURNING: Members = members(0b1111, 0b1011, 0b1111);
const FOUR: Members = members(0b1111, 0b1111, 0b1111);
const SHEDDING: Members = members(0b1111, 0b1111, 0b1011);
const SWAPPING_BACK: Members = members(0b1111, 0b1011, 0b0111);
const MOVED: Members = members(0b1011, 0b1011, 0b1011);
const ALONE: Members = members(0b0001, 0b0001, 0b0001);
const TEACHING: Members = members(0b0011, 0b0001, 0b0001);
const PAIRING: Members = members(0b0011, 0b0001, 0b0011);
const TWO: Members = members(0b0011, 0b0011, 0b0011);
pub const WITHOUT_JOINT: &[Members] = &[THREE, SUSPENDED];

impl Changes {
    pub fn generations(self) -> &'static [Members] {
        match self {
            Self::None => &[THREE],
            Self::Suspend => &[THREE, SUSPENDING, SUSPENDED, RESTORING, THREE],
            Self::Restore => &[SUSPENDED, RESTORING, THREE, SUSPENDING, SUSPENDED],
            Self::Move => &[THREE, LEARNING, SWAPPING, RETIRED, MOVED],
            Self::Repair => &[LEARNING_BESIDE_SUSPENDED, PROMOTING, RETIRED, MOVED],
            Self::Join => &[LEARNING_BESIDE_SUSPENDED, PROMOTING, RETIRED, RETURNING, FOUR],
            Self::Shed => &[FOUR, SHEDDING, RETIRED, SWAPPING_BACK, LEARNING],
            Self::Grow => &[ALONE, TEACHING, PAIRING, TWO],
        }
    }
}

pub fn only(replica: usize) -> Set {
    1 << replica
}

pub fn each(set: Set) -> impl Iterator<Item = usize> {
    (0..REPLICAS).filter(move |&replica| set & only(replica) != 0)
}

pub fn those(test: impl Fn(usize) -> bool) -> Set {
    (0..REPLICAS).filter(|&replica| test(replica)).map(only).sum()
}

impl Members {
    pub fn voters(self) -> Set {
        self.old | self.new
    }

    pub fn votes(self, replica: usize) -> bool {
        self.voters() & only(replica) != 0
    }

    pub fn may_vouch(self, parked: usize, trustee: usize) -> bool {
        self.new & only(trustee) != 0 && !self.has_quorum(!only(parked) & !only(trustee))
    }

    pub fn has_quorum(self, set: Set) -> bool {
        [self.old, self.new].into_iter().all(|half| (half & set).count_ones() * 2 > half.count_ones())
    }
}
