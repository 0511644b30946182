//! Staged rows beside crashes, changes of ranges, full disks, purges and `recover`.

use super::*;
use crate::{
    members,
    purge::purge,
    recover_on_n0_alone,
    reshaping::{order, range_of},
    spoil, time_to_write,
    versions::with_a_short_log,
};
use oncekv_types::{CopyLock, PrefixRules};

#[test]
fn staged_rows_outlast_a_split_a_merge_and_a_power_cut_of_every_node() {
    tell_of_a_copy(Shape::default(), |cluster| {
        let [first, last] = ["a", "z"].map(copied);
        ["a", "m", "z"].into_iter().for_each(|name| _ = autosave(cluster, &source(name), 5));
        let wanted = stage_changes(cluster, 1);
        for (key, item, _) in cluster.scan_versions(0, Span::prefix(key(SOURCE))).unwrap().into_iter().rev() {
            erase(cluster, &key.name(), item.version).unwrap();
        }
        let whole = range_of(cluster, &first);
        let halve = oncekv_service::Order::Halve { range: whole.id, generation: whole.generation };
        order(cluster, halve, |cluster| range_of(cluster, &last).id != whole.id);
        assert_eq!(install(cluster, 0), 0);
        cluster.nodes().for_each(|node| cluster.cut_power(node));
        cluster.nodes().for_each(|node| cluster.start(node));
        cluster.wait_until_healthy();
        let (lower, right) = (range_of(cluster, &first), range_of(cluster, &last));
        let merge = oncekv_service::Order::Merge { range: lower.id, generation: lower.generation, right };
        order(cluster, merge, |cluster| range_of(cluster, &last).id == lower.id);
        assert_eq!(install(cluster, 1), 3);
        assert_copy_has(cluster, &wanted);
    });
}

#[test]
fn a_value_is_staged_though_its_range_ends_between_keys_that_go_on_from_it_with_a_zero_byte() {
    tell_of_a_copy(Shape::default(), |cluster| {
        let [first, last] = ["k\0a", "k\0z"].map(copied);
        [&first, &last].into_iter().for_each(|name| _ = version(cluster.put(0, name, 3000)));
        let whole = range_of(cluster, &first);
        let halve = oncekv_service::Order::Halve { range: whole.id, generation: whole.generation };
        order(cluster, halve, |cluster| range_of(cluster, &last).id != whole.id);
        let [installed, longer] = [("k", 1), ("k\0", 2)].map(|(name, serial)| stage_value(cluster, 1, name, serial));
        assert_eq!(cluster.get(0, &copied("k")), Ok(Response::Absent));
        assert_eq!(install(cluster, 1), 2);
        stage_value(cluster, 2, "k", 3);
        assert_eq!(["k", "k\0"].map(|name| version(cluster.get(0, &copied(name)))), [installed, longer]);
        let (lower, right) = (range_of(cluster, &first), range_of(cluster, &last));
        let merge = oncekv_service::Order::Merge { range: lower.id, generation: lower.generation, right };
        order(cluster, merge, |cluster| range_of(cluster, &last).id == lower.id);
        let latest = stage_value(cluster, 3, "k", 4);
        assert_eq!([2, 3].map(|round| install(cluster, round)), [0, 1]);
        assert_eq!(version(cluster.get(0, &copied("k"))), latest);
    });
}

#[test]
fn ranges_that_end_between_a_key_and_its_history_merge_to_take_its_kept_versions() {
    tell_of_a_copy(Shape::tiny(), |cluster| {
        let names = ["k\0a", "k\0b", "k\0c"].map(copied);
        names.iter().for_each(|name| _ = version(cluster.put(0, name, 100_000)));
        cluster.eventually("no split", |cluster| {
            let [first, second, third] = names.each_ref().map(|name| range_of(cluster, name).id);
            (first != second && second != third).then_some(()).ok_or(String::new())
        });
        autosave(cluster, &source("k"), 3);
        let wanted = source_rows(cluster);
        // The current value comes first, and keeps the ranges from splitting again.
        wanted.iter().for_each(|(name, row)| stage(cluster, 1, name, Some(row)));
        install(cluster, 1);
        let found = copied_rows(cluster).into_iter().filter(|((own, _), _)| *own == key(&copied("k")));
        assert_eq!(differences(&wanted, &found.collect()), []);
    });
}

#[test]
fn a_key_has_all_of_a_round_or_none_whenever_its_leader_dies() {
    tell_of_a_copy(Shape::default(), |cluster| {
        for round in 1..8 {
            let before = copied_rows(cluster);
            autosave(cluster, &source("a"), 4);
            let (wanted, [leader, ..]) = (stage_changes(cluster, round), members(cluster, &copied("a")));
            let request = Install::new(copy_span(), cluster.ticket(&copy_span()), Installing::UpTo(round));
            cluster.submit(leader, Request::Install(request.into()));
            cluster.sleep(ms(round - 1));
            cluster.cut_power(leader);
            let found = copied_rows(cluster);
            assert!([&before, &wanted].iter().any(|rows| differences(rows, &found).is_empty()), "{found:?}");
            install(cluster, round);
            assert_copy_has(cluster, &wanted);
            cluster.start(leader);
            cluster.wait_until_healthy();
        }
    });
}

#[test]
fn a_replaced_disk_fetches_each_base_of_staged_and_installed_rows_once() {
    tell_of_a_copy(with_a_short_log(), |cluster| {
        autosave(cluster, &source("draft"), 50);
        copy(cluster, 1);
        for _ in 0..50 {
            let save = cluster.save_draft(&source("draft"), None);
            version(cluster.call(0, Request::Write(save)));
        }
        let wanted = stage_changes(cluster, 2);
        cluster.cut_power(2);
        cluster.swap_disk(2, None);
        cluster.start(2);
        let stored_bytes = stored_bytes(cluster);
        cluster.eventually("not verified", Cluster::verify);
        let fetched_bytes = cluster.metrics(2).catch_up_bytes_total;
        // The listing counts too.
        assert!(
            (stored_bytes..stored_bytes + 200 * 250).contains(&fetched_bytes),
            "{fetched_bytes} for {stored_bytes}"
        );
        install(cluster, 2);
        assert_copy_has(cluster, &wanted);
    });
}

/// The follower has the last intact copy, as a staged row. It then misses the install, and the next round's row.
#[test]
fn a_follower_that_catches_up_keeps_the_blob_of_a_row_that_has_been_installed() {
    for changed_keys_bytes in [0, 1 << 20] {
        let mut shape = with_a_short_log();
        shape.settings.changed_keys_bytes = changed_keys_bytes;
        tell_of_a_copy(shape, |cluster| {
            let noise = Vec::from_iter((0..9000).map(|_| cluster.dice.within(0..=u8::MAX)));
            let first = made_up(1, noise, None);
            stage(cluster, 1, &(key(&copied("k")), None), Some(&first));
            cluster.sleep(secs(30));
            cluster.kill(2);
            time_to_write(cluster, 0, "other");
            install(cluster, 1);
            spoil(cluster, 0, &copied("k"), &[0, 1]);
            (2..30).for_each(|serial| _ = stage_value(cluster, 2, "k", serial));
            cluster.sleep(secs(10));
            cluster.start(2);
            cluster.sleep(secs(10));
            assert_eq!(version(cluster.get(0, &copied("k"))), first.row.version);
            install(cluster, 2);
        });
    }
}

#[test]
fn a_staged_value_that_is_damaged_on_two_nodes_is_repaired_before_it_is_installed() {
    tell_of_a_copy(with_a_short_log(), |cluster| {
        let noise = Vec::from_iter((0..9000).map(|_| cluster.dice.within(0..=u8::MAX)));
        let wanted = made_up(1, noise, None);
        stage(cluster, 1, &(key(&copied("k")), None), Some(&wanted));
        cluster.sleep(secs(1));
        for node in [0, 1] {
            assert!(cluster.machines[node].media().damage_value(&mut cluster.dice, wanted.value.bytes()) > 0);
        }
        cluster.eventually("not verified", Cluster::verify);
        cluster.kill(2);
        install(cluster, 1);
        assert_eq!(history(cluster, &copied("k")), [(wanted.row.version, wanted.value.bytes().clone())]);
    });
}

#[test]
fn recover_keeps_staged_rows_for_their_install() {
    tell_of_a_copy(Shape::default(), |cluster| {
        autosave(cluster, &source("a"), 5);
        copy(cluster, 1);
        autosave(cluster, &source("a"), 5);
        let wanted = stage_changes(cluster, 2);
        cluster.sleep(secs(2));
        assert!(recover_on_n0_alone(cluster).iter().all(|answer| *answer == Response::Done));
        install(cluster, 2);
        assert_copy_has(cluster, &wanted);
        (0..2).for_each(|_| _ = cluster.join());
    });
}

fn lock(cluster: &mut Cluster) {
    let copy = Some(CopyLock { source: "elsewhere".into(), ..Default::default() });
    cluster.set_rules(&[(COPY, PrefixRules { copy, ..PrefixRules::default() })]);
}

#[test]
fn a_purge_erases_rows_that_are_staged_outside_a_copy_and_their_stager_hears_of_it() {
    tell_of_a_copy(Shape::default(), |cluster| {
        let since = ticket_for(cluster, &key(&copied("secret-name")));
        stage_value(cluster, 1, "secret-name", 123_456);
        purge(cluster);
        assert!(cluster.holders(b"value 123456").is_empty() && cluster.holders(b"secret-name").is_empty());
        let install = Install::new(copy_span(), cluster.ticket(&copy_span()), Installing::IfAbsent { round: 1, since });
        assert_eq!(cluster.insist(Request::Install(install.into())), Response::Installed(Installed::Lost));
        let since = ticket_for(cluster, &key(&copied("a")));
        stage_value(cluster, 2, "a", 1);
        assert_eq!(cluster.install(&copy_span(), Installing::IfAbsent { round: 2, since }), 1);
    });
}

#[test]
fn a_purge_erases_a_base_that_only_a_staged_row_still_needs() {
    const SECRET: &[u8] = b"\xffSECRET\x00\xfe";
    tell_of_a_copy(Shape::default(), |cluster| {
        let mut bytes = Vec::from_iter((0..30_000).map(|_| cluster.dice.within(0..=u8::MAX)));
        let name = (key(&copied("k")), None);
        let mut last = None;
        lock(cluster);
        for (round, text) in (1..).zip([SECRET, b"[removed]", b"[deleted]"]) {
            install(cluster, round - 1);
            bytes[15_000..][..text.len()].copy_from_slice(text);
            stage(cluster, round, &name, Some(last.insert(made_up(round, bytes.clone(), None))));
        }
        assert!(stored_bytes(cluster) < 32_000 && cluster.holders(SECRET).len() == 3);
        purge(cluster);
        assert_eq!(cluster.holders(SECRET), [0; 0]);
        install(cluster, 3);
        assert_copy_has(cluster, &Rows::from_iter(Some(name).zip(last)));
    });
}

#[test]
fn a_full_copy_refuses_values_and_frees_its_room_by_an_install_or_a_drop() {
    let mut shape = Shape::tiny();
    shape.settings.range_max_bytes = 1 << 30;
    tell_of_a_copy(shape, |cluster| {
        let stage_noise = |cluster: &mut Cluster, serial: u64| {
            let noise = Vec::from_iter((0..40_000).map(|_| cluster.dice.within(0..=u8::MAX)));
            let (name, wanted) = ((key(&copied(&serial.to_string())), None), made_up(serial, noise, None));
            try_stage(cluster, 1, &name, Some(wanted.row), Some(wanted.content))
        };
        let fill_up = |cluster: &mut Cluster| {
            let count = (0..1000).position(|serial| stage_noise(cluster, serial) == Err(Error::NoSpace));
            assert!(count > Some(20), "it took {count:?}");
            cluster.sleep(secs(10));
        };
        fill_up(cluster);
        assert!(cluster.install(&copy_span(), Installing::Drop) > 20);
        cluster.sleep(secs(20));
        fill_up(cluster);
        assert!(install(cluster, 1) > 20);
        copied_rows(cluster).into_keys().for_each(|name| stage(cluster, 2, &name, None));
        install(cluster, 2);
        cluster.sleep(secs(20));
        assert_eq!(stage_noise(cluster, 0), STAGED);
        install(cluster, 2);
    });
}
