//! Backups that hold only what a scan since a point gives, and restoring one alone.

use crate::{backups::contents, harness::Cluster, http::kv};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use std::fs;

pub fn put(cluster: &Cluster, keys: &str, text: &str) {
    keys.split(' ').for_each(|key| drop(cluster.node(1).put(key, text)));
}

pub fn remove(cluster: &Cluster, keys: &str) {
    keys.split(' ').for_each(|key| assert_eq!(cluster.node(1).send("DELETE", &kv(key), &[], b"").status, 204));
}

fn counts(cluster: &Cluster, line: &str) -> [u64; 2] {
    let report = cluster.run(&format!("{line} --json")).json();
    ["keys", "deleted"].map(|name| report[name].as_u64().unwrap())
}

/// A cluster with a full backup `0.tar` of these keys, another that it was restored into, and the first one's folder.
fn with_standby(keys: &str) -> (Cluster, Cluster, String) {
    let [cluster, standby] = [(); 2].map(|()| Cluster::start("--nodes 1"));
    put(&cluster, keys, "first");
    cluster.run("backup '' 0.tar").text();
    let folder = cluster.path("").display().to_string();
    standby.run(&format!("restore {folder}0.tar")).text();
    (cluster, standby, folder)
}

#[test]
fn a_backup_of_changes_neither_lists_nor_reads_the_keys_that_are_unchanged() {
    let cluster = Cluster::start("--nodes 1");
    (0..600).for_each(|_| drop(cluster.node(1).put(&format!("{:x}", rand::random::<u128>()).repeat(2), "value")));
    cluster.run("backup '' 0.tar").text();
    cluster.run("backup '' 0/ --part-size 1KB").text();
    put(&cluster, "new", "value");
    // Only the ends of the earlier archive are left, and only the manifest of the earlier parts.
    let mut archive = fs::read(cluster.path("0.tar")).unwrap();
    let summary_at = archive.len() - (4 << 10);
    archive[4 << 10..summary_at].fill(0);
    cluster.write("0.tar", archive);
    fs::remove_dir_all(cluster.path("0/parts")).unwrap();
    assert_eq!(counts(&cluster, "backup '' 1.tar --since 0.tar"), [1, 0]);
    assert_eq!(counts(&cluster, "backup '' 1/ --since 0/ --part-size 1KB"), [1, 0]);
    assert!(fs::metadata(cluster.path("1.tar")).unwrap().len() < 12_000);
}

#[test]
fn changes_are_restored_alone_only_on_top_of_the_backup_before_them() {
    let (cluster, standby, folder) = with_standby("a b c");
    let untouched = standby.node(1).get(&kv("c")).header("etag").to_owned();
    put(&cluster, "a d", "second");
    remove(&cluster, "b");
    cluster.run("backup '' 1.tar --since 0.tar").text();
    put(&cluster, "a", "third");
    cluster.run("backup '' 2.tar --since 1.tar").text();

    standby.run(&format!("restore {folder}2.tar --overwrite")).fails_with("last restore was not of the backup before");
    standby.run(&format!("restore {folder}1.tar --into copy/")).fails_with("last restore was not of the backup before");
    assert_eq!(counts(&standby, &format!("restore {folder}1.tar")), [2, 1]);
    assert_eq!(counts(&standby, &format!("restore {folder}1.tar")), [2, 1]);
    standby.pipe(&fs::read(cluster.path("2.tar")).unwrap(), "restore -").text();
    standby.run(&format!("restore {folder}1.tar")).fails_with("nothing was restored");
    assert_eq!(contents(&standby), contents(&cluster));
    assert_eq!(standby.node(1).get(&kv("c")).header("etag"), untouched);
}

#[test]
fn changes_go_on_top_of_what_clients_have_written_only_with_overwrite() {
    let (cluster, standby, folder) = with_standby("a b c d");
    put(&standby, "a b", "own");
    standby.pipe(b" and own", "put --append c").text();
    put(&cluster, "a c d e", "second");
    remove(&cluster, "b");
    cluster.run("backup '' 1.tar --since 0.tar").text();
    let own = contents(&standby);
    for option in ["", "--keep-existing"] {
        standby.run(&format!("restore {folder}1.tar {option}")).fails_with("give --overwrite");
    }
    assert_eq!(contents(&standby), own);
    standby.run(&format!("restore {folder}1.tar --overwrite")).text();
    assert_eq!(contents(&standby), contents(&cluster));
}

#[test]
fn after_a_purge_the_last_backup_is_still_enough_and_only_changed_values_are_saved() {
    let (cluster, standby, folder) = with_standby("a b c d");
    put(&cluster, "e", "second");
    cluster.run("backup '' 1.tar --since 0.tar").text();
    put(&cluster, "a", "third");
    remove(&cluster, "b e");
    cluster.run("purge").text();
    remove(&cluster, "c");
    assert_eq!(counts(&cluster, "backup '' 2.tar --since 1.tar"), [1, 1]);

    standby.run(&format!("restore {folder}1.tar")).text();
    assert_eq!(counts(&standby, &format!("restore {folder}2.tar")), [1, 3]);
    assert_eq!(contents(&standby), contents(&cluster));
    standby.run(&format!("restore {folder}0.tar {folder}1.tar --overwrite")).text();
    standby.run(&format!("restore {folder}2.tar --overwrite")).fails_with("lacks some deletes");
    assert_eq!(counts(&standby, &format!("restore {folder}2.tar --overwrite --delete-unlisted")), [1, 3]);
    assert_eq!(contents(&standby), contents(&cluster));
    standby.run(&format!("restore {folder}0.tar {folder}1.tar --overwrite")).text();
    assert_eq!(counts(&standby, &format!("restore {folder}0.tar {folder}1.tar {folder}2.tar --overwrite")), [2, 3]);
    assert_eq!(contents(&standby), contents(&cluster));
}

#[test]
fn a_chain_goes_on_from_the_cluster_that_it_was_restored_into() {
    let (cluster, standby, folder) = with_standby("a b c");
    cluster.run("backup '' 1.tar --since 0.tar").text();
    remove(&standby, "b");
    assert_eq!(counts(&standby, &format!("backup '' {folder}2.tar --since {folder}1.tar")), [2, 0]);
    cluster.run("restore 0.tar 1.tar 2.tar --overwrite").text();
    assert_eq!(contents(&cluster), contents(&standby));
}

#[test]
fn any_mix_of_files_parts_and_purges_restores_as_a_chain_and_one_by_one() {
    let [cluster, standby] = [(); 2].map(|()| Cluster::start("--nodes 1"));
    let (mut rng, mut chain) = (StdRng::seed_from_u64(1), Vec::<String>::new());
    let values = |cluster: &Cluster, prefix: &str| {
        let keys = cluster.run(&format!("ls {prefix}"));
        Vec::from_iter(
            keys.text()
                .lines()
                .map(|key| (key[prefix.len()..].to_owned(), cluster.node(1).get(&kv(key)).text().to_owned())),
        )
    };
    for round in 0..24 {
        for _ in 0..if round == 0 { 80 } else { rng.random_range(0..12) } {
            let key = format!("{}/{:02}", ["j", "k", "k", "l"].choose(&mut rng).unwrap(), rng.random_range(0..20));
            if rng.random_bool(0.3) {
                remove(&cluster, &key)
            } else {
                put(&cluster, &key, &format!("round {round:02}"))
            }
        }
        if round % 7 == 6 {
            cluster.run("purge").text();
        }
        let (ending, part_bytes) =
            ([".tar", "/", "/"].choose(&mut rng).unwrap(), [8, 40, 400].choose(&mut rng).unwrap());
        let name = format!("{}{ending}", cluster.path(&round.to_string()).display());
        let since = chain.last().map(|last| format!("--since {last}")).unwrap_or_default();
        cluster.run(&format!("backup '' {name} --part-size {part_bytes}B {since}")).text();
        standby.run(&format!("restore {name} --prefix k/ --into warm/ --standby")).text();
        chain.push(name);
        standby.run(&format!("restore {} --prefix k/ --into cold/{round}/", chain.join(" "))).text();
        for prefix in ["warm/", &format!("cold/{round}/")] {
            assert_eq!(values(&standby, prefix), values(&cluster, "k/"), "in round {round}");
        }
        let checked = cluster.run(&format!("check-backup {} --json", chain.join(" "))).json();
        assert_eq!(checked["keys"], cluster.run("ls").text().lines().count());
    }
}

#[test]
fn files_and_parts_are_compressed_and_chain_with_plain_ones() {
    let [cluster, standby] = [(); 2].map(|()| Cluster::start("--nodes 1"));
    let (text, mut chain) = (crate::deltas::words(700_000), Vec::<String>::new());
    for (name, options, is_small) in
        [("0.tar", "", false), ("1.tar.zst", "", true), ("2/", "", true), ("3/", "--compress none", false)]
    {
        cluster.node(1).put(name, &text);
        let since = chain.last().map(|last| format!("--since {last}")).unwrap_or_default();
        cluster.run(&format!("backup '' {name} {options} {since}")).text();
        let files =
            fs::read_dir(cluster.path(name).join("parts")).into_iter().flatten().map(|file| file.unwrap().path());
        let bytes: u64 = files.chain([cluster.path(name)]).map(|file| fs::metadata(file).unwrap().len()).sum();
        assert_eq!(bytes < text.len() as u64 / 2, is_small, "{name} has {bytes} bytes");
        chain.push(cluster.path(name).display().to_string());
    }
    standby.run(&format!("restore {}", chain.join(" "))).text();
    assert!(contents(&standby) == contents(&cluster));
    let piped = zstd::decode_all(&cluster.run("backup '' --compress zstd").out[..]).unwrap();
    assert_eq!(piped.len(), cluster.run("backup ''").out.len());
}
