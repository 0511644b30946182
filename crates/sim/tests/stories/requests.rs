//! Retries, races and scans, across changes of leader.

use crate::{members, members_of, tell, time_to_write, version};
use oncekv_service::{Request, Response};
use oncekv_sim::{Cut, Load, Shape, ms, secs, us};
use oncekv_storage::disk::Job;
use oncekv_types::{
    Change, Condition, DeleteSpan, Error, Guard, Key, Limit, Moment, NameHash, Outcome, Permit, Space, Span, TableCopy,
    Write,
};

#[test]
fn a_retry_under_a_new_leader_gets_the_first_answer_and_overwrites_nothing() {
    tell(Shape::default(), |cluster| {
        let [leader, follower, other] = members(cluster, "k");
        let named = |write| Request::Write(Write { idempotency_key: Some("once".into()), ..write });
        let request = named(cluster.write("k", Some(5000)));
        let first = version(cluster.call(leader, request.clone()));
        let overwritten = version(cluster.put(other, "k", 5000));
        cluster.kill(leader);
        cluster.machines[follower].wall_skew_ms = 86_400_000;
        cluster.machines[other].wall_skew_ms = 86_400_000;
        time_to_write(cluster, follower, "other");
        cluster.sleep(secs(280));

        assert_eq!(version(cluster.call(follower, request)), first);
        assert_eq!(version(cluster.get(other, "k")), overwritten);
        let different = named(cluster.write("k", Some(5000)));
        assert_eq!(cluster.call(other, different), Ok(Response::Written(Outcome::IdempotencyMismatch)));
    });
}

#[test]
fn a_repeat_gets_its_first_answer_though_the_leader_s_is_lost() {
    tell(Shape::default(), |cluster| {
        let [leader, follower, other] = members(cluster, "k");
        let request = Request::Write(Write { idempotency_key: Some("once".into()), ..cluster.write("k", Some(5000)) });
        let first = version(cluster.call(follower, request.clone()));
        let overwritten = version(cluster.put(other, "k", 5000));
        cluster.script.censor = Some(Box::new(|_, _, message| matches!(message, oncekv_wire::Message::Return { .. })));
        let repeat = cluster.submit(follower, request);
        cluster.sleep(ms(300));
        assert_eq!(cluster.answer(repeat), None);
        cluster.script.censor = None;
        cluster.break_connection(leader, follower);

        assert_eq!(version(cluster.wait(repeat)), first);
        assert_eq!(version(cluster.get(follower, "k")), overwritten);
    });
}

#[test]
fn a_repeat_gets_its_first_answer_from_a_full_cluster() {
    tell(Shape::tiny(), |cluster| {
        let named = |name: &str, write| Request::Write(Write { idempotency_key: Some(name.into()), ..write });
        let request = named("once", cluster.write("k", Some(40_000)));
        let first = version(cluster.call(0, request.clone()));
        let overwritten = version(cluster.put(1, "k", 100));
        let refusal = (0..).find_map(|number| cluster.put(0, &Load::key(number), 20_000).err());
        assert_eq!(refusal, Some(Error::NoSpace));

        for node in cluster.nodes() {
            assert_eq!(version(cluster.call(node, request.clone())), first);
        }
        let different = named("once", cluster.write("k", Some(40_000)));
        assert_eq!(cluster.call(0, different), Ok(Response::Written(Outcome::IdempotencyMismatch)));
        let new = named("new", cluster.write("k", Some(40_000)));
        assert_eq!(cluster.call(0, new), Err(Error::NoSpace));
        assert_eq!(version(cluster.get(2, "k")), overwritten);
    });
}

#[test]
fn a_forwarded_write_that_the_network_repeats_is_applied_once() {
    tell(Shape::default(), |cluster| {
        let [leader, follower, _] = members(cluster, "k");
        cluster.conditions(follower, leader).duplicate_percent = 100;
        for _ in 0..10 {
            version(cluster.put(follower, "k", 5000));
            let last = version(cluster.put(leader, "k", 5000));
            cluster.sleep(secs(2));
            assert_eq!(version(cluster.get(leader, "k")), last);
        }
    });
}

#[test]
fn at_most_one_of_fifty_creators_wins_during_a_failover() {
    tell(Shape::default(), |cluster| {
        let [leader, ..] = members(cluster, "k");
        cluster.after(ms(1), move |cluster| cluster.isolate(leader, Cut::Hold));
        cluster.after(secs(3), |cluster| cluster.heal_network());
        let create = |number: usize| {
            let write = Write { condition: Condition::absent(), ..cluster.write("k", Some(3000)) };
            cluster.sleep(us(30) * number.pow(2) as u32 * 2);
            cluster.submit(number % 3, Request::Write(write))
        };
        let sent: Vec<_> = (0..50).map(create).collect();
        let answers = sent.into_iter().map(|id| cluster.wait(id));
        assert!(answers.filter(|answer| matches!(answer, Ok(Response::Written(Outcome::Stored { .. })))).count() <= 1);
        version(cluster.get(leader, "k"));
    });
}

#[test]
fn scans_stay_one_point_in_time_while_ranges_split_move_and_merge() {
    tell(Shape { nodes: 5, ..Shape::tiny() }, |cluster| {
        let load = Load { gap: ms(1)..ms(16), keys: 0..64, scan_percent: 100, ..Load::default() };
        let mut ranges = Vec::new();
        for delete_percent in [0, 100] {
            cluster.set_load(Some(Load { delete_percent, ..load.clone() }));
            for node in 0..3 {
                cluster.sleep(secs(1));
                cluster.pause(node, secs(2), true);
            }
            cluster.set_load(Some(Load { delete_percent, gap: ms(40)..ms(160), ..load.clone() }));
            cluster.sleep(secs(10));
            cluster.set_load(None);
            cluster.wait_until_quiet();
            ranges.push(cluster.wait_until_healthy().ranges);
        }
        assert!(ranges[0] > 3 && ranges[1] < ranges[0], "{ranges:?}");
        assert!(cluster.coverage.times("answer: first page") > 300);
    });
}

fn share(serial: u64, records: &[NameHash], leased_until: Moment) -> Request {
    let (table, records) = (NameHash::of("keys"), records.iter().copied().collect());
    let copy = TableCopy { table, serial, version: None, records, bytes: "".into(), vouchers: None };
    Request::ShareTable(Box::new(copy), leased_until)
}

#[test]
fn a_leader_whose_copy_of_the_keys_has_no_lease_proposes_no_write_with_a_permit() {
    tell(Shape::default(), |cluster| {
        let [leader, other, _] = members(cluster, "k");
        let [table, record] = ["keys", "ada"].map(NameHash::of);
        let permit = Some(Permit { table, serial: 1, record, tenant: None });
        let put = Request::Write(Write { permit, ..cluster.write("k", Some(5000)) });
        let span = Span::prefix(Key::new(Space::Internal, "none/"));
        let deleter = members_of(cluster, &span.start)[0];
        let delete = Request::DeleteSpan(DeleteSpan { span, idempotency_key: "once".into(), permit, expiry: None });
        for (leased_until, is_leased) in [(ms(1), false), (secs(3600), true)] {
            for (node, request) in [(leader, &put), (deleter, &delete)] {
                cluster.call(node, share(1, &[record], Moment(leased_until))).unwrap();
                assert_eq!(cluster.call(other, request.clone()).is_ok(), is_leased);
            }
            assert_eq!(cluster.get(other, "k") != Ok(Response::Absent), is_leased);
        }
    });
}

#[test]
fn a_write_with_a_permit_waits_for_a_lease_that_is_about_to_be_renewed() {
    tell(Shape::default(), |cluster| {
        let [leader, other, _] = members(cluster, "k");
        let [table, record] = ["keys", "ada"].map(NameHash::of);
        for (serial, records, refusal) in [(1, &[record][..], None), (2, &[], Some(Error::Revoked))] {
            cluster.call(leader, share(1, &[record], Moment(ms(1)))).unwrap();
            let put = Write {
                permit: Some(Permit { table, serial: 1, record, tenant: None }),
                ..cluster.write("k", Some(5000))
            };
            let waiting = cluster.submit(other, Request::Write(put));
            cluster.sleep(ms(800));
            cluster.call(leader, share(serial, records, Moment(secs(3600)))).unwrap();
            assert_eq!(cluster.wait(waiting).err(), refusal);
        }
    });
}

#[test]
fn a_barrier_passes_only_once_the_range_s_earlier_writes_are_decided() {
    tell(Shape::default(), |cluster| {
        let [leader, follower, third] = members(cluster, "k");
        let key = Key::user("k").unwrap();
        let barrier = Request::barrier(key.clone());
        let put = Request::Write(cluster.write("k", Some(5000)));
        [follower, third].into_iter().for_each(|node| cluster.isolate(node, Cut::Drop));
        assert_eq!(cluster.call(leader, put), Err(Error::OutcomeUnknown));
        assert!(cluster.call(leader, barrier.clone()).is_err());

        cluster.heal_network();
        let passed =
            cluster.eventually("no barrier", |it| it.call(third, barrier.clone()).map_err(|it| it.to_string()));
        assert!(matches!(passed, Response::CheckStarted { range, .. } if range.span.contains(&key)));
        let decided = cluster.get(third, "k");
        cluster.sleep(secs(10));
        assert_eq!(cluster.get(leader, "k"), decided);
    });
}

#[test]
fn a_leader_refuses_a_permit_that_it_knows_to_be_void_and_owns_up_to_those_that_it_let_in() {
    tell(Shape::default(), |cluster| {
        let [leader, stale, _] = members(cluster, "k");
        let [table, ada, bob] = ["keys", "ada", "bob"].map(NameHash::of);
        let share = |serial, records: &[_]| share(serial, records, Moment(secs(3600)));
        let write = cluster.write("k", Some(5000));
        let put = |record, serial| {
            Request::Write(Write { permit: Some(Permit { table, serial, record, tenant: None }), ..write.clone() })
        };
        assert_eq!(cluster.call(stale, put(ada, 1)), Err(Error::Unavailable));
        cluster.call(leader, share(1, &[ada])).unwrap();
        version(cluster.call(stale, put(bob, 2)));

        let ask = Request::Table { node: cluster.id(leader), table, own: Some(3) };
        let let_in = cluster.submit(leader, put(ada, 1));
        cluster.call(leader, share(3, &[bob])).unwrap();
        assert!(matches!(cluster.call(leader, ask.clone()), Ok(Response::Table(report)) if report.finishing));
        let last = version(cluster.wait(let_in));
        assert!(matches!(cluster.call(stale, ask), Ok(Response::Table(report)) if !report.finishing));

        assert_eq!(cluster.call(stale, put(ada, 1)), Err(Error::Revoked));
        assert_eq!(version(cluster.get(stale, "k")), last);
        version(cluster.call(stale, put(bob, 2)));
    });
}

#[test]
fn a_leader_that_is_full_of_large_puts_refuses_no_small_one() {
    // Text fills the line for the processors, and noise the one for the disk.
    for is_text in [true, false] {
        let mut shape = Shape::default();
        shape.settings.waiting_bytes = 1 << 20;
        tell(shape, |cluster| {
            let [leader, ..] = members(cluster, "k");
            let mut submit = |size_bytes| {
                let write = match is_text {
                    true => cluster.save_draft("k", Some(size_bytes)),
                    false => cluster.write("k", Some(size_bytes)),
                };
                cluster.submit(leader, Request::Write(write))
            };
            let crowd = [1 << 20; 24].map(&mut submit);
            let bystander = submit(8000);
            version(cluster.wait(bystander));
            assert!(crowd.map(|id| cluster.wait(id)).iter().any(|answer| matches!(answer, Err(Error::Overloaded(_)))));
        });
    }
}

#[test]
fn leaps_of_a_leader_s_clock_end_no_receipt() {
    tell(Shape { nodes: 1, founders: 1, ..Shape::default() }, |cluster| {
        let write = Request::Write(Write { idempotency_key: Some("once".into()), ..cluster.write("k", Some(100)) });
        let first = version(cluster.call(0, write.clone()));
        for _ in 0..2 {
            cluster.leap_clock(0, secs(360));
            cluster.sleep(secs(20));
        }
        assert_eq!(version(cluster.call(0, write)), first);
    });
}

#[test]
fn a_leader_whose_followers_disks_have_stalled_proposes_no_delete() {
    tell(Shape::default(), |cluster| {
        let [leader, follower, third] = members(cluster, "k");
        let written = version(cluster.put(leader, "k", 100));
        for node in [follower, third] {
            cluster.machines[node].stalled_until = cluster.now + secs(30);
        }
        assert_eq!(cluster.put(leader, "other", 100), Err(Error::OutcomeUnknown));
        assert_eq!(cluster.delete(leader, "k"), Err(Error::Overloaded(Limit::Followers)), "it was proposed");
        cluster.sleep(secs(30));
        assert_eq!(version(cluster.get(leader, "k")), written);
    });
}

/// The leader has read the guard's key, and waits for the base of a delta.
#[test]
fn a_put_whose_guard_has_ended_does_not_follow_a_flush_of_its_key() {
    let mut shape = Shape::default();
    (shape.settings.storage.cache_bytes, shape.settings.base_cache_bytes) = (0, 0);
    shape.disk_time = us(200)..us(500);
    tell(shape, |cluster| {
        let draft = cluster.save_draft("k", Some(60_000));
        let flushed = version(cluster.call(0, Request::Write(draft)));
        cluster.sleep(secs(5));
        let [leader, ..] = members(cluster, "k");
        let seal = cluster.write("seal", Some(20));
        let Change::Put { value, .. } = &seal.change else { unreachable!("it has a size") };
        let sealed = Guard { key: seal.key.clone(), fingerprint: value.fingerprint(), digest: None };
        version(cluster.call(leader, Request::Write(seal)));
        let mut put = cluster.save_draft("k", None);
        let Change::Put { guard, .. } = &mut put.change else { unreachable!("it has a size") };
        *guard = Some(Box::new(sealed));

        cluster.script.drag = Some(Box::new(|_, job| if matches!(job, Job::Read(_)) { secs(1) } else { ms(0) }));
        let put = cluster.submit(leader, Request::Write(put));
        cluster.sleep(ms(5));
        cluster.script.drag = None;
        cluster.delete(leader, "seal").unwrap();
        assert_eq!(cluster.call(leader, Request::Flush(Key::new(Space::User, "k"))), Ok(Response::Done));
        assert_eq!(cluster.answer(put), None, "it should still be on its way");

        assert_eq!(cluster.wait(put), Err(Error::Unavailable));
        assert_eq!(version(cluster.get(leader, "k")), flushed);
    });
}
