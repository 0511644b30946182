//! Commands meet local files that are shared, mapped or slow.

use crate::{
    harness::{Cluster, until},
    relay::{Relay, Verdict},
};
use oncekv_types::MAX_VALUE_BYTES;
use rustix::{
    fs::{XattrFlags, getxattr, setxattr},
    process::{Pid, Signal, getuid, kill_process},
};
use std::{
    fs::{self, Permissions},
    io::{BufRead, BufReader, Read, Write},
    net::TcpListener,
    os::unix::fs::{MetadataExt, PermissionsExt, chown},
    process::{Command, Stdio},
    sync::{Mutex, mpsc},
    thread,
    time::Duration,
};

const ACL: &str = "system.posix_acl_access";

#[test]
fn a_download_keeps_a_files_acl_or_its_lack_of_one() {
    let cluster = Cluster::start("--nodes 1");
    // Its owner and one more user may read and write, and its group may not.
    let entries = [(1u16, 6u16, !0), (2, 6, getuid().as_raw()), (4, 0, !0), (16, 6, !0), (32, 0, !0)];
    let entries = entries.map(|(tag, rights, id)| {
        [tag.to_le_bytes(), rights.to_le_bytes()].concat().into_iter().chain(id.to_le_bytes())
    });
    let acl: Vec<u8> = 2u32.to_le_bytes().into_iter().chain(entries.into_iter().flatten()).collect();
    for name in ["hr/listed", "hr/plain"] {
        cluster.write(name, "old");
        cluster.node(1).put(name, "new");
    }
    setxattr(cluster.path("hr/listed"), ACL, &acl, XattrFlags::empty()).unwrap();
    let rights = |name: &str| {
        let (path, mut acl) = (cluster.path(name), [0; 100]);
        (getxattr(&path, ACL, &mut acl).map(|len| acl[..len].to_vec()), path.metadata().unwrap().mode())
    };
    let before = ["hr/listed", "hr/plain"].map(rights);
    cluster.run("get hr/listed hr/listed").text();
    setxattr(cluster.path("hr"), "system.posix_acl_default", &acl, XattrFlags::empty()).unwrap();
    cluster.run("cp -r kv:hr hr").text();
    assert_eq!(["hr/listed", "hr/plain"].map(rights), before);
    assert_eq!([cluster.read("hr/listed"), cluster.read("hr/plain")], ["new", "new"]);
}

/// Root is like any user once it gives these powers up. Gives the command's standard error.
fn as_any_user(cluster: &Cluster, url: &str, line: &str) -> String {
    let mut command = Command::new("setpriv");
    command.arg("--bounding-set=-chown,-fowner").arg(&cluster.binary).args(line.split(' ')).args(["--endpoint", url]);
    String::from_utf8(command.current_dir(cluster.path("")).output().unwrap().stderr).unwrap()
}

#[test]
#[ignore = "needs root"]
fn as_root_a_download_refills_a_file_that_no_rename_can_replace() {
    let cluster = Cluster::start("--nodes 1");
    cluster.node(1).put("k", "new");
    let url = format!("http://127.0.0.1:{}", cluster.port);
    let get = |name: &str| as_any_user(&cluster, &url, &format!("get k {name}"));
    for (name, owner) in [("team/file", 0), ("sticky/file", 1002)] {
        let path = cluster.path(name);
        cluster.write(name, "old and longer");
        chown(&path, Some(owner), Some(2000)).unwrap();
        if owner != 0 {
            fs::set_permissions(cluster.path("sticky"), Permissions::from_mode(0o1777)).unwrap();
            chown(cluster.path("sticky"), Some(1003), None).unwrap();
        }
        assert_eq!(get(name), "");
        let now = path.metadata().unwrap();
        assert_eq!((cluster.read(name).as_str(), now.uid(), now.gid()), ("new", owner, 2000));
        assert_eq!(fs::read_dir(path.parent().unwrap()).unwrap().count(), 1);
    }
    cluster.write("team/file", "old");
    fs::hard_link(cluster.path("team/file"), cluster.path("yesterday")).unwrap();
    assert!(get("team/file").contains("hard links"));
    ["f/file", "f/later"].iter().for_each(|key| drop(cluster.node(1).put(key, "new")));
    assert!(as_any_user(&cluster, &url, "cp -r kv:f team").contains("hard links"));
    assert_eq!([cluster.read("yesterday"), cluster.read("team/later")], ["old", "new"]);
}

#[test]
#[ignore = "needs root"]
fn as_root_a_download_refills_the_file_that_has_the_name_at_its_end_unless_that_has_other_rights() {
    let ((relay, cluster), value) = (Relay::with_cluster(), "new".repeat(MAX_VALUE_BYTES / 2));
    cluster.node(1).put("k", value.as_str());
    for group in [2000, 2001] {
        cluster.write(&format!("{group}/file"), "old");
        let folder = cluster.path(&group.to_string());
        chown(folder.join("file"), Some(0), Some(2000)).unwrap();
        relay.set(move |line| {
            let folder = folder.clone();
            let save_as_editors_do = move || {
                while !fs::read_dir(&folder).unwrap().any(|file| file.unwrap().metadata().unwrap().len() > 3) {
                    thread::sleep(Duration::from_millis(10));
                }
                fs::rename(folder.join("file"), folder.join("backup")).unwrap();
                fs::write(folder.join("file"), "saved").unwrap();
                chown(folder.join("file"), None, Some(group)).unwrap();
            };
            match line.starts_with("GET /v1/kv/k") {
                true => Verdict::PauseAfter(MAX_VALUE_BYTES as u64, Box::new(save_as_editors_do)),
                false => Verdict::Pass,
            }
        });
        let said = as_any_user(&cluster, &relay.url, &format!("get k {group}/file"));
        let [file, backup] = ["file", "backup"].map(|name| cluster.read(&format!("{group}/{name}")));
        match group {
            2000 => assert!(said.is_empty() && file == value, "{said}"),
            _ => assert!(said.contains("other rights") && file == "saved", "{said}"),
        }
        assert_eq!(backup, "old");
    }
}

#[test]
fn a_hang_up_ends_a_download_and_leaves_nothing_except_under_nohup() {
    let (relay, cluster) = Relay::with_cluster();
    cluster.node(1).put("k", vec![7; MAX_VALUE_BYTES + 1]);
    for (disposition, left) in [("default", vec![]), ("ignore", vec!["file"])] {
        let (folder, (go_on, may_go_on)) = (cluster.path(disposition), mpsc::channel::<()>());
        let may_go_on = Mutex::new(Some(may_go_on));
        relay.set(move |line| match may_go_on.lock().unwrap().take_if(|_| line.starts_with("GET /v1/kv/k")) {
            Some(may_go_on) => Verdict::PauseAfter(1 << 20, Box::new(move || _ = may_go_on.recv())),
            None => Verdict::Pass,
        });
        fs::create_dir(&folder).unwrap();
        let mut get = Command::new("env");
        get.arg(format!("--{disposition}-signal=HUP")).arg(&cluster.binary).current_dir(&folder);
        let mut get = get.args(["get", "--endpoint", &relay.url, "k", "file"]).spawn().unwrap();
        let files = || fs::read_dir(&folder).unwrap().map(Result::unwrap);
        until("it has begun", || files().any(|file| file.metadata().unwrap().len() > 0));
        kill_process(Pid::from_child(&get), Signal::HUP).unwrap();
        let _held_back = left.is_empty().then_some(go_on);
        assert_eq!(get.wait().unwrap().success(), !left.is_empty());
        assert_eq!(Vec::from_iter(files().map(|file| file.file_name())), left);
    }
}

#[test]
fn an_upload_is_one_state_of_a_mapped_file() {
    const COUNTER: &str = "
import itertools, mmap, os
mapped = mmap.mmap(os.open('db', os.O_RDWR), 0)
words = memoryview(mapped).cast('Q')
for count in itertools.count():
    words[0] = count
    words[-1] = count
    if count == 100000: print(flush=True)";
    let cluster = Cluster::start("--nodes 1");
    let in_memory = tempfile::tempdir_in("/dev/shm").unwrap();
    let large = MAX_VALUE_BYTES + 4096;
    for (folder, size) in
        [(cluster.path(""), MAX_VALUE_BYTES), (cluster.path(""), large), (in_memory.path().into(), large)]
    {
        std::fs::write(folder.join("db"), vec![0; size]).unwrap();
        let mut python = Command::new("python3");
        let mut counter = python.args(["-c", COUNTER]).current_dir(&folder).stdout(Stdio::piped()).spawn().unwrap();
        counter.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        let put = cluster.run(&format!("put db {} --timeout 60s", folder.join("db").display()));
        counter.kill().and_then(|()| counter.wait()).unwrap();
        if put.ok {
            let value = cluster.run("get db").out;
            let [first, last] = [value.first_chunk(), value.last_chunk()].map(|it| u64::from_ne_bytes(*it.unwrap()));
            assert!(first == last || first == last + 1, "{size} bytes have the counts {first} and {last}");
        } else {
            put.fails_with("changed while");
        }
    }
}

#[test]
fn a_slow_cp_keeps_its_scan_moving_and_can_be_interrupted() {
    const KEYS: usize = 2000;
    let cluster = Cluster::start("--nodes 1");
    // It is skipped with a warning, so whoever reads those sets the pace.
    cluster.node(1).put("ada//x", "");
    let mut entry = String::new();
    (&cluster.node(1).get("/v1/scan?prefix=ada/&values=true").body[..]).read_line(&mut entry).unwrap();
    entry.push('\n');
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let line = format!("cp -r kv:ada copy --endpoint http://{}", listener.local_addr().unwrap());
    let node = thread::spawn(move || {
        for mut client in listener.incoming().flatten() {
            let head: String =
                BufReader::new(&client).lines().map(Result::unwrap).take_while(|it| !it.is_empty()).collect();
            let end = format!("{{\"done\":true,\"count\":{KEYS}}}\n");
            let chunks = [&entry.repeat(KEYS - 4), &entry, &entry, &entry, &entry, &end, ""];
            let chunks = &chunks[if head.contains("/v1/scan") { 0 } else { 6 }..];
            let body: String = chunks.iter().map(|it| format!("{:x}\r\n{it}\r\n", it.len())).collect();
            let framing = "Connection: close\r\nTransfer-Encoding: chunked";
            let answer = format!("HTTP/1.1 200 OK\r\nOncekv-Cluster: ours\r\n{framing}\r\n\r\n{body}");
            client.write_all(answer.as_bytes()).unwrap();
            if head.contains("/v1/scan") {
                // The client hangs up once it has taken everything.
                return drop(client.read(&mut [0]));
            }
        }
    });
    let (mut warnings, writer) = std::io::pipe().unwrap();
    rustix::pipe::fcntl_setpipe_size(&writer, 4096).unwrap();
    let mut cp = cluster.command(&line).stderr(writer).spawn().unwrap();
    let mut said = String::new();
    while !node.is_finished() && (&mut warnings).take(400).read_to_string(&mut said).unwrap() > 0 {
        thread::sleep(Duration::from_millis(100));
    }
    kill_process(Pid::from_child(&cp), Signal::INT).unwrap();
    warnings.read_to_string(&mut said).unwrap();
    cp.wait().unwrap();
    let (count, last) = (said.lines().count(), said.lines().last().unwrap());
    assert!(count < KEYS * 3 / 4 && last.contains("interrupted"), "{count} lines, and then: {last}");
}

#[test]
fn a_download_waits_for_a_files_lease_to_be_given_up() {
    const HOLDER: &str = "import fcntl, signal
file = open('shared')
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGIO])
fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
print(flush=True)
signal.sigtimedwait([signal.SIGIO], 60)";
    let cluster = Cluster::start("--nodes 1");
    cluster.write("shared", "old");
    cluster.node(1).put("k", "new");
    let mut python = Command::new("python3");
    let mut holder = python.args(["-c", HOLDER]).current_dir(cluster.path("")).stdout(Stdio::piped()).spawn().unwrap();
    holder.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    cluster.run("get k shared").text();
    holder.wait().unwrap();
    assert_eq!(cluster.read("shared"), "new");
}

#[test]
fn a_cp_that_waits_for_a_lease_can_be_interrupted() {
    const HOLDER: &str = "import fcntl, signal, sys
file = open('copy/k')
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGIO])
fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
print(flush=True)
signal.sigtimedwait([signal.SIGIO], 60)
print(flush=True)
sys.stdin.read()";
    let cluster = Cluster::start("--nodes 1");
    cluster.write("copy/k", "old");
    cluster.node(1).put("ada/k", "new");
    let mut python = Command::new("python3");
    python.args(["-c", HOLDER]).current_dir(cluster.path("")).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut holder = python.spawn().unwrap();
    let mut hear_from_holder = || holder.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    hear_from_holder();
    let cp = cluster.command("cp -r kv:ada copy").spawn().unwrap();
    hear_from_holder();
    kill_process(Pid::from_child(&cp), Signal::INT).unwrap();
    let said = String::from_utf8(cp.wait_with_output().unwrap().stderr).unwrap();
    holder.wait().unwrap();
    assert_eq!(cluster.read("copy/k"), "old");
    assert!(said.contains("interrupted"), "{said}");
    assert_eq!(fs::read_dir(cluster.path("copy")).unwrap().count(), 1);
}

#[test]
fn a_file_that_is_rewritten_under_its_old_time_is_not_stored_as_a_mix_even_from_standard_input() {
    use std::{io::Seek, os::unix::fs::FileExt};
    // That is more than a connection's buffers hold.
    const SIZE: u64 = 64 << 20;
    let cluster = Cluster::start("--nodes 1");
    for line in ["put db db", "put db"] {
        let mut file =
            fs::File::options().read(true).write(true).create(true).truncate(true).open(cluster.path("db")).unwrap();
        file.set_len(SIZE).and_then(|()| file.rewind()).unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut command = cluster.command(&format!("{line} --endpoint http://{}", listener.local_addr().unwrap()));
        let (put, port) = (command.stdin(file.try_clone().unwrap()).spawn().unwrap(), cluster.port);
        let time = file.metadata().unwrap().modified().unwrap();
        // It passes all on, and rewrites both ends of the file once a connection has had its start.
        thread::spawn(move || {
            for client in listener.incoming() {
                let (client, node, file) =
                    (client?, std::net::TcpStream::connect(("127.0.0.1", port))?, file.try_clone()?);
                let (back, answers) = (client.try_clone()?, node.try_clone()?);
                thread::spawn(move || std::io::copy(&mut &answers, &mut &back));
                thread::spawn(move || {
                    if std::io::copy(&mut (&client).take(1 << 20), &mut &node)? == 1 << 20 {
                        [0, SIZE - 1].into_iter().try_for_each(|offset| file.write_all_at(&[1], offset))?;
                        file.set_modified(time)?;
                    }
                    std::io::copy(&mut &client, &mut &node).and(node.shutdown(std::net::Shutdown::Both))
                });
            }
            std::io::Result::Ok(())
        });
        let ended = put.wait_with_output().unwrap();
        assert!(String::from_utf8_lossy(&ended.stderr).contains("changed while"), "{line}: {ended:?}");
    }
}
