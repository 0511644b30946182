//! `storage.encrypted`, and S3's `AES256`.

use crate::{
    dev::Served,
    harness::{Cluster, until},
    http::{Answer, Node},
};

const HEADER: &str = "x-amz-server-side-encryption";
const SETTING: &str = "encrypted = \"by-provider\"\n";

fn put(node: Node, algorithm: &str) -> Answer {
    node.s3(Node::OPEN, "PUT", "/docs/secret", &[(HEADER, algorithm)], b"text")
}

fn reported(node: Node, path: &str) -> String {
    node.s3(Node::OPEN, "HEAD", path, &[], b"").header(HEADER).into()
}

fn set_encrypted(cluster: &Cluster, node: u16, setting: &str) {
    let file = format!("data/n{node}.toml");
    let settings = cluster.read(&file).replace(SETTING, "");
    cluster.write(&file, settings.replace("[storage]\n", &format!("[storage]\n{setting}")));
}

#[test]
fn aes256_is_taken_once_every_node_has_the_setting_and_then_none_runs_without_it() {
    let cluster = Cluster::start("");
    let first = cluster.node(1);
    assert_eq!(first.s3(Node::OPEN, "PUT", "/docs", &[], b"").status, 200);
    first.put("docs/early", "text");
    let mut served = Vec::new();
    for (node, lacking) in [(3, "n1, n2, n3<"), (2, "n1, n2<"), (1, "n1<")] {
        let lacking = format!("these lack it: {lacking}");
        until("the refusal names the nodes", || put(first, "AES256").text().contains(&lacking));
        assert_eq!((put(first, "AES256").status, &*reported(first, "/docs/early")), (501, ""));
        assert_eq!(first.get("/v1/kv/docs/secret").status, 404);
        cluster.kill(node);
        set_encrypted(&cluster, node, SETTING);
        served.push(Served::start(&cluster, node));
        until("it is back", || cluster.run("status --check").ok);
    }
    until("AES256 is taken", || put(first, "AES256").header(HEADER) == "AES256");
    for node in [1, 2, 3].map(|number| cluster.node(number)) {
        assert_eq!(["/docs/early", "/docs/secret"].map(|path| reported(node, path)), ["AES256"; 2]);
    }
    assert_eq!(put(first, "aws:kms").status, 501);

    served.remove(0);
    set_encrypted(&cluster, 3, "");
    cluster.run("serve --config data/n3.toml").fails_with("lacks `storage.encrypted`");
    std::fs::remove_dir_all(cluster.path("data/n3")).unwrap();
    cluster.run("serve --config data/n3.toml").fails_with("lacks `storage.encrypted`");
    set_encrypted(&cluster, 3, SETTING);
    served.push(Served::start(&cluster, 3));
    until("it is refilled", || cluster.run("status --check").ok);
}

#[test]
fn a_cluster_of_encrypted_founders_takes_aes256_from_its_start() {
    let cluster = Cluster::start("--set storage.encrypted=by-provider");
    assert_eq!(cluster.node(1).s3(Node::OPEN, "PUT", "/docs", &[], b"").status, 200);
    assert_eq!([1, 2, 3].map(|node| put(cluster.node(node), "AES256").status), [200; 3]);
}

#[test]
fn a_folder_that_is_not_on_dm_crypt_is_refused_before_it_is_made() {
    let (cluster, folder) = (Cluster::unstarted(), format!("/dev/shm/oncekv-{}", rand::random::<u64>()));
    let settings = format!("name = 'n1'\ncluster = 'c'\ndir = '{folder}'\nfounders = ['127.0.0.1:9400']\n");
    cluster.write("n1.toml", settings + "storage.encrypted = 'dm-crypt'");
    for command in ["init", "serve"] {
        cluster.run(&format!("{command} --config n1.toml")).fails_with(&format!("shows none under {folder}"));
    }
    assert!(!std::fs::exists(folder).unwrap());
}
