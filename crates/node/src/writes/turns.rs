//! Keeps other writes off a key while its leader makes edits to it.
//!
//! An edit is worked out from one version, and is void if the key has another when it applies. So this is not what makes
//! edits right: it is what lets them succeed on a busy key. Puts and deletes share a turn, and edits take theirs in
//! rounds, with all that have been waiting.

use super::editor::Asked;
use crate::scheduler::Backlog;
use crate::task::Shared;

use foldhash::HashMap;
use futures_channel::oneshot::{self, Receiver, Sender};
use oncekv_types::Key;
use std::collections::{VecDeque, hash_map::Entry};

#[derive(Default)]
pub struct Turns(Shared<State>);

#[derive(Default)]
struct State {
    /// How many puts and deletes each key has under way.
    sharers: HashMap<Key, u32>,
    edited: HashMap<Key, Line>,
    waiting: Backlog,
}

struct Line {
    edits: VecDeque<Asked>,
    /// Puts and deletes, which go after the next round.
    held: Vec<Sender<()>>,
    /// Tells that round that the last sharer has finished.
    clear: Option<Sender<()>>,
}

/// A put's or a delete's turn. It ends when dropped.
pub struct Share<'a> {
    turns: &'a Turns,
    key: Key,
}

impl Turns {
    /// Must be awaited to its end.
    pub async fn share(&self, key: &Key) -> Share<'_> {
        let held = self.0.with(|state| {
            let Some(line) = state.edited.get_mut(key) else {
                *state.sharers.entry(key.clone()).or_default() += 1;
                return None;
            };
            let (release, released) = oneshot::channel();
            line.held.push(release);
            Some(released)
        });
        if let Some(released) = held {
            released.await.ok();
        }
        Share { turns: self, key: key.clone() }
    }

    /// Whether the key has more than one write or round under way.
    pub fn is_crowded(&self, key: &Key) -> bool {
        self.0.with(|state| {
            let in_line = state.edited.get(key).map_or(0, |line| 1 + line.edits.len() + line.held.len());
            in_line + state.sharers.get(key).map_or(0, |&sharers| sharers as usize) > 1
        })
    }

    /// `most_bytes` bounds the memory that waiting edits take.
    pub fn turns_away(&self, edit: &Asked, most_bytes: u64) -> bool {
        self.0.with(|state| state.waiting.turns_away(edit.weight_bytes(), most_bytes))
    }

    /// Returns whether it is the key's first, so that the caller must see to the rounds.
    pub fn join(&self, key: &Key, edit: Asked) -> bool {
        self.0.with(|state| {
            state.waiting.add(edit.weight_bytes());
            if let Some(line) = state.edited.get_mut(key) {
                line.edits.push_back(edit);
                return false;
            }
            state.edited.insert(key.clone(), Line { edits: [edit].into(), held: Vec::new(), clear: None });
            true
        })
    }

    /// Waits until no put or delete of the key is under way.
    pub async fn begin_round(&self, key: &Key) {
        let cleared: Option<Receiver<()>> = self.0.with(|state| {
            state.sharers.contains_key(key).then(|| {
                let (clear, cleared) = oneshot::channel();
                state.line(key).clear = Some(clear);
                cleared
            })
        });
        if let Some(cleared) = cleared {
            cleared.await.ok();
        }
    }

    /// The edit that has waited longest, and whether others wait behind it.
    pub fn next(&self, key: &Key) -> Option<(Asked, bool)> {
        self.0.with(|state| {
            let edits = &mut state.line(key).edits;
            let edit = edits.pop_front()?;
            let has_more = !edits.is_empty();
            state.waiting.remove(edit.weight_bytes());
            Some((edit, has_more))
        })
    }

    /// Returns whether there must be another.
    pub fn end_round(&self, key: &Key) -> bool {
        self.0.with(|state| {
            let line = state.line(key);
            let has_more = !line.edits.is_empty();
            for release in std::mem::take(&mut line.held) {
                if release.send(()).is_ok() {
                    *state.sharers.entry(key.clone()).or_default() += 1;
                }
            }
            if !has_more {
                state.edited.remove(key);
            }
            has_more
        })
    }
}

impl State {
    fn line(&mut self, key: &Key) -> &mut Line {
        self.edited.get_mut(key).expect("only the last round removes it")
    }
}

impl Drop for Share<'_> {
    fn drop(&mut self) {
        self.turns.0.with(|state| {
            let Entry::Occupied(mut sharers) = state.sharers.entry(std::mem::take(&mut self.key)) else { return };
            *sharers.get_mut() -= 1;
            if *sharers.get() == 0 {
                let (key, _) = sharers.remove_entry();
                if let Some(clear) = state.edited.get_mut(&key).and_then(|line| line.clear.take()) {
                    clear.send(()).ok();
                }
            }
        });
    }
}
