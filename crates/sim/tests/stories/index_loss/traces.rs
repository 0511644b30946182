//! `recover` keeps or names whatever a survivor has a trace of, and assumes nothing of a range whose record is lost.

use super::{items, uncached};
use crate::{fill, time_to_write, version};
use oncekv_service::{Order, Request, Response, Setback};
use oncekv_sim::{Cluster, Load, Shape, secs};
use oncekv_storage::disk::LostSpan;
use oncekv_types::{
    Change, Condition, DeleteSpan, Descriptor, EXPIRES, Error, Expire, History, Key, PrefixRules, RangeId, Rule, Space,
    Span, Write, expiry_in, first_serial_of, recovered_rules_key, unconfirmed_rules_key,
};
use oncekv_wire::{Message, Op, Reply};
use std::ops::Range;

/// `tell` would object to the keys that are lost.
fn healthy(shape: Shape) -> Cluster {
    let mut cluster = Cluster::new(0, shape);
    cluster.wait_until_healthy();
    cluster
}

fn recover(cluster: &mut Cluster) -> Vec<(Key, Setback)> {
    cluster.sleep(secs(15));
    let mut named = Vec::new();
    for rescue in cluster.preview_recovery().unwrap() {
        if let Response::Setbacks(setbacks) = cluster.call(0, rescue.request()).unwrap() {
            named.extend(setbacks.keys);
        }
    }
    time_to_write(cluster, 0, "other");
    named
}

fn removed(keys: Range<usize>) -> Vec<(Key, Setback)> {
    keys.map(|number| (Key::user(&Load::key(number)).unwrap(), Setback::Removed)).collect()
}

fn lose_rows(cluster: &mut Cluster, node: usize, span: LostSpan) {
    cluster.kill(node);
    cluster.machines[node].media().lose_rows(span);
    cluster.start(node);
}

#[test]
fn a_key_is_named_whose_value_is_still_in_the_files_of_any_survivor() {
    for nodes in [1, 3] {
        let cluster = &mut healthy(Shape { nodes, founders: nodes, ..uncached() });
        fill(cluster, 0, 0..16, 9000);
        cluster.sleep(secs(40));
        cluster.nodes().for_each(|node| cluster.kill(node));
        cluster.nodes().for_each(|node| lose_rows(cluster, node, items(4..8)));
        assert_eq!(recover(cluster), removed(4..8));
    }
}

#[test]
fn a_damaged_copy_with_the_later_log_is_merged_with_a_complete_one() {
    let cluster = &mut healthy(uncached());
    fill(cluster, 0, 0..8, 9000);
    cluster.sleep(secs(5));
    cluster.kill(1);
    time_to_write(cluster, 0, "other");
    fill(cluster, 0, 8..16, 9000);
    cluster.delete(0, &Load::key(0)).unwrap();
    cluster.sleep(secs(40));
    cluster.destroy(2);
    lose_rows(cluster, 0, items(4..12));
    cluster.start(1);
    assert_eq!(recover(cluster), removed(8..12));
    let left =
        Vec::from_iter((0..16).filter(|&number| cluster.get(0, &Load::key(number)).unwrap() != Response::Absent));
    assert_eq!(left, Vec::from_iter((1..8).chain(12..16)));
}

#[test]
fn the_keys_that_only_an_unfinished_copy_has_are_named() {
    let cluster = &mut healthy(uncached());
    cluster.script.censor = Some(Box::new(|_, to, message| match message {
        Message::Group(message) => to == 0 && message.body.is_ordered(),
        other => matches!(other, Message::Call { op: Op::ListRows { .. }, .. }),
    }));
    cluster.kill(0);
    time_to_write(cluster, 1, "other");
    cluster.delete(1, "other").unwrap();
    fill(cluster, 1, 0..4, 9000);
    cluster.sleep(secs(1));
    let emptied = if crate::members(cluster, "other")[0] == 1 { 2 } else { 1 };
    cluster.swap_disk(emptied, None);
    [0, emptied].into_iter().for_each(|node| cluster.start(node));
    cluster.sleep(secs(10));
    cluster.destroy(3 - emptied);
    cluster.cut_power(0);
    cluster.start(0);
    cluster.script.censor = None;
    let named = recover(cluster);
    assert!(removed(0..4).iter().all(|key| named.contains(key)), "{named:?}");
}

fn put_expiring(cluster: &mut Cluster, key: &str) {
    let mut write = cluster.write(key, Some(3000));
    if let Change::Put { attributes, .. } = &mut write.change {
        attributes.insert(EXPIRES.into(), expiry_in(120));
    }
    version(cluster.call(0, Request::Write(write)));
}

#[test]
fn a_range_that_begins_anew_from_stray_keys_expires_them_and_keeps_versions_after_a_restart() {
    let cluster = &mut healthy(Shape { nodes: 1, founders: 1, ..uncached() });
    let rule = Rule { history: Some(History::default()), ..Rule::default() };
    cluster.set_rules(&[("draft", PrefixRules { rule: Some(rule), ..PrefixRules::default() })]);
    put_expiring(cluster, "brief");
    let mut saves = vec![version(cluster.put(0, "draft", 3000))];
    cluster.sleep(secs(40));
    // The records of the node's replicas.
    lose_rows(cluster, 0, LostSpan { start: "nr".into(), end: "ns".into() });
    recover(cluster);
    version(cluster.get(0, "brief"));
    cluster.kill(0);
    cluster.start(0);
    cluster.sleep(secs(5));
    saves.push(version(cluster.put(0, "draft", 3000)));
    assert_eq!(Vec::from_iter(crate::versions::history(cluster, "draft").into_iter().map(|it| it.0)), saves);
    cluster.sleep(secs(120));
    assert_eq!(cluster.get(0, "brief"), Ok(Response::Absent));
}

/// The other nodes copy the range with the flags that release 0.5.0 left, and one of them then leads.
#[test]
fn a_range_that_an_earlier_release_recovered_expires_its_keys() {
    let cluster = &mut healthy(uncached());
    put_expiring(cluster, "brief");
    crate::recover_on_n0_alone(cluster);
    cluster.script.alter = Some(Box::new(|_, message| {
        if let Message::Return { result: Ok(Reply::Source { state, .. }), .. } = message {
            (state.stamps.has_had_expiries, state.stamps.rules, state.stamps.last_move) = Default::default();
        }
    }));
    [1, 2].into_iter().for_each(|node| cluster.take_over(node));
    cluster.sleep(secs(20));
    cluster.wait_until_healthy();
    version(cluster.get(0, "brief"));
    cluster.kill(0);
    cluster.sleep(secs(150));
    assert_eq!(cluster.get(1, "brief"), Ok(Response::Absent));
}

#[test]
fn a_rule_that_a_recovery_brings_back_expires_nothing_until_it_is_confirmed() {
    let cluster = &mut healthy(uncached());
    let rule = Rule { expire: Some(Expire::new(40, 0)), ..Rule::default() };
    cluster.set_rules(&[("upload", PrefixRules { rule: Some(rule), ..PrefixRules::default() })]);
    let stored = version(cluster.put(0, "upload", 3000));
    put_expiring(cluster, "brief");
    crate::recover_on_n0_alone(cluster);
    cluster.kill(0);
    cluster.start(0);
    [1, 2].into_iter().for_each(|node| cluster.take_over(node));
    cluster.sleep(secs(150));
    assert_eq!((version(cluster.get(0, "upload")), cluster.get(0, "brief")), (stored, Ok(Response::Absent)));
    cluster.eventually("not verified", Cluster::verify);

    let confirm = Write::new(unconfirmed_rules_key(), Change::Delete, Condition::default());
    cluster.call(0, Request::Write(confirm)).unwrap();
    cluster.sleep(secs(60));
    assert_eq!(cluster.get(0, "upload"), Ok(Response::Absent));
}

#[test]
fn a_range_whose_history_rule_a_recovery_has_undone_takes_no_write_until_the_rules_are_confirmed() {
    ["a", "z"].into_iter().for_each(undo_a_history_rule_beside);
}

fn undo_a_history_rule_beside(neighbour: &str) {
    let cluster = &mut healthy(uncached());
    let range_of = |cluster: &mut Cluster, key| crate::route(cluster, &Key::new(Space::User, key)).range;
    for key in ["doc", neighbour] {
        (0..8).for_each(|number| _ = version(cluster.put(0, &format!("{key}{number}"), 9000)));
    }
    cluster.eventually("no split", |cluster| {
        let Descriptor { id: range, generation, .. } = range_of(cluster, "doc");
        let is_one = range == range_of(cluster, neighbour).id;
        cluster.script.orders = Some(Vec::from_iter(is_one.then_some(Order::Split { range, generation, parts: None })));
        (!is_one).then_some(()).ok_or("they share a range".into())
    });
    cluster.sleep(secs(2));
    cluster.script.censor = Some(Box::new(
        |_, to, message| matches!(message, Message::Group(it) if to == 0 && it.range == RangeId::SYSTEM),
    ));
    cluster.kill(0);
    cluster.sleep(secs(2));
    cluster.start(0);
    let rule = Rule { history: Some(History::default()), ..Rule::default() };
    let rules = PrefixRules { rule: Some(rule), ..PrefixRules::default() };
    let serial = cluster.store_rules(1, &[("doc", rules.clone())]).serial;
    let span = Span::prefix(Key::new(Space::User, "doc"));
    cluster.call(1, Request::NoteRules { span: span.clone(), serial }).unwrap();
    time_to_write(cluster, 1, "doc");
    cluster.sleep(secs(1));
    [1, 2].into_iter().for_each(|node| cluster.destroy(node));
    cluster.script.censor = None;
    cluster.sleep(secs(15));
    for rescue in cluster.eventually("no preview", Cluster::preview_recovery) {
        cluster.call(0, rescue.request()).unwrap();
    }
    cluster.sleep(secs(5));
    assert_eq!(cluster.put(0, "doc", 100), Err(Error::Overloaded(oncekv_types::Limit::UndoneRule)));
    let delete = DeleteSpan { span, idempotency_key: "d".into(), permit: None, expiry: None };
    cluster.call(0, Request::DeleteSpan(delete)).unwrap_err();
    version(cluster.get(0, "doc"));
    cluster.store_rules(0, &[("doc", rules)]);
    cluster.note_rules(first_serial_of(1));
    cluster.script.orders = None;
    [1, 2].into_iter().for_each(|node| cluster.take_over(node));
    cluster.sleep(cluster.shape.settings.placement.merge_after + secs(120));
    assert_ne!(range_of(cluster, "doc").id, range_of(cluster, neighbour).id);
    assert_eq!(cluster.put(0, "doc", 100), Err(Error::Overloaded(oncekv_types::Limit::UndoneRule)));
    assert!(cluster.status(0).unwrap().has_undone_rules());

    cluster.call(0, Request::Write(Write::new(recovered_rules_key(), Change::Delete, Condition::default()))).unwrap();
    cluster.sleep(secs(3));
    version(cluster.put(0, "doc", 100));
    assert!(matches!(cluster.get(0, "doc"), Ok(Response::Found { item, .. }) if item.versioning.is_some()));
}

#[test]
fn two_previews_at_an_emptied_node_agree() {
    let cluster = &mut healthy(Shape { nodes: 4, ..Shape::tiny() });
    fill(cluster, 0, 0..160, 9000);
    cluster.sleep(secs(120));
    let ranges = cluster.routes(3).len();
    (0..3).for_each(|node| _ = cluster.swap_disk(node, None));
    (0..3).for_each(|node| cluster.start(node));
    cluster.sleep(secs(8));
    assert_eq!([(); 2].map(|()| cluster.preview_recovery_at(0).unwrap().len()), [ranges; 2]);
}

#[test]
fn a_range_with_no_record_takes_no_write_if_any_survivor_knows_of_an_undone_rule() {
    for witness in [0, 3] {
        let cluster = &mut healthy(Shape { nodes: 4, ..uncached() });
        cluster.script.orders = Some(Vec::new());
        version(cluster.put(0, "doc", 100));
        cluster.sleep(secs(5));
        cluster.script.censor = Some(Box::new(move |from, to, message| {
            matches!(message, Message::Group(it) if to == 0 && it.range == RangeId::SYSTEM)
                || [from, to].contains(&(3 - witness))
        }));
        cluster.kill(0);
        cluster.sleep(secs(2));
        cluster.start(0);
        let rule = Some(Rule { history: Some(History::default()), ..Rule::default() });
        let rules = [("doc", PrefixRules { rule, ..PrefixRules::default() })];
        let (copy, span) = (cluster.store_rules(1, &rules), Span::prefix(Key::new(Space::User, "doc")));
        cluster.call(1, Request::NoteRules { span, serial: copy.serial }).unwrap();
        cluster.call(witness, Request::ShareTable(copy.into(), Default::default())).unwrap();
        time_to_write(cluster, 1, "doc");
        cluster.sleep(secs(15));
        [1, 2].into_iter().for_each(|node| cluster.destroy(node));
        cluster.script.censor = None;
        lose_rows(cluster, 0, LostSpan { start: "nr".into(), end: "ns".into() });
        cluster.sleep(secs(15));
        for rescue in cluster.eventually("no preview", Cluster::preview_recovery) {
            cluster.call(0, rescue.request()).unwrap();
            cluster.sleep(secs(3));
        }
        assert_eq!(
            cluster.put(0, "doc", 100),
            Err(Error::Overloaded(oncekv_types::Limit::UndoneRule)),
            "n{witness} knew"
        );
        assert!(cluster.status(0).unwrap().has_undone_rules());

        cluster.store_rules(0, &rules);
        let confirm = Write::new(recovered_rules_key(), Change::Delete, Condition::default());
        cluster.call(0, Request::Write(confirm)).unwrap();
        cluster.sleep(secs(3));
        version(cluster.put(0, "doc", 100));
        assert!(matches!(cluster.get(0, "doc"), Ok(Response::Found { item, .. }) if item.versioning.is_some()));
    }
}

/// A table's serial also rises with its vouchers, and a node that has just started can't tell that from a change.
#[test]
fn a_recovery_that_keeps_the_rules_holds_no_range_though_a_survivor_has_them_under_a_later_serial() {
    let cluster = &mut healthy(Shape { nodes: 4, ..uncached() });
    cluster.script.orders = Some(Vec::new());
    let rule = Some(Rule { history: Some(History::default()), ..Rule::default() });
    let copy = cluster.store_rules(1, &[("doc", PrefixRules { rule, ..PrefixRules::default() })]);
    cluster
        .call(1, Request::NoteRules { span: Span::prefix(Key::new(Space::User, "doc")), serial: copy.serial })
        .unwrap();
    cluster.sleep(secs(2));
    let later = oncekv_types::TableCopy { serial: copy.serial + 1, ..copy };
    cluster.call(3, Request::ShareTable(later.into(), Default::default())).unwrap();
    [1, 2].into_iter().for_each(|node| cluster.destroy(node));
    cluster.sleep(secs(15));
    for rescue in cluster.eventually("no preview", Cluster::preview_recovery) {
        cluster.call(0, rescue.request()).unwrap();
    }
    cluster.sleep(secs(5));
    version(cluster.put(0, "doc", 100));
}
