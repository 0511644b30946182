//! The order of copied versions, and what a source's feed says of its histories.

use super::*;
use crate::{
    purge::purge,
    recover_on_n0_alone,
    reshaping::{HIGH, LOW, order, range_of, split},
    time_to_write,
};
use oncekv_types::{BucketRules, History, PrefixRules, Rule, Versioning};

fn save_at_copy(cluster: &mut Cluster, name: &str) -> Version {
    let write = Write { keep: Some(Keep::default().into()), ..cluster.write(&copied(name), Some(100)) };
    version(Ok(cluster.insist(Request::Write(write))))
}

fn ids(cluster: &mut Cluster, name: &str) -> Vec<Version> {
    history(cluster, name).into_iter().map(|(id, _)| id).collect()
}

/// The stamp of the key's history's tombstone, on each node.
fn tombstones(cluster: &Cluster, name: &str) -> Vec<Option<Stamp>> {
    cluster.nodes().map(|node| cluster.deleted_by(node, &key(name).history_tombstone())).collect()
}

#[test]
fn a_copy_follows_markers_erasures_values_that_come_back_and_versions_that_get_names() {
    tell_of_a_copy(Shape::default(), |cluster| {
        let name = source("a");
        let saves = autosave(cluster, &name, 3);
        let null = |cluster: &mut Cluster, keep: Keep| {
            let write = Write { keep: Some(keep.into()), ..cluster.write(&name, Some(3000)) };
            version(cluster.call(0, Request::Write(write)))
        };
        let unnamed =
            Keep { is_suspended: true, restores: Some(saves[0].0.brought_back(saves[1].0)), ..Keep::default() };
        null(cluster, unnamed);
        let last = null(cluster, Keep { restores: Some(saves[1].0.brought_back(saves[2].0)), ..unnamed });
        copy(cluster, 1);
        cluster.delete(0, &name).unwrap();
        copy(cluster, 2);
        let marker = *ids(cluster, &name).last().unwrap();
        for (round, erased) in (3..).zip([saves[1].0, marker, last]) {
            erase(cluster, &name, erased).unwrap();
            copy(cluster, round);
        }
        assert_eq!(history(cluster, &copied("a")).len(), 3);
    });
}

#[test]
fn a_version_that_is_saved_at_a_promoted_copy_is_the_newest_after_a_split_a_merge_and_a_recovery() {
    tell_of_a_copy(Shape::default(), |cluster| {
        autosave(cluster, &source("a"), 3);
        copy(cluster, 1);
        let mut expected = ids(cluster, &copied("a"));
        let mut save = |cluster: &mut Cluster| {
            expected.extend([(); 2].map(|()| save_at_copy(cluster, "a")));
            assert_eq!(ids(cluster, &copied("a")), expected);
        };
        let (merge, _) = split(cluster);
        save(cluster);
        order(cluster, merge, |cluster| range_of(cluster, HIGH).id == range_of(cluster, LOW).id);
        save(cluster);
        cluster.script.orders = None;
        cluster.sleep(secs(2));
        recover_on_n0_alone(cluster);
        save(cluster);
        (0..2).for_each(|_| _ = cluster.join());
    });
}

#[test]
fn a_version_that_arrives_in_the_middle_of_a_long_history_is_found_by_its_id() {
    tell_of_a_copy(Shape::default(), |cluster| {
        let own = key(&copied("a"));
        let add = |cluster: &mut Cluster, round, serial| {
            let order = Some(Order { stamp: Stamp(serial), is_marker: false });
            stage(cluster, round, &(own.clone(), order), Some(&made_up(serial, "value", order)));
        };
        let assert_found = |cluster: &mut Cluster, serial| {
            let id = made_up(serial, "", None).row.version;
            let get = Request::Get { key: own.at(VersionId::Named(id)), value: true };
            cluster.nodes().for_each(|via| assert_eq!(version(cluster.call(via, get.clone())), id));
        };
        (1..=50).for_each(|number| add(cluster, 1, 2 * number));
        install(cluster, 1);
        stage_value(cluster, 2, "a", 200);
        install(cluster, 2);
        assert_found(cluster, 2);
        add(cluster, 3, 5);
        install(cluster, 3);
        assert_found(cluster, 5);
    });
}

#[test]
fn a_copied_value_that_expires_under_suspension_takes_the_null_version_as_it_would_at_its_source() {
    tell(Shape::default(), |cluster| {
        let (own, order) = (key(&copied("a")), Some(Order { stamp: Stamp(1), is_marker: false }));
        let (mut null, mut current) = (made_up(1, "null", order), made_up(2, "current", None));
        null.row.is_named = false;
        current.row.attributes.insert(oncekv_types::EXPIRES.into(), (cluster.unix_ms() + 20_000).to_string());
        let bucket = Some(BucketRules { versioning: Some(Versioning::Suspended), ..BucketRules::default() });
        cluster.set_rules(&[(COPY, PrefixRules { bucket, ..PrefixRules::default() })]);
        [(order, &null), (None, &current)]
            .into_iter()
            .for_each(|it| stage(cluster, 1, &(own.clone(), it.0), Some(it.1)));
        install(cluster, 1);
        cluster.sleep(secs(60));
        let left = Vec::from_iter(history(cluster, &copied("a")).into_iter().map(|(_, bytes)| bytes));
        assert_eq!(left, ["current", ""]);
        ids(cluster, &copied("a")).into_iter().for_each(|id| drop(erase(cluster, &copied("a"), id).unwrap()));
    });
}

#[test]
fn each_way_to_lose_a_version_renews_its_history_s_one_tombstone_and_a_save_does_not() {
    tell(Shape::default(), |cluster| {
        let rule = Rule { history: Some(History { every_s: None, for_s: Some(60) }), expire: None };
        cluster.set_rules(&[("front-", PrefixRules { rule: Some(rule), ..PrefixRules::default() })]);
        cluster.sleep(secs(12));
        let mut last = tombstones(cluster, "front-a");
        let mut is_renewed = |cluster: &mut Cluster| {
            cluster.sleep(secs(12));
            let now = tombstones(cluster, "front-a");
            assert!(now.iter().all(|it| *it == now[0]), "{now:?}");
            std::mem::replace(&mut last, now) < last
        };
        let suspended = |cluster: &mut Cluster| {
            let keep = Some(Keep { is_suspended: true, ..Keep::default() }.into());
            let write = Write { keep, ..cluster.write("front-a", Some(10)) };
            cluster.call(0, Request::Write(write)).unwrap();
        };
        suspended(cluster);
        let saves = autosave(cluster, "front-a", 3);
        assert!(!is_renewed(cluster));
        suspended(cluster);
        assert!(is_renewed(cluster), "the null version was replaced");
        erase(cluster, "front-a", saves[0].0).unwrap();
        assert!(is_renewed(cluster), "a version was destroyed");
        cluster.sleep(secs(90));
        assert!(is_renewed(cluster) && history(cluster, "front-a").len() == 1, "the others have expired");
    });
}

#[test]
fn a_follower_that_has_missed_an_expiry_gets_the_history_s_tombstone() {
    let mut shape = Shape::default();
    (shape.settings.retained_log_bytes, shape.settings.repair_after) = (1000, secs(600));
    tell(shape, |cluster| {
        let rule = Rule { history: Some(History { every_s: None, for_s: Some(30) }), expire: None };
        cluster.set_rules(&[("front-", PrefixRules { rule: Some(rule), ..PrefixRules::default() })]);
        autosave(cluster, "front-a", 2);
        cluster.sleep(secs(20));
        crate::fill(cluster, 0, 0..20, 8);
        cluster.sleep(secs(1));
        cluster.kill(2);
        time_to_write(cluster, 0, "other");
        cluster.eventually("it stays", |cluster| {
            (history(cluster, "front-a").len() == 1).then_some(()).ok_or(String::new())
        });
        crate::fill(cluster, 0, 0..20, 8);
        cluster.sleep(secs(5));
        cluster.start(2);
        cluster.eventually("not verified", Cluster::verify);
        let stamps = tombstones(cluster, "front-a");
        assert!(stamps[0] > Some(Stamp(1)) && stamps[2] == stamps[0], "{stamps:?}");
    });
}

#[test]
fn a_purge_takes_a_history_s_tombstone_and_ends_no_client_s_point_for_that() {
    tell_of_a_copy(Shape::default(), |cluster| {
        let saves = autosave(cluster, &source("a"), 2);
        let mut reader = reader_of(cluster, SOURCE);
        erase(cluster, &source("a"), saves[0].0).unwrap();
        cluster.sleep(secs(12));
        let left = tombstones(cluster, &source("a"));
        purge(cluster);
        assert!(tombstones(cluster, &source("a")) < left);
        assert!(changes(cluster, &mut reader).is_empty());
    });
}

#[test]
fn the_longest_history_is_installed_on_a_small_disk_and_removed_again() {
    tell(Shape::default(), |cluster| {
        let (own, count) = (key(&copied(&"k".repeat(200))), oncekv_types::MAX_VERSIONS as u64);
        let noise = Vec::from_iter((0..5000).map(|_| cluster.dice.within(0..=u8::MAX)));
        let order = |serial| Some(Order { stamp: Stamp(serial), is_marker: false });
        for round in [1, 2] {
            let ticket = ticket_for(cluster, &own);
            for serials in Vec::from_iter(1..=count).chunks(if round == 1 { 50 } else { 200 }) {
                let sent = Vec::from_iter(serials.iter().map(|&serial| {
                    let (row, content) = (round == 1)
                        .then(|| made_up(serial, noise.clone(), order(serial)))
                        .map(|it| (it.row, it.content))
                        .unzip();
                    let request = stage_request(ticket, round, &(own.clone(), order(serial)), row, content);
                    (cluster.submit(0, request.clone()), request)
                }));
                for (id, request) in sent {
                    assert!(cluster.wait(id) == STAGED || Ok(cluster.insist(request)) == STAGED);
                }
            }
            assert_eq!(install(cluster, round), 1);
            assert_eq!(copied_rows(cluster).len() as u64, if round == 1 { count } else { 0 });
        }
    });
}

#[test]
fn a_copy_s_versions_can_be_listed_since_a_point_until_it_has_a_kept_one() {
    tell_of_a_copy(Shape::default(), |cluster| {
        let list_changes = |cluster: &mut Cluster| {
            let (scan, since) = (oncekv_types::Scan::of_versions(copy_span()), Some(cluster.ticket(&copy_span())));
            let page = oncekv_types::PageSize { entries: 10, values: false, room_bytes: 0 };
            cluster.call(0, Request::ScanChanges { scan, since, page }).map(drop)
        };
        stage_value(cluster, 1, "a", 2);
        install(cluster, 1);
        assert_eq!(list_changes(cluster), Ok(()));
        let order = Some(Order { stamp: Stamp(1), is_marker: false });
        stage(cluster, 2, &(key(&copied("a")), order), Some(&made_up(1, "kept", order)));
        install(cluster, 2);
        assert_eq!(list_changes(cluster), Err(Error::PointGone));
    });
}
