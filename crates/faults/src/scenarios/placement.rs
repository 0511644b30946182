//! Placement is off the data path.

use super::puts;
use crate::{
    Bench,
    client::{Change, Client},
    cluster::{Shape, name},
    trial::Trial,
};
use anyhow::{Context, Result, ensure};
use oncekv_api::RouteHint;
use std::{thread, time::Duration};

/// Waits until nothing moves. The system range has no route, so it is on the nodes that count one replica more.
fn layout(trial: &mut Trial) -> Result<(Vec<RouteHint>, Vec<usize>)> {
    trial.until(|client| {
        let routes = client.routes()?;
        thread::sleep(Duration::from_secs(3));
        let status = client.healthy()?;
        ensure!(status.ranges_moving == 0 && routes == client.routes()?, "ranges are still moving");
        let holds_system = |node: &usize| {
            let routed = routes.iter().filter(|route| holds(route, &client.at(*node))).count() as u64;
            status.nodes.iter().any(|it| it.name == name(*node) && it.replicas == routed + 1)
        };
        let system: Vec<_> = (0..client.nodes()).filter(holds_system).collect();
        ensure!(system.len() == 3, "the system range seems to be on {system:?}");
        Ok((routes, system))
    })
}

fn holds(route: &RouteHint, node: &Client) -> bool {
    route.replicas.contains(&node.endpoint().http)
}

fn covers(route: &RouteHint, key: &str) -> bool {
    route.start.as_str() <= key && route.end.as_deref().is_none_or(|end| key < end)
}

pub fn no_majority(bench: &Bench) -> Result<()> {
    bench.trial(Shape::small(6), |trial| {
        let documents = puts("faults/both/", 120, 300_000);
        trial.client.must_make_bucket()?;
        trial.client.must_write_all(&documents)?;
        let (routes, system) = layout(trial)?;
        let lost = |route: &RouteHint, pair: &[usize]| pair.iter().all(|&node| holds(route, &trial.client.at(node)));
        let spared = |pair: &[usize]| -> Vec<String> {
            let serves = |key: &String| routes.iter().any(|route| covers(route, key) && !lost(route, pair));
            documents.iter().map(|put| put.key.clone()).filter(serves).collect()
        };
        let dead = system.windows(2).max_by_key(|pair| spared(pair).len()).expect("there are three").to_vec();
        let keys = spared(&dead);
        let grown = keys.get(keys.len() / 2).context("no range would be left")?;
        let live: Vec<_> = trial.cluster.all().filter(|node| !dead.contains(node)).collect();
        let clients: Vec<_> = live.iter().map(|&node| trial.client.at(node)).collect();
        trial.say(format_args!("killing {} and {}; {} keys must serve", name(dead[0]), name(dead[1]), keys.len()));
        trial.cluster.kill(dead)?;

        for client in &clients {
            client.must_write_all(&keys.iter().map(|key| Change::put(key, 8_000)).collect::<Vec<_>>())?;
            keys.iter().try_for_each(|key| client.must_s3_get(key).and(client.must_get(key)).map(drop))?;
        }

        let own = routes.iter().find(|route| covers(route, grown)).expect("routes cover every key");
        let member = clients.iter().find(|client| holds(own, client)).expect("it has a majority");
        let parts = |member: &Client| -> Result<_> {
            Ok(member.routes()?.iter().filter(|route| covers(own, &route.start)).count())
        };
        member.must_write_all(&puts(&format!("{grown}/"), 40, 300_000))?;
        trial.until(|_| (parts(member)? > 1).then_some(()).context("a range of over 12 MB has not split"))?;
        clients.iter().try_for_each(|client| client.must_scan(&format!("{grown}/")).map(drop))?;
        trial.say("a range split, and every node found its parts");

        // A node that starts now gets the access keys and the buckets from its peers.
        for &node in &live {
            trial.cluster.kill([node])?;
            trial.cluster.start(node)?;
            keys.iter().try_for_each(|key| {
                trial.client.at(node).must_get(key).and(trial.client.at(node).must_s3_get(key)).map(drop)
            })?;
        }
        ensure!(!trial.client.at(live[0]).status()?.complete, "placement had a majority after all");
        Ok(())
    })
}
