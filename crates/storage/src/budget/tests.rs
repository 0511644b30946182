use super::*;

const TICK: Duration = Duration::from_millis(100);

/// A budget, and the totals of a disk that it watches.
struct Watched {
    budget: Budget,
    now: Moment,
    written: Written,
}

impl Watched {
    fn new() -> Self {
        let mut budget = Budget::new(Settings::new(4 << 30), Moment::default());
        budget.on_write(Moment::default(), 0, Duration::from_millis(1));
        Self { budget, now: Moment::default(), written: Written::default() }
    }

    fn tick(&mut self, saved_bytes: u64, written: Written, stalled: bool) {
        self.budget.on_save(saved_bytes);
        self.budget.on_write(Moment::default(), 0, Duration::from_millis(if stalled { 40 } else { 1 }));
        self.written.bytes += written.bytes;
        self.written.operations += written.operations;
        self.now = self.now + TICK;
        self.budget.tick(self.now, self.written);
    }
}

/// The MB/s that copies get over a minute, from a disk of 100 MB/s, after their first second.
fn copied(saves_mb: u64, duty: Duty) -> f64 {
    const CHUNK_BYTES: u64 = 100_000;
    let (mut disk, mut chunks) = (Watched::new(), 0);
    disk.budget.set_duty(duty);
    let saves = Written { bytes: saves_mb * 100_000, index_bytes: 0, operations: 10 };
    (0..50).for_each(|_| disk.tick(saves.bytes, saves, false));
    let mut under_way = disk.budget.begin_copy(CHUNK_BYTES);
    for tick in 0..610 {
        for _ in 0..100 - saves_mb {
            if under_way {
                disk.budget.end_copy(0);
                disk.written.bytes += CHUNK_BYTES;
                chunks += u64::from(tick >= 10);
            }
            under_way = disk.budget.begin_copy(CHUNK_BYTES);
        }
        disk.tick(saves.bytes, saves, false);
    }
    (chunks * CHUNK_BYTES) as f64 / 60e6
}

#[test]
fn copies_take_what_clients_can_spare() {
    for (saves_mb, leads, least, most) in
        [(0, false, 99.0, 100.0), (10, true, 25.0, 41.0), (70, true, 8.5, 9.0), (70, false, 25.0, 27.0)]
    {
        let got = copied(saves_mb, Duty { leads, ..Duty::default() });
        assert!((least..=most).contains(&got), "{got} MB/s beside {saves_mb}");
    }
}

#[test]
fn a_repair_adds_a_third_to_what_clients_write_if_the_disk_has_that_to_spare() {
    for (saves_mb, leads, least, most) in [(55, true, 17.0, 19.0), (55, false, 17.0, 19.0), (80, true, 9.5, 10.5)] {
        let got = copied(saves_mb, Duty { leads, is_repairing: true, ..Duty::default() });
        assert!((least..=most).contains(&got), "{got} MB/s beside {saves_mb}");
    }
}

#[test]
fn a_node_that_is_behind_copies_with_all_that_clients_leave() {
    for (saves_mb, leads) in [(10, true), (60, false), (60, true), (80, true)] {
        let got = copied(saves_mb, Duty { leads, is_behind: true, ..Duty::default() });
        assert!(got >= 0.9 * (100 - saves_mb) as f64, "{got} MB/s beside {saves_mb}");
    }
}

#[test]
fn copies_that_hold_up_the_log_give_way_until_it_has_caught_up() {
    let mut disk = Watched::new();
    disk.budget.set_duty(Duty { is_behind: true, ..Duty::default() });
    disk.budget.next_trial_in = BETWEEN_TRIALS;
    let shares_mb = [false, true, false].map(|is_backlogged| {
        disk.budget.on_flush(disk.now, disk.written.bytes, is_backlogged);
        (0..60)
            .for_each(|_| disk.tick(5_000_000, Written { bytes: 10_000_000, index_bytes: 0, operations: 10 }, false));
        disk.budget.share_of(User::Copies).unwrap() / 1e6
    });
    assert!(shares_mb[0] > 45.0 && shares_mb[1] < 10.0 && shares_mb[2] > 45.0, "{shares_mb:?}");
}

/// Where thrift settles on a disk of 100 MB/s that is worked flat out, after a load of long writes: the part of
/// bytes that it would move. Spacing and moving both make writes longer.
fn moved_part(operations_per_s: u64, write_bytes: f64) -> f64 {
    let mut disk = Watched::new();
    let part = |disk: &Watched| disk.budget.thrift().joining().map_or(0.0, |joining| joining.moved_part);
    (0..50).for_each(|_| disk.tick(10_000_000, Written { bytes: 10_000_000, index_bytes: 0, operations: 40 }, true));
    for _ in 0..600 {
        let gain = 1.0 + 30.0 * disk.budget.thrift().spacing().as_secs_f64() + 2.0 * part(&disk);
        let write_bytes = (write_bytes * gain) as u64;
        let operations = (operations_per_s / 10).min(10_000_000 / write_bytes);
        let bytes = operations * write_bytes;
        disk.tick(bytes, Written { bytes, index_bytes: 0, operations }, true);
    }
    part(&disk)
}

#[test]
fn bytes_are_spent_only_while_it_is_operations_that_run_out() {
    assert!(moved_part(3000, 8000.0) > 0.5);
    // Bytes run out too, part of the way.
    assert!((0.1..0.3).contains(&moved_part(3000, 20_000.0)), "{}", moved_part(3000, 20_000.0));
    assert_eq!([moved_part(1_000_000, 8000.0), moved_part(3000, 40_000.0)], [0.0; 2]);
}

#[test]
fn a_burst_of_stalls_now_and_then_is_not_taken_for_a_cap() {
    let mut disk = Watched::new();
    for tick in 0..100 {
        disk.tick(10_000_000, Written { bytes: 10_000_000, index_bytes: 0, operations: 1000 }, tick % 20 < 8);
        assert!(disk.budget.thrift().spacing().is_zero() && disk.budget.thrift().joining().is_none());
    }
}

#[test]
fn spacing_ends_soon_after_a_load_that_filled_the_disk() {
    let mut disk = Watched::new();
    let written = |bytes| Written { bytes, index_bytes: 0, operations: 40 };
    (0..100).for_each(|_| disk.tick(10_000_000, written(10_000_000), true));
    assert_eq!(disk.budget.thrift().spacing(), Duration::from_millis(12));
    (0..16).for_each(|_| disk.tick(5_000_000, written(5_000_000), false));
    assert_eq!(disk.budget.thrift().spacing(), Duration::ZERO);
}

#[test]
fn a_cap_that_noise_made_up_does_not_hold_the_log_for_long() {
    let mut disk = Watched::new();
    let written = |bytes, operations| Written { bytes, index_bytes: 0, operations };
    (0..50).for_each(|_| disk.tick(10_000_000, written(10_000_000, 40), false));
    (0..30).for_each(|tick| disk.tick(2_000_000, written(2_000_000, 100), tick >= 25));
    let allowed = |disk: &Watched| disk.budget.limits.safe_operations_per_s().expect("it was believed") as u64;
    assert!(allowed(&disk) < 1000);
    for _ in 0..120 {
        disk.tick(2_000_000, written(2_000_000, allowed(&disk) / 10), false);
    }
    assert!(allowed(&disk) > 3000, "{}", allowed(&disk));
}

#[test]
fn sorting_gets_a_share_beside_clients_until_the_disk_stalls() {
    let mut disk = Watched::new();
    let mut sorted_mb_per_s = |stalled| {
        let mut bytes = 0;
        for _ in 0..300 {
            disk.tick(4_000_000, Written { bytes: 4_000_000, index_bytes: 0, operations: 50 }, stalled);
            while disk.budget.allows(User::Sorting) {
                disk.budget.spend(User::Sorting, 500_000);
                bytes += 500_000;
            }
        }
        bytes / 30_000_000
    };
    assert_eq!([sorted_mb_per_s(false), sorted_mb_per_s(true)], [13, 0]);
}

#[test]
fn the_scrub_stands_back_on_a_slow_disk_that_clients_fill() {
    let scrubbed_mb = |clients_mb: u64| {
        let (mut disk, mut bytes) = (Watched::new(), 0);
        for _ in 0..1000 {
            disk.tick(
                clients_mb * 100_000,
                Written { bytes: clients_mb * 100_000, index_bytes: 0, operations: 5 },
                false,
            );
            while disk.budget.allows(User::Scrub) {
                disk.budget.spend(User::Scrub, 10_000);
                bytes += 10_000;
            }
        }
        bytes / 1_000_000
    };
    assert_eq!([0, 10, 100].map(scrubbed_mb).map(|mb| mb / 10), [41, 10, 41]);
}

#[test]
fn rations_space_batches_only_while_the_disk_has_a_queue() {
    let mut disk = Watched::new();
    disk.budget.set_rationed(true);
    for (bytes, is_backlogged) in [[(10_000_000, true); 30], [(0, false); 30]].concat() {
        disk.budget.on_flush(disk.now, disk.written.bytes + bytes, is_backlogged);
        disk.tick(bytes, Written { bytes, index_bytes: 0, operations: 10 }, false);
    }
    // Just before the next tick, on this disk of about 100 MB/s.
    let began = disk.now + TICK * 9 / 10;
    let spacings_ms = [10_000, 20_000_000].map(|bytes| {
        disk.budget.on_flush(began, disk.written.bytes + bytes, false);
        disk.budget.spacing(began).as_millis()
    });
    assert_eq!(spacings_ms, [0, RATIONED_SPACING.as_millis()]);
}
