//! S3's tags, beside what the HTTP API has stored.

use crate::{
    harness::Cluster,
    http::{Answer, Node},
    mirror::mirror,
};

fn tag(cluster: &Cluster, value: &str) -> Answer {
    let tags = String::from_iter((0..10).map(|number| format!("<Tag><Key>{number}</Key><Value>{value}</Value></Tag>")));
    let body = format!("<Tagging><TagSet>{tags}</TagSet></Tagging>");
    crate::import::try_s3(cluster, "PUT", "/a?tagging=", &[], body.as_bytes())
}

fn with_bucket() -> Cluster {
    let cluster = Cluster::start("--nodes 1");
    assert_eq!(cluster.node(1).s3(Node::OPEN, "PUT", "/docs", &[], b"").status, 200);
    cluster
}

#[test]
fn tags_take_no_value_past_the_limit_on_attributes() {
    let (cluster, attributes) = (with_bucket(), format!("x-amz-meta-mtime={}", "1".repeat(8000)));
    assert_eq!(cluster.node(1).send("PUT", "/v1/kv/docs/a", &[("Oncekv-Attributes", &attributes)], b"a").status, 200);
    assert!(tag(&cluster, &"v".repeat(200)).text().contains("MetadataTooLarge"));
}

#[test]
fn a_value_that_release_0_7_0_let_past_that_limit_is_restored_and_mirrored() {
    let (source, attributes) = (with_bucket(), format!("x-amz-meta-mtime={}", "1".repeat(15_000)));
    let put = |headers: &[_]| source.node(1).send("PUT", "/v1/kv/docs/a", headers, b"a").status;
    assert_eq!(put(&[("Oncekv-Attributes", &attributes)]), 400);
    assert_eq!(put(&[("Oncekv-Attributes", &attributes), ("Oncekv-Restore", "true")]), 200);
    source.run("backup '' all.tar").text();
    let [empty, in_use, target] = [(); 3].map(|()| Cluster::start("--nodes 1"));
    in_use.node(1).put("docs/b", "b");
    for (copy, option) in [(&empty, ""), (&in_use, "--keep-existing")] {
        copy.run(&format!("restore {} {option}", source.path("all.tar").display())).text();
    }
    mirror(&source, &target, "--once").text();
    for copy in [empty, in_use, target] {
        assert!(copy.node(1).get("/v1/kv/docs/a").header("oncekv-attributes").contains(&attributes));
    }
}

#[test]
fn a_version_is_found_under_each_etag_though_its_tags_have_changed() {
    let cluster = with_bucket();
    let node = cluster.node(1);
    cluster.run("rule set docs/ --history").text();
    let etag = |answer: Answer| answer.header("etag").trim_matches('"').to_owned();
    let overwrite_and_undo = || {
        let newer = etag(node.send("PUT", "/v1/kv/docs/a", &[], b"a mistake"));
        assert_eq!(node.send("DELETE", &format!("/v1/kv/docs/a?version={newer}"), &[], b"").status, 204);
        etag(node.get("/v1/kv/docs/a"))
    };
    let mut etags = vec![etag(node.send("PUT", "/v1/kv/docs/a", &[], b"a plan")), overwrite_and_undo()];
    for value in ["one", "two"] {
        assert_eq!(tag(&cluster, value).status, 200);
        etags.push(etag(node.get("/v1/kv/docs/a")));
    }
    etags.push(overwrite_and_undo());
    assert!(etags.windows(2).all(|pair| pair[0] != pair[1]), "{etags:?}");
    for etag in etags {
        assert_eq!(node.get(&format!("/v1/kv/docs/a?version={etag}")).text(), "a plan");
    }
}

#[test]
fn the_most_that_an_exact_put_may_have_is_restored_though_its_leader_lengthens_its_time() {
    let source = with_bucket();
    let is_taken = |size: &usize| {
        let attributes = format!("oncekv-put-unix-ms=1/4102444800000&a={}", "1".repeat(*size));
        let ahead = ("Oncekv-Modified", "2100-01-01T00:00:00Z");
        let headers = [("Oncekv-Attributes", &*attributes), ("Oncekv-Restore", "true"), ahead];
        source.node(1).send("PUT", "/v1/kv/docs/a", &headers, b"a").status == 200
    };
    let sizes = Vec::from_iter(0..20_000);
    assert!(is_taken(&(sizes.partition_point(is_taken) - 1)));
    source.run("backup '' all.tar").text();
    source.run("check-backup all.tar").text();
}
