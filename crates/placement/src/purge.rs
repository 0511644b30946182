//! The steps of `oncekv purge`, in the order on which its promise rests.
//!
//! Pieces of large values, the bases of deltas and the names in receipts are dead to clients, but not yet to the nodes. So they go first, and only
//! then does each node erase what it knows to be dead. A [`Carrier`] takes each step to the cluster, so the command and the
//! simulator share this order.

use oncekv_service::{Request, Response};
use oncekv_types::{Key, MoveName, MoveTargets, NodeId, PurgeProgress, Space, Span, Stamp, VersionsLeft, purged_with};
use std::collections::BTreeSet;

/// So many names go into one request: as checksums, or whole.
const TARGETS_AT_ONCE: usize = 2000;
const MOVES_AT_ONCE: usize = 100;

/// It repeats a call for as long as that may help. Its errors are for an operator.
#[expect(async_fn_in_trait, reason = "a purge runs on its caller's task")]
pub trait Carrier {
    /// Has a front end delete the pieces of large values that are dead, and moves the range bounds that have deleted keys' names.
    async fn collect_pieces(&mut self, beyond: Beyond) -> Result<(), String>;
    /// Spans that cover all keys, and how many of them to work on at once.
    async fn spans(&mut self) -> Result<(Vec<Span>, usize), String>;
    /// The front ends' keys that are named after those with this prefix.
    fn spans_of(&self, _prefix: &Key) -> Vec<Span> {
        Vec::new()
    }
    async fn nodes(&mut self) -> Result<Nodes, String>;
    /// Sends the requests at the same time, and gives their answers in order.
    async fn ask(&mut self, requests: Vec<Request>) -> Vec<Result<Response, String>>;
    fn show(&mut self, doing: String);
}

/// What the purge of a prefix takes beyond that, since it may have a moved value's old name.
#[derive(Debug, PartialEq)]
pub enum Beyond {
    Nothing,
    /// A bound outlasts the record of any move. The dead pieces of these old names go too.
    Bounds(MoveTargets),
    /// Some moves may have no record, or there are too many for one request. A copy may also have got one as two puts.
    BoundsAndPieces,
}

/// What the records say of the values that were moved into a prefix.
#[derive(Default)]
struct Moves {
    /// Those into the prefix from outside, then those to their old names, and so on.
    rounds: Vec<Vec<MoveName>>,
    may_have_any: bool,
    may_be_installed: bool,
    /// Until then, some may have left no record.
    unrecorded_up_to: Option<Stamp>,
}

impl Moves {
    fn old_names(&self) -> impl Iterator<Item = &Key> {
        self.rounds.iter().flatten().map(|name| &name.from)
    }

    fn beyond(&self) -> Beyond {
        let old_names = MoveTargets::of(self.old_names());
        if self.may_be_installed || self.unrecorded_up_to.is_some() || old_names.checksums.len() > TARGETS_AT_ONCE {
            Beyond::BoundsAndPieces
        } else if self.may_have_any {
            Beyond::Bounds(old_names)
        } else {
            Beyond::Nothing
        }
    }
}

/// The names of the cluster's nodes.
pub struct Nodes {
    pub up: Vec<String>,
    pub down: Vec<String>,
    pub complete: bool,
}

#[derive(Debug, PartialEq)]
pub enum Problem {
    /// Large values may keep their pieces.
    Pieces(String),
    /// These keys may keep earlier values.
    Bases(Span, String),
    /// Values that were moved into the prefix may keep their old names.
    OldNames(String),
    /// There may be other nodes.
    UnknownNodes,
    Unreachable {
        node: String,
    },
    Failed {
        node: String,
        reason: String,
    },
}

#[derive(Default)]
pub struct Outcome {
    /// Deltas that were stored again, whole.
    pub rewritten: u64,
    pub left: VersionsLeft,
    /// The names of nodes.
    pub purged: Vec<String>,
    /// With none, no node holds a value that was deleted or overwritten before the purge began.
    pub problems: Vec<Problem>,
}

/// For the keys that begin with `prefix`, or for all. `id` must be new. A step that fails stops no later one.
pub async fn run(carrier: &mut impl Carrier, id: u64, prefix: Option<Key>) -> Result<Outcome, String> {
    let mut outcome = Outcome::default();
    let found = match &prefix {
        Some(prefix) => find_moves(carrier, prefix).await,
        None => Ok(Moves::default()),
    };
    let (moves, failure) = found.map_or_else(|reason| (Moves::default(), Some(reason)), |moves| (moves, None));
    outcome.problems.extend(carrier.collect_pieces(moves.beyond()).await.err().map(Problem::Pieces));
    outcome.problems.extend(failure.map(Problem::OldNames));
    drop_bases(carrier, prefix.as_ref(), &moves, &mut outcome).await?;
    // A node that joins meanwhile may copy names before any other node knows of the purge. Later ones are told of it.
    let mut seen = BTreeSet::new();
    loop {
        let Nodes { mut up, mut down, complete } = carrier.nodes().await?;
        if !complete && !outcome.problems.contains(&Problem::UnknownNodes) {
            outcome.problems.push(Problem::UnknownNodes);
        }
        up.retain(|name| seen.insert(name.clone()));
        down.retain(|name| seen.insert(name.clone()));
        outcome.problems.extend(down.into_iter().map(|node| Problem::Unreachable { node }));
        if up.is_empty() {
            break;
        }
        erase(carrier, up, id, &prefix, &mut outcome).await;
    }
    outcome.purged.sort();
    Ok(outcome)
}

/// The clients' keys that the purge of a prefix covers.
fn keys_under(prefix: &Key) -> Vec<Span> {
    let folder = purged_with(&prefix.name()).map(|name| Key::new(Space::User, name).with_history());
    folder.into_iter().chain([Span::prefix(prefix.clone())]).collect()
}

async fn find_moves(carrier: &mut impl Carrier, prefix: &Key) -> Result<Moves, String> {
    carrier.show("looking for the old names of moved values".into());
    let (ranges, at_once) = carrier.spans().await?;
    let (users, covered) = (Span::prefix(Key::new(Space::User, "")), keys_under(prefix));
    let spans = Vec::from_iter(ranges.iter().map(|span| span.intersection(&users)).filter(|span| !span.is_empty()));
    let (mut moves, mut seen) = (Moves::default(), BTreeSet::new());
    let mut wanted = vec![MoveTargets { spans: covered.clone(), ..MoveTargets::default() }];
    while !wanted.is_empty() {
        let mut found = Vec::new();
        for targets in &wanted {
            found.extend(list_moves(carrier, &spans, at_once, targets, &mut moves).await?);
        }
        found.retain(|name| covered.iter().all(|span| !span.contains(&name.from)));
        found.sort();
        let new = Vec::from_iter(found.iter().map(|name| &name.from).filter(|&key| seen.insert(key.clone())));
        wanted = new.chunks(TARGETS_AT_ONCE).map(|keys| MoveTargets::of(keys.iter().copied())).collect();
        moves.rounds.push(found);
    }
    moves.unrecorded_up_to.take_if(|_| !moves.may_have_any);
    Ok(moves)
}

/// It notes in `moves` what the ranges say of themselves.
async fn list_moves(
    carrier: &mut impl Carrier,
    spans: &[Span],
    at_once: usize,
    targets: &MoveTargets,
    moves: &mut Moves,
) -> Result<Vec<MoveName>, String> {
    let begin = |span: &Span| (MoveName { from: span.start.clone(), to: Key::default() }, span.end.clone());
    let (mut left, mut found) = (Vec::from_iter(spans.iter().map(begin)), Vec::new());
    while !left.is_empty() {
        let asked = left.split_off(left.len().saturating_sub(at_once.max(1)));
        let request = |(first, end)| Request::ListMoves { first, end, targets: targets.clone() };
        let answers = carrier.ask(asked.iter().cloned().map(request).collect()).await;
        for ((_, end), answer) in asked.into_iter().zip(answers) {
            let (names, next) = match answer? {
                Response::Moves { names, next, has_taken_values, unrecorded_up_to, has_installed_values } => {
                    moves.may_be_installed |= has_installed_values;
                    moves.may_have_any |= has_taken_values;
                    moves.unrecorded_up_to = moves.unrecorded_up_to.max(unrecorded_up_to);
                    (names, next)
                }
                other => return Err(format!("expected moves, and got {other:?}")),
            };
            found.extend(names);
            left.extend((next.from < end).then_some((next, end)));
        }
    }
    Ok(found)
}

/// The earliest go first, so that a purge which is cut short leaves the way to the rest.
async fn erase_moves(carrier: &mut impl Carrier, rounds: &[Vec<MoveName>]) -> Result<(), String> {
    for mut left in rounds.iter().rev().map(Vec::as_slice) {
        while !left.is_empty() {
            let request = Request::EraseMoves(left[..left.len().min(MOVES_AT_ONCE)].to_vec());
            left = match carrier.ask(vec![request]).await.remove(0)? {
                Response::Step(step) => &left[step.keys as usize..],
                other => return Err(format!("expected a step, and got {other:?}")),
            };
        }
    }
    Ok(())
}

/// What all old names begin with, if there may be any.
fn common_prefix(moves: &Moves) -> Option<Key> {
    if moves.unrecorded_up_to.is_some() {
        return Some(Key::new(Space::User, ""));
    }
    let (first, last) = (moves.old_names().min()?.name(), moves.old_names().max()?.name());
    let shared = first.chars().zip(last.chars()).take_while(|(one, other)| one == other).map(|(one, _)| one);
    Some(Key::new(Space::User, &String::from_iter(shared)))
}

async fn drop_bases(
    carrier: &mut impl Carrier,
    prefix: Option<&Key>,
    moves: &Moves,
    outcome: &mut Outcome,
) -> Result<(), String> {
    let (ranges, at_once) = carrier.spans().await?;
    let by_range = |wanted: Vec<Span>| {
        let spans = wanted.iter().flat_map(|wanted| ranges.iter().map(|span| span.intersection(wanted)));
        Vec::from_iter(spans.filter(|span| !span.is_empty()))
    };
    let step =
        |is_covered, names_up_to| move |span| Request::PurgeStep { span, is_covered, names_up_to, keeps_moves: false };
    carrier.show("storing deltas whole".into());
    let Some(prefix) = prefix else {
        walk(carrier, by_range(vec![Span::all()]), at_once, step(true, None), outcome).await;
        return Ok(());
    };
    // The parts of an upload have left receipts that name its object.
    let named = common_prefix(moves).into_iter().chain([prefix.clone()]).flat_map(|it| carrier.spans_of(&it));
    walk(carrier, by_range(named.collect()), at_once, step(true, None), outcome).await;
    // The records into the prefix lead this purge to the old names, and those out of it lead other prefixes' purges there. So they go
    // in that order, and stay if any such name may.
    if outcome.problems.is_empty() {
        outcome.problems.extend(erase_moves(carrier, &moves.rounds).await.err().map(Problem::OldNames));
    }
    let keeps_moves = !outcome.problems.is_empty();
    let covered = |span| Request::PurgeStep { span, is_covered: true, names_up_to: None, keeps_moves };
    // The covered spans come first, or a base could leave them for a key that the walk over all has passed.
    walk(carrier, by_range(keys_under(prefix)), at_once, covered, outcome).await;
    let (left, all) = (outcome.left, by_range(vec![Span::prefix(Key::new(Space::User, ""))]));
    let with_names_left = walk(carrier, all, at_once, step(false, moves.unrecorded_up_to), outcome).await;
    if moves.unrecorded_up_to.is_some() {
        // Release 0.6.0 erases those only with all else.
        walk(carrier, with_names_left, at_once, step(true, None), outcome).await;
    }
    outcome.left = left;
    Ok(())
}

/// Returns the spans whose steps have not said that they have erased names up to a stamp.
async fn walk(
    carrier: &mut impl Carrier,
    mut left: Vec<Span>,
    at_once: usize,
    request: impl Fn(Span) -> Request,
    outcome: &mut Outcome,
) -> Vec<Span> {
    let mut with_names_left = Vec::new();
    while !left.is_empty() {
        let spans = left.split_off(left.len().saturating_sub(at_once.max(1)));
        let answers = carrier.ask(spans.iter().cloned().map(&request).collect()).await;
        for (span, answer) in spans.into_iter().zip(answers) {
            if let Ok(Response::PurgeStep(step, passed)) = &answer {
                with_names_left
                    .extend(Some(Span { end: step.next.clone(), ..span.clone() }).filter(|it| !it.is_empty()));
                outcome.left.versions += passed.versions;
                outcome.left.deleted_keys += passed.deleted_keys;
            }
            match answer {
                Ok(Response::Step(step) | Response::PurgeStep(step, _)) => {
                    outcome.rewritten += step.keys;
                    left.extend(Some(Span { start: step.next, ..span }).filter(|rest| !rest.is_empty()));
                }
                Ok(other) => outcome.problems.push(Problem::Bases(span, format!("expected a step, and got {other:?}"))),
                Err(reason) => outcome.problems.push(Problem::Bases(span, reason)),
            }
        }
    }
    with_names_left
}

async fn erase(
    carrier: &mut impl Carrier,
    mut left: Vec<String>,
    purge: u64,
    prefix: &Option<Key>,
    outcome: &mut Outcome,
) {
    while !left.is_empty() {
        // A node holds this for a second, unless it finishes. One that has restarted begins again.
        let answers = carrier
            .ask(
                left.iter()
                    .map(|name| Request::Purge { node: NodeId::of(name), purge, prefix: prefix.clone() })
                    .collect(),
            )
            .await;
        for (node, answer) in std::mem::take(&mut left).into_iter().zip(answers) {
            match answer {
                Ok(Response::Purge(PurgeProgress::UnderWay(doing))) => {
                    carrier.show(format!("{node} is {doing}"));
                    left.push(node);
                }
                Ok(Response::Purge(PurgeProgress::Finished)) => outcome.purged.push(node),
                Ok(Response::Purge(PurgeProgress::Failed(reason))) => {
                    outcome.problems.push(Problem::Failed { node, reason })
                }
                Ok(other) => {
                    let reason = format!("expected its progress, and got {other:?}");
                    outcome.problems.push(Problem::Failed { node, reason });
                }
                Err(_) => outcome.problems.push(Problem::Unreachable { node }),
            }
        }
    }
}
