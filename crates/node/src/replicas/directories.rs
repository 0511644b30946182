//! Finds a version by its id in a long history, with no walk over that for each request.
//!
//! Kept versions are in the order of their stamps, which an id doesn't tell. A thousand requests for the oldest of 10,000
//! would read ten million rows.
//!
//! Invariant: while a replica keeps its shape, a history gains only versions with a later stamp than the range had.

use super::{Replicas, history};
use crate::env::Env;
use oncekv_storage::{Record, Result, View};
use oncekv_types::{BootId, Key, MAX_VERSIONS, Order, Selector, Stamp, Unique, VersionId};
use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, Mutex},
};

/// A walk over this part of a step's keys is as quick as a directory.
const WALKS_IN_A_STEP: usize = 32;
/// Each takes up to about 2 MB.
const MOST_DIRECTORIES: usize = 8;

/// Those that were used last come first.
#[derive(Default)]
pub struct Directories(Mutex<VecDeque<Filed>>);

/// With its key, and its replica's shape. Jobs that need it wait for the one that makes it.
type Filed = (Key, Unique, Arc<Mutex<Directory>>);

#[derive(Default)]
struct Directory {
    /// It has every version that was kept at this stamp of its range, and some that had been erased by then.
    up_to: Stamp,
    /// For each [line](VersionId::line), the order of its newest version. An item names only its first and its last id, but must be
    /// found by those in between too.
    orders: BTreeMap<Option<BootId>, Order>,
}

/// For a job, with a view of the same moment.
pub struct Finder {
    directories: Arc<Directories>,
    shape: Unique,
    walked_versions: usize,
    pub up_to: Stamp,
}

impl Replicas {
    /// For a key that a replica here answers for.
    pub fn finder(&self, env: &Env, key: &Key) -> Option<Finder> {
        let own = self.serving(key)?;
        let walked_versions = env.settings.step_keys / WALKS_IN_A_STEP;
        Some(Finder {
            directories: self.directories.clone(),
            shape: own.shape(),
            walked_versions,
            up_to: own.stamps().last,
        })
    }
}

impl Directories {
    fn of(&self, key: &Key, shape: Unique) -> Arc<Mutex<Directory>> {
        let mut all = self.0.lock().expect("a panic ends the node");
        let known = all.iter().position(|it| (&it.0, it.1) == (key, shape)).and_then(|at| all.remove(at));
        all.truncate(MOST_DIRECTORIES - 1);
        all.push_front(known.unwrap_or_else(|| (key.clone(), shape, Arc::default())));
        all[0].2.clone()
    }
}

impl Directory {
    /// Also returns whether it has seen a later view than this, in which the range has that stamp.
    fn find(&mut self, view: &View, key: &Key, id: VersionId, up_to: Stamp) -> Result<(Option<Order>, bool)> {
        if self.up_to < up_to {
            self.extend(view, key, up_to)?;
        }
        Ok((self.orders.get(&id.line()).copied(), self.up_to > up_to))
    }

    fn extend(&mut self, view: &View, key: &Key, up_to: Stamp) -> Result<()> {
        // Most of those have been erased.
        if self.orders.len() > 3 * MAX_VERSIONS {
            *self = Self::default();
        }
        for row in history::kept(view, key) {
            let item = row?.1.item;
            if item.stamp() < self.up_to {
                break;
            }
            let order = item.kept_order().expect("it is kept");
            for id in [item.id(), VersionId::Named(item.version), VersionId::Named(item.first_version())] {
                self.orders.entry(id.line()).and_modify(|newest| *newest = order.max(*newest)).or_insert(order);
            }
        }
        self.up_to = up_to;
        Ok(())
    }
}

impl Finder {
    /// The newest of the key's kept versions that matches. A bundle is sought in all its rows.
    pub fn select(&self, view: &View, key: &Key, selector: Selector) -> Result<Option<(Key, Record)>> {
        let Selector::Version(id) = selector else {
            // A manifest passes between a key's rows, so one view must show them all.
            return history::first_match(history::with_staged(view, key), selector);
        };
        let mut kept = history::kept(view, key).peekable();
        let near = history::first_match(kept.by_ref().take(self.walked_versions), selector)?;
        let (None, Some(Ok((next, _)))) = (&near, kept.peek()) else {
            return if near.is_some() { Ok(near) } else { history::first_match(kept, selector) };
        };
        let (order, is_ahead) = self
            .directories
            .of(key, self.shape)
            .lock()
            .expect("a panic ends the node")
            .find(view, key, id, self.up_to)?;
        let rest = order.map(|order| history::kept_from(view, key, next.order().min(Some(order))));
        match history::first_match(rest.into_iter().flatten(), selector)? {
            // A later view has made it, so it may lack a version that this one still has. Only `null` can name two.
            found if is_ahead && (found.is_none() || id == VersionId::Null) => history::first_match(kept, selector),
            found => Ok(found),
        }
    }
}
