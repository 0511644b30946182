//! Saves and edits in a batch are stored as they are by themselves.

use super::{applied, batch, far_apart, key, put, saved_bytes, tell_on_many_ranges};
use crate::{purge::holders, tell, version, versions::history};
use bytes::Bytes;
use oncekv_service::{Request, Response};
use oncekv_sim::{Cluster, Shape, ms, secs};
use oncekv_types::{Form, Item, Keep, Write};

#[track_caller]
fn read(cluster: &mut Cluster, name: &str) -> (Item, Bytes) {
    match cluster.get(1, name) {
        Ok(Response::Found { item, value: Some(value) }) => (item, value.bytes().clone()),
        other => panic!("{name} gave {other:?}"),
    }
}

fn write_beside(cluster: &mut Cluster, write: Write, other: &str) {
    let operations = vec![cluster.batched(write), put(cluster, other, 20)];
    applied(cluster.call(0, batch(operations)));
}

#[test]
fn across_ranges_a_save_is_a_delta_and_an_edit_joins_its_tail() {
    tell_on_many_ranges(|cluster| {
        let [lesser, home] = far_apart(cluster);
        for (name, other) in [(&lesser, &home), (&home, &lesser)] {
            for new_bytes in [Some(12_000), None, None] {
                let save = cluster.save_draft(name, new_bytes);
                write_beside(cluster, save, other);
            }
            let (item, old) = read(cluster, name);
            assert!(matches!(item.form, Form::Delta { .. }) && !item.may_have_moved(), "{item:?}");
            let (edit, new) = cluster.edit(name, item.version, &old, 60);
            let saved_before = saved_bytes(cluster);
            write_beside(cluster, edit, other);
            assert!(saved_bytes(cluster) - saved_before <= 3 * 20);
            cluster.nodes().for_each(|node| cluster.cut_power(node));
            cluster.nodes().for_each(|node| cluster.start(node));
            cluster.sleep(secs(10));
            let (edited, value) = read(cluster, name);
            assert!(value == new && edited.tail.is_some() && edited.attributes == item.attributes, "{edited:?}");
        }
    });
}

#[test]
fn versions_that_batches_save_share_their_base_and_outlive_a_purge() {
    tell(Shape::default(), |cluster| {
        cluster.keep_versions(&[("", Keep::default())]);
        let mut texts = Vec::new();
        for round in 0..8 {
            let save = cluster.save_draft("front-k", (round == 0).then_some(100_000));
            texts.push(save.change.body().unwrap().bytes().clone());
            write_beside(cluster, save, "front-other");
        }
        cluster.purge(None);
        assert!(history(cluster, "front-k").into_iter().map(|(_, text)| text).eq(texts));
        cluster.sleep(secs(5));
        let Ok(Response::Status(status)) = cluster.call(0, Request::Status) else { panic!("no status") };
        assert!(status.stored_bytes < 70_000, "{}", status.stored_bytes);
    });
}

/// The first save replaces the base on which the second, which sets out a moment later, has been staged.
#[test]
fn a_batch_brings_no_base_back_that_its_key_has_dropped() {
    for head_start_ms in 0..8 {
        tell(Shape { disk_time: ms(3)..ms(4), ..Shape::default() }, |cluster| {
            let first = cluster.save_draft("front-k7", Some(20_000));
            let dropped = first.change.body().unwrap().bytes().clone();
            version(cluster.call(0, Request::Write(first)));
            cluster.sleep(secs(1));
            let (save, rival) = (cluster.save_draft("front-k7", None), cluster.write("front-k7", Some(100)));
            let saved = save.change.body().unwrap().bytes().clone();
            let (rival, save) = (cluster.submit(0, Request::Write(rival)), cluster.batched(save));
            cluster.sleep(ms(head_start_ms));
            applied(cluster.call(0, batch(vec![save])));
            let rival = version(cluster.wait(rival));
            let (item, value) = read(cluster, "front-k7");
            assert!(item.version == rival || (value == saved && !item.keeps_earlier()), "{item:?}");
            cluster.delete(0, "front-k7").unwrap();
            cluster.purge(Some(key("front-")));
            assert_eq!(holders(cluster, &dropped[100..140]), [0; 0]);
        });
    }
}
