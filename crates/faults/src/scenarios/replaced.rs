//! Disks and processes that return after another has acted in their name. Nothing on their machine shows it.

use super::quorum::{all_refuse, documents};
use crate::{
    Bench,
    cluster::{Shape, files},
    trial::Trial,
};
use anyhow::{Context, Result, ensure};
use std::{thread, time::Duration};

/// B is the one that is replaced.
const A: usize = 0;
const B: usize = 1;
const C: usize = 2;
const RETRY_PAUSE: std::time::Duration = std::time::Duration::from_millis(10);

impl Trial {
    /// Once B's successor has everything, it and A take writes that C lacks. Then A is killed too.
    fn write_without_c(&mut self) -> Result<()> {
        self.mend()?;
        self.cluster.kill([C])?;
        self.client.at(A).must_write_all(&documents())?;
        self.cluster.kill([A])
    }

    fn refuse_until_a_returns(&mut self) -> Result<()> {
        self.until(|client| [B, C].iter().try_for_each(|&node| client.at(node).call("GET", "/healthz").map(drop)))?;
        all_refuse(&self.client, &[B, C])?;
        self.cluster.start(A)?;
        [A, B, C].into_iter().try_for_each(|node| self.client.at(node).must_scan("doc/").map(drop))
    }
}

/// B starts on its bare mount point, or on another machine with a copy of its folder. Then it goes back.
pub fn replaced_disk(bench: &Bench, empty: bool) -> Result<()> {
    bench.trial(Shape::small(3), |trial| {
        trial.client.must_write_all(&documents())?;
        trial.settle()?;
        trial.cluster.kill([B])?;
        let left = trial.cluster.leave_behind(B)?;
        if empty {
            files::empty(&trial.cluster.data(B))?;
        }
        trial.cluster.start(B)?;
        trial.write_without_c()?;

        trial.cluster.kill([B])?;
        trial.cluster.go_back(left)?;
        trial.say("n1 is dead, n2 has its first disk back, and n3 missed the last writes");
        [B, C].into_iter().try_for_each(|node| trial.cluster.start(node))?;
        trial.refuse_until_a_returns()
    })
}

/// A has lost its links to B and C, which go on serving. The operator's command still reaches all three.
fn only_cut_off(bench: &Bench) -> Result<()> {
    bench.trial(Shape::small(3), |trial| {
        trial.client.at(A).must_write_all(&documents())?;
        trial.mend()?;
        for node in [B, C] {
            trial.cluster.network.cut(A, node);
            trial.cluster.network.cut(node, A);
        }
        trial.wait(Duration::from_secs(4))?;
        let refusal = trial.recover().err().context("nodes that were serving have been given up")?;
        ensure!(refusal.to_string().contains("can't reach n2, n3, but this command can"), refusal);
        Ok(())
    })
}

/// B and C are given up, and later start again on their disks. They are a majority of the old ranges.
pub fn given_up(bench: &Bench) -> Result<()> {
    only_cut_off(bench)?;
    bench.trial(Shape::small(3), |trial| {
        trial.client.must_write_all(&documents())?;
        trial.mend()?;
        trial.cluster.kill([B, C])?;
        trial.recover()?;
        trial.client.at(A).must_write_all(&documents())?;

        // They hear each other at once. The survivor is silent at first, and then slow.
        [B, C].into_iter().for_each(|node| trial.cluster.network.slow(A, node, 100_000));
        trial.cluster.freeze(A)?;
        [B, C].into_iter().try_for_each(|node| trial.cluster.start(node))?;
        trial.wait(Duration::from_secs(3))?;
        for node in [B, C] {
            ensure!(trial.client.at(node).get("doc/0000").is_none(), "a node that was given up served a read");
        }
        trial.cluster.thaw(A)?;
        let client = &trial.client;
        thread::scope(|scope| {
            for (node, number) in [B, C].into_iter().flat_map(|node| (0..48).step_by(6).map(move |it| (node, it))) {
                // The record's check finds any stale answer.
                let get = move || client.at(node).get(&format!("doc/{number:04}"));
                scope.spawn(move || {
                    (0..100).find_map(|_| {
                        get().or_else(|| {
                            thread::sleep(RETRY_PAUSE);
                            None
                        })
                    })
                });
            }
            thread::sleep(100 * RETRY_PAUSE);
            trial.cluster.network.heal();
        });
        trial.client.at(B).must_scan("doc/").map(drop)
    })
}

/// B hangs, and an empty node takes its name. When B wakes, that one is still running, or has died.
pub fn hung_node(bench: &Bench, successor_lives: bool) -> Result<()> {
    bench.trial(Shape::small(3), |trial| {
        trial.client.must_write_all(&documents())?;
        trial.settle()?;
        trial.cluster.freeze(B)?;
        let successor = trial.cluster.start_namesake(B)?;
        trial.write_without_c()?;
        if !successor_lives {
            trial.cluster.kill([successor])?;
        }

        trial.say("n1 is dead, n2 wakes, and n3 missed the last writes");
        trial.cluster.thaw(B)?;
        trial.cluster.start(C)?;
        trial.cluster.await_retirement(B)?;
        if successor_lives {
            trial.client.at(C).must_scan("doc/")?;
            ensure!(trial.cluster.is_running(successor)?, "the successor was told to exit");
        } else {
            trial.until(|client| client.at(C).call("GET", "/healthz").map(drop))?;
            all_refuse(&trial.client, &[C])?;
            trial.cluster.start(A)?;
            [A, C].into_iter().try_for_each(|node| trial.client.at(node).must_scan("doc/").map(drop))?;
        }
        trial.cluster.end_namesake(B)
    })
}
