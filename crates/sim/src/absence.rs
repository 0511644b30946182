//! Faults that make a change arrive late: by longer than any timeout in the product, or just after its guard is gone.

use crate::{Cluster, Cut, Load, faults, ms, secs, us};
use oncekv_service::{Request, Response};
use oncekv_types::{Change, Guard, Key, Space, Version};
use std::time::Duration;

/// Past a request's time, past a scan's, and past two lives of a receipt.
const LENGTHS: [Duration; 3] = [secs(12), secs(70), secs(720)];

/// Before all of the load's keys, while guarded ones come after them. So it is often in another range.
const SEAL: &str = "/seal";

/// The node is paused, or what it sends is held back. Its clients give up on it, and repeat their writes elsewhere.
pub fn long_absence(cluster: &mut Cluster, node: usize) {
    let length = cluster.dice.pick(&LENGTHS);
    let end = cluster.now + length;
    let load = Load { keys: 0..cluster.shape.keys, ..Load::default() };
    cluster.set_load(Some(Load { gap: ms(1)..ms(20), ..load.clone() }));
    cluster.sleep(ms(50));
    let is_paused = cluster.dice.chance(70);
    let others: Vec<_> = cluster.nodes().filter(|&other| other != node).collect();
    if is_paused {
        let clock_stops = cluster.dice.chance(50);
        cluster.pause(node, length, clock_stops);
    } else {
        for &other in &others {
            cluster.set_cut(node, other, Some(Cut::Hold));
        }
    }
    cluster.sleep(ms(300));
    cluster.set_load(Some(load.clone()));
    cluster.sleep(secs(3));
    cluster.give_up_on(node);
    cluster.sleep(secs(8));

    cluster.set_load(None);
    cluster.sleep((end - cluster.now).saturating_sub(secs(20)));
    if cluster.dice.chance(20) {
        faults::crash(cluster, &others, Cluster::kill);
    }
    cluster.sleep(end.saturating_sub(cluster.now));
    for &other in others.iter().filter(|_| !is_paused) {
        cluster.set_cut(node, other, None);
    }
    cluster.set_load(Some(load));
    cluster.sleep(secs(2));
}

/// As a large value's writer and a collector do: a guarded put races with the end of its guard and a flush.
pub fn race_a_guard(cluster: &mut Cluster, node: usize) {
    let name = format!("guarded/{}", cluster.now.as_micros());
    let key = Key::new(Space::User, &name);
    let seal = cluster.write(SEAL, Some(20));
    let Change::Put { value, .. } = &seal.change else { unreachable!("it has a size") };
    let sealed = Guard { key: seal.key.clone(), fingerprint: value.fingerprint(), digest: None };
    if cluster.call(node, Request::Write(seal)).is_err() {
        return;
    }
    let mut put = cluster.save_draft(&name, Some(8000));
    if let Change::Put { guard, .. } = &mut put.change {
        *guard = Some(Box::new(sealed));
    }
    if cluster.dice.chance(50) {
        cluster.set_load(Some(Load { gap: us(100)..ms(2), keys: 0..cluster.shape.keys, ..Load::default() }));
        cluster.sleep(ms(30));
        cluster.set_load(Some(Load { keys: 0..cluster.shape.keys, ..Load::default() }));
    }
    let put = cluster.submit(node, Request::Write(put));

    let delay = cluster.dice.spread(us(10)..ms(100));
    cluster.sleep(delay);
    let collector = cluster.any_node();
    let is_fenced =
        cluster.delete(collector, SEAL).is_ok() && cluster.call(collector, Request::Flush(key)) == Ok(Response::Done);
    let flushed = if is_fenced { version_of(cluster, collector, &name) } else { None };
    let _any_answer_is_right = cluster.wait(put);
    if let Some(flushed) = flushed
        && let Some(later) = version_of(cluster, collector, &name)
    {
        cluster.coverage.hit(if later.is_some() { "guard: put before its flush" } else { "guard: put voided" });
        assert_eq!(flushed, later, "late write: a guarded put took effect after its key was flushed");
    }
}

/// `None` if the get failed.
fn version_of(cluster: &mut Cluster, node: usize, name: &str) -> Option<Option<Version>> {
    match cluster.get(node, name).ok()? {
        Response::Found { item, .. } => Some(Some(item.version)),
        _ => Some(None),
    }
}
