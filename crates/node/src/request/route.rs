//! Finds the node to ask about a key. Routes are only hints, so it keeps trying until a node accepts.

use crate::{
    core::Core,
    task::{Cx, Fail, Served},
};
use oncekv_replication::Surroundings;
use oncekv_types::{Error, Key, Moment, NodeId, Route};
use oncekv_wire::{Op, Refusal, Reply};
use rand::seq::IteratorRandom;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Who {
    Leader,
    /// Any replica at first, this node's if it has one, and then the leader.
    Reader,
}

enum Lead {
    Found(Route, NodeId),
    /// This node may know more.
    Ask(NodeId),
    Wait,
}

impl Core {
    fn lead(&mut self, key: &Key) -> Lead {
        let route = self.routes.find(key).cloned();
        if let Some((route, leader)) = route.as_ref().and_then(|route| Some((route, route.leader?))) {
            self.watch(leader);
            let deposed =
                leader == self.id && !self.replicas.get(&route.range.id).is_some_and(|own| own.group.is_leader());
            if self.peers.is_up(leader) && !deposed {
                return Lead::Found(route.clone(), leader);
            }
        }
        // Usually a member. Now and then any node, in case all the members have changed.
        let members: Vec<_> =
            route.iter().flat_map(|route| route.range.nodes()).filter(|&node| node != self.id).collect();
        members.iter().for_each(|&node| self.watch(node));
        let member = members.into_iter().filter(|&node| self.peers.is_up(node)).choose(&mut self.rng);
        let anyone = self.peers.all.keys().copied().choose(&mut self.rng);
        member.filter(|_| !self.peers.tick.is_multiple_of(4)).or(anyone).map_or(Lead::Wait, Lead::Ask)
    }

    fn any_reader(&mut self, key: &Key) -> Option<NodeId> {
        if self.owner(key).is_some_and(|replica| replica.serves()) && !self.peers.own.stalled {
            return Some(self.id);
        }
        let voters: Vec<_> = self.routes.find(key)?.range.voters().filter(|&node| node != self.id).collect();
        voters.iter().for_each(|&node| self.watch(node));
        voters.into_iter().filter(|&node| self.peers.is_able(node)).choose(&mut self.rng)
    }
}

/// A node that is up, and that leads the key's range by the route returned.
pub async fn find_leader(cx: &Cx, key: &Key, deadline: Moment) -> Served<(Route, NodeId)> {
    loop {
        match cx.with(|core| core.lead(key)) {
            Lead::Found(route, leader) => return Ok((route, leader)),
            _ if cx.now() >= deadline => return Err(Error::Unavailable.into()),
            // Requests for one range share one inquiry a tick.
            Lead::Ask(node) if cx.with(|core| core.may_locate(key)) => cx.core().tell(node, Op::Locate(key.clone())),
            Lead::Ask(_) | Lead::Wait => {}
        }
        cx.news().await;
    }
}

/// After a refusal, waits unless the route has already changed from the one that was tried.
pub async fn await_other_route(cx: &Cx, key: &Key, tried: &Route, deadline: Moment) -> Served<()> {
    if cx.now() >= deadline {
        return Err(Error::Unavailable.into());
    }
    if cx.with(|core| core.routes.find(key) == Some(tried)) {
        // The node that refused may be the last to know.
        let other =
            cx.with(|core| tried.range.nodes().filter(|&node| Some(node) != tried.leader).choose(&mut core.rng));
        if let Some(node) = other.filter(|_| cx.with(|core| core.may_locate(key))) {
            cx.core().tell(node, Op::Locate(key.clone()));
        }
        cx.news().await;
    }
    Ok(())
}

/// For calls that may safely be served twice. Returns the reply, and who gave it.
pub async fn routed(cx: &Cx, key: &Key, who: Who, deadline: Moment, op: Op) -> Served<(NodeId, Reply)> {
    let answer_by = deadline + (super::ANSWER_WITHIN - super::FIND_WITHIN);
    if let Some(node) = cx.with(|core| (who == Who::Reader).then(|| core.any_reader(key)).flatten()) {
        match cx.call(node, op.clone(), deadline).await {
            Err(Fail::Lost | Fail::Refused(Refusal::Elsewhere(_))) => {}
            other => return Ok((node, other?)),
        }
    }
    loop {
        let (route, leader) = find_leader(cx, key, deadline).await?;
        match cx.call(leader, op.clone(), answer_by).await {
            Err(Fail::Lost | Fail::Refused(Refusal::Elsewhere(_))) => {
                await_other_route(cx, key, &route, deadline).await?
            }
            other => return Ok((leader, other?)),
        }
    }
}

impl Core {
    fn may_locate(&mut self, key: &Key) -> bool {
        let near = self.routes.at_or_before(key).map(|route| route.range.id).unwrap_or_default();
        self.requests.located.insert(near)
    }
}
