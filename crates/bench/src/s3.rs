//! Puts and gets through S3, in the forms that Amazon's SDKs use. Each goes to any node, as from a load balancer.
//!
//! A put has a CRC32, and an idempotency key in place of an SDK's invocation id. Without TLS its body's SHA-256 is signed.
//! With TLS the body is unsigned and `aws-chunked`, and the CRC32 follows it.

use anyhow::{Context, Result, ensure};
use base64::prelude::*;
use bytes::Bytes;
use oncekv_client::Error;
use oncekv_command::connect::Cluster;
use rand::seq::IndexedRandom;
use reqwest::{Certificate, Method, StatusCode, Url};
use ring::{digest, hmac};
use std::time::{Duration, Instant, SystemTime};

const SCOPE: &str = "us-east-1/s3/aws4_request";
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// A node begins every answer within ten seconds.
const ANSWER_TIME: Duration = oncekv_types::timeouts::CLIENT_AWAITS_ANSWER;

pub struct Bucket {
    http: reqwest::Client,
    endpoints: Vec<Url>,
    name: String,
    key_id: String,
    secret: String,
    patience: Duration,
}

/// A body as it is sent, and the headers that describe it.
#[derive(Clone)]
struct Payload {
    headers: Vec<(&'static str, String)>,
    content_sha256: String,
    body: Bytes,
}

fn sha256_hex(bytes: &[u8]) -> String {
    hex::encode(digest::digest(&digest::SHA256, bytes))
}

fn mac(key: &[u8], text: &str) -> Vec<u8> {
    hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), text.as_bytes()).as_ref().into()
}

impl Payload {
    fn none() -> Self {
        Self { headers: Vec::new(), content_sha256: sha256_hex(&[]), body: Bytes::new() }
    }

    fn of(value: Bytes, has_tls: bool) -> Self {
        const CRC32: &str = "x-amz-checksum-crc32";
        let crc32 = crc_fast::checksum(crc_fast::CrcAlgorithm::Crc32IsoHdlc, &value) as u32;
        let crc32 = BASE64_STANDARD.encode(crc32.to_be_bytes());
        let mut headers = vec![("idempotency-key", format!("{:x}", rand::random::<u128>()))];
        if !has_tls {
            headers.push((CRC32, crc32));
            return Self { headers, content_sha256: sha256_hex(&value), body: value };
        }
        headers.push(("content-encoding", "aws-chunked".into()));
        headers.push(("x-amz-decoded-content-length", value.len().to_string()));
        headers.push(("x-amz-trailer", CRC32.into()));
        let (start, end) = (format!("{:x}\r\n", value.len()), format!("\r\n0\r\n{CRC32}:{crc32}\r\n\r\n"));
        let body = [start.as_bytes(), &value, end.as_bytes()].concat().into();
        Self { headers, content_sha256: "STREAMING-UNSIGNED-PAYLOAD-TRAILER".into(), body }
    }
}

impl Bucket {
    /// Creates the bucket that `prefix` is.
    pub async fn create(cluster: &Cluster, endpoints: &[Url], prefix: &str) -> Result<Self> {
        let name = prefix.strip_suffix('/').filter(|name| !name.contains('/'));
        let name = name.context("with --s3, the --prefix is a bucket's name and a slash")?.into();
        ensure!(endpoints.iter().all(|url| url.path() == "/"), "--s3 takes URLs such as http://HOST:8400");
        #[allow(deprecated, reason = "ring has no post-quantum key exchange, but builds with a C compiler alone")]
        let _already_installed = rustls::crypto::ring::default_provider().install_default();
        let mut http = reqwest::Client::builder().no_proxy().timeout(ANSWER_TIME);
        if let Some(path) = &cluster.ca {
            http = http.tls_certs_only(Certificate::from_pem_bundle(&std::fs::read(path)?)?);
        }
        let token = cluster.token()?.unwrap_or("oncekv.oncekv".into());
        let (key_id, secret) = token.split_once('.').context("a token is ID.SECRET")?;
        let (key_id, secret, patience) = (key_id.into(), format!("AWS4{secret}"), cluster.timeout());
        let bucket = Self { http: http.build()?, endpoints: endpoints.into(), name, key_id, secret, patience };
        let found = bucket.call(Method::HEAD, &bucket.name, Payload::none()).await?;
        ensure!(found.is_none(), "the bucket {} exists already; the benchmark needs one of its own", bucket.name);
        bucket.call(Method::PUT, &bucket.name, Payload::none()).await?;
        Ok(bucket)
    }

    pub async fn delete(&self) -> Result<(), Error> {
        self.call(Method::DELETE, &self.name, Payload::none()).await.map(drop)
    }

    /// A key begins with the bucket's name, and needs no encoding.
    pub async fn put(&self, key: &str, value: Bytes) -> Result<(), Error> {
        let stored = self.call(Method::PUT, key, Payload::of(value, self.endpoints[0].scheme() == "https")).await?;
        stored.map(drop).ok_or_else(|| Error::Unavailable("the bucket is gone".into()))
    }

    pub async fn get(&self, key: &str) -> Result<Option<Bytes>, Error> {
        self.call(Method::GET, key, Payload::none()).await
    }

    /// `None` for 404.
    async fn call(&self, method: Method, path: &str, payload: Payload) -> Result<Option<Bytes>, Error> {
        let began = Instant::now();
        loop {
            let problem = match self.attempt(method.clone(), path, payload.clone()).await {
                Ok((status, body)) if status.is_success() => return Ok(Some(body)),
                Ok((StatusCode::NOT_FOUND, _)) => return Ok(None),
                Ok((status, _)) if status.is_server_error() || status == StatusCode::TOO_MANY_REQUESTS => {
                    status.to_string()
                }
                Ok((status, body)) => return Err(Error::Invalid(format!("{status}: {}", body.escape_ascii()))),
                Err(error) => format!("{:#}", anyhow::Error::from(error)),
            };
            if began.elapsed() >= self.patience {
                return Err(Error::Unavailable(problem));
            }
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }

    async fn attempt(&self, method: Method, path: &str, payload: Payload) -> reqwest::Result<(StatusCode, Bytes)> {
        let Payload { mut headers, content_sha256, body } = payload;
        let mut url = self.endpoints.choose(&mut rand::rng()).expect("there is one at least").clone();
        url.set_path(path);
        let time = humantime::format_rfc3339_seconds(SystemTime::now()).to_string().replace(['-', ':'], "");
        headers.push(("host", url.authority().into()));
        headers.push(("x-amz-content-sha256", content_sha256.clone()));
        headers.push(("x-amz-date", time.clone()));
        headers.sort_unstable();

        let lines: String = headers.iter().flat_map(|(name, text)| [name, ":", text, "\n"]).collect();
        let names = Vec::from_iter(headers.iter().map(|(name, _)| *name)).join(";");
        let canonical = sha256_hex(format!("{method}\n/{path}\n\n{lines}\n{names}\n{content_sha256}").as_bytes());
        let (key_id, scope) = (&self.key_id, format!("{}/{SCOPE}", &time[..8]));
        let key = scope.split('/').fold(self.secret.clone().into_bytes(), |key, part| mac(&key, part));
        let signature = hex::encode(mac(&key, &format!("AWS4-HMAC-SHA256\n{time}\n{scope}\n{canonical}")));
        let proof = format!("Credential={key_id}/{scope}, SignedHeaders={names}, Signature={signature}");
        headers.push(("authorization", format!("AWS4-HMAC-SHA256 {proof}")));

        let request =
            headers.into_iter().fold(self.http.request(method, url), |it, (name, text)| it.header(name, text));
        let response = request.body(body).send().await?;
        Ok((response.status(), response.bytes().await?))
    }
}
