//! Space: giving it back, running out of it, and never giving back too much.

use crate::{fill, members, tell, version};
use oncekv_sim::{Load, Shape, ms, secs};
use oncekv_types::{Error, Key, PageSize, Request, Response, Scan, Space, Span};

#[test]
fn a_full_disk_refuses_puts_serves_the_rest_and_recovers_unaided() {
    tell(Shape::tiny(), |cluster| {
        let mut answers = (0..).map(|number| (number, cluster.put(0, &Load::key(number), 20_000)));
        let (stored, refusal) = answers.find(|(_, answer)| answer.is_err()).unwrap();
        assert_eq!(refusal, Err(Error::NoSpace));
        assert!(stored as u64 * 20_000 > cluster.shape.settings.storage.capacity_bytes / 2, "only {stored} fitted");

        version(cluster.get(1, &Load::key(0)));
        for number in (0..stored).step_by(2) {
            cluster.delete(2, &Load::key(number)).unwrap();
        }
        for number in 0..stored / 4 {
            cluster.eventually("still full", |cluster| {
                cluster.put(0, &Load::key(number * 2), 20_000).map_err(|error| error.to_string())
            });
        }
    });
}

#[test]
fn space_comes_back_after_deletes_and_a_restart_and_the_figures_match_the_disk() {
    tell(Shape::tiny(), |cluster| {
        fill(cluster, 0, 0..100, 16_000);
        for number in (0..100).filter(|number| number % 10 > 0) {
            cluster.delete(0, &Load::key(number)).unwrap();
        }
        cluster.nodes().for_each(|node| cluster.kill(node));
        cluster.nodes().for_each(|node| cluster.start(node));
        cluster.sleep(secs(30));
        for node in cluster.nodes() {
            let (used_bytes, storage) = (cluster.machines[node].media().used_bytes(), &cluster.shape.settings.storage);
            let bound = 2 * 10 * 16_384 + storage.journal_bytes + 3 * storage.max_segment_bytes;
            assert!(used_bytes <= bound, "n{node} still uses {used_bytes} bytes");
            assert_eq!(cluster.metrics(node).disk.used_bytes, used_bytes);
        }
    });
}

#[test]
fn inserts_alone_are_written_once() {
    tell(Shape::default(), |cluster| {
        fill(cluster, 0, 0..200, 200_000);
        cluster.sleep(secs(20));
        for node in cluster.nodes() {
            let disk = cluster.metrics(node).disk;
            assert!(disk.written_bytes_total * 10 < disk.saved_bytes_total * 11, "{disk:?}");
        }
    });
}

#[test]
fn writes_that_race_with_cleanup_on_a_slow_disk_win() {
    let mut shape = Shape { disk_time: ms(10)..ms(160), ..Shape::tiny() };
    shape.settings.storage.idle_bytes_per_s = u64::MAX;
    tell(shape, |cluster| {
        cluster.set_load(Some(Load {
            keys: 0..32,
            write_percent: 80,
            delete_percent: 30,
            value_bytes: 1100..9000,
            ..Load::default()
        }));
        cluster.sleep(secs(15));
        assert!(cluster.nodes().any(|node| cluster.metrics(node).disk.rewritten_bytes_total > 0));
        cluster.nodes().for_each(|node| cluster.cut_power(node));
    });
}

#[test]
fn a_stalled_scan_still_gives_the_original_bytes_after_its_keys_are_deleted_and_cleaned() {
    tell(Shape::tiny(), |cluster| {
        fill(cluster, 0, 0..16, 9000);
        cluster.sleep(secs(3));
        let scan = Scan { span: Span::prefix(Key::new(Space::User, "")), folders: None };
        let page = PageSize { entries: 2, values: true, room_bytes: u32::MAX };
        let Ok(Response::Page(mut got)) = cluster.call(0, Request::Scan { scan, page }) else { panic!("no page") };
        for number in 0..16 {
            cluster.delete(1, &Load::key(number)).unwrap();
        }
        fill(cluster, 1, 16..32, 9000);
        cluster.sleep(secs(10));
        fill(cluster, 1, 16..32, 9000);

        let mut entries = got.entries.len();
        while let Some(cursor) = got.cursor {
            got = match cluster.call(2, Request::NextPage { cursor, page }) {
                Ok(Response::Page(next)) => next,
                other => panic!("{other:?}"),
            };
            entries += got.entries.len();
        }
        assert_eq!(entries, 16);
    });
}

#[test]
fn forgotten_scans_give_way_before_puts_lack_room() {
    tell(Shape::tiny(), |cluster| {
        let scan = Scan { span: Span::prefix(Key::new(Space::User, "")), folders: None };
        let page = PageSize { entries: 1, values: true, room_bytes: u32::MAX };
        for _ in 0..40 {
            fill(cluster, 0, 0..8, 16_000);
            for _ in 0..60 {
                cluster.submit(0, Request::Scan { scan: scan.clone(), page });
            }
        }
    });
}

#[test]
fn entries_that_wait_for_a_majority_survive_cleanup_and_a_restart() {
    tell(Shape::tiny(), |cluster| {
        fill(cluster, 0, 0..8, 9000);
        let [leader, one, other] = members(cluster, "k");
        [one, other].into_iter().for_each(|node| cluster.machines[node].stalled_until = cluster.now + secs(12));
        assert!(cluster.put(leader, "k", 9000).is_err());
        cluster.kill(leader);
        cluster.start(leader);
    });
}
