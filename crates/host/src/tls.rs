//! Turns the configured certificate files into rustls settings.

use crate::Config;
use anyhow::{Context, Result, ensure};
use rustls::{
    ClientConfig, RootCertStore, ServerConfig,
    crypto::CryptoProvider,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    server::WebPkiClientVerifier,
};
use std::{path::PathBuf, sync::Arc};
use tokio_rustls::{TlsAcceptor, TlsConnector};

const MISMATCH: &str = "tls.cert and tls.key can't be used together";

/// Both ends of a peer connection show a certificate from the cluster's authority.
#[derive(Clone)]
pub struct PeerTls {
    pub acceptor: TlsAcceptor,
    pub connector: TlsConnector,
}

impl Config {
    /// For the HTTP and S3 listeners. `None` if they speak plain HTTP.
    pub fn client_tls(&self) -> Result<Option<Arc<ServerConfig>>> {
        if !self.wants_client_tls() {
            return Ok(None);
        }
        let (chain, key) = self.own_certificate()?;
        let server = ServerConfig::builder_with_provider(ring())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain, key)
            .context(MISMATCH)?;
        Ok(Some(Arc::new(server)))
    }

    pub fn peer_tls(&self) -> Result<Option<PeerTls>> {
        if !self.wants_peer_tls() {
            return Ok(None);
        }
        let mut roots = RootCertStore::empty();
        for certificate in certificates("tls.ca", &self.tls.ca)? {
            roots.add(certificate).context("tls.ca holds a certificate that can't be used")?;
        }
        let (chain, key) = self.own_certificate()?;
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone().into(), ring()).build()?;
        let server = ServerConfig::builder_with_provider(ring())
            .with_safe_default_protocol_versions()?
            .with_client_cert_verifier(verifier)
            .with_single_cert(chain.clone(), key.clone_key())
            .context(MISMATCH)?;
        let client = ClientConfig::builder_with_provider(ring())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_client_auth_cert(chain, key)?;
        Ok(Some(PeerTls { acceptor: Arc::new(server).into(), connector: Arc::new(client).into() }))
    }

    fn own_certificate(&self) -> Result<(Vec<CertificateDer<'static>>, PrivateKeyDer<'static>)> {
        let path = self.tls.key.as_ref().context("tls.key is not set")?;
        let key = PrivateKeyDer::from_pem_file(path).with_context(|| format!("tls.key: {}", path.display()))?;
        Ok((certificates("tls.cert", &self.tls.cert)?, key))
    }
}

#[allow(deprecated, reason = "ring has no post-quantum key exchange, but builds with a C compiler alone")]
fn ring() -> Arc<CryptoProvider> {
    rustls::crypto::ring::default_provider().into()
}

fn certificates(setting: &str, path: &Option<PathBuf>) -> Result<Vec<CertificateDer<'static>>> {
    let path = path.as_ref().with_context(|| format!("{setting} is not set"))?;
    let found: Vec<_> = CertificateDer::pem_file_iter(path)
        .and_then(Iterator::collect)
        .with_context(|| format!("{setting}: {}", path.display()))?;
    ensure!(!found.is_empty(), "{setting}: {} holds no PEM certificate", path.display());
    Ok(found)
}
