//! The room that is promised to the log's entries, from before they are appended until they are applied.
//!
//! Applying an entry can't wait, and a checkpoint takes all changes or none. So an entry enters the log only once the index
//! has room for its [`Cost`], beside all that is promised here. `store/index_room.rs` judges that.

use crate::model::RowSize;
use oncekv_types::{BatchId, Few, Key, LogIndex, Moment, RangeId, Span};
use std::{
    cell::{RefCell, RefMut},
    collections::{BTreeMap, VecDeque, hash_map::Entry},
    time::Duration,
};

/// A batch that has been prepared ends long before this, unless its home has no majority. Its replica then renews the promise.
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
    items: RefCell<Items>,
}

/// The items of an account's costs. Few writes ask, so a cost is counted only once one does.
#[derive(Default)]
struct Items {
    /// The largest that any counted cost gives each key, and how many give it one.
    largest: foldhash::HashMap<Key, (RowSize, u32)>,
    /// How many of the first unapplied costs are counted. All that are held are.
    counted: usize,
}

impl Items {
    fn add(&mut self, cost: &Cost) {
        for (key, size) in cost.items.iter() {
            let (largest, count) = self.largest.entry(key.clone()).or_default();
            (*largest, *count) = (largest.or_larger(*size), *count + 1);
        }
    }

    fn remove(&mut self, cost: Cost) {
        for (key, _) in cost.items {
            let Entry::Occupied(mut item) = self.largest.entry(key) else { unreachable!("it was counted") };
            item.get_mut().1 -= 1;
            if item.get().1 == 0 {
                item.remove();
            }
        }
    }
}

impl Account {
    fn items(&self) -> RefMut<'_, Items> {
        let mut items = self.items.borrow_mut();
        let first = std::mem::replace(&mut items.counted, self.unapplied.len());
        self.unapplied.range(first..).for_each(|(_, cost)| items.add(cost));
        items
    }

    fn release(&mut self, cost: Cost, is_counted: bool, total: &mut Promised) {
        self.promised.remove(&cost);
        total.remove(&cost);
        if is_counted {
            self.items.get_mut().remove(cost);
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
        self.accounts.get(&range).and_then(|account| Some(account.items().largest.get(key)?.0)).unwrap_or_default()
    }

    /// The same for all keys in a span, in no order.
    pub fn coming_items(&self, range: RangeId, span: &Span) -> Vec<(Key, RowSize)> {
        let items = self.accounts.get(&range).map(Account::items);
        let within = items.iter().flat_map(|items| &items.largest).filter(|(key, _)| span.contains(key));
        within.map(|(key, (size, _))| (key.clone(), *size)).collect()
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
            let items = account.items.get_mut();
            let is_counted = items.counted > 0;
            items.counted -= usize::from(is_counted);
            if cost.prepares.is_none() {
                account.release(cost, is_counted, &mut self.total);
                continue;
            }
            if !is_counted {
                items.add(&cost);
            }
            account.held.push((now + HELD_FOR, cost));
        }
        if !has_intents {
            std::mem::take(&mut account.held)
                .into_iter()
                .for_each(|(_, cost)| account.release(cost, true, &mut self.total));
        }
    }

    pub(crate) fn forget(&mut self, range: RangeId) {
        self.settle(range, [LogIndex::MAX; 2], false, Moment::default());
    }

    pub(crate) fn tick(&mut self, now: Moment) {
        self.advances.retain(|_, (_, until)| now < *until);
        self.accounts.retain(|_, account| {
            for (_, cost) in Vec::from_iter(account.held.extract_if(.., |(until, _)| *until <= now)) {
                account.release(cost, true, &mut self.total);
            }
            !(account.unapplied.is_empty() && account.held.is_empty())
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_item_is_coming_from_its_promise_until_its_release_whenever_anyone_asks() {
        let (range, now, key) = (RangeId(2), Moment::default(), |number: u64| Key::from_raw(&number.to_be_bytes()));
        for asks_at in 0..5 {
            let mut ledger = Ledger::default();
            for step in 1..5 {
                let items = (key(step), RowSize { row_bytes: step, disk_bytes: 0 }).into();
                let prepares = (step == 2).then_some(BatchId(Default::default()));
                ledger.promise(range, Cost { items, prepares, ..Cost::default() });
                ledger.settle(range, [step - 1, step].map(LogIndex), true, now);
                assert!(step != asks_at || ledger.coming_item(range, &key(step)).row_bytes == step);
            }
            assert_eq!([1, 2, 3, 4].map(|it| ledger.coming_item(range, &key(it)).row_bytes), [0, 2, 0, 4]);
            ledger.forget(range);
            assert!(ledger.coming_items(range, &Span::all()).is_empty());
        }
    }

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
