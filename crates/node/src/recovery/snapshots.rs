//! The leader's side of catch-up: a snapshot of a range's keys and versions, listed a page at a time. It
//! lists only the keys that the follower has missed, if the leader knows which those are.
//!
//! It pins no value. One that is overwritten meanwhile is simply not sent: the entries after the snapshot replace it.

use super::log_claims::LogClaims;
use crate::{
    Settings,
    cx::Cx,
    env::Env,
    records::{Page, page},
    replicas::{
        Replicas,
        receipts::NewReceipts,
        rows::{self, NamedRow},
    },
    task::{Fail, Served, Shared},
};
use bytes::Bytes;
use itertools::{Either, Itertools};
use oncekv_replication::Surroundings;
use oncekv_storage::{Result, View};
use oncekv_types::{Item, Key, LogIndex, Moment, NodeId, RangeId, ReplicaId, Span, Stamp, Unique};
use oncekv_wire::{Basis, Outline, Reply, RowKind};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

const IDLE_AT_MOST: Duration = Duration::from_secs(60);
/// After the last page, in case that is asked for again.
const AFTERWARDS: Duration = Duration::from_secs(5);
/// What the attributes and tails of one page may take in memory, but for the last item's. A node has a few pages of each copy at a time.
const PAGE_BYTES: usize = 2 << 20;

struct Snapshot {
    range: RangeId,
    taken_at: Moment,
    expires: Moment,
    replica: ReplicaId,
    /// The follower, until it has had the last page.
    reader: Option<NodeId>,
    span: Span,
    view: View,
    /// In order. If so, only these are listed.
    missed: Option<Arc<[Key]>>,
    /// Of each history that starts at one of those, the versions are listed from this stamp on.
    kept_from: Stamp,
    new_receipts: Option<Arc<NewReceipts>>,
}

pub struct Snapshots {
    cx: Cx,
    open: Shared<BTreeMap<Unique, Snapshot>>,
    claims: Shared<LogClaims>,
}

impl Snapshots {
    pub fn new(cx: Cx) -> Self {
        Self { cx, open: Shared::default(), claims: Shared::default() }
    }

    /// Also drops those that keep room which the index needs. Their followers ask for others, and keep what they have copied.
    ///
    /// One that only keeps puts out stays while its follower is up. The next would be listed from the first key again, so
    /// over a slow link none would ever end.
    pub fn on_tick(&self, replicas: &Replicas, env: &mut Env) {
        let (now, cut_off) = (env.now.moment, env.store.snapshots_cut_off());
        let gives_way = |snapshot: &Snapshot| {
            Some(snapshot.taken_at) < cut_off
                && (env.store.index_is_short() || snapshot.reader.is_some_and(|node| !env.peers.is_up(node)))
        };
        self.open.with(|open| open.retain(|_, snapshot| now < snapshot.expires && !gives_way(snapshot)));
        env.store.set_index_copied(self.open.with(|open| open.values().any(|snapshot| snapshot.reader.is_some())));
        let is_copying =
            |range, node| self.open.with(|open| open.values().any(|it| (it.range, it.reader) == (range, Some(node))));
        self.claims.with(|claims| claims.on_tick(replicas, env, is_copying));
    }

    /// See [`LogClaims::needed_after`].
    pub fn needed_after(&self, range: RangeId, retained_bytes: u64, settings: &Settings) -> Option<LogIndex> {
        self.claims.with(|claims| claims.needed_after(range, retained_bytes, settings))
    }

    pub async fn open(
        &self,
        range: RangeId,
        replica: ReplicaId,
        least_index: LogIndex,
        since: Option<Basis>,
    ) -> Served<Reply> {
        let (source, state, count, missed) = self.cx.with(|replicas, env| {
            let own = replicas.get(range).filter(|own| own.group().is_leader());
            let own = own.filter(|own| own.group().applied().index >= least_index).ok_or(Fail::Lost)?;
            let state = Box::new(own.state());
            let member = state.range.members.iter().find(|member| member.replica == replica).ok_or(Fail::Lost)?;
            let snapshot = Snapshot {
                range,
                taken_at: env.now.moment,
                expires: env.now.moment + IDLE_AT_MOST,
                replica,
                reader: Some(member.node),
                span: state.range.span.clone(),
                view: env.store.view().clone(),
                missed: None,
                kept_from: Stamp(0),
                new_receipts: None,
            };
            self.claims.with(|claims| claims.on_snapshot(range, member.node, state.applied.index, env.now.moment));
            // A repeat of this message takes another snapshot, so each has a name that only its own answer carries.
            let id = env.unique();
            self.open.with(|open| {
                open.retain(|_, old| (old.range, old.replica) != (range, replica));
                open.insert(id, snapshot);
            });
            Served::Ok((id, state, own.count(), since.and_then(|since| replicas.missed_since(range, since))))
        })?;
        let (span, most_spans) = (state.range.span.clone(), self.cx.env(|env| env.settings.step_keys));
        let missed = match missed {
            Some(missed) => self.cx.compute(move || missed.within(&span)).await,
            None => None,
        };
        let changes_only = self.open.with(|open| {
            let snapshot = open.get_mut(&source).ok_or(Fail::Lost)?;
            Served::Ok(missed.filter(|missed| missed.deleted.len() <= most_spans).map(|missed| {
                snapshot.kept_from = missed.kept_from;
                (snapshot.missed, snapshot.new_receipts) = (Some(missed.keys.into()), missed.receipts.map(Arc::new));
                let has_new_receipts_only = snapshot.new_receipts.is_some().then_some(true);
                let (tally, is_estimated) = (count.tally(), count.estimated);
                Outline { deleted: missed.deleted, tally, is_estimated, has_new_receipts_only }
            }))
        })?;
        let deleted = self.cx.env(|env| env.past_dates.deleted());
        Ok(Reply::Source { source, state, changes_only, deleted })
    }

    /// A follower is fetching values from here on. At its pace, one page's may take long.
    pub fn keep(&self, follower: NodeId, key: &Key) {
        let expires = self.cx.now() + IDLE_AT_MOST;
        let is_read = |snapshot: &&mut Snapshot| snapshot.reader == Some(follower) && snapshot.span.contains(key);
        self.open.with(|open| open.values_mut().filter(is_read).for_each(|snapshot| snapshot.expires = expires));
    }

    pub async fn list_items(&self, id: Unique, from: Key, end: Option<Key>, after: Option<Stamp>) -> Served<Reply> {
        let (view, mut span, limit) = self.use_snapshot(id)?;
        let missed = self
            .open
            .with(|open| open.get(&id).and_then(|it| Some((it.missed.clone()?, it.kept_from))))
            .filter(|_| end.is_none());
        span.end = end.unwrap_or(span.end);
        let list = move |view: &View| match missed {
            Some((keys, kept_from)) => page_of_items(changes(view, &keys, kept_from, &from), limit, Option::as_ref)
                .map(|(changes, next)| Reply::Changes { changes, next }),
            None => {
                let items = match after {
                    Some(after) => Either::Left(
                        view.changed_after(&span.from(&from), after).filter_map_ok(|(key, it)| Some((key, it?.item))),
                    ),
                    None => Either::Right(view.items(&span.from(&from)).map_ok(|(key, record)| (key, record.item))),
                };
                page_of_items(items, limit, |item| Some(item)).map(|(items, next)| Reply::Items {
                    items,
                    next,
                    as_of: None,
                    unreadable: None,
                    deleted: None,
                    intact: None,
                })
            }
        };
        self.cx.read_index(&view, list).await
    }

    pub async fn list_rows(&self, id: Unique, kind: RowKind, from: Bytes, new_only: bool) -> Served<Reply> {
        let (view, span, limit) = self.use_snapshot(id)?;
        let (keys, receipts) = self.open.with(|open| {
            open.get(&id)
                .filter(|_| new_only)
                .map(|it| (it.missed.clone(), it.new_receipts.clone()))
                .unwrap_or_default()
        });
        let list = move |view: &View| {
            let names = match kind {
                RowKind::Tombstone => keys.map(|keys| {
                    let rest = &keys[keys.partition_point(|key| *key.raw() < *from)..];
                    let mut names = rest.iter().map(|key| Bytes::copy_from_slice(key.raw()));
                    (names.by_ref().take(limit).collect(), names.next())
                }),
                RowKind::DirtyBundle | RowKind::Intent | RowKind::Move => None,
                RowKind::Receipt => receipts.map(|new| new.page(view, &span, &from, limit)).transpose()?,
            };
            match names {
                Some((names, next)) => Ok((look_up(view, kind, names)?, next)),
                None => page(rows::within(view, kind, &span, &from), limit),
            }
        };
        let (rows, next) = self.cx.read_index(&view, list).await?;
        if next.is_none() && RowKind::ALL.ends_with(&[kind]) {
            let expires = self.cx.now() + AFTERWARDS;
            let ended = self.open.with(|open| {
                let snapshot = open.get_mut(&id)?;
                snapshot.expires = expires;
                Some((snapshot.range, snapshot.reader.take()?))
            });
            ended.into_iter().for_each(|(range, node)| self.claims.with(|claims| claims.on_last_page(range, node)));
        }
        Ok(Reply::Rows { rows, next })
    }

    /// Also gives the length of a page.
    fn use_snapshot(&self, id: Unique) -> Served<(View, Span, usize)> {
        let (now, limit) = self.cx.env(|env| (env.now.moment, env.settings.step_keys));
        self.open.with(|open| {
            let snapshot = open.get_mut(&id).ok_or(Fail::Lost)?;
            snapshot.expires = now + IDLE_AT_MOST;
            Ok((snapshot.view.clone(), snapshot.span.clone(), limit))
        })
    }
}

/// What these keys and the new parts of these histories have, in order.
fn changes(
    view: &View,
    keys: &[Key],
    kept_from: Stamp,
    from: &Key,
) -> impl Iterator<Item = Result<(Key, Option<Item>)>> {
    let group_of = |key: &Key| if key.is_in_history() { key.client_key().history().start } else { key.clone() };
    let rest = &keys[keys.partition_point(|key| *key < group_of(from))..];
    rest.chunk_by(move |one, next| next.is_in_history() && group_of(one) == group_of(next)).flat_map(move |group| {
        let history = group[0].starts_history().then(|| view.items(&Span::prefix(group[0].clone()).from(from)));
        let added = history
            .into_iter()
            .flatten()
            .take_while(move |row| !row.as_ref().is_ok_and(|it| it.1.item.stamp() < kept_from));
        let named = group.iter().filter(move |key| *key >= from && !key.starts_history());
        let named = named.map(move |key| Ok((key.clone(), view.item(key)?.map(|record| record.item))));
        let added = added.map_ok(|(key, record)| (key, Some(record.item)));
        added
            .merge_by(named, |one, other| one.as_ref().ok().map(|it| &it.0) < other.as_ref().ok().map(|it| &it.0))
            .dedup()
    })
}

/// Those that exist.
fn look_up(view: &View, kind: RowKind, names: Vec<Bytes>) -> Result<Vec<NamedRow>> {
    let find = |name: Bytes| rows::get(view, kind, &name).map(|row| row.map(|row| (name, row))).transpose();
    names.into_iter().filter_map(find).collect()
}

/// As [`page`], but it also ends by the size of the items, which attributes and tails can make hundreds of times larger.
pub(super) fn page_of_items<V>(
    rows: impl Iterator<Item = Result<(Key, V)>>,
    limit: usize,
    item_of: impl Fn(&V) -> Option<&Item>,
) -> Result<Page<Key, V>> {
    let (mut taken, mut bytes) = (Vec::new(), 0);
    for row in rows {
        let (key, value) = row?;
        if taken.len() >= limit || bytes >= PAGE_BYTES {
            return Ok((taken, Some(key)));
        }
        bytes += item_of(&value).map_or(0, |item| item.attributes.size_bytes() + item.tail_bytes());
        taken.push((key, value));
    }
    Ok((taken, None))
}
