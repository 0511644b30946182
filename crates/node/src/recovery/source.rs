//! The leader's side of catch-up: a snapshot of a range's keys and versions, listed a page at a time.
//!
//! It pins no value. One that is overwritten meanwhile is simply not sent: the entries after the snapshot replace it.

use crate::{
    core::Core,
    replica::receipts,
    task::{Fail, Served},
};
use oncekv_storage::{Result, View};
use oncekv_types::{Key, Moment, RangeId, ReplicaId, Span, Unique};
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
        if !state.range.members.iter().any(|member| member.replica == replica) {
            return Err(Fail::Lost);
        }
        self.recovery.sources.retain(|_, old| (old.range, old.replica) != (range, replica));
        let (span, view, expires) =
            (state.range.span.clone(), self.store.view().clone(), self.now.moment + IDLE_AT_MOST);
        // A repeat of this message takes another snapshot, so each has a name that only its own answer carries.
        let id = self.unique();
        self.recovery.sources.insert(id, Source { range, index: state.applied.index, expires, replica, span, view });
        Ok(Reply::Source(id, Box::new(state)))
    }

    fn source(&mut self, id: Unique) -> Served<&mut Source> {
        let source = self.recovery.sources.get_mut(&id).ok_or(Fail::Lost)?;
        source.expires = self.now.moment + IDLE_AT_MOST;
        Ok(source)
    }

    pub fn list_items(&mut self, id: Unique, from: &Key) -> Served<Reply> {
        let (limit, most_bytes) = (self.settings.step_keys, 64 * self.settings.message_bytes);
        let source = self.source(id)?;
        let rows = source.view.items(&source.span.from(from)).map(|row| row.map(|(key, record)| (key, record.item)));
        let (mut items, mut next) = page(rows, limit)?;
        // The follower fetches a page's values before it asks for the next, and must not be away for too long.
        let mut bytes = 0;
        if let Some(at) = items.iter().position(|(_, item)| {
            let before = bytes;
            bytes += item.size_bytes();
            before > most_bytes
        }) {
            next = items.drain(at..).next().map(|(key, _)| key);
        }
        Ok(Reply::Items { items, next })
    }

    pub fn list_receipts(&mut self, id: Unique, from: &[u8]) -> Served<Reply> {
        let (limit, now) = (self.settings.step_keys, self.now.moment);
        let source = self.source(id)?;
        let (receipts, next) = page(receipts::within(&source.view, &source.span, from), limit)?;
        if next.is_none() {
            source.expires = now + AFTERWARDS;
        }
        Ok(Reply::Receipts { receipts, next })
    }
}
