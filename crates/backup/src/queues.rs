//! Chooses the next part to save, and which of its replicas to read it from, so that all disks work until the end.

use rand::seq::SliceRandom;
use std::collections::{HashMap, HashSet};

#[derive(Default)]
struct Node {
    running: usize,
    /// Those that it holds. Some may have been taken through another node.
    parts: Vec<usize>,
}

pub struct Queues<'a> {
    nodes: HashMap<&'a str, Node>,
    taken: HashSet<usize>,
}

impl<'a> Queues<'a> {
    /// Takes each part's number and nodes. A part with none goes to the node "".
    pub fn new(parts: impl Iterator<Item = (usize, &'a [String])>) -> Self {
        let mut nodes = HashMap::<_, Node>::new();
        for (number, urls) in parts {
            let urls = urls.iter().map(String::as_str).chain(urls.is_empty().then_some(""));
            urls.for_each(|url| nodes.entry(url).or_default().parts.push(number));
        }
        // So that machines seldom want the same part.
        nodes.values_mut().for_each(|node| node.parts.shuffle(&mut rand::rng()));
        Self { nodes, taken: HashSet::new() }
    }

    /// From the node that we are reading least from. Call [`Queues::release`] afterwards.
    pub fn take(&mut self) -> Option<(usize, &'a str)> {
        loop {
            let waiting = self.nodes.iter_mut().filter(|(_, node)| !node.parts.is_empty());
            let (url, node) = waiting.min_by_key(|(_, node)| node.running)?;
            let number = node.parts.pop().expect("it is not empty");
            if self.taken.insert(number) {
                node.running += 1;
                return Some((number, url));
            }
        }
    }

    pub fn release(&mut self, url: &str) {
        self.nodes.get_mut(url).expect("it was taken from").running -= 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use itertools::Itertools;

    #[test]
    fn each_part_is_taken_once_and_from_an_idle_node() {
        let urls = ["a", "b", "c"].map(String::from);
        let mut queues = Queues::new((0..9).map(|number| (number, &urls[..if number < 8 { 3 } else { 0 }])));
        let first: Vec<_> = (0..4).map(|_| queues.take().unwrap()).collect();
        assert!(first.iter().map(|(_, url)| url).all_unique());
        queues.release("b");
        let rest: Vec<_> = std::iter::from_fn(|| queues.take()).collect();
        assert_eq!(rest[0].1, "b");
        assert!(first.iter().chain(&rest).map(|(number, _)| *number).sorted().eq(0..9));
    }
}
