//! Divides a large batch among threads. A batch's writes are in no order anyway, and one thread that hashes it and then
//! writes it takes only about 2 GB a second.

use itertools::Itertools;
use oncekv_storage::disk::{Job, Run, Unhashed};

/// Hashing less takes no longer than waking a thread.
pub const FROM_BYTES: usize = 1 << 20;
const MOST_WRITERS: usize = 3;

pub fn knob(name: &str, usual: usize) -> usize {
    std::env::var(name).map_or(usual, |it| it.parse().unwrap())
}

/// Each file is in one share, so that it is synced once.
pub fn divide(mut batch: Box<Unhashed>) -> Vec<Job> {
    let mut shares =
        vec![Vec::<Run>::new(); (batch.blob_bytes() / FROM_BYTES).clamp(1, knob("X_WRITERS", MOST_WRITERS))];
    let bytes = |runs: &[Run]| runs.iter().map(|run| run.region.len_bytes).sum::<u64>();
    let by_file = batch.take_other_files().into_iter().into_group_map_by(|run| run.region.file);
    for runs in by_file.into_values().sorted_by_key(|runs| bytes(runs)).rev() {
        shares.iter_mut().min_by_key(|share| bytes(share)).expect("there is one at least").extend(runs);
    }
    shares.into_iter().filter(|runs| !runs.is_empty()).map(Job::Write).chain([Job::HashAndWrite(batch)]).collect()
}
