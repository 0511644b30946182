//! Gets single values from peers: for a read that met damage or an absent drive, for catch-up, and to [mend](super::mend) the disk.
//!
//! A version's bytes never change, and each is checked against its fingerprint, so any node that has them will do.

use super::{
    copy::Lenders,
    old_keys::{self, OldKeys},
    windows::Windows,
};
use crate::{
    cx::Cx,
    env::{Env, Late},
    memory::{Line, Memory, Need},
    replicas::{Replica, Replicas, intents},
    task::{ANSWER_WITHIN, Fail, Served, Shared, survive},
};
use futures_util::future::{Either, select};
use oncekv_replication::{Group, Surroundings};
use oncekv_service::Response;
use oncekv_storage::{DrivePolicy, Duty, Located, Result, Room, Store};
use oncekv_types::{Error, Generation, Key, Limit, Moment, NodeId, REPLICAS, RangeId, Role, Span, Value, Version};
use oncekv_wire::{Op, Reply};
use rand::RngExt;
use std::{
    collections::{BTreeMap, BTreeSet},
    pin::pin,
    sync::Arc,
    time::Duration,
};

const FORMER_MEMBERS_LEND_FOR: Duration = Duration::from_secs(30);
/// For an answer of no great size, from a peer that has not been late. One that is seen to be down is not waited for.
const PATIENCE: Duration = Duration::from_secs(15);
/// The pace that is first allowed for. Several copies may share one link.
const LEAST_BYTES_PER_S: u64 = 256 << 10;
const MOST_DOUBLINGS: u32 = 8;

pub struct ValueRepair {
    pub(super) cx: Cx,
    memory: Arc<Memory>,
    state: Shared<State>,
    pub(super) windows: Shared<Windows>,
    pub old_keys: OldKeys,
}

/// How many of the values that came found room.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Stored {
    All,
    NotAll,
}

/// What a lender says of a blob, unless it lacks it.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Offer {
    Given,
    /// It may be on a drive that is away, or too busy.
    Perhaps,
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
    pub fn new(cx: Cx, memory: Arc<Memory>) -> Self {
        Self { cx, memory, state: Shared::default(), windows: Shared::default(), old_keys: OldKeys::default() }
    }

    /// With `hurry`, clients are held up elsewhere until this node's copies are done.
    pub fn on_tick(&self, replicas: &Replicas, env: &mut Env, hurry: bool, is_paused: bool) {
        self.state.with(|state| state.former_members.retain(|_, until| env.now.moment < *until));
        self.old_keys.on_tick(env.now.moment);
        self.windows.with(|windows| windows.on_tick(env.now.moment));
        let leads = replicas.iter().any(|it| it.group().is_leader() && it.meter().per_second().write_bytes > 0.0);
        let is_learner =
            |it: &Replica| it.range().member(env.id).is_none_or(|me| matches!(me.role, Role::Learner { .. }));
        let is_behind = replicas.iter().any(|it| !it.is_complete() && !is_learner(it));
        let lacks_copy = |it: &Replica| it.range().voters().filter(|&node| env.peers.is_up(node)).count() < REPLICAS;
        let is_repairing =
            replicas.iter().any(|it| it.group().is_standing_in() || (!it.is_complete() && lacks_copy(it)))
                || env.store.unreachable_bytes() > env.store.away_bytes();
        env.peers.set_behind(is_behind);
        env.peers.set_lacks_drive(env.store.lacks_drive());
        let has_peers = replicas.iter().all(|it| it.range().voters().any(|node| node != env.id));
        let lost_after = (!is_paused).then_some(env.settings.repair_after);
        let is_served = |it: &Group| !it.is_leader() && !it.is_in_doubt() && it.has_able_leader(&env.peers);
        let is_covered = has_peers && replicas.iter().map(Replica::group).filter(|it| it.has_gap()).all(is_served);
        env.store.set_drive_policy(DrivePolicy { is_allowed: true, has_peers, is_covered, lost_after });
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
            let has_all = current && !stands_in && !env.store.lacks_values_in(span)?;
            let elsewhere = has_all.then(|| old_keys::lacking(replicas, env)).transpose()?;
            if elsewhere.as_ref().is_some_and(BTreeSet::is_empty) {
                return Ok(Reply::Client(Response::Done));
            }
            self.state.with(|state| state.former_members.insert(former, env.now.moment + FORMER_MEMBERS_LEND_FOR));
            env.peers.watch(former);
            elsewhere.map(Reply::Lacking).ok_or_else(|| if current { Fail::Lost } else { env.elsewhere(&span.start) })
        })
    }

    /// Serves [`Op::Fetch`] and [`Op::FetchUnlessBusy`].
    pub async fn lend(&self, caller: NodeId, wanted: Vec<(Key, Version)>, most_ahead: u32) -> Served<Reply> {
        self.cx.warm(wanted.iter().map(|(key, _)| key)).await?;
        let look = || {
            self.cx.with(|replicas, env| {
                let found = wanted.iter().map(|(key, version)| self.locate(replicas, &env.store, key, *version));
                found.collect::<Result<Vec<_>>>()
            })
        };
        let mut found = look()?;
        if let Some(first_gap) = found.iter().position(Option::is_none) {
            let names = wanted.iter().zip(found).filter(|(_, found)| found.is_none()).map(|((_, name), _)| *name);
            self.old_keys.search_near(&self.cx, &wanted[first_gap].0, names.collect()).await?;
            found = look()?;
        }
        if self.cx.env(|env| env.store.reads_ahead_of(found.iter().flatten())) > Some(most_ahead) {
            return Ok(Reply::ValuesAtHand(vec![None; wanted.len()]));
        }
        let bytes = found.iter().flatten().map(|blob| u64::from(blob.fingerprint.size_bytes)).sum();
        let need = Need { line: Line::Lent, caller, bytes };
        let _reservation = match self.memory.try_take(need) {
            Some(reservation) => reservation,
            None => {
                let reservation = self.memory.take(need, false).await?;
                found = look()?;
                reservation
            }
        };
        let reading = self.cx.env(|env| env.store.read(found.iter().flatten().cloned().collect()));
        let mut read = self.cx.values(reading).await?.into_iter();
        let values = Vec::from_iter(found.iter().map(|blob| blob.as_ref().and_then(|_| read.next().flatten())));
        // One that has just proved damaged is marked now, so the next answer says that it lacks that.
        let may_return = |blob: &Located| {
            blob.is_on_drive() && (!blob.needs_repair() || self.cx.env(|env| env.store.is_on_away_drive(blob)))
        };
        let is_partial = found.iter().zip(&values).any(|(blob, value)| value.is_none() && blob.iter().any(may_return));
        Ok(if is_partial { Reply::ValuesAtHand(values) } else { Reply::Values(values) })
    }

    pub fn locate(&self, replicas: &Replicas, store: &Store, key: &Key, name: Version) -> Result<Option<Located>> {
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
    ///
    /// A gap means that no replica within reach has the value. If one is only too busy, or this disk has stalled, it fails instead.
    pub async fn read_or_fetch(&self, wanted: Vec<Located>) -> Served<Vec<Option<Value>>> {
        let reading = self.cx.env(|env| env.store.read(wanted.clone()));
        let read = match wanted.iter().any(Located::is_on_drive) {
            true => Box::pin(self.read_hedged(reading, &wanted)).await?,
            false => self.cx.values_unless_late(reading).await,
        };
        match read {
            Ok(values) if values.iter().all(Option::is_some) => Ok(values),
            Ok(values) => Box::pin(self.fill_gaps(&wanted, values)).await,
            Err(late) => Box::pin(self.outrun(late, &wanted)).await,
        }
    }

    /// The peers' disks may be no better, so this one still has as long as a request does.
    async fn outrun(&self, Late(read): Late, wanted: &[Located]) -> Served<Vec<Option<Value>>> {
        let from_peers = async {
            let mut values = vec![None; wanted.len()];
            for node in self.lenders(&wanted[0].key) {
                if self.cx.env(|env| env.peers.is_able(node)) {
                    survive(self.fetch(node, wanted, &mut values).await)?;
                }
                if values.iter().all(Option::is_some) {
                    return Ok(values);
                }
            }
            self.cx.sleep(ANSWER_WITHIN).await;
            Err(Fail::Lost)
        };
        match select(read, pin!(from_peers)).await {
            Either::Left((Ok(Ok(values)), _)) => self.fill_gaps(wanted, values).await,
            Either::Left(_) => Err(Fail::Lost),
            Either::Right((values, _)) => values,
        }
    }

    async fn fill_gaps(&self, wanted: &[Located], mut values: Vec<Option<Value>>) -> Served<Vec<Option<Value>>> {
        let Some(first_gap) = values.iter().position(Option::is_none) else { return Ok(values) };
        let mut is_busy = false;
        for node in self.lenders_in_turn(&wanted[first_gap]) {
            // News of a restart ends the calls to that node, even those that its new process is answering.
            let (boot, mut asked) = (|| self.cx.env(|env| env.peers.vitals(node).map(|vitals| vitals.boot)), None);
            while values.iter().any(Option::is_none) && boot().is_some_and(|boot| asked.replace(boot) != Some(boot)) {
                let offer = survive(self.fetch(node, wanted, &mut values).await)?.flatten();
                is_busy |= offer == Some(Offer::Perhaps) && !self.cx.env(|env| env.peers.lacks_drive(node));
            }
        }
        for (blob, _) in wanted.iter().zip(&values).filter(|(_, value)| value.is_none()) {
            if is_busy || self.cx.env(|env| env.store.is_intact_on_drive(blob))? {
                return Err(Error::Overloaded(Limit::Disk).into());
            }
        }
        Ok(values)
    }

    /// [Copies](Self::copy) from a node that may be no member. Returns the blobs that it has, whether or not they found room. Fails if
    /// it may have more of them on a drive that is away.
    pub(super) async fn borrow(&self, from: NodeId, wanted: Vec<Located>) -> Served<Vec<Version>> {
        let (mut lent, mut is_partial) = (Vec::new(), false);
        let note = |blob: &Located, offer| match offer {
            Offer::Given => lent.push(blob.version),
            Offer::Perhaps => is_partial = true,
        };
        self.copy(Lenders::Only(from), wanted, || Ok(()), note).await?;
        if is_partial {
            return Err(Fail::Lost);
        }
        if !lent.is_empty() {
            let until = self.cx.now() + FORMER_MEMBERS_LEND_FOR;
            self.state.with(|state| state.former_members.insert(from, until));
        }
        Ok(lent)
    }

    /// Stores again those that are on a drive which was lost, and has come back. Returns them, whether or not they found room.
    pub(super) async fn take_back(&self, mut wanted: Vec<Located>) -> Served<Vec<Version>> {
        wanted.retain(Located::is_on_drive);
        let mut found = Vec::new();
        while !wanted.is_empty() {
            let chunk = self.next_chunk(&mut wanted);
            let values = self.cx.values(self.cx.env(|env| env.store.read_uncached(chunk.clone()))).await?;
            found.extend(chunk.iter().zip(&values).filter(|(_, value)| value.is_some()).map(|(blob, _)| blob.version));
            self.store(chunk, values).await?;
        }
        Ok(found)
    }

    pub(super) fn end_round(&self, unfound: u64) {
        self.state.with(|state| state.unfound = [state.unfound[1], unfound]);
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

    /// The same. But a drive's worth of reads would keep one peer's drives busy, and leave the other's idle.
    pub(super) fn lenders_in_turn(&self, blob: &Located) -> Vec<NodeId> {
        let mut lenders = self.lenders(&blob.key);
        if blob.is_on_drive() && lenders.len() > 1 && self.cx.env(|env| env.rng.random()) {
            lenders.swap(0, 1);
        }
        lenders
    }

    /// A call whose answer has about `bytes` of values. A late answer is thrown away, and takes the link all the same. So
    /// each time that one is late the peer gets twice as long, and it gets less again once it is well in time.
    pub(super) async fn ask(&self, node: NodeId, op: Op, bytes: u64) -> Served<Reply> {
        // It may come behind all of the window.
        let bytes = bytes.max(self.windows.with(|windows| windows.open_bytes(node)));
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

    /// Fills the gaps in `values` from one node, and returns what it says of those that are left.
    pub(super) async fn fetch(
        &self,
        node: NodeId,
        wanted: &[Located],
        values: &mut [Option<Value>],
    ) -> Served<Option<Offer>> {
        let mut gaps: Vec<_> = wanted.iter().zip(values).filter(|(_, value)| value.is_none()).collect();
        let op = Op::Fetch(gaps.iter().map(|(located, _)| (located.key.clone(), located.version)).collect());
        let bytes = gaps.iter().map(|(located, _)| u64::from(located.fingerprint.size_bytes)).sum();
        let (fetched, of_the_rest) = match self.ask(node, op, bytes).await? {
            Reply::Values(fetched) => (fetched, None),
            Reply::ValuesAtHand(fetched) => (fetched, Some(Offer::Perhaps)),
            _ => return Err(Fail::Lost),
        };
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
        Ok(of_the_rest)
    }

    pub(super) fn next_chunk(&self, wanted: &mut Vec<Located>) -> Vec<Located> {
        wanted.drain(..self.chunk_length(wanted)).collect()
    }

    /// How many of the first make a chunk. It holds all of each of its keys' values.
    pub(super) fn chunk_length(&self, wanted: &[Located]) -> usize {
        let mut room_bytes = self.cx.env(|env| env.store.copy_chunk_bytes(2 * env.settings.message_bytes)) as i64;
        let fits = |of_one_key: &&[Located]| {
            let fits = room_bytes > 0;
            room_bytes -= of_one_key.iter().map(|located| i64::from(located.fingerprint.size_bytes)).sum::<i64>();
            fits
        };
        wanted.chunk_by(|a, b| a.key == b.key).take_while(fits).map(<[_]>::len).sum()
    }

    /// Stores those that came, if there is room or soon will be.
    pub(super) async fn store(&self, wanted: Vec<Located>, values: Vec<Option<Value>>) -> Served<Stored> {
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
        self.cx.repair(found).await?;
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
