//! Finds a request's bucket, which is either in its `Host` or at the start of its path.
//!
//! The same path means another object in the other style, so a guess could overwrite or delete the wrong one.

use crate::store::Store;
use http::{HeaderMap, Uri, header, uri::Authority};
use s3s::{S3Result, s3_error};
use std::net::IpAddr;

/// The DNS names that clients reach this node by, without ports.
#[derive(Clone, Debug, Default)]
pub struct Names {
    /// A request to `BUCKET.` and this name is for that bucket. `localhost` always works so.
    pub domain: Option<String>,
    /// The name that the node advertises.
    pub own: Option<String>,
}

#[derive(Debug, PartialEq)]
pub struct Address {
    /// `/BUCKET/NAME` in either style, encoded as it was sent, but for the slash between them.
    pub path: String,
    /// The host, if it is none that we know. The request is then taken to be in path style.
    pub unknown_host: Option<String>,
}

impl Names {
    pub fn address(&self, uri: &Uri, headers: &HeaderMap) -> S3Result<Address> {
        let host = headers.get(header::HOST).and_then(|host| Authority::try_from(host.as_bytes()).ok());
        let host = host.filter(|host| uri.authority().is_none_or(|target| target == host));
        let host = host.ok_or_else(|| s3_error!(InvalidRequest, "a request must name one valid Host"))?;
        let host = host.host().trim_end_matches('.').to_ascii_lowercase();
        let is = |name: &str| name.eq_ignore_ascii_case(&host);
        let domains = || self.domain.as_deref().into_iter().chain(["localhost"]);
        let path = uri.path();

        if host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok() || domains().chain(self.own.as_deref()).any(is) {
            return Ok(Address { path: with_plain_slash(path), unknown_host: None });
        }
        if let Some(bucket) = domains().find_map(|domain| before(&host, domain)) {
            if !s3s::path::check_bucket_name(bucket) {
                return Err(s3_error!(InvalidBucketName, "{bucket:?}, which Host begins with, is no bucket's name"));
            }
            return Ok(Address { path: format!("/{bucket}{path}"), unknown_host: None });
        }
        Ok(Address { path: with_plain_slash(path), unknown_host: Some(host) })
    }
}

/// The library decodes a path before it looks for the bucket's end, and we must find the same one.
fn with_plain_slash(path: &str) -> String {
    let encoded = path.as_bytes().windows(3).position(|bytes| bytes.eq_ignore_ascii_case(b"%2F"));
    match encoded.filter(|&at| at > 0 && !path[1..at].contains('/')) {
        Some(at) => format!("{}/{}", &path[..at], &path[at + 3..]),
        None => path.into(),
    }
}

/// The labels of `host` that come before `domain`.
fn before<'a>(host: &'a str, domain: &str) -> Option<&'a str> {
    host.strip_suffix(&domain.to_ascii_lowercase())?.strip_suffix('.')
}

fn ambiguous(host: &str, bucket: &str) -> s3s::S3Error {
    let rest = &host[bucket.len() + 1..];
    s3_error!(
        InvalidRequest,
        "the host {host} may or may not name the bucket {bucket}. On the nodes, set s3.domain to {rest} if it does, \
         or to {host} if the bucket is in the path"
    )
}

impl Address {
    pub fn bucket(&self) -> Option<&str> {
        self.path.split('/').nth(1).filter(|bucket| !bucket.is_empty())
    }

    pub fn names_object(&self) -> bool {
        self.path.splitn(3, '/').nth(2).is_some_and(|name| !name.is_empty())
    }

    /// A proxy's name is fine, unless it begins with that of a bucket which the caller may know of.
    pub async fn refuse_if_ambiguous(&self, store: &Store, grant: Option<&oncekv_access::Grant>) -> S3Result {
        let Some(host) = self.unknown_host.as_deref().filter(|host| host.contains('.')) else { return Ok(()) };
        // This loads the list of buckets, if the node has only just started.
        store.buckets.find(self.bucket().unwrap_or_default()).await?;
        let mut starts = host.match_indices('.').map(|(dot, _)| &host[..dot]);
        let may_mean = |name: &&str| {
            let may_see = |has_policy| grant.map_or(has_policy, |grant| grant.overlaps(&crate::call::span(name, "")));
            store.buckets.cached(name).is_some_and(|bucket| may_see(bucket.policy.is_some()))
        };
        starts.find(may_mean).map_or(Ok(()), |bucket| Err(ambiguous(host, bucket)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn path(host: &str, target: &str) -> Result<String, String> {
        let names = Names { domain: Some("S3.example.com".into()), own: Some("n1.example.com".into()) };
        let headers = HeaderMap::from_iter([(header::HOST, host.parse().unwrap())]);
        let address = names.address(&target.parse().unwrap(), &headers);
        address.map(|address| address.path).map_err(|error| error.code().as_str().into())
    }

    #[test]
    fn the_bucket_is_in_the_host_only_under_a_domain() {
        for host in ["10.0.0.1:8400", "[::1]:8400", "localhost", "s3.example.com:443", "n1.example.com", "proxy.net"] {
            assert_eq!(path(host, "/drafts/plan").unwrap(), "/drafts/plan", "{host}");
        }
        for host in ["my.photos.s3.example.com", "My.Photos.S3.Example.Com.:8400", "my.photos.localhost:8400"] {
            assert_eq!(path(host, "/drafts/plan").unwrap(), "/my.photos/drafts/plan", "{host}");
        }
        assert_eq!(path("photoss3.example.com", "/a").unwrap(), "/a");
        assert_eq!(path("a_b.localhost", "/a").unwrap_err(), "InvalidBucketName");
        assert_eq!(path("s3.n1.example.com", "/a").unwrap(), "/a");
        assert_eq!(path("localhost", "http://photos.localhost/a").unwrap_err(), "InvalidRequest");
    }
}
