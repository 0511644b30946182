//! Configuration files as people write them, right and wrong.

use oncekv_host::{Config, config::Size};
use std::{fs, time::Duration};

const LEAST: &str = "name = 'n1'\ncluster = 'docs'\ndir = 'data'\njoin = ['kv2.example.com:9400']\n";
const EXPOSED: &str = "[peer]\nlisten = '0.0.0.0:9400'\nadvertise = 'kv1.example.com:9400'\n";

fn load(text: impl AsRef<[u8]>) -> Result<Config, String> {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("node.toml");
    fs::write(&path, text).unwrap();
    let config = Config::load(&path).map_err(|error| format!("{error:#}"))?;
    assert_eq!(config.dir, folder.path().join("data"));
    Ok(Config { dir: "data".into(), source: Default::default(), ..config })
}

#[track_caller]
fn assert_refused(more: &str, expected: &str) {
    let error = load(format!("{LEAST}{more}")).unwrap_err();
    assert!(error.contains(expected), "{error}");
}

#[test]
fn a_file_saved_on_windows_means_the_same() {
    let text = format!("{LEAST}[storage]\ncapacity = '4GiB'\n[repair]\nafter = '10s'\n");
    let config = load(format!("\u{feff}{}", text.replace('\n', "\r\n"))).unwrap();
    assert_eq!(config.storage.capacity, Some(Size(4 << 30)));
    assert_eq!(config.repair.after, Some(Duration::from_secs(10)));
    assert_eq!(config, load(&text).unwrap());
    let utf16: Vec<_> = format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    assert_eq!(config, load(utf16).unwrap());
}

#[test]
fn errors_name_the_line_and_the_key() {
    assert_refused("[storage]\n\ncapacty = '4GiB'", "line 7: storage.capacty: unknown field");
    assert_refused("[storage]\ncapacity = 'lots'", "line 6: storage.capacity: invalid value");
    assert_refused("[range]\nmax_size = '1KiB'", "line 6: range.max_size: must be at least 1MiB");
    assert_refused("[repair]\nafter = 10", "line 6: repair.after:");
    assert_refused("[repair]\nafter = '1M'", "line 6: repair.after: must be from 1s to 30days");
    assert_refused("[storage]\nscrub = 4", "line 6: storage.scrub: must be at least 1MiB");
    assert_refused("zone = 'a b'", "line 5: zone:");
    assert_refused("zone = east", "line 5");
    assert_refused("founders = ['http://kv1:9400']", "line 5: founders[0]: expected HOST:PORT");
    assert_refused("founders = ['kv1:9400']", "line 5: founders: set either");
    assert_refused("[peer]\nlisten = '0.0.0.0:9400'", "peer.advertise: nobody can connect to 0.0.0.0:9400");
    assert!(load("name = 'n1'").unwrap_err().contains("missing field `cluster`"));
}

#[test]
fn beyond_loopback_each_protection_must_be_set_up_or_turned_off_by_name() {
    assert_refused(EXPOSED, "auth.required: the node listens beyond loopback");
    let open = format!("{EXPOSED}[auth]\nrequired = false\n[tls]\n");
    assert_refused(&open, "tls.clients:");
    assert_refused(&format!("{open}cert = 'c'\nkey = 'k'"), "tls.peers:");
    assert_refused(&format!("{open}clients = false"), "tls.peers:");
    let bare = load(format!("{LEAST}{open}clients = false\npeers = false")).unwrap();
    assert!(!bare.wants_credentials() && !bare.wants_client_tls() && !bare.wants_peer_tls());

    let secured = format!("{LEAST}{EXPOSED}[http]\nlisten = '[::]:7400'\n[auth]\nadmin_key = 'a'\n");
    let secured = load(format!("{secured}[tls]\nca = 'a'\ncert = 'c'\nkey = 'k'")).unwrap();
    assert!(secured.wants_credentials() && secured.wants_client_tls() && secured.wants_peer_tls());
    assert_eq!(secured.info().http_url, "https://kv1.example.com:7400");
    assert_eq!(secured.info().host, "kv1.example.com");
}

#[test]
fn a_node_on_loopback_is_a_host_of_its_own() {
    let info = load(LEAST).unwrap().info();
    assert_eq!((&*info.host, &*info.peer_address, &*info.http_url), ("n1", "127.0.0.1:9400", "http://127.0.0.1:7400"));
}

#[test]
fn overrides_survive_being_written_and_read() {
    let mut config = load(LEAST).unwrap();
    for assignment in ["storage.capacity=4000000001", "range.max_size=1.5MiB", "zone=1", "tls.peers=false"] {
        config.set(assignment).unwrap();
    }
    config.set("repair.after=90s").unwrap();
    config.set("peer.advertise=[::1]:9401").unwrap();
    assert_eq!((config.range.max_size, config.zone.as_deref()), (Some(Size(3 << 19)), Some("1")));
    assert_eq!(load(config.to_toml().unwrap()).unwrap(), config);
    assert!(config.set("storage.capacty=1").unwrap_err().to_string().starts_with("storage.capacty: unknown field"));
    assert!(config.set("storage.capacity").unwrap_err().to_string().contains("KEY=VALUE"));
}
