//! Scans of many ranges: what they cost writers, and what they outlast.

use crate::{fill, members, tell, version};
use oncekv_service::{Answer, Request, Response};
use oncekv_sim::{Cluster, Cut, Load, Shape, ms, secs};
use oncekv_storage::disk::Job;
use oncekv_types::{Cursor, Error, Key, Page, PageSize, Scan, Space, Span};
use oncekv_wire::{Message, Op};
use std::{cell::Cell, rc::Rc, time::Duration};

const KEYS: usize = 96;
pub const PAGE: PageSize = PageSize { entries: 4, values: true, room_bytes: u32::MAX };

/// On five nodes that all lead some of a dozen ranges or more, which then stay as they are.
fn tell_on_many_ranges(story: impl Fn(&mut Cluster)) {
    tell(Shape { nodes: 5, founders: 5, ..Shape::tiny() }, |cluster| {
        fill(cluster, 0, 0..KEYS, 8000);
        cluster.sleep(secs(30));
        cluster.script.orders = Some(Vec::new());
        cluster.sleep(secs(5));
        assert!(cluster.routes(0).len() >= 12);
        story(cluster);
        cluster.set_load(None);
        cluster.script = Default::default();
    });
}

pub fn everything() -> Scan {
    Scan::of(Span::prefix(Key::new(Space::User, "")))
}

fn first_page() -> Request {
    Request::Scan { scan: everything(), page: PAGE }
}

#[track_caller]
fn page(answer: Answer) -> Page {
    match answer {
        Ok(Response::Page(page)) => page,
        other => panic!("no page in {other:?}"),
    }
}

fn next_page(cursor: Cursor) -> Request {
    Request::NextPage { cursor, page: PAGE }
}

fn overwrite_all_the_time(cluster: &mut Cluster) {
    let (gap, value_bytes) = (ms(2)..ms(6), 8000..8001);
    cluster.set_load(Some(Load {
        gap,
        keys: 0..KEYS,
        write_percent: 100,
        delete_percent: 0,
        value_bytes,
        ..Load::default()
    }));
}

/// Of a put that is sent to its leader.
fn put_time(cluster: &mut Cluster, leader: usize, key: &str) -> Duration {
    let began = cluster.now;
    version(cluster.put(leader, key, 8000));
    cluster.now - began
}

/// A node that leads some keys, but not the last. So it takes part in scans of everything, and coordinates none.
fn a_leader(cluster: &mut Cluster) -> (usize, String) {
    let coordinator = members(cluster, "z")[0];
    let mut leaders = (0..KEYS).rev().map(Load::key).map(|key| (members(cluster, &key)[0], key));
    leaders.find(|&(leader, _)| leader != coordinator).unwrap()
}

#[test]
fn a_slow_node_fails_no_scan_and_holds_up_no_other_leader() {
    tell_on_many_ranges(|cluster| {
        let (slow, _) = a_leader(cluster);
        let mut keys = (0..KEYS).map(Load::key).map(|key| (members(cluster, &key)[0], key));
        let (leader, key) = keys.find(|&(leader, _)| leader != slow).unwrap();
        cluster.nodes().for_each(|to| cluster.conditions(slow, to).delay = ms(150)..ms(160));
        overwrite_all_the_time(cluster);
        for _ in 0..8 {
            let scan = cluster.submit(leader, first_page());
            while cluster.answer(scan).is_none() {
                let took = put_time(cluster, leader, &key);
                assert!(took < ms(100), "a put took {took:?}");
            }
            page(cluster.wait(scan));
        }
    });
}

#[test]
fn a_scan_outlasts_a_leader_that_has_just_gone_silent() {
    tell_on_many_ranges(|cluster| {
        let (silent, _) = a_leader(cluster);
        overwrite_all_the_time(cluster);
        cluster.isolate(silent, Cut::Drop);
        assert!(!page(cluster.call((silent + 1) % 5, first_page())).entries.is_empty());
    });
}

#[test]
fn a_node_that_is_cut_off_gives_no_later_page_until_it_is_back() {
    tell(Shape::default(), |cluster| {
        fill(cluster, 0, 0..12, 8000);
        cluster.sleep(secs(1));
        let [alone, other, _] = members(cluster, &Load::key(0));
        let cursor = page(cluster.call(alone, first_page())).cursor.unwrap();
        let second = page(cluster.call(alone, next_page(cursor.clone())));
        cluster.isolate(alone, Cut::Drop);
        assert_eq!(cluster.call(alone, next_page(cursor.clone())), Err(Error::Unavailable));
        fill(cluster, other, 0..12, 8000);
        assert_eq!(cluster.call(alone, next_page(cursor.clone())), Err(Error::Unavailable));
        cluster.heal_network();
        cluster.sleep(secs(2));
        assert_eq!(page(cluster.call(alone, next_page(cursor))), second);
    });
}

#[test]
fn a_hold_that_nobody_ends_lapses_and_voids_the_cut() {
    tell_on_many_ranges(|cluster| {
        let ((leader, key), lost) = (a_leader(cluster), Rc::new(Cell::new(false)));
        let has_been_lost = lost.clone();
        cluster.script.censor = Some(Box::new(move |_, to, message| {
            to == leader && matches!(message, Message::Call { op: Op::ConfirmPart(..), .. }) && !lost.replace(true)
        }));
        let scan = cluster.submit(0, first_page());
        assert!(cluster.run_until(secs(1), |_| has_been_lost.get()));
        let took = put_time(cluster, leader, &key);
        assert!(took < ms(50), "a put took {took:?}");
        page(cluster.wait(scan));
    });
}

#[test]
fn scans_that_come_together_share_a_cut_and_none_is_refused() {
    tell_on_many_ranges(|cluster| {
        overwrite_all_the_time(cluster);
        let keys_only = Request::Scan { scan: everything(), page: PageSize { values: false, ..PAGE } };
        let scans = Vec::from_iter((0..1000).map(|number| cluster.submit(number % 5, keys_only.clone())));
        scans.into_iter().for_each(|scan| _ = page(cluster.wait(scan)));
        assert!(cluster.nodes().all(|node| cluster.metrics(node).open_scans <= 10));
    });
}

#[test]
fn a_listing_needs_only_the_ranges_that_it_reads() {
    tell_on_many_ranges(|cluster| {
        let list = |entries| Request::List { scan: everything(), entries, room_bytes: None };
        for entries in [1, 20, 70, 1001] {
            assert_eq!(page(cluster.call(0, list(entries))).entries.len(), KEYS.min(entries as usize));
        }
        cluster.script.censor = Some(Box::new(|_, _, message| {
            matches!(message, Message::Call { op: Op::Leads(_) | Op::OpenPart { .. }, .. })
        }));
        assert_eq!(page(cluster.call(0, list(1))).entries.len(), 1);
        assert!(cluster.call(0, list(1001)).is_err());
    });
}

#[test]
fn connections_that_break_during_a_page_do_not_end_the_scan() {
    tell_on_many_ranges(|cluster| {
        let mut got = page(cluster.call(0, first_page()));
        let mut entries = got.entries.len();
        while let Some(cursor) = got.cursor {
            let (keeper, asked) = (cluster.number(cursor.node), cluster.submit(entries % 5, next_page(cursor)));
            cluster.sleep(Duration::from_micros(entries as u64 * 10));
            cluster.nodes().filter(|&node| node != keeper).for_each(|node| cluster.break_connection(node, keeper));
            got = page(cluster.wait(asked));
            entries += got.entries.len();
        }
        assert_eq!(entries, KEYS);
    });
}

#[test]
fn a_scan_in_use_outlasts_overwrites_and_forgotten_cursors() {
    tell_on_many_ranges(|cluster| {
        let cursor = page(cluster.call(0, first_page())).cursor.unwrap();
        for _ in 0..30 {
            page(cluster.call(1, first_page()));
            for part in 0..4 {
                fill(cluster, 2, part * KEYS / 4..(part + 1) * KEYS / 4, 8000);
                cluster.sleep(ms(400));
                page(cluster.call(3, next_page(cursor.clone())));
            }
        }
    });
}

#[test]
fn scans_that_have_begun_finish_while_new_ones_swamp_the_disks() {
    let mut shape = Shape::default();
    shape.settings.storage.cache_bytes = 32 << 10;
    tell(shape, |cluster| {
        fill(cluster, 0, 0..24, 1 << 20);
        // Each read waits for all those before it, so a disk gives about 4 MiB a second.
        let queued = Rc::new(Cell::new(0));
        let backlog = queued.clone();
        cluster.script.drag = Some(Box::new(move |_, job| match job {
            Job::Read(_) => ms(500) * backlog.replace(backlog.get() + 1),
            _ => Duration::ZERO,
        }));
        let mut got = page(cluster.call(0, first_page()));
        while let Some(cursor) = got.cursor {
            let key = |number| Key::new(Space::User, &Load::key(number));
            queued.set(0);
            for number in (0..24).cycle().take(60) {
                let scan = Scan::of(Span { start: key(number), end: key(24) });
                cluster.submit(0, Request::Scan { scan, page: PAGE });
            }
            cluster.sleep(ms(100));
            got = page(cluster.call(0, next_page(cursor)));
            assert!(queued.get() > 1, "the disk was not read");
            cluster.sleep(secs(10));
        }
        cluster.script = Default::default();
    });
}

#[test]
fn a_node_that_is_short_of_memory_closes_only_scans_that_are_idle_and_cost_some() {
    let mut shape = Shape::default();
    (shape.settings.storage.memtable_bytes, shape.settings.storage.snapshot_bytes) = (48 << 10, 1 << 20);
    tell(shape, |cluster| {
        let open = |cluster: &mut Cluster| page(cluster.call(0, first_page())).cursor.unwrap();
        let survives = |cluster: &mut Cluster, cursor| {
            (0..3).for_each(|node| cluster.run_short_of_memory(node));
            cluster.sleep(ms(100));
            cluster.call(0, next_page(cursor)).is_ok()
        };
        fill(cluster, 0, 0..KEYS, 500);
        let (cheap, left) = (open(cluster), open(cluster));
        cluster.sleep(secs(10));
        assert!(survives(cluster, cheap.clone()), "it keeps no memory yet");
        let mut in_use = cheap;
        for _ in 0..4 {
            fill(cluster, 0, 0..KEYS, 500);
            cluster.sleep(secs(2));
            in_use = page(cluster.call(0, next_page(in_use))).cursor.unwrap();
            open(cluster);
        }
        cluster.sleep(secs(5));
        assert!(!survives(cluster, left));
        assert!(survives(cluster, in_use));
    });
}

#[test]
fn a_node_that_is_short_of_memory_closes_a_scan_sooner_if_it_was_left_after_its_first_page() {
    let mut shape = Shape::default();
    (shape.settings.storage.memtable_bytes, shape.settings.storage.snapshot_bytes) = (48 << 10, 1 << 20);
    tell(shape, |cluster| {
        let open = |cluster: &mut Cluster| page(cluster.call(0, first_page())).cursor.unwrap();
        fill(cluster, 0, 0..KEYS, 500);
        let followed = open(cluster);
        cluster.sleep(secs(2));
        let followed = page(cluster.call(0, next_page(followed))).cursor.unwrap();
        let left = open(cluster);
        for _ in 0..4 {
            fill(cluster, 0, 0..KEYS, 500);
            open(cluster);
        }
        cluster.sleep(ms(3500));
        (0..3).for_each(|node| cluster.run_short_of_memory(node));
        cluster.sleep(ms(100));
        assert!(cluster.call(0, next_page(left)).is_err());
        assert!(cluster.call(0, next_page(followed)).is_ok());
    });
}

#[test]
fn a_scan_of_all_keys_takes_four_round_trips() {
    tell_on_many_ranges(|cluster| {
        let coordinator = members(cluster, "z")[0];
        for (from, to) in cluster.nodes().flat_map(|from| (0..5).map(move |to| (from, to))) {
            cluster.conditions(from, to).delay = ms(20)..ms(21);
        }
        let all = Request::Scan { scan: everything(), page: PageSize { entries: 1000, values: false, ..PAGE } };
        for round_trips in [5, 4] {
            let began = cluster.now;
            assert_eq!(page(cluster.call(coordinator, all.clone())).entries.len(), KEYS);
            assert!(cluster.now - began < ms(40) * round_trips + ms(35), "it took {:?}", cluster.now - began);
        }
    });
}
