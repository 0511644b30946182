//! What seeds have found, in the fewest steps.

use crate::{
    bucket::{self, VERSIONING},
    clients::GIVEN_DATE,
    contents::Contents,
    harness::{Cluster, Ran},
    site::Site,
};

fn sites<const N: usize>() -> [Cluster; N] {
    [(); N].map(|()| Site::start("").cluster)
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

/// Gives its version.
fn put_dated(site: &Cluster, value: &str) -> String {
    site.node(1)
        .send("PUT", "/v1/kv/a", &[("oncekv-modified", GIVEN_DATE)], value.as_bytes())
        .header("etag")
        .replace('"', "")
}

fn restore(from: &Cluster, into: &Cluster, words: &str) -> Ran {
    from.run(&format!("restore {words} --endpoint {}", into.endpoint()))
}

/// `words` begin with the archive's name.
fn update(source: &Cluster, standby: &Cluster, words: &str) {
    tell(source, &format!("backup '' {words}"));
    restore(source, standby, words.split(' ').next().unwrap()).text();
}

fn history(site: &Cluster, key: &str) -> String {
    let contents = Contents::read(site.node(1));
    contents.history(key).iter().map(|it| if it.is_marker { "-" } else { &it.name }).collect::<Vec<_>>().join(" ")
}

#[test]
fn a_chain_restores_the_versions_between_a_value_and_its_restored_copy() {
    let [source, empty] = sites();
    tell(&source, "a=1; backup '' 1.tar; rule set --all --history; a=2; backup '' 2.tar --since 1.tar");
    tell(&source, "a=dropped; rule remove --all; restore 1.tar --overwrite");
    tell(&source, "rule set --all --history; a=3; backup '' 3.tar --since 2.tar");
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

#[test]
fn a_standby_keeps_a_null_version_that_only_one_site_has_named() {
    let [source, standby] = sites();
    tell(&source, "early=1; backup '' 1.tar; late=1; rule set --all --history; early=2; late=2; rule remove --all");
    tell(&source, "early=3; late=3; rule set --all --history; early=4; late=4; backup '' 2.tar --since 1.tar");
    for key in ["early", "late"] {
        tell(&source, &format!("rm {key} --version {}", Contents::read(source.node(1)).history(key)[1].etag));
    }
    tell(&source, "backup '' 3.tar --since 2.tar; backup '' 4.tar");
    ["1.tar", "2.tar"].iter().for_each(|archive| _ = restore(&source, &standby, archive).text());
    for archive in ["3.tar", "4.tar"] {
        restore(&source, &standby, archive).text();
        assert_eq!(["early", "late"].map(|key| history(&standby, key)), ["4 1"; 2]);
    }
    tell(&source, &format!("rm early --version {}", Contents::read(source.node(1)).history("early")[1].etag));
    tell(&source, "backup '' 5.tar --since 4.tar");
    restore(&source, &standby, "5.tar").text();
    assert_eq!(history(&standby, "early"), "4");
}

#[test]
fn a_chain_that_has_a_value_from_both_sites_restores_the_versions_beneath_it() {
    let [east, west, empty] = sites();
    let (mirror, at_west) =
        (format!("mirror '' --once --to {}", west.endpoint()), format!("--endpoint {}", west.endpoint()));
    tell(&west, "rule set --all --history");
    tell(&east, &format!("a=1; {mirror}; a=2; {mirror}; backup '' 1.tar; backup '' 2.tar --since 1.tar"));
    tell(&east, &format!("backup '' 3.tar --since 2.tar {at_west}"));
    restore(&east, &empty, "1.tar 2.tar 3.tar").text();
    assert_eq!(history(&empty, "a"), "2 1");
}

#[test]
fn a_null_version_that_is_mirrored_again_replaces_its_kept_twin_though_the_rule_has_gone() {
    let [source, target] = sites();
    let mirror = format!("mirror '' --once --overwrite --to {}", target.endpoint());
    tell(&source, &format!("a=1; {mirror}"));
    tell(&target, "rule set --all --history; a=own; rule remove --all");
    tell(&source, &mirror);
    assert_eq!(history(&target, "a"), "1");
    tell(&source, &format!("a=2; {mirror}"));
    assert_eq!(history(&target, "a"), "2");
}

#[test]
fn a_standby_destroys_the_right_one_of_two_null_versions_with_one_date() {
    let [source, standby] = sites();
    for value in ["1", "3"] {
        put_dated(&source, value);
        tell(&source, "rule set --all --history; a=next; rm a; rule remove --all");
    }
    tell(&source, &format!("backup '' 1.tar; rm a --version {}", Contents::read(source.node(1)).history("a")[2].etag));
    tell(&source, "backup '' 2.tar --since 1.tar");
    ["1.tar", "2.tar"].iter().for_each(|archive| _ = restore(&source, &standby, archive).text());
    assert_eq!(history(&standby, "a"), "- next - next 1");
}

#[test]
fn a_destroyed_version_does_not_pass_for_an_older_one_of_its_date_that_has_no_id() {
    let [source, standby] = sites();
    put_dated(&source, "first");
    update(&source, &standby, "1.tar");
    tell(&source, "rule set --all --history");
    let secret = put_dated(&source, "secret");
    tell(&source, "a=latest");
    update(&source, &standby, "2.tar --since 1.tar");
    tell(&source, &format!("rm a --version {secret}"));
    update(&source, &standby, "3.tar --since 2.tar");
    assert_eq!(history(&standby, "a"), "latest first");
}

#[test]
fn a_destroyed_version_does_not_pass_for_a_mirrored_one_of_its_date() {
    let [source, standby] = sites();
    put_dated(&source, "secret");
    update(&source, &standby, "1.tar");
    tell(&source, "rm a; rule set --all --history");
    put_dated(&source, "mirrored");
    tell(&standby, "rule set --all --history");
    let mirror = format!("mirror '' --once --overwrite --to {}", standby.endpoint());
    tell(&source, &format!("{mirror}; a=latest; {mirror}"));
    update(&source, &standby, "2.tar --since 1.tar");
    assert_eq!(history(&standby, "a"), "latest mirrored");
}

#[test]
fn a_destroyed_version_with_no_id_does_not_pass_for_an_old_marker() {
    let [source, standby] = sites();
    let destroy = |place: usize| format!("rm a --version {}", Contents::read(source.node(1)).history("a")[place].etag);
    tell(&source, "rule set --all --history; a=1; rm a");
    tell(&source, &format!("{}; rule remove --all; a=secret", destroy(1)));
    update(&source, &standby, "1.tar");
    tell(&source, "a=secret");
    update(&source, &standby, "2.tar --since 1.tar");
    tell(&source, &format!("rule set --all --history; {}", destroy(0)));
    update(&source, &standby, "3.tar --since 2.tar");
    assert_eq!(history(&standby, "a"), "-");
}

#[test]
fn a_standby_gets_back_the_versions_that_a_second_site_s_backup_lacked() {
    mend_a_standby_that_lacks_a_version(false);
}

#[test]
fn the_whole_chain_gives_a_standby_the_versions_that_it_has_accepted_to_lack() {
    mend_a_standby_that_lacks_a_version(true);
}

fn mend_a_standby_that_lacks_a_version(accepts: bool) {
    let [east, west, standby] = sites();
    tell(
        &east,
        &format!(
            "rule set --all --history; a=1; a=2; mirror '' --once --to {0}; a=3; mirror '' --once --to {0}",
            west.endpoint()
        ),
    );
    update(&east, &standby, "1.tar");
    update(&east, &standby, &format!("2.tar --since 1.tar --endpoint {}", west.endpoint()));
    tell(&east, "backup '' 3.tar --since 2.tar");
    restore(&east, &standby, "3.tar").fails_with("Left out 1 kept version");
    if accepts {
        restore(&east, &standby, "3.tar --partial").text();
    }
    restore(&east, &standby, "1.tar 2.tar 3.tar --overwrite").text();
    assert_eq!(history(&standby, "a"), "3 2 1");
}

#[test]
fn a_restore_spares_a_client_s_version_that_has_the_date_and_bytes_of_a_saved_one() {
    let [source, named, null] = sites();
    [&source, &named].iter().for_each(|site| tell(site, "rule set --all --history"));
    [&source, &named, &null].iter().for_each(|site| _ = put_dated(site, "file"));
    tell(&source, "a=2; backup '' 1.tar");
    for site in [&named, &null] {
        let own = Contents::read(site.node(1)).history("a")[0].etag.clone();
        restore(&source, site, "1.tar --overwrite").text();
        assert_eq!(site.run(&format!("get a --version {own}")).text(), "file");
    }
}

#[test]
fn a_standby_keeps_a_buried_copy_with_no_id_that_a_client_had_brought_back() {
    let [source, standby] = sites();
    tell(&source, "a=1");
    update(&source, &standby, "1.tar");
    tell(&source, "rule set --all --history; b=1");
    update(&source, &standby, "2.tar --since 1.tar");
    tell(&standby, "rm a");
    tell(&standby, &format!("rm a --version {}; a=own", Contents::read(standby.node(1)).history("a")[0].etag));
    update(&source, &standby, "3.tar --since 2.tar");
    assert_eq!(history(&standby, "a"), "own 1");
}

#[test]
fn a_destroyed_version_does_not_pass_for_one_of_its_date_that_was_left_out() {
    let [source, standby] = sites();
    put_dated(&source, "secret");
    update(&source, &standby, "1.tar");
    tell(&standby, "rule set --all --history; a=own");
    put_dated(&source, "other");
    tell(&source, "rule set --all --history; a=latest; backup '' 2.tar --since 1.tar");
    restore(&source, &standby, "2.tar --keep-existing").text();
    assert_eq!(history(&standby, "a"), "own");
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
    update(&source, &rebuilt, "1.tar");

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
fn a_mirror_spares_a_kept_version_whose_value_a_restore_has_brought_back_at_the_source() {
    let [source, target] = sites();
    let mirror = format!("mirror '' --once --to {}", target.endpoint());
    tell(&target, "rule set a --history --every 9000d");
    tell(&source, &format!("rule set --all --history; a=1; backup '' 1.tar; {mirror}; rm a; {mirror}"));
    tell(&source, &format!("restore 1.tar; {mirror}; a=2; {mirror}"));
    assert_eq!(history(&target, "a"), "2 - 1");
}

#[test]
fn a_chain_puts_versions_beneath_a_mirrored_value_and_leaves_that_there_once() {
    let [source, target] = sites();
    tell(&source, "rule set --all --history; a=1; a=2; backup '' 1.tar; a=3; backup '' 2.tar --since 1.tar");
    tell(&source, &format!("mirror '' --once --to {}", target.endpoint()));
    restore(&source, &target, "1.tar 2.tar --overwrite").text();
    assert_eq!(history(&target, "a"), "3 2 1");
}

#[test]
fn a_version_that_a_standby_had_kept_too_soon_is_kept_anew_once_its_source_replaces_it() {
    let [source, standby] = sites();
    tell(&source, "rule set --all --history; a=1; b=1");
    update(&source, &standby, "1.tar");
    tell(&standby, "rm a; rm b");
    restore(&source, &standby, "1.tar").text();
    tell(&standby, "rm b");
    tell(&source, "a=2; rm b");
    update(&source, &standby, "2.tar --since 1.tar");
    let histories = ["a", "b"].map(|key| history(&standby, key));
    assert_eq!(histories, ["2 1 -", "- 1 - -"], "beneath the standby's markers, its time counts from those");
    let [there, here] = [source, standby].map(|it| Contents::read(it.node(1)).history("a")[1].id.clone());
    assert_eq!(here, there);
}

#[test]
fn a_standby_takes_its_source_s_copy_of_a_version_for_a_value_like_any_other() {
    let [source, standby] = sites();
    tell(&source, "rule set --all --history; a=1; backup '' old.tar; a=2; backup '' 1.tar");
    tell(&source, "restore old.tar --overwrite; backup '' 2.tar --since 1.tar");
    for _ in 0..2 {
        restore(&source, &standby, "1.tar 2.tar --overwrite").text();
        assert_eq!(history(&standby, "a"), "1 2 1");
    }
}

#[test]
fn a_standby_follows_a_source_that_has_undone_a_delete() {
    let [source, standby] = sites();
    tell(&source, "rule set --all --history; a=1; rm a");
    update(&source, &standby, "1.tar");
    tell(&source, &format!("rm a --version {}", Contents::read(source.node(1)).history("a")[0].etag));
    update(&source, &standby, "2.tar --since 1.tar");
    assert_eq!(history(&standby, "a"), "1");
}

/// `bin/named` expires above a kept null version, and `bin/null` is one itself. The source has `versioning` by then.
fn expire_at_a_suspended_standby(versioning: &str) {
    // A slow machine needs longer to get there before the values are due.
    let set_up = |life_s: u64| {
        let [source, standby] = sites();
        let expires = [("oncekv-expires", &*format!("{life_s}s"))];
        tell(&source, "bin/named=first");
        assert!(bucket::set(source.node(1), VERSIONING, "Enabled"));
        let began = std::time::Instant::now();
        source.node(1).send("PUT", "/v1/kv/bin/named", &expires, b"brief");
        assert!(bucket::set(source.node(1), VERSIONING, "Suspended"));
        source.node(1).send("PUT", "/v1/kv/bin/null", &expires, b"brief");
        update(&source, &standby, "1.tar");
        assert!(bucket::set(source.node(1), VERSIONING, versioning));
        (began.elapsed().as_secs() < life_s).then_some([source, standby])
    };
    let [source, standby] = [6, 18, 60].into_iter().find_map(set_up).unwrap();
    crate::harness::until("they expire", || [&source, &standby].iter().all(|it| it.run("ls").text().is_empty()));
    update(&source, &standby, "2.tar --since 1.tar");
    let histories = |site| ["bin/named", "bin/null"].map(|key| history(site, key));
    assert_eq!(histories(&standby), histories(&source));
}

#[test]
fn an_expiry_in_a_suspended_bucket_leaves_a_standby_like_its_source() {
    expire_at_a_suspended_standby("Enabled");
}

#[test]
fn an_expiry_that_erases_a_null_version_at_the_source_does_so_at_its_standby() {
    expire_at_a_suspended_standby("Suspended");
}

/// A known issue.
#[test]
#[should_panic(expected = "they differ")]
fn an_expiry_in_a_suspended_bucket_leaves_both_sites_alike_after_a_switch() {
    // A slow machine needs longer to get there before the value is due.
    let set_up = |life_s: u64| {
        let [east, west] = sites();
        let mirror = format!("mirror '' --to {}", west.endpoint());
        tell(&east, "bin/a=first");
        assert!(bucket::set(east.node(1), VERSIONING, "Enabled"));
        tell(&east, &format!("{mirror} --once"));
        let began = std::time::Instant::now();
        east.node(1).send("PUT", "/v1/kv/bin/a", &[("oncekv-expires", &format!("{life_s}s"))], b"brief");
        assert!(bucket::set(east.node(1), VERSIONING, "Suspended"));
        tell(&east, &format!("{mirror} --once; {mirror} --promote"));
        (began.elapsed().as_secs() < life_s).then_some([east, west])
    };
    let [east, west] = [6, 18, 60].into_iter().find_map(set_up).unwrap();
    crate::harness::until("it expires", || [&east, &west].iter().all(|it| it.run("ls").text().is_empty()));
    tell(&west, &format!("mirror '' --once --to {}", east.endpoint()));
    assert_eq!(history(&east, "bin/a"), history(&west, "bin/a"), "they differ");
}

/// A known issue.
#[test]
#[should_panic(expected = "it stays")]
fn a_standby_destroys_a_null_version_though_a_client_there_has_destroyed_the_one_above_it() {
    let [source, standby] = sites();
    let destroy =
        |site: &Cluster| tell(site, &format!("rm a --version {}", Contents::read(site.node(1)).history("a")[1].etag));
    tell(&source, "a=1");
    update(&source, &standby, "1.tar");
    tell(&standby, "rule set --all --history; a=dropped; rule remove --all; a=null; rule set --all --history; a=own");
    destroy(&standby);
    tell(&source, "rm a; backup '' 2.tar --since 1.tar");
    restore(&source, &standby, "2.tar --keep-existing").text();
    assert_eq!(history(&standby, "a"), "own", "it stays");
}

/// A known issue.
#[test]
#[should_panic(expected = "it is null again")]
fn a_chain_names_a_null_version_that_its_source_has_named_since_it_was_saved() {
    let [source, empty] = sites();
    tell(&source, "a=1; rule set --all --history; a=2; backup '' 1.tar");
    tell(&source, "rule remove --all; a=3; rule set --all --history; a=4");
    tell(&source, &format!("rm a --version {}", Contents::read(source.node(1)).history("a")[1].etag));
    tell(&source, "backup '' 2.tar --since 1.tar");
    restore(&source, &empty, "1.tar 2.tar").text();
    assert_eq!(history(&empty, "a"), "4 1");
    let has_null = |site: &Cluster| site.node(1).get("/v1/scan?versions=true").text().contains(r#""id":"null"#);
    assert!(!has_null(&source));
    assert!(!has_null(&empty), "it is null again");
}

/// A known issue.
#[test]
#[should_panic(expected = "its time counts from the delete")]
fn a_standby_keeps_a_value_that_was_restored_again_for_its_time_once_a_client_replaces_it() {
    let [source, standby] = sites();
    tell(&source, "rule set --all --history --for 1d; a=1");
    update(&source, &standby, "1.tar");
    tell(&standby, "rm a");
    restore(&source, &standby, "1.tar").text();
    tell(&standby, "a=own");
    tell(&source, "a=2; backup '' 2.tar --since 1.tar");
    restore(&source, &standby, "2.tar --overwrite").text();
    let history = history(&standby, "a");
    assert!(history.contains("1 -"), "its time counts from the delete: {history}");
}

#[test]
fn partial_does_not_accept_a_value_whose_key_the_backup_has_as_deleted() {
    let [source, other] = sites();
    tell(&source, "rule set --all --history; a=1; rm a; backup '' 1.tar");
    tell(&other, "a=own");
    restore(&source, &other, "1.tar --partial").fails_with("1 key had a value other than the backup's");
    restore(&source, &other, "1.tar --keep-existing").text();
}

#[test]
fn a_standby_destroys_a_version_beneath_a_value_that_a_client_has_put_there() {
    let [source, standby] = sites();
    tell(&source, "rule set --all --history; a=1; a=2");
    update(&source, &standby, "1.tar");
    tell(&standby, "a=own");
    tell(&source, &format!("a=3; rm a --version {}", Contents::read(source.node(1)).history("a")[0].etag));
    tell(&source, "backup '' 2.tar --since 1.tar");
    restore(&source, &standby, "2.tar --keep-existing").text();
    assert_eq!(history(&standby, "a"), "own 1", "it stays");
}

#[test]
fn a_standby_keeps_the_backup_s_current_value_beneath_a_client_s_and_another_restore_s() {
    let [source, standby] = sites();
    tell(&source, "rule set --all --history; a=1; b=other");
    update(&source, &standby, "1.tar");
    restore(&source, &standby, "1.tar --prefix b --into a --overwrite").text();
    tell(&standby, "a=own");
    update(&source, &standby, "2.tar --since 1.tar");
    assert!(history(&standby, "a").ends_with(" 1"), "it has gone");
}

#[test]
fn a_standby_keeps_a_buried_copy_of_a_value_that_its_source_had_brought_back() {
    let [source, standby] = sites();
    tell(&source, "rule set --all --history; a=1; a=2; b=other");
    tell(&source, &format!("rm a --version {}", Contents::read(source.node(1)).history("a")[0].etag));
    update(&source, &standby, "1.tar");
    restore(&source, &standby, "1.tar --prefix b --into a --overwrite").text();
    update(&source, &standby, "2.tar --since 1.tar");
    assert_eq!(history(&standby, "a"), "other 1");
    tell(&standby, "a=own");
    update(&source, &standby, "3.tar --since 2.tar");
    assert_eq!(history(&standby, "a"), "own 1");
}

#[test]
fn a_buried_copy_with_no_id_stays_for_just_as_long_as_its_source_has_the_value() {
    let [source, standby] = sites();
    tell(&source, "rule set b --history; a=1; b=1");
    update(&source, &standby, "1.tar");
    tell(&standby, "rule set a --history; a=own");
    update(&source, &standby, "2.tar --since 1.tar");
    assert_eq!(history(&standby, "a"), "own 1");
    tell(&source, "a=2; backup '' 3.tar --since 2.tar");
    restore(&source, &standby, "3.tar --keep-existing").text();
    assert_eq!(history(&standby, "a"), "own");
}

#[test]
fn a_standby_follows_a_source_that_has_restored_an_old_version_over_later_ones() {
    let [source, standby] = sites();
    tell(&source, "rule set --all --history; a=1; b=1; backup '' old.tar; a=2; rm b");
    update(&source, &standby, "1.tar");
    tell(&source, "a=3; b=3; restore old.tar --overwrite");
    update(&source, &standby, "2.tar --since 1.tar");
    assert_eq!(["a", "b"].map(|key| history(&standby, key)), ["1 3 2 1", "1 3 - 1"]);
}

/// As the restores of release 0.5.0 did.
#[test]
fn a_standby_follows_a_source_that_has_moved_an_old_version_over_later_ones() {
    let [source, standby] = sites();
    tell(&source, "rule set --all --history; a=1; b=1; a=2; rm b");
    update(&source, &standby, "1.tar");
    tell(&source, "a=3; b=3");
    for key in ["a", "b"] {
        let old = Contents::read(source.node(1)).history(key)[2].clone();
        let headers = [("oncekv-modified", old.date.as_str()), (oncekv_api::RESTORE_ID, &old.id)];
        source.node(1).send("PUT", &format!("/v1/kv/{key}"), &headers, b"1");
    }
    update(&source, &standby, "2.tar --since 1.tar");
    assert_eq!(["a", "b"].map(|key| history(&standby, key)), ["1 3 2", "1 3 -"]);
}

#[test]
fn a_value_from_before_its_rule_is_there_once_however_often_it_is_restored() {
    let [source, standby] = sites();
    tell(&source, "a=1; rule set --all --history");
    update(&source, &standby, "1.tar");
    restore(&source, &standby, "1.tar --overwrite").text();
    assert_eq!(history(&standby, "a"), "1");
}

#[test]
fn a_value_that_was_restored_before_any_rule_gets_its_source_s_id_once_it_is_kept() {
    let [source, standby, other] = sites();
    tell(&source, "a=1; b=1");
    update(&source, &standby, "1.tar");
    tell(&source, "rule set --all --history; a=2; rm b; backup '' full.tar");
    update(&source, &standby, "2.tar --since 1.tar");
    ["1.tar", "full.tar --overwrite"].iter().for_each(|words| _ = restore(&source, &other, words).text());
    let ids = |site: &Cluster| Vec::from_iter(Contents::read(site.node(1)).versions().map(|(_, it)| it.id.clone()));
    assert_eq!([&standby, &other].map(ids), [&source; 2].map(ids));
}

/// A known issue.
#[test]
#[should_panic(expected = "it has another")]
fn a_value_from_before_any_rule_has_its_source_s_id_though_a_client_at_the_standby_has_replaced_it() {
    let [source, standby] = sites();
    tell(&source, "a=1");
    update(&source, &standby, "1.tar");
    tell(&standby, "rule set --all --history; a=own");
    tell(&source, "rule set --all --history; a=2; backup '' 2.tar --since 1.tar");
    restore(&source, &standby, "2.tar --overwrite").text();
    let [there, here] = [source, standby].map(|it| Contents::read(it.node(1)).history("a").last().unwrap().id.clone());
    assert_eq!(here, there, "it has another");
}

#[test]
fn a_mirrored_write_under_suspension_spares_the_target_s_own_null_version() {
    let [source, target] = sites();
    tell(&target, "bin/a=own");
    assert!(bucket::set(target.node(1), VERSIONING, "Enabled"));
    tell(&target, "rm bin/a");
    assert!(bucket::set(target.node(1), VERSIONING, "Suspended"));
    tell(&source, &format!("bin/a=1; mirror '' --once --to {}", target.endpoint()));
    assert_eq!(history(&target, "bin/a"), "1 - own", "it has gone");
    tell(&source, &format!("bin/a=2; mirror '' --once --to {}", target.endpoint()));
    assert_eq!(history(&target, "bin/a"), "2 - own", "a mirrored one is replaced");
}

#[test]
fn a_mirrored_delete_under_suspension_spares_the_target_s_own_null_version() {
    let [source, target] = sites();
    let mirror = format!("mirror '' --once --overwrite --to {}", target.endpoint());
    tell(&target, "bin/a=own");
    assert!(bucket::set(source.node(1), VERSIONING, "Enabled"));
    tell(&source, &format!("bin/a=1; {mirror}"));
    assert!(bucket::set(source.node(1), VERSIONING, "Suspended"));
    tell(&source, &format!("rm bin/a; {mirror}"));
    assert_eq!(history(&target, "bin/a"), "- 1 own");
}

#[test]
fn a_standby_destroys_a_copy_with_no_id_that_a_mirror_has_replaced() {
    let [source, standby] = sites();
    tell(&source, "a=1");
    update(&source, &standby, "1.tar");
    tell(&standby, "rule set --all --history");
    tell(&source, &format!("a=2; mirror '' --once --overwrite --to {}", standby.endpoint()));
    update(&source, &standby, "2.tar --since 1.tar");
    assert_eq!(history(&standby, "a"), "2", "it stays");
}
