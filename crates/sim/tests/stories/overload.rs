//! More writes than the disks take, callers that give up, and neighbours that want it all.

use crate::{members, tell, version};
use oncekv_node::RequestId;
use oncekv_service::{Answer, Request, Response};
use oncekv_sim::{Cluster, Cut, Load, Shape, Urgency, ms, secs, us};
use oncekv_types::Error;
use std::time::Duration;

const VALUE_BYTES: usize = 40_000;
/// Puts a second. Each takes ten blocks, and a little for its batch's header.
const CAPACITY: u32 = 100;
const DISK_BYTES_PER_S: u64 = CAPACITY as u64 * 41_500;

/// Callers that send puts.
#[derive(Default)]
struct Crowd {
    prefix: &'static str,
    /// Folders before the prefix. The first gets an eighth of the puts, and all share the rest.
    tenants: Option<usize>,
    /// Unless they take all nodes in turn.
    node: Option<usize>,
    /// So many a second, whatever the answers.
    rate: u32,
    /// Or so many callers, each of which sends its next once it has an answer.
    callers: usize,
    /// One put in so many has 1 MiB.
    large_one_in: Option<usize>,
    /// Unless they are the usual.
    value_bytes: Option<usize>,
    urgency: Urgency,
    /// How often a caller tries again after a refusal or after leaving.
    retries: u32,
    due: Duration,
    sent: usize,
    open: Vec<(RequestId, Duration, u32)>,
    ended: Vec<Attempt>,
}

struct Attempt {
    sent: Duration,
    took: Duration,
    answer: Answer,
    had_left: bool,
}

impl Attempt {
    fn succeeded(&self) -> bool {
        self.answer.is_ok() && !self.had_left
    }
}

impl Crowd {
    fn send(&mut self, cluster: &mut Cluster, retries: u32) {
        self.sent += 1;
        let large_bytes = self.large_one_in.filter(|&one_in| self.sent.is_multiple_of(one_in)).map(|_| 1 << 20);
        let size_bytes = large_bytes.or(self.value_bytes).unwrap_or(VALUE_BYTES);
        let tenant = self.tenants.map(|tenants| if self.sent.is_multiple_of(8) { 0 } else { self.sent % tenants });
        let folder = tenant.map_or(String::new(), |tenant| format!("{}{tenant}/", self.prefix.trim_end_matches('/')));
        let write = cluster.write(&format!("{folder}{}{}", self.prefix, Load::key(self.sent % 500)), Some(size_bytes));
        let node = self.node.unwrap_or(self.sent % cluster.machines.len());
        let id = cluster.submit_with(node, Request::Write(write), self.urgency);
        self.open.push((id, cluster.now, retries));
    }

    fn step(&mut self, cluster: &mut Cluster) {
        self.due = self.due.max(cluster.now - ms(2));
        while self.rate > 0 && self.due <= cluster.now {
            self.due += secs(1) / self.rate;
            self.send(cluster, self.retries);
        }
        for (id, sent, retries) in Vec::from_iter(self.open.extract_if(.., |it| cluster.answer(it.0).is_some())) {
            let (answer, took) = (cluster.wait(id), cluster.now - sent);
            let patience = self.urgency.leaves_after.or(self.urgency.timeout);
            let attempt = Attempt { sent, took, answer, had_left: patience.is_some_and(|time| took > time) };
            if !attempt.succeeded() && retries > 0 {
                self.send(cluster, retries - 1);
            }
            self.ended.push(attempt);
        }
        while self.open.len() < self.callers {
            self.send(cluster, 0);
        }
    }

    fn sent_since(&self, start: Duration) -> impl Iterator<Item = &Attempt> {
        self.ended.iter().filter(move |attempt| attempt.sent >= start)
    }

    /// A second, of those that have ended since `start`.
    fn successes(&self, cluster: &Cluster, start: Duration) -> f64 {
        let successes = self.ended.iter().filter(|it| it.succeeded() && it.sent + it.took >= start);
        successes.count() as f64 / (cluster.now - start).as_secs_f64()
    }

    #[track_caller]
    fn assert_served_since(&self, start: Duration, within: Duration) {
        assert!(self.sent_since(start).count() > 0 && self.open.len() < 10, "{} still wait", self.open.len());
        for Attempt { sent, took, answer, .. } in self.sent_since(start) {
            assert!(answer.is_ok() && *took < within, "a put of {sent:?} got {answer:?} after {took:?}");
        }
    }
}

fn run(cluster: &mut Cluster, time: Duration, crowds: &mut [&mut Crowd]) {
    let end = cluster.now + time;
    while cluster.now < end {
        crowds.iter_mut().for_each(|crowd| crowd.step(cluster));
        cluster.sleep(ms(1));
    }
}

/// The disks are capped while it is told.
fn tell_on_slow_disks(story: impl Fn(&mut Cluster)) {
    let mut shape = Shape::default();
    shape.settings.storage.capacity_bytes = 2 << 30;
    tell(shape, |cluster| {
        cluster.machines.iter_mut().for_each(|machine| machine.cap_disk(Some(DISK_BYTES_PER_S)));
        story(cluster);
        cluster.machines.iter_mut().for_each(|machine| machine.cap_disk(None));
    });
}

fn surge(times: u32, urgency: Urgency, retries: u32) {
    tell_on_slow_disks(|cluster| {
        let crowd = &mut Crowd { rate: times * CAPACITY, urgency, retries, ..Crowd::default() };
        run(cluster, secs(5), &mut [crowd]);
        let settled = cluster.now;
        run(cluster, secs(5), &mut [crowd]);
        let successes = crowd.successes(cluster, settled);
        assert!(successes >= 0.9 * f64::from(CAPACITY), "{successes} puts a second succeeded");
        let failed = Vec::from_iter(crowd.sent_since(settled).filter(|it| !it.succeeded()));
        let is_prompt = |it: &&&Attempt| matches!(it.answer, Err(Error::Overloaded(_))) && it.took < ms(100);
        let prompt = failed.iter().filter(is_prompt).count();
        assert!(prompt * 100 >= failed.len() * 99, "only {prompt} of {} failures were prompt refusals", failed.len());

        crowd.rate = CAPACITY * 6 / 10;
        run(cluster, secs(5), &mut [crowd]);
        let recovered = cluster.now;
        run(cluster, secs(2), &mut [crowd]);
        crowd.assert_served_since(recovered, ms(200));
    });
}

#[test]
fn in_a_surge_the_disks_stay_busy_and_the_rest_is_refused_at_once() {
    [2, 5].into_iter().for_each(|times| surge(times, Urgency::default(), 0));
}

/// Its own disk holds nothing back, and entries keep committing, ever later.
#[test]
fn a_leader_whose_followers_are_far_too_slow_refuses_puts_at_once_and_leaves_none_in_doubt() {
    tell_on_slow_disks(|cluster| {
        cluster.script.orders = Some(Vec::new());
        let [leader, one, other] = members(cluster, "k");
        cluster.machines[leader].cap_disk(None);
        [one, other].into_iter().for_each(|node| cluster.machines[node].cap_disk(Some(DISK_BYTES_PER_S / 6)));
        let (crowd, began) = (&mut Crowd { rate: CAPACITY, node: Some(leader), ..Crowd::default() }, cluster.now);
        run(cluster, secs(30), &mut [crowd]);
        let failed = Vec::from_iter(crowd.ended.iter().filter(|it| !it.succeeded()));
        let in_doubt = failed.iter().filter(|it| !matches!(it.answer, Err(Error::Overloaded(_)))).count();
        assert_eq!(in_doubt, 0, "so many got no refusal");
        let prompt = failed.iter().filter(|it| it.took < ms(100)).count();
        assert!(prompt * 10 >= failed.len() * 8, "only {prompt} of {} refusals were prompt", failed.len());
        let successes = crowd.successes(cluster, began);
        assert!(successes >= 0.9 * f64::from(CAPACITY) / 6.0, "{successes} puts a second succeeded");
        cluster.script.orders = None;
    });
}

#[test]
fn a_surge_ends_though_callers_give_up_without_warning_and_try_again() {
    for patience in [secs(2), ms(800)] {
        surge(2, Urgency { leaves_after: Some(patience), ..Urgency::default() }, 2);
    }
}

/// One tenant's callers saturate the disks, before the `upset` and after it. None of their puts may then fail or be slow.
fn assert_fixed_crowd_recovers(large_one_in: Option<usize>, within: Duration, upset: fn(&mut Cluster, &mut Crowd)) {
    tell_on_slow_disks(|cluster| {
        cluster.machines.iter_mut().for_each(|machine| machine.cap_disk(Some(2 * DISK_BYTES_PER_S)));
        let [leader, ..] = members(cluster, "k");
        let crowd = &mut Crowd { prefix: "user/", node: Some(leader), callers: 56, large_one_in, ..Crowd::default() };
        run(cluster, secs(2), &mut [crowd]);
        upset(cluster, crowd);
        (crowd.urgency, crowd.large_one_in) = (Urgency::default(), large_one_in);
        run(cluster, within, &mut [crowd]);
        let recovered = cluster.now;
        run(cluster, secs(4), &mut [crowd]);
        crowd.callers = 0;
        run(cluster, secs(1), &mut [crowd]);
        crowd.assert_served_since(recovered, secs(1));
    });
}

#[test]
fn callers_that_leave_a_paused_node_get_no_later_put_of_a_fixed_crowd_refused() {
    assert_fixed_crowd_recovers(None, secs(1), |cluster, crowd| {
        crowd.urgency.leaves_after = Some(ms(500));
        run(cluster, secs(1), &mut [crowd]);
        cluster.pause(crowd.node.unwrap(), ms(400), false);
        run(cluster, ms(400), &mut [crowd]);
    });
}

#[test]
fn a_fixed_crowd_is_no_longer_refused_once_its_callers_have_become_patient() {
    assert_fixed_crowd_recovers(None, secs(15), |cluster, crowd| {
        crowd.urgency.leaves_after = Some(ms(200));
        run(cluster, secs(2), &mut [crowd]);
    });
}

#[test]
fn a_fixed_crowd_does_not_stay_gathered_behind_its_large_puts() {
    assert_fixed_crowd_recovers(Some(75), secs(8), |cluster, crowd| {
        crowd.large_one_in = Some(10);
        run(cluster, secs(4), &mut [crowd]);
    });
}

#[test]
fn a_fixed_crowd_that_saves_for_many_tenants_does_not_gather_behind_the_busiest() {
    tell_on_slow_disks(|cluster| {
        let crowd = &mut Crowd { tenants: Some(61), callers: 20, ..Crowd::default() };
        run(cluster, secs(20), &mut [crowd]);
        let settled = cluster.now;
        run(cluster, secs(10), &mut [crowd]);
        let successes = crowd.successes(cluster, settled);
        crowd.callers = 0;
        run(cluster, secs(1), &mut [crowd]);
        crowd.assert_served_since(settled, ms(500));
        assert!(successes >= 0.97 * f64::from(CAPACITY), "{successes} puts a second succeeded");
    });
}

/// Many light tenants take half of the disks. Of their puts, 99% must succeed `within` that time.
fn assert_light_tenants_keep_their_speed(imports: Option<usize>, within: Duration) {
    tell_on_slow_disks(|cluster| {
        let imports = &mut Crowd { prefix: "import/", tenants: imports, rate: 3 * CAPACITY, ..Crowd::default() };
        let others = &mut Crowd { prefix: "user/", tenants: Some(61), rate: CAPACITY / 2, ..Crowd::default() };
        run(cluster, secs(8), &mut [imports, others]);
        let found = cluster.now;
        run(cluster, secs(15), &mut [imports, others]);
        let harmed = others.sent_since(found).filter(|it| !it.succeeded() || it.took >= within).count();
        println!("{harmed} of the others' puts were harmed");
        assert!(harmed * 100 < others.sent_since(found).count(), "{harmed} of the others' puts failed or were slow");
    });
}

#[test]
fn many_light_tenants_keep_their_speed_beside_an_import() {
    assert_light_tenants_keep_their_speed(None, ms(100));
}

#[test]
fn many_light_tenants_keep_their_speed_beside_several_imports() {
    assert_light_tenants_keep_their_speed(Some(5), ms(100));
}

#[test]
fn in_a_surge_callers_that_name_a_short_timeout_are_served_within_it() {
    surge(5, Urgency { timeout: Some(ms(500)), ..Urgency::default() }, 0);
}

#[test]
fn the_backlog_of_a_cut_is_soon_gone() {
    tell_on_slow_disks(|cluster| {
        let urgency = Urgency { leaves_after: Some(secs(2)), ..Urgency::default() };
        let crowd = &mut Crowd { rate: CAPACITY * 6 / 10, urgency, retries: 2, ..Crowd::default() };
        cluster.nodes().for_each(|node| cluster.isolate(node, Cut::Hold));
        run(cluster, secs(4), &mut [crowd]);
        cluster.heal_network();
        run(cluster, secs(5), &mut [crowd]);
        let recovered = cluster.now;
        run(cluster, secs(2), &mut [crowd]);
        crowd.assert_served_since(recovered, ms(200));
    });
}

#[test]
fn a_stall_of_a_second_is_no_overload_and_has_no_put_refused() {
    tell_on_slow_disks(|cluster| {
        let (crowd, began) = (&mut Crowd { rate: CAPACITY * 6 / 10, ..Crowd::default() }, cluster.now);
        run(cluster, secs(1), &mut [crowd]);
        cluster.machines.iter_mut().for_each(|machine| machine.stalled_until = cluster.now + ms(1200));
        run(cluster, secs(6), &mut [crowd]);
        crowd.assert_served_since(began, secs(2));
    });
}

#[test]
fn disks_that_stall_in_turn_add_little_to_any_put() {
    let mut shape = Shape::default();
    (shape.settings.range_max_keys, shape.settings.placement.heavy_load_bytes_per_s) = (50, 1 << 20);
    tell(shape, |cluster| {
        let crowd = &mut Crowd { rate: 300, value_bytes: Some(2000), ..Crowd::default() };
        run(cluster, secs(8), &mut [crowd]);
        let began = cluster.now;
        for node in (0..3).cycle().take(9) {
            cluster.machines[node].stalled_until = cluster.now + secs(1);
            let rest = cluster.dice.spread(secs(4)..secs(6));
            run(cluster, rest, &mut [crowd]);
        }
        crowd.assert_served_since(began, ms(200));
    });
}

/// The story goes on 30 s after the stall, with the node that had it.
fn stall_beside_a_fixed_crowd(story: impl Fn(&mut Cluster, usize)) {
    let mut shape = Shape::default();
    (shape.settings.range_max_keys, shape.settings.placement.heavy_load_bytes_per_s) = (50, 1 << 20);
    tell(shape, |cluster| {
        cluster.machines.iter_mut().for_each(|machine| machine.cap_disk(Some(DISK_BYTES_PER_S)));
        let crowd = &mut Crowd { prefix: "user/", callers: 40, ..Crowd::default() };
        run(cluster, secs(12), &mut [crowd]);
        let node = cluster.nodes().max_by_key(|&node| cluster.metrics(node).leaders).unwrap();
        cluster.machines[node].stalled_until = cluster.now + secs(3);
        run(cluster, secs(30), &mut [crowd]);
        story(cluster, node);
    });
}

#[test]
fn a_node_whose_disk_has_stalled_catches_up_though_a_fixed_crowd_saturates_the_disks() {
    stall_beside_a_fixed_crowd(|cluster, node| {
        let saved_bytes = |node| cluster.metrics(node).client_bytes_total.unwrap();
        let lacked_puts = (cluster.nodes().map(saved_bytes).max().unwrap() - saved_bytes(node)) / VALUE_BYTES as u64;
        println!("it lacks {lacked_puts} puts");
        assert!(lacked_puts < u64::from(CAPACITY), "it is over a second behind");
    });
}

#[test]
fn a_node_whose_disk_has_stalled_leads_again_though_a_fixed_crowd_saturates_the_disks() {
    stall_beside_a_fixed_crowd(|cluster, node| {
        let leaders = cluster.metrics(node).leaders;
        assert!(leaders > 1, "it leads only {leaders} ranges");
    });
}

fn assert_no_wait_after_an_outage(cluster: &mut Cluster, crowd: &mut Crowd, away: Duration, back: Duration) {
    cluster.isolate(2, Cut::Drop);
    run(cluster, away, &mut [crowd]);
    let began = cluster.now;
    cluster.heal_network();
    run(cluster, back, &mut [crowd]);
    let late = crowd.sent_since(began).filter(|attempt| attempt.took > ms(80)).count();
    assert!(late <= crowd.sent_since(began).count() / 100, "{late} were late");
}

#[test]
fn writes_do_not_wait_for_a_node_that_works_off_an_outage() {
    let mut shape = Shape::default();
    shape.settings.range_max_keys = 50;
    tell(shape, |cluster| {
        cluster.machines.iter_mut().for_each(|machine| machine.cap_disk(Some(DISK_BYTES_PER_S)));
        let crowd = &mut Crowd { rate: CAPACITY * 6 / 10, node: Some(0), ..Crowd::default() };
        run(cluster, secs(15), &mut [crowd]);
        assert_no_wait_after_an_outage(cluster, crowd, secs(6), secs(8));
    });
}

/// That is too slow for the range itself to call it gaining.
#[test]
fn writes_do_not_wait_for_a_node_that_gains_only_a_fifth_on_them() {
    tell(Shape::default(), |cluster| {
        cluster.machines.iter_mut().for_each(|machine| machine.cap_disk(Some(DISK_BYTES_PER_S)));
        let crowd = &mut Crowd { rate: CAPACITY * 82 / 100, node: Some(0), ..Crowd::default() };
        run(cluster, secs(3), &mut [crowd]);
        assert_no_wait_after_an_outage(cluster, crowd, secs(5), secs(12));
    });
}

#[test]
fn a_burst_of_large_puts_holds_up_no_small_one_and_is_written_once() {
    const FILE_BYTES: usize = 2_000_000;
    tell(Shape::default(), |cluster| {
        cluster.machines.iter_mut().for_each(|machine| machine.cap_disk(Some(50 << 20)));
        let small = &mut Crowd { rate: 100, value_bytes: Some(10_000), ..Crowd::default() };
        run(cluster, secs(3), &mut [small]);
        let [leader, ..] = members(cluster, "file0");
        run(cluster, secs(1), &mut [small]);
        let began = cluster.now;
        let written =
            |cluster: &Cluster| cluster.nodes().map(|it| cluster.metrics(it).disk.written_bytes_total).sum::<u64>();
        let (before, files) = (written(cluster), Vec::from_iter((0..10).map(|it| format!("file{it}"))));
        let puts = Vec::from_iter(files.iter().map(|key| {
            let write = cluster.write(key, Some(FILE_BYTES));
            cluster.submit(leader, Request::Write(write))
        }));
        run(cluster, secs(1), &mut [small]);
        small.assert_served_since(began, ms(25));
        assert!(written(cluster) - before < 3 * 12 * FILE_BYTES as u64);
        let stored = Vec::from_iter(puts.into_iter().map(|put| version(cluster.answer(put).cloned().unwrap())));
        cluster.nodes().for_each(|node| cluster.cut_power(node));
        cluster.end_faults();
        cluster.wait_until_healthy();
        files.iter().zip(stored).for_each(|(key, stored)| assert_eq!(version(cluster.get(0, key)), stored));
    });
}

#[test]
fn no_write_is_begun_for_a_caller_that_has_left_or_whose_timeout_has_passed() {
    let leaves = Urgency { leaves_after: Some(ms(300)), ..Urgency::default() };
    for urgency in [leaves, Urgency { timeout: Some(ms(300)), ..Urgency::default() }] {
        tell(Shape::default(), |cluster| {
            let nodes @ [leader, ..] = members(cluster, "k");
            cluster.machines.iter_mut().for_each(|machine| machine.stalled_until = cluster.now + secs(1));
            let ahead = Request::Write(cluster.write("ahead", Some(2_000_000)));
            let ahead = cluster.submit(leader, ahead);
            cluster.sleep(ms(10));
            let abandoned = nodes.map(|node| {
                let write = cluster.write("k", Some(VALUE_BYTES));
                cluster.submit_with(node, Request::Write(write), urgency)
            });
            cluster.sleep(ms(500));
            for id in abandoned {
                assert!(matches!(cluster.answer(id), Some(Err(Error::Overloaded(_)))), "{:?}", cluster.answer(id));
            }
            version(cluster.wait(ahead));
            assert_eq!(cluster.get(leader, "k"), Ok(Response::Absent));
        });
    }
}

#[test]
fn bulk_work_gets_what_others_leave_and_does_not_slow_them() {
    tell_on_slow_disks(|cluster| {
        let urgency = Urgency { is_bulk: true, ..Urgency::default() };
        let import = &mut Crowd { prefix: "import/", rate: 3 * CAPACITY, urgency, ..Crowd::default() };
        let others = &mut Crowd { rate: CAPACITY / 2, ..Crowd::default() };
        let began = cluster.now;
        run(cluster, secs(10), &mut [import, others]);
        let imported = import.successes(cluster, began);
        others.assert_served_since(began, ms(100));
        assert!(imported >= 0.8 * f64::from(CAPACITY / 2), "the import got {imported} puts a second");
    });
}

#[test]
fn appends_whose_callers_are_gone_hold_up_no_other_append_to_the_key() {
    tell(Shape::default(), |cluster| {
        let [leader, ..] = members(cluster, "k");
        version(cluster.put(leader, "k", 100));
        cluster.sleep(secs(1));
        let began = cluster.now;
        for _ in 0..20 {
            // The second is gone by the time that the first has committed.
            let ids = [None, Some(us(120)), None].map(|timeout| {
                let append = Request::Write(cluster.append("k", 20));
                let id = cluster.submit_with(leader, append, Urgency { timeout, ..Urgency::default() });
                cluster.sleep(us(150));
                id
            });
            version(cluster.wait(ids[2]));
        }
        assert!(cluster.now - began < ms(600), "they took {:?}", cluster.now - began);
    });
}

#[test]
fn a_put_does_not_wait_behind_bulk_puts_of_its_key() {
    tell_on_slow_disks(|cluster| {
        let [leader, ..] = members(cluster, "k");
        for _ in 0..50 {
            let write = Request::Write(cluster.write("k", Some(VALUE_BYTES)));
            cluster.submit_with(leader, write, Urgency { is_bulk: true, ..Urgency::default() });
        }
        cluster.sleep(ms(10));
        let began = cluster.now;
        version(cluster.put(leader, "k", VALUE_BYTES));
        assert!(cluster.now - began < ms(100), "it took {:?}", cluster.now - began);
    });
}

#[test]
fn an_import_that_is_not_marked_as_bulk_gives_way_once_it_has_slowed_others() {
    for (percent, p99) in [(40, ms(100)), (50, ms(200)), (60, ms(200))] {
        tell_on_slow_disks(|cluster| {
            let import = &mut Crowd { prefix: "import/", rate: 3 * CAPACITY, ..Crowd::default() };
            let others = &mut Crowd { prefix: "user/", rate: CAPACITY * percent / 100, ..Crowd::default() };
            run(cluster, secs(8), &mut [import, others]);
            let found = cluster.now;
            run(cluster, secs(15), &mut [import, others]);
            others.assert_served_since(found, secs(1));
            let slow = others.sent_since(found).filter(|it| it.took >= p99).count();
            assert!(slow * 100 <= others.sent_since(found).count(), "{slow} of the others' puts were slow");
            let imported = import.successes(cluster, found);
            assert!(imported >= 0.8 * f64::from(CAPACITY - others.rate), "the import got {imported} puts a second");
        });
    }
}

#[test]
fn others_that_use_most_of_the_disks_keep_their_speed_from_an_import_s_first_moment() {
    tell_on_slow_disks(|cluster| {
        let import = &mut Crowd { prefix: "import/", rate: 3 * CAPACITY, ..Crowd::default() };
        // They have lately had a backlog of their own.
        let others = &mut Crowd { prefix: "user/", rate: 2 * CAPACITY, ..Crowd::default() };
        run(cluster, secs(3), &mut [others]);
        others.rate = CAPACITY * 6 / 10;
        run(cluster, secs(8), &mut [others]);
        let began = cluster.now;
        run(cluster, secs(10), &mut [import, others]);
        let imported = import.successes(cluster, began);
        others.assert_served_since(began, ms(200));
        assert!(imported >= 0.8 * f64::from(CAPACITY - others.rate), "the import got {imported} puts a second");
    });
}

#[test]
fn small_puts_wait_for_few_of_the_large_ones_in_their_folder() {
    tell_on_slow_disks(|cluster| {
        cluster.machines.iter_mut().for_each(|machine| machine.cap_disk(Some(5 * DISK_BYTES_PER_S)));
        let large = &mut Crowd { prefix: "user/a", rate: 30, value_bytes: Some(1 << 20), ..Crowd::default() };
        let small = &mut Crowd { prefix: "user/b", rate: 50, value_bytes: Some(8000), ..Crowd::default() };
        run(cluster, secs(5), &mut [large, small]);
        let found = cluster.now;
        run(cluster, secs(3), &mut [large, small]);
        small.assert_served_since(found, ms(200));
        assert!(large.successes(cluster, found) >= 0.8 * 19.0, "{} large a second", large.successes(cluster, found));
    });
}

#[test]
fn two_tenants_that_each_want_it_all_both_get_a_good_part() {
    tell_on_slow_disks(|cluster| {
        let larger = &mut Crowd { prefix: "larger/", rate: 4 * CAPACITY, ..Crowd::default() };
        let smaller = &mut Crowd { prefix: "smaller/", rate: CAPACITY * 12 / 10, ..Crowd::default() };
        let began = cluster.now;
        run(cluster, secs(25), &mut [larger, smaller]);
        let parts = [larger, smaller].map(|crowd| crowd.successes(cluster, began) / f64::from(CAPACITY));
        assert!(parts[0].min(parts[1]) >= 0.35 && parts[0] + parts[1] >= 0.9, "they got {parts:?}");
    });
}
