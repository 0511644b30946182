//! Turns a batch's operations into clauses, divides those among the ranges, and makes the values that copies and edits store.

use super::entry_bytes;
use crate::{
    env::Env,
    memory::{Line, Need, Reservation},
    replicas::{batches::objection, cost},
    routing::{Who, response},
    scheduler::WAIT_AT_MOST,
    task::{FIND_WITHIN, Fail, Served},
    writes::{Leader, editor::has_digests},
};
use futures_util::{StreamExt, stream};
use oncekv_service::{Request, Response};
use oncekv_storage::{MOST_OWNERS, RowSize};
use oncekv_types::{
    Action, Attributes, Batch, BatchId, BatchOutcome, Destination, Error, Form, Item, Key, Limit, MAX_BATCH_BYTES,
    Misfit, Operation, PIECES, Patch, RangeId, Stamp, Value, is_derived,
};
use oncekv_wire::{Clause, Deed, Holder, NewValue, Op, Section};
use std::collections::{BTreeMap, BTreeSet};

const READS_AT_ONCE: usize = 64;
/// An item that is borrowed goes into its clause. Long ones would make many sections, each of which waits for checkpoints.
const BORROWED_ITEM_BYTES: usize = 1024;

/// The guess for an item in a range of which this node has no replica.
const UNSEEN_ROW_BYTES: u64 = 4 << 10;
const FEW_ROWS_BYTES: u64 = 256 << 10;

/// Why a try ends before its commit.
pub enum Halt {
    Refused(BatchOutcome),
    /// It met another batch, or a key changed after it was read.
    Conflict,
    Failed(Fail),
}

impl<T: Into<Fail>> From<T> for Halt {
    fn from(fail: T) -> Self {
        Self::Failed(fail.into())
    }
}

/// A batch's memory: for the values that it has made, and for the rows that it will write.
pub type Reservations<'a> = [Option<Reservation<'a>>; 2];

/// Clauses that must be in one entry, and the value that the last one stores.
type Unit = (Vec<Clause>, Option<(Value, Attributes)>);

/// An operation whose value is made from one that has to be read.
struct Derived<'a> {
    action: &'a Action,
    /// For an edit, it is the target's.
    read: Clause,
    target: Option<Clause>,
}

fn range_of(env: &Env, key: &Key) -> Option<RangeId> {
    env.routes.find(key).map(|route| route.range.id)
}

/// Sections that only lock the batch's keys, in their order.
pub fn locks(env: &Env, batch: &Batch) -> Vec<Section> {
    let keys =
        batch.operations.iter().flat_map(Operation::locked_keys).chain(batch.guards.iter().map(|(key, _)| key.clone()));
    divide(env, keys.map(|key| (vec![Clause::new(key)], None)).collect())
}

/// By the routes that this node knows. An entry for keys that are in several ranges after all is void.
fn divide(env: &Env, mut units: Vec<Unit>) -> Vec<Section> {
    units.sort_by(|(one, _), (other, _)| one[0].key.cmp(&other[0].key));
    let (mut sections, mut last_range, mut bytes) = (Vec::<Section>::new(), None, 0);
    for (clauses, value) in units {
        let range = range_of(env, &clauses[0].key);
        if range.is_none() || range != last_range || bytes > entry_bytes(env) {
            sections.push(Section::default());
            (last_range, bytes) = (range, 0);
        }
        bytes += minicbor::len(&clauses) * if value.is_some() { 2 } else { 1 };
        let section = sections.last_mut().expect("one has been begun");
        section.clauses.extend(clauses);
        let clause = section.clauses.len() - 1;
        section.values.extend(value.map(|(value, attributes)| NewValue { clause, value, attributes }));
    }
    sections
}

/// Whether the item can move as it is stored. A prefix may be excepted from compression or deltas.
fn moves_in_place(env: &Env, from: &Key, to: &Key) -> bool {
    range_of(env, from).is_some_and(|range| range_of(env, to) == Some(range))
        && env.settings.compression.treats_alike(from, to)
}

/// The sources that are `rewritten` don't move in place.
fn sort<'a>(env: &Env, batch: &'a Batch, rewritten: &BTreeSet<&Key>) -> (Vec<Unit>, Vec<Derived<'a>>) {
    let guards = batch.guards.iter().cloned().map(|(key, condition)| Clause { condition, ..Clause::new(key) });
    let (mut units, mut derived) = (Vec::from_iter(guards.map(|clause| (vec![clause], None))), Vec::new());
    for (number, Operation { key, condition, action }) in (0..).zip(&batch.operations) {
        let target = Clause { operation: Some(number), condition: condition.clone(), ..Clause::new(key.clone()) };
        let target = Clause { marks_base: action.stores(), ..target };
        match action {
            Action::Put { value, attributes } => units.push((vec![target], Some((value.clone(), attributes.clone())))),
            Action::Edit(_) => derived.push(Derived { action, read: target, target: None }),
            Action::Delete => units.push((vec![Clause { deed: Deed::Delete, ..target }], None)),
            Action::Check => units.push((vec![target], None)),
            Action::Copy(source) | Action::Move(source) => {
                let (from, condition) = (source.key.clone(), source.condition.clone());
                let (is_move, read) = (matches!(action, Action::Move(_)), Clause::new(from.clone()));
                let read = Clause { operation: Some(number), is_source: true, condition, ..read };
                let target = Clause { is_transfer: true, ..target };
                if !rewritten.contains(&from) && from.selector().is_none() && moves_in_place(env, &from, key) {
                    let (give, take) = match is_move {
                        true => (Deed::Give(source.shared), Deed::Take(from)),
                        false => (Deed::Lend(source.shared), Deed::Share(from)),
                    };
                    units.push((vec![Clause { deed: give, ..read }, Clause { deed: take, ..target }], None));
                } else {
                    let read = Clause { deed: if is_move { Deed::Delete } else { Deed::Keep }, ..read };
                    derived.push(Derived { action, read, target: Some(target) });
                }
            }
        }
    }
    (units, derived)
}

impl Derived<'_> {
    fn operation(&self) -> u16 {
        self.read.operation.expect("a guard has no value")
    }

    fn misfit(&self, misfit: Misfit) -> Halt {
        Halt::Refused(BatchOutcome::Misfit { operation: self.operation(), misfit })
    }

    /// Judges the item that its value will be made from, and returns that value's size.
    fn settle_on(&mut self, item: Option<Item>) -> Result<u64, Halt> {
        objection(&self.read, item.as_ref()).map_or(Ok(()), |outcome| Err(Halt::Refused(outcome)))?;
        let item = item.ok_or_else(|| self.misfit(Misfit::Absent))?;
        self.read.read = Some(item.version);
        if item.attributes.contains_key(PIECES) && self.action.source().and_then(|it| it.shared) != self.read.read {
            return Err(self.misfit(Misfit::InPieces));
        }
        match self.action {
            Action::Edit(patch) => patch.reach.size_after(&item).map_err(|misfit| self.misfit(misfit)),
            _ => Ok(item.size_bytes()),
        }
    }
}

/// Takes out the copies and moves that can [borrow](super::borrow) their blobs, if they are worth a checkpoint.
fn take_borrowed(env: &Env, derived: &mut Vec<(Derived, Option<Item>)>) -> Result<Vec<Unit>, Halt> {
    let voters = |key: &Key| env.routes.find(key).map(|route| BTreeSet::from_iter(route.range.voters()));
    let can_borrow = |(Derived { read: Clause { key: from, .. }, target, .. }, item): &(Derived, Option<Item>)| {
        target.as_ref().is_some_and(|Clause { key: to, .. }| {
            from.selector().is_none()
                && minicbor::len(item) <= BORROWED_ITEM_BYTES
                && voters(from) == voters(to)
                && env.settings.compression.treats_alike(from, to)
                && env.store.most_owners(from).is_ok_and(|owners| owners < MOST_OWNERS)
        })
    };
    let sizes = derived.iter().filter(|it| can_borrow(it)).flat_map(|(_, item)| item).map(Item::stored_bytes);
    if sizes.sum::<u64>() < env.settings.borrow_from_bytes {
        return Ok(Vec::new());
    }
    let mut units = Vec::new();
    for (mut derived, item) in derived.extract_if(.., |it| can_borrow(it)) {
        derived.settle_on(item.clone())?;
        let deed = Deed::Borrow(derived.read.key.clone(), item.expect("it has been judged").into());
        let target = Clause { deed, ..derived.target.expect("it is a copy or a move") };
        units.extend([(vec![derived.read], None), (vec![target], None)]);
    }
    Ok(units)
}

/// For the moves that don't rename in place, so that each source's range knows where its value has gone.
fn name_destinations(env: &Env, batch: &Batch, id: BatchId, units: &mut [Unit]) {
    let clauses = units.iter_mut().flat_map(|(clauses, _)| clauses).filter(|_| !env.makes_data_of_format_6());
    for source in clauses.filter(|clause| clause.is_source && clause.deed == Deed::Delete) {
        let operation = usize::from(source.operation.expect("a source has one"));
        let (key, began) = (batch.operations[operation].key.clone(), Stamp::at(env.clock.time()));
        source.moves_to = Some(Box::new(Destination { key, version: id.version(operation), began, had_by: None }));
    }
}

/// What the rows take that copies and moves write in place, until a checkpoint has them. Their clauses are far shorter.
fn taken_row_bytes(env: &Env, units: &[Unit]) -> oncekv_storage::Result<u64> {
    let mut bytes = 0;
    for clause in units.iter().flat_map(|(clauses, _)| clauses) {
        let Some(from) = clause.taken() else { continue };
        let source = env.store.view().item(from)?;
        let row_bytes = source.map_or(UNSEEN_ROW_BYTES, |it| RowSize::of(&it.item, &env.settings.storage).row_bytes);
        bytes += cost::transfer_bytes(env, from, &clause.key, row_bytes);
    }
    Ok(bytes)
}

/// Each is awaited to its end, whatever becomes of the others.
async fn some_at_once<T>(reads: Vec<impl Future<Output = T>>) -> Vec<T> {
    stream::iter(reads).buffered(READS_AT_ONCE).collect().await
}

impl Leader {
    /// The batch's sections, and its memory.
    pub(super) async fn plan(
        &self,
        batch: &Batch,
        id: BatchId,
        conflicts: u32,
    ) -> Result<(Vec<Section>, Reservations<'_>), Halt> {
        let leaves_bases = conflicts > 1;
        let mut rewritten = if leaves_bases { self.sources_with_bases(batch).await? } else { BTreeSet::new() };
        let copied = Vec::from_iter(
            batch
                .operations
                .iter()
                .filter_map(|it| if let Action::Copy(from) = &it.action { Some(&from.key) } else { None }),
        );
        self.cx.warm(Vec::from_iter(batch.operations.iter().filter_map(|it| Some(&it.action.source()?.key)))).await?;
        for source in copied {
            // Only a conflict tells of the owners on another range's leader.
            if leaves_bases || self.cx.env(|env| env.store.most_owners(source))? >= MOST_OWNERS {
                rewritten.insert(source);
            }
        }
        let (mut units, derived) = self.cx.env(|env| sort(env, batch, &rewritten));
        let found = some_at_once(derived.iter().map(|it| self.get(it.read.key.clone(), None)).collect()).await;
        let found = found.into_iter().map(|found| Ok(found?.map(|(item, _)| item).filter(|item| !item.is_marker())));
        let mut derived = Vec::from_iter(derived.into_iter().zip(found.collect::<Served<Vec<_>>>()?));
        if conflicts == 0 {
            units.extend(self.cx.env(|env| take_borrowed(env, &mut derived))?);
            units.extend(self.take_short_edits(&mut derived)?);
        }
        let (mut derived, found): (Vec<_>, Vec<_>) = derived.into_iter().unzip();
        let puts = units.iter().flat_map(|(_, value)| value);
        let (put_bytes, mut bytes) = (puts.map(|(value, _)| value.size_bytes()).sum::<u64>(), 0);
        let mut sizes = Vec::new();
        for (derived, item) in derived.iter_mut().zip(found) {
            sizes.push(item.as_ref().map_or(0, |item| item.fingerprint.size_bytes));
            bytes += derived.settle_on(item)?.max(sizes[sizes.len() - 1].into());
            if put_bytes + bytes > MAX_BATCH_BYTES {
                return Err(Halt::Refused(BatchOutcome::TooLarge { operation: derived.operation() }));
            }
        }
        let for_rows = self.reserve_rows(&units).await?;
        let need = Need { line: Line::Batches, caller: self.cx.env(|env| env.id), bytes };
        let for_values = if bytes > 0 { Some(self.memory.take(need, false).await?) } else { None };
        for made in some_at_once(derived.into_iter().zip(sizes).map(|(it, size)| self.make(it, size)).collect()).await {
            units.extend(made?);
        }
        self.cx.env(|env| name_destinations(env, batch, id, &mut units));
        Ok((self.cx.env(|env| divide(env, units)), [for_values, for_rows]))
    }

    /// Takes out the edits that can join their keys' tails, and so need no value read.
    fn take_short_edits(&self, derived: &mut Vec<(Derived, Option<Item>)>) -> Result<Vec<Unit>, Halt> {
        let most_bytes = self.cx.env(|env| entry_bytes(env) / 2);
        let is_short = |(Derived { action, read, .. }, item): &mut (Derived, Option<Item>)| match (action, item) {
            (Action::Edit(patch), Some(item)) if let Ok(size_bytes) = patch.reach.size_after(item) => {
                patch.claims.is_empty()
                    && patch.edits.bytes().len() <= most_bytes
                    && self.editor.fits_tail(&read.key, item, patch, size_bytes, false)
            }
            _ => false,
        };
        let mut units = Vec::new();
        for (mut edit, item) in derived.extract_if(.., is_short) {
            let (Action::Edit(patch), Some(old)) = (edit.action, item.clone()) else { unreachable!("it is short") };
            let extension = old.extension(patch.edits.bytes().clone(), edit.settle_on(item)? as u32, 0);
            units.push((
                vec![Clause { deed: Deed::Extend(edit.read.key.clone(), extension.into()), ..edit.read }],
                None,
            ));
        }
        Ok(units)
    }

    /// A few rows need none, so that they wait for no large batch.
    async fn reserve_rows(&self, units: &[Unit]) -> Served<Option<Reservation<'_>>> {
        let (bytes, until) = (self.cx.env(|env| taken_row_bytes(env, units))?, self.cx.now() + WAIT_AT_MOST);
        if bytes <= FEW_ROWS_BYTES {
            return Ok(None);
        }
        let reservation =
            self.memory.take(Need { line: Line::Rows, caller: self.cx.env(|env| env.id), bytes }, false).await?;
        // The rows of earlier batches have passed from that count to the index's.
        while !self.cx.env(|env| env.store.has_memory_for_rows()) {
            if self.cx.now() > until {
                return Err(Error::Overloaded(Limit::Memory).into());
            }
            self.cx.tick().await;
        }
        Ok(Some(reservation))
    }

    /// Each entry is judged as it is proposed. But a batch of many would be refused only after most had waited for seconds.
    pub(super) fn check_room(&self, holder: &Holder, sections: &[Section]) -> Served<()> {
        self.cx.with(|replicas, env| {
            let (mut needs, mut growth_bytes) = (BTreeMap::<_, u64>::new(), 0);
            for section in sections.iter().filter(|_| sections.len() > 1 || !sections[0].values.is_empty()) {
                let key = &section.clauses[0].key;
                let cost = cost::of_section(env, replicas.serving(key), holder, section)?;
                growth_bytes += cost.growth_bytes;
                let voters = env.routes.find(key).into_iter().flat_map(|route| route.range.voters());
                voters.for_each(|node| *needs.entry(node).or_default() += cost.row_bytes);
            }
            let only_removes = |it: &Section| {
                it.values.is_empty() && it.clauses.iter().all(|it| !it.is_transfer && it.extended().is_none())
            };
            let fits = needs.iter().all(|(&node, &bytes)| env.may_hold_at(node, bytes))
                && growth_bytes <= env.store.growth_prospects()[0];
            if fits || sections.iter().all(only_removes) { Ok(()) } else { Err(Error::NoSpace.into()) }
        })
    }

    async fn sources_with_bases<'a>(&self, batch: &'a Batch) -> Served<BTreeSet<&'a Key>> {
        let look = |key: &'a Key| async move {
            Ok(self.get(key.clone(), None).await?.filter(|(item, _)| item.keeps_earlier()).map(|_| key))
        };
        let looks = Vec::from_iter(batch.operations.iter().filter_map(|it| Some(look(&it.action.source()?.key))));
        some_at_once(looks).await.into_iter().filter_map(Result::transpose).collect()
    }

    async fn make(&self, derived: Derived<'_>, size_bytes: u32) -> Result<Vec<Unit>, Halt> {
        let found = self.get(derived.read.key.clone(), Some(size_bytes)).await?;
        let Some((mut item, Some(mut value))) = found.filter(|(item, _)| Some(item.version) == derived.read.read)
        else {
            return Err(Halt::Conflict);
        };
        let read_version = Some((item.position(&derived.read.key.client_key()), item.version));
        let mut attributes = std::mem::take(&mut item.attributes);
        if let Action::Edit(patch) = derived.action {
            attributes.retain(|name, _| !is_derived(name));
            let plain = Item { fingerprint: value.fingerprint(), form: Form::Plain, tail: None, ..item };
            let Patch { edits, claims, .. } = patch.clone();
            let work =
                move || oncekv_codec::patch(&plain, &[value], edits.bytes()).map(|it| (has_digests(&it, claims), it));
            value = match self.cx.compute(work).await.ok_or(Error::Unreadable)? {
                (true, edited) => edited,
                (false, _) => return Err(derived.misfit(Misfit::WrongDigest)),
            };
        } else {
            attributes.remove(oncekv_types::EXPIRES);
        }
        Ok(match derived.target {
            Some(target) if derived.read.key.selector().is_some() => match derived.read.key.client_key() {
                own if own == target.key => vec![(vec![Clause { read_version, ..target }], Some((value, attributes)))],
                other => vec![
                    (vec![Clause { read_version, ..Clause::new(other) }], None),
                    (vec![target], Some((value, attributes))),
                ],
            },
            Some(target) => vec![(vec![derived.read], None), (vec![target], Some((value, attributes)))],
            None => vec![(vec![derived.read], Some((value, attributes)))],
        })
    }

    async fn get(&self, key: Key, room_bytes: Option<u32>) -> Served<Option<(Item, Option<Value>)>> {
        let get = Request::GetWithin { key: key.clone(), room_bytes: room_bytes.unwrap_or(0), range: None };
        match response(self.router.call(&key, Who::Reader, self.cx.now() + FIND_WITHIN, Op::Client(get)).await?.1)? {
            Response::Found { item, value } => Ok(Some((item, value))),
            Response::Absent => Ok(None),
            _ => Err(Fail::Lost),
        }
    }
}
