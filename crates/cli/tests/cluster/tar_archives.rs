//! `restore` gives what `tar -x` gives, or refuses with the cause; and `tar` unpacks any backup. These run GNU tar.

use crate::{
    harness::{Cluster, awkward_keys},
    http::kv,
};
use std::{collections::BTreeMap, fs, process::Command};
use walkdir::WalkDir;

/// Holes at each end and between many stretches, a hard link, a long name, and one that is not ASCII.
const MAKE_FILES: &str =
    "mkdir -p in/sub && cd in && echo old > note && ln note sub/link && echo x > é && touch empty &&
    echo long > sub/$(printf %0200d 7) && truncate -s 1M hole && truncate -s 9M sparse &&
    for at in $(seq 40); do echo $at | dd of=sparse bs=200K seek=$at conv=notrunc status=none; done";

#[track_caller]
fn shell(cluster: &Cluster, script: &str) {
    let output = Command::new("sh").args(["-ec", script]).current_dir(cluster.path("")).output().unwrap();
    assert!(output.status.success(), "{script}: {}", String::from_utf8_lossy(&output.stderr));
}

fn files(cluster: &Cluster, folder: &str) -> BTreeMap<String, Vec<u8>> {
    let root = cluster.path(folder);
    let files = WalkDir::new(&root).into_iter().map(Result::unwrap).filter(|entry| entry.file_type().is_file());
    files
        .map(|it| (it.path().strip_prefix(&root).unwrap().display().to_string(), fs::read(it.path()).unwrap()))
        .collect()
}

fn keys(cluster: &Cluster, prefix: &str) -> BTreeMap<String, Vec<u8>> {
    let lines = cluster.node(1).get(&format!("/v1/scan?prefix={prefix}")).lines();
    let keys = lines.iter().filter_map(|line| line["key"].as_str());
    keys.map(|key| (key[prefix.len()..].into(), cluster.node(1).get(&kv(key)).body)).collect()
}

#[test]
fn other_programs_archives_give_what_tar_gives() {
    let cluster = Cluster::start("--nodes 1");
    shell(&cluster, MAKE_FILES);
    // Made by `bsdtar -czf` from the same files. `note` has an extended attribute whose text has line ends and a path.
    cluster.write("bsdtar.tgz", include_bytes!("../formats/bsdtar.tar.gz"));
    let makers = [
        "cp bsdtar.tgz a",
        "tar -C in -cSf a --format=gnu --label=Monday .",
        "tar -C in -cSf a --format=posix --label=Monday .",
        "tar -C in -cSf a --format=posix --sparse-version=0.0 .",
        "tar -C in -cSf a --format=posix --sparse-version=0.1 .",
        "tar -C in -czf a --listed-incremental=state --exclude=sparse .",
        "tar -C in -cf a --format=v7 note sub/link",
        "tar -C in -cPf a --format=ustar --transform=s,^,//x/./, note sub/link",
        "truncate -s 17M big && echo end >> big && ln big twin && tar -cSf a --format=posix big twin",
        // The link keeps the old text.
        "tar -C in -cf a note sub/link && mkdir new && echo new > new/note && tar -C new -rf a note",
        "tar -C in -cf a note && mkdir -p later/note && tar -C later -rf a note && tar -C in -rf a empty",
    ];
    for (number, maker) in makers.iter().enumerate() {
        shell(&cluster, &format!("rm -rf a out; {maker}; mkdir out; tar -C out -xf a"));
        let expected = files(&cluster, "out");
        assert!(!expected.is_empty());
        // The second run finds every key as it should be.
        cluster.run(&format!("restore a --into file{number}/")).text();
        cluster.run(&format!("restore a --into file{number}/")).text();
        let piped = zstd::encode_all(&fs::read(cluster.path("a")).unwrap()[..], 1).unwrap();
        let is_gzip = fs::read(cluster.path("a")).unwrap().starts_with(b"\x1f\x8b");
        let piped = if is_gzip { fs::read(cluster.path("a")).unwrap() } else { piped };
        cluster.pipe(&piped, &format!("restore --into pipe{number}/")).text();
        for prefix in [format!("file{number}/"), format!("pipe{number}/")] {
            assert!(keys(&cluster, &prefix) == expected, "{maker}: {:?}", keys(&cluster, &prefix).keys());
        }
    }
    shell(&cluster, "tar -C in -cf dated --mtime=@1000000000 note");
    cluster.run("restore dated").text();
    assert_eq!(cluster.run("ls note --json").json()["modified"], "2001-09-09T01:46:40.000Z");
}

#[test]
fn what_tar_would_not_give_as_plain_files_is_refused_whole() {
    let cluster = Cluster::start("--nodes 1");
    shell(&cluster, MAKE_FILES);
    cluster.node(1).put("note", "saved");
    cluster.run("backup '' ours.tar").text();
    cluster.run("rm --all").text();
    let refusals = [
        ("ln -s note in/soft; tar -C in -cf a note soft", "symbolic link"),
        ("mkfifo in/pipe; tar -C in -cf a note pipe", "not a regular file"),
        ("tar -C in -cf a note sub/link; tar --delete -f a note", "hard link"),
        ("tar -C in/sub -cPf a link ../empty", "`..`"),
        ("tar -C in -cf b note; cat b b > a", "another follows it"),
        ("tar -C in -cf b note hole; head -c 20480 b > a", "incomplete"),
        ("tar -C in -czf b note; head -c -4 b > a", "end of file"),
        ("tar -C in -cM -L 600 -f b -f a hole", "another volume"),
        ("tar -C in -cf a --format=posix --pax-option=path=other note", "global header"),
        ("printf '\\3757zXZ\\0' > a", "xz -dc"),
        ("cp ours.tar a; tar -C in -rf a note", "added to the backup"),
        ("cp ours.tar a; tar --delete -f a note", "missing from the backup"),
        ("tar -C in -cf a empty; tar -Af a ours.tar", "from a backup"),
        (": > a", "empty"),
    ];
    for (maker, cause) in refusals {
        shell(&cluster, &format!("rm -f a b; {maker}"));
        cluster.run("restore a").fails_with(cause);
        cluster.run("check-backup a").fails_with(cause);
    }
    assert_eq!(cluster.run("ls").text(), "");
}

#[test]
fn tar_unpacks_a_backup_of_any_keys() {
    let (cluster, mut keys) = (Cluster::start("--nodes 1"), awkward_keys());
    let long = |length| "k".repeat(length);
    keys.extend(["a.txt", "a/b/c", "plain/file", ".oncekv", ".oncekv/keys/a%2Fb"].map(String::from));
    keys.extend([long(255), long(256), long(508), long(509), format!("{}/x", long(255))]);
    keys.iter().for_each(|key| drop(cluster.node(1).put(key, key)));
    cluster.run("backup '' all.tar").text();
    shell(&cluster, "mkdir out; tar -C out -xf all.tar");
    let files = files(&cluster, "out");
    assert!(files["a"] == b"a" && files["plain/file"] == b"plain/file" && files[".oncekv/keys/a%2Fb"] == b"a/b");
    assert!(keys.iter().all(|key| files.values().any(|value| value == key.as_bytes())));
}

#[test]
fn of_two_files_with_one_name_in_an_archive_the_later_is_restored() {
    let (cluster, mut tar) = (Cluster::start("--nodes 1"), tar::Builder::new(Vec::new()));
    for value in [vec![b'x'; 8 << 20], b"later".into()] {
        let mut header = tar::Header::new_gnu();
        header.set_size(value.len() as u64);
        tar.append_data(&mut header, "twice", &value[..]).unwrap();
    }
    cluster.pipe(&tar.into_inner().unwrap(), "restore --overwrite").text();
    assert_eq!(cluster.run("get twice").text(), "later");
}
