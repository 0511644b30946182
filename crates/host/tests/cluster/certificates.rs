//! Which certificates a node accepts, from its peers and as its own.

use super::*;

/// Replaces a node's certificate with one from `authority` that ends in so many days.
fn reissue(config: &Config, authority: &Path, days_left: i64) {
    reissue_for(config, authority, -1000..days_left);
}

/// `days` count from an hour from now.
fn reissue_for(config: &Config, authority: &Path, days: std::ops::Range<i64>) {
    let key = |path: &Path| rcgen::KeyPair::from_pem(&fs::read_to_string(path).unwrap()).unwrap();
    let pem = fs::read_to_string(authority.join("ca.crt")).unwrap();
    let issuer = rcgen::Issuer::from_ca_cert_pem(&pem, key(&authority.join("ca.key"))).unwrap();
    let mut params = rcgen::CertificateParams::new([config.peer.listen.ip().to_string()]).unwrap();
    let now = std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let date = |days| std::time::UNIX_EPOCH + Duration::from_secs(now.strict_add_signed(days * 86_400 + 3600));
    (params.not_before, params.not_after) = (date(days.start).into(), date(days.end).into());
    let certificate = params.signed_by(&key(config.tls.key.as_ref().unwrap()), &issuer).unwrap();
    fs::write(config.tls.cert.as_ref().unwrap(), certificate.pem()).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_running_node_takes_up_a_renewed_certificate_and_no_bad_one() {
    let mut plan = Plan::new(3);
    let mut nodes = plan.nodes.clone();
    nodes.iter_mut().for_each(|config| plan.secure(config, "ours"));
    plan.secure(&mut plan.joiner("n4"), "theirs");
    plan.nodes = nodes;
    let (victim, ours) = (&plan.nodes[2], plan.root.path().join("ours"));
    let days_left = |host: &Host| host.certificates().unwrap().seconds_left().div_euclid(86_400);

    reissue(victim, &ours, -1);
    let hosts = futures_util::future::try_join_all(plan.nodes.iter().map(start)).await.unwrap();
    assert_stays_out(&hosts[2]).await;
    assert_eq!([days_left(&hosts[0]), days_left(&hosts[2])], [394, -1]);
    assert_eq!(renew_certificates(&ours, &[]).unwrap().len(), 3);
    healthy(&hosts[0], 3).await;

    let path = victim.tls.cert.as_ref().unwrap();
    let mishaps: [&dyn Fn(); 5] = [
        &|| reissue(victim, &ours, -1),
        &|| reissue(victim, &plan.root.path().join("theirs"), 100),
        &|| _ = fs::copy(plan.nodes[0].tls.cert.as_ref().unwrap(), path).unwrap(),
        &|| fs::write(path, "-----BEGIN CERT").unwrap(),
        &|| fs::remove_file(path).unwrap(),
    ];
    for mishap in mishaps {
        mishap();
        hosts[2].certificates().unwrap().reload_soon();
        sleep(Duration::from_millis(200)).await;
        assert_eq!(days_left(&hosts[2]), 394);
    }
    stop_all(&hosts).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_single_node_takes_up_a_renewed_certificate_that_is_for_its_clients_alone() {
    for signer in ["ours", "public"] {
        renew_a_single_node(signer).await;
    }
}

async fn renew_a_single_node(signer: &str) {
    let mut plan = Plan::new(1);
    let mut elsewhere = plan.config("elsewhere");
    plan.secure(&mut elsewhere, "ours");
    plan.secure(&mut plan.config("stranger"), "public");
    let signer = plan.root.path().join(signer);
    reissue(&elsewhere, &signer, 10);
    plan.nodes[0].tls = elsewhere.tls.clone();
    let hosts = plan.start().await;
    let certificates = hosts[0].certificates().unwrap();
    reissue_for(&elsewhere, &signer, 3..200);
    assert_keeps_certificate(&hosts[0]).await;
    reissue(&elsewhere, &signer, 200);
    certificates.reload_soon();
    let renewal = async {
        while certificates.seconds_left() < 100 * 86_400 {
            sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(20), renewal).await.expect("it has kept the old one");
    stop_all(&hosts).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sole_founder_takes_no_other_authoritys_certificate_for_one_of_its_own() {
    for (is_for_clients, days_left) in [(true, 10), (false, -1)] {
        let mut plan = Plan::new(1);
        let mut owner = if is_for_clients { plan.config("elsewhere") } else { plan.nodes[0].clone() };
        plan.secure(&mut owner, "ours");
        plan.secure(&mut plan.config("stranger"), "theirs");
        reissue(&owner, &plan.root.path().join("ours"), days_left);
        plan.nodes[0].tls = owner.tls.clone();
        let hosts = plan.start().await;
        reissue(&owner, &plan.root.path().join("theirs"), 200);
        assert_keeps_certificate(&hosts[0]).await;
        stop_all(&hosts).await;
    }
}

async fn assert_keeps_certificate(host: &Host) {
    let certificates = host.certificates().unwrap();
    certificates.reload_soon();
    sleep(Duration::from_millis(300)).await;
    assert!(certificates.seconds_left() < 100 * 86_400);
}

#[tokio::test(flavor = "multi_thread")]
async fn with_mutual_tls_only_the_clusters_own_certificates_get_in() {
    let mut plan = Plan::new(3);
    let mut nodes = plan.nodes.clone();
    nodes.iter_mut().for_each(|config| plan.secure(config, "ours"));
    plan.nodes = nodes;
    let hosts = plan.start().await;
    save(&hosts[0]).await;
    assert_saved(&hosts[2]).await;

    let (plain, mut foreign, mut later) = (plan.joiner("plain"), plan.joiner("foreign"), plan.joiner("later"));
    plan.secure(&mut foreign, "theirs");
    foreign.tls.ca = plan.nodes[0].tls.ca.clone();
    for config in [plain, foreign] {
        assert_stays_out(&start(&config).await.unwrap()).await;
    }
    later.tls = plan.nodes[0].tls.clone();
    assert_says(&failure(&later).await, "peers could not call this node");
    plan.secure(&mut later, "ours");
    let joined = start(&later).await.unwrap();
    assert_saved(&joined).await;
    joined.stop().await;
    stop_all(&hosts).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_single_node_needs_no_certificate_for_its_peer_address() {
    let mut plan = Plan::new(1);
    let mut elsewhere = plan.config("elsewhere");
    plan.secure(&mut elsewhere, "ours");
    plan.nodes[0].tls = elsewhere.tls;
    let hosts = plan.start().await;
    save(&hosts[0]).await;
    stop_all(&hosts).await;
}

/// Appends the authority's certificate as another authority has signed it, for a term that ended yesterday.
fn add_expired_cross_signature(config: &Config, authority: &Path, signer: &Path) {
    let read = |folder: &Path, name| fs::read_to_string(folder.join(name)).unwrap();
    let key = |folder: &Path| rcgen::KeyPair::from_pem(&read(folder, "ca.key")).unwrap();
    let own = x509_parser::pem::parse_x509_pem(read(authority, "ca.crt").as_bytes()).unwrap().1;
    let own = own.parse_x509().unwrap();
    let mut params = rcgen::CertificateParams::default();
    let name = own.subject().iter_common_name().next().unwrap().as_str().unwrap();
    params.distinguished_name.push(rcgen::DnType::CommonName, name);
    params.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
    params.not_after = (std::time::SystemTime::now() - Duration::from_secs(86_400)).into();
    let issuer = rcgen::Issuer::from_ca_cert_pem(&read(signer, "ca.crt"), key(signer)).unwrap();
    let path = config.tls.cert.as_ref().unwrap();
    fs::write(path, fs::read_to_string(path).unwrap() + &params.signed_by(&key(authority), &issuer).unwrap().pem())
        .unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn an_expired_certificate_in_a_chain_that_peers_do_not_need_ends_nothing_and_blocks_no_renewal() {
    let mut plan = Plan::new(3);
    let mut nodes = plan.nodes.clone();
    nodes.iter_mut().for_each(|config| plan.secure(config, "ours"));
    plan.secure(&mut plan.joiner("n4"), "former");
    plan.nodes = nodes;
    let [ours, former] = ["ours", "former"].map(|name| plan.root.path().join(name));
    let issue = |days_left| {
        reissue(&plan.nodes[0], &ours, days_left);
        add_expired_cross_signature(&plan.nodes[0], &ours, &former);
    };
    issue(50);
    let hosts = futures_util::future::try_join_all(plan.nodes.iter().map(start)).await.unwrap();
    let days_left = || hosts[0].certificates().unwrap().seconds_left().div_euclid(86_400);
    healthy(&hosts[0], 3).await;
    assert_eq!(days_left(), 50);
    issue(200);
    let renewal = async {
        while days_left() != 200 {
            sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(20), renewal).await.expect("it has kept the old one");
    stop_all(&hosts).await;
}
