//! A backup that succeeds is whole, one that passes its check restores, and neither touches what is not its own.

use crate::{
    harness::{Cluster, Ran, until},
    http::{Node, kv},
    relay::{Relay, Verdict},
};
use oncekv_types::MAX_VALUE_BYTES;
use serde_json::{Value, json};
use std::{
    fs,
    io::Read,
    process::{Child, Command, Stdio},
    sync::{
        Arc, Mutex, Once,
        atomic::{AtomicUsize, Ordering::Relaxed},
        mpsc,
    },
};

fn put_all(cluster: &Cluster, keys: &str, text: &str) {
    keys.split(' ').for_each(|key| drop(cluster.node(1).put(key, text)));
}

/// Starts a backup, and holds it up at its first read of values. It goes on with what is sent to it, or when that is dropped.
fn held_backup(cluster: &Cluster, relay: &Relay, line: &str) -> (Child, mpsc::Sender<Verdict>) {
    let ((arrived, has_arrived), (verdict, awaited)) = (mpsc::channel(), mpsc::channel());
    let awaited = Mutex::new(Some(awaited));
    relay.set(move |line| {
        let Some(awaited) = awaited.lock().unwrap().take_if(|_| line.contains("values=true")) else {
            return Verdict::Pass;
        };
        arrived.send(()).unwrap();
        awaited.recv().unwrap_or(Verdict::Pass)
    });
    let backup = cluster.command(&format!("{line} --endpoint {} --timeout 60s", relay.url)).spawn().unwrap();
    has_arrived.recv().unwrap();
    (backup, verdict)
}

fn succeeds(child: Child) -> bool {
    child.wait_with_output().unwrap().status.success()
}

/// Changes one of a folder's JSON files, with its checksum.
pub fn rewrite(cluster: &Cluster, name: &str, change: impl FnOnce(&mut Value)) {
    let mut contents = serde_json::from_str::<Value>(&cluster.read(name)).unwrap()["contents"].take();
    change(&mut contents);
    let checksum = format!("{:016x}", oncekv_types::checksum(contents.to_string().as_bytes()));
    cluster.write(name, json!({ "checksum": checksum, "contents": contents }).to_string());
}

#[test]
fn a_deleted_backups_command_adds_nothing_to_the_next() {
    let (relay, cluster) = Relay::with_cluster();
    put_all(&cluster, "a b c d", "first");
    cluster.run("backup '' monday.tar").text();
    put_all(&cluster, "a", "again");
    let line = "backup '' latest/ --part-size 5B --jobs 1";
    let (stale, stale_goes_on) = held_backup(&cluster, &relay, &format!("{line} --since monday.tar"));
    fs::remove_dir_all(cluster.path("latest")).unwrap();
    let (new, new_goes_on) = held_backup(&cluster, &relay, line);
    drop(stale_goes_on);
    assert!(!succeeds(stale));
    drop(new_goes_on);
    assert!(succeeds(new));
    assert_eq!(cluster.run("restore latest --into copy/ --json").json()["keys"], 4);
}

#[test]
fn a_part_of_another_backup_fails_the_check() {
    let cluster = Cluster::start("--nodes 1");
    put_all(&cluster, "a b", "text");
    cluster.run("backup '' all/").text();
    // As release 0.3 could write it.
    rewrite(&cluster, "all/backup.json", |manifest| manifest["header"]["id"] = "another".into());
    cluster.run("check-backup all").fails_with("part of another backup");
}

/// The next backup of changes then lists every key.
fn end_all_points(cluster: &Cluster) {
    put_all(cluster, "brief", "text");
    cluster.run("rm brief").text();
    cluster.run("purge").text();
}

#[test]
fn a_chain_whose_full_backup_was_made_anew_after_its_changes_is_refused() {
    let cluster = Cluster::start("--nodes 1");
    put_all(&cluster, "a b", "monday");
    cluster.run("backup '' monday/").text();
    cluster.run("backup '' tuesday.tar --since monday").text();
    put_all(&cluster, "b", "wednesday");
    fs::remove_file(cluster.path("monday/backup.json")).unwrap();
    fs::remove_dir_all(cluster.path("monday/parts")).unwrap();
    cluster.run("backup '' monday/").text();
    cluster.run("check-backup monday tuesday.tar").fails_with("made anew");
    cluster.run("restore monday tuesday.tar --into copy/").fails_with("nothing was restored");
    cluster.run("restore monday --into copy/").text();
    cluster.run("restore tuesday.tar --into copy/").fails_with("nothing was restored");
}

#[test]
fn a_chain_that_lacks_a_listed_value_is_refused() {
    let cluster = Cluster::start("--nodes 1");
    put_all(&cluster, "a b/1 b/2", "monday");
    cluster.run("backup '' monday/").text();
    put_all(&cluster, "a", "tuesday");
    end_all_points(&cluster);
    cluster.run("backup '' tuesday.tar --since monday").text();
    put_all(&cluster, "b/2", "wednesday");

    fs::remove_file(cluster.path("monday/backup.json")).unwrap();
    cluster.run("backup '' monday/").fails_with("has lost its backup.json");
    assert_eq!(fs::read_dir(cluster.path("monday/parts")).unwrap().count(), 2);
    // Now nothing shows that it was ever finished.
    fs::remove_dir_all(cluster.path("monday/parts")).unwrap();
    cluster.run("backup '' monday/").text();
    cluster.run("check-backup monday tuesday.tar").fails_with("\"b/2\"");
    cluster.run("restore monday tuesday.tar --into copy/").fails_with("nothing was restored");
    assert_eq!(cluster.run("restore monday tuesday.tar --prefix b/1 --into copy --json").json()["keys"], 1);
}

#[test]
fn a_backup_that_begins_again_reads_the_buckets_again() {
    let (relay, cluster) = Relay::with_cluster();
    let (backup, verdict) = held_backup(&cluster, &relay, "backup '' all.tar");
    assert_eq!(cluster.node(1).s3(Node::OPEN, "PUT", "/photos", &[], b"").status, 200);
    verdict.send(Verdict::Answer(410, json!({ "error": "scan_gone", "message": "a purge ended it" }))).unwrap();
    assert!(succeeds(backup));
    assert_eq!(cluster.run("restore all.tar --json").json()["buckets"], 1);
}

/// Backs up to a pipe. The first scan breaks off within the large value `c`, and `change` comes before the second.
fn broken_backup_to_a_pipe(change: fn(Node)) -> (Cluster, Ran) {
    let (relay, cluster) = Relay::with_cluster();
    put_all(&cluster, "a b d e", "first");
    cluster.node(1).put("c", vec![1; MAX_VALUE_BYTES + 1]);
    let (scans, node) = (AtomicUsize::new(0), cluster.node(1));
    relay.set(move |line| match line.contains("values=true").then(|| scans.fetch_add(1, Relaxed)) {
        Some(0) => Verdict::CutAfter(5_000_000),
        // This one breaks off before it has caught up with the first.
        Some(1) => Verdict::CutAfter(3_000_000),
        Some(_) => {
            change(node);
            Verdict::Pass
        }
        None => Verdict::Pass,
    });
    let backup = cluster.run(&format!("backup '' --endpoint {}", relay.url));
    cluster.write("all.tar", &backup.out);
    (cluster, backup)
}

#[test]
fn a_backup_to_a_pipe_goes_on_at_a_later_point_if_what_it_has_sent_still_holds() {
    let (cluster, backup) = broken_backup_to_a_pipe(|node| {
        node.put("d", "second");
        node.send("DELETE", &kv("e"), &[], b"");
    });
    assert!(backup.ok, "{}", backup.err);
    assert_eq!(cluster.run("restore all.tar --into copy/ --json").json()["keys"], 4);
    let restored = |key| cluster.node(1).get(&kv(&format!("copy/{key}"))).body;
    assert!(["a", "c", "d"].map(restored) == [b"first".to_vec(), vec![1; MAX_VALUE_BYTES + 1], b"second".to_vec()]);
}

#[test]
fn a_backup_to_a_pipe_never_joins_two_points() {
    let changes: [fn(Node); 4] = [
        |node| drop(node.put("a", "first")),
        |node| drop(node.put("aa", "new")),
        |node| drop(node.send("DELETE", &kv("b"), &[], b"")),
        |node| drop(node.send("DELETE", &kv("c"), &[], b"")),
    ];
    for change in changes {
        let (cluster, backup) = broken_backup_to_a_pipe(change);
        backup.fails_with("has changed since");
        assert!(!cluster.run("check-backup all.tar").ok);
    }
}

#[test]
fn a_backup_names_the_large_value_at_which_it_always_breaks_off() {
    let (relay, cluster) = Relay::with_cluster();
    cluster.node(1).put("film", vec![1; MAX_VALUE_BYTES + 1]);
    relay.set(|_| Verdict::CutAfter(100_000));
    let backup = cluster.run(&format!("backup '' all.tar --endpoint {}", relay.url));
    let last = backup.err.lines().last().unwrap();
    assert!(!backup.ok && last.contains("\"film\""), "{last}");
}

#[test]
fn no_end_of_a_backup_passes_for_another_programs_archive() {
    let cluster = Cluster::start("--nodes 1");
    put_all(&cluster, "a", "text");
    let archive = cluster.run("backup ''").out;
    // The last two blocks alone are release 0.1's backup of no keys.
    for start in (512..archive.len() - 1024).step_by(512) {
        assert!(!cluster.pipe(&archive[start..], "check-backup -").ok, "it passed from {start} on");
    }
}

#[test]
fn a_small_value_of_many_parts_restores() {
    let (cluster, target) = (Cluster::start("--nodes 1"), Cluster::start("--nodes 1"));
    let body = [1u64.to_be_bytes().repeat(200), vec![7; 200]].concat();
    // Together, these and the list of its parts are more than a value's attributes may be.
    let headers = [("Oncekv-Restore", "parts=200"), ("Oncekv-Attributes", &format!("note={}", "x".repeat(8000)))];
    assert_eq!(cluster.node(1).send("PUT", &kv("k"), &headers, &body).status, 200);
    cluster.run("backup '' all.tar").text();
    for into in [&target, &target, &cluster] {
        into.run(&format!("restore {}", cluster.path("all.tar").display())).text();
    }
    let scanned = target.node(1).get("/v1/scan?values=true&attributes=true");
    assert!(scanned.text().contains(&format!("\"parts\":{}", json!(vec![1; 200]))));
}

#[test]
fn a_value_that_has_gained_attributes_is_not_the_saved_one() {
    let cluster = Cluster::start("--nodes 1");
    let values = [("small", vec![1; 10]), ("large", vec![1; MAX_VALUE_BYTES + 1])];
    values.iter().for_each(|(key, value)| drop(cluster.node(1).put(key, value)));
    // No header can say this.
    cluster.node(1).send("PUT", &kv("odd"), &[("Oncekv-Attributes", "content-type=a%0Ab")], b"");
    cluster.run("backup '' all.tar").text();
    cluster.run("restore all.tar").text();
    for (key, value) in values {
        cluster.node(1).send("PUT", &kv(key), &[("Content-Type", "text/html")], &value);
    }
    cluster.run("restore all.tar").fails_with("2 keys had a value other");
}

#[test]
fn parts_that_an_old_node_may_have_left_out_fail_the_backup() {
    let (relay, cluster) = Relay::with_cluster();
    // This is all that release 0.2 tells of an object with unequal parts.
    let headers = [("Oncekv-Restore", "true"), ("Oncekv-Attributes", "s3-etag=00-14")];
    assert_eq!(cluster.node(1).send("PUT", &kv("film"), &headers, &vec![1; MAX_VALUE_BYTES + 1]).status, 200);
    let line = format!("backup '' all.tar --overwrite --endpoint {}", relay.url);
    cluster.run(&line).text();
    let mut status = cluster.node(1).get("/v1/status").json();
    status["nodes"][0]["metrics"]["formats"] = json!({ "required": 2, "active": 2 });
    status["nodes"][0]["metrics"]["release"]["newest_format"] = 2.into();
    relay.set(
        move |line| if line.contains("/v1/status") { Verdict::Answer(200, status.clone()) } else { Verdict::Pass },
    );
    cluster.run(&line).fails_with("a format before 7");
}

#[test]
fn a_backup_deletes_only_its_own_files() {
    let cluster = Cluster::start("--nodes 1");
    cluster.write("office/work/ticket#7", "notes");
    cluster.run("backup '' office/").fails_with("other files");
    assert_eq!(cluster.read("office/work/ticket#7"), "notes");

    cluster.write("disk/lost+found/12", "a file system's own");
    cluster.run("backup '' disk/").text();
    let others = ["disk/parts/invoice#12", "disk/parts/sums", "disk/work/__init__.py"];
    others.iter().for_each(|name| cluster.write(name, ""));
    cluster.run("backup '' disk/ --join").text();
    assert!(others.iter().all(|name| cluster.path(name).exists()));
}

#[test]
fn what_a_killed_backup_left_half_written_goes_before_its_part_is_saved_again() {
    let (relay, cluster) = Relay::with_cluster();
    put_all(&cluster, "a", "text");
    let (mut killed, _held) = held_backup(&cluster, &relay, "backup '' all/");
    killed.kill().and_then(|()| killed.wait()).unwrap();
    let names =
        fs::read_dir(cluster.path("all/work")).unwrap().map(|file| file.unwrap().file_name().into_string().unwrap());
    let part = names.into_iter().find_map(|name| Some(name.strip_suffix(".claim-0")?.to_string())).unwrap();
    let leftover = format!("all/parts/{part}-0badf00d.tar#1");
    cluster.write(&leftover, "half a part");
    let (again, goes_on) = held_backup(&cluster, &relay, "backup '' all/");
    let is_left = cluster.path(&leftover).exists();
    drop(goes_on);
    assert!(succeeds(again) && !is_left);
}

#[test]
fn a_backup_that_takes_its_part_back_leaves_the_other_machines_archive() {
    let (relay, cluster) = Relay::with_cluster();
    put_all(&cluster, "a", "text");
    let (backup, goes_on) = held_backup(&cluster, &relay, "backup '' all/");
    let names =
        fs::read_dir(cluster.path("all/work")).unwrap().map(|file| file.unwrap().file_name().into_string().unwrap());
    let part = names.into_iter().find_map(|name| Some(name.split_once(".claim-0")?.0.to_string())).unwrap();
    // Another machine takes over, so slowly that its claim is never seen touched.
    let theirs = format!("all/parts/{part}-0badf00d.tar#1");
    cluster.write(&format!("all/work/{part}.claim-1"), "");
    cluster.write(&theirs, "half a part");
    let (theirs, (looked, looks)) = (cluster.path(&theirs), mpsc::channel());
    relay.set(move |line| {
        if line.contains("values=true") {
            looked.send(theirs.exists()).unwrap();
        }
        Verdict::Pass
    });
    goes_on.send(Verdict::Answer(400, json!({ "error": "invalid", "message": "the first try fails" }))).unwrap();
    assert!(succeeds(backup));
    assert_eq!(looks.try_iter().last(), Some(true));
}

#[test]
fn a_backup_of_changes_keeps_its_scan_while_its_destination_is_slow() {
    let (relay, cluster) = Relay::with_cluster();
    put_all(&cluster, "a b c", "text");
    cluster.run("backup '' monday.tar").text();
    cluster.node(1).put("b", vec![1; 4 << 20]);
    end_all_points(&cluster);
    let uses = Arc::new(AtomicUsize::new(0));
    let counted = uses.clone();
    relay.set(move |line| {
        counted.fetch_add(line.contains("cursor=").into(), Relaxed);
        Verdict::Pass
    });
    let backup = cluster.command(&format!("backup '' --since monday.tar --endpoint {}", relay.url)).spawn().unwrap();
    // The page and the value take two. Nobody reads the pipe yet.
    until("it uses its cursor while it waits", || uses.load(Relaxed) > 2);
    assert!(succeeds(backup));
}

#[test]
fn a_download_from_a_bucket_goes_on_after_any_number_of_breaks() {
    let cluster = Cluster::start("--nodes 1");
    assert_eq!(cluster.node(1).s3(Node::OPEN, "PUT", "/vault", &[], b"").status, 200);
    cluster.node(1).put("a", vec![1; 1_150_000]);
    let relay = Relay::to(cluster.node(1).s3_port());
    relay.set(|_| Verdict::CutAfter(100_000));
    for line in ["backup a s3://vault/1", "check-backup s3://vault/1"] {
        let mut command = cluster.command(line);
        command.env("AWS_ACCESS_KEY_ID", Node::OPEN.0).env("AWS_SECRET_ACCESS_KEY", Node::OPEN.1);
        assert!(succeeds(command.env("AWS_ENDPOINT_URL", &relay.url).spawn().unwrap()), "{line}");
    }
}

#[test]
fn a_time_before_1970_is_taken_as_1970() {
    let cluster = Cluster::start("--nodes 1");
    cluster.write("old", "text");
    for format in ["gnu", "posix"] {
        let words = ["-cf", "a.tar", "--mtime=@-3600", "--format", format, "old"];
        assert!(Command::new("tar").args(words).current_dir(cluster.path("")).status().unwrap().success());
        cluster.run(&format!("restore a.tar --into {format}/")).text();
        let found = cluster.node(1).get(&kv(&format!("{format}/old")));
        assert_eq!((found.text(), found.header("last-modified")), ("text", "Thu, 01 Jan 1970 00:00:00 GMT"));
    }
}

#[test]
fn an_object_in_a_backup_in_parts_keeps_a_bucket_that_is_deleted_meanwhile() {
    let (relay, cluster) = Relay::with_cluster();
    let node = cluster.node(1);
    assert_eq!(node.s3(Node::OPEN, "PUT", "/photos", &[], b"").status, 200);
    node.put("photos/cat", "meow");
    let (is_saved, deleted) = (cluster.path("all/parts"), Once::new());
    relay.set(move |line| {
        if line.contains("/v1/registries") && is_saved.exists() {
            deleted.call_once(|| {
                node.send("DELETE", &kv("photos/cat"), &[], b"");
                assert_eq!(node.s3(Node::OPEN, "DELETE", "/photos", &[], b"").status, 204);
            });
        }
        Verdict::Pass
    });
    cluster.run(&format!("backup '' all/ --endpoint {}", relay.url)).text();
    assert_eq!(node.get(&kv("photos/cat")).status, 404);
    cluster.run("restore all").text();
    assert_eq!(node.s3(Node::OPEN, "GET", "/photos/cat", &[], b"").text(), "meow");
}

#[test]
fn a_backup_whose_scan_is_ended_for_its_space_says_so() {
    let cluster = Cluster::start("--nodes 1 --set storage.capacity=128MiB");
    let overwrite_all = || {
        for number in 0..80 {
            let value = Vec::from_iter((0..1 << 20).map(|_| rand::random::<u8>()));
            until("a put", || cluster.node(1).send("PUT", &kv(&format!("k{number:02}")), &[], &value).status == 200);
        }
    };
    overwrite_all();
    let mut backup = cluster.command("backup ''").stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    // Its scan has begun, and waits for us.
    backup.stdout.as_mut().unwrap().read_exact(&mut vec![0; 2 << 20]).unwrap();
    overwrite_all();
    let said = String::from_utf8(backup.wait_with_output().unwrap().stderr).unwrap();
    assert!(said.contains("for lack of that space. Back up in parts"), "{said}");
}

#[test]
fn a_backup_that_was_packed_with_a_large_window_is_not_called_damaged() {
    let cluster = Cluster::start("--nodes 1");
    let mut packer = zstd::Encoder::new(Vec::new(), 1).unwrap();
    packer.window_log(28).unwrap();
    std::io::copy(&mut &cluster.run("backup ''").out[..], &mut packer).unwrap();
    cluster.write("all.zst", packer.finish().unwrap());
    cluster.run("check-backup all.zst").fails_with("zstd -dc --long=31");
}
