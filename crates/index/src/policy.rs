//! Chooses which runs to merge.
//!
//! Runs of like size are merged, so that each merge at least triples the run that an entry is in: entries are
//! rewritten, and lookups visit runs, in proportion to the logarithm of the index's size. Only a merge that takes in
//! the oldest run can drop tombstones, so it is due once the others may have made half of that run obsolete.

use std::ops::Range;

const LEAST_RUNS: usize = 4;
/// A busy index with fewer is left as it is. One that is only a few commits large would be rewritten every third commit.
const BUSY_RUNS: usize = 8;
/// Runs smaller than this cost about the same to write, whatever their size.
const SMALL_BYTES: u64 = 128 << 10;
/// Beyond this, some runs are merged even if their sizes suit badly.
pub const CROWDED_RUNS: usize = 16;

#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub bytes: u64,
    pub entries: u64,
    pub tombstones: u64,
    pub merging: bool,
}

/// `runs` are newest first. While the index is `idle`, it is tidied more eagerly.
pub fn choose(runs: &[Shape], idle: bool) -> Option<Range<usize>> {
    if runs.len() < BUSY_RUNS && !idle {
        return None;
    }
    let free = |window: &Range<usize>| runs[window.clone()].iter().all(|run| !run.merging);
    let sizes = |window: &Range<usize>| runs[window.clone()].iter().map(|run| run.bytes.max(SMALL_BYTES));
    let windows = || (0..runs.len()).flat_map(|start| (start + LEAST_RUNS..=runs.len()).map(move |end| start..end));
    let alike = |window: &Range<usize>| sizes(window).max() <= Some(sizes(window).sum::<u64>() / 3);
    let cheapest = || windows().filter(free).min_by_key(|window| sizes(window).sum::<u64>());

    down_to_oldest(runs, idle)
        .or_else(|| windows().filter(free).filter(alike).max_by_key(Range::len))
        .or_else(|| (runs.len() > CROWDED_RUNS).then(cheapest).flatten())
}

fn down_to_oldest(runs: &[Shape], idle: bool) -> Option<Range<usize>> {
    let start = runs.iter().rposition(|run| run.merging).map_or(0, |busy| busy + 1);
    let (oldest, newer) = runs[start..].split_last()?;
    let entry_bytes = oldest.bytes / oldest.entries.max(1);
    let weight: u64 = newer.iter().map(|run| run.bytes + run.tombstones * entry_bytes).sum();
    let (least_runs, share) = if idle { (2, 8) } else { (LEAST_RUNS, 2) };
    (newer.len() + 1 >= least_runs && weight >= oldest.bytes / share).then_some(start..runs.len())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run(bytes: u64) -> Shape {
        Shape { bytes, entries: bytes / 64, tombstones: 0, merging: false }
    }

    #[test]
    fn growing_to_ten_gigabytes_keeps_runs_few_and_rewrites_bounded() {
        let (mut runs, mut added, mut written) = (Vec::new(), 0, 0);
        for commit in 0..10_000 {
            let bytes = (200 << 10) * (1 + commit * 7 % 9);
            runs.insert(0, run(bytes));
            added += bytes;
            while let Some(window) = choose(&runs, false) {
                let merged = runs[window.clone()].iter().map(|run| run.bytes).sum();
                runs.splice(window, [run(merged)]);
                written += merged;
            }
            assert!(runs.len() <= CROWDED_RUNS, "{runs:?}");
        }
        assert!(written < 9 * added, "each byte was rewritten {} times", written / added);
    }

    #[test]
    fn an_index_that_is_three_commits_large_is_rewritten_less_than_they_write() {
        let (mut runs, mut written) = (vec![run(30 << 20)], 0);
        for _ in 0..100 {
            runs.insert(0, run(10 << 20));
            if let Some(window) = choose(&runs, false) {
                runs.splice(window, [run(30 << 20)]);
                written += 30;
            }
        }
        assert!(written < 500, "merges wrote {written} MiB beside commits of 1000");
    }

    #[test]
    fn tombstones_count_for_the_space_that_they_free() {
        let deletes = Shape { tombstones: 1 << 22, ..run(32 << 20) };
        assert_eq!(choose(&[run(32 << 20), run(1 << 30)], true), None);
        assert_eq!(choose(&[deletes, run(1 << 30)], true), Some(0..2));
    }

    #[test]
    fn new_runs_are_merged_while_old_ones_are_busy() {
        let busy = Shape { merging: true, ..run(1 << 20) };
        assert_eq!(choose(&[run(1), run(1), run(1), run(1), busy, busy, busy, busy], false), Some(0..4));
    }
}
