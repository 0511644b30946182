//! Space: giving it back, running out of it, and never giving back too much.

mod counts;
mod full_followers;
mod full_starts;
mod index_room;
mod keep_alives;
mod long_rows;

use crate::{fill, members, tell, version};
use oncekv_service::{Request, Response};
use oncekv_sim::{Cluster, Load, Shape, ms, secs};
use oncekv_storage::disk::Job;
use oncekv_types::{Condition, Error, Key, Outcome, PageSize, Scan, Space, Span, Write};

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

/// Front ends rewrite such records on the way to freeing space.
#[test]
fn a_full_disk_takes_only_conditional_rewrites_of_small_internal_records() {
    tell(Shape::tiny(), |cluster| {
        let put = |cluster: &mut Cluster, space, size_bytes, condition| {
            let write = Write { key: Key::new(space, "record"), condition, ..cluster.write("", Some(size_bytes)) };
            cluster.call(0, Request::Write(write))
        };
        let internal = Condition::version(version(put(cluster, Space::Internal, 100, Condition::default())));
        let user = Condition::version(version(put(cluster, Space::User, 100, Condition::default())));
        for node in cluster.nodes() {
            cluster.kill(node);
            cluster.machines[node].settings.storage.log_reserve_bytes = 8 << 20;
            cluster.start(node);
        }
        cluster.sleep(secs(10));
        assert_eq!(put(cluster, Space::User, 100, user), Err(Error::NoSpace));
        assert_eq!(put(cluster, Space::Internal, 100, Condition::default()), Err(Error::NoSpace));
        assert_eq!(put(cluster, Space::Internal, 9000, internal.clone()), Err(Error::NoSpace));
        version(put(cluster, Space::Internal, 100, internal));
        // The last checks count only users' keys.
        let delete = Write { key: Key::new(Space::Internal, "record"), ..cluster.write("", None) };
        cluster.call(0, Request::Write(delete)).unwrap();
        for node in cluster.nodes() {
            cluster.kill(node);
            cluster.machines[node].settings.storage.log_reserve_bytes =
                cluster.shape.settings.storage.log_reserve_bytes;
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
fn a_power_cut_at_any_step_of_cleanup_leaves_no_pointer_dangling() {
    let mut shape = Shape::tiny();
    (shape.settings.storage.idle_bytes_per_s, shape.settings.storage.cache_bytes) = (u64::MAX, 0);
    tell(shape, |cluster| {
        let steps = |cluster: &Cluster| -> u64 {
            let jobs =
                ["disk: write", "disk: checkpoint", "disk: punch", "disk: remove a file", "disk: new sorted file"];
            jobs.iter().map(|job| cluster.coverage.times(job)).sum()
        };
        fill(cluster, 0, 0..48, 5000);
        for step in 1..30 {
            // Out of order, so that there is always something to sort.
            for number in (step % 3..48).step_by(3).map(|number| number * 19 % 48) {
                cluster.eventually("no put", |cluster| {
                    cluster.put(0, &Load::key(number), 5000).map_err(|error| error.to_string())
                });
            }
            let last = steps(cluster) + step as u64;
            cluster.run_until(secs(10), |cluster| steps(cluster) >= last);
            cluster.nodes().for_each(|node| cluster.cut_power(node));
            cluster.end_faults();
            // A dangling pointer would count as damage on a sound disk, which fails the run.
            cluster.eventually("not verified", Cluster::verify);
        }
        assert!(cluster.coverage.times("node: KiB rewritten by cleanup") > 1000, "{}", cluster.coverage);
    });
}

#[test]
fn packed_values_survive_their_neighbours_being_overwritten_and_moved_under_power_cuts() {
    let mut shape = Shape::tiny();
    let storage = &mut shape.settings.storage;
    (storage.capacity_bytes, storage.cache_bytes, storage.operations_per_s) = (1400 << 10, 0, Some(4));
    // Nothing is sorted, so whatever cleanup moves, it moves to join holes.
    (storage.sort_below_bytes, storage.idle_after) = (0, secs(3600));
    tell(shape, |cluster| {
        for _ in 0..5 {
            cluster.set_load(Some(Load {
                keys: 0..160,
                write_percent: 90,
                value_bytes: 1100..6000,
                ..Load::default()
            }));
            cluster.sleep(secs(4));
            cluster.nodes().for_each(|node| cluster.cut_power(node));
            cluster.end_faults();
            // A value that was written over would count as damage on a sound disk, which fails the run.
            cluster.eventually("not verified", Cluster::verify);
        }
        assert!(cluster.coverage.times("disk: value packed into a shared block") > 100);
        assert!(cluster.coverage.times("node: KiB rewritten by cleanup") > 100);
    });
}

#[test]
fn a_restart_reads_no_more_with_ten_times_the_data() {
    tell(Shape::default(), |cluster| {
        let read_bytes = [0..50, 50..500].map(|keys| {
            fill(cluster, 0, keys, 200_000);
            cluster.kill(0);
            let before = cluster.machines[0].media().read_bytes;
            cluster.start(0);
            let read_bytes = cluster.machines[0].media().read_bytes - before;
            cluster.wait_until_healthy();
            read_bytes
        });
        assert!(read_bytes[0] > 0 && read_bytes[1] < read_bytes[0] * 3 / 2, "{read_bytes:?}");
    });
}

#[test]
fn dropping_half_the_data_under_load_gives_space_back_a_little_at_a_time() {
    const FILE_BYTES: u64 = 1 << 20;
    let mut shape = Shape::default();
    (shape.settings.storage.min_segment_bytes, shape.settings.storage.max_segment_bytes) = (FILE_BYTES, FILE_BYTES);
    tell(shape, |cluster| {
        fill(cluster, 0, 0..800, 200_000);
        cluster.set_load(Some(Load {
            keys: 800..850,
            write_percent: 100,
            value_bytes: 100_000..200_000,
            ..Load::default()
        }));
        cluster.sleep(secs(2));
        let used_bytes = cluster.metrics(0).disk.used_bytes;
        for number in (0..800).filter(|number| number % 200 < 100) {
            let write = cluster.write(&Load::key(number), None);
            cluster.submit(0, Request::Write(write));
        }
        for _ in 0..300 {
            let before = cluster.machines[0].media().used_bytes();
            cluster.sleep(ms(100));
            let released = before.saturating_sub(cluster.machines[0].media().used_bytes());
            assert!(released <= 8 * FILE_BYTES, "{released} bytes were released in a tick");
        }
        assert!(cluster.metrics(0).disk.used_bytes < used_bytes * 3 / 4);
    });
}

#[test]
fn a_stalled_scan_still_gives_the_original_bytes_after_its_keys_are_deleted_cleaned_and_moved() {
    tell(Shape::tiny(), |cluster| {
        fill(cluster, 0, 0..16, 9000);
        cluster.sleep(secs(3));
        let scan = Scan::of(Span::prefix(Key::new(Space::User, "")));
        let page = PageSize { entries: 2, values: true, room_bytes: u32::MAX };
        let Ok(Response::Page(mut got)) = cluster.call(0, Request::Scan { scan, page }) else { panic!("no page") };
        for number in 0..16 {
            cluster.delete(1, &Load::key(number)).unwrap();
        }
        fill(cluster, 1, 16..32, 9000);
        cluster.join();
        cluster.set_draining(0, true);
        cluster.sleep(secs(20));
        assert_eq!(cluster.metrics(0).replicas, 0);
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
        let scan = Scan::of(Span::prefix(Key::new(Space::User, "")));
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

#[test]
fn a_node_starts_on_a_full_file_system_by_giving_back_its_dead_blocks() {
    tell(Shape::tiny(), |cluster| {
        fill(cluster, 0, 0..100, 16_000);
        for number in (0..100).step_by(2) {
            cluster.delete(0, &Load::key(number)).unwrap();
        }
        // Some more are only in the journal.
        fill(cluster, 0, 100..102, 16_000);
        cluster.kill(0);
        let used_bytes = cluster.machines[0].media().used_bytes();
        cluster.machines[0].media().room_bytes = used_bytes;
        cluster.start(0);
        assert!(cluster.machines[0].is_up());
        cluster.machines[0].restore_room();
    });
}

#[test]
fn it_does_so_too_if_all_its_files_of_values_are_wholly_dead() {
    tell(Shape::tiny(), |cluster| {
        fill(cluster, 0, 0..100, 16_000);
        // It is killed before it has given any of them back.
        cluster.script.drag =
            Some(Box::new(|_, job| secs(if matches!(job, Job::Remove(_) | Job::Punch(_)) { 1000 } else { 0 })));
        (0..100).for_each(|number| _ = cluster.delete(0, &Load::key(number)).unwrap());
        cluster.sleep(secs(20));
        cluster.nodes().for_each(|node| cluster.kill(node));
        cluster.script.drag = None;
        let used_bytes = cluster.machines[0].media().used_bytes();
        cluster.machines[0].media().room_bytes = used_bytes;
        cluster.start(0);
        assert!(cluster.machines[0].is_up());
        cluster.machines[0].restore_room();
    });
}

#[test]
fn a_node_does_not_count_as_fuller_for_having_given_space_back() {
    tell(Shape::tiny(), |cluster| {
        fill(cluster, 0, 0..100, 16_000);
        for number in 0..100 {
            cluster.delete(0, &Load::key(number)).unwrap();
        }
        let disk = |cluster: &Cluster| cluster.metrics(0).disk;
        let (before, least_bytes) = (disk(cluster), cluster.shape.settings.storage.capacity_bytes - (16 << 10));
        let shrinks = cluster.run_until(secs(20), |cluster| disk(cluster).capacity_bytes < least_bytes);
        assert!(!shrinks, "{:?}", disk(cluster));
        assert!(disk(cluster).used_bytes < before.used_bytes);
    });
}

#[test]
fn a_put_that_waits_for_room_is_not_passed_by_one_that_is_dated_later() {
    tell(Shape::tiny(), |cluster| {
        let [leader, ..] = members(cluster, "k");
        let large_bytes = cluster.shape.settings.storage.capacity_bytes as usize / 8;
        let mut pairs = 0;
        for _ in 0..40 {
            cluster.sleep(secs(1));
            let _to_use_up_room = cluster.put(leader, "other", large_bytes);
            let puts = [large_bytes, 10].map(|size| {
                let write = cluster.write("k", Some(size));
                let put = cluster.submit(leader, Request::Write(write));
                cluster.sleep(ms(2));
                put
            });
            let answers = puts.map(|put| cluster.wait(put));
            if answers.iter().all(Result::is_ok) {
                let [large, small] = answers.map(|answer| match answer {
                    Ok(Response::Written(Outcome::Stored { modified_unix_ms, .. })) => modified_unix_ms / 1000,
                    other => panic!("{other:?}"),
                });
                let Ok(Response::Found { item, .. }) = cluster.get(leader, "k") else { panic!("it is gone") };
                let replaced = if item.fingerprint.size_bytes == 10 { large } else { small };
                assert!(!item.is_unmodified_since(replaced), "{replaced} {item:?}");
                pairs += 1;
            }
        }
        assert!(pairs > 20, "{pairs}");
    });
}
