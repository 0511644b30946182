//! The calls that wait for any key of a span to change.
//!
//! Each is filed under a prefix that all its keys have. So a change costs one lookup for each length of prefix that is in use,
//! and none while nobody waits.

use futures_channel::oneshot::{self, Receiver, Sender};
use oncekv_types::{Key, Moment, Span, Unique};
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, BTreeSet};

struct Waiter {
    span: Span,
    deadline: Moment,
    has_changed: Sender<bool>,
}

#[derive(Default)]
pub struct ChangeWaiters {
    all: BTreeMap<Unique, Waiter>,
    /// By the prefix's length first.
    by_prefix: BTreeMap<usize, FxHashMap<Box<[u8]>, BTreeSet<Unique>>>,
}

impl ChangeWaiters {
    pub fn count(&self) -> usize {
        self.all.len()
    }

    /// The receiver gets true at a change, false at the deadline, and nothing if the wait is ended before either.
    pub fn add(&mut self, id: Unique, span: Span, deadline: Moment) -> Receiver<bool> {
        let ((has_changed, receiver), prefix) = (oneshot::channel(), shared_prefix(&span));
        self.by_prefix.entry(prefix.len()).or_default().entry(prefix.into()).or_default().insert(id);
        self.all.insert(id, Waiter { span, deadline, has_changed });
        receiver
    }

    pub fn on_change(&mut self, key: &Key) {
        let filed = self.by_prefix.range(..=key.raw().len()).filter_map(|(&len, ids)| ids.get(&key.raw()[..len]));
        let woken = Vec::from_iter(filed.flatten().copied().filter(|id| self.all[id].span.contains(key)));
        woken.into_iter().filter_map(|id| self.take(id)).for_each(|waiter| _ = waiter.send(true));
    }

    pub fn expire(&mut self, now: Moment) {
        self.take_all(|waiter| waiter.deadline <= now).into_iter().for_each(|waiter| _ = waiter.send(false));
    }

    pub fn end(&mut self, id: Unique) {
        self.take(id);
    }

    pub fn end_within(&mut self, span: &Span) {
        self.take_all(|waiter| waiter.span.overlaps(span));
    }

    fn take_all(&mut self, is_meant: impl Fn(&Waiter) -> bool) -> Vec<Sender<bool>> {
        let ids = Vec::from_iter(self.all.iter().filter(|(_, waiter)| is_meant(waiter)).map(|(&id, _)| id));
        ids.into_iter().filter_map(|id| self.take(id)).collect()
    }

    fn take(&mut self, id: Unique) -> Option<Sender<bool>> {
        let Waiter { span, has_changed, .. } = self.all.remove(&id)?;
        let prefix = shared_prefix(&span);
        let of_length = self.by_prefix.get_mut(&prefix.len()).expect("it was filed");
        let ids = of_length.get_mut(prefix).expect("it was filed");
        ids.remove(&id);
        if ids.is_empty() {
            of_length.remove(prefix);
        }
        if of_length.is_empty() {
            self.by_prefix.remove(&prefix.len());
        }
        Some(has_changed)
    }
}

fn shared_prefix(span: &Span) -> &[u8] {
    let (start, end) = (span.start.raw(), span.end.raw());
    match span.end == span.start.prefix_end() {
        true => start,
        false => &start[..start.iter().zip(end).take_while(|(one, other)| one == other).count()],
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_wakes_just_the_waiters_whose_spans_have_its_key() {
        let keys = ["a", "a/", "a/b", "a/b/c", "a/c", "a0", "b"].map(|name| Key::user(name).unwrap());
        let between =
            keys.iter().flat_map(|start| keys.iter().map(|end| Span { start: start.clone(), end: end.clone() }));
        let spans = Vec::from_iter(between.chain(keys.clone().map(Span::prefix)));
        for key in &keys {
            let mut waiters = ChangeWaiters::default();
            let add = |(serial, span): (_, &Span)| {
                waiters.add(Unique { serial, ..Unique::default() }, span.clone(), Moment::default())
            };
            let receivers = Vec::from_iter((0..).zip(&spans).map(add));
            waiters.on_change(key);
            waiters.expire(Moment::default());
            for (span, mut receiver) in spans.iter().zip(receivers) {
                assert_eq!(receiver.try_recv(), Ok(Some(span.contains(key))), "{key:?} in {span:?}");
            }
            assert!(waiters.by_prefix.is_empty());
        }
    }
}
