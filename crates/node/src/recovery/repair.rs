//! Gets single values from peers: for a read that met damage, for catch-up, and to repair what the scrub found.
//!
//! A version's bytes never change, and each is checked against its fingerprint, so any node that has them will do.

use super::{
    kin,
    old_keys::{self, OldKeys},
};
use crate::{
    cx::Cx,
    env::Env,
    replicas::{Replica, Replicas, intents},
    task::{Fail, Served, Shared, survive},
};
use oncekv_replication::Surroundings;
use oncekv_service::Response;
use oncekv_storage::{Duty, Located, Result, Room, Store};
use oncekv_types::{Generation, Key, Moment, NodeId, REPLICAS, RangeId, Role, Span, Value, Version};
use oncekv_wire::{Op, Reply};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

const FORMER_MEMBERS_LEND_FOR: Duration = Duration::from_secs(30);
/// For an answer of no great size, from a peer that has not been late. One that is seen to be down is not waited for.
const PATIENCE: Duration = Duration::from_secs(15);
/// The pace that is first allowed for. Several copies may share one link.
const LEAST_BYTES_PER_S: u64 = 256 << 10;
const MOST_DOUBLINGS: u32 = 8;
/// After each chunk that was fetched only to see that it can be.
const REST_WITHOUT_ROOM: Duration = Duration::from_secs(1);

pub struct ValueRepair {
    cx: Cx,
    state: Shared<State>,
    pub old_keys: OldKeys,
}

/// How many of the values that came found room.
#[derive(PartialEq)]
pub(super) enum Stored {
    All,
    NotAll,
}

#[derive(Default)]
struct State {
    /// Nodes that keep values of ranges that they have left, and until when to ask them too for a missing one.
    former_members: BTreeMap<NodeId, Moment>,
    /// How often the time for each peer's answers has been doubled.
    doublings: BTreeMap<NodeId, u32>,
    fetched_bytes: u64,
    /// In each of the last two rounds.
    unfound: [u64; 2],
}

impl ValueRepair {
    pub fn new(cx: Cx) -> Self {
        Self { cx, state: Shared::default(), old_keys: OldKeys::default() }
    }

    /// With `hurry`, clients are held up elsewhere until this node's copies are done.
    pub fn on_tick(&self, replicas: &Replicas, env: &mut Env, hurry: bool) {
        self.state.with(|state| state.former_members.retain(|_, until| env.now.moment < *until));
        self.old_keys.on_tick(env.now.moment);
        let leads = replicas.iter().any(|it| it.group().is_leader() && it.meter().per_second().write_bytes > 0.0);
        let is_learner =
            |it: &Replica| it.range().member(env.id).is_none_or(|me| matches!(me.role, Role::Learner { .. }));
        let is_behind = replicas.iter().any(|it| !it.is_complete() && !is_learner(it));
        let lacks_copy = |it: &Replica| it.range().voters().filter(|&node| env.peers.is_up(node)).count() < REPLICAS;
        let is_repairing =
            replicas.iter().any(|it| it.group().is_standing_in() || (!it.is_complete() && lacks_copy(it)));
        env.peers.set_behind(is_behind);
        env.store.set_duty(Duty { leads, is_behind, is_repairing, hurry });
    }

    pub fn fetched_bytes(&self) -> u64 {
        self.state.with(|state| state.fetched_bytes)
    }

    /// Serves [`Op::ConfirmValues`].
    pub fn confirm_values(&self, former: NodeId, span: &Span, generation: Generation) -> Served<Reply> {
        self.cx.with(|replicas, env| {
            let current = replicas.owner(&span.start).is_some_and(|owner| {
                let range = owner.range();
                owner.is_complete() && range.generation >= generation && range.span.end >= span.end
            });
            // What a stand-in has fetched may not be durable yet.
            let stands_in = replicas.owner(&span.start).is_some_and(|owner| owner.group().is_standing_in());
            let has_all = current && !stands_in && env.store.needing_repair(span, 1)?.is_empty();
            let elsewhere = has_all.then(|| old_keys::lacking(replicas, env)).transpose()?;
            if elsewhere.as_ref().is_some_and(BTreeSet::is_empty) {
                return Ok(Reply::Client(Response::Done));
            }
            self.state.with(|state| state.former_members.insert(former, env.now.moment + FORMER_MEMBERS_LEND_FOR));
            env.peers.watch(former);
            elsewhere.map(Reply::Lacking).ok_or_else(|| if current { Fail::Lost } else { env.elsewhere(&span.start) })
        })
    }

    /// Serves [`Op::Fetch`].
    pub async fn lend(&self, wanted: Vec<(Key, Version)>) -> Served<Reply> {
        self.cx.unless_stalled(self.cx.warm(wanted.iter().map(|(key, _)| key))).await??;
        let look = || {
            self.cx.with(|replicas, env| {
                let found = wanted.iter().map(|(key, version)| self.locate(replicas, &env.store, key, *version));
                found.collect::<Result<Vec<_>>>()
            })
        };
        let mut found = look()?;
        if let Some(first_gap) = found.iter().position(Option::is_none) {
            let names = wanted.iter().zip(found).filter(|(_, found)| found.is_none()).map(|((_, name), _)| *name);
            self.cx
                .unless_stalled(self.old_keys.search_near(&self.cx, &wanted[first_gap].0, names.collect()))
                .await??;
            found = look()?;
        }
        let held = Vec::from_iter(found.iter().map(Option::is_some));
        let reading = self.cx.env(|env| env.store.read(found.into_iter().flatten().collect()));
        let mut values = self.cx.unless_stalled(self.cx.values(reading)).await?.into_iter();
        Ok(Reply::Values(held.into_iter().map(|held| held.then(|| values.next().flatten()).flatten()).collect()))
    }

    fn locate(&self, replicas: &Replicas, store: &Store, key: &Key, name: Version) -> Result<Option<Located>> {
        let unapplied = || locate_unapplied(store, replicas.owner(key)?.range().id, key, name);
        let has_histories = replicas.owner(key).is_none_or(|own| own.stamps().has_histories() || !own.is_complete())
            || key.is_in_history();
        match intents::locate(store.view(), key, name, has_histories)?
            .or_else(|| store.locate_spare(key, name))
            .or_else(unapplied)
        {
            // A copy of the new key's range may have brought its item here, with no blob.
            found
                if found.as_ref().is_none_or(Located::needs_repair)
                    && let Some(old) = self.old_keys.key_of(name) =>
            {
                Ok(intents::locate(store.view(), &old, name, false)?.or(found))
            }
            found => Ok(found),
        }
    }

    /// Values of one range, from this disk or else from its other members. They must have been located just now.
    pub async fn read_or_fetch(&self, wanted: Vec<Located>) -> Served<Vec<Option<Value>>> {
        let reading = self.cx.env(|env| env.store.read(wanted.clone()));
        let mut values = self.cx.values(reading).await;
        let Some(first_gap) = values.iter().position(Option::is_none) else { return Ok(values) };
        for node in self.lenders(&wanted[first_gap].key) {
            if values.iter().any(Option::is_none) {
                survive(self.fetch(node, &wanted, &mut values).await)?;
            }
        }
        Ok(values)
    }

    /// Fetches values, in key order, straight into sorted files. One that the node no longer has stays missing, and
    /// so does one that finds no room.
    pub(super) async fn copy(
        &self,
        from: NodeId,
        wanted: Vec<Located>,
        still_wanted: impl Fn() -> Served<()>,
    ) -> Served<Stored> {
        self.copy_noting(from, wanted, still_wanted, |_| {}).await
    }

    /// The same, from a node that may be no member. Returns the blobs that it has, whether or not they found room.
    pub(super) async fn borrow(&self, from: NodeId, wanted: Vec<Located>) -> Served<Vec<Version>> {
        let mut lent = Vec::new();
        self.copy_noting(from, wanted, || Ok(()), |blob| lent.push(blob.version)).await?;
        if !lent.is_empty() {
            let until = self.cx.now() + FORMER_MEMBERS_LEND_FOR;
            self.state.with(|state| state.former_members.insert(from, until));
        }
        Ok(lent)
    }

    pub(super) async fn copy_noting(
        &self,
        from: NodeId,
        mut later: Vec<Located>,
        still_wanted: impl Fn() -> Served<()>,
        mut note_arrival: impl FnMut(&Located),
    ) -> Served<Stored> {
        let (mut stored, mut wanted) = (Stored::All, Vec::new());
        while !wanted.is_empty() || (!later.is_empty() && stored == Stored::All) {
            still_wanted()?;
            if wanted.is_empty() {
                (wanted, later) = kin::sift(&self.cx, later).await?;
                continue;
            }
            let chunk = self.next_chunk(&mut wanted);
            let bytes = chunk.iter().map(|located| u64::from(located.fingerprint.size_bytes)).sum();
            while !self.cx.env(|env| env.store.begin_copy(bytes)) {
                self.cx.tick().await;
            }
            let (mut values, mut unused_bytes) = (vec![None; chunk.len()], 0);
            let copied = async {
                self.fetch(from, &chunk, &mut values).await?;
                let arrived = chunk.iter().zip(&values).filter(|(_, value)| value.is_some());
                arrived.for_each(|(blob, _)| note_arrival(blob));
                unused_bytes = bytes - values.iter().flatten().map(Value::size_bytes).sum::<u64>();
                self.store(chunk, values).await
            };
            let copied = copied.await;
            self.cx.env(|env| env.store.end_copy(unused_bytes));
            if copied? == Stored::NotAll {
                stored = Stored::NotAll;
            }
        }
        Ok(stored)
    }

    pub async fn repair_forever(self: Arc<Self>) -> Served<()> {
        loop {
            self.cx.sleep(Duration::from_millis(500)).await;
            let (mut from, mut unfound, mut has_repaired) = (Key::default(), 0, false);
            while let Some(wanted) = self.cx.with(|replicas, env| next_to_repair(replicas, env, &mut from))? {
                let (mut wanted, _for_next_round) = kin::sift(&self.cx, wanted).await?;
                if !wanted.is_empty() {
                    let chunk = self.next_chunk(&mut wanted);
                    from = wanted.first().map_or(from, |rest| rest.key.clone());
                    let values = self.read_or_fetch(chunk.clone()).await?;
                    let found_any = values.iter().any(Option::is_some);
                    // What a follower lacks may only have been overwritten.
                    if self
                        .cx
                        .with(|replicas, _| replicas.owner(&chunk[0].key).is_some_and(|it| it.group().is_leader()))
                    {
                        unfound += values.iter().filter(|value| value.is_none()).count() as u64;
                    }
                    if !found_any {
                        self.cx.tick().await;
                    } else if self.cx.env(|env| env.store.has_room_for_repairs()) {
                        has_repaired |= self.store(chunk, values).await? == Stored::All;
                    } else {
                        let (chunk, values): (Vec<_>, _) = self.cx.env(|env| {
                            let needs_no_block = |it: &(Located, _)| env.store.bytes_on_disk(it.0.fingerprint) == 0;
                            chunk.into_iter().zip(values).filter(needs_no_block).unzip()
                        });
                        if chunk.is_empty() || self.store(chunk, values).await? == Stored::NotAll {
                            self.cx.sleep(REST_WITHOUT_ROOM).await;
                        } else {
                            has_repaired = true;
                        }
                    }
                }
            }
            // Its leaders now hear that it lacks nothing, and may let another copy go.
            if has_repaired {
                self.cx.env(|env| env.store.secure_repairs());
            }
            self.state.with(|state| state.unfound = [state.unfound[1], unfound]);
        }
    }

    /// How many values of the ranges that it leads no node has given it, in two rounds of repair running.
    pub fn unreadable_values(&self) -> u64 {
        self.state.with(|state| state.unfound[0].min(state.unfound[1]))
    }

    /// The nodes that are up and may have the key's value, the likeliest first.
    pub(super) fn lenders(&self, key: &Key) -> Vec<NodeId> {
        let former: Vec<_> = self.state.with(|state| state.former_members.keys().copied().collect());
        self.cx.env(|env| {
            let mut members = env.routes.find(key).map_or(Vec::new(), |route| route.range.members.clone());
            members.sort_by_key(|member| member.stand_in.is_some());
            let members = members.iter().map(|member| member.node);
            members.chain(former).filter(|&node| node != env.id && env.peers.is_up(node)).collect()
        })
    }

    /// A call whose answer has about `bytes` of values. A late answer is thrown away, and takes the link all the same. So
    /// each time that one is late the peer gets twice as long, and it gets less again once it is well in time.
    pub(super) async fn ask(&self, node: NodeId, op: Op, bytes: u64) -> Served<Reply> {
        let doublings = self.state.with(|state| state.doublings.get(&node).copied().unwrap_or(0));
        let allowed = (PATIENCE + Duration::from_secs(bytes / LEAST_BYTES_PER_S)) * (1 << doublings);
        let began = self.cx.now();
        let reply = self.cx.call(node, op, began + allowed).await;
        let took = self.cx.now() - began;
        let next = match &reply {
            Err(_) if took >= allowed => MOST_DOUBLINGS.min(doublings + 1),
            // A short answer says nothing of the link.
            Ok(_) if took < allowed / 8 && bytes >= LEAST_BYTES_PER_S => doublings.saturating_sub(1),
            _ => return reply,
        };
        self.state.with(|state| state.doublings.insert(node, next));
        reply
    }

    /// Fills the gaps in `values` from one node.
    async fn fetch(&self, node: NodeId, wanted: &[Located], values: &mut [Option<Value>]) -> Served<()> {
        let mut gaps: Vec<_> = wanted.iter().zip(values).filter(|(_, value)| value.is_none()).collect();
        let op = Op::Fetch(gaps.iter().map(|(located, _)| (located.key.clone(), located.version)).collect());
        let bytes = gaps.iter().map(|(located, _)| u64::from(located.fingerprint.size_bytes)).sum();
        let Reply::Values(fetched) = self.ask(node, op, bytes).await? else { return Err(Fail::Lost) };
        for ((located, slot), value) in gaps.iter_mut().zip(fetched) {
            **slot = value.filter(|value| value.fingerprint() == located.fingerprint);
            match slot {
                Some(value) => {
                    self.state.with(|state| state.fetched_bytes += value.size_bytes());
                    self.cx.with(|replicas, _| replicas.note_fetched(&located.key, value.size_bytes()));
                }
                None => self.cx.with(|replicas, _| replicas.note_lacking(node, &located.key, located.version)),
            }
        }
        Ok(())
    }

    /// Takes a chunk off the front. It holds all of each of its keys' values.
    fn next_chunk(&self, wanted: &mut Vec<Located>) -> Vec<Located> {
        let mut room_bytes = self.cx.env(|env| env.store.copy_chunk_bytes(2 * env.settings.message_bytes)) as i64;
        let fits = |of_one_key: &&[Located]| {
            let fits = room_bytes > 0;
            room_bytes -= of_one_key.iter().map(|located| i64::from(located.fingerprint.size_bytes)).sum::<i64>();
            fits
        };
        let count: usize = wanted.chunk_by(|a, b| a.key == b.key).take_while(fits).map(<[_]>::len).sum();
        wanted.drain(..count).collect()
    }

    /// Stores those that came, if there is room or soon will be.
    async fn store(&self, wanted: Vec<Located>, values: Vec<Option<Value>>) -> Served<Stored> {
        let found = wanted.into_iter().zip(values);
        let found: Vec<_> = found.filter_map(|(located, value)| Some((located.key, located.version, value?))).collect();
        let must_wait = |env: &mut Env| {
            let bytes = found.iter().map(|(.., value)| env.store.bytes_on_disk(value.fingerprint())).sum();
            env.store.room(bytes) == Room::Soon
                || env.store.is_behind()
                || found.iter().any(|(key, ..)| !env.store.has_room_to_repair(key))
        };
        while self.cx.env(must_wait) {
            self.cx.tick().await;
        }
        let offered = Vec::from_iter(found.iter().map(|(key, version, _)| (key.clone(), *version)));
        if let Some(job) = self.cx.env(|env| env.store.repair(found))? {
            self.cx.job(job).await;
        }
        for (key, version) in offered {
            let record = self.cx.env(|env| env.store.view().item(&key))?;
            if record.is_some_and(|record| record.locate_missing(&key).any(|blob| blob.version == version)) {
                return Ok(Stored::NotAll);
            }
        }
        Ok(Stored::All)
    }
}

/// An incomplete replica applies no entries, so its log may have the last copy of a value.
fn locate_unapplied(store: &Store, range: RangeId, key: &Key, version: Version) -> Option<Located> {
    let mut entries = store.groups().get(&range)?.entries.iter();
    let entry = entries.find(|entry| entry.value.as_ref().is_some_and(|value| value.version == version))?;
    store.locate_entry(range, entry.position.index, key, version)
}

/// Some values of one range that wait for repair, from `from` on. Moves `from` past them.
fn next_to_repair(replicas: &Replicas, env: &Env, from: &mut Key) -> Served<Option<Vec<Located>>> {
    let keys = env.store.needing_repair(&Span { start: from.clone(), end: Key::END }, env.settings.step_keys)?;
    let Some(first) = keys.first() else { return Ok(None) };
    let mut wanted = Vec::new();
    let Some(owner) = replicas.owner(first) else {
        *from = replicas.next_owned(first);
        return Ok(Some(wanted));
    };
    *from = owner.range().span.end.clone();
    // A catch-up or a fill fetches its own values. With no room only a leader asks, so that it knows what is unreadable.
    let asks_for_all = env.store.has_room_for_repairs() || owner.group().is_leader();
    if owner.is_complete() && !owner.group().is_standing_in() && (asks_for_all || !env.store.index_is_short()) {
        for key in keys.iter().filter(|key| owner.range().span.contains(key)) {
            let missing = env.store.view().item(key)?.into_iter().flat_map(|record| record.locate_missing(key));
            wanted.extend(missing.filter(|blob| asks_for_all || env.store.bytes_on_disk(blob.fingerprint) == 0));
            *from = key.successor();
        }
    }
    Ok(Some(wanted))
}
