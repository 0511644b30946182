//! A command stores or reads all of a value or nothing, in the cluster that it was given, and destroys no local file.

use crate::{
    harness::Cluster,
    http::kv,
    relay::{Relay, Verdict},
};
use oncekv_types::MAX_VALUE_BYTES;
use std::{
    fs::{self, DirBuilder, File, Permissions},
    os::unix::fs::{DirBuilderExt, FileExt, PermissionsExt, symlink},
    process::Command,
    sync::{
        Once,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::SystemTime,
};

const LARGE_BYTES: usize = MAX_VALUE_BYTES + 1000;

fn names(cluster: &Cluster, folder: &str) -> Vec<String> {
    let entries = fs::read_dir(cluster.path(folder)).unwrap();
    entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect()
}

#[test]
fn a_route_into_another_cluster_is_not_followed() {
    let (mut ours, other) = (Cluster::start("--nodes 1"), Cluster::start("--nodes 1"));
    ours.stop();
    // `dev` would wait at the address that the node gives out.
    let settings =
        ours.read("data/n1.toml").replace("[http]", &format!("[http]\nadvertise = \"127.0.0.1:{}\"", other.port));
    ours.write("data/n1.toml", settings);
    let mut node = ours.command("serve --config data/n1.toml").stderr(std::process::Stdio::null()).spawn().unwrap();
    (0..300).for_each(|number| ours.write(&format!("tree/{number}"), "x"));
    let (copied, listed) = (ours.run("cp --timeout 60s -r tree kv:ada"), ours.run("ls"));
    node.kill().and_then(|()| node.wait()).unwrap();
    assert_eq!(other.run("ls").text(), "");
    assert_eq!((copied.ok, listed.text().lines().count()), (true, 300));
}

#[test]
fn a_node_refuses_what_is_meant_for_another_cluster() {
    let cluster = Cluster::start("--nodes 1");
    let (node, routes) = (cluster.node(1), cluster.node(1).get("/v1/routes"));
    let id = routes.header("oncekv-cluster");
    assert_eq!(routes.json()["cluster"], id);
    let refused = node.send("PUT", &kv("k"), &[("oncekv-cluster", "0123")], b"");
    assert_eq!((refused.status, refused.header("oncekv-cluster"), node.get(&kv("k")).status), (421, id, 404));
    assert_eq!(node.send("PUT", &kv("k"), &[("oncekv-cluster", id)], b"").status, 200);
}

#[test]
fn an_upload_is_one_state_of_its_file() {
    let (relay, cluster) = Relay::with_cluster();
    let (path, put) = (cluster.path("art"), format!("put --endpoint {} art art", relay.url));
    cluster.write("art", vec![1; LARGE_BYTES]);
    cluster.write("next", vec![2; LARGE_BYTES + 1000]);
    let (old, next, replaced) = (path.clone(), cluster.path("next"), Once::new());
    relay.set(move |line| {
        let mut verdict = Verdict::Pass;
        if line.starts_with("PUT") {
            replaced.call_once(|| verdict = fs::rename(&next, &old).map(|()| Verdict::CutAfter(0)).unwrap());
        }
        verdict
    });
    cluster.run(&format!("{put} --timeout 60s")).text();
    assert!(cluster.run("get art").out == vec![1; LARGE_BYTES]);

    // Far more than the buffers on its way can hold.
    cluster.write("art", vec![3; 3 * LARGE_BYTES]);
    File::options().write(true).open(&path).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
    relay.set(move |line| {
        if line.starts_with("PUT") {
            let file = File::options().write(true).open(&path).unwrap();
            [0, 3 * LARGE_BYTES as u64 - 1].iter().for_each(|&at| file.write_all_at(&[4], at).unwrap());
        }
        Verdict::Pass
    });
    cluster.run(&put).fails_with("changed while");
    assert!(cluster.run("get art").out == vec![1; LARGE_BYTES]);
}

fn is_read(line: &str) -> bool {
    line.starts_with("GET /v1/kv/") || line.starts_with("GET /v1/scan")
}

#[test]
fn a_broken_download_goes_on_with_the_same_value() {
    let (relay, cluster) = Relay::with_cluster();
    let mut film = vec![0; 2 * LARGE_BYTES];
    rand::fill(&mut film[..]);
    cluster.node(1).put("ada/film", film.clone());
    let break_twice = |meanwhile: Box<dyn Fn() + Send + Sync>| {
        let count = AtomicUsize::new(0);
        relay.set(move |line| match is_read(line).then(|| count.fetch_add(1, Relaxed)) {
            Some(0) => Verdict::CutAfter(3_000_000),
            Some(1) => (meanwhile(), Verdict::CutAfter(3_000_000)).1,
            _ => Verdict::Pass,
        });
    };
    for (line, path) in [("get ada/film film", "film"), ("cp -r kv:ada local", "local/film")] {
        break_twice(Box::new(|| {}));
        cluster.run(&format!("{line} --endpoint {}", relay.url)).text();
        assert!(fs::read(cluster.path(path)).unwrap() == film, "{line}");
    }
    let port = cluster.port;
    break_twice(Box::new(move || {
        _ = crate::http::exchange(port, "PUT", "/v1/kv/ada/film", &[], &vec![1; 2 * LARGE_BYTES])
    }));
    cluster.run(&format!("get ada/film mixed --endpoint {}", relay.url)).fails_with("broke off");
}

#[test]
fn a_broken_download_leaves_the_old_file() {
    let (relay, cluster) = Relay::with_cluster();
    cluster.node(1).put("ada/film", vec![1; LARGE_BYTES]);
    cluster.write("local/film", "old");
    for line in ["get ada/film local/film", "cp kv:ada/film local/film", "cp kv:ada/film local", "cp -r kv:ada local"] {
        let has_broken = AtomicBool::new(false);
        relay.set(move |line| match is_read(line) && has_broken.swap(true, Relaxed) {
            true => Verdict::Answer(403, serde_json::json!({ "error": "forbidden" })),
            false => Verdict::CutAfter(3_000_000),
        });
        cluster.run(&format!("{line} --endpoint {}", relay.url)).fails_with("broke off");
        assert!(fs::read(cluster.path("local/film")).unwrap() == b"old", "{line}");
        assert_eq!(names(&cluster, "local"), ["film"]);
    }
}

#[test]
fn a_download_replaces_only_the_name_that_it_is_given() {
    let cluster = Cluster::start("--nodes 1");
    cluster.write("monday/plan", "monday's");
    fs::set_permissions(cluster.path("monday/plan"), Permissions::from_mode(0o640)).unwrap();
    fs::create_dir(cluster.path("tuesday")).unwrap();
    fs::hard_link(cluster.path("monday/plan"), cluster.path("tuesday/plan")).unwrap();
    rustix::fs::mkfifoat(rustix::fs::CWD, cluster.path("tuesday/pipe"), 0o600.into()).unwrap();
    cluster.node(1).put("ada/plan", "tuesday's");
    cluster.run("cp -r kv:ada tuesday").text();
    assert_eq!([cluster.read("monday/plan"), cluster.read("tuesday/plan")], ["monday's", "tuesday's"]);
    assert_eq!(cluster.path("tuesday/plan").metadata().unwrap().permissions().mode() & 0o777, 0o640);

    cluster.node(1).put("ada/pipe", "");
    let skipping = cluster.run("cp --json -r kv:ada tuesday");
    skipping.fails_with("not a regular file");
    assert!(skipping.err.lines().all(|line| serde_json::from_str::<serde_json::Value>(line).is_ok()));

    symlink("monday/plan", cluster.path("latest")).unwrap();
    cluster.run("get ada/plan latest").text();
    assert!(cluster.path("latest").is_symlink() && cluster.read("monday/plan") == "tuesday's");
    assert_eq!(cluster.run("get ada/plan /dev/stdout").text(), "tuesday's");
    std::os::unix::fs::symlink("/dev/stdout", cluster.path("output")).unwrap();
    let lines =
        ["get ada/plan /dev/stdout", "get ada/plan /proc/self/fd/1", "get ada/plan output", "cp kv:ada/plan output"];
    for line in lines.into_iter().chain(["get ada/plan /dev/fd/0"]) {
        let appended = || std::fs::File::options().append(true).open(cluster.path("monday/plan")).unwrap();
        let mut command = cluster.command(line);
        let command = if lines.contains(&line) { command.stdout(appended()) } else { command.stdin(appended()) };
        let before = cluster.read("latest");
        assert!(command.status().unwrap().success());
        assert_eq!(cluster.read("latest"), before + "tuesday's", "{line}");
    }

    cluster.run("get ada/plan /proc/self/cwd/latest").text();
    assert_eq!(cluster.read("latest"), "tuesday's");

    cluster.run("get ada/plan new/.").fails_with("No such file");
    assert!(!cluster.path("new").exists());
}

#[test]
fn cp_goes_on_past_a_folder_that_it_cant_read() {
    let cluster = Cluster::start("--nodes 1");
    (0..20).for_each(|number| cluster.write(&format!("disk/{number}/file"), "x"));
    DirBuilder::new().mode(0o000).create(cluster.path("disk/closed")).unwrap();
    // Root reads any folder, unless it gives that power up.
    let powers = rustix::process::getuid().is_root().then_some("--bounding-set=-dac_override,-dac_read_search");
    let (mut cp, endpoint) = (Command::new("setpriv"), format!("--endpoint=http://127.0.0.1:{}", cluster.port));
    cp.args(powers).arg(&cluster.binary).args(["cp", &endpoint, "-r", "disk", "kv:disk"]);
    let said = String::from_utf8(cp.current_dir(cluster.path("")).output().unwrap().stderr).unwrap();
    fs::remove_dir(cluster.path("disk/closed")).unwrap();
    assert!(said.contains("disk/closed") && said.contains("not everything"), "{said}");
    assert_eq!(cluster.run("ls").text().lines().count(), 20);
}
