//! What seeds have found, in the fewest steps.

use crate::{
    bucket::{self, VERSIONING},
    clients::GIVEN_DATE,
    contents::Contents,
    harness::{Cluster, Ran, until},
    site::Site,
};
use std::time::Instant;

fn sites<const N: usize>() -> [Cluster; N] {
    [(); N].map(|()| Site::start("").cluster)
}

fn read(site: &Cluster) -> Contents {
    Contents::read(site.node(1))
}

/// Each step is a command, `KEY=VALUE`, or one of those below. A version is named by its place in its key's history.
fn tell(site: &Cluster, steps: &str) {
    let version = |key, place: &str| read(site).history(key)[place.parse::<usize>().unwrap()].clone();
    let put = |key: &str, headers: &[(&str, &str)], value: &str| {
        assert!(site.node(1).send("PUT", &format!("/v1/kv/{key}"), headers, value.as_bytes()).status < 300);
    };
    for step in steps.split("; ") {
        match (&step.split(' ').collect::<Vec<_>>()[..], step.split_once('=')) {
            (["keep"], _) => tell(site, "rule set --all --history"),
            (["unkeep"], _) => tell(site, "rule remove --all"),
            (["versioning", status], _) => assert!(bucket::set(site.node(1), VERSIONING, status)),
            (["destroy", key, place], _) => tell(site, &format!("rm {key} --version {}", version(key, place).etag)),
            (["dated", key, value], _) => put(key, &[("oncekv-modified", GIVEN_DATE)], value),
            (["brief", key, life], _) => put(key, &[("oncekv-expires", life)], "brief"),
            // As the restores of release 0.5.0 did.
            (["raise", key, place], _) => {
                let old = version(key, place);
                put(key, &[("oncekv-modified", &old.date), (oncekv_api::RESTORE_ID, &old.id)], &old.name);
            }
            (_, Some((key, value))) => put(key, &[], value),
            (_, None) => _ = site.run(step).text(),
        }
    }
}

fn restore(from: &Cluster, into: &Cluster, words: &str) -> Ran {
    from.run(&format!("restore {words} --endpoint {}", into.endpoint()))
}

/// `words` begin with the archive's name.
fn update(source: &Cluster, standby: &Cluster, words: &str) {
    tell(source, &format!("backup '' {words}"));
    restore(source, standby, &format!("--standby {}", words.split(' ').next().unwrap())).text();
    assert_eq!(read(standby), read(source), "the standby differs after {words}");
}

fn mirror(source: &Cluster, target: &Cluster, flags: &str) -> Ran {
    source.run(&format!("mirror '' --to {} {flags}", target.endpoint()))
}

fn history(site: &Cluster, key: &str) -> String {
    let contents = Contents::read(site.node(1));
    contents.history(key).iter().map(|it| if it.is_marker { "-" } else { &it.name }).collect::<Vec<_>>().join(" ")
}

/// After each stage, a standby and a mirror's target must equal their source. At the end, so must a restore of the chain.
fn copy_each(stages: &str, history_of_a: &str) {
    let ([source, standby, target], mut chain) = (sites(), Vec::<String>::new());
    for steps in stages.split(" | ") {
        tell(&source, steps);
        let since = chain.last().map_or(String::new(), |last| format!("--since {last}"));
        chain.push(format!("{}.tar", chain.len()));
        update(&source, &standby, &format!("{} {since}", chain[chain.len() - 1]));
        mirror(&source, &target, "--once").text();
        assert_eq!(read(&target), read(&source), "the target differs after {steps}");
    }
    assert_eq!(history(&source, "a"), history_of_a);
    drop((standby, target));
    let [empty] = sites();
    for _ in 0..2 {
        restore(&source, &empty, &chain.join(" ")).text();
        assert_eq!(read(&empty).timeless(), read(&source).timeless());
    }
}

macro_rules! copies_have {
    ($($name:ident: $stages:literal => $history:literal,)*) => {
        mod copies_have {
            $(#[test] fn $name() { super::copy_each($stages, $history) })*
        }
    };
}

copies_have! {
    the_versions_between_a_value_and_its_restored_copy:
        "a=1 | keep; a=2 | a=dropped; unkeep; restore 0.tar --overwrite; keep; a=3" => "3 1 2 1",
    a_null_version_that_is_named_once_the_one_above_it_is_destroyed:
        "a=1 | b=1; keep; a=2; b=2; unkeep; a=3; b=3; keep; a=4; b=4 | destroy a 1; destroy b 1 | destroy a 1" => "4",
    a_null_version_that_is_named_after_it_was_saved:
        "a=1; keep; a=2 | unkeep; a=3; keep; a=4; destroy a 1" => "4 1",
    the_right_one_of_two_null_versions_with_one_date:
        "dated a 1; keep; a=next; rm a; unkeep; dated a 3; keep; a=next; rm a; unkeep | destroy a 2" => "- next - next 1",
    an_older_version_of_a_destroyed_one_s_date:
        "dated a first | keep; dated a secret; a=latest | destroy a 1" => "latest first",
    no_dropped_value_of_a_kept_one_s_date:
        "dated a secret | rm a; keep; dated a other | a=latest" => "latest other",
    an_old_marker_and_no_destroyed_null_version:
        "keep; a=1; rm a; destroy a 1; unkeep; a=secret | a=secret | keep; destroy a 0" => "-",
    a_value_whose_delete_was_undone: "keep; a=1; rm a | destroy a 0" => "1",
    a_value_that_was_brought_back_and_replaced_again: "keep; a=1; a=2; destroy a 0 | a=3" => "3 1",
    an_old_version_that_was_restored_over_later_ones:
        "keep; a=1; b=1 | a=2; rm b | a=3; b=3; restore 0.tar --overwrite" => "1 3 2 1",
    an_old_version_that_was_moved_over_later_ones:
        "keep; a=1; b=1; a=2; rm b | a=3; b=3; raise a 2; raise b 2" => "1 3 2",
    a_deleted_version_whose_value_was_restored: "keep; a=1 | rm a | restore 0.tar | a=2" => "2 1 - 1",
    the_id_of_a_value_from_before_any_rule: "a=1; b=1 | keep | a=2; rm b" => "2 1",
    the_null_versions_of_a_suspended_bucket:
        "bin/a=0 | versioning Enabled; bin/a=1; rm bin/a | versioning Suspended; bin/a=2 | bin/a=3 | rm bin/a" => "",
}

#[test]
fn a_chain_that_goes_back_and_forth_between_two_sites_leaves_a_standby_all_its_versions() {
    let [east, west, standby] = sites();
    let once = format!("mirror '' --once --to {}", west.endpoint());
    tell(&east, &format!("keep; a=1; a=2; {once}; a=3; {once}"));
    update(&east, &standby, "1.tar");
    update(&east, &standby, &format!("2.tar --since 1.tar --endpoint {}", west.endpoint()));
    update(&east, &standby, "3.tar --since 2.tar");
    assert_eq!(history(&standby, "a"), "3 2 1");
}

/// The standby takes `drill` only once it is promoted. It then follows its source again only if that is given up.
fn undo_a_drill(first: &str, drill: &str, second: &str) {
    let [source, standby] = sites();
    tell(&source, first);
    update(&source, &standby, "1.tar");
    ["rm a", "rule set a --history"].iter().for_each(|step| standby.run(step).fails_with("write at its source"));
    tell(&standby, &format!("mirror '' --to {} --promote; {drill}", standby.endpoint()));
    tell(&source, &format!("{second}; backup '' 2.tar --since 1.tar"));
    let own = read(&standby);
    restore(&source, &standby, "2.tar --standby --overwrite --yes").fails_with("name the whole chain");
    restore(&source, &standby, "1.tar 2.tar --standby --overwrite").fails_with("--yes");
    assert_eq!(read(&standby), own);
    restore(&source, &standby, "1.tar 2.tar --standby --overwrite --yes").text();
    assert_eq!(read(&standby), read(&source));
}

#[test]
fn a_standby_destroys_a_null_version_though_a_drill_has_destroyed_the_one_above_it() {
    undo_a_drill("a=1", "keep; a=dropped; unkeep; a=null; keep; a=own; destroy a 1", "rm a");
}

#[test]
fn a_standby_keeps_a_value_for_its_source_s_time_though_a_drill_has_deleted_it_before() {
    undo_a_drill("rule set --all --history --for 1d; a=1", "rm a; a=own", "a=2");
}

#[test]
fn a_value_from_before_any_rule_has_its_source_s_id_though_a_drill_has_replaced_it() {
    undo_a_drill("a=1", "keep; a=own", "keep; a=2");
}

#[test]
fn a_standby_destroys_a_version_beneath_a_value_that_a_drill_has_put() {
    undo_a_drill("keep; a=1; a=2", "a=own", "a=3; destroy a 1");
}

/// A slow machine needs longer for `set_up` before the values are due. It is given their life.
fn before_they_expire(set_up: impl Fn(&[Cluster; 2], &str)) -> [Cluster; 2] {
    let in_time = |life_s: u64| {
        let (sites, began) = (sites(), Instant::now());
        set_up(&sites, &format!("{life_s}s"));
        (began.elapsed().as_secs() < life_s).then_some(sites)
    };
    [6, 18, 60].into_iter().find_map(in_time).unwrap()
}

/// `bin/named` expires above a kept null version, and `bin/null` is one itself. The source has `versioning` by then.
fn expire_beside_a_suspended_standby(versioning: &str) {
    let [source, standby] = before_they_expire(|[source, standby], life| {
        tell(source, &format!("bin/named=first; versioning Enabled; brief bin/named {life}"));
        tell(source, &format!("versioning Suspended; brief bin/null {life}; backup '' 1.tar; versioning {versioning}"));
        restore(source, standby, "1.tar --standby").text();
    });
    until("they expire", || source.run("ls").text().is_empty());
    update(&source, &standby, "2.tar --since 1.tar");
}

#[test]
fn an_expiry_in_a_suspended_bucket_leaves_a_standby_like_its_source() {
    expire_beside_a_suspended_standby("Enabled");
}

#[test]
fn an_expiry_that_erases_a_null_version_at_the_source_does_so_at_its_standby() {
    expire_beside_a_suspended_standby("Suspended");
}

#[test]
fn an_expiry_in_a_suspended_bucket_leaves_both_sites_alike_after_a_switch() {
    let [east, west] = before_they_expire(|[east, west], life| {
        tell(east, "bin/a=first; versioning Enabled");
        mirror(east, west, "--once").text();
        tell(east, &format!("brief bin/a {life}; versioning Suspended"));
        mirror(east, west, "--switch").text();
    });
    until("it expires", || west.run("ls").text().is_empty());
    mirror(&west, &east, "--once").text();
    assert_eq!(read(&east), read(&west));
}

#[test]
fn a_restore_spares_a_client_s_version_that_has_the_date_and_bytes_of_a_saved_one() {
    let [source, named] = sites();
    [&source, &named].iter().for_each(|site| tell(site, "keep; dated a file"));
    tell(&source, "a=2; backup '' 1.tar");
    let own = read(&named).history("a")[0].etag.clone();
    restore(&source, &named, "1.tar --overwrite").fails_with("Left out 1 kept version");
    assert_eq!(history(&named, "a"), "2 file");
    assert_eq!(named.run(&format!("get a --version {own}")).text(), "file");
}

fn history_after_a_delete_is_restored(first: &str) -> String {
    let [site] = sites();
    tell(&site, &format!("{first}; backup '' 1.tar; rule set a --history --every 9000d; rm a; restore 1.tar; a=2"));
    history(&site, "a")
}

#[test]
fn a_restore_leaves_a_deleted_value_from_before_any_rule_in_its_history() {
    assert_eq!(history_after_a_delete_is_restored("a=1"), "2 - 1");
}

#[test]
fn a_restore_leaves_a_deleted_version_in_its_history() {
    assert_eq!(history_after_a_delete_is_restored("rule set --all --history; a=1"), "2 - 1");
}

#[test]
fn repeated_restores_add_one_copy_of_a_kept_version_and_leave_that_where_it_is() {
    let [source, rebuilt] = sites();
    tell(&source, "rule set --all --history; a=1");
    tell(&source, "backup '' 1.tar");
    restore(&source, &rebuilt, "1.tar").text();

    for site in [&source, &rebuilt] {
        tell(site, "a=2");
        for words in ["1.tar --overwrite", "1.tar --overwrite", "1.tar"] {
            restore(&source, site, words).text();
        }
        assert_eq!(history(site, "a"), "1 2 1");
        tell(site, "rule remove --all; a=3");
        assert_eq!(history(site, "a"), "3 2 1");
    }
}

#[test]
fn partial_does_not_accept_a_value_whose_key_the_backup_has_as_deleted() {
    let [source, other] = sites();
    tell(&source, "rule set --all --history; a=1; rm a; backup '' 1.tar");
    tell(&other, "a=own");
    restore(&source, &other, "1.tar --partial").fails_with("1 key had a value other than the backup's");
    restore(&source, &other, "1.tar --keep-existing").text();
    tell(&source, "a=2; backup '' 2.tar --since 1.tar; a=own");
    restore(&source, &source, "1.tar 2.tar --overwrite").text();
    assert_eq!(history(&source, "a"), "2 own 2 - 1");
    restore(&source, &other, "1.tar --overwrite --partial").text();
    assert_eq!(read(&other).value("a"), None);
}

#[test]
fn a_value_from_before_its_rule_is_there_once_however_often_it_is_restored() {
    let [source, other] = sites();
    tell(&source, "a=1; keep; backup '' 1.tar");
    for site in [&source, &other, &other] {
        restore(&source, site, "1.tar --overwrite").text();
        assert_eq!(history(site, "a"), "1");
    }
}

#[test]
fn a_key_that_a_chain_deletes_gets_no_part_of_its_history() {
    let [source, other] = sites();
    tell(&source, "keep; a=1; backup '' 1.tar; rm a; backup '' 2.tar --since 1.tar");
    tell(&source, "a=2; rm a; backup '' 3.tar --since 2.tar");
    tell(&other, "a=own; b=own; rule set --all");
    restore(&source, &other, "1.tar 2.tar 3.tar --overwrite --partial").text();
    assert_eq!(history(&other, "a"), "");
}
