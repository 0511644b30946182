//! `backup`, `restore` and `check-backup`, with our own archives.

use crate::{
    harness::{Cluster, awkward_keys, until},
    http::{Node, kv},
};
use rustix::process::{Pid, Signal, kill_process};
use rusty_s3::S3Action;
use serde_json::{Value, json};
use std::{
    fs,
    process::{Child, Output},
    sync::atomic::{AtomicBool, Ordering},
    thread,
    time::Duration,
};

/// Each key's record, value and attributes, but not its version.
pub fn contents(cluster: &Cluster) -> Vec<(Value, Vec<u8>)> {
    let mut records = cluster.node(1).get("/v1/scan?attributes=true").lines();
    records.pop();
    let with_value = |mut record: Value| {
        record["version"].take();
        let value = cluster.node(1).get(&kv(record["key"].as_str().unwrap())).body;
        (record, value)
    };
    records.into_iter().map(with_value).collect()
}

fn load(cluster: &Cluster, size: &str) {
    cluster.run(&format!("bench --size 40KB --load {size} --steady 0 --prefix b/ --keep")).text();
    cluster.until_status("there are several ranges", |status| status["ranges"].as_u64() > Some(4));
}

fn succeeded(child: Child) -> Value {
    let Output { status, stdout, stderr } = child.wait_with_output().unwrap();
    assert!(status.success(), "{}", String::from_utf8_lossy(&stderr));
    serde_json::from_slice(&stdout).unwrap()
}

#[test]
fn a_backup_restores_keys_values_and_attributes() {
    let (cluster, keys) = (Cluster::start("--nodes 1"), awkward_keys());
    let (node, headers) = (cluster.node(1), [("Content-Type", "a/b"), ("Oncekv-Attributes", "owner=%C3%A9")]);
    for key in &keys {
        node.send("PUT", &kv(key), &headers, key.repeat(300).as_bytes());
    }
    assert_eq!(cluster.run("backup '' all.tar --json").json()["keys"], keys.len());
    cluster.run("rm --all").text();
    cluster.run("backup '' all.tar").fails_with("--overwrite");

    let archive = fs::read(cluster.path("all.tar")).unwrap();
    cluster.write("cut.tar", &archive[..archive.len() / 2]);
    cluster.run("restore cut.tar").fails_with("nothing was restored");
    assert_eq!(cluster.run("ls").text(), "");

    assert_eq!(cluster.run("restore all.tar --json").json()["keys"], keys.len());
    for key in &keys {
        let answer = node.get(&kv(key));
        assert!(answer.text() == key.repeat(300) && headers.iter().all(|(name, text)| answer.header(name) == *text));
    }
    node.put("a/b", "newer");
    cluster.run("restore all.tar").fails_with("1 key had a value other");
    assert_eq!(node.get(&kv("a/b")).text(), "newer");
    cluster.run("restore all.tar --overwrite").text();
    assert_eq!(node.get(&kv("a/b")).text(), "a/b".repeat(300));

    node.put("copy/b", "newer");
    let copied =
        cluster.pipe(&cluster.run("backup a/").out, "restore --prefix a/ --into copy/ --keep-existing --json").json();
    assert!(copied["keys"] == 2 && copied["skipped"] == 1 && node.get(&kv("copy/b")).text() == "newer");
}

#[test]
fn a_date_that_two_values_had_proves_nothing_after_a_restore_elsewhere() {
    let (source, target) = (Cluster::start("--nodes 1"), Cluster::start("--nodes 1"));
    for (key, time) in [("once", "00.100"), ("twice", "00.100"), ("twice", "00.700")] {
        let headers = [("Oncekv-Modified", &*format!("2020-01-01T00:00:{time}Z"))];
        source.node(1).send("PUT", &kv(key), &headers, time.as_bytes());
    }
    target.pipe(&source.run("backup ''").out, "restore").text();
    assert_eq!(target.run("ls --json").text().matches("2020-01-01T00:00:00.700Z").count(), 1);
    let since = [("If-Unmodified-Since", "Wed, 01 Jan 2020 00:00:00 GMT")];
    assert_eq!(["once", "twice"].map(|key| target.node(1).send("GET", &kv(key), &since, b"").status), [200, 412]);
}

#[test]
fn a_deleted_value_that_is_restored_has_its_own_date_hold() {
    let cluster = Cluster::start("--nodes 1");
    let node = cluster.node(1);
    node.put("a", "text");
    let (date, archive) = (node.get(&kv("a")).header("last-modified").to_owned(), cluster.run("backup ''").out);
    cluster.run("rm --all").text();
    cluster.pipe(&archive, "restore").text();
    assert_eq!(node.send("GET", &kv("a"), &[("If-Unmodified-Since", &date)], b"").status, 200);
}

#[test]
fn a_new_cluster_at_the_same_address_does_not_finish_the_old_ones_backup() {
    let mut cluster = Cluster::start("--nodes 1");
    cluster.node(1).put("a", "text");
    cluster.run("backup '' all/").text();
    fs::remove_file(cluster.path("all/backup.json")).unwrap();
    fs::remove_dir_all(cluster.path("all/parts")).unwrap();
    assert!(cluster.stop());
    fs::rename(cluster.path("data"), cluster.path("old")).unwrap();
    cluster.try_start("--nodes 1 --set storage.capacity=1GiB").unwrap();
    cluster.run("backup '' all/").fails_with("another cluster");
    assert!(cluster.stop());
    fs::remove_dir_all(cluster.path("data")).unwrap();
    fs::rename(cluster.path("old"), cluster.path("data")).unwrap();
    cluster.try_start("--nodes 1").unwrap();
    assert_eq!(cluster.run("backup '' all/ --json").json()["keys"], 1);
}

#[test]
fn thousands_of_unequal_parts_keep_their_boundaries() {
    let (cluster, target) = (Cluster::start("--nodes 1"), Cluster::start("--nodes 1"));
    // Too long a list for an attribute. S3 would want 5 MiB a part, so this is put as a restore puts it.
    let sizes: Vec<u64> = (0..2000).map(|number| if number == 1 { 17 << 20 } else { 1000 + number }).collect();
    let mut value = vec![0; sizes.iter().sum::<u64>() as usize];
    rand::fill(&mut value[..]);
    let body: Vec<u8> = sizes.iter().flat_map(|size| size.to_be_bytes()).chain(value.clone()).collect();
    let put =
        |parts, body: &[u8]| cluster.node(1).send("PUT", &kv("films/a"), &[("Oncekv-Restore", parts)], body).status;
    assert_eq!([put("parts=0", b""), put("parts=10001", b""), put("parts=2", b"short")], [400; 3]);
    assert_eq!([put("parts=1", b"\0\0\0\0\0\0\0\x02a"), put("parts=1", b"\0\0\0\0\0\0\0\x02abc")], [400; 2]);
    assert_eq!(put("parts=2000", &body), 200);
    assert_eq!(cluster.node(1).s3(Node::OPEN, "PUT", "/films", &[], b"").status, 200);

    cluster.run("backup '' all.tar").text();
    // The second run finds it as it should be.
    for _ in 0..2 {
        target.run(&format!("restore {}", cluster.path("all.tar").display())).text();
    }
    assert!(target.run("get films/a").out == value);
    let endpoint = format!("http://127.0.0.1:{}", target.node(1).s3_port());
    let bucket = rusty_s3::Bucket::new(endpoint.parse().unwrap(), rusty_s3::UrlStyle::Path, "films", "any").unwrap();
    let credentials = rusty_s3::Credentials::new(Node::OPEN.0, Node::OPEN.1);
    for number in [1, 3, 2000] {
        let mut get = bucket.get_object(Some(&credentials), "a");
        get.query_mut().insert("partNumber", number.to_string());
        let agent = ureq::Agent::config_builder().proxy(None).build().new_agent();
        let mut answer = agent.get(get.sign(Duration::from_secs(600)).as_str()).call().unwrap();
        let start = sizes[..number - 1].iter().sum::<u64>() as usize;
        assert_eq!(answer.headers()["x-amz-mp-parts-count"], "2000");
        assert!(answer.body_mut().read_to_vec().unwrap() == value[start..][..sizes[number - 1] as usize]);
    }
}

#[test]
fn a_chain_brings_back_changes_deletes_and_times() {
    let (cluster, target) = (Cluster::start("--nodes 1"), Cluster::start("--nodes 1"));
    let (node, at) = (cluster.node(1), |name: &str| cluster.path(name).display().to_string());
    let counts = |line: &str| {
        ["keys", "deleted"].map({
            let report = cluster.run(&format!("{line} --json")).json();
            move |name| report[name].as_u64().unwrap()
        })
    };
    let put = |keys: &str, text: &str| keys.split(' ').for_each(|key| drop(node.put(key, text)));
    let remove = |keys: &str| keys.split(' ').for_each(|key| _ = cluster.run(&format!("rm {key}")).text());
    put("a b c d e f z", "first");
    assert_eq!(counts("backup '' 0.tar"), [7, 0]);
    put("a c d new", "second");
    remove("b e z");
    // No clock is trusted to say what has changed.
    node.send("PUT", &kv("f"), &[("Oncekv-Modified", "1999-01-01T00:00:00Z")], b"backdated");
    assert_eq!(counts("backup '' 1/ --since 0.tar --part-size 12B"), [5, 3]);
    put("b d", "third");
    remove("a new");
    assert_eq!(counts("backup '' 2.tar --since 1"), [2, 2]);
    assert_eq!(counts("backup '' 3.tar --since 2.tar"), [0, 0]);

    let [full, one, two, three] = ["0.tar", "1", "2.tar", "3.tar"].map(at);
    let chain = format!("{full} {one} {two} {three}");
    assert_eq!(target.run(&format!("check-backup {chain} --json")).json()["keys"], 4);
    assert!(target.run(&format!("check-backup {two}")).text().contains("only changes"));
    target.run(&format!("restore {two}")).fails_with("only changes");
    target.run(&format!("restore {full} {two}")).fails_with("leave none out");
    target.run(&format!("restore {one} {full}")).fails_with("in order");
    cluster.run("backup a x.tar --since 0.tar").fails_with("prefix");
    cluster.run("backup '' 0.tar --since 0.tar --overwrite").fails_with("itself");

    target.run(&format!("restore {chain}")).text();
    assert_eq!(contents(&target), contents(&cluster));
    target.run(&format!("restore {full} --overwrite")).text();
    target.run(&format!("restore {chain}")).fails_with("7 keys had a value other");
    target.pipe(&fs::read(&three).unwrap(), &format!("restore {full} {one} {two} - --overwrite")).text();
    assert_eq!(contents(&target), contents(&cluster));
}

#[test]
fn a_backup_of_changes_is_one_point_in_time() {
    let cluster = Cluster::start("--set range.max_size=1MiB");
    load(&cluster, "6MB");
    let (keys, stop) = (["a", "b/u00000000/f3/x", "z"], AtomicBool::new(false));
    keys.iter().for_each(|key| drop(cluster.node(1).put(key, "0")));
    cluster.run("backup '' 0.tar").text();
    thread::scope(|scope| {
        scope.spawn(|| {
            for round in (1..).take_while(|_| !stop.load(Ordering::Relaxed)) {
                keys.iter().for_each(|key| drop(cluster.node(2).put(key, round.to_string())));
            }
        });
        let runs: Vec<_> = (1..=5).map(|it| cluster.run(&format!("backup '' {it}.tar --since 0.tar"))).collect();
        stop.store(true, Ordering::Relaxed);
        runs.iter().for_each(|ran| _ = ran.text());
    });
    for number in 1..=5 {
        assert!(fs::metadata(cluster.path(&format!("{number}.tar"))).unwrap().len() < 20_000);
        let rounds = keys.map(|key| {
            cluster.run(&format!("restore 0.tar {number}.tar --prefix {key} --overwrite")).text();
            cluster.node(1).get(&kv(key)).text().parse::<u64>().unwrap()
        });
        assert!(rounds[0] >= rounds[1] && rounds[1] >= rounds[2] && rounds[0] <= rounds[2] + 1, "{rounds:?}");
    }
}

#[test]
fn a_backup_in_parts_outlives_its_process_and_a_node() {
    let (cluster, target) = (Cluster::start("--set range.max_size=2MiB"), Cluster::start("--nodes 1"));
    load(&cluster, "16MB");
    let (line, folder) = ("backup '' all/ --part-size 100KB --json", cluster.path("all").display().to_string());
    let archives = || {
        let files = fs::read_dir(cluster.path("all/parts")).into_iter().flatten().map(|file| file.unwrap().path());
        files.filter(|path| path.extension() == Some("tar".as_ref())).collect::<Vec<_>>()
    };
    let mut first = cluster.command(&format!("{line} --jobs 1")).spawn().unwrap();
    until("some parts are saved", || archives().len() > 2);
    first.kill().unwrap();
    first.wait().unwrap();
    let early = archives();
    target.run(&format!("restore {folder}")).fails_with("unfinished");
    cluster.run("backup b/ all/").fails_with("another prefix");
    for options in ["", "--join"] {
        target.run(&format!("backup '' {folder} {options}")).fails_with("another cluster");
    }

    let machines = [line.into(), format!("{line} --join")].map(|line: String| cluster.command(&line).spawn().unwrap());
    cluster.kill(3);
    assert!(machines.map(succeeded).iter().all(|report| report["keys"] == 400));
    assert!(early.iter().filter(|path| !path.exists()).count() <= 1, "finished parts were saved again");
    assert_eq!(fs::read_dir(cluster.path("all/parts")).unwrap().count(), 2 * archives().len());
    cluster.run(line).fails_with("finished backup already");
    cluster.run("backup '' data/").fails_with("other files");

    let archive = &archives()[7];
    cluster.run("backup '' next.tar --since all").text();
    cluster.run(&format!("restore {} next.tar", archive.display())).fails_with("was not made with");
    for file in [archive.clone(), archive.with_extension("keys"), cluster.path("all/backup.json")] {
        let whole = fs::read(&file).unwrap();
        let mut damaged = whole.clone();
        damaged[whole.len() / 2] ^= 1;
        fs::write(&file, damaged).unwrap();
        let name = file.file_name().unwrap().to_str().unwrap();
        cluster.run("check-backup all").fails_with(name);
        target.run(&format!("restore {folder}")).fails_with("nothing was restored");
        fs::remove_file(&file).unwrap();
        assert!(!cluster.run("check-backup all").ok);
        fs::write(&file, whole).unwrap();
    }
    target.run(&format!("restore {folder} --jobs 3")).text();
    assert!(contents(&target) == contents(&cluster));
}

#[test]
fn a_backup_goes_to_a_bucket_and_comes_back() {
    let (cluster, vault) = (Cluster::start("--nodes 1"), Cluster::start("--nodes 1"));
    assert_eq!(vault.node(1).s3(Node::OPEN, "PUT", "/vault", &[], b"").status, 200);
    let run = |line: &str| {
        let mut command = cluster.command(&format!("{line} --json"));
        command.env("AWS_ENDPOINT_URL", format!("http://127.0.0.1:{}", vault.node(1).s3_port()));
        command.env("AWS_ACCESS_KEY_ID", Node::OPEN.0).env("AWS_SECRET_ACCESS_KEY", Node::OPEN.1);
        succeeded(command.spawn().unwrap())
    };
    cluster.run("bench --size 1MB --load 10MB --steady 0 --prefix b/ --keep").text();
    // A folder, as a console makes one.
    vault.node(1).put("vault/monday/", "");
    assert_eq!(run("backup '' s3://vault/monday")["keys"], 10);
    cluster.node(1).put("later", "text");
    assert_eq!(run("backup '' s3://vault/tuesday --since s3://vault/monday")["keys"], 1);
    let before = contents(&cluster);
    cluster.run("rm --all").text();
    assert_eq!(run("restore s3://vault/monday s3://vault/tuesday")["keys"], 11);
    assert!(contents(&cluster) == before);
}

#[test]
fn buckets_and_access_keys_come_back_and_no_secret_can_be_read() {
    let [(old, old_admin), (new, new_admin)] = ["--nodes 1"; 2].map(Cluster::secured);
    let create = |role| old.run(&format!("key create app --role {role} --json --token-file {old_admin}")).json();
    let (writer, reader) = (create("read-write"), create("read-only"));
    let key = (writer["key"]["id"].as_str().unwrap(), writer["secret"].as_str().unwrap());
    assert_eq!(old.node(1).s3(key, "PUT", "/photos", &[], b"").status, 200);
    let etag = old.node(1).s3(key, "PUT", "/photos/cat", &[], b"meow").header("etag").to_string();
    old.write("reader.key", reader["token"].as_str().unwrap());
    old.run("backup '' all.tar --token-file reader.key").text();
    let (file, text) = (old.path("all.tar"), fs::read(old.path("all.tar")).unwrap());
    assert!(!String::from_utf8_lossy(&text).contains(key.1));

    let restore =
        |options: &str| new.run(&format!("restore {} --json --token-file {new_admin} {options}", file.display()));
    restore("").fails_with("--old-admin-key");
    assert_eq!(new.run(&format!("ls --token-file {new_admin}")).text(), "");
    assert_eq!(restore("--access-keys skip").json()["buckets"], 1);
    assert_eq!(new.node(1).s3(key, "GET", "/photos/cat", &[], b"").status, 403);
    let with_old = format!("--old-admin-key {old_admin}");
    assert_eq!(restore(&with_old).json()["access_keys"], 2);
    let cat = new.node(1).s3(key, "GET", "/photos/cat", &[], b"");
    assert_eq!((cat.text(), cat.header("etag")), ("meow", &etag[..]));

    new.run(&format!("key revoke {} --token-file {new_admin}", key.0)).text();
    restore(&with_old).fails_with("Left out 1 access key");
    assert_eq!(restore(&format!("{with_old} --partial")).json()["access_keys_left_out"], 1);
    assert_eq!(new.node(1).s3(key, "GET", "/photos/cat", &[], b"").status, 403);
    assert_eq!(restore(&format!("{with_old} --access-keys add")).json()["access_keys_left_out"], 0);
    assert_eq!(new.node(1).s3(key, "GET", "/photos/cat", &[], b"").status, 200);

    let (bearer, node) = (format!("Bearer {}", writer["token"].as_str().unwrap()), old.node(1));
    let send = |method, body: Value| {
        node.send(method, "/v1/registries", &[("Authorization", &bearer)], body.to_string().as_bytes())
    };
    let registries = node.send("GET", "/v1/registries", &[("Authorization", &bearer)], b"").json();
    assert_eq!(send("PUT", json!({ "registries": registries, "add_access_keys": true })).status, 403);
    assert_eq!(send("PUT", json!({ "registries": { "buckets": { "broken": 7 } } })).status, 400);
}

#[test]
fn large_values_pass_through_every_command() {
    let cluster = Cluster::start("--nodes 1");
    let value: Vec<u8> = (0..(17u32 << 20) / 4 + 1).flat_map(u32::to_le_bytes).collect();
    let has = |key: &str| cluster.run(&format!("get {key}")).out == value;
    cluster.write("in/big.mp4", &value);
    cluster.run("put a in/big.mp4").text();
    assert_eq!(cluster.pipe(&value, "put b --json").json()["size"], value.len());
    cluster.run("put a in/big.mp4 --if-absent").fails_with("condition");
    cluster.pipe(&value, "put a --if-absent").fails_with("condition");
    cluster.run("cp -r in kv:c").text();
    cluster.run("cp -r kv:c out").text();
    assert!(has("a") && has("b") && fs::read(cluster.path("out/big.mp4")).unwrap() == value);

    cluster.run("backup '' 0.tar").text();
    cluster.run("put a in/big.mp4").text();
    cluster.run("put d in/big.mp4").text();
    assert_eq!(cluster.run("backup '' 1/ --since 0.tar --json").json()["bytes"], 2 * value.len());
    assert_eq!(cluster.run("backup '' 2.tar --since 0.tar --json").json()["bytes"], 2 * value.len());
    let listed = || cluster.run("ls -l").text().lines().map(|line| line[..34].to_string()).collect::<Vec<_>>();
    let before = listed();
    cluster.run("rm --all").text();

    let mut damaged = fs::read(cluster.path("0.tar")).unwrap();
    damaged[1 << 20] ^= 1;
    cluster.pipe(&damaged, "restore").fails_with("damaged");
    assert_eq!(cluster.run("ls").text(), "");
    for later in ["1", "2.tar"] {
        assert_eq!(cluster.run(&format!("restore 0.tar {later} --json")).json()["keys"], 4);
    }
    assert!(["a", "b", "c/big.mp4", "d"].into_iter().all(has) && listed() == before);
    cluster.pipe(&[&value[1..], b"x"].concat(), "put b").text();
    cluster.run("restore 0.tar 1").fails_with("1 key had a value other");
}

#[test]
fn a_folders_marker_does_not_stop_a_restore_to_the_top() {
    let cluster = Cluster::start("--nodes 1");
    cluster.node(1).put("dir/", "");
    cluster.node(1).put("dir/a", "text");
    cluster.run("backup dir/ dir.tar").text();
    cluster.run("restore dir.tar --prefix dir/ --into ''").text();
    cluster.run("restore dir.tar --prefix dir/ --into new/").text();
    assert_eq!(cluster.run("ls").text(), "a\ndir/\ndir/a\nnew/\nnew/a\n");
}

#[test]
fn a_bucket_with_its_own_authority_is_trusted_only_when_told() {
    let mut secured = Cluster::unstarted();
    secured.try_start("--nodes 1 --secure --set auth.required=false --set storage.capacity=1GiB").unwrap();
    secured.scheme = "https";
    let ca = secured.path("data/secrets/ca.crt").display().to_string();
    let plain = Cluster::start("--nodes 1");
    assert_eq!(plain.node(1).s3(Node::OPEN, "PUT", "/vault", &[], b"").status, 200);
    plain.node(1).put("a", "text");
    // This brings the bucket along.
    secured.pipe(&plain.run("backup ''").out, &format!("restore --ca {ca}")).text();
    let command = |cluster: &Cluster, line: &str| {
        let mut command = cluster.command(&format!("{line} --json"));
        command.env("AWS_ENDPOINT_URL", format!("https://127.0.0.1:{}", secured.node(1).s3_port()));
        command.env("AWS_ACCESS_KEY_ID", Node::OPEN.0).env("AWS_SECRET_ACCESS_KEY", Node::OPEN.1);
        command
    };
    let with_bundle = command(&plain, "backup a s3://vault/1").env("AWS_CA_BUNDLE", &ca).spawn();
    assert_eq!(succeeded(with_bundle.unwrap())["keys"], 1);
    secured.pipe(b"later", &format!("put a --ca {ca}")).text();
    for line in [
        "check-backup s3://vault/1",
        "backup a s3://vault/2 --since s3://vault/1",
        "restore s3://vault/1 s3://vault/2 --into copy/",
    ] {
        assert_eq!(succeeded(command(&secured, &format!("{line} --ca {ca}")).spawn().unwrap())["keys"], 1);
    }
    assert!(!command(&plain, "check-backup s3://vault/1").output().unwrap().status.success());
}

#[test]
fn a_key_with_fewer_rights_restores_its_values_from_a_whole_backup() {
    let (cluster, admin) = Cluster::secured("--nodes 1");
    let key =
        cluster.run(&format!("key create ada --role read-write --prefix ada/ --json --token-file {admin}")).json();
    cluster.write("ada.key", key["token"].as_str().unwrap());
    let old = Cluster::start("--nodes 1");
    assert_eq!(old.node(1).s3(Node::OPEN, "PUT", "/ada", &[], b"").status, 200);
    old.node(1).put("ada/cat", "meow");
    let archive = old.run("backup ''").out;
    cluster.pipe(&archive, "restore --token-file ada.key").fails_with("Left out 1 bucket");
    let ran = cluster.pipe(&archive, "restore --partial --json --token-file ada.key");
    assert!(ran.json()["keys"] == 1 && ran.err.contains("Left out 1 bucket"), "{}", ran.err);
    assert_eq!(cluster.run("get ada/cat --token-file ada.key").text(), "meow");
}

#[test]
fn a_backup_to_a_file_outlives_a_purge() {
    let cluster = Cluster::start("--nodes 1");
    cluster.run("bench --size 1MB --load 200MB --steady 0 --prefix b/ --keep").text();
    cluster.node(1).put("secret", [7; 9000]);
    fs::create_dir(cluster.path("out")).unwrap();
    let written_bytes = || -> u64 {
        fs::read_dir(cluster.path("out")).unwrap().map(|file| file.unwrap().metadata().unwrap().len()).sum()
    };
    // On a busy machine the stop can come when the backup has received everything, and no purge could then disturb it.
    let stop_early = |_| {
        let backup = cluster.command("backup '' out/all.tar --json").spawn().unwrap();
        while written_bytes() == 0 {
            thread::sleep(Duration::from_millis(1));
        }
        kill_process(Pid::from_child(&backup), Signal::STOP).unwrap();
        if written_bytes() < 100_000_000 {
            return Some(backup);
        }
        kill_process(Pid::from_child(&backup), Signal::CONT).unwrap();
        assert_eq!(succeeded(backup)["keys"], 201);
        fs::remove_file(cluster.path("out/all.tar")).unwrap();
        None
    };
    let backup = (0..10).find_map(stop_early).expect("a backup is stopped in its first half");
    let steps = ["rm secret", "purge --accept-bounds"].map(|line| cluster.run(line));
    kill_process(Pid::from_child(&backup), Signal::CONT).unwrap();
    assert!(steps.iter().all(|ran| ran.ok));
    assert_eq!(succeeded(backup)["keys"], 200);
    assert_eq!(cluster.run("check-backup out/all.tar --json").json()["keys"], 200);
}
