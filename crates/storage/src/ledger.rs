//! The room that is promised to the log's entries, from before they are appended until they are applied.
//!
//! Applying an entry can't wait, and a checkpoint takes all changes or none. So an entry enters the log only once the index
//! has room for its [`Cost`], beside all that is promised here. `store/index_room.rs` judges that.

use crate::model::RowSize;
use oncekv_types::{BatchId, Few, Key, LogIndex, Moment, RangeId, Span};
use std::{
    collections::{BTreeMap, VecDeque, hash_map::Entry},
    time::Duration,
};

/// A batch that has been prepared ends long before this, unless its home has no majority.
const HELD_FOR: Duration = Duration::from_secs(30);
const USUALLY_HELD_FOR: Duration = Duration::from_secs(5);
/// A resolution may take several entries, one after the other.
const HELD_AFTER_RESOLUTION: Duration = Duration::from_millis(200);

/// The most that applying an entry takes.
#[derive(Debug, Default)]
pub struct Cost {
    /// Of the rows that it writes. A removal is a row too, and a row that moves counts whole.
    pub row_bytes: u64,
    /// Whether some of those may outlast a merge.
    pub lasts: bool,
    /// What delete markers, copies, and moves that keep a version or have a longer name, add to the merged index.
    pub growth_bytes: u64,
    /// If all of that is markers whose versions expire: about how long it takes until they have freed their room.
    pub growth_life: Option<Duration>,
    /// Of the blobs that it gives to one more client's key. A node that copies the keys stores them again.
    pub borrowed_bytes: u64,
    /// The items that it may give to keys, and that a later entry may write again.
    pub items: Few<(Key, RowSize)>,
    /// The batch that it prepares. The room is for that one's resolution, and stays promised until then.
    pub prepares: Option<BatchId>,
    pub resolves: Option<BatchId>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Promised {
    pub row_bytes: u64,
    pub growth_bytes: u64,
    pub borrowed_bytes: u64,
}

impl Promised {
    fn add(&mut self, cost: &Cost) {
        self.row_bytes += cost.row_bytes;
        self.growth_bytes += cost.growth_bytes;
        self.borrowed_bytes += cost.borrowed_bytes;
    }

    fn remove(&mut self, cost: &Cost) {
        self.row_bytes -= cost.row_bytes;
        self.growth_bytes -= cost.growth_bytes;
        self.borrowed_bytes -= cost.borrowed_bytes;
    }
}

#[derive(Default)]
struct Account {
    promised: Promised,
    /// Each with an index that its entry is not after.
    unapplied: VecDeque<(LogIndex, Cost)>,
    /// Of batches that have been prepared, each with when it lapses.
    held: Vec<(Moment, Cost)>,
    /// The largest that any of those costs gives each key, and how many give it one.
    items: foldhash::HashMap<Key, (RowSize, u32)>,
}

impl Account {
    fn release(&mut self, cost: Cost, total: &mut Promised) {
        self.promised.remove(&cost);
        total.remove(&cost);
        for (key, _) in cost.items {
            let Entry::Occupied(mut item) = self.items.entry(key) else { unreachable!("it was counted") };
            item.get_mut().1 -= 1;
            if item.get().1 == 0 {
                item.remove();
            }
        }
    }
}

#[derive(Default)]
pub struct Ledger {
    accounts: BTreeMap<RangeId, Account>,
    total: Promised,
    /// By their life: what markers have taken without room, and when that will have come back.
    advances: BTreeMap<Duration, (u64, Moment)>,
}

impl Ledger {
    pub fn total(&self) -> Promised {
        self.total
    }

    pub fn promised_to(&self, range: RangeId) -> Promised {
        self.accounts.get(&range).map(|account| account.promised).unwrap_or_default()
    }

    /// The largest item that the key may get from what is promised.
    pub fn coming_item(&self, range: RangeId, key: &Key) -> RowSize {
        self.accounts.get(&range).and_then(|account| account.items.get(key)).map(|it| it.0).unwrap_or_default()
    }

    /// The same for all keys in a span, in no order.
    pub fn coming_items(&self, range: RangeId, span: &Span) -> impl Iterator<Item = (&Key, RowSize)> {
        let items = self.accounts.get(&range).into_iter().flat_map(|account| &account.items);
        items.filter(|(key, _)| span.contains(key)).map(|(key, (size, _))| (key, *size))
    }

    pub fn has_prepared(&self, range: RangeId, batch: BatchId) -> bool {
        self.accounts.get(&range).is_some_and(|Account { unapplied, held, .. }| {
            held.iter().map(|it| &it.1).chain(unapplied.iter().map(|it| &it.1)).any(|it| it.prepares == Some(batch))
        })
    }

    /// Whether some batch has held its room for much longer than batches take.
    pub fn awaits_resolution(&self, range: RangeId, now: Moment) -> bool {
        let is_late = |until: Moment| now + HELD_AFTER_RESOLUTION < until && until + USUALLY_HELD_FOR < now + HELD_FOR;
        self.accounts.get(&range).is_some_and(|account| account.held.iter().any(|(until, _)| is_late(*until)))
    }

    pub fn advanced_bytes(&self, life: Duration) -> u64 {
        self.advances.get(&life).map_or(0, |(bytes, _)| *bytes)
    }

    pub(crate) fn advance(&mut self, bytes: u64, life: Duration, now: Moment) {
        self.advances.entry(life).or_insert((0, now + life)).0 += bytes;
    }

    /// For an entry that is in the log by the next [`Ledger::settle`], or never will be.
    pub(crate) fn promise(&mut self, range: RangeId, cost: Cost) {
        let account = self.accounts.entry(range).or_default();
        account.promised.add(&cost);
        self.total.add(&cost);
        for (key, size) in cost.items.iter() {
            let (largest, count) = account.items.entry(key.clone()).or_default();
            (*largest, *count) = (largest.or_larger(*size), *count + 1);
        }
        account.unapplied.push_back((LogIndex::MAX, cost));
    }

    /// `last` is the end of the range's log.
    pub(crate) fn settle(&mut self, range: RangeId, [applied, last]: [LogIndex; 2], has_intents: bool, now: Moment) {
        let Some(account) = self.accounts.get_mut(&range) else { return };
        account.unapplied.iter_mut().rev().take_while(|(index, _)| *index > last).for_each(|(index, _)| *index = last);
        while let Some((_, cost)) = account.unapplied.pop_front_if(|(index, _)| *index <= applied) {
            if cost.resolves.is_some() {
                let resolved = account.held.iter_mut().filter(|(_, held)| held.prepares == cost.resolves);
                resolved.for_each(|(until, _)| *until = now + HELD_AFTER_RESOLUTION);
            }
            match cost.prepares {
                Some(_) => account.held.push((now + HELD_FOR, cost)),
                None => account.release(cost, &mut self.total),
            }
        }
        if !has_intents {
            std::mem::take(&mut account.held).into_iter().for_each(|(_, cost)| account.release(cost, &mut self.total));
        }
    }

    pub(crate) fn forget(&mut self, range: RangeId) {
        self.settle(range, [LogIndex::MAX; 2], false, Moment::default());
    }

    pub(crate) fn tick(&mut self, now: Moment) {
        self.advances.retain(|_, (_, until)| now < *until);
        self.accounts.retain(|_, account| {
            for (_, cost) in Vec::from_iter(account.held.extract_if(.., |(until, _)| *until <= now)) {
                account.release(cost, &mut self.total);
            }
            !(account.unapplied.is_empty() && account.held.is_empty())
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_room_of_a_prepared_batch_stays_promised_until_it_is_resolved() {
        let (mut ledger, range, now) = (Ledger::default(), RangeId(2), Moment::default());
        let batch = Some(BatchId(Default::default()));
        ledger.promise(range, Cost { row_bytes: 100, prepares: batch, ..Cost::default() });
        ledger.promise(range, Cost { row_bytes: 10, ..Cost::default() });
        ledger.settle(range, [5, 7].map(LogIndex), false, now);
        assert_eq!(ledger.total().row_bytes, 110);
        ledger.settle(range, [7, 7].map(LogIndex), true, now);
        ledger.tick(now + HELD_FOR / 2);
        assert_eq!(ledger.total().row_bytes, 100);
        assert!(!ledger.awaits_resolution(range, now) && ledger.awaits_resolution(range, now + HELD_FOR / 2));
        ledger.promise(range, Cost { resolves: batch, ..Cost::default() });
        ledger.settle(range, [8, 8].map(LogIndex), true, now);
        ledger.tick(now + HELD_AFTER_RESOLUTION);
        assert!(ledger.total() == Promised::default() && ledger.accounts.is_empty());
    }
}
