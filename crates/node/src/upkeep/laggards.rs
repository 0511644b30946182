//! Finds the members of a range that lack what it has committed. What a forced recovery would need, were one of them the only
//! survivor, has to stay for as long as there are any.

use crate::{
    cx::Cx,
    reads,
    routing::{Router, Who},
    task::{FIND_WITHIN, Served, survive},
};
use oncekv_types::{Key, Span};
use oncekv_wire::{Laggards, Op, Reply};
use std::collections::BTreeSet;

/// For the members that are only a round trip behind.
const WAIT_TICKS: usize = 3;

/// Serves [`Op::Laggards`].
pub async fn find(cx: &Cx, key: &Key) -> Served<Laggards> {
    reads::confirm(cx, &Span::only(key)).await?;
    let mut target = None;
    for ticks in 0.. {
        let laggards = cx.with(|replicas, env| {
            let own = replicas.serving(key).filter(|own| own.group().is_leader()).ok_or_else(|| env.elsewhere(key))?;
            let (range, index, stamp) =
                *target.get_or_insert((own.range().id, own.group().committed(), own.stamps().last));
            let nodes = own.range().nodes().filter(|&node| own.group().matched(node) < index).collect();
            let laggards = Laggards { nodes, span: own.range().span.clone(), stamp };
            (own.range().id == range).then_some(laggards).ok_or_else(|| env.elsewhere(key))
        })?;
        if laggards.nodes.is_empty() || ticks >= WAIT_TICKS {
            return Ok(laggards);
        }
        cx.tick().await;
    }
    unreachable!("the wait is bounded")
}

/// Those of several ranges.
#[derive(Default)]
pub struct Survey(Vec<Laggards>);

impl Survey {
    /// Asks the leader of each range that has any of the keys. Needs format 8.
    pub async fn of(cx: &Cx, router: &Router, keys: BTreeSet<Key>) -> Served<Self> {
        let (mut survey, mut done_before) = (Self::default(), Key::default());
        for key in keys {
            if key >= done_before {
                let call = router.call(&key, Who::Leader, cx.now() + FIND_WITHIN, Op::Laggards(key.clone()));
                match survive(call.await)? {
                    Some((_, Reply::Laggards(laggards))) => {
                        cx.env(|env| laggards.nodes.iter().for_each(|&node| env.peers.watch(node)));
                        done_before = laggards.span.end.clone();
                        survey.0.push(laggards);
                    }
                    _ => done_before = cx.env(|env| env.routes.find(&key).map_or(key, |it| it.range.span.end.clone())),
                }
            }
        }
        Ok(survey)
    }

    /// `None` if the key's range has not answered.
    pub fn at(&self, key: &Key) -> Option<&Laggards> {
        self.0.iter().find(|laggards| laggards.span.contains(key))
    }
}
