//! The last step of `oncekv recover`: finds a name for each moved value that the recovery has left with none.
//!
//! Invariant: a node lets a stray go only once a key has it, or it has been saved. So this can be cut short, and run again.

use oncekv_service::{Answer, Request, Response, Stray, StrayStep};
use oncekv_types::{Key, NodeId};
use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, VecDeque},
};

/// Each may have 16 MiB.
const GIVEN_AT_ONCE: usize = 16;
/// Of those that leave something to do. Ranges that have just been recovered may need a moment.
const MOST_ROUNDS: usize = 4;

/// A stray, and the nodes that have it.
pub type Held = (Stray, Vec<NodeId>);

/// It takes each step to the cluster, so that the command and the simulator share them.
#[expect(async_fn_in_trait, reason = "a recovery runs on its caller's task")]
pub trait Carrier {
    /// As for [`crate::rescue::plan`].
    async fn ask(&mut self, requests: Vec<Request>) -> Result<Vec<Answer>, String>;
    fn note_name(&mut self, stray: &Stray, name: Key);
    /// For one that no name is both free and safe for. Returns whether the nodes may drop it.
    async fn save(&mut self, stray: &Stray, node: NodeId) -> Result<bool, String>;
}

/// Those that these nodes have, and how many more there may be.
pub async fn list(carrier: &mut impl Carrier, nodes: &[NodeId], only_large: bool) -> Result<(Vec<Held>, u64), String> {
    let (mut held, mut undecided) = (BTreeMap::<Key, Held>::new(), 0);
    let mut left = Vec::from_iter(nodes.iter().map(|&node| (node, Key::default())));
    while !left.is_empty() {
        let request = |(node, from)| Request::Strays { node, step: StrayStep::List { from, only_large } };
        let answers = carrier.ask(left.iter().cloned().map(request).collect()).await?;
        for ((node, _), answer) in std::mem::take(&mut left).into_iter().zip(answers) {
            let Ok(Response::Strays(page)) = answer else {
                undecided += 1;
                continue;
            };
            page.found.into_iter().for_each(|it| held.entry(it.id.clone()).or_insert((it, Vec::new())).1.push(node));
            undecided += page.undecided;
            left.extend(page.next.map(|next| (node, next)));
        }
    }
    Ok((held.into_values().collect(), undecided))
}

/// Call it once all ranges have been forced. Returns how many may be left, as nodes or ranges don't answer.
pub async fn settle_all(carrier: &mut impl Carrier, nodes: &[NodeId]) -> Result<u64, String> {
    let mut rounds = 0;
    loop {
        // The last listing makes the earlier steps durable.
        let (held, undecided) = list(carrier, nodes, false).await?;
        let left = held.len() as u64 + undecided;
        if left == 0 || rounds == MOST_ROUNDS {
            return Ok(left);
        }
        rounds += 1;
        settle(carrier, held).await?;
    }
}

/// Before format 8, call it after each range. The pieces of a large value are then collected within seconds, once all its names
/// are found to lack it.
pub async fn settle_large(carrier: &mut impl Carrier, nodes: &[NodeId]) -> Result<(), String> {
    let (held, _) = list(carrier, nodes, true).await?;
    settle(carrier, held).await
}

async fn settle(carrier: &mut impl Carrier, held: Vec<Held>) -> Result<(), String> {
    for (stray, nodes) in give_names(carrier, held).await? {
        if carrier.save(&stray, nodes[0]).await? {
            carrier.ask(drops(&stray, &nodes)).await?;
        }
    }
    Ok(())
}

/// Returns those whose names are taken.
async fn give_names(carrier: &mut impl Carrier, mut held: Vec<Held>) -> Result<Vec<Held>, String> {
    // Those with only one name to choose from go first. Otherwise the last to be moved gets a name that several want.
    held.sort_by_key(|(stray, _)| (stray.is_certain, Reverse(stray.stamp)));
    let with_name = |held: Held| (if held.0.is_certain { &held.0.new_name } else { &held.0.old_name }.clone(), held);
    let (mut queue, mut nameless) = (VecDeque::from_iter(held.into_iter().map(with_name)), Vec::new());
    while !queue.is_empty() {
        let mut names = BTreeSet::new();
        let count = queue.iter().take(GIVEN_AT_ONCE).take_while(|(name, _)| names.insert(name)).count();
        let (tried, mut needless) = (Vec::from_iter(queue.drain(..count)), Vec::new());
        let give = |(name, (stray, nodes)): &(Key, Held)| Request::Strays {
            node: nodes[0],
            step: StrayStep::Give { id: stray.id.clone(), name: name.clone() },
        };
        let answers = carrier.ask(tried.iter().map(give).collect()).await?;
        for ((name, (stray, nodes)), answer) in tried.into_iter().zip(answers).rev() {
            match answer {
                Ok(Response::Done) => {
                    carrier.note_name(&stray, name);
                    needless.extend(drops(&stray, &nodes[1..]));
                }
                Ok(Response::Written(_)) if name == stray.old_name => nameless.push((stray, nodes)),
                Ok(Response::Written(_)) => queue.push_front((stray.old_name.clone(), (stray, nodes))),
                _ => {}
            }
        }
        carrier.ask(needless).await?;
    }
    Ok(nameless)
}

fn drops(stray: &Stray, nodes: &[NodeId]) -> Vec<Request> {
    nodes.iter().map(|&node| Request::Strays { node, step: StrayStep::Drop(stray.id.clone()) }).collect()
}
