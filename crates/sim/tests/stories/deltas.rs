//! Drafts that are stored compressed, or as their difference from a base.

use crate::{members, tell, version};
use oncekv_sim::{Cluster, Cut, Shape, ms, secs};
use oncekv_types::{Change, Error, Form, Item, Request, Response, Value};
use oncekv_wire::{Message, Op};

fn uncached() -> Shape {
    let mut shape = Shape::default();
    shape.settings.storage.cache_bytes = 0;
    shape
}

/// Returns the text.
#[track_caller]
fn save(cluster: &mut Cluster, node: usize, key: &str, new_bytes: Option<usize>) -> Value {
    let write = cluster.save_draft(key, new_bytes);
    let Change::Put { value, .. } = write.change.clone() else { unreachable!("a draft is put") };
    version(cluster.call(node, Request::Write(write)));
    value
}

#[track_caller]
fn read(cluster: &mut Cluster, node: usize, key: &str) -> (Item, Value) {
    match cluster.get(node, key) {
        Ok(Response::Found { item, value: Some(value) }) => (item, value),
        other => panic!("{key} gave {other:?}"),
    }
}

fn spoil_base(cluster: &mut Cluster, text: &Value, nodes: &[usize]) {
    cluster.sleep(secs(1));
    let blob = oncekv_codec::compress(text).blob;
    for &node in nodes {
        assert!(cluster.machines[node].media().damage_value(&mut cluster.dice, blob.bytes()) > 0);
    }
}

#[test]
fn saves_through_any_node_write_little_and_read_back_whole() {
    tell(uncached(), |cluster| {
        save(cluster, 0, "k", Some(100_000));
        for round in 0..60 {
            let text = save(cluster, round % 3, "k", None);
            assert_eq!(read(cluster, (round + 1) % 3, "k").1, text);
        }
        let saved_bytes = cluster.metrics(0).disk.written_bytes_total;
        assert!(saved_bytes < 1_000_000, "61 saves of 100 KB wrote {saved_bytes} bytes");
    });
}

#[test]
fn an_excepted_prefix_is_stored_as_it_comes() {
    let mut shape = Shape::default();
    shape.settings.compression.except = vec!["secret/".into()];
    tell(shape, |cluster| {
        let forms = ["secret/k", "secrets"].map(|key| {
            [Some(20_000), None].map(|new_bytes| {
                save(cluster, 0, key, new_bytes);
                read(cluster, 1, key).0.form
            })
        });
        assert!(matches!(forms, [[Form::Plain, Form::Plain], [Form::Compressed { .. }, Form::Delta { .. }]]));
    });
}

#[test]
fn a_follower_that_missed_a_base_gets_it_from_the_log_or_by_copying() {
    for retained_log_bytes in [1 << 20, 0] {
        let mut shape = uncached();
        shape.settings.retained_log_bytes = retained_log_bytes;
        tell(shape, |cluster| {
            let [a, b, c] = members(cluster, "k");
            cluster.isolate(c, Cut::Drop);
            let base = save(cluster, a, "k", Some(40_000));
            let text = [(); 3].map(|()| save(cluster, a, "k", None))[2].clone();
            cluster.sleep(secs(3));
            cluster.heal_network();
            cluster.wait_until_healthy();
            spoil_base(cluster, &base, &[a, b]);
            let (item, found) = read(cluster, a, "k");
            assert!(matches!(item.form, Form::Delta { .. }) && found == text);
        });
    }
}

#[test]
fn a_delta_is_not_acknowledged_on_the_word_of_a_follower_that_lacks_its_base() {
    tell(uncached(), |cluster| {
        let [a, b, c] = members(cluster, "k");
        let base = save(cluster, a, "k", Some(40_000));
        spoil_base(cluster, &base, &[b]);
        let fetches =
            move |from, _, message: &Message| from == b && matches!(message, Message::Call { op: Op::Fetch(_), .. });
        cluster.script.censor = Some(Box::new(fetches));
        cluster.get(b, "k").ok();
        assert_eq!(cluster.metrics(b).disk.missing_values, 1);
        cluster.isolate(c, Cut::Drop);
        let write = cluster.save_draft("k", None);
        assert_eq!(cluster.call(a, Request::Write(write)), Err(Error::OutcomeUnknown));
        cluster.script.censor = None;
        cluster.sleep(secs(20));
        save(cluster, a, "k", None);
    });
}

#[test]
fn saves_that_race_with_deletes_and_new_texts_all_succeed_at_once() {
    tell(uncached(), |cluster| {
        let sent = Vec::from_iter((0..200).map(|number| {
            let write = match number % 11 {
                0 => cluster.write("k", None),
                5 => cluster.save_draft("k", Some(20_000)),
                _ => cluster.save_draft("k", None),
            };
            let node = cluster.any_node();
            cluster.sleep(ms(5));
            cluster.submit(node, Request::Write(write))
        }));
        cluster.sleep(ms(90));
        assert!(sent.into_iter().all(|id| cluster.answer(id).is_some_and(Result::is_ok)));
    });
}
