//! Seeded histories of a cluster and of a copy of its only node, with every meeting judged against what really happened.

use super::{Kinship::*, *};
use itertools::iproduct;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Deed {
    Reboot,
    Restart,
    Join,
    /// By a drain or by `recover`, and `forget`.
    Shrink,
    Replace,
}

/// Nodes that run together.
#[derive(Clone, Debug)]
struct Side {
    nodes: Vec<Lineage>,
    /// Of the first node.
    epoch: Epoch,
    /// The truth: each deed with a random number, which stands for the writes that followed it.
    past: Vec<(Deed, u64)>,
    /// Folders that it has left behind, and copies from when it had several nodes.
    former: Vec<Lineage>,
}

impl Side {
    /// Of so many folders from before format 4, once they have started.
    fn raised(nodes: usize, rng: &mut StdRng) -> Self {
        let epoch = Epoch(rng.random());
        let lineage = Lineage::default().raised((nodes == 1).then_some(epoch), rng.random());
        let past = [(Deed::Reboot, rng.random())].into_iter().chain((nodes > 1).then_some((Deed::Join, 0))).collect();
        Self { nodes: vec![lineage; nodes], epoch, past, former: Vec::new() }
    }

    fn founded(nodes: usize, rng: &mut StdRng) -> Self {
        let nodes = vec![Lineage::default().sealed(); nodes];
        let mut side = Self { nodes, epoch: Epoch(1), past: Vec::new(), former: Vec::new() };
        side.start(rng);
        side
    }

    fn is_alone(&self) -> bool {
        self.nodes.len() == 1
    }

    fn start(&mut self, rng: &mut StdRng) {
        if let Some(next) = self.nodes[0].with_epoch(self.epoch, rng.random()).filter(|_| self.is_alone()) {
            self.nodes[0] = next;
        }
    }

    fn link(&mut self, mut is_alone: bool, rng: &mut StdRng) {
        for (callee, caller) in iproduct!(0..self.nodes.len(), 0..self.nodes.len()).filter(|(a, b)| a != b) {
            let (own, other) = (&self.nodes[callee], &self.nodes[caller]);
            assert_eq!(own.kinship(other), OneHistory, "members are kept apart: {self:?}");
            if let Some(next) = own.before_a_link(other, std::mem::take(&mut is_alone), rng.random()) {
                self.nodes[callee] = next;
            }
        }
    }

    fn join(&mut self, rng: &mut StdRng) {
        let was_alone = self.is_alone();
        if let Some(next) = self.nodes[0].before_a_join(rng.random()).filter(|_| was_alone) {
            self.nodes[0] = next;
        }
        self.nodes.push(self.nodes[0].clone());
        self.link(was_alone, rng);
    }

    fn act(&mut self, deed: Deed, rng: &mut StdRng) {
        let node = rng.random_range(0..self.nodes.len());
        match deed {
            Deed::Reboot | Deed::Restart => {
                self.epoch = if deed == Deed::Reboot { Epoch(rng.random()) } else { self.epoch };
                self.start(rng);
            }
            Deed::Join => self.join(rng),
            Deed::Shrink | Deed::Replace if self.is_alone() => return,
            Deed::Shrink => {
                let survivor = self.nodes.swap_remove(node);
                self.former.extend(std::mem::replace(&mut self.nodes, vec![survivor]));
            }
            Deed::Replace => {
                self.former.push(self.nodes[node].clone());
                self.nodes[node] = self.nodes[(node + 1) % self.nodes.len()].clone();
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
        if side.nodes[0].kinship(caller) != OneHistory || !side.nodes[0].ends_alone() {
            side.start(rng);
        }
        side.nodes.swap_remove(0)
    }
}

/// A copy of a lone node catches up if the cluster grew from the run in which it was made, and calls in time.
fn assert_copy_is_let_in(real: &Side, rng: &mut StdRng) {
    let (copy, mut grown) = (Side { epoch: Epoch(rng.random()), ..real.clone() }, real.clone());
    grown.act(Deed::Join, rng);
    assert_eq!(meet(&copy, &grown, rng), OneHistory, "a copy is kept out: {grown:?}");
}

/// Returns the verdict on `side`.
fn meet(side: &Side, other: &Side, rng: &mut StdRng) -> Kinship {
    let caller = other.nodes.choose(rng).unwrap();
    let own = side.called_by(caller, rng);
    let (verdict, story) = (own.kinship(caller), || format!("{side:?} is called by {other:?}"));
    let has_grown = |side: &Side, other| side.since_parting(other).any(|deed| deed == Deed::Join);
    if side.since_parting(other).next().is_some() {
        assert_ne!(verdict, OneHistory, "two histories link: {}", story());
    }
    if !side.is_alone() || has_grown(side, other) {
        assert_ne!(verdict, Outgrown, "a cluster is written off: {}", story());
    } else {
        assert_ne!(verdict, Apart, "a lone copy goes on: {}", story());
    }
    verdict
}

#[test]
fn a_copy_and_its_joiners_never_link_with_the_cluster_or_have_it_written_off() {
    use Deed::*;
    let deeds = [Reboot, Restart, Join, Shrink, Replace];
    let mut verdicts = Vec::new();
    for seed in 0..30_000 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (nodes, is_raised) = (rng.random_range(1..=2), rng.random());
        let mut real = if is_raised { Side::raised(nodes, rng) } else { Side::founded(nodes, rng) };
        // It was made before format 4, and is raised by itself.
        let mut copy = (is_raised && rng.random()).then(|| Side::raised(1, rng));
        for _ in 0..12 {
            real.act(*deeds.choose(rng).unwrap(), rng);
            for (own, former) in iproduct!(&real.nodes, &real.former) {
                assert_eq!(own.kinship(former), OneHistory, "an old disk is kept out: {real:?}");
            }
            if real.is_alone() && real.nodes[0].ends_alone() {
                assert_copy_is_let_in(&real, &mut StdRng::seed_from_u64(!seed));
            }
            match &mut copy {
                None if real.is_alone() && rng.random() => {
                    copy = Some(Side { epoch: Epoch(rng.random()), ..real.clone() })
                }
                Some(copy) if rng.random() => {
                    copy.start(rng);
                    copy.act(*deeds.choose(rng).unwrap(), rng);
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
