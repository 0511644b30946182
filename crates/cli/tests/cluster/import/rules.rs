//! An imported bucket goes by this cluster's rules as they are, and gets none of its own.

use super::{import, make_bucket, put, set_versioning, url};
use crate::restored_histories::sites;

#[test]
fn an_import_sets_no_rule_whatever_wider_ones_say_and_however_they_change() {
    let [source, target] = sites();
    let rules = || target.node(1).get("/v1/rules").json()["rules"].clone();
    let has_rule = |prefix| rules().as_object().unwrap().contains_key(prefix);
    make_bucket(&source);
    set_versioning(&source, "Enabled");
    put(&source, "plan", "1");
    target.run("rule set --all --for 30d").text();
    import(&target, &url(&source), "").text();
    assert!(has_rule("") && !has_rule("docs/"), "{}", rules());

    target.run("rule set --all --expire 3d").text();
    import(&target, &url(&source), "--into later --standby").text();
    assert_eq!(target.node(1).send("DELETE", "/v1/rules/", &[], b"").status, 204);
    import(&target, &url(&source), "--into later").text();
    assert!(!has_rule("later/"), "{}", rules());
}
