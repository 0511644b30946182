use super::*;
use oncekv_types::{NameHash, Space};

const BYTES: u64 = 40_000;
/// One write is under way at a time.
const BOUNDS: Bounds =
    Bounds { waiting_bytes: 128 << 20, least_open_bytes: 0..=0, counts_for: WAIT_AT_MOST, limit: Limit::Disk };

struct Write {
    id: Version,
    key: Key,
    range: u64,
    bytes: u64,
    waiter: Waiter,
}

impl Scheduled for Write {
    fn ticket(&self) -> Ticket<'_> {
        let Self { id, key, range, bytes, waiter } = self;
        Ticket { id: *id, ordered_by: Some(key), range: RangeId(100 + range), value_bytes: *bytes, waiter }
    }
}

struct Bench {
    scheduler: Scheduler<Write>,
    now: Moment,
    offered: u64,
}

impl Bench {
    fn new() -> Self {
        Self { scheduler: Scheduler::new(Limit::Disk), now: Moment::default(), offered: 0 }
    }

    fn write(&mut self, tenant: &str, range: u64, bytes: u64) -> Write {
        self.offered += 1;
        let waiter = Waiter { caller: Caller::default(), tenant: Tenant(NameHash::of(tenant)), since: self.now };
        let key = Key::new(Space::User, &self.offered.to_string());
        Write { id: Version { serial: self.offered, ..Version::default() }, key, range, bytes, waiter }
    }

    fn offer(&mut self, write: Write) -> bool {
        self.scheduler.offer(write, &BOUNDS, self.now).is_ok()
    }

    /// Begins and answers up to so many writes, and lets a tick pass.
    fn serve(&mut self, mut count: usize) -> Vec<Write> {
        let served = self.scheduler.round(&BOUNDS, self.now, |_, _| match count.checked_sub(1) {
            Some(fewer) => {
                count = fewer;
                Verdict::<()>::Begin { bytes: 0 }
            }
            None => Verdict::Stop(Limit::Disk),
        });
        let begun = Vec::from_iter(served.into_iter().filter(|it| matches!(it.exit, Exit::Begun)).map(|it| it.write));
        begun.iter().for_each(|write| self.scheduler.on_answer(write.id, self.now));
        self.now = self.now + crate::TICK;
        self.scheduler.on_tick(&BOUNDS, self.now, |_| None::<()>);
        begun
    }

    /// Each tick it serves 20 writes, and each tenant offers so many, over so many ranges. Returns each one's part of the last 1,000.
    fn parts<const N: usize>(&mut self, offers: [(&str, u64, u64); N]) -> [usize; N] {
        let mut begun = Vec::new();
        for _ in 0..150 {
            for (tenant, writes, ranges) in offers {
                for _ in 0..writes {
                    let write = self.write(tenant, self.offered * 7919 % 1009 % ranges, BYTES);
                    self.offer(write);
                }
            }
            begun.extend(self.serve(20));
        }
        let is_of = |write: &Write, tenant| write.waiter.tenant == Tenant(NameHash::of(tenant));
        offers.map(|(tenant, ..)| begun.iter().rev().take(1000).filter(|write| is_of(write, tenant)).count())
    }
}

#[test]
fn tenants_that_want_more_than_there_is_get_equal_parts_however_many_ranges_they_use() {
    let [wide, narrow] = Bench::new().parts([("wide", 100, 50), ("narrow", 15, 1)]);
    assert!(wide.abs_diff(narrow) < 100, "they got {wide} and {narrow}");
}

#[test]
fn a_tenant_that_wants_less_than_its_share_gets_it_all() {
    assert_eq!(Bench::new().parts([("greedy", 100, 50), ("modest", 4, 3)]), [800, 200]);
}

#[test]
fn a_small_write_passes_large_ones_of_its_range_but_not_of_its_key() {
    let mut bench = Bench::new();
    let large = [(); 4].map(|()| bench.write("a", 0, 2 << 20));
    let same_key = Write { key: large[2].key.clone(), ..bench.write("a", 0, 100) };
    let other_key = bench.write("a", 0, 100);
    assert!(large.into_iter().chain([same_key, other_key]).all(|write| bench.offer(write)));
    assert_eq!(Vec::from_iter(bench.serve(6).iter().map(|write| write.id.serial)), [1, 6, 2, 3, 5, 4]);
}

#[test]
fn bulk_work_goes_last() {
    let mut bench = Bench::new();
    for is_bulk in [true, false, true, false] {
        let mut write = bench.write("a", 0, BYTES);
        write.waiter.caller.is_bulk = is_bulk;
        assert!(bench.offer(write));
    }
    assert_eq!(Vec::from_iter(bench.serve(4).iter().map(|write| write.id.serial)), [2, 4, 1, 3]);
}

#[test]
fn a_write_passes_any_number_that_wait_for_their_own_party_s_window() {
    let mut bench = Bench::new();
    let offer_and_begin = |bench: &mut Bench, tenant| {
        let write = bench.write(tenant, 0, BYTES);
        assert!(bench.offer(write));
        let begun = bench.scheduler.round(&BOUNDS, bench.now, |write, _| Verdict::<()>::Begin { bytes: write.bytes });
        begun.first().map(|served| served.write.id)
    };
    (0..2 * LOOK_AHEAD).for_each(|_| _ = offer_and_begin(&mut bench, "import"));
    bench.scheduler.on_tick(&BOUNDS, bench.now, |_| None::<()>);
    for number in 0..4 * LOOK_AHEAD {
        let id = offer_and_begin(&mut bench, "user").unwrap_or_else(|| panic!("write {number} waits"));
        bench.scheduler.on_answer(id, bench.now);
    }
}

#[test]
fn a_busy_range_that_others_pass_is_let_in_only_for_what_it_gets_through_in_time() {
    let mut bench = Bench::new();
    for tick in 0..100 {
        for range in [0; 30].into_iter().chain(1..=10) {
            let write = bench.write("a", range, BYTES);
            bench.offer(write);
        }
        let longest = bench.serve(20).iter().map(|write| bench.now - write.waiter.since).max().unwrap();
        assert!(tick < 60 || longest < Duration::from_millis(1300), "a write has waited for {longest:?}");
    }
}

#[test]
fn an_overloaded_line_takes_a_write_that_has_waited_in_its_front_end() {
    let mut bench = Bench::new();
    bench.parts([("a", 100, 1)]);
    let mut offer = |has_waited| {
        let mut write = bench.write("a", 0, BYTES);
        write.waiter.caller = Caller::default().having_waited(has_waited);
        bench.offer(write)
    };
    while offer(false) {}
    assert!(offer(true));
}
