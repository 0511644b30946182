//! Keeps a node that returns from reviving ranges that an operator has given up while it was away.
//!
//! Two such nodes are a majority of the old range, and no vote or fence would stop them. So each replica is silent until
//! the node has asked its peers what has become of the range, and one of these holds:
//!
//! - The node was away for less than [`LONG_ABSENCE`], which is less than `recover` waits.
//! - Every other voter has answered, and so have enough of the nodes which any of them knows that `recover` would have told
//!   one (`env/roll.rs`). A member with no vote counts as any other node, as it would once repair had removed it.
//! - A member answers whose own replica is not silent.
//!
//! A node that an operator has excused counts as having answered. A node that has kept its witness through a long absence
//! also asks for [`successors`]. A range that `recover` has just made is silent too, until it has been [announced](force::announce).
//!
//! Later it asks the same about any range that has no leader. See `journal/given-up-nodes.md`.

use super::{force, successors};
use crate::{
    Now,
    cx::Cx,
    env::Env,
    replicas::{Replica, Replicas, membership},
    task::{FIND_WITHIN, Served, survive},
};
use futures_util::future::try_join_all;
use oncekv_placement::rescue::{LONG_ABSENCE, WAIT, era};
use oncekv_replication::Surroundings;
use oncekv_service::{Request, Response};
use oncekv_types::{ClusterTime, Generation, Key, Member, NodeId, NodeInfo, RangeId, Route, Span, Term, node_key};
use oncekv_wire::{Op, Reply};
use rand::seq::IteratorRandom;
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

const PATIENCE: Duration = Duration::from_secs(1);
const BETWEEN_ROUNDS: Duration = Duration::from_millis(200);
/// A node that is not pinged counts as down, and the warning must name only those that are.
const WATCH_ALL_AFTER_ROUNDS: u32 = 5;
const WARN_AFTER_ROUNDS: u32 = 15;
/// About a minute. The nodes that it waits for may have changed.
const WARN_EVERY_ROUNDS: u32 = 300;
/// How many peers are asked about every range, even if no range has to hear from all.
const SAMPLED_PEERS: usize = 4;

/// Call before the node's clock is set to `now`. A process that hung is no different from one that was stopped. And a
/// clock that proves to be behind by more than `recover`'s margin may have made a long absence seem brief.
pub fn notice_pause(replicas: &mut Replicas, env: &mut Env, now: Now) {
    if now.moment - env.now.moment >= LONG_ABSENCE || env.clock.take_first_leap() >= WAIT - LONG_ABSENCE {
        replicas.unconfirm_all();
        env.end_long_pause();
    }
}

/// The absence before this start goes on until the first round ends, and is a long one from `long_from`.
pub async fn rejoin_forever(cx: Cx, long_from: ClusterTime) -> Served<()> {
    run_round(&cx, Round::First { long_from }).await?;
    let mut unfinished_rounds = 0;
    loop {
        if run_round(&cx, Round::Later).await? {
            unfinished_rounds = 0;
            cx.tick().await;
        } else {
            unfinished_rounds += 1;
            if unfinished_rounds >= WATCH_ALL_AFTER_ROUNDS {
                cx.env(watch_all);
            }
            if unfinished_rounds % WARN_EVERY_ROUNDS == WARN_AFTER_ROUNDS {
                cx.with(|replicas, env| warn_of_wait(replicas, env));
            }
            cx.sleep(BETWEEN_ROUNDS).await;
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Round {
    /// Nobody is known to be up yet, so it asks all, and waits only briefly.
    First { long_from: ClusterTime },
    /// It asks those that are up.
    Later,
}

impl Round {
    /// Call once, when peers have had their chance to tell the time.
    fn ends_brief_absence(self, cx: &Cx) -> bool {
        let Self::First { long_from } = self else { return false };
        cx.env(|env| {
            let is_brief = env.clock.rising_time() < long_from;
            env.end_absence(!is_brief);
            is_brief
        })
    }
}

/// Returns whether it has settled all the replicas that were unconfirmed when it began.
async fn run_round(cx: &Cx, round: Round) -> Served<bool> {
    let began = cx.now();
    let ranges: Vec<_> = cx.with(|replicas, _| replicas.unconfirmed().map(|it| it.range().id).collect());
    if ranges.is_empty() {
        cx.env(|env| env.roll.set_introduced(BTreeSet::new()));
        round.ends_brief_absence(cx);
        return Ok(true);
    }
    let informants = cx.with(|replicas, env| informants(replicas, env));
    let mut questions = cx.with(|replicas, env| questions(replicas, env, &informants));
    let mut patience = PATIENCE;
    if round == Round::Later {
        questions.retain(|&node, _| cx.env(|env| env.peers.is_up(node)));
        patience = FIND_WITHIN;
    }
    let ask = |(node, ranges)| async move { Served::Ok(ask(cx, node, ranges, patience).await?.then_some(node)) };
    let answered: BTreeSet<_> = try_join_all(questions.into_iter().map(ask)).await?.into_iter().flatten().collect();
    cx.with(membership::remove_obsolete);
    let (mut introduced, mut named) = (BTreeSet::new(), BTreeSet::new());
    if cx.with(|replicas, env| needs_strangers(replicas, env)) {
        let fellows = cx.with(|replicas, env| fellow_members(replicas, env));
        let meet = |&node| async move { Served::Ok(meet_peers_of(cx, node, patience).await?.map(|it| (node, it))) };
        for (fellow, peers) in try_join_all(fellows.intersection(&answered).map(meet)).await?.into_iter().flatten() {
            introduced.insert(fellow);
            named.extend(peers);
        }
    }
    cx.env(|env| env.roll.set_introduced(named));
    let was_away_briefly = round.ends_brief_absence(cx);
    let denials = &successors::ask(cx, cx.with(|replicas, env| ranges_of_members(replicas, env, &answered))).await?;
    let answers = &Answers { answered, informants, introduced };
    let settle = |range| async move {
        let has_no_successor = cx.with(|replicas, env| {
            let Some(own) = replicas.get(range) else { return false };
            let others = other_members(own, env);
            let has_answered = |node| answers.has_told_of_all(node) || env.peers.is_excused(node);
            denials.cover(range, &others, env)
                && successors::awaited_by_sole_voter(own, &others, env).into_iter().all(has_answered)
        });
        let exists = has_no_successor
            && (was_away_briefly || still_exists(cx, range, answers).await?)
            && force::announce(cx, range).await?;
        // Otherwise the answers may be from before another absence.
        let confirmed = exists && cx.now() - began < LONG_ABSENCE;
        if confirmed {
            cx.with(|replicas, _| replicas.confirm(range));
        }
        Served::Ok(confirmed)
    };
    Ok(!try_join_all(ranges.into_iter().map(settle)).await?.contains(&false))
}

/// Of one round. A node was asked about the ranges that it is a member of, or about all if it is among the `informants`.
struct Answers {
    answered: BTreeSet<NodeId>,
    informants: BTreeSet<NodeId>,
    /// The fellow members whose peers this node has met.
    introduced: BTreeSet<NodeId>,
}

impl Answers {
    fn has_told_of_all(&self, node: NodeId) -> bool {
        self.informants.contains(&node) && self.answered.contains(&node)
    }
}

/// Those that have answered know of no range that has taken its place.
async fn still_exists(cx: &Cx, range: RangeId, answers: &Answers) -> Served<bool> {
    let Answers { answered, informants, introduced } = answers;
    let Some(mut others) = cx.with(|replicas, env| replicas.get(range).map(|own| other_members(own, env))) else {
        return Ok(false);
    };
    let was_asked = |node| informants.contains(&node) || others.iter().any(|member| member.node == node);
    let unrecorded = cx.with(|replicas, env| replicas.get(range).map(|own| unrecorded(own, env)).transpose())?;
    let has_answered =
        |node| (was_asked(node) && answered.contains(&node)) || unrecorded.iter().flatten().any(|&it| it == node);
    let has_heard_all = |env: &mut Env| {
        let is_excused = |node| env.peers.is_excused(node);
        others.iter().all(|it| !it.role.votes() || introduced.contains(&it.node) || is_excused(it.node))
            && env.roll.is_heard(&env.peers, |node| has_answered(node) || is_excused(node))
    };
    if cx.env(has_heard_all) {
        return Ok(true);
    }
    others.retain(|member| answered.contains(&member.node));
    for member in others {
        // A silent replica doesn't give its state.
        if survive(cx.call(member.node, Op::ReadState(range), cx.now() + FIND_WITHIN).await)?.is_some() {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The peers that releases 0.1.0 and 0.2.0 have forgotten, by this replica of the system range, which alone can tell the others.
///
/// A replica that lags may only have missed a record. But a node gets no data until a majority has its record, and those wait for it.
pub(super) fn unrecorded(own: &Replica, env: &Env) -> Served<Vec<NodeId>> {
    let has_records = own.range().id == RangeId::SYSTEM && own.is_complete() && era(own.range().generation) == 0;
    let mut nodes = Vec::new();
    for (node, info) in env.peers.iter().filter(|_| has_records && env.settings.follows_unmarked_forgets) {
        let (key, group) = (node_key(&info.name), own.group());
        let is_touched =
            group.unapplied(group.last().index).zip(group.applied().index.following()).any(|(command, index)| {
                own.may_change(&Span::only(&key), group.position(index).expect("the log holds it"), command)
            });
        nodes.extend((!is_touched && env.store.view().item(&key)?.is_none()).then_some(node));
    }
    Ok(nodes)
}

/// Nodes may have joined after this one was lost, and before its fellow was. Returns those that it names, if it answers.
pub(super) async fn meet_peers_of(cx: &Cx, fellow: NodeId, patience: Duration) -> Served<Option<Vec<NodeId>>> {
    let question = Op::Client(Request::Routes(Span::system()));
    let reply = survive(cx.call(fellow, question, cx.now() + patience).await)?;
    let Some(Reply::Client(Response::Routes { nodes, .. })) = reply else { return Ok(None) };
    let named = nodes.iter().map(NodeInfo::id).collect();
    cx.env(|env| {
        for info in nodes {
            if !env.peers.knows(info.id()) || env.peers.is_visitor(info.id()) {
                env.hear_of(info);
            }
        }
    });
    Ok(Some(named))
}

/// The silent ranges that each of these nodes is a member of.
fn ranges_of_members(replicas: &Replicas, env: &Env, nodes: &BTreeSet<NodeId>) -> BTreeMap<NodeId, Vec<RangeId>> {
    let mut ranges = BTreeMap::<_, Vec<_>>::new();
    for replica in replicas.unconfirmed() {
        for member in other_members(replica, env).iter().filter(|member| nodes.contains(&member.node)) {
            ranges.entry(member.node).or_default().push(replica.range().id);
        }
    }
    ranges
}

fn fellow_members(replicas: &Replicas, env: &Env) -> BTreeSet<NodeId> {
    replicas.unconfirmed().flat_map(|replica| other_members(replica, env)).map(|member| member.node).collect()
}

/// By the latest descriptor that this node knows.
fn other_members(replica: &Replica, env: &Env) -> Vec<Member> {
    let own = replica.range();
    let known = env.routes.find(&own.span.start).map(|route| &route.range);
    let latest = known.filter(|known| known.id == own.id && known.generation > own.generation).unwrap_or(own);
    latest.members.iter().filter(|member| member.node != env.id).copied().collect()
}

/// The voters that are down, and that silent replicas here wait for.
pub fn awaited(replicas: &Replicas, env: &Env) -> Vec<Member> {
    let members = replicas.unconfirmed().flat_map(|replica| other_members(replica, env));
    members.filter(|member| member.role.votes() && !env.peers.is_up(member.node)).collect()
}

/// Whether a silent replica here has all its fellow voters up or excused.
fn needs_strangers(replicas: &Replicas, env: &Env) -> bool {
    let is_there = |it: &Member| !it.role.votes() || env.peers.is_up(it.node) || env.peers.is_excused(it.node);
    replicas.unconfirmed().any(|replica| other_members(replica, env).iter().all(is_there))
}

/// The nodes that are down, if silent replicas here wait for some of them, or still would once the [`awaited`] members
/// are back. So it is enough to start the nodes that the two name.
pub fn awaited_keepers(replicas: &Replicas, env: &Env) -> Vec<NodeId> {
    let members = BTreeSet::from_iter(awaited(replicas, env).into_iter().map(|member| member.node));
    let waits = replicas.unconfirmed().next().is_some()
        && !env.roll.is_heard(&env.peers, |node| env.peers.is_up(node) || members.contains(&node));
    let mut nodes = awaited_by_sole_voters(replicas, env);
    nodes.extend(env.roll.nodes(&env.peers).filter(|_| waits));
    nodes.into_iter().filter(|&node| !env.peers.is_up(node)).collect()
}

fn watch_all(env: &mut Env) {
    for node in Vec::from_iter(env.roll.nodes(&env.peers)) {
        env.peers.watch(node);
    }
}

fn warn_of_wait(replicas: &Replicas, env: &Env) {
    let members = awaited(replicas, env).into_iter().map(|member| member.node);
    let awaited: BTreeSet<_> = members.chain(awaited_keepers(replicas, env)).collect();
    let nodes: Vec<_> = env.peers.iter().filter(|(node, _)| awaited.contains(node)).map(|(_, it)| &it.name).collect();
    tracing::warn!(
        ?nodes,
        "this node was away for long, and some of its ranges wait to hear from these nodes that `recover` has not given \
         them up. Start them; if one can't be started, preview `oncekv node vouch`"
    );
}

/// The peers to ask about every range.
fn informants(replicas: &Replicas, env: &mut Env) -> BTreeSet<NodeId> {
    let mut nodes = BTreeSet::from_iter(env.peers.iter().map(|(node, _)| node).sample(&mut env.rng, SAMPLED_PEERS));
    if needs_strangers(replicas, env) {
        nodes.extend(env.roll.nodes(&env.peers));
    }
    nodes.extend(awaited_by_sole_voters(replicas, env));
    nodes
}

fn awaited_by_sole_voters(replicas: &Replicas, env: &Env) -> BTreeSet<NodeId> {
    let awaited = |own| successors::awaited_by_sole_voter(own, &other_members(own, env), env);
    replicas.unconfirmed().map(awaited).find(|nodes| !nodes.is_empty()).unwrap_or_default()
}

/// For each peer, the first keys and generations of the ranges to ask it about.
fn questions(
    replicas: &Replicas,
    env: &mut Env,
    informants: &BTreeSet<NodeId>,
) -> BTreeMap<NodeId, Vec<(Key, Generation)>> {
    let mut questions = BTreeMap::<_, Vec<_>>::new();
    for replica in replicas.unconfirmed() {
        let range = replica.range();
        let members = other_members(replica, env).into_iter().map(|member| member.node);
        for node in BTreeSet::from_iter(members.chain(informants.iter().copied())) {
            env.peers.watch(node);
            questions.entry(node).or_default().push((range.span.start.clone(), range.generation));
        }
    }
    questions
}

/// Returns whether the node answered.
pub(super) async fn ask(cx: &Cx, node: NodeId, ranges: Vec<(Key, Generation)>, patience: Duration) -> Served<bool> {
    let reply = survive(cx.call(node, Op::LaterRoutes(ranges), cx.now() + patience).await)?;
    let Some(Reply::Routes(routes)) = reply else { return Ok(false) };
    cx.with(|replicas, env| {
        for route in &routes {
            env.learn(route);
            membership::supersede(replicas, &route.range);
        }
    });
    Ok(true)
}

/// A replica learns that it has been removed from its range's members, or from placement. If all the members that it
/// knows have died, and the range is placement's own, only a stranger can tell it.
pub async fn ask_about_leaderless_forever(cx: Cx) -> Served<()> {
    loop {
        cx.sleep(PATIENCE).await;
        let question = cx.with(|replicas, env| {
            let leaderless = replicas.iter().filter(|replica| !replica.group().has_able_leader(&env.peers));
            let ranges: Vec<_> = leaderless.map(|it| (it.range().span.start.clone(), it.range().generation)).collect();
            let peers = env.peers.iter().map(|(node, _)| node).filter(|_| !ranges.is_empty());
            Some((peers.choose(&mut env.rng)?, ranges))
        });
        if let Some((node, ranges)) = question {
            ask(&cx, node, ranges, PATIENCE).await?;
        }
    }
}

/// A peer's part. It answers once the recoveries that it knows of would outlast a restart.
pub async fn later_routes(cx: &Cx, ranges: &[(Key, Generation)]) -> Reply {
    let (routes, checkpoint) = cx.env(|env| {
        let routes = ranges.iter().filter_map(|(start, generation)| later_route(env, start, *generation));
        (routes.collect(), env.lasting_routes.checkpoint())
    });
    cx.checkpoint(checkpoint).await;
    Reply::Routes(routes)
}

fn later_route(env: &Env, start: &Key, generation: Generation) -> Option<Route> {
    let current = env.routes.find(start).filter(|route| route.range.generation > generation);
    let recovered = env.lasting_routes.recovered_since(start, era(generation));
    let passed_over = env.lasting_routes.passed_over(start).filter(|range| range.generation > generation);
    let lasting = recovered.into_iter().chain(passed_over).map(|range| Route {
        range: range.clone(),
        term: Term(0),
        leader: None,
    });
    lasting.chain(current.cloned()).max_by_key(|route| route.range.generation)
}
