//! The steps by which `oncekv recover` finds the ranges that can't serve, and the copy to keep of each.
//!
//! A [`plan`] changes nothing. The caller carries its requests to any one node, so the command and the simulator share it.

use crate::{
    keepers::Keepers,
    survivors::{self, Survivor},
};
use oncekv_service::{Answer, Request, Response};
use oncekv_types::{Descriptor, DriveState, Error, Format, NodeId, NodeInfo, Position, Route, Span, Tally};
use std::{collections::BTreeSet, time::Duration};

/// A node that has been away for this long may have been given up, and takes no silence to mean that it wasn't.
pub const LONG_ABSENCE: Duration = Duration::from_secs(60);
/// The lost nodes must stay stopped for this long before a plan is carried out. The margin is for clocks' rates.
pub const WAIT: Duration = LONG_ABSENCE.saturating_add(Duration::from_secs(5));

/// Each probe of a range that still waits takes some seconds.
const PROBES_AFTER_A_VOUCH: usize = 2;

pub use oncekv_types::{LEAP, era};

/// What would become of one range.
#[derive(Clone, Debug)]
pub struct Rescue {
    pub range: Descriptor,
    /// The name of the node that would hold it.
    pub node: String,
    /// That node's copy. `None` if no complete copy is left.
    pub kept: Option<Tally>,
    /// Whether incomplete copies are merged instead.
    pub merged: bool,
    /// The keys of writes that a survivor has logged and not applied. Nobody may be left who knows what their clients were
    /// told, so one that was refused may take effect, and one that was acknowledged may not.
    pub unapplied: Vec<Span>,
    /// Whether only stand-ins are left of it, so that the keys whose values they lack will be removed.
    pub lacks_values: bool,
    /// Whether a majority of its voters is left, which may only be waiting for a lost node. See [`vouch`].
    pub has_majority: bool,
    /// The nodes that answered.
    survivors: Vec<NodeId>,
    must_apply_log: bool,
}

impl Rescue {
    /// Whether the range goes on at one of its members.
    pub fn stays_with_a_member(&self) -> bool {
        self.range.member(NodeId::of(&self.node)).is_some()
    }

    /// Only release 0.7.0 needs one. It comes before any range of the plan is forced, since a moved value's two names may lie in any two of them.
    pub fn preparation(&self) -> Option<Request> {
        self.must_apply_log.then(|| Request::ApplyLog { node: NodeId::of(&self.node), range: self.range.id })
    }

    /// Carries it out.
    pub fn request(&self) -> Request {
        let survivors = Some(self.survivors.clone());
        Request::ForceRange { node: NodeId::of(&self.node), range: self.range.clone(), survivors }
    }
}

/// So few [`Keepers`] answer that the lost ones, should they all return, would not have to ask any of them.
#[derive(Debug)]
pub struct TooFew {
    /// How many of the `lost` must first be replaced by empty nodes under their names.
    pub to_replace: usize,
    pub lost: Vec<String>,
}

#[derive(Debug, Default)]
pub struct Plan {
    pub rescues: Vec<Rescue>,
    /// The names of the nodes whose copies are given up.
    pub unreachable: Vec<String>,
    /// The asked node has no address for some members, so keys of which no range is known have been left out.
    pub partial: bool,
    /// If set, the plan must not be carried out.
    pub too_few: Option<TooFew>,
    /// The nodes that answer from folders which were written off. If there are any, it must not be carried out either.
    pub written_off: Vec<String>,
    /// The survivors that have values on a drive which is away. Nor may it be carried out until those are back, or lost.
    pub with_away_drives: Vec<String>,
    /// Those that have values on a lost drive. What only such drives have is given up.
    pub with_lost_drives: Vec<String>,
    /// The survivors that can be asked for their [strays](crate::strays).
    pub with_strays: Vec<NodeId>,
    /// Whether all nodes are known to hold access keys and policies once the system range is recovered. Release 0.7.0 doesn't.
    pub holds_access: bool,
    /// Whether all survivors keep the pieces of a large stray until it has a name. That takes format 8.
    pub keeps_pieces: bool,
}

/// `ask` sends requests at the same time, and gives their answers in order.
pub async fn plan<E: From<String>>(
    mut ask: impl AsyncFnMut(Vec<Request>) -> Result<Vec<Answer>, E>,
) -> Result<Plan, E> {
    let (_, nodes) = ask_for_routes(&mut ask).await?;
    // A status can't say who is there: without placement it knows only the nodes that the asked one works with.
    let names = Vec::from_iter(nodes.iter().map(|info| info.name.clone()).collect::<BTreeSet<_>>());
    let (found, unreachable) = survey(&mut ask, &names).await?;
    // The asked node has just heard the others' routes too.
    let (routes, _) = ask_for_routes(&mut ask).await?;
    let known: BTreeSet<_> = names.iter().map(|name| NodeId::of(name)).collect();
    let latest = survivors::ranges(&routes, &found, false);
    let partial = latest.iter().flat_map(Descriptor::nodes).any(|node| !known.contains(&node));
    let stuck = find_stuck(&mut ask, survivors::ranges(&routes, &found, !partial)).await?;

    // By now every replica of a stuck range has given up on its leader, so its log is final.
    let up: Vec<_> = names.into_iter().filter(|name| !unreachable.contains(name)).collect();
    let (found, lost) = survey(&mut ask, &up).await?;
    let first_up = up.first().filter(|_| lost.is_empty()).ok_or_else(|| format!("{lost:?} stopped answering"))?;
    // A node that is up and has no replica may have joined since the loss, and the lost ones would never ask it. One that
    // is down may have had some, as far as they know.
    let mut keepers = Keepers::of(&latest);
    let (mut lost, others): (Vec<_>, Vec<_>) =
        unreachable.iter().cloned().partition(|name| keepers.nodes.contains(&NodeId::of(name)));
    keepers.nodes.extend(others.iter().map(|name| NodeId::of(name)));
    let survivors: Vec<_> = up.iter().map(|name| NodeId::of(name)).collect();
    let to_replace = keepers.quarter().saturating_sub(survivors.iter().filter(|it| keepers.nodes.contains(it)).count());
    if lost.len() < to_replace {
        lost.extend(others);
    }
    let too_few = (to_replace > 0).then_some(TooFew { to_replace, lost });
    let was_written_off = |node| found.iter().any(|it| it.node == node && it.state.was_written_off == Some(true));
    let written_off = up.iter().filter(|name| was_written_off(NodeId::of(name))).cloned().collect();
    let with_drives = |state| {
        let has_one = |node| found.iter().any(|it| it.node == node && it.state.worst_drive == Some(state));
        up.iter().filter(|name| has_one(NodeId::of(name))).cloned().collect()
    };
    let (with_away_drives, with_lost_drives) = (with_drives(DriveState::Away), with_drives(DriveState::Lost));
    let rescue = |range: Descriptor| {
        let remains = survivors::best_remains(&range, &found);
        let ancestor = survivors::best_ancestor(&range, &found).filter(|_| remains.is_none());
        let best = survivors::best(&range, &found).or(ancestor);
        let holder = best.or(remains);
        let fits = |node| holder.map_or(range.member(node).is_some(), |holder| holder.node == node);
        let node = up.iter().find(|name| fits(NodeId::of(name))).unwrap_or(first_up).clone();
        let merged = best.is_none() && holder.is_some();
        let unapplied = survivors::unapplied(&range.span, &found);
        let has_values = |it: &Survivor| it.state.whole && it.state.range.span.covers(&range.span) && !it.stands_in();
        let lacks_values = holder.is_some_and(Survivor::stands_in) && !found.iter().any(has_values);
        let kept = best.filter(|_| !lacks_values).map(|it| it.state.tally);
        let must_apply_log = best.is_some_and(|it| it.state.must_apply_log == Some(true));
        // No vouch helps a node that has started empty in another's place.
        let has_log = |it: &Survivor| it.state.range.id == range.id && it.state.last != Position::default();
        let has_replica = |node| found.iter().any(|it| it.node == node && has_log(it));
        let has_majority = !unreachable.is_empty() && !range.members.is_empty() && range.has_quorum(has_replica);
        let survivors = survivors.clone();
        Rescue { node, kept, merged, unapplied, lacks_values, has_majority, range, survivors, must_apply_log }
    };
    let rescues = stuck.into_iter().map(rescue).collect();
    let shows_that_it_can =
        |it: &Survivor, node| it.state.format.is_some_and(|at| it.node == node || at >= Format::EIGHTH);
    let with_strays =
        survivors.iter().copied().filter(|&node| found.iter().any(|it| shows_that_it_can(it, node))).collect();
    let holds_access = found.iter().any(|it| it.state.format >= Some(Format::EIGHTH));
    let keeps_pieces = found.iter().all(|it| it.state.format >= Some(Format::EIGHTH));
    Ok(Plan {
        holds_access,
        rescues,
        unreachable,
        partial,
        too_few,
        written_off,
        with_away_drives,
        with_lost_drives,
        with_strays,
        keeps_pieces,
    })
}

/// The first step of carrying a plan out, after the [`WAIT`]. Whoever goes ahead has vouched for all that `oncekv node vouch` asks.
/// So the ranges that only wait for the lost nodes go on with all their replicas. Returns the rescues that are still needed.
pub async fn vouch<E: From<String>>(
    mut ask: impl AsyncFnMut(Vec<Request>) -> Result<Vec<Answer>, E>,
    mut rescues: Vec<Rescue>,
    unreachable: &[String],
) -> Result<Vec<Rescue>, E> {
    let Some(first) = rescues.iter().find(|rescue| rescue.has_majority) else { return Ok(rescues) };
    let absent = Vec::from_iter(unreachable.iter().map(|name| NodeId::of(name)));
    let vouch = |&node| Request::Vouch { node, absent: absent.clone(), has_waited: Some(true) };
    // Forcing refuses to go on without a survivor that fails here.
    ask(first.survivors.iter().map(vouch).collect()).await?;
    for _ in 0..PROBES_AFTER_A_VOUCH {
        let waiting = rescues.iter().filter(|rescue| rescue.has_majority).map(|rescue| rescue.range.clone());
        let stuck = find_stuck(&mut ask, waiting.collect()).await?;
        rescues.retain(|rescue| !rescue.has_majority || stuck.contains(&rescue.range));
    }
    Ok(rescues)
}

async fn ask_for_routes<E: From<String>>(
    ask: &mut impl AsyncFnMut(Vec<Request>) -> Result<Vec<Answer>, E>,
) -> Result<(Vec<Route>, Vec<NodeInfo>), E> {
    match ask(vec![Request::Routes(Span::all())]).await?.pop() {
        Some(Ok(Response::Routes { routes, nodes })) => Ok((routes, nodes)),
        other => Err(format!("asked for routes, and got {other:?}").into()),
    }
}

/// The replicas on these nodes, and the nodes that don't answer.
async fn survey<E: From<String>>(
    ask: &mut impl AsyncFnMut(Vec<Request>) -> Result<Vec<Answer>, E>,
    names: &[String],
) -> Result<(Vec<Survivor>, Vec<String>), E> {
    let answers = ask(names.iter().map(|name| Request::Replicas { node: NodeId::of(name) }).collect()).await?;
    let (mut found, mut unreachable) = (Vec::new(), Vec::new());
    for (name, answer) in names.iter().zip(answers) {
        match answer {
            Ok(Response::Replicas(states)) => {
                found.extend(states.into_iter().map(|state| Survivor { node: NodeId::of(name), state }));
            }
            Err(Error::Unavailable) => unreachable.push(name.clone()),
            other => return Err(format!("asked for the replicas of {name}, and got {other:?}").into()),
        }
    }
    Ok((found, unreachable))
}

/// A check of one key goes through the range's log, so it begins only if the range has a majority.
async fn find_stuck<E: From<String>>(
    ask: &mut impl AsyncFnMut(Vec<Request>) -> Result<Vec<Answer>, E>,
    ranges: Vec<Descriptor>,
) -> Result<Vec<Descriptor>, E> {
    let probe = |range: &Descriptor| Request::StartCheck(Span::only(&range.span.start));
    let (answers, mut stuck) = (ask(ranges.iter().map(probe).collect()).await?, Vec::new());
    for (range, mut answer) in ranges.into_iter().zip(answers) {
        // Its leader was lost just then.
        if matches!(answer, Err(Error::OutcomeUnknown)) {
            answer = ask(vec![probe(&range)]).await?.pop().unwrap_or(answer);
        }
        match answer {
            Ok(_) => {}
            Err(Error::Unavailable) => stuck.push(range),
            Err(error) => return Err(format!("can't tell whether range {} serves: {error:?}", range.id).into()),
        }
    }
    Ok(stuck)
}
