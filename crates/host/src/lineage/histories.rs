//! Seeded histories of a cluster and of a copy of its only node, with every meeting judged against what really happened.

use super::{Kinship::*, *};
use itertools::iproduct;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

const SEALING: Formats = Formats { required: Format::FOURTH, active: Format::FOURTH };

#[derive(Clone, Copy, Debug, PartialEq)]
enum Deed {
    Reboot,
    Restart,
    Join,
    /// By a drain or by `recover`, and `forget`.
    Shrink,
    Replace,
    FinishUpgrade,
    RunOldRelease,
    JoinUnderOldRelease,
}

/// Nodes that run together.
#[derive(Clone, Debug)]
struct Side {
    nodes: Vec<Lineage>,
    /// Those of the nodes.
    folders: Vec<FolderId>,
    /// Of the first node.
    epoch: Epoch,
    /// The truth: each deed with a random number, which stands for the writes that followed it.
    past: Vec<(Deed, u64)>,
    /// Folders that it has left behind, and copies from when it had several nodes.
    former: Vec<Lineage>,
}

impl Side {
    fn is_alone(&self) -> bool {
        self.nodes.len() == 1
    }

    fn is_sealed(&self) -> bool {
        self.nodes[0].is_sealed()
    }

    /// For a step, which only the first node takes.
    fn number(&self, rng: &mut StdRng) -> u64 {
        step_number(self.folders[0], rng.random())
    }

    /// Whether a node with this sealed lineage would take that folder for a member, on the word of its records.
    fn proves_a_member(&self, own: &Lineage, other: &Lineage, folder: FolderId) -> bool {
        own.is_sealed && own.outweighs(other) && self.folders.contains(&folder) && own.shows_no_step_of(other, folder)
    }

    fn start(&mut self, rng: &mut StdRng) {
        if let Some(next) = self.nodes[0].with_epoch(self.epoch, self.number(rng)).filter(|_| self.is_alone()) {
            self.nodes[0] = next;
        }
    }

    fn link(&mut self, mut is_alone: bool, rng: &mut StdRng) {
        for (callee, caller) in iproduct!(0..self.nodes.len(), 0..self.nodes.len()).filter(|(a, b)| a != b) {
            let (own, other) = (&self.nodes[callee], &self.nodes[caller]);
            assert_eq!(own.kinship(other), OneHistory, "members are kept apart: {self:?}");
            if let Some(next) = own.before_a_link(other, std::mem::take(&mut is_alone), self.number(rng)) {
                self.nodes[callee] = next;
            }
        }
    }

    fn join(&mut self, keeps_lineage: bool, rng: &mut StdRng) {
        let was_alone = self.is_alone();
        if let Some(next) = self.nodes[0].before_a_join(self.number(rng)).filter(|_| was_alone) {
            self.nodes[0] = next;
        }
        self.nodes.push(if keeps_lineage { self.nodes[0].clone() } else { Lineage::default() });
        self.folders.push(FolderId(rng.random()));
        self.link(was_alone, rng);
    }

    fn act(&mut self, deed: Deed, rng: &mut StdRng) {
        let node = rng.random_range(0..self.nodes.len());
        match deed {
            Deed::Reboot | Deed::Restart => {
                self.epoch = if deed == Deed::Reboot { Epoch(rng.random()) } else { self.epoch };
                self.start(rng);
            }
            Deed::Join => self.join(true, rng),
            Deed::Shrink | Deed::Replace if self.is_alone() => return,
            Deed::Shrink => {
                let survivor = self.nodes.swap_remove(node);
                self.folders = vec![self.folders[node]];
                self.former.extend(std::mem::replace(&mut self.nodes, vec![survivor]));
            }
            Deed::Replace => {
                self.former.push(self.nodes[node].clone());
                self.folders[node] = FolderId(rng.random());
                self.nodes[node] = self.nodes[(node + 1) % self.nodes.len()].clone();
            }
            Deed::FinishUpgrade => self.nodes.iter_mut().for_each(|node| *node = node.clone().at(SEALING)),
            Deed::RunOldRelease | Deed::JoinUnderOldRelease if self.is_sealed() => return,
            Deed::RunOldRelease => {
                self.nodes[node] = Lineage::default();
                self.start(rng);
            }
            Deed::JoinUnderOldRelease if rng.random() => self.join(false, rng),
            Deed::JoinUnderOldRelease => {
                self.nodes = vec![Lineage::default(); self.nodes.len() + 1];
                self.folders.push(FolderId(rng.random()));
            }
        }
        self.link(false, rng);
        self.past.push((deed, rng.random()));
    }

    fn since_parting<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = Deed> {
        self.past.iter().filter(|it| !other.past.contains(it)).map(|(deed, _)| *deed)
    }

    /// As the other side finds it when it calls. A lone node has been started, and was spared its step only if it may be.
    fn called_by(&self, caller: &Lineage, rng: &mut StdRng) -> Lineage {
        let mut side = self.clone();
        if side.nodes[0].kinship(caller) != OneHistory || !side.nodes[0].is_spared_by(caller) {
            side.start(rng);
        }
        side.nodes.swap_remove(0)
    }
}

fn was_dropped(side: &Side) -> bool {
    side.past.iter().any(|it| matches!(it.0, Deed::RunOldRelease | Deed::JoinUnderOldRelease))
}

/// A copy of a lone node catches up if the cluster grew from the run in which it was made, and calls in time.
fn assert_copy_is_let_in(real: &Side, rng: &mut StdRng) {
    let (copy, mut grown) = (Side { epoch: Epoch(rng.random()), ..real.clone() }, real.clone());
    grown.act(Deed::Join, rng);
    grown.act(Deed::FinishUpgrade, rng);
    assert_eq!(meet(&copy, &grown, rng), OneHistory, "a copy is kept out: {grown:?}");
}

/// Returns the verdict on `side`.
fn meet(side: &Side, other: &Side, rng: &mut StdRng) -> Kinship {
    let caller = other.nodes.choose(rng).unwrap();
    let own = side.called_by(caller, rng);
    let (verdict, story) = (own.kinship(caller), || format!("{side:?} is called by {other:?}"));
    let has_grown = |side: &Side, other| side.since_parting(other).any(|deed| deed == Deed::Join);
    if side.since_parting(other).next().is_some() && other.is_sealed() {
        assert_ne!(verdict, OneHistory, "two histories link: {}", story());
        let is_taken = |(lineage, &folder)| other.proves_a_member(caller, lineage, folder);
        assert!(
            !side.nodes.iter().zip(&side.folders).any(is_taken) || side.is_alone(),
            "records join them: {}",
            story()
        );
        assert!(!other.proves_a_member(caller, &own, side.folders[0]), "records join them: {}", story());
    }
    if !side.is_alone() || (has_grown(side, other) && !was_dropped(side)) {
        assert_ne!(verdict, Outgrown, "a cluster is written off: {}", story());
    }
    let has_stayed_alone =
        side.since_parting(other).all(|deed| !matches!(deed, Deed::Join | Deed::JoinUnderOldRelease));
    // To seal an empty lineage counts as a growth, as it must in a cluster that grew under an earlier release.
    let has_own_root = own.steps.first() == Some(&ROOT) && caller.steps.first() != Some(&ROOT);
    if has_stayed_alone && !has_own_root && other.is_sealed() && !was_dropped(other) && !was_dropped(side) {
        assert_ne!(verdict, Apart, "a lone copy goes on: {}", story());
    }
    verdict
}

#[test]
fn a_copy_and_its_joiners_never_link_with_a_sealed_cluster_or_have_it_written_off() {
    use Deed::*;
    let deeds = [Reboot, Restart, Join, Shrink, Replace, FinishUpgrade, RunOldRelease, JoinUnderOldRelease];
    let mut verdicts = Vec::new();
    for seed in 0..30_000 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let founder = if rng.random() { Lineage::default().at(SEALING) } else { Lineage::default() };
        let nodes = vec![founder; rng.random_range(1..=2)];
        let folders = nodes.iter().map(|_| FolderId(rng.random())).collect();
        let mut real = Side { nodes, folders, epoch: Epoch(1), past: Vec::new(), former: Vec::new() };
        real.start(rng);
        let (mut copy, mut old_disks, mut were_alone) = (None::<Side>, Vec::new(), Vec::new());
        for _ in 0..12 {
            match real.is_alone() {
                true => were_alone.push(real.folders[0]),
                false => old_disks.extend(real.nodes.clone().into_iter().zip(real.folders.clone())),
            }
            real.act(*deeds.choose(rng).unwrap(), rng);
            // See the case `old-founder-disk-turned-away` for a folder that has run alone.
            let may_return = |folder| real.is_sealed() && real.folders.contains(folder) && !were_alone.contains(folder);
            for (old, folder) in old_disks.iter().filter(|(_, folder)| !real.is_alone() && may_return(folder)) {
                let is_let_in =
                    |own: &Lineage| own.kinship(old) == OneHistory || real.proves_a_member(own, old, *folder);
                assert!(real.nodes.iter().all(is_let_in), "a member's old disk is kept out: {old:?} by {real:?}");
            }
            for (own, former) in iproduct!(&real.nodes, &real.former) {
                assert_ne!(own.kinship(former), Outgrown, "a former node has it written off: {real:?}");
                if !was_dropped(&real) && (!former.is_empty() || own.steps.iter().all(|&step| step == ROOT)) {
                    assert_eq!(own.kinship(former), OneHistory, "an old disk is kept out: {real:?}");
                }
            }
            if real.is_alone() && real.nodes[0].ends_alone() {
                assert_copy_is_let_in(&real, &mut StdRng::seed_from_u64(!seed));
            }
            match &mut copy {
                None if real.is_alone() && rng.random() => {
                    copy = Some(Side { epoch: Epoch(rng.random()), ..real.clone() })
                }
                // Nothing tells apart two sides that have both grown under an earlier release.
                Some(copy) if rng.random() => {
                    copy.start(rng);
                    copy.act(*deeds[..6].choose(rng).unwrap(), rng);
                }
                _ => {}
            }
            let Some(copy) = &copy else { continue };
            // A node that is alone calls nobody.
            for (side, other) in [(copy, &real), (&real, copy)].into_iter().filter(|(_, other)| !other.is_alone()) {
                verdicts.push(meet(side, other, rng));
            }
        }
    }
    assert!([OneHistory, Outgrown, Apart].iter().all(|verdict| verdicts.contains(verdict)));
}
