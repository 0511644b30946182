//! Small pieces of work that one thread does together. To wake a thread for each, and then the loop, costs as much as they do.

use crate::inbox::Inbox;
use oncekv_node::{Event, WorkId};
use oncekv_storage::disk::Work;

/// Each piece waits for the others, which take a millisecond or two over this much.
const MOST_BYTES: u64 = 512 << 10;

#[derive(Default)]
pub struct Computation {
    pieces: Vec<(WorkId, Work)>,
    bytes: u64,
}

impl Computation {
    /// A piece that is too large for company goes alone, as does one of unknown size.
    pub fn add(all: &mut Vec<Self>, id: WorkId, work: Work) {
        let bytes = work.bytes.unwrap_or(MOST_BYTES);
        if all.last().is_none_or(|last| last.bytes + bytes >= MOST_BYTES) {
            all.push(Self::default());
        }
        let last = all.last_mut().expect("there is one now");
        last.pieces.push((id, work));
        last.bytes += bytes;
    }

    pub fn into_task(self, inbox: Inbox) -> impl FnOnce() {
        move || {
            self.pieces.iter().for_each(|(_, work)| work.run());
            self.pieces.into_iter().for_each(|(id, _)| inbox.post(Event::Computed(id)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_work_waits_for_none_that_is_large_or_of_unknown_size() {
        let mut all = Vec::new();
        for bytes in [Some(9000), Some(9000), None, Some(0), Some(1 << 20), Some(9000)] {
            Computation::add(&mut all, WorkId(0), Work::new(|| ()).0.on_bytes(bytes));
        }
        assert_eq!(Vec::from_iter(all.iter().map(|it| it.pieces.len())), [2, 1, 1, 1, 1]);
    }
}
