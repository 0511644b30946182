//! Purges of values that have passed from one key to another, or that versions share.
//!
//! The check of linearizability passes over keys that begin with `front-`.

use super::{MARK, holders, insist, noise, purge_under};
use crate::{
    batches::{applied, batch, key},
    in_format_6, tell, version,
    versions::{erase, history, tell_keeping_all},
};
use oncekv_service::Request;
use oncekv_sim::{Cluster, Reader, Shape, ms, secs};
use oncekv_types::{
    Action, Batch, Change, Condition, Edit, Keep, Operation, PageSize, Patch, Scan, Source, Span, Version,
    VersionsLeft, Write,
};

fn rename(from: &str, to: &str) -> Operation {
    Operation::new(key(to), Action::Move(Source::new(key(from))))
}

fn save(cluster: &mut Cluster, name: &str, bytes: &[u8]) -> Version {
    cluster.sleep(ms(300));
    version(cluster.call(0, Request::Write(Cluster::write_of(name, Some(bytes.to_vec().into())))))
}

fn random_bytes(cluster: &mut Cluster, size_bytes: usize) -> Vec<u8> {
    (0..size_bytes).map(|_| cluster.dice.within(0..=u8::MAX)).collect()
}

/// Writes over the value's first bytes.
fn edit(cluster: &mut Cluster, name: &str, before: Version, added: &[u8]) -> Version {
    let mut edits = Vec::new();
    Edit { offset: Some(0), removed_bytes: added.len() as u64, added }.write(&mut edits);
    let change = Change::Patch(Patch::new(edits.into(), Vec::new()).unwrap());
    version(cluster.call(0, Request::Write(Write::new(key(name), change, Condition::version(before)))))
}

#[test]
fn a_dead_value_goes_though_the_others_in_its_block_keep_changing_their_names() {
    fn keep_renaming(cluster: &mut Cluster, round: usize) {
        let name = |round, number| format!("front-{round}/{number}");
        cluster.submit(0, batch((0..20).map(|it| rename(&name(round, it), &name(round + 1, it))).collect()));
        if round < 300 {
            cluster.after(ms(4), move |cluster| keep_renaming(cluster, round + 1));
        }
    }
    tell(Shape::default(), |cluster| {
        let names = (0..20).flat_map(|number| [(format!("front-0/{number}"), false), (format!("dead/{number}"), true)]);
        let puts = Vec::from_iter(names.map(|(name, is_doomed)| noise(cluster, &name, 1500, is_doomed)));
        let sent = Vec::from_iter(puts.into_iter().map(|put| cluster.submit(0, put)));
        sent.into_iter().for_each(|id| _ = version(cluster.wait(id)));
        (0..20).for_each(|number| _ = cluster.delete(0, &format!("dead/{number}")).unwrap());
        keep_renaming(cluster, 0);
        purge_under(cluster, None);
        assert_eq!(holders(cluster, MARK), [0; 0]);
        cluster.sleep(secs(3));
    });
}

/// A value is written anew if only one of its two keys is excepted from compression, as it is between ranges.
#[test]
fn the_purge_of_a_prefix_ends_a_scan_that_keeps_one_of_its_values_under_an_old_name() {
    for except in [Vec::new(), vec!["front-inbox/".into()]] {
        let mut shape = Shape::default();
        shape.settings.compression.except = except;
        tell(shape, |cluster| {
            for (name, is_doomed) in [("front-inbox/a", false), ("front-inbox/b", true)] {
                let put = noise(cluster, name, 200_000, is_doomed);
                version(cluster.call(0, put));
            }
            let scan = Scan::of(Span::prefix(key("front-inbox/")));
            insist(cluster, Request::Scan { scan, page: PageSize { entries: 1, values: true, room_bytes: u32::MAX } });
            applied(cluster.call(0, batch(vec![rename("front-inbox/b", "front-account/b")])));
            cluster.delete(0, "front-account/b").unwrap();
            purge_under(cluster, Some(key("front-account/")));
            assert_eq!(holders(cluster, MARK), [0; 0]);
        });
    }
}

#[test]
fn the_purge_of_a_prefix_erases_the_old_name_of_a_value_that_was_moved_into_it() {
    tell(Shape::default(), |cluster| {
        save(cluster, "front-inbox/diagnosis", b"text");
        applied(cluster.call(0, batch(vec![rename("front-inbox/diagnosis", "front-account/note")])));
        cluster.delete(0, "front-account/note").unwrap();
        purge_under(cluster, Some(key("front-account/")));
        assert!(holders(cluster, b"diagnosis").is_empty(), "the old name has stayed");
    });
}

#[test]
fn the_purge_of_a_prefix_erases_the_old_name_of_a_value_that_was_moved_before_format_7() {
    for is_upgraded in [false, true] {
        tell(in_format_6(Shape::default()), |cluster| {
            save(cluster, "front-inbox/diagnosis", b"text");
            applied(cluster.call(0, batch(vec![rename("front-inbox/diagnosis", "front-account/note")])));
            if is_upgraded {
                cluster.nodes().for_each(|node| cluster.upgrade(node));
                cluster.finish_upgrade();
            }
            purge_under(cluster, Some(key("front-account/")));
            assert_eq!(holders(cluster, b"diagnosis"), [0; 0]);
        });
    }
}

#[test]
fn the_purge_of_a_prefix_erases_an_old_name_whose_kept_versions_have_outlasted_changes_keep() {
    let mut shape = Shape::default();
    shape.settings.keep_changes = secs(40);
    tell_keeping_all(shape, |cluster| {
        let name = "front-inbox/diagnosis";
        let first = save(cluster, name, b"text");
        applied(cluster.call(0, batch(vec![rename(name, "front-account/note")])));
        cluster.sleep(secs(100));
        let (_, marker, _) = cluster.scan_versions(0, key(name).with_history()).unwrap().remove(0);
        [first, marker.first_version()].into_iter().for_each(|version| _ = erase(cluster, name, version).unwrap());
        purge_under(cluster, Some(key("front-account/")));
        assert_eq!(holders(cluster, b"diagnosis"), [0; 0]);
    });
}

#[test]
fn the_purge_of_a_prefix_follows_a_value_through_names_that_were_put_again_and_ends_no_other_folder_s_points() {
    tell(Shape::default(), |cluster| {
        let mut readers = ["front-inbox/", "front-other/"].map(|prefix| Reader::new(Span::prefix(key(prefix))));
        let value = random_bytes(cluster, 20_000);
        ["front-inbox/diagnosis", "front-other/a"].into_iter().for_each(|name| _ = save(cluster, name, &value));
        readers.iter_mut().for_each(|reader| _ = cluster.pass(0, reader).unwrap());
        let first = Batch::new(vec![rename("front-inbox/diagnosis", "front-queue/next")]);
        applied(cluster.call(0, Request::Batch(Batch { idempotency_key: Some("once".into()), ..first }.into())));
        cluster.sleep(secs(40));
        let others = vec![rename("front-queue/next", "front-account/note"), rename("front-other/a", "front-other/b")];
        applied(cluster.call(0, batch(others)));
        ["front-queue/next", "front-account/note"].into_iter().for_each(|name| _ = save(cluster, name, b"another"));
        purge_under(cluster, Some(key("front-account/")));
        assert_eq!(holders(cluster, b"diagnosis"), [0; 0]);
        assert_eq!(readers.map(|mut reader| cluster.pass(0, &mut reader).is_ok()), [false, true]);
    });
}

#[test]
fn the_purge_of_old_names_that_are_in_no_folder_ends_no_folder_s_points() {
    tell(Shape::default(), |cluster| {
        let mut readers = ["front-other/", "front-"].map(|prefix| Reader::new(Span::prefix(key(prefix))));
        ["front-1.tmp", "front-2.tmp"].into_iter().for_each(|name| _ = save(cluster, name, b"text"));
        readers.iter_mut().for_each(|reader| _ = cluster.pass(0, reader).unwrap());
        let moves = vec![rename("front-1.tmp", "front-account/1"), rename("front-2.tmp", "front-account/2")];
        applied(cluster.call(0, batch(moves)));
        purge_under(cluster, Some(key("front-account/")));
        assert_eq!(holders(cluster, b".tmp"), [0; 0]);
        assert_eq!(readers.map(|mut reader| cluster.pass(0, &mut reader).is_ok()), [true, false]);
    });
}

#[test]
fn the_purge_of_a_prefix_erases_a_draft_that_left_it_as_a_base_and_spares_other_deltas() {
    tell(Shape::default(), |cluster| {
        let mut text = random_bytes(cluster, 60_000);
        save(cluster, "front-account/plan", &[MARK, &text].concat());
        save(cluster, "front-other", &[b"other", &text[..]].concat());
        ["front-account/plan", "front-other"].into_iter().for_each(|name| _ = save(cluster, name, &text));
        applied(cluster.call(0, batch(vec![rename("front-account/plan", "front-public")])));
        text[100] ^= 1;
        let saved = save(cluster, "front-public", &text);
        edit(cluster, "front-public", saved, b"edited");
        assert_eq!(holders(cluster, MARK).len(), 3);
        assert_eq!(purge_under(cluster, Some(key("front-account/"))).rewritten, 1);
        assert_eq!(holders(cluster, MARK), [0; 0]);
    });
}

#[test]
fn the_purge_of_a_prefix_ends_a_scan_that_keeps_one_of_its_drafts_under_a_new_name() {
    tell(Shape::default(), |cluster| {
        let text = random_bytes(cluster, 60_000);
        save(cluster, "front-account/plan", &[MARK, &text].concat());
        ["front-account/plan", "front-public/a"].into_iter().for_each(|name| _ = save(cluster, name, &text));
        applied(cluster.call(0, batch(vec![rename("front-account/plan", "front-public/plan")])));
        let scan = Scan::of(Span::prefix(key("front-public/")));
        insist(cluster, Request::Scan { scan, page: PageSize { entries: 1, values: true, room_bytes: u32::MAX } });
        purge_under(cluster, Some(key("front-account/")));
        assert_eq!(holders(cluster, MARK), [0; 0]);
    });
}

#[test]
fn a_purge_counts_the_kept_versions_and_rewrites_only_those_that_hold_an_erased_one() {
    tell(Shape::default(), |cluster| {
        cluster.keep_versions(&[("", Keep::default())]);
        let text = random_bytes(cluster, 60_000);
        let mut versions = vec![save(cluster, "front-plan", &text)];
        for added in [b"first..", b"second.", MARK, b"fourth.", b"fifth.."] {
            versions.push(edit(cluster, "front-plan", versions[versions.len() - 1], added));
        }
        cluster.delete(0, "front-plan").unwrap();
        let outcome = purge_under(cluster, None);
        assert_eq!((outcome.rewritten, outcome.left), (0, VersionsLeft { versions: 6, deleted_keys: 1 }));
        erase(cluster, "front-plan", versions[3]).unwrap();
        assert_eq!(purge_under(cluster, None).rewritten, 2);
        assert_eq!(holders(cluster, MARK), [0; 0]);
    });
}

#[test]
fn a_purge_erases_what_a_draft_s_edit_removed_though_a_kept_version_has_an_edit_of_that_length() {
    tell(Shape::default(), |cluster| {
        cluster.keep_versions(&[("front-plan", Keep::default())]);
        let text = random_bytes(cluster, 40_000);
        let first = save(cluster, "front-plan", &text);
        let copy = Operation::new(key("front-draft"), Action::Copy(Source::new(key("front-plan"))));
        let mut draft = applied(cluster.call(0, batch(vec![copy]))).version(0);
        edit(cluster, "front-plan", first, &vec![b'x'; MARK.len()]);
        for added in [MARK, &vec![b'y'; MARK.len()]] {
            draft = edit(cluster, "front-draft", draft, added);
        }
        applied(cluster.call(0, batch(vec![rename("front-draft", "front-plan")])));
        assert_eq!(purge_under(cluster, None).rewritten, 1);
        assert_eq!(holders(cluster, MARK), [0; 0]);
    });
}

/// Sixty drafts that would not fit if each were whole. The first, which is their base, has the mark, and has been destroyed.
fn tell_of_a_long_history(story: impl Fn(&mut Cluster, &[Version])) {
    let mut shape = Shape::tiny();
    shape.settings.range_max_bytes = 1 << 30;
    tell(shape, |cluster| {
        cluster.keep_versions(&[("", Keep::default())]);
        let text = random_bytes(cluster, 100_000);
        let first = save(cluster, "front-plan", &[MARK, &text].concat());
        let mut versions = Vec::from_iter((0..56).map(|it| save(cluster, "front-plan", &[&[it], &text[..]].concat())));
        (0..4).for_each(|it| versions.push(edit(cluster, "front-plan", versions[versions.len() - 1], &[it; 9])));
        erase(cluster, "front-plan", first).unwrap();
        story(cluster, &versions);
        version(cluster.put(0, "front-other", 500_000));
    });
}

#[test]
fn a_purge_stores_only_one_version_whole_though_the_base_of_all_has_been_destroyed() {
    tell_of_a_long_history(|cluster, versions| {
        let before = history(cluster, "front-plan");
        assert_eq!(purge_under(cluster, None).rewritten, 60);
        assert_eq!(holders(cluster, MARK), [0; 0]);
        cluster.cut_power(1);
        cluster.swap_disk(2, None);
        [1, 2].into_iter().for_each(|node| cluster.start(node));
        cluster.eventually("not verified", Cluster::verify);
        assert!(history(cluster, "front-plan") == before);
        assert!(cluster.nodes().all(|node| cluster.machines[node].media().used_bytes() < 1 << 20));
        erase(cluster, "front-plan", versions[0]).unwrap();
        assert_eq!(purge_under(cluster, None).rewritten, 0);
    });
}

#[test]
fn a_version_that_a_purge_has_made_a_base_can_be_destroyed_and_purged_in_turn() {
    tell_of_a_long_history(|cluster, versions| {
        let values = |cluster: &mut Cluster| Vec::from_iter(history(cluster, "front-plan").into_iter().map(|it| it.1));
        let before = values(cluster);
        let newest = edit(cluster, "front-plan", versions[59], MARK);
        cluster.submit(0, Request::DropBases(Span::prefix(key("front-"))));
        let delay = cluster.dice.spread(ms(10)..ms(300));
        cluster.sleep(delay);
        erase(cluster, "front-plan", newest).unwrap();
        purge_under(cluster, None);
        assert_eq!(holders(cluster, MARK), [0; 0]);
        assert!(values(cluster) == before);
    });
}

#[test]
fn the_purge_of_a_prefix_ends_only_the_points_of_spans_that_reach_into_it() {
    tell(Shape::default(), |cluster| {
        let names = ["users/ada", "users/ada/notes/1", "users/ada/photos/1"];
        names.into_iter().for_each(|name| _ = version(cluster.put(0, name, 100)));
        let mut readers =
            ["users/bob/", "users/cy/notes/", "other/", "", "users/", "users/a", "users/ada/", "users/ada/notes/"]
                .map(|prefix| Reader::new(Span::prefix(key(prefix))));
        readers.iter_mut().for_each(|reader| _ = cluster.pass(0, reader).unwrap());
        names.into_iter().for_each(|name| _ = cluster.delete(0, name).unwrap());
        purge_under(cluster, Some(key("users/ada/")));
        let go_on = readers.map(|mut reader| cluster.pass(0, &mut reader).is_ok());
        assert_eq!(go_on, [true, true, true, false, false, false, false, false]);
    });
}

#[test]
fn a_point_outlasts_the_purges_of_many_other_folders() {
    tell(Shape::default(), |cluster| {
        let mut readers = ["bob/", "0/"].map(|prefix| Reader::new(Span::prefix(key(prefix))));
        readers.iter_mut().for_each(|reader| _ = cluster.pass(0, reader).unwrap());
        for account in 0..12 {
            version(cluster.put(0, &format!("{account}/note"), 100));
            cluster.delete(0, &format!("{account}/note")).unwrap();
            purge_under(cluster, Some(key(&format!("{account}/"))));
        }
        assert_eq!(readers.map(|mut reader| cluster.pass(0, &mut reader).is_ok()), [true, false]);
    });
}

#[test]
fn a_purge_that_is_cut_short_or_fails_hides_no_old_name_from_that_of_another_prefix() {
    for goes_on in [false, true] {
        tell(Shape::default(), |cluster| {
            let names = ["front-inbox/diagnosis", "front-bob/1", "front-ada/1"];
            save(cluster, names[0], b"text");
            names.windows(2).for_each(|it| _ = applied(cluster.call(0, batch(vec![rename(it[0], it[1])]))));
            let mut has_ended = false;
            let fails = |request: &Request| {
                let is_of_moves = matches!(request, Request::EraseMoves(_));
                has_ended |= is_of_moves && !goes_on;
                is_of_moves || has_ended
            };
            assert_ne!(cluster.purge_failing(Some(key("front-bob/")), fails).problems, []);
            cluster.delete(0, names[2]).unwrap();
            purge_under(cluster, Some(key("front-ada/")));
            assert_eq!(holders(cluster, b"diagnosis"), [0; 0]);
        });
    }
}

/// The copy is written anew, as it is between ranges and at a mirror's target.
#[test]
fn the_purge_of_a_prefix_ends_a_scan_that_keeps_the_deleted_original_of_one_of_its_values() {
    let mut shape = Shape::default();
    shape.settings.compression.except = vec!["front-inbox/".into()];
    tell(shape, |cluster| {
        for (name, is_doomed) in [("front-inbox/a", false), ("front-inbox/b", true)] {
            let put = noise(cluster, name, 64 << 12, is_doomed);
            version(cluster.call(0, put));
        }
        let scan = Scan::of(Span::prefix(key("front-inbox/")));
        insist(cluster, Request::Scan { scan, page: PageSize { entries: 1, values: true, room_bytes: u32::MAX } });
        let copy = Operation::new(key("front-account/b"), Action::Copy(Source::new(key("front-inbox/b"))));
        applied(cluster.call(0, batch(vec![copy])));
        ["front-inbox/b", "front-account/b"].into_iter().for_each(|name| _ = cluster.delete(0, name).unwrap());
        purge_under(cluster, Some(key("front-account/")));
        assert_eq!(holders(cluster, MARK), [0; 0]);
    });
}
