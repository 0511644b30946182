//! Counts the rows that a thread reads, writes or passes over. Work takes no time in the simulator, which bounds it by this.

use std::cell::Cell;

thread_local! {
    static ROWS: Cell<u64> = const { Cell::new(0) };
}

/// On this thread, since it began.
pub fn rows_visited() -> u64 {
    ROWS.get()
}

pub fn note_rows_visited(count: u64) {
    ROWS.set(ROWS.get() + count);
}
