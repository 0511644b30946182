//! Draws faults, one after another, that all stay within the promises.
//!
//! Any nodes may crash, freeze, reboot or be cut off at any time. But once one has lost disk state, no other does
//! until the cluster is healthy again and, after damage, until `verify` passes.

mod drives;
mod machine;
mod successor;

use crate::{
    Bench,
    client::Change,
    cluster::{
        files::{self, Harm, Part},
        name,
    },
    eventually,
    points::PointRisks,
    trial::Trial,
};
use anyhow::{Context, Result};
use oncekv_history::Outcome;
use rand::{
    RngExt,
    seq::{IndexedRandom, SliceRandom},
};
use std::{collections::BTreeMap, process::Stdio, thread, time::Duration};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum Fault {
    /// kill -9 of the node that leads the most ranges
    KillLeader,
    /// kill -9 of some nodes, and again while they start
    KillSome,
    /// kill -9 of all nodes at once
    KillAll,
    /// kill -9 of some or all nodes, which also lose their witnesses
    Reboot,
    /// SIGTERM, and a new start
    Restart,
    /// SIGSTOP, and SIGCONT
    Freeze,
    /// A node, two sides, one pair, one direction or random links are cut
    Partition,
    /// Every link carries 10 to 100 Mbit/s
    SlowLinks,
    /// All that one node sends and receives goes at 1 to 5 Mbit/s a link, for long enough that it loses its work
    SlowNode,
    /// A node comes back with an empty folder
    EmptyDisk,
    /// A node comes back with an earlier copy of its folder
    OldDisk,
    /// A node runs on an empty folder or another machine for a while, and goes back to its first disk and witness
    ReplacedDisk,
    /// A node hangs, an empty one takes its name for a while, and the first wakes
    Namesake,
    /// One of a node's files has bits flipped, is cut short or is removed
    Damage,
    /// Large puts fill the cluster until they are refused, and are then deleted
    Fill,
    /// A node is drained for a while, if the cluster has over three
    Drain,
    /// `oncekv purge` runs to its end, or until some nodes crash or lose power
    Purge,
    /// Some or all nodes lose power, and their disks lose or tear what was not flushed. Needs --disks
    PowerCut,
    /// A node's disk stops answering for a while. Needs --disks
    StallDisk,
    /// A node's disk goes on writing, and reads nothing for a while. Needs --disks, and cgroup v1
    HangReads,
    /// A node's disk loses its cache and fails every request, until it is mounted again. Needs --disks
    FailDisk,
    /// The time of day jumps on some nodes. Needs --faketime
    WrongClock,
    /// A drive hangs for a while. Needs --drives
    HangDrive,
    /// A drive leaves an empty mount point for a while. Needs --drives
    UnmountDrive,
    /// A new drive takes one's place. Needs --drives
    SwapDrive,
    /// A drive comes back as an earlier copy. Needs --drives
    OldDrive,
    /// A file on a drive has bits flipped, is cut short or is removed. Needs --drives
    DamageDrive,
    /// A node's drives exchange their paths. Needs --drives
    ExchangeDrives,
}

impl Fault {
    fn loses_data(self) -> bool {
        use Fault::*;
        matches!(
            self,
            EmptyDisk | OldDisk | ReplacedDisk | Namesake | Damage | FailDisk | SwapDrive | OldDrive | DamageDrive
        )
    }

    pub(crate) fn is_of_a_drive(self) -> bool {
        use Fault::*;
        matches!(self, HangDrive | UnmountDrive | SwapDrive | OldDrive | DamageDrive | ExchangeDrives)
    }

    /// Those that can be made on this bench.
    pub fn possible(bench: &Bench) -> Vec<Self> {
        let possible = |fault: &Self| match fault {
            Self::PowerCut | Self::StallDisk | Self::FailDisk => bench.disks.is_some(),
            Self::HangReads => bench.disks.is_some() && crate::cluster::HungReads::are_possible(),
            Self::WrongClock => bench.faketime.is_some(),
            _ => bench.drives || !fault.is_of_a_drive(),
        };
        <Self as clap::ValueEnum>::value_variants().iter().copied().filter(possible).collect()
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Wound {
    Loss,
    Damage,
}

#[derive(Default)]
pub(crate) struct Nemesis {
    wound: Option<Wound>,
    pub drawn: BTreeMap<Fault, u64>,
}

impl Trial {
    fn any_node(&mut self) -> usize {
        self.rng.random_range(self.cluster.all())
    }

    fn some_nodes(&mut self, most: usize) -> Vec<usize> {
        let mut nodes: Vec<_> = self.cluster.all().collect();
        nodes.shuffle(&mut self.rng);
        nodes.truncate(self.rng.random_range(1..=most));
        nodes
    }

    /// Short of a peer's being missed, or past that, or past `repair.after`.
    fn linger(&mut self) -> Result<()> {
        let choices = [0..300, 300..2_500, 300..2_500, 2_500..7_000];
        let time_ms = choices.choose(&mut self.rng).cloned().expect("there are four");
        let time = Duration::from_millis(self.rng.random_range(time_ms));
        self.wait(time)
    }

    fn moment(&mut self, most_ms: u64) -> Result<()> {
        let time = Duration::from_millis(self.rng.random_range(0..most_ms));
        self.wait(time)
    }

    fn partition(&mut self) {
        let (node, count) = (self.any_node(), self.cluster.all().len());
        let others = self.cluster.others(node);
        let pairs = (0..count).flat_map(|from| (0..count).map(move |to| (from, to))).filter(|(from, to)| from != to);
        let (side, other) = (self.some_nodes(count / 2), *others.choose(&mut self.rng).expect("there are others"));
        let shape = self.rng.random_range(0..8);
        let is_cut = |&(from, to): &(usize, usize)| match shape {
            0 | 1 => from == node || to == node,
            2 => side.contains(&from) != side.contains(&to),
            3 => [from, to] == [node, other] || [to, from] == [node, other],
            4 => from == node,
            5 => to == node,
            6 => self.rng.random_bool(0.4),
            _ => true,
        };
        let cuts: Vec<_> = pairs.filter(is_cut).collect();
        cuts.iter().for_each(|&(from, to)| self.cluster.network.cut(from, to));
        let told: Vec<_> = cuts.iter().map(|&(from, to)| format!("{}>{}", name(from), name(to))).collect();
        self.say(format_args!("  cut {}", told.join(" ")));
    }

    fn crash(&mut self, nodes: &[usize], reboot: bool) -> Result<()> {
        let names: Vec<_> = nodes.iter().map(|&node| name(node)).collect();
        self.say(format_args!("  {} {}", if reboot { "reboot" } else { "kill" }, names.join(" ")));
        self.cluster.kill(nodes.iter().copied())?;
        if reboot {
            nodes.iter().for_each(|&node| _ = self.cluster.lose_witness(node));
        }
        Ok(())
    }

    /// Starts them in turn, some later than others.
    fn revive(&mut self, nodes: &[usize]) -> Result<()> {
        for (turn, &node) in nodes.iter().enumerate() {
            if turn == 0 || self.rng.random_bool(0.3) {
                self.linger()?;
            }
            self.say(format_args!("  start {}", name(node)));
            self.cluster.start(node)?;
        }
        Ok(())
    }

    fn bounce(&mut self, nodes: &[usize], reboot: bool) -> Result<()> {
        self.crash(nodes, reboot)?;
        self.revive(nodes)
    }

    /// It may fail. Whatever it has rewritten or erased by then, no live value may change.
    fn purge(&mut self, node: usize) -> Result<()> {
        let mut command = self.client.at(node).command(&self.binary, &["purge"]);
        let mut purge = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
        let patience =
            Duration::from_millis(if self.rng.random_bool(0.3) { 60_000 } else { self.rng.random_range(0..8_000) });
        let exit = eventually(patience, || purge.try_wait()?.context("it is still running"));
        let mut interrupt = || {
            let nodes = self.some_nodes(self.cluster.all().len());
            if self.cluster.bench().disks.is_some() { self.cut_power(&nodes) } else { self.crash(&nodes, false) }?;
            self.revive(&nodes)
        };
        let interrupted = if exit.is_ok() { Ok(()) } else { interrupt() };
        purge.kill()?;
        self.say(format_args!("  purge ended with {}", purge.wait()?));
        interrupted
    }

    fn fill(&mut self, prefix: &str) -> Result<()> {
        let fill = |filler: usize| {
            let (client, mut keys) = (self.client.at(filler), Vec::new());
            loop {
                let key = format!("{prefix}fill/{filler}/{:04}", keys.len());
                keys.push(Change::delete(&key));
                if !matches!(client.write(&Change::put(&key, 2_000_000)), Outcome::Stored { .. }) {
                    return keys;
                }
            }
        };
        let keys: Vec<_> = thread::scope(|scope| {
            let fillers: Vec<_> = (0..6).map(|filler| scope.spawn(move || fill(filler))).collect();
            fillers.into_iter().flat_map(|filler| filler.join().expect("a filler does not panic")).collect()
        });
        self.say(format_args!("  refused after {} puts", keys.len()));
        let node = self.any_node();
        self.bounce(&[node], false)?;
        self.client.must_write_all(&keys)
    }
}

impl Nemesis {
    /// Makes one fault, often beside a partition, and undoes it. `prefix` is where it may put keys.
    pub fn strike(&mut self, trial: &mut Trial, fault: Fault, prefix: &str) -> Result<()> {
        *self.drawn.entry(fault).or_default() += 1;
        if fault.loses_data() {
            self.cure(trial)?;
        }
        trial.say(format_args!("{fault:?}"));
        let node = if fault == Fault::KillLeader || trial.rng.random() { trial.leader()? } else { trial.any_node() };
        if fault == Fault::Partition || (!matches!(fault, Fault::Fill | Fault::Drain) && trial.rng.random_bool(0.3)) {
            trial.partition();
            trial.linger()?;
        }
        let record = matches!(fault, Fault::Purge | Fault::Fill).then(|| trial.client.record.clone());
        record.iter().for_each(|record| record.note_point_risk(PointRisks::begin));
        self.inflict(trial, fault, node, prefix)?;
        record.iter().for_each(|record| record.note_point_risk(PointRisks::end));
        if trial.rng.random_bool(0.3) {
            trial.linger()?;
        }
        if trial.rng.random_bool(0.3) {
            let node = trial.any_node();
            trial.say(format_args!("  reset the connections of {}", name(node)));
            trial.cluster.network.reset(node);
        }
        trial.say("  heal");
        trial.cluster.network.heal();
        trial.linger()
    }

    fn inflict(&mut self, trial: &mut Trial, fault: Fault, node: usize, prefix: &str) -> Result<()> {
        let count = trial.cluster.all().len();
        match fault {
            Fault::KillLeader => trial.bounce(&[node], false),
            Fault::KillSome => {
                let nodes = trial.some_nodes(count - 1);
                trial.bounce(&nodes, false)?;
                trial.moment(400)?;
                trial.bounce(&nodes, false)
            }
            Fault::KillAll => {
                let mut nodes: Vec<_> = trial.cluster.all().collect();
                nodes.shuffle(&mut trial.rng);
                trial.bounce(&nodes, false)
            }
            Fault::Reboot => {
                let nodes = trial.some_nodes(count);
                trial.bounce(&nodes, true)
            }
            Fault::Restart => {
                // A process that has only just begun may not have set up its signals.
                trial.until(|client| client.at(node).call("GET", "/healthz"))?;
                trial.say(format_args!("  stop {}", name(node)));
                trial.cluster.stop(node)?;
                trial.revive(&[node])
            }
            Fault::Freeze => {
                trial.say(format_args!("  freeze {}", name(node)));
                trial.cluster.freeze(node)?;
                trial.linger()?;
                trial.cluster.thaw(node)
            }
            Fault::Partition => trial.linger(),
            Fault::SlowLinks => {
                let megabits = trial.rng.random_range(10..=100);
                trial.say(format_args!("  {megabits} Mbit/s"));
                trial.cluster.slow_all_links(megabits * 1_000_000);
                trial.wait(Duration::from_secs(3))
            }
            Fault::SlowNode => {
                let megabits = trial.rng.random_range(1..=5);
                trial.say(format_args!("  {megabits} Mbit/s to and from {}", name(node)));
                trial.cluster.slow_links_of(node, megabits * 1_000_000);
                trial.wait(Duration::from_secs(12))
            }
            Fault::EmptyDisk | Fault::OldDisk | Fault::Damage => self.wound(trial, fault, node),
            Fault::ReplacedDisk | Fault::Namesake => {
                self.wound = Some(Wound::Loss);
                if fault == Fault::Namesake { trial.wake_beside_namesake(node) } else { trial.replace_disk(node) }
            }
            Fault::Fill => trial.fill(&format!("{prefix}http/")),
            Fault::Drain if count > 3 => {
                let path = format!("/v1/drains/{}", name(node));
                trial.say(format_args!("  drain {}", name(node)));
                trial.until(|client| client.call("PUT", &path))?;
                trial.linger()?;
                let victim = trial.any_node();
                trial.bounce(&[victim], false)?;
                trial.until(|client| client.call("DELETE", &path)).map(drop)
            }
            Fault::Drain => Ok(()),
            Fault::Purge => trial.purge(node),
            Fault::PowerCut => trial.power_cuts(),
            Fault::StallDisk => trial.stall_disk(node),
            Fault::HangReads => trial.hang_reads(node),
            Fault::FailDisk => {
                self.wound = Some(Wound::Loss);
                trial.fail_disk(node)
            }
            Fault::WrongClock => trial.wrong_clocks(),
            Fault::HangDrive | Fault::UnmountDrive | Fault::ExchangeDrives => trial.strike_drive(fault, node),
            Fault::SwapDrive | Fault::OldDrive | Fault::DamageDrive => {
                self.wound = Some(if fault == Fault::DamageDrive { Wound::Damage } else { Wound::Loss });
                trial.strike_drive(fault, node)
            }
        }
    }

    fn wound(&mut self, trial: &mut Trial, fault: Fault, node: usize) -> Result<()> {
        let (data, old) = (trial.cluster.data(node), trial.cluster.old_data(node));
        self.wound = Some(if fault == Fault::Damage { Wound::Damage } else { Wound::Loss });
        if fault == Fault::OldDisk && (!old.exists() || trial.rng.random()) {
            trial.crash(&[node], false)?;
            files::copy(&data, &old)?;
            trial.cluster.start(node)?;
            trial.wait(Duration::from_secs(2))?;
        }
        let harm = *Harm::ALL.choose(&mut trial.rng).expect("there are some");
        let running = fault == Fault::Damage && trial.rng.random();
        let reboot = trial.rng.random();
        if running {
            trial.cluster.freeze(node)?;
        } else {
            trial.crash(&[node], reboot)?;
        }
        match fault {
            Fault::EmptyDisk => trial.cluster.erase(node)?,
            Fault::OldDisk => files::copy(&old, &data)?,
            _ => {
                let part = *Part::ALL.choose(&mut trial.rng).expect("there are some");
                let told = files::harm(&data, part, harm, &mut trial.rng)?;
                trial.say(format_args!("  {told}"));
            }
        }
        // Otherwise a power cut could add harm of its own to this.
        trial.cluster.sync_disk(node)?;
        if running { trial.cluster.thaw(node) } else { trial.revive(&[node]) }
    }

    /// Waits until no node lacks anything that it lost. Only damage excuses a `verify` that fails at first.
    pub fn cure(&mut self, trial: &mut Trial) -> Result<()> {
        match self.wound.take() {
            None => Ok(()),
            Some(Wound::Loss) => trial.settle().map(|_| trial.cluster.forbid_retirements()),
            Some(Wound::Damage) => trial.mend(),
        }
    }
}
