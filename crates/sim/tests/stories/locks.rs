//! A prefix that is locked as a copy.

use crate::{
    batches::{batch, key, rename},
    expiry::put_expiring,
    members, tell, version,
};
use oncekv_service::{Request, Response};
use oncekv_sim::{Cluster, Cut, Shape, secs};
use oncekv_types::{DeleteSpan, Error, Expire, History, PrefixRules, Rule, Scan, Span, Write, expiry_in};

fn rows(cluster: &mut Cluster) -> usize {
    let scan = Scan::of_versions(Span::prefix(key("front-")));
    let list = Request::List { scan, entries: 100, room_bytes: None };
    cluster.eventually("no listing", |cluster| {
        let node = cluster.any_node();
        match cluster.call(node, list.clone()) {
            Ok(Response::Page(page)) => Ok(page.entries.len()),
            other => Err(format!("it got {other:?}")),
        }
    })
}

#[test]
fn a_copy_refuses_every_change_but_gives_a_repeat_its_first_answer() {
    tell(Shape::default(), |cluster| {
        let first = Request::Write(Write { idempotency_key: Some("once".into()), ..cluster.write("a/1", Some(100)) });
        let stored = version(cluster.call(0, first.clone()));
        version(cluster.put(0, "b", 100));
        cluster.lock("a/", PrefixRules::default());
        let (span, idempotency_key) = (Span::prefix(key("a/")), "step".into());
        let changes = [
            Request::Write(cluster.write("a/2", Some(100))),
            Request::Write(cluster.write("a/1", None)),
            Request::DeleteSpan(DeleteSpan { span, idempotency_key, permit: None, expiry: None }),
            batch(vec![rename(cluster, "a/1", "c")]),
            batch(vec![rename(cluster, "b", "a/3")]),
        ];
        changes.into_iter().for_each(|change| assert_eq!(cluster.call(1, change), Err(Error::IsCopy)));
        assert_eq!([version(cluster.call(2, first)), version(cluster.get(2, "a/1"))], [stored; 2]);
        assert_eq!(cluster.call(0, Request::Flush(key("a/1"))), Ok(Response::Done));
        version(cluster.put(0, "a", 100));
        cluster.set_rules(&[]);
    });
}

#[test]
fn a_copy_expires_and_erases_nothing_under_any_leader_until_it_is_unlocked() {
    tell(Shape::default(), |cluster| {
        let history = Some(History { every_s: None, for_s: Some(10) });
        let expire = Some(Expire::new(10, 0));
        let rules = PrefixRules { rule: Some(Rule { history, expire }), ..PrefixRules::default() };
        cluster.set_rules(&[("front-", rules.clone())]);
        (0..2).for_each(|_| _ = version(cluster.put(0, "front-ruled", 100)));
        put_expiring(cluster, "front-own", expiry_in(10));
        cluster.lock("front-", rules.clone());
        cluster.sleep(secs(30));
        let leader = members(cluster, "front-own")[0];
        cluster.kill(leader);
        cluster.sleep(secs(30));
        cluster.start(leader);
        assert_eq!(rows(cluster), 3);
        cluster.set_rules(&[("front-", rules)]);
        cluster.sleep(secs(60));
        assert_eq!(rows(cluster), 0);
    });
}

#[test]
fn a_leader_that_is_cut_off_calls_no_prefix_a_copy() {
    tell(Shape::default(), |cluster| {
        version(cluster.put(0, "a/1", 100));
        cluster.lock("a/", PrefixRules::default());
        let (span, idempotency_key) = (Span::prefix(key("a/")), "step".into());
        let changes = [
            Request::Write(cluster.write("a/2", Some(100))),
            Request::DeleteSpan(DeleteSpan { span, idempotency_key, permit: None, expiry: None }),
            batch(vec![rename(cluster, "a/1", "a/3")]),
        ];
        for change in changes {
            let old = members(cluster, "a/1")[0];
            cluster.isolate(old, Cut::Drop);
            assert_ne!(cluster.call(old, change), Err(Error::IsCopy), "it can't know that the lock still holds");
            cluster.heal_network();
            cluster.wait_until_healthy();
        }
        cluster.set_rules(&[]);
    });
}
