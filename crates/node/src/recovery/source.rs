//! The leader's side of catch-up: a snapshot of a range's keys and versions, listed a page at a time.
//!
//! It pins no value. One that is overwritten meanwhile is simply not sent: the entries after the snapshot replace it.

use crate::{
    core::Core,
    replica::receipts,
    task::{Fail, Served},
};
use oncekv_storage::{Result, View};
use oncekv_types::{Key, Moment, NodeId, RangeId, ReplicaId, Span, Unique};
use oncekv_wire::Reply;
use std::time::Duration;

const IDLE_AT_MOST: Duration = Duration::from_secs(60);
/// After the last page, for the follower to make its copy durable and ask for entries.
const AFTERWARDS: Duration = Duration::from_secs(5);

pub struct Source {
    pub range: RangeId,
    pub index: u64,
    pub expires: Moment,
    replica: ReplicaId,
    /// The follower, until it has had the last page.
    reader: Option<NodeId>,
    span: Span,
    view: View,
}

/// Some rows, and the key of the one after them.
type Page<K, V> = (Vec<(K, V)>, Option<K>);

pub fn page<K, V>(rows: impl Iterator<Item = Result<(K, V)>>, limit: usize) -> Result<Page<K, V>> {
    let mut rows = rows.take(limit + 1).collect::<Result<Vec<_>>>()?;
    let next = rows.drain(limit.min(rows.len())..).next().map(|(key, _)| key);
    Ok((rows, next))
}

impl Core {
    pub fn open_source(&mut self, range: RangeId, replica: ReplicaId, least_index: u64) -> Served<Reply> {
        let own =
            self.replicas.get(&range).filter(|own| own.group.is_leader() && own.group.applied().index >= least_index);
        let state = own.ok_or(Fail::Lost)?.state();
        let reader = Some(state.range.members.iter().find(|member| member.replica == replica).ok_or(Fail::Lost)?.node);
        self.recovery.sources.retain(|_, old| (old.range, old.replica) != (range, replica));
        let (span, view, expires) =
            (state.range.span.clone(), self.store.view().clone(), self.now.moment + IDLE_AT_MOST);
        // A repeat of this message takes another snapshot, so each has a name that only its own answer carries.
        let id = self.unique();
        self.recovery
            .sources
            .insert(id, Source { range, index: state.applied.index, expires, replica, reader, span, view });
        Ok(Reply::Source(id, Box::new(state)))
    }

    fn source(&mut self, id: Unique) -> Served<&mut Source> {
        let source = self.recovery.sources.get_mut(&id).ok_or(Fail::Lost)?;
        source.expires = self.now.moment + IDLE_AT_MOST;
        Ok(source)
    }

    /// A follower is fetching values from here on. At its pace, one page's may take long.
    pub(super) fn keep_sources(&mut self, follower: NodeId, key: &Key) {
        let is_read = |source: &&mut Source| source.reader == Some(follower) && source.span.contains(key);
        for source in self.recovery.sources.values_mut().filter(is_read) {
            source.expires = self.now.moment + IDLE_AT_MOST;
        }
    }

    pub fn list_items(&mut self, id: Unique, from: &Key) -> Served<Reply> {
        let limit = self.settings.step_keys;
        let source = self.source(id)?;
        let rows = source.view.items(&source.span.from(from)).map(|row| row.map(|(key, record)| (key, record.item)));
        let (items, next) = page(rows, limit)?;
        Ok(Reply::Items { items, next })
    }

    pub fn list_receipts(&mut self, id: Unique, from: &[u8]) -> Served<Reply> {
        let (limit, now) = (self.settings.step_keys, self.now.moment);
        let source = self.source(id)?;
        let (receipts, next) = page(receipts::within(&source.view, &source.span, from), limit)?;
        if next.is_none() {
            (source.expires, source.reader) = (now + AFTERWARDS, None);
        }
        Ok(Reply::Receipts { receipts, next })
    }
}
