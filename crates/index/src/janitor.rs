//! The index's background thread. It removes unused tables, starts the merges that are overdue, and scrubs: it reads
//! every table in turn, so that damage is mended before more of it gathers than the parity covers.

use super::{Shared, file::TableFile};
use std::{
    sync::{Arc, mpsc::Receiver},
    time::{Duration, Instant},
};

const STEP: Duration = Duration::from_secs(1);
/// After this long without a commit the index is idle, and this often a merge that failed is tried again.
const PATIENCE: Duration = Duration::from_secs(5);
/// Half a mebibyte a step: six hours for 10 GB.
const SCRUB_PAGES: usize = 1024;
/// The least time from the start of one round of the scrub to that of the next.
const SCRUB_ROUND: Duration = Duration::from_secs(600);

pub enum Chore {
    Remove(Arc<TableFile>),
    Stop,
}

struct Scrub {
    /// The tables left in this round, the next last. Numbers hold on to no file.
    tables: Vec<u64>,
    page: usize,
    next_round: Instant,
}

pub(super) fn run(shared: &Arc<Shared>, chores: &Receiver<Chore>) {
    let mut scrub = Scrub { tables: Vec::new(), page: 0, next_round: Instant::now() };
    let (mut next_step, mut next_look) = (Instant::now() + STEP, Instant::now() + PATIENCE);
    loop {
        match chores.recv_timeout(next_step.saturating_duration_since(Instant::now())) {
            Ok(Chore::Remove(file)) => shared.folder.remove(&file),
            Ok(Chore::Stop) => return,
            Err(_) => {
                scrub.step(shared);
                if Instant::now() >= next_look {
                    shared.look_around(|state| state.last_commit.elapsed() >= PATIENCE);
                    next_look = Instant::now() + PATIENCE;
                }
                next_step = Instant::now() + STEP;
            }
        }
    }
}

impl Scrub {
    fn step(&mut self, shared: &Shared) {
        let snapshot = shared.latest.lock().clone();
        let tables = || snapshot.runs.iter().flat_map(|run| &run.tables);
        if self.tables.is_empty() && Instant::now() >= self.next_round {
            self.tables = tables().map(|table| table.label.number).collect();
            self.next_round = Instant::now() + SCRUB_ROUND;
        }
        let mut budget = SCRUB_PAGES;
        while let Some(&number) = self.tables.last().filter(|_| budget > 0) {
            let table = tables().find(|table| table.label.number == number);
            let Some(table) = table.filter(|table| self.page < table.file.layout.pages()) else {
                self.tables.pop();
                self.page = 0;
                continue;
            };
            let pages = self.page..table.file.layout.pages().min(self.page + budget);
            (self.page, budget) = (pages.end, budget - pages.len());
            if let Err(error) = table.scrub(pages) {
                tracing::warn!(%error, "the scrub of the index met a fault");
                shared.note_damage(error);
            }
        }
    }
}
