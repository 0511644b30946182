//! `recover` merges the copies of a range when none is complete: which values it keeps, and the room that it needs.

use super::{KEYS, items, load, lose_a_third_each, lose_and_merge_on_n0, recover, ruin, uncached};
use crate::{fill, members, tell, time_to_write, version};
use bytes::Bytes;
use oncekv_service::{Request, Response, Setback, Setbacks};
use oncekv_sim::{Cluster, Load, Media, Shape, ms, secs};
use oncekv_storage::disk::Job;
use oncekv_types::{Change, Condition, Error, GivenDate, Key, LogIndex, Position, Version, Write};
use oncekv_wire::{Body, GroupMessage, Message, Op, Reply};
use std::time::Duration;

/// Returns how many keys that took.
fn fill_the_disks(cluster: &mut Cluster) -> usize {
    (0..).take_while(|&number| cluster.put(0, &Load::key(number), 30_000).is_ok()).count()
}

fn small_disks() -> Shape {
    let mut shape = Shape::tiny();
    (shape.settings.range_max_bytes, shape.settings.placement.heavy_load_bytes_per_s) = (1 << 30, 1 << 40);
    shape.settings.storage.capacity_bytes = 2 << 20;
    shape
}

#[test]
fn a_merge_on_a_full_disk_takes_the_room_of_the_values_whose_rows_were_lost() {
    tell(small_disks(), |cluster| {
        let keys = fill_the_disks(cluster);
        lose_a_third_each(cluster, keys);
        recover(cluster);
        (0..keys).for_each(|number| _ = version(cluster.get(0, &Load::key(number))));
    });
}

#[test]
fn a_merge_without_room_for_what_the_others_have_is_refused_and_loses_nothing() {
    tell(small_disks(), |cluster| {
        let keys = fill_the_disks(cluster);
        lose_a_third_each(cluster, keys);
        let reserve_bytes = cluster.shape.settings.storage.log_reserve_bytes;
        let restart_with_reserve = |cluster: &mut Cluster, reserve_bytes| {
            for node in cluster.nodes() {
                cluster.kill(node);
                cluster.machines[node].settings.storage.log_reserve_bytes = reserve_bytes;
                cluster.start(node);
            }
            cluster.sleep(secs(10));
        };
        restart_with_reserve(cluster, 8 << 20);
        let rescues = cluster.preview_recovery().unwrap();
        assert_eq!(cluster.call(0, rescues[0].request()), Err(Error::NoSpace));
        restart_with_reserve(cluster, reserve_bytes);
        recover(cluster);
        (0..keys).for_each(|number| _ = version(cluster.get(0, &Load::key(number))));
    });
}

#[test]
fn a_merge_on_a_disk_that_is_too_small_is_refused_and_loses_nothing() {
    let mut shape = small_disks();
    shape.settings.repair_after = secs(600);
    tell(shape, |cluster| {
        // Node 0 misses the puts, and comes back with a disk that can't hold them.
        cluster.kill(0);
        time_to_write(cluster, 1, &Load::key(0));
        let keys = (0..).take_while(|&number| cluster.put(1, &Load::key(number), 30_000).is_ok()).count();
        cluster.machines[0].settings.storage.capacity_bytes /= 2;
        lose_a_third_each(cluster, keys);
        let merge_on_n0 = |cluster: &mut Cluster| {
            let mut rescue = cluster.preview_recovery().unwrap().into_iter().find(|rescue| rescue.merged).unwrap();
            rescue.node = "n0".into();
            cluster.call(0, rescue.request())
        };
        assert_eq!(merge_on_n0(cluster), Err(Error::NoSpace));
        cluster.kill(0);
        cluster.machines[0].settings.storage.capacity_bytes *= 4;
        cluster.start(0);
        cluster.sleep(secs(10));
        assert_eq!(merge_on_n0(cluster), Ok(Response::Done));
        (0..keys).for_each(|number| _ = version(cluster.get(0, &Load::key(number))));
    });
}

#[test]
fn a_merge_is_refused_if_a_member_has_gone_down_since_the_preview() {
    tell(Shape::default(), |cluster| {
        load(cluster);
        lose_a_third_each(cluster, KEYS);
        let rescue = cluster.preview_recovery().unwrap().into_iter().find(|rescue| rescue.merged).unwrap();
        let holder = cluster.number(oncekv_types::NodeId::of(&rescue.node));
        let others = [(holder + 1) % 3, (holder + 2) % 3];
        others.into_iter().for_each(|node| cluster.kill(node));
        cluster.sleep(secs(2));
        assert_eq!(cluster.call(holder, rescue.request()), Err(Error::Unavailable));
        others.into_iter().for_each(|node| cluster.start(node));
        cluster.sleep(secs(5));
        recover(cluster);
        (0..KEYS).for_each(|number| _ = version(cluster.get(0, &Load::key(number))));
    });
}

#[test]
fn a_slow_merge_that_is_asked_for_again_keeps_the_later_values() {
    for lagging in 0..3 {
        tell(Shape::default(), |cluster| {
            load(cluster);
            cluster.kill(lagging);
            fill(cluster, (lagging + 1) % 3, 0..KEYS, 200_000);
            lose_a_third_each(cluster, KEYS);
            let rescues = cluster.preview_recovery().unwrap();
            cluster.script.drag = Some(Box::new(|_, job| secs(if matches!(job, Job::Read(_)) { 1 } else { 0 })));
            // As a client does whose request has timed out.
            for _ in 0..20 {
                cluster.submit(0, rescues[0].request());
                cluster.sleep(ms(700));
            }
            cluster.script.drag = None;
            recover(cluster);
            // The check of the history shows that each has its latest value.
            (0..KEYS).for_each(|number| _ = version(cluster.get(0, &Load::key(number))));
        });
    }
}

#[test]
fn a_merge_applies_the_last_write_behind_a_change_of_members() {
    tell(Shape::default(), |cluster| {
        load(cluster);
        let key = Load::key(KEYS - 1);
        let [leader, follower, away] = members(cluster, &key);
        hide_commits_from(cluster, follower);
        cluster.kill(away);
        // It is suspended meanwhile, which raises the generation.
        cluster.sleep(secs(60));
        version(cluster.put(leader, &key, 9000));
        cluster.sleep(secs(40));
        let last = version(cluster.put(leader, &key, 9000));
        for (node, lost) in [(leader, 0..8), (follower, 8..16)] {
            cluster.kill(node);
            cluster.machines[node].media().lose_rows(items(lost));
        }
        cluster.script.alter = None;
        [leader, follower].into_iter().for_each(|node| cluster.start(node));
        cluster.sleep(secs(10));
        for rescue in cluster.preview_recovery_at(leader).unwrap() {
            cluster.call(leader, rescue.request()).unwrap();
        }
        assert_eq!(version(cluster.get(leader, &key)), last);
    });
}

#[test]
fn a_merge_keeps_the_later_value_though_the_clocks_went_back() {
    tell(Shape::default(), |cluster| {
        load(cluster);
        cluster.kill(2);
        cluster.machines.iter_mut().for_each(|machine| machine.wall_skew_ms = -3_600_000);
        fill(cluster, 0, 0..KEYS, 9000);
        cluster.sleep(secs(3));
        (0..3).for_each(|node| ruin(cluster, node, items(node * 16..node * 16 + 16)));
        cluster.sleep(secs(10));
        recover(cluster);
        // The check of the history shows that each has its latest value.
        (0..KEYS).for_each(|number| _ = version(cluster.get(0, &Load::key(number))));
    });
}

/// The three copies each lack other rows, and not those of `k`.
fn lose_other_rows_and_merge(cluster: &mut Cluster) -> Vec<Response> {
    lose_a_third_each(cluster, KEYS);
    let rescues = cluster.preview_recovery().unwrap();
    rescues.iter().map(|rescue| cluster.call(0, rescue.request()).unwrap()).collect()
}

/// Node 2 is down from before `change`, and the other two then find the value's blob damaged.
fn change_and_spoil(cluster: &mut Cluster, change: impl Fn(&mut Cluster, Version, &Bytes) -> Bytes) {
    load(cluster);
    let write = cluster.write("k", Some(50_000));
    let text = write.change.body().unwrap().bytes().clone();
    let first = version(cluster.call(0, Request::Write(write)));
    cluster.sleep(secs(3));
    cluster.eventually("not verified", Cluster::verify);
    cluster.kill(2);
    let blob = change(cluster, first, &text);
    cluster.sleep(secs(3));
    for node in [0, 1] {
        assert!(cluster.machines[node].media().damage_value(&mut cluster.dice, &blob) > 0);
    }
    [0, 1].into_iter().for_each(|node| assert!(cluster.get(node, "k").is_err()));
    // Their checkpoints take in the change, and the damage.
    for node in [0, 1] {
        cluster.stop(node);
        cluster.sleep(secs(5));
    }
}

#[test]
fn a_merge_joins_the_edits_of_one_copy_to_the_blob_of_another() {
    tell(uncached(), |cluster| {
        change_and_spoil(cluster, |cluster, first, text| {
            let (write, _) = cluster.edit("k", first, text, 100);
            version(cluster.call(0, Request::Write(write)));
            text.clone()
        });
        assert_eq!(lose_other_rows_and_merge(cluster), [Response::Done]);
        // The check of the history shows that it has the edit.
        version(cluster.get(0, "k"));
    });
}

#[test]
fn a_merge_names_a_key_whose_last_value_no_copy_can_read() {
    for seed in 0..4 {
        let cluster = &mut Cluster::new(seed, uncached());
        cluster.wait_until_healthy();
        change_and_spoil(cluster, |cluster, _, _| {
            let write = cluster.write("k", Some(50_000));
            let text = write.change.body().unwrap().bytes().clone();
            version(cluster.call(0, Request::Write(write)));
            text
        });
        let keys = vec![(Key::user("k").unwrap(), Setback::Older)];
        assert_eq!(lose_other_rows_and_merge(cluster), [Response::Setbacks(Setbacks { keys, more: 0 })]);
        version(cluster.get(0, "k"));
    }
}

/// A key's dates rise whatever the clocks do, unless a put gives its own.
#[test]
fn a_merge_keeps_the_later_value_though_it_was_given_an_earlier_date() {
    tell(uncached(), |cluster| {
        load(cluster);
        version(cluster.put(0, "k", 9000));
        cluster.eventually("not verified", Cluster::verify);
        cluster.kill(2);
        let mut put = cluster.write("k", Some(9000));
        let Change::Put { modified_unix_ms, .. } = &mut put.change else { unreachable!("it has a size") };
        *modified_unix_ms = Some(GivenDate::new(cluster.unix_ms() - 3_600_000));
        let later = version(cluster.call(0, Request::Write(put)));
        let answers = lose_other_rows_and_merge(cluster);
        assert_eq!((version(cluster.get(0, "k")), answers), (later, vec![Response::Done]));
    });
}

#[test]
fn a_merge_names_the_keys_that_it_had_to_order_by_the_time_of_day() {
    tell(uncached(), |cluster| {
        load(cluster);
        version(cluster.put(0, "k", 9000));
        cluster.eventually("not verified", Cluster::verify);
        cluster.kill(2);
        version(cluster.put(0, "k", 9000));
        // As rows that release 0.2.0 wrote.
        cluster.script.alter = Some(Box::new(|_, message| {
            if let Message::Return { result: Ok(Reply::Items { as_of, .. }), .. } = message {
                *as_of = None;
            }
        }));
        let keys = vec![(Key::user("k").unwrap(), Setback::Guessed)];
        assert_eq!(lose_other_rows_and_merge(cluster), [Response::Setbacks(Setbacks { keys, more: 0 })]);
    });
}

/// Whichever copy is merged first, an older value that is intact must not cost the key its edit. That may
/// be in a tail or in a delta.
#[test]
fn a_merge_keeps_its_own_edits_until_it_has_seen_every_copy() {
    let image = |cluster: &mut Cluster, node| {
        cluster.sleep(secs(40));
        cluster.image(node)
    };
    for (oldest, unedited, until_folded) in [(1, 2, false), (2, 1, false), (1, 2, true), (2, 1, true)] {
        tell(uncached(), |cluster| {
            load(cluster);
            version(cluster.put(0, "k", 9000));
            let with_another_blob = image(cluster, oldest);
            let write = cluster.write("k", Some(50_000));
            let text = write.change.body().unwrap().bytes().clone();
            let second = version(cluster.call(0, Request::Write(write)));
            let without_the_edit = image(cluster, unedited);
            let (mut edited, mut edited_text) = (second, text.clone());
            loop {
                let write;
                (write, edited_text) = cluster.edit("k", edited, &edited_text, 100);
                edited = version(cluster.call(0, Request::Write(write)));
                let Ok(Response::Found { item, .. }) = cluster.get(0, "k") else { panic!("it can't be read") };
                if !until_folded || item.tail.is_none() {
                    assert!(item.blobs().any(|blob| blob.version == second), "it has been stored whole");
                    break;
                }
            }
            cluster.sleep(secs(3));
            assert!(cluster.machines[0].media().damage_value(&mut cluster.dice, &text) > 0);
            cluster.script.censor =
                Some(Box::new(|_, _, message| matches!(message, Message::Call { op: Op::Fetch(_), .. })));
            cluster.get(0, "k").ok();
            cluster.stop(0);
            cluster.sleep(secs(5));
            cluster.swap_disk(oldest, Some(with_another_blob));
            cluster.swap_disk(unedited, Some(without_the_edit));
            // Nothing may prove them old, or the range would wait for that reason.
            [oldest, unedited].into_iter().for_each(|node| cluster.cut_power(node));
            cluster.script.alter = Some(Box::new(|_, message| {
                if let Message::Pong { judgement: Some(judgement), .. } = message {
                    (judgement.later_batch, judgement.has_later_epoch, judgement.latest) = (None, false, None);
                }
            }));
            cluster.script.censor = None;
            assert_eq!(lose_other_rows_and_merge(cluster), [Response::Done]);
            assert_eq!(version(cluster.get(0, "k")), edited);
        });
    }
}

#[test]
fn a_merge_brings_the_date_of_a_deleted_value_that_only_other_copies_have_seen() {
    tell(uncached(), |cluster| {
        load(cluster);
        cluster.sleep(secs(40));
        cluster.kill(0);
        time_to_write(cluster, 1, "other");
        // That is too little to be overruled.
        [1, 2].into_iter().for_each(|node| cluster.machines[node].wall_skew_ms = 55_000);
        cluster.sleep(secs(1));
        version(cluster.put(1, "k", 100));
        let Ok(Response::Found { item, .. }) = cluster.get(1, "k") else { panic!("it is absent") };
        let seen = item.modified_unix_ms / 1000;
        cluster.delete(1, "k").unwrap();
        [1, 2].into_iter().for_each(|node| cluster.stop(node));
        assert!(cluster.run_until(secs(20), |cluster| cluster.machines.iter().all(|machine| !machine.is_up())));
        cluster.machines.iter_mut().for_each(|machine| machine.wall_skew_ms = 0);
        lose_and_merge_on_n0(cluster, [items(0..8), items(8..16), items(16..24)]);
        version(cluster.put(0, "k", 100));
        let Ok(Response::Found { item, .. }) = cluster.get(0, "k") else { panic!("it is absent") };
        assert!(!item.is_unmodified_since(seen), "{seen} {item:?}");
    });
}

/// The leader logs one more entry, so the merge is made there, and its start replays the writes that a follower has yet to
/// apply. Each of the `nodes`, the leader first, then loses rows.
fn lose_rows_beside_a_longer_log(cluster: &mut Cluster, nodes: [usize; 3], on_leader: impl Fn(&mut Media)) {
    cluster.script.censor = Some(Box::new(move |from, _, _| from == nodes[0]));
    let later = cluster.write("later", Some(2000));
    cluster.submit(nodes[0], Request::Write(later));
    cluster.sleep(ms(50));
    nodes.into_iter().for_each(|node| cluster.kill(node));
    on_leader(&mut cluster.machines[nodes[0]].media());
    cluster.machines[nodes[1]].media().lose_rows(items(10..19));
    cluster.machines[nodes[2]].media().lose_rows(items(20..29));
    cluster.script = Default::default();
    cluster.nodes().for_each(|node| cluster.start(node));
    cluster.sleep(secs(10));
}

/// The follower takes what follows as if it all came before any of it was committed.
fn hide_commits_from(cluster: &mut Cluster, follower: usize) {
    cluster.script.alter = Some(Box::new(move |to, message| match message {
        _ if to != follower => {}
        Message::Group(GroupMessage { body: Body::Append { commit, .. }, .. }) => *commit = LogIndex(0),
        Message::Group(GroupMessage { body: Body::Heartbeat { commit, .. }, .. }) => *commit = Position::default(),
        _ => {}
    }));
}

/// The leader's replay refuses the first key's puts, for want of its row. Returns the last one's version.
fn leave_puts_only_in_a_followers_log(cluster: &mut Cluster, puts: usize, wait: Duration) -> Version {
    let key = Load::key(0);
    fill(cluster, 0, 1..30, 2000);
    let mut last = version(cluster.put(0, &key, 2000));
    cluster.sleep(secs(40));
    let nodes @ [leader, follower, third] = members(cluster, &key);
    hide_commits_from(cluster, follower);
    cluster.kill(third);
    cluster.sleep(wait);
    for _ in 0..puts {
        let put = Write { condition: Condition::version(last), ..cluster.write(&key, Some(2000)) };
        last = version(cluster.call(leader, Request::Write(put)));
    }
    lose_rows_beside_a_longer_log(cluster, nodes, |media| media.lose_rows(items(0..9)));
    last
}

fn merge_puts_from_a_followers_log(shape: Shape, puts: usize, wait: Duration) {
    tell(shape, |cluster| {
        let last = leave_puts_only_in_a_followers_log(cluster, puts, wait);
        recover(cluster);
        assert_eq!(version(cluster.get(0, &Load::key(0))), last, "the last put is lost");
    });
}

#[test]
fn a_merge_keeps_a_conditional_put_that_only_a_follower_has_yet_to_apply() {
    merge_puts_from_a_followers_log(Shape::default(), 1, Duration::ZERO);
}

/// The third member is suspended meanwhile, and the follower has yet to apply that too.
#[test]
fn a_merge_keeps_a_conditional_put_from_a_log_of_an_earlier_generation() {
    merge_puts_from_a_followers_log(Shape::default(), 1, secs(60));
}

#[test]
fn a_merge_keeps_conditional_puts_that_take_several_pages_of_another_log() {
    let mut shape = Shape::default();
    shape.settings.step_keys = 3;
    merge_puts_from_a_followers_log(shape, 10, Duration::ZERO);
}

/// The leader's replay applies the append as a guess, since the key's row might have been an old one.
#[test]
fn a_merge_keeps_the_receipt_of_a_right_guess_that_a_follower_has_yet_to_apply() {
    tell(Shape::default(), |cluster| {
        let key = Load::key(0);
        fill(cluster, 0, 0..30, 2000);
        cluster.sleep(secs(40));
        let nodes @ [leader, follower, third] = members(cluster, &key);
        hide_commits_from(cluster, follower);
        cluster.kill(third);
        let append = Request::Write(Write { idempotency_key: Some("once".into()), ..cluster.append(&key, 50) });
        let first = version(cluster.call(leader, append.clone()));
        lose_rows_beside_a_longer_log(cluster, nodes, |media| media.suspect_rows(items(0..9)));
        recover(cluster);
        assert_eq!(version(cluster.call(0, append)), first, "the append has applied twice");
    });
}

#[test]
fn a_merge_takes_no_put_from_a_lagging_log_whose_key_has_been_deleted_since() {
    tell(Shape::default(), |cluster| {
        fill(cluster, 0, 0..30, 2000);
        cluster.sleep(secs(40));
        let nodes @ [leader, _, third] = members(cluster, "gone");
        cluster.script.censor = Some(Box::new(move |_, to, message| {
            let has_entries = |body: &Body| matches!(body, Body::Append { entries, .. } if !entries.is_empty());
            to == third && matches!(message, Message::Group(it) if !has_entries(&it.body))
        }));
        version(cluster.put(leader, "gone", 2000));
        cluster.sleep(ms(50));
        cluster.kill(third);
        cluster.script.censor = None;
        cluster.delete(leader, "gone").unwrap();
        version(cluster.put(leader, "later", 2000));
        cluster.sleep(secs(3));
        for (at, node) in nodes.into_iter().enumerate() {
            cluster.kill(node);
            cluster.machines[node].media().lose_rows(items(10 * at..10 * at + 9));
        }
        cluster.nodes().for_each(|node| cluster.start(node));
        cluster.sleep(secs(10));
        recover(cluster);
        assert_eq!(cluster.get(0, "gone"), Ok(Response::Absent));
    });
}
