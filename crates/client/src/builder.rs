//! A client's settings.

use crate::{Client, Error, plain::Plain, pool::Pool, routes::Routes, transport::Transport};
use http::{HeaderValue, Uri};
use hyper_rustls::ConfigBuilderExt;
use hyper_util::client::legacy::connect::HttpConnector;
use std::{
    fmt::Display,
    sync::{Arc, Mutex},
    time::Duration,
};
use tokio_rustls::rustls::{ClientConfig, RootCertStore, crypto::ring};

const CONNECT_TIME: Duration = Duration::from_secs(3);

/// Made by [`Client::builder`].
#[must_use]
pub struct Builder {
    endpoints: Vec<String>,
    token: Option<String>,
    ca_pem: Option<Vec<u8>>,
    timeout: Duration,
    deadline: Option<Duration>,
    is_bulk: bool,
    zone: Option<String>,
    may_share: bool,
    cache_bytes: usize,
    sends_whole_values: bool,
}

impl Builder {
    pub(crate) fn new(endpoint: &str) -> Self {
        let (endpoints, timeout) = (vec![endpoint.into()], Duration::from_secs(30));
        Self {
            endpoints,
            token: None,
            ca_pem: None,
            timeout,
            deadline: None,
            is_bulk: false,
            zone: None,
            may_share: true,
            cache_bytes: crate::bases::DEFAULT_BYTES,
            sends_whole_values: false,
        }
    }

    /// Another node to begin with, in case the first is down.
    pub fn endpoint(mut self, url: &str) -> Self {
        self.endpoints.push(url.into());
        self
    }

    /// An access key's bearer token.
    pub fn token(self, token: &str) -> Self {
        Self { token: Some(token.into()), ..self }
    }

    /// Trust these certificates (PEM) in place of the system's.
    pub fn ca_pem(self, pem: impl Into<Vec<u8>>) -> Self {
        Self { ca_pem: Some(pem.into()), ..self }
    }

    /// No new attempt at a request begins after this long. The default is 30 s; zero means one attempt. An
    /// attempt itself ends only for silence, however long its value takes. The first four long attempts to send a value of
    /// over 16 MiB don't count.
    pub fn timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// Ends each request after this long, even during an attempt; once a scan or a download has begun, each wait for more of it.
    /// The nodes are told, so an overloaded one refuses at once what it could not begin in time. By default there is none.
    pub fn deadline(self, deadline: Duration) -> Self {
        Self { deadline: Some(deadline), ..self }
    }

    /// This client's requests get only what others leave, as suits an import.
    pub fn bulk(self) -> Self {
        Self { is_bulk: true, ..self }
    }

    /// The `zone` of the nodes that are near. Reads and puts then go to the replica there, so that values cross zones only in
    /// their stored form. Answers are as current as any.
    pub fn zone(self, zone: &str) -> Self {
        Self { zone: Some(zone.into()), ..self }
    }

    /// Speaks only HTTP/1.1, with a connection for each open request. By default, many requests share a few connections to each
    /// node, which costs less. This is for measuring what other clients get, and for looking at the traffic.
    pub fn plain_http(self) -> Self {
        Self { may_share: false, ..self }
    }

    /// The most memory for the values that it keeps so as to send saves as edits. The default is 256 MiB, and it takes
    /// over 32 MiB only as far as saves gain by that. With 0 it keeps none.
    pub fn cache_bytes(self, cache_bytes: usize) -> Self {
        Self { cache_bytes, ..self }
    }

    /// Puts send their values as they are: neither compressed, nor as edits.
    pub fn whole_values(self) -> Self {
        Self { sends_whole_values: true, ..self }
    }

    /// Checks the settings. It connects to nothing yet.
    pub fn build(self) -> Result<Client, Error> {
        let endpoints: Vec<Arc<str>> = self.endpoints.iter().map(|url| origin(url)).collect::<Result<_, _>>()?;
        let secure = endpoints[0].starts_with("https:");
        if endpoints.iter().any(|url| url.starts_with("https:") != secure) {
            return Err(Error::invalid("the endpoints must be all http or all https"));
        }
        let mut tcp = HttpConnector::new_with_resolver(crate::lookups::Resolver);
        tcp.enforce_http(false);
        tcp.set_nodelay(true);
        tcp.set_connect_timeout(Some(CONNECT_TIME));
        let pool = Pool::new(Plain::new(tcp, Arc::new(self.tls(secure)?).into()), self.may_share);
        let authorization = self.token.as_deref().map(bearer).transpose()?;
        let routes = Mutex::new(Routes::new(endpoints, secure, self.zone));
        let (cluster, follows_routes, is_behind_proxy, is_unauthorized, clock, hot, slow_uploads) = Default::default();
        Ok(Client(Arc::new(Transport {
            named: Default::default(),
            pool,
            authorization,
            timeout: self.timeout,
            deadline: self.deadline,
            is_bulk: self.is_bulk,
            routes,
            cluster,
            follows_routes,
            is_behind_proxy,
            is_unauthorized,
            clock,
            hot,
            slow_uploads,
            codings: crate::shorter::Codings::new(self.sends_whole_values),
            bases: crate::bases::Bases::new(if self.sends_whole_values { 0 } else { self.cache_bytes }),
            lines: Default::default(),
            sent_bytes: 0.into(),
        })))
    }

    #[allow(deprecated, reason = "ring has no post-quantum key exchange, but builds with a C compiler alone")]
    fn tls(&self, secure: bool) -> Result<ClientConfig, Error> {
        let config = ClientConfig::builder_with_provider(ring::default_provider().into());
        let config = config.with_safe_default_protocol_versions().expect("ring has the default versions");
        let mut roots = RootCertStore::empty();
        match &self.ca_pem {
            None if secure => return Ok(config.with_native_roots().map_err(Error::invalid)?.with_no_client_auth()),
            None => {}
            Some(_) if !secure => return Err(Error::invalid("a CA is given, but the endpoint is not https")),
            Some(pem) => {
                let unusable = |why: &dyn Display| Error::invalid(format!("the CA file can't be used: {why}"));
                for certificate in oncekv_text::certificates(pem).map_err(|why| unusable(&why))? {
                    roots.add(certificate).map_err(|why| unusable(&why))?;
                }
            }
        }
        Ok(config.with_root_certificates(roots).with_no_client_auth())
    }
}

/// `SCHEME://HOST:PORT`.
pub(crate) fn origin(url: &str) -> Result<Arc<str>, Error> {
    let uri = url.parse::<Uri>().unwrap_or_default();
    match (uri.scheme_str(), uri.authority(), uri.path(), uri.query()) {
        (Some(scheme @ ("http" | "https")), Some(host), "/", None) => Ok(format!("{scheme}://{host}").into()),
        _ => Err(Error::invalid(format!("an endpoint is http://HOST:PORT or https://HOST:PORT, not {url:?}"))),
    }
}

fn bearer(token: &str) -> Result<HeaderValue, Error> {
    let header = HeaderValue::try_from(format!("Bearer {token}"));
    let mut header = header.map_err(|_| Error::invalid("the token has characters that no token has"))?;
    header.set_sensitive(true);
    Ok(header)
}
