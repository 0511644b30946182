//! What a mirror's target does with changes that come late.

use crate::{
    reshaping::{HIGH, LOW, order, range_of, split},
    tell, version,
};
use oncekv_service::{Request, Response};
use oncekv_sim::{Cluster, Shape};
use oncekv_types::{
    Change, Condition, Key, MirrorChange, MirrorRefusal, Outcome, PageSize, Point, Scan, Space, Span, Ticket, Value,
    Write,
};

const STALE: Outcome = Outcome::NotMirrored(MirrorRefusal::Stale);

fn key(name: &str) -> Key {
    Key::new(Space::User, name)
}

/// It may replace what clients have written until now.
fn ticket(cluster: &mut Cluster, name: &str) -> Ticket {
    let (span, page) = (Span::only(&key(name)), PageSize { entries: 1, values: false, room_bytes: 0 });
    let request = Request::ScanChanges { scan: Scan::of(span.clone()), since: Some(Point::NOW), page };
    let Ok(Response::Page(page)) = cluster.call(0, request) else { panic!("the scan failed") };
    let seen = page.point.unwrap().within(&span)[0].1;
    Ticket { seen, replaces: Some(seen) }
}

fn mirror_delete(cluster: &mut Cluster, name: &str, ticket: Ticket) -> Outcome {
    mirror_erase(cluster, name, ticket, None)
}

fn mirror_erase(cluster: &mut Cluster, name: &str, ticket: Ticket, erases: Option<oncekv_types::Version>) -> Outcome {
    let change =
        Change::Mirror(MirrorChange { item: None, blob: Value::default(), guard: None, ticket, erases }.into());
    match cluster.call(0, Request::Write(Write::new(key(name), change, Condition::default()))) {
        Ok(Response::Written(outcome)) => outcome,
        other => panic!("it ended with {other:?}"),
    }
}

#[test]
fn a_change_applies_only_if_its_ticket_has_seen_the_key_s_value_and_may_replace_that() {
    tell(Shape::default(), |cluster| {
        let early = ticket(cluster, LOW);
        version(cluster.put(0, LOW, 100));
        let late = ticket(cluster, LOW);
        assert_eq!(mirror_delete(cluster, LOW, Ticket { seen: early.seen, ..late }), STALE);
        for replaces in [None, early.replaces] {
            let outcome = mirror_delete(cluster, LOW, Ticket { replaces, ..late });
            assert_eq!(outcome, Outcome::NotMirrored(MirrorRefusal::Conflict));
        }
        assert_eq!(mirror_delete(cluster, LOW, late), Outcome::Deleted);
    });
}

#[test]
fn a_fence_outlasts_a_merge_and_a_restart_of_every_node() {
    tell(Shape::default(), |cluster| {
        let (merge, _) = split(cluster);
        let first = version(cluster.put(0, HIGH, 100));
        let before = ticket(cluster, HIGH);
        cluster.call(0, Request::FenceMirrors(Span::only(&key(HIGH)))).unwrap();
        order(cluster, merge, |cluster| range_of(cluster, HIGH).id == range_of(cluster, LOW).id);
        cluster.nodes().for_each(|node| cluster.kill(node));
        cluster.nodes().for_each(|node| cluster.start(node));
        cluster.wait_until_healthy();
        assert_eq!(mirror_delete(cluster, HIGH, before), STALE);
        assert_eq!(mirror_erase(cluster, HIGH, before, Some(first)), STALE);
        let after = ticket(cluster, HIGH);
        assert_eq!(mirror_delete(cluster, HIGH, after), Outcome::Deleted);
    });
}

#[test]
fn the_time_by_which_a_mirror_s_lag_goes_is_the_same_at_a_node_with_a_fast_clock() {
    tell(Shape::default(), |cluster| {
        cluster.kill(0);
        cluster.machines[0].wall_skew_ms = 1800;
        cluster.start(0);
        cluster.wait_until_healthy();
        cluster.start_servers();
        cluster.sleep(oncekv_sim::secs(1));
        let [fast, right] = [0, 1].map(|node| {
            let (_, notes) = cluster.http(node, None, http::Request::get("/v1/mirror"), "");
            let digits = notes.split_once("\"now_unix_ms\":").expect(&notes).1.split(',').next();
            digits.unwrap().parse::<u64>().unwrap()
        });
        assert!(fast < right + 300, "{fast} came before {right}");
    });
}
