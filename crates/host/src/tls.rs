//! The node's certificates, as rustls settings that follow their files.
//!
//! Each new connection uses what was last read. Files that can't be used replace nothing, so a copy that is half done,
//! or a wrong file, never shuts a running node out.

use crate::Config;
use anyhow::{Context, Result, ensure};
use oncekv_service::CERTIFICATE_WARNING;
use oncekv_text::{certificates, private_key};
use parking_lot::RwLock;
use rustls::{
    ClientConfig, RootCertStore, ServerConfig,
    client::{WebPkiServerVerifier, danger::ServerCertVerifier},
    crypto::CryptoProvider,
    pki_types::{CertificateDer, UnixTime},
    server::{ClientHello, ResolvesServerCert, WebPkiClientVerifier},
    sign::{CertifiedKey, SingleCertAndKey},
};
use std::{fmt, fs, io, ops::Range, path::PathBuf, sync::Arc, time::Duration};
use tokio::{
    sync::Notify,
    task::spawn_blocking,
    time::{Instant, timeout},
};
use tokio_rustls::{TlsAcceptor, TlsConnector};

const LOOK_EVERY: Duration = Duration::from_secs(2);
const WARN_EVERY: Duration = Duration::from_secs(3600);

type Verdict = Result<(), rustls::Error>;

pub struct Certificates {
    config: Config,
    current: RwLock<Arc<Loaded>>,
    look_now: Notify,
}

/// The files, as read at one time.
struct Loaded {
    own: Arc<CertifiedKey>,
    /// Empty, as `peers` is, unless nodes show each other certificates.
    authorities: Vec<CertificateDer<'static>>,
    peers: Option<PeerTls>,
    start_unix_s: i64,
    end_unix_s: i64,
}

/// Both ends of a peer connection show a certificate from the cluster's authority.
#[derive(Clone)]
pub struct PeerTls {
    pub acceptor: TlsAcceptor,
    pub connector: TlsConnector,
}

impl Certificates {
    /// `None` if the node speaks no TLS.
    pub(crate) fn open(config: &Config) -> Result<Option<Arc<Self>>> {
        if !config.wants_client_tls() && !config.wants_peer_tls() {
            return Ok(None);
        }
        let loaded = Loaded::read(config)?;
        // One that can't even call its peers may wait for a better certificate. This one would take its name, and be of no use.
        if config.other_seeds().next().is_some()
            && let [as_callee, Ok(())] = loaded.verdicts(config)?
        {
            as_callee.context("peers could not call this node, as they would refuse tls.cert at its peer address")?;
        }
        let current = RwLock::new(Arc::new(loaded));
        Ok(Some(Arc::new(Self { config: config.clone(), current, look_now: Notify::new() })))
    }

    /// For the HTTP and S3 listeners. `None` if they speak plain HTTP.
    pub fn for_clients(self: &Arc<Self>) -> Option<Arc<ServerConfig>> {
        let versions = ServerConfig::builder_with_provider(ring()).with_safe_default_protocol_versions();
        let mut server = versions.expect("ring has them").with_no_client_auth().with_cert_resolver(self.clone());
        server.ignore_client_order = true;
        self.config.wants_client_tls().then(|| Arc::new(server))
    }

    pub(crate) fn for_peers(&self) -> Option<PeerTls> {
        self.current.read().peers.clone()
    }

    /// Until the node's certificate, or its authority's, ends. Below zero once it has.
    pub fn seconds_left(&self) -> i64 {
        self.current.read().seconds_left()
    }

    /// Has the files read without the usual wait.
    pub fn reload_soon(&self) {
        self.look_now.notify_one();
    }

    /// Follows the files, and warns as the end comes near. Never returns.
    pub(crate) async fn watch(self: Arc<Self>) {
        let (mut last_error, mut warn_at) = (None, Instant::now());
        loop {
            if Instant::now() >= warn_at && self.warn_of_end() {
                warn_at = Instant::now() + WARN_EVERY;
            }
            let _ = timeout(LOOK_EVERY, self.look_now.notified()).await;
            let certificates = self.clone();
            let Ok(reloaded) = spawn_blocking(move || certificates.reload()).await else { return };
            let error = reloaded.err().map(|error| format!("{error:#}"));
            if let Some(error) = error.as_ref().filter(|_| error != last_error) {
                tracing::warn!(error, "the certificate files can't be used, so the node keeps those that it has");
            }
            last_error = error;
        }
    }

    /// Says whether there was cause.
    fn warn_of_end(&self) -> bool {
        let (left, advice) = (self.seconds_left(), "renew it with `oncekv secrets DIR --renew`");
        let is_near = left < CERTIFICATE_WARNING.as_secs() as i64;
        if left < 0 {
            tracing::error!("this node's certificate has expired, so new connections fail; {advice}");
        } else if is_near {
            tracing::warn!(days_left = left / 86_400, "this node's certificate expires soon; {advice}");
        }
        is_near
    }

    fn reload(&self) -> Result<()> {
        let (old, new) = (self.current.read().clone(), Loaded::read(&self.config)?);
        if (&old.own.cert, &old.authorities) != (&new.own.cert, &new.authorities) {
            new.ensure_may_replace(&old, &self.config)?;
            tracing::info!(days_left = new.seconds_left() / 86_400, "new certificates are in use");
            *self.current.write() = Arc::new(new);
        }
        Ok(())
    }
}

impl ResolvesServerCert for Certificates {
    fn resolve(&self, _: ClientHello) -> Option<Arc<CertifiedKey>> {
        Some(self.current.read().own.clone())
    }
}

impl fmt::Debug for Certificates {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.config.tls.fmt(f)
    }
}

impl Loaded {
    fn read(config: &Config) -> Result<Self> {
        let key = read_pem("tls.key", &config.tls.key, private_key)?;
        let own = CertifiedKey::from_der(read_pem("tls.cert", &config.tls.cert, certificates)?, key, &ring());
        let own = Arc::new(own.context("tls.cert and tls.key can't be used together")?);
        let terms = own.cert.iter().map(term_unix_s).collect::<Result<Vec<_>>>().context("tls.cert")?;
        // Clients need the certificate and its issuer's. They may trust the next, and so pass over an expired signature on that.
        let mut end_unix_s = terms.iter().take(2).map(|term| term.end).min().expect("there is a certificate");
        let (mut authorities, mut peers) = (Vec::new(), None);
        if config.wants_peer_tls() {
            authorities = read_pem("tls.ca", &config.tls.ca, certificates)?;
            let roots = roots(&authorities)?;
            peers = Some(PeerTls::new(&own, roots.clone())?);
            // Peers need just the certificates that lead to their authorities. So it ends with the last end at which it still passes.
            let verifier = WebPkiClientVerifier::builder_with_provider(roots, ring()).build()?;
            let passes = |&end: &i64| verifier.verify_client_cert(&own.cert[0], &own.cert[1..], unix_time(end)).is_ok();
            end_unix_s = terms.iter().map(|term| term.end).filter(passes).max().unwrap_or(end_unix_s);
            // While one authority takes over from another, both are listed.
            let last_authority = authorities.iter().flat_map(term_unix_s).map(|term| term.end).max();
            end_unix_s = end_unix_s.min(last_authority.unwrap_or(i64::MAX));
        }
        Ok(Self { own, authorities, peers, start_unix_s: terms[0].start, end_unix_s })
    }

    fn seconds_left(&self) -> i64 {
        self.end_unix_s - UnixTime::now().as_secs() as i64
    }

    fn ensure_may_replace(&self, old: &Self, config: &Config) -> Result<()> {
        ensure!(self.seconds_left() > 0, "they have expired");
        ensure!(self.start_unix_s <= UnixTime::now().as_secs() as i64, "tls.cert is not valid yet");
        // A single node's may be for its clients alone, so it need pass only the checks that the one in use does.
        let is_single = config.other_seeds().next().is_none();
        let verdicts = self.verdicts(config)?.into_iter().zip(old.verdicts(config)?);
        let mut needed = verdicts.filter(|(_, of_old)| !is_single || of_old.is_ok());
        needed.try_for_each(|(verdict, _)| verdict).context("peers would refuse tls.cert")
    }

    /// Judges the node's certificate as its peers would within its term: when they call it, and when it calls them.
    fn verdicts(&self, config: &Config) -> Result<[Verdict; 2]> {
        if self.peers.is_none() {
            return Ok([Ok(()), Ok(())]);
        }
        let now_s = (UnixTime::now().as_secs() as i64).max(self.start_unix_s).min(self.end_unix_s);
        let (roots, now) = (roots(&self.authorities)?, unix_time(now_s));
        let (own, chain) = self.own.cert.split_first().expect("there is a certificate");
        let name = config.peer_address().host().to_owned().try_into()?;
        let as_server = WebPkiServerVerifier::builder_with_provider(roots.clone(), ring()).build()?;
        let as_client = WebPkiClientVerifier::builder_with_provider(roots, ring()).build()?;
        Ok([
            as_server.verify_server_cert(own, chain, &name, &[], now).map(drop),
            as_client.verify_client_cert(own, chain, now).map(drop),
        ])
    }
}

impl PeerTls {
    fn new(own: &Arc<CertifiedKey>, roots: Arc<RootCertStore>) -> Result<Self> {
        let own = Arc::new(SingleCertAndKey::from(own.clone()));
        let server = ServerConfig::builder_with_provider(ring())
            .with_safe_default_protocol_versions()?
            .with_client_cert_verifier(WebPkiClientVerifier::builder_with_provider(roots.clone(), ring()).build()?)
            .with_cert_resolver(own.clone());
        let client = ClientConfig::builder_with_provider(ring())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_client_cert_resolver(own);
        Ok(Self { acceptor: Arc::new(server).into(), connector: Arc::new(client).into() })
    }
}

#[allow(deprecated, reason = "ring has no post-quantum key exchange, but builds with a C compiler alone")]
fn ring() -> Arc<CryptoProvider> {
    let mut provider = rustls::crypto::ring::default_provider();
    // AES-128 goes first. It is as strong as the key exchange, and has ten rounds for fourteen.
    let is_aes_128 = |suite| {
        use rustls::CipherSuite::*;
        [TLS13_AES_128_GCM_SHA256, TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256, TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256]
            .contains(&suite)
    };
    provider.cipher_suites.sort_by_key(|suite| !is_aes_128(suite.suite()));
    provider.into()
}

fn roots(authorities: &[CertificateDer<'static>]) -> Result<Arc<RootCertStore>> {
    let mut roots = RootCertStore::empty();
    for certificate in authorities {
        roots.add(certificate.clone()).context("tls.ca holds a certificate that can't be used")?;
    }
    Ok(roots.into())
}

fn unix_time(unix_s: i64) -> UnixTime {
    UnixTime::since_unix_epoch(Duration::from_secs(unix_s.max(0) as u64))
}

fn term_unix_s(certificate: &CertificateDer) -> Result<Range<i64>> {
    let (_, parsed) = x509_parser::parse_x509_certificate(certificate)?;
    Ok(parsed.validity().not_before.timestamp()..parsed.validity().not_after.timestamp())
}

fn read_pem<T>(setting: &str, path: &Option<PathBuf>, parse: fn(&[u8]) -> io::Result<T>) -> Result<T> {
    let path = path.as_ref().with_context(|| format!("{setting} is not set"))?;
    fs::read(path).and_then(|pem| parse(&pem)).with_context(|| format!("{setting}: {}", path.display()))
}
