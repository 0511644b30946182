//! Service at the limits: of space, of memory, and with a node fewer.

use super::puts;
use crate::{
    Bench,
    client::{Change, Shared},
    cluster::{Shape, name},
    load::Crowd,
    trial::Trial,
};
use anyhow::{Context, Result, ensure};
use oncekv_history::Outcome;
use std::{
    io::{Read, Write},
    net::TcpStream,
    thread,
    time::Duration,
};

pub fn full_disk(bench: &Bench) -> Result<()> {
    bench.trial(Shape::sized(3, 96, "8MiB"), |trial| {
        let mut keys = Vec::new();
        while trial.client.record.tally().count(&[507]) < 10 {
            ensure!(keys.len() < 1000, "500 MB were sent to nodes of 96 MiB, with no 507");
            let key = format!("doc/{:04}", keys.len());
            trial.client.at(keys.len()).write(&Change::put(&key, 500_000));
            keys.push(key);
        }
        let stored = trial.client.must_scan("doc/")?.len();
        trial.say(format_args!("full at {} MB", stored / 2));
        ensure!(stored >= 100, "the nodes were full with under half their capacity in use");

        trial.cluster.kill(trial.cluster.all())?;
        trial.cluster.start_all()?;
        trial.client.must_get(&keys[0])?;
        let deletes: Vec<_> = keys.iter().step_by(2).map(|key| Change::delete(key)).collect();
        trial.client.must_write_all(&deletes)?;
        trial.client.must_write_all(&puts("doc/new/", stored / 4, 500_000))?;
        trial.client.must_scan("doc/").map(drop)
    })
}

pub fn rolling_restart(bench: &Bench) -> Result<()> {
    bench.trial(Shape::small(3), |trial| {
        trial.client.must_write_all(&puts("doc/", 48, 300_000))?;
        trial.settle()?;
        let refusals = |trial: &Trial| trial.client.record.tally().count(&[429, 503, 504, 507]);
        let (before, mut crowd) = (refusals(trial), Crowd::default());
        let client = trial.client.sharing(Shared::new(&trial.client.access, 0.0));
        for id in 0..6 {
            let (client, mut turn) = (client.sibling(id), id);
            // As behind a load balancer, a request whose node has closed its port goes to the next node.
            crowd.add(move || {
                turn += 7;
                let key = format!("doc/{:04}", turn % 48);
                let change = Change { idempotency_key: Some(format!("{id}-{turn}")), ..Change::put(&key, 50_000) };
                let either = [client.clone(), client.at_next()];
                if !either.iter().any(|client| matches!(client.write(&change), Outcome::Stored { .. }))
                    || !either.iter().any(|client| client.get(&key).is_some())
                {
                    client.record.wrong(format_args!("two nodes failed a request for {key:?}"));
                }
                thread::sleep(Duration::from_millis(5));
            });
        }
        for node in trial.cluster.all() {
            trial.wait(Duration::from_secs(1))?;
            trial.say(format_args!("restarting {}", name(node)));
            trial.cluster.stop(node)?;
            trial.wait(Duration::from_millis(500))?;
            trial.cluster.start(node)?;
            trial.settle()?;
        }
        drop(crowd);
        ensure!(refusals(trial) == before, "requests were refused: {}", trial.client.record.tally());
        Ok(())
    })
}

/// The node that leads the first range.
fn first_leader(trial: &mut Trial) -> Result<usize> {
    trial.until(|client| {
        let url = client.routes()?.swap_remove(0).leader;
        (0..client.nodes()).find(|&node| Some(&client.at(node).endpoint().http) == url.as_ref()).context("no leader")
    })
}

/// Large puts into the first range, through the nodes whose links to `slow` have little room. Says whether they got
/// 429 at least as often as 504.
fn flood(trial: &mut Trial, slow: usize) -> Result<bool> {
    let (others, mut crowd, before) = (trial.cluster.others(slow), Crowd::default(), trial.client.record.tally());
    others.iter().for_each(|&from| trial.cluster.network.slow(from, slow, 20_000_000));
    for id in 0..96 {
        let client = trial.client.sibling(id).at(others[id % 2]);
        crowd.add(move || {
            if !matches!(client.write(&Change::put(&format!("greedy/{id}"), 2_000_000)), Outcome::Stored { .. }) {
                thread::sleep(Duration::from_millis(200));
            }
        });
    }
    trial.wait(Duration::from_secs(5))?;
    drop(crowd);
    let after = trial.client.record.tally();
    let counts = [200, 429, 503, 504].map(|status| after.count(&[status]) - before.count(&[status]));
    trial.say(format_args!("with slow links to {}, the puts that got 200, 429, 503, 504: {counts:?}", name(slow)));
    trial.cluster.network.heal();
    Ok(counts[3] <= counts[1])
}

pub fn overload(bench: &Bench) -> Result<()> {
    const LARGEST_BYTES: usize = 16 << 20;
    // Its slow clients speak plain HTTP.
    Bench { secure: false, ..bench.clone() }.trial(Shape::sized(3, 1024, "64MiB"), |trial| {
        trial.client.must_write_all(&puts("large/", 4, LARGEST_BYTES))?;
        let address = trial.client.endpoint().http.trim_start_matches("http://").to_string();
        let (address, almost_all) = (&address, &vec![7; LARGEST_BYTES - 1]);

        // Together they ask the node to hold 1.6 GB. None finishes: uploads stop a byte short, and downloads are not read.
        let stall = |number: usize| -> std::io::Result<TcpStream> {
            let mut stream = TcpStream::connect(address)?;
            stream.set_write_timeout(Some(Duration::from_secs(2)))?;
            stream.set_read_timeout(Some(Duration::from_secs(2)))?;
            let (line, length) = match number % 4 {
                0 => (format!("GET /v1/kv/large/{:04}", number / 4 % 4), 0),
                1 => ("GET /v1/scan?prefix=large/&values=true".into(), 0),
                _ => (format!("PUT /v1/kv/large/unfinished{number}"), LARGEST_BYTES),
            };
            write!(stream, "{line} HTTP/1.1\r\nhost: {address}\r\ncontent-length: {length}\r\n\r\n")?;
            // The node may refuse, or stop reading.
            let _ = stream.write_all(&almost_all[..length.saturating_sub(1)]);
            Ok(stream)
        };
        let streams = thread::scope(|scope| {
            let stalling: Vec<_> = (0..100).map(|number| scope.spawn(move || stall(number))).collect();
            stalling.into_iter().map(|it| it.join().expect("it does not panic")).collect::<Result<Vec<_>, _>>()
        })?;
        trial.wait(Duration::from_secs(2))?;
        let is_refused = |mut stream: &TcpStream| {
            let mut status = [0; 12];
            stream.set_nonblocking(true).and_then(|()| stream.read_exact(&mut status)).is_ok()
                && status.ends_with(b"429")
        };
        trial.say(format_args!("{} of 100 slow clients got 429", streams.iter().filter(|it| is_refused(it)).count()));
        trial.until(|client| client.healthy())?;
        trial.client.at(1).must_write(&Change::put("small", 8_000))?;
        drop(streams);

        // Then more than the cluster can take: while the leader is hard to reach, and while a follower falls behind.
        let leader = first_leader(trial)?;
        ensure!(flood(trial, leader)?, "more puts were left in doubt than were refused");
        let follower = (first_leader(trial)? + 1) % 3;
        flood(trial, follower)?;
        trial.cluster.all().try_for_each(|node| trial.check_memory(node))?;
        ["large/", "greedy/"].iter().try_for_each(|prefix| trial.client.must_scan(prefix).map(drop))
    })
}
