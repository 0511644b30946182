//! Erasing dead values from the files, and deleting spans of keys.

mod shared;

use crate::{
    batches::{applied, batch},
    fill, members, route, tell, version,
};
use oncekv_placement::purge;
use oncekv_service::{Order, Request, Response};
use oncekv_sim::{Cluster, Cut, Load, Nemesis, Shape, ms, secs};
use oncekv_types::{Action, Change, DeleteSpan, Form, Item, Key, PageSize, Scan, Space, Span, Step, Value, Write};
use oncekv_wire::{Message, Op};

const MARK: &[u8] = b"\xffDEAD\x00\xfe";

/// Noise, which is stored as it is. If it is doomed, every block of it has the mark.
fn noise(cluster: &mut Cluster, key: &str, size_bytes: usize, doomed: bool) -> Request {
    let mut bytes = Vec::from_iter((0..size_bytes).map(|_| cluster.dice.within(0..=u8::MAX)));
    for chunk in bytes.chunks_mut(200).filter(|chunk| doomed && chunk.len() >= MARK.len()) {
        chunk[..MARK.len()].copy_from_slice(MARK);
    }
    let value = Value::new(bytes.into());
    let attributes = [("sum".into(), value.fingerprint().checksum.to_string())].into();
    Request::Write(Write {
        change: Change::Put { value, attributes, modified_unix_ms: None, guard: None },
        ..cluster.write(key, None)
    })
}

pub fn holders(cluster: &Cluster, bytes: &[u8]) -> Vec<usize> {
    cluster.holders(bytes)
}

fn insist(cluster: &mut Cluster, request: Request) -> Response {
    cluster.insist(request)
}

fn step(response: Response) -> Step {
    let Response::Step(step) = response else { panic!("{response:?} is no step") };
    step
}

pub fn purge(cluster: &mut Cluster) {
    purge_under(cluster, None);
}

fn purge_under(cluster: &mut Cluster, prefix: Option<Key>) -> purge::Outcome {
    let outcome = cluster.purge(prefix);
    assert_eq!(outcome.problems, []);
    outcome
}

fn reboot_all(cluster: &mut Cluster) {
    cluster.nodes().for_each(|node| cluster.cut_power(node));
    cluster.nodes().for_each(|node| cluster.start(node));
}

/// A node that stops beside a stopped member saves the end of its log.
#[test]
fn a_clean_stop_after_a_purge_brings_no_deleted_name_back_to_a_disk() {
    tell(Shape::default(), |cluster| {
        version(cluster.put(0, "secret", 100));
        cluster.delete(0, "secret").unwrap();
        purge(cluster);
        for node in cluster.nodes() {
            cluster.stop(node);
            cluster.sleep(ms(500));
        }
        cluster.sleep(secs(10));
        assert_eq!(holders(cluster, b"secret"), [0; 0]);
        cluster.nodes().for_each(|node| cluster.start(node));
    });
}

#[test]
fn no_dead_byte_is_left_wherever_it_was() {
    erases_every_dead_byte(Shape { nodes: 4, ..Shape::tiny() });
}

#[test]
fn no_dead_byte_is_left_in_a_header_that_lay_beside_its_blobs() {
    let mut shape = Shape { nodes: 4, ..Shape::tiny() };
    shape.settings.storage.annex_above_bytes = 0;
    erases_every_dead_byte(shape);
}

fn erases_every_dead_byte(shape: Shape) {
    tell(shape, |cluster| {
        // Those that are sent together share blocks.
        let sizes = [300, 1300, 1300, 1500, 2500, 2500, 5000, 30_000];
        let keys = Vec::from_iter((0..48).map(|number| (format!("p/{number:02}"), sizes[number % 8], number % 3 > 0)));
        for keys in keys.chunks(8) {
            let puts = Vec::from_iter(keys.iter().map(|(key, size, doomed)| noise(cluster, key, *size, *doomed)));
            let sent = Vec::from_iter(puts.iter().map(|put| (cluster.submit(0, put.clone()), put)));
            for (id, put) in sent {
                if cluster.wait(id).is_err() {
                    _ = insist(cluster, put.clone());
                }
            }
        }
        cluster.set_load(Some(Load::default()));
        cluster.sleep(secs(6));
        let scan = Scan::of(Span::prefix(Key::new(Space::User, "p/")));
        insist(cluster, Request::Scan { scan, page: PageSize { entries: 1, values: true, room_bytes: 1 << 20 } });

        // It misses the deletes, and perhaps its ranges move away meanwhile.
        cluster.isolate(3, Cut::Drop);
        for (number, (key, ..)) in keys.iter().enumerate().filter(|(_, (.., doomed))| *doomed) {
            let write = cluster.write(key, (number % 2 == 0).then_some(2000));
            cluster.eventually("no progress", |cluster| {
                cluster.call(0, Request::Write(write.clone())).map_err(|error| error.to_string())
            });
        }
        let away = cluster.dice.pick(&[ms(0), secs(12)]);
        cluster.sleep(away);
        assert!(holders(cluster, MARK).len() >= 3);
        cluster.heal_network();

        purge(cluster);
        assert_eq!(holders(cluster, MARK), [0; 0]);
        reboot_all(cluster);
    });
}

#[test]
fn a_deleted_name_goes_at_once_and_its_writes_still_take_effect_once_wherever_the_key_has_moved() {
    const NAME: &str = "a-name-that-tells-too-much";
    let once = |text: &str, write| Request::Write(Write { idempotency_key: Some(text.into()), ..write });
    tell(Shape { nodes: 4, ..Shape::tiny() }, |cluster| {
        let names = Vec::from_iter((0..20).map(|number| format!("{}/{NAME}", Load::key(number * 5))));
        let puts = Vec::from_iter(names.iter().map(|name| once("put", cluster.write(name, Some(10)))));
        let send_puts = |cluster: &mut Cluster| Vec::from_iter(puts.iter().map(|put| insist(cluster, put.clone())));
        let first = send_puts(cluster);
        for name in &names {
            let delete = once("delete", cluster.write(name, None));
            insist(cluster, delete);
        }
        purge(cluster);
        assert_eq!(holders(cluster, NAME.as_bytes()), [0; 0]);
        reboot_all(cluster);

        let (before, ranges) = (cluster.now, |cluster: &mut Cluster| cluster.routes(0).len());
        for size_bytes in [Some(3000), None] {
            let earlier = ranges(cluster);
            for number in 0..100 {
                let write = cluster.write(&Load::key(number), size_bytes);
                insist(cluster, Request::Write(write));
            }
            cluster.eventually("the ranges have not changed", |cluster| {
                let has_changed =
                    if size_bytes.is_some() { ranges(cluster) > earlier + 2 } else { ranges(cluster) < earlier - 2 };
                has_changed.then_some(()).ok_or(String::new())
            });
            assert_eq!(send_puts(cluster), first);
        }
        let [_, _, drained] = members(cluster, &names[0]);
        cluster.set_draining(drained, true);
        cluster.sleep(secs(60));
        assert!(!members(cluster, &names[0]).contains(&drained) && cluster.now - before < secs(300));
        cluster.set_draining(drained, false);
        assert_eq!(send_puts(cluster), first);
    });
}

#[test]
fn a_small_range_with_many_anonymous_receipts_splits_only_once_they_have_expired() {
    let mut shape = Shape::default();
    shape.settings.range_max_keys = 50;
    tell(shape, |cluster| {
        for round in 0..125 {
            let save = |number| {
                let write = cluster.write(&format!("gone/{number}"), Some(16));
                cluster.submit(0, Request::Write(Write { idempotency_key: Some(round.to_string()), ..write }))
            };
            Vec::from_iter((0..40).map(save)).into_iter().for_each(|id| _ = cluster.wait(id));
        }
        (0..40).for_each(|number| _ = cluster.delete(0, &format!("gone/{number}")).unwrap());
        purge(cluster);
        let ranges = cluster.routes(0).len();
        (0..200).for_each(|number| _ = version(cluster.put(0, &Load::key(number), 100)));
        cluster.sleep(secs(60));
        assert_eq!(cluster.routes(0).len(), ranges, "each new range has a copy of all those receipts");
        cluster.sleep(secs(700));
        assert!(cluster.routes(0).len() > ranges + 2);
    });
}

/// The node doesn't learn of the deletes until it has been purging for a while.
fn purge_one_that_is_misled(drained: bool) {
    tell(Shape { nodes: 4, ..Shape::default() }, |cluster| {
        let [a, _, c] = members(cluster, "k");
        for (key, size_bytes) in [("k", 300), ("l", 30_000)] {
            let put = noise(cluster, key, size_bytes, true);
            version(cluster.call(a, put));
        }
        cluster.sleep(secs(1));
        cluster.script.censor = Some(Box::new(move |from, to, message| match message {
            Message::Call { op: Op::ConfirmValues { .. }, .. } => from == c,
            Message::Group(message) => !drained && to == c && message.body.is_ordered(),
            _ => false,
        }));
        if drained {
            cluster.set_draining(c, true);
            cluster.eventually("not drained", |cluster| {
                let replicas = cluster.call(a, Request::Replicas { node: cluster.id(c) });
                (replicas == Ok(Response::Replicas(Vec::new()))).then_some(()).ok_or(format!("{replicas:?}"))
            });
        }
        ["k", "l"].into_iter().for_each(|key| _ = cluster.delete(a, key).unwrap());
        cluster.after(secs(10), |cluster| cluster.script.censor = None);
        purge(cluster);
        assert_eq!(holders(cluster, MARK), [0; 0]);
    });
}

#[test]
fn a_purge_waits_for_a_replica_that_is_behind() {
    purge_one_that_is_misled(false);
}

#[test]
fn a_purge_waits_for_the_keys_of_a_replica_that_has_moved_away() {
    purge_one_that_is_misled(true);
}

#[test]
fn a_delta_loses_its_base_and_keeps_its_version_and_time() {
    let found = |cluster: &mut Cluster, node| match cluster.get(node, "k") {
        Ok(Response::Found { item, value: Some(value) }) => (item, value),
        other => panic!("it gave {other:?}"),
    };
    tell(Shape::default(), |cluster| {
        let [a, b, c] = members(cluster, "k");
        let saves = [Some(40_000), None, None].map(|new_bytes| cluster.save_draft("k", new_bytes));
        version(cluster.call(a, Request::Write(saves[0].clone())));
        let base = oncekv_codec::compress(&found(cluster, a).1).blob;
        version(cluster.call(a, Request::Write(saves[1].clone())));
        let (before, text) = found(cluster, a);
        assert!(matches!(before.form, Form::Delta { .. }));

        // It gets the rewrite late, and must not serve the delta from its cache.
        found(cluster, c);
        cluster.isolate(c, Cut::Drop);
        assert_eq!(
            step(cluster.call(b, Request::DropBases(Span::all().from(&Key::new(Space::User, "k")))).unwrap()).keys,
            1
        );
        cluster.heal_network();
        let first_block = &base.bytes()[..4096];
        assert_eq!(holders(cluster, first_block).len(), 3);
        purge(cluster);
        assert_eq!(holders(cluster, first_block), [0; 0]);
        for node in [a, b, c] {
            let (after, value) = found(cluster, node);
            assert_eq!((Item { form: before.form, ..after }, value), (before.clone(), text.clone()));
        }

        version(cluster.call(b, Request::Write(saves[2].clone())));
        assert!(matches!(found(cluster, c).0.form, Form::Delta { .. }), "the rewritten value is a base like any other");
        reboot_all(cluster);
    });
}

#[test]
fn purges_harm_nothing_whatever_goes_wrong() {
    fn keep_purging(cluster: &mut Cluster, rounds: u64) {
        let start = Key::new(Space::User, &Load::key(cluster.dice.within(0..48)));
        let purges = Vec::from_iter(cluster.nodes().map(|node| Request::Purge {
            node: cluster.id(node),
            purge: rounds,
            prefix: None,
        }));
        for request in purges.into_iter().chain([Request::DropBases(Span::all().from(&start))]) {
            let via = cluster.any_node();
            cluster.submit(via, request);
        }
        if rounds > 0 {
            cluster.after(ms(250), move |cluster| keep_purging(cluster, rounds - 1));
        }
    }
    tell(Shape { nodes: 4, text_percent: 40, ..Shape::tiny() }, |cluster| {
        keep_purging(cluster, 80);
        Nemesis::default().rampage(cluster);
    });
}

#[test]
fn a_repeated_delete_of_a_span_spares_later_puts_however_the_ranges_have_changed() {
    // The history can't tell which keys a span had, so these are kept out of it.
    let key = |name: &str| Key::new(Space::Internal, name);
    let fill = |cluster: &mut Cluster, prefix: &str, count, size_bytes| {
        for number in 0..count {
            let write = Write { key: key(&format!("{prefix}{number:03}")), ..cluster.write("", Some(size_bytes)) };
            insist(cluster, Request::Write(write));
        }
    };
    let delete = |cluster: &mut Cluster, prefix: &str, text: &str| {
        let (mut span, mut counts) = (Span::prefix(key(prefix)), Vec::new());
        while !span.is_empty() {
            let delete = DeleteSpan { span: span.clone(), idempotency_key: text.into(), permit: None, expiry: None };
            let Step { keys, next } = step(insist(cluster, Request::DeleteSpan(delete)));
            counts.push(keys);
            span.start = next;
        }
        counts
    };
    tell(Shape::tiny(), |cluster| {
        fill(cluster, "a/", 240, 800);
        ["a.", "a0"].into_iter().for_each(|neighbour| fill(cluster, neighbour, 1, 10));
        let (victim, at) = (cluster.any_node(), cluster.dice.spread(ms(1)..ms(40)));
        cluster.after(at, move |cluster| {
            cluster.cut_power(victim);
            cluster.start(victim);
        });
        let first = delete(cluster, "a/", "once");
        assert!(first.iter().sum::<u64>() == 240 && first.len() > 5, "{first:?}");
        purge(cluster);

        cluster.sleep(secs(10));
        fill(cluster, "a/", 70, 4000);
        assert_eq!(delete(cluster, "a/", "once"), first);
        assert_eq!(delete(cluster, "a/", "again").iter().sum::<u64>(), 70);
        assert_eq!(delete(cluster, "a", "once").iter().sum::<u64>(), 2);
    });
}

#[test]
fn a_follower_that_misses_the_delete_of_a_span_does_not_keep_its_keys() {
    let mut shape = Shape::default();
    (shape.settings.retained_log_bytes, shape.settings.repair_after) = (8 << 10, secs(600));
    tell(shape, |cluster| {
        let ([a, _, c], key) = (members(cluster, "k"), Key::new(Space::Internal, "a/1"));
        let write = Write { key: key.clone(), ..cluster.write("", Some(2000)) };
        version(cluster.call(a, Request::Write(write)));
        fill(cluster, a, 0..100, 100);
        cluster.sleep(secs(11));
        cluster.kill(c);
        cluster.sleep(secs(2));
        let delete = DeleteSpan { span: Span::prefix(key), idempotency_key: "once".into(), permit: None, expiry: None };
        assert_eq!(step(cluster.call(a, Request::DeleteSpan(delete)).unwrap()).keys, 1);
        (0..20).for_each(|_| fill(cluster, a, 0..10, 100));
        cluster.sleep(secs(1));
        cluster.start(c);
        cluster.wait_until_healthy();
        cluster.verify().unwrap();
    });
}

#[test]
fn the_bounds_that_ranges_had_at_a_recovery_go_once_they_have_merged() {
    tell(Shape::tiny(), |cluster| {
        let keys = Vec::from_iter((0..24).map(|number| format!("secret-folder/{number:02}")));
        keys.iter().for_each(|key| _ = version(cluster.put(0, key, 9000)));
        cluster.sleep(secs(5));
        assert!(cluster.wait_until_healthy().ranges > 2);
        [1, 2].into_iter().for_each(|node| cluster.take_over(node));
        cluster.sleep(secs(5));
        cluster.recover_and_accept();
        cluster.wait_until_healthy();
        keys.iter().for_each(|key| _ = cluster.delete(0, key).unwrap());
        cluster.eventually("not merged", |cluster| {
            (cluster.wait_until_healthy().ranges == 2).then_some(()).ok_or("there are more ranges".into())
        });
        cluster.sleep(secs(5));
        purge(cluster);
        assert_eq!(holders(cluster, b"secret-folder"), [0; 0]);
    });
}

#[test]
fn a_split_after_a_purge_is_not_at_a_key_that_was_busy_before() {
    tell(Shape::default(), |cluster| {
        let keys = Vec::from_iter((0..24).map(|number| format!("secret-folder/{number:02}")));
        keys.iter().for_each(|key| _ = version(cluster.put(0, key, 100)));
        keys.iter().for_each(|key| _ = cluster.delete(0, key).unwrap());
        purge(cluster);
        let range = route(cluster, &Key::new(Space::User, "a")).range;
        cluster.script.orders = Some(vec![Order::Split { range: range.id, generation: range.generation, parts: None }]);
        for number in 0..20 {
            version(cluster.put(0, &format!("{}{number}", ["a", "z"][number % 2]), 100));
            cluster.sleep(ms(500));
        }
        cluster.script.orders = None;
        assert_ne!(route(cluster, &Key::new(Space::User, "z9")).range.id, range.id);
        assert_eq!(holders(cluster, b"secret-folder"), [0; 0]);
    });
}

#[test]
fn the_scrub_keeps_no_deleted_name() {
    let mut shape = Shape::default();
    shape.settings.storage.scrub_bytes_per_s = 1000;
    tell(shape, |cluster| {
        let keys = Vec::from_iter((0..8).map(|number| format!("secret-folder/{number}")));
        keys.iter().for_each(|key| _ = version(cluster.put(0, key, 200_000)));
        // Each scrub begins again, and gets no further than the first of them.
        reboot_all(cluster);
        cluster.wait_until_healthy();
        cluster.sleep(secs(10));
        keys.iter().for_each(|key| _ = cluster.delete(0, key).unwrap());
        purge(cluster);
        assert_eq!(holders(cluster, b"secret-folder"), [0; 0]);
    });
}

#[test]
fn a_rewrite_compresses_no_key_that_is_excepted() {
    tell(Shape::default(), |cluster| {
        for new_bytes in [Some(40_000), None] {
            let save = cluster.save_draft("k", new_bytes);
            version(cluster.call(0, Request::Write(save)));
        }
        cluster.machines.iter_mut().for_each(|machine| machine.settings.compression.except = vec!["k".into()]);
        reboot_all(cluster);
        cluster.wait_until_healthy();
        purge(cluster);
        let Ok(Response::Found { item, .. }) = cluster.get(0, "k") else { panic!("it is absent") };
        assert!(matches!(item.form, Form::Rewritten { compressed: false, .. }), "{item:?}");
    });
}

#[test]
fn the_purge_of_a_prefix_erases_its_values_and_names_and_spares_the_scans_and_tombstones_of_others() {
    tell(Shape::default(), |cluster| {
        let name = |number: usize| format!("{}/{number:02}", ["erased-account", "other-account"][number % 2]);
        ["scanned/a", "scanned/b"].into_iter().for_each(|key| _ = version(cluster.put(0, key, 8192)));
        // The second round dies in segments that the first purge has left clean.
        for round in [0..30, 30..60] {
            let puts = Vec::from_iter(round.clone().map(|number| {
                let put = noise(cluster, &name(number), [300, 1300, 9000][number % 3], number % 2 == 0);
                cluster.submit(0, put)
            }));
            assert!(cluster.run_until(secs(10), |cluster| puts.iter().all(|&put| cluster.answer(put).is_some())));
            cluster.delete(0, &name(round.start + 1)).unwrap();
            let scan = Scan::of(Span::prefix(Key::new(Space::User, "scanned")));
            let page = PageSize { entries: 1, values: true, room_bytes: u32::MAX };
            let Response::Page(first) = insist(cluster, Request::Scan { scan, page }) else {
                panic!("it gave no page")
            };
            // This one keeps values that share their blocks with the erased ones.
            let scan = Scan::of(Span::prefix(Key::new(Space::User, "other")));
            insist(cluster, Request::Scan { scan, page });
            round.step_by(2).for_each(|number| _ = cluster.delete(0, &name(number)).unwrap());
            assert_eq!(holders(cluster, MARK).len(), 3);
            purge_under(cluster, Some(Key::new(Space::User, "erased-account/")));
            assert_eq!((holders(cluster, MARK), holders(cluster, b"erased-account")), (vec![], vec![]));
            assert_eq!(holders(cluster, name(1).as_bytes()).len(), 3);
            cluster.call(0, Request::NextPage { cursor: first.cursor.unwrap(), page }).unwrap();
        }
    });
}

#[test]
fn the_purge_of_a_prefix_erases_a_small_value_from_under_the_name_that_it_was_moved_from() {
    tell(Shape::default(), |cluster| {
        let put = noise(cluster, "inbox/1", 300, true);
        version(cluster.call(0, put));
        // That takes its row from the journal into the index.
        purge(cluster);
        let Ok(Response::Found { item, value: Some(value) }) = cluster.get(0, "inbox/1") else { panic!("it is gone") };
        let [from, to] = ["inbox/1", "account/note"].map(|name| Key::new(Space::User, name));
        let moved = cluster.transfer(Action::Move, &from, (item.version, value.bytes()), &to);
        applied(cluster.call(0, batch(vec![moved])));
        cluster.delete(0, "account/note").unwrap();
        purge_under(cluster, Some(Key::new(Space::User, "account/")));
        assert_eq!(holders(cluster, MARK), [0; 0]);
    });
}
