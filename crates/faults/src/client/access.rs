//! What a client needs to reach a cluster that has TLS and credentials on.

use anyhow::{Context, Result};
use rusty_s3::Credentials;
use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
    sync::Arc,
    time::SystemTime,
};
use ureq::tls::{Certificate, RootCerts, TlsConfig};

/// The default suits a cluster that has both off.
#[derive(Clone, Default)]
pub struct Access {
    pub(crate) token: Option<String>,
    /// For S3, if that is a short-lived token.
    pub(super) session: Option<Credentials>,
    /// The end of a token that was made while some clock was wrong.
    pub(super) expires: Option<SystemTime>,
    authority: Option<(PathBuf, TlsConfig)>,
}

impl Access {
    #[allow(deprecated, reason = "ring has no post-quantum key exchange, but builds with a C compiler alone")]
    pub fn read(token_file: Option<&Path>, ca_file: Option<&Path>) -> Result<Self> {
        let read = |path: &Path| fs::read_to_string(path).with_context(|| format!("reading {}", path.display()));
        let trust = |path: &Path| -> Result<_> {
            let roots = RootCerts::new_with_certs(&[Certificate::from_pem(read(path)?.as_bytes())?]);
            let provider = Arc::new(rustls::crypto::ring::default_provider());
            let config = TlsConfig::builder().root_certs(roots).unversioned_rustls_crypto_provider(provider);
            Ok((path.into(), config.build()))
        };
        let token = token_file.map(read).transpose()?.map(|token| token.trim().into());
        Ok(Self { token, session: None, expires: None, authority: ca_file.map(trust).transpose()? })
    }

    pub(crate) fn tls(&self) -> TlsConfig {
        self.authority.as_ref().map(|(_, config)| config.clone()).unwrap_or_default()
    }

    /// For shared connections.
    #[allow(deprecated, reason = "as above")]
    pub(crate) fn connector(&self) -> Option<tokio_rustls::TlsConnector> {
        let RootCerts::Specific(authorities) = self.authority.as_ref()?.1.root_certs() else { return None };
        let mut roots = rustls::RootCertStore::empty();
        roots.add_parsable_certificates(authorities.iter().map(|authority| authority.der().into()));
        let config = rustls::ClientConfig::builder_with_provider(rustls::crypto::ring::default_provider().into());
        let config = config.with_safe_default_protocol_versions().expect("ring has the default versions");
        Some(Arc::new(config.with_root_certificates(roots).with_no_client_auth()).into())
    }

    pub(crate) fn is_token(&self) -> bool {
        self.session.is_some()
    }

    pub(crate) fn has_expired(&self) -> bool {
        self.expires.is_some_and(|end| end <= SystemTime::now())
    }

    pub(crate) fn credentials(&self) -> Credentials {
        let (id, secret) = self.token.as_ref().and_then(|token| token.split_once('.')).unwrap_or(("oncekv", "oncekv"));
        self.session.clone().unwrap_or_else(|| Credentials::new(id, secret))
    }

    /// Passes it on to a client command of `oncekv`.
    pub(crate) fn grant(&self, command: &mut Command) {
        command.envs(self.token.iter().map(|token| ("ONCEKV_TOKEN", token)));
        command.envs(self.authority.iter().map(|(path, _)| ("ONCEKV_CA", path)));
    }
}
