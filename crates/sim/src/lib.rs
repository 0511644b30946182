//! Runs whole clusters of the real [`oncekv_node::Node`] on simulated disks, networks and clocks.
//!
//! Invariant: a run depends on nothing but its seed. [`run`] draws a cluster, a load and a series of faults from one;
//! tests that tell a particular story drive a [`Cluster`] themselves. A check that fails panics, with its name first.

mod absence;
mod attrition;
mod batches;
mod calls;
mod causes;
mod checks;
mod clients;
mod cluster;
mod cold_values;
mod coverage;
mod crowding;
mod dead_drive;
mod dice;
mod disaster;
mod disk;
mod drive_faults;
mod drives;
mod embedded;
mod faults;
mod front;
mod greetings;
mod hidden_damage;
mod lasting;
mod losses;
mod machine;
mod meddle;
mod missed_moves;
mod nemesis;
mod network;
mod outage;
mod patched_puts;
mod point_risks;
mod process;
mod purges;
mod readers;
mod record;
mod releases;
mod remains;
mod rollbacks;
mod rules;
mod script;
mod seeds;
mod shape;
mod stamps;
mod strays;
mod succession;
mod takeover;
mod torn;
mod versions;

pub use calls::Urgency;
pub use clients::Load;
pub use cluster::Cluster;
pub use coverage::Coverage;
pub use dice::{Dice, ms, secs, us};
pub use disk::{Damage, HardDisk, Media, Trouble};
pub use drives::Drives;
pub use embedded::Embedded;
pub use machine::{LoopCosts, Machine};
pub use missed_moves::has_move;
pub use nemesis::Nemesis;
pub use network::{Conditions, Cut};
pub use readers::Reader;
pub use script::Script;
pub use seeds::{
    Failure, Summary, has_crowding, has_drives, has_front_ends, has_hidden_damage, has_lasting_fault, has_missed_moves,
    has_old_witness, has_recovery, has_rollbacks, has_two_sites, logger, run, run_many,
};
pub use shape::Shape;
pub use torn::run as run_index;
pub use versions::Listed;
pub use versions::copier;
