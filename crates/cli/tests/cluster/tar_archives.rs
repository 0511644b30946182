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
        // As bsdtar writes it to a pipe.
        "dd if=bsdtar.tgz of=a bs=10240 conv=sync status=none",
        "tar -C in -cJf a note sub",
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
        let is_compressed = matches!(fs::read(cluster.path("a")).unwrap()[0], 0x1f | 0xfd);
        let piped = if is_compressed { fs::read(cluster.path("a")).unwrap() } else { [piped, vec![0; 700]].concat() };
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
fn what_is_no_file_is_named_and_the_files_are_restored() {
    let cluster = Cluster::start("--nodes 1");
    shell(
        &cluster,
        "mkdir in && cd in && echo old > note && echo old > gone && mkfifo pipe && tar -cf ../a note gone pipe -C / dev/null &&
        rm gone && ln -s note gone && ln -P gone twin && tar -rf ../a gone twin",
    );
    for ran in [cluster.run("restore a"), cluster.pipe(&fs::read(cluster.path("a")).unwrap(), "restore")] {
        assert!(
            ran.ok
                && ["gone", "twin", "pipe", "dev/null"].iter().all(|it| ran.err.contains(&format!("Skipped {it:?}"))),
            "{}",
            ran.err
        );
    }
    assert_eq!(keys(&cluster, ""), [("note".into(), b"old\n".into())].into());

    shell(&cluster, r"cd in && echo x > $(printf 'caf\351') && ln caf* cafe && tar -cf ../b $(printf 'caf\351') cafe");
    cluster.run("restore b").fails_with(r"caf\xe9");
    assert_eq!(cluster.run("get cafe").text(), "x\n");

    shell(&cluster, "tar -cf empty -T /dev/null && tar -czf empty.gz -T /dev/null");
    for name in ["empty", "empty.gz"] {
        assert_eq!(cluster.run(&format!("restore {name} --json")).json()["keys"], 0);
        cluster.run(&format!("check-backup {name}")).fails_with("zeros");
    }
}

#[test]
fn a_damaged_or_partial_archive_is_refused_whole() {
    let cluster = Cluster::start("--nodes 1");
    shell(&cluster, MAKE_FILES);
    cluster.node(1).put("note", "saved");
    cluster.run("backup '' ours.tar").text();
    cluster.run("rm --all").text();
    let refusals = [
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
        ("head -c $(wc -c < ours.tar) /dev/zero > a", "zeros"),
        ("head -c 10752 /dev/zero | gzip > a", "zeros"),
        ("tar -C in -czf a note; printf '\\0\\0more' >> a", "end of file"),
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

#[test]
fn a_name_that_tar_would_change_is_reported_or_kept() {
    let cluster = Cluster::start("--nodes 1");
    shell(&cluster, "touch a q; tar -cPf odd.tar --transform='s,^a,/srv/a,;s,^q,p//q,' a q");
    let ran = cluster.run("restore odd.tar --into unpacked:");
    assert!(ran.ok && ran.err.contains(r#""/srv/a" is "srv/a""#), "{}", ran.err);
    cluster.run("restore odd.tar --into exact: --exact-names").text();
    assert_eq!(cluster.run("ls").text(), "exact:/srv/a\nexact:p//q\nunpacked:p/q\nunpacked:srv/a\n");
}

/// One member, with these extended records, that claims to be `size` bytes long.
fn member(path: &str, records: &[(&str, &str)], size: u64, contents: &[u8]) -> Vec<u8> {
    let mut tar = tar::Builder::new(Vec::new());
    let records = records.iter().copied().chain([("path", path)]);
    tar.append_pax_extensions(records.map(|(name, text)| (name, text.as_bytes()))).unwrap();
    let mut header = tar::Header::new_ustar();
    header.set_path("short").unwrap();
    header.set_mode(0o644);
    header.set_uid(0);
    header.set_gid(0);
    header.set_mtime(0);
    header.set_size(size);
    header.set_cksum();
    tar.append(&header, contents).unwrap();
    tar.get_ref().clone()
}

/// Runs a command that may have 300 MB of data and write files of 10 MB. Gives its errors, or `None` if it succeeds.
fn confined(cluster: &Cluster, line: &str) -> Option<String> {
    let script = format!("ulimit -d 300000; ulimit -f 20000; cat a | {} {line}", env!("CARGO_BIN_EXE_oncekv"));
    let output = Command::new("sh").args(["-c", &script]).current_dir(cluster.path("")).output().unwrap();
    (!output.status.success()).then(|| String::from_utf8_lossy(&output.stderr).into())
}

#[test]
fn huge_claims_in_a_small_archive_fill_neither_memory_nor_the_temporary_folder() {
    let cluster = Cluster::start("--nodes 1");
    cluster.run("backup '' ours.tar").text();
    let our_header = fs::read(cluster.path("ours.tar")).unwrap()[..4 * 512].to_vec();
    let packed = |bytes: &[u8]| zstd::encode_all(bytes, 1).unwrap();
    let gib_of_zeros = packed(&vec![0; 16 << 20]).repeat(64);
    let then_zeros = |start: &[&[u8]]| [packed(&start.concat()), gib_of_zeros.clone()].concat();
    let our_key = [("SCHILY.xattr.user.oncekv.key", "k"), ("SCHILY.xattr.user.oncekv.checksum", "0")];
    let long_names = (0..30).flat_map(|number| packed(&member(&format!("{number:x<60000}").repeat(250), &[], 0, b"")));
    let sparse = |size| {
        [("GNU.sparse.major", "1"), ("GNU.sparse.minor", "0"), ("GNU.sparse.name", "s"), ("GNU.sparse.realsize", size)]
    };
    let listing = member(".oncekv/keys.jsonl.zst", &[], 1 << 30, b"");
    let endless_line = packed(&vec![b' '; 16 << 20]).repeat(64);
    let listing_of_one_line = member(".oncekv/keys.jsonl.zst", &[], endless_line.len() as u64, &endless_line);
    let refusals = [
        (then_zeros(&[&member("huge", &[], 2 << 40, b"")]), "1 TiB"),
        (then_zeros(&[&member("cut", &[], 2 << 30, b"")]), "incomplete"),
        (then_zeros(&[&member("s", &sparse("9000000000000"), 512, b"0\n")]), "1 TiB"),
        (then_zeros(&[&member("s", &sparse("1"), 1 << 30, b"")]), "headers are over"),
        (long_names.collect(), "a name in the archive"),
        (then_zeros(&[&our_header, &member("k", &our_key, 1 << 30, b"")]), "damaged"),
    ];
    for (archive, cause) in refusals {
        cluster.write("a", archive);
        for line in ["check-backup a", "check-backup -"] {
            let errors = confined(&cluster, line).expect("it is refused");
            assert!(errors.contains(cause), "{line}: expected {cause:?}, and got {errors:.300}");
        }
    }
    for archive in [then_zeros(&[&our_header, &listing]), then_zeros(&[&our_header, &listing_of_one_line])] {
        cluster.write("a", archive);
        let errors = confined(&cluster, "check-backup a a").expect("it is refused");
        assert!(errors.contains("list of keys is damaged"), "{errors:.300}");
    }
    shell(&cluster, "rm a; truncate -s 500G big; ln big twin; tar -cSf a big twin; rm big twin");
    assert_eq!(confined(&cluster, "check-backup -"), None);
}
