//! What seeds have found, in the fewest steps.

use crate::{
    contents::Contents,
    harness::{Cluster, Ran},
};

fn sites<const N: usize>() -> [Cluster; N] {
    [(); N].map(|()| Cluster::start("--nodes 1"))
}

/// Each step is a command, or `KEY=VALUE`.
fn tell(site: &Cluster, steps: &str) {
    for step in steps.split("; ") {
        match step.split_once('=') {
            Some((key, value)) => _ = site.node(1).put(key, value),
            None => _ = site.run(step).text(),
        }
    }
}

fn restore(from: &Cluster, into: &Cluster, words: &str) -> Ran {
    from.run(&format!("restore {words} --endpoint {}", into.endpoint()))
}

fn history(site: &Cluster, key: &str) -> String {
    let contents = Contents::read(site.node(1));
    contents.history(key).iter().map(|it| if it.is_marker { "-" } else { &it.name }).collect::<Vec<_>>().join(" ")
}

#[test]
fn a_chain_restores_the_versions_between_a_value_and_its_restored_copy() {
    let [source, empty] = sites();
    tell(&source, "a=1; backup '' 1.tar; rule set --all --history; a=2; backup '' 2.tar --since 1.tar");
    tell(&source, "restore 1.tar --overwrite; a=3; backup '' 3.tar --since 2.tar");
    for _ in 0..2 {
        restore(&source, &empty, "1.tar 2.tar 3.tar").text();
        assert_eq!(history(&empty, "a"), "3 1 2 1");
    }
}

#[test]
fn a_rule_that_is_wider_than_the_mirror_is_a_conflict_if_it_deletes_what_the_source_keeps() {
    let [source, target] = sites();
    let mirror = || source.run(&format!("mirror a/ --once --to {}", target.endpoint()));
    tell(&target, "rule set --all --expire 9d");
    tell(&source, "a/1=1");
    mirror().fails_with("delete what the source keeps");
    tell(&source, "rule set a/");
    mirror().text();
}
