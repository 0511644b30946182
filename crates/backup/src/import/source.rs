//! Signed requests to a bucket of another store.
//!
//! It has an HTTP client of its own. Those that take a URL turn the object `a/../b` into `b`.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use http::{HeaderMap, Method, Request, Response, Uri, header::ACCEPT_ENCODING};
use http_body_util::{BodyExt, Empty, Limited};
use hyper::body::Incoming;
use hyper_rustls::{ConfigBuilderExt, HttpsConnector, HttpsConnectorBuilder};
use hyper_util::{
    client::legacy::{Client, connect::HttpConnector},
    rt::TokioExecutor,
};
use oncekv_api::encode;
use oncekv_s3::elsewhere::Signer;
use rustls::{ClientConfig, RootCertStore};
use serde::{Deserialize, de::DeserializeOwned};
use std::{env, error::Error, fs, time::Duration};

/// For an answer's head, a page of a listing, and each chunk of a value.
const SILENCE: Duration = Duration::from_secs(120);
/// A page has 1,000 keys of up to 3 KiB when they are escaped.
const MAX_XML_BYTES: usize = 16 << 20;

/// No whole answer came. Another attempt may get one.
#[derive(Debug, thiserror::Error)]
#[error("the source: {0}")]
pub struct Broken(pub String);

#[derive(Debug, Default, Deserialize, thiserror::Error)]
#[error("the source answered {status} {code}{}{message}", if message.is_empty() { "" } else { ": " })]
#[serde(default, rename_all = "PascalCase")]
pub struct Refusal {
    #[serde(skip)]
    pub status: u16,
    pub code: String,
    message: String,
}

impl Refusal {
    fn may_pass(&self) -> bool {
        matches!(self.status, 408 | 429 | 500 | 502..)
    }

    /// Its status, if the error is a refusal that will last.
    pub fn status_of(error: &anyhow::Error) -> Option<u16> {
        error.downcast_ref::<Self>().filter(|it| !it.may_pass()).map(|it| it.status)
    }
}

/// Whether it is a failure of the source that may not happen again.
pub fn may_pass(error: &anyhow::Error) -> bool {
    error.is::<Broken>() || error.downcast_ref().is_some_and(Refusal::may_pass)
}

pub struct Source {
    client: Client<HttpsConnector<HttpConnector>, Empty<Bytes>>,
    /// The store's scheme and host, and the bucket.
    pub url: String,
    signer: Signer,
}

fn variable(name: &str) -> Option<String> {
    env::var(name).ok().filter(|text| !text.is_empty())
}

/// As with Amazon's tools, a bundle replaces the system's authorities.
fn tls(is_used: bool) -> Result<ClientConfig> {
    #[allow(deprecated, reason = "ring has no post-quantum key exchange, but builds with a C compiler alone")]
    let config = ClientConfig::builder_with_provider(rustls::crypto::ring::default_provider().into());
    let (config, mut roots) = (config.with_safe_default_protocol_versions()?, RootCertStore::empty());
    match variable("AWS_CA_BUNDLE") {
        None if is_used => return Ok(config.with_native_roots()?.with_no_client_auth()),
        None => {}
        Some(path) => {
            let read = fs::read(&path).and_then(|pem| oncekv_text::certificates(&pem));
            read.context(path)?.into_iter().try_for_each(|certificate| roots.add(certificate))?;
        }
    }
    Ok(config.with_root_certificates(roots).with_no_client_auth())
}

async fn unless_silent<T, E: Into<Box<dyn Error + Send + Sync>>>(
    work: impl Future<Output = Result<T, E>>,
) -> Result<T, Broken> {
    let done = tokio::time::timeout(SILENCE, work).await.map_err(|_| Broken("it has fallen silent".into()))?;
    done.map_err(|error| Broken(format!("{:#}", anyhow::anyhow!(error.into()))))
}

/// `None` at its end.
pub async fn next_chunk(body: &mut Incoming) -> Result<Option<Bytes>, Broken> {
    let frame = unless_silent(async { body.frame().await.transpose() }).await?;
    Ok(frame.map(|frame| frame.into_data().unwrap_or_default()))
}

/// Empty if there is none.
pub fn header<'a>(headers: &'a HeaderMap, name: &str) -> &'a str {
    headers.get(name).and_then(|value| value.to_str().ok()).unwrap_or_default()
}

/// Without its quotes.
pub fn etag(headers: &HeaderMap) -> &str {
    header(headers, "etag").trim_matches('"')
}

async fn text(body: Incoming) -> Result<String> {
    let bytes = unless_silent(Limited::new(body, MAX_XML_BYTES).collect()).await?.to_bytes();
    Ok(String::from_utf8(bytes.into())?)
}

impl Source {
    pub fn new(endpoint: &str, bucket: &str) -> Result<Self> {
        let uri = endpoint.parse::<Uri>().unwrap_or_default();
        let (Some(scheme @ ("http" | "https")), Some(host)) = (uri.scheme_str(), uri.authority()) else {
            anyhow::bail!("--from takes a URL such as https://s3.example.com");
        };
        let is_bare = uri.path() == "/" && uri.query().is_none() && !host.as_str().contains('@');
        ensure!(is_bare, "--from takes only a scheme, a host and a port");
        let key = variable("AWS_ACCESS_KEY_ID").zip(variable("AWS_SECRET_ACCESS_KEY"));
        let (key_id, secret) = key.context("the source needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")?;
        let region = variable("AWS_REGION").or(variable("AWS_DEFAULT_REGION")).unwrap_or("us-east-1".into());
        let mut tcp = HttpConnector::new();
        tcp.enforce_http(false);
        tcp.set_nodelay(true);
        let connector = HttpsConnectorBuilder::new().with_tls_config(tls(scheme == "https")?).https_or_http();
        Ok(Self {
            client: Client::builder(TokioExecutor::new()).build(connector.enable_http1().wrap_connector(tcp)),
            url: format!("{scheme}://{host}/{}", encode(bucket)),
            signer: Signer { key_id, secret, session_token: variable("AWS_SESSION_TOKEN"), region },
        })
    }

    /// One attempt, for an object, or with an empty name for the bucket. It follows no redirect.
    pub async fn send(
        &self,
        method: Method,
        name: &str,
        query: &[(&str, &str)],
        headers: HeaderMap,
    ) -> Result<Response<Incoming>> {
        let pairs = query.iter().map(|(name, text)| format!("{name}={}", encode(text).replace('/', "%2F")));
        let [slash, mark] = [("/", name.is_empty()), ("?", query.is_empty())].map(|it| if it.1 { "" } else { it.0 });
        let url = format!("{}{slash}{}{mark}{}", self.url, encode(name), Vec::from_iter(pairs).join("&"));
        let (mut head, body) = Request::builder().method(method).uri(url).body(Empty::new())?.into_parts();
        head.headers = headers;
        // Some stores change it on its way in, so it is not signed.
        let codings = head.headers.remove(ACCEPT_ENCODING);
        self.signer
            .sign(&mut head, b"")
            .context("a variable that begins with AWS_ has a character that no header may")?;
        head.headers.extend(codings.map(|it| (ACCEPT_ENCODING, it)));
        let response = unless_silent(self.client.request(Request::from_parts(head, body))).await?;
        if response.status().is_success() {
            return Ok(response);
        }
        let status = response.status().as_u16();
        let said = text(response.into_body()).await.ok().and_then(|xml| quick_xml::de::from_str(&xml).ok());
        Err(Refusal { status, ..said.unwrap_or_default() }.into())
    }

    /// Any other answer than the `root` element fails, so that no web page passes for an empty list.
    pub async fn get_xml<T: DeserializeOwned>(&self, name: &str, query: &[(&str, &str)], root: &str) -> Result<T> {
        let xml = text(self.send(Method::GET, name, query, HeaderMap::new()).await?.into_body()).await?;
        ensure!(xml.contains(&format!("<{root}")), "the source's answer has no {root}; is it an S3 store?");
        quick_xml::de::from_str(&xml).with_context(|| format!("the source's {root} is malformed"))
    }
}
