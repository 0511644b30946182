//! Judges answers against the real-time order of writes.
//!
//! A write is ruled out once another has been acknowledged that began after its own acknowledgement. A read may see
//! any write that was not ruled out when it began, or that began later. A write with an attempt in doubt can land at
//! any time, so it is never ruled out. A loaded document takes no memory here until it is written again.
//!
//! An append rules out nothing that it was added to, so a read must also have every one that was acknowledged before it.

use std::collections::{HashMap, HashSet};

/// Names a write by the logical time at which it began.
pub type WriteId = u64;
/// The put that loaded a document.
pub const LOADED: WriteId = 0;

#[derive(Clone, Copy)]
struct Candidate {
    id: WriteId,
    deletes: bool,
    /// `u64::MAX` while it may still land.
    settled: u64,
}

#[derive(Clone)]
struct History {
    candidates: Vec<Candidate>,
    last_put: WriteId,
    last_delete: WriteId,
}

impl Default for History {
    fn default() -> Self {
        Self { candidates: vec![Candidate { id: LOADED, deletes: false, settled: 0 }], last_put: 0, last_delete: 0 }
    }
}

/// What a read found.
#[derive(Clone, Copy, Debug)]
pub enum Seen {
    Absent,
    /// Listed without its value.
    Present,
    Value(WriteId),
    Damaged,
}

/// One document's history when a read began.
pub struct Read {
    pub document: u64,
    began: u64,
    candidates: Vec<Candidate>,
    /// How many had been acknowledged.
    appends: usize,
}

#[derive(Default)]
pub struct Checker {
    clock: u64,
    histories: HashMap<u64, History>,
    /// By document, in the order of their acknowledgements.
    appends: HashMap<u64, Vec<WriteId>>,
}

impl Checker {
    pub fn begin_write(&mut self, document: u64, deletes: bool) -> WriteId {
        self.clock += 1;
        let history = self.histories.entry(document).or_default();
        history.candidates.push(Candidate { id: self.clock, deletes, settled: u64::MAX });
        *(if deletes { &mut history.last_delete } else { &mut history.last_put }) = self.clock;
        self.clock
    }

    /// `in_doubt`: an earlier attempt at it may still land.
    pub fn acknowledge(&mut self, document: u64, id: WriteId, in_doubt: bool) {
        if id == LOADED && !in_doubt {
            return;
        }
        self.clock += 1;
        let candidates = &mut self.histories.entry(document).or_default().candidates;
        candidates.retain(|other| other.settled >= id);
        let own = candidates.iter_mut().find(|candidate| candidate.id == id).expect("it was not ruled out before now");
        own.settled = if in_doubt { u64::MAX } else { self.clock };
    }

    /// For a write that has been acknowledged, and added to its document.
    pub fn note_append(&mut self, document: u64, id: WriteId) {
        self.appends.entry(document).or_default().push(id);
    }

    fn appends(&self, document: u64) -> &[WriteId] {
        self.appends.get(&document).map_or(&[], Vec::as_slice)
    }

    /// What is wrong with a value that these writes made, if anything. `once`: no retry can have applied twice.
    pub fn fault_in_appends(&self, read: &Read, writes: &[WriteId], once: bool) -> Option<&'static str> {
        let found: HashSet<_> = writes.iter().collect();
        if !self.appends(read.document)[..read.appends].iter().all(|id| found.contains(id)) {
            return Some("lacked an acknowledged append");
        }
        (once && found.len() < writes.len()).then_some("had an append twice")
    }

    /// Whether a write other than this one may still land.
    pub fn has_doubts(&self, document: u64, own: WriteId) -> bool {
        let mut candidates = self.histories.get(&document).into_iter().flat_map(|history| &history.candidates);
        candidates.any(|other| other.id != own && other.settled == u64::MAX)
    }

    pub fn begin_read(&self, document: u64) -> Read {
        let candidates = self.histories.get(&document).cloned().unwrap_or_default().candidates;
        Read { document, began: self.clock, candidates, appends: self.appends(document).len() }
    }

    pub fn allows(&self, read: &Read, seen: Seen) -> bool {
        let (last_put, last_delete) =
            self.histories.get(&read.document).map_or((0, 0), |it| (it.last_put, it.last_delete));
        let mut candidates = read.candidates.iter();
        match seen {
            Seen::Absent => last_delete > read.began || candidates.any(|write| write.deletes),
            Seen::Present => last_put > read.began || candidates.any(|write| !write.deletes),
            Seen::Value(id) => (read.began < id && id <= last_put) || candidates.any(|write| write.id == id),
            Seen::Damaged => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn write(checker: &mut Checker, deletes: bool, in_doubt: bool) -> WriteId {
        let id = checker.begin_write(1, deletes);
        checker.acknowledge(1, id, in_doubt);
        id
    }

    fn allowed<const N: usize>(checker: &Checker, answers: [Seen; N]) -> [bool; N] {
        answers.map(|seen| checker.allows(&checker.begin_read(1), seen))
    }

    #[test]
    fn writes_in_turn_leave_one_answer() {
        let checker = &mut Checker::default();
        assert_eq!(allowed(checker, [Seen::Value(LOADED), Seen::Absent, Seen::Value(9)]), [true, false, false]);
        let put = write(checker, false, false);
        assert_eq!(allowed(checker, [Seen::Value(LOADED), Seen::Value(put)]), [false, true]);
        write(checker, true, false);
        assert_eq!(allowed(checker, [Seen::Value(put), Seen::Present, Seen::Absent]), [false, false, true]);
    }

    #[test]
    fn overlapping_operations_go_either_way() {
        let checker = &mut Checker::default();
        let (early_read, slow) = (checker.begin_read(1), checker.begin_write(1, false));
        let quick = write(checker, false, false);
        checker.acknowledge(1, slow, false);
        assert_eq!(allowed(checker, [slow, quick, LOADED].map(Seen::Value)), [true, true, false]);
        assert!([slow, quick, LOADED].into_iter().all(|id| checker.allows(&early_read, Seen::Value(id))));
    }

    #[test]
    fn a_value_has_every_append_from_before_its_read() {
        let checker = &mut Checker::default();
        let append = |checker: &mut Checker| {
            let id = write(checker, false, false);
            checker.note_append(1, id);
            id
        };
        let (first, second) = (append(checker), append(checker));
        let read = checker.begin_read(1);
        let later = append(checker);
        let is_right = |writes: &[_], once| checker.fault_in_appends(&read, writes, once).is_none();
        assert!(is_right(&[LOADED, first, second], true) && is_right(&[LOADED, first, second, later], true));
        assert!(!is_right(&[LOADED, second], false) && !is_right(&[LOADED, first, later], false));
        assert!(is_right(&[LOADED, first, first, second], false) && !is_right(&[LOADED, first, first, second], true));
    }

    #[test]
    fn an_attempt_in_doubt_may_land_late() {
        let checker = &mut Checker::default();
        let (retried, later) = (write(checker, false, true), write(checker, false, false));
        assert_eq!(allowed(checker, [retried, later, LOADED].map(Seen::Value)), [true, true, false]);
    }
}
