//! A client for oncekv.
//!
//! ```no_run
//! # async fn example() -> Result<(), oncekv_client::Error> {
//! let client = oncekv_client::Client::builder("http://127.0.0.1:7400").build()?;
//! let version = client.put("drafts/plan", "first").content_type("text/plain").await?;
//! client.put("drafts/plan", "second").if_version(&version).await?;
//! let draft = client.get("drafts/plan").await?.expect("it was just stored");
//! assert_eq!(draft.value, "second");
//! # Ok(()) }
//! ```
//!
//! # Routes
//!
//! One node's URL is enough. The client learns the route of each range that it uses, in the background, and then goes
//! straight to the leader. Reads of a busy range spread over its replicas. A missing or stale route costs one more
//! hop, never a wrong answer.
//!
//! A client talks to one cluster for all its life: the first that answers at one of its endpoints. An address at which
//! another cluster answers counts as unreachable.
//!
//! While a node answers writes a quarter of a second later than it can, the client sends it fewer at a time. The rest
//! wait in the client, and go elsewhere if their range does. The oldest go first, or the newest while callers give up.
//! Dropping a request's future withdraws it if the node has not begun it; [`Builder::deadline`] and [`Builder::bulk`]
//! help further.
//!
//! # What a put sends
//!
//! The client keeps the values that it has lately read or saved. A put of one of those keys sends only what has changed,
//! and other text goes compressed. If the key has changed meanwhile, the value follows, and the put still applies once.
//! See [`Builder::cache_bytes`] and [`Builder::whole_values`].
//!
//! # Connections
//!
//! All of a client's requests to a node share up to four connections, and no small request waits behind a large one. Behind a
//! proxy that speaks HTTP, each open request has a connection of its own.
//!
//! # Retries
//!
//! A request that certainly had no effect is tried again, on other nodes too, until [`Builder::timeout`]. So is a put,
//! an edit, a delete or a batch whose outcome is unknown, since each has an idempotency key. The store remembers that of a plain
//! put or delete only briefly, which costs it almost nothing, and is enough when a node dies. If it no longer knows, the
//! write fails with [`Error::OutcomeUnknown`]. Conditional writes, edits, batches and those marked [`Write::exactly_once`] are
//! remembered for five minutes. Attempts that follow one with an unknown outcome end four minutes after that began, since
//! a later one could take effect a second time.
//!
//! A node that goes silent, as when its machine is destroyed, is given up on after about 0.2 s by a request that may be
//! tried again, and after 0.6 s by any other, which then fails. A get that a follower keeps waiting goes to the leader too.

#![warn(missing_docs)]

mod ahead;
mod bases;
mod batch;
mod builder;
mod changes;
mod clock;
mod copy;
mod deletion;
mod edit;
mod error;
#[cfg(unix)]
#[doc(hidden)]
pub mod file;
mod health;
mod identity;
mod lanes;
mod lines;
mod lookups;
mod payload;
mod plain;
mod pool;
mod read;
mod routes;
mod rules;
mod scan;
mod setback;
mod shorter;
mod transport;
mod usage;
mod versions;
mod watch;
mod window;
mod write;

pub use batch::Operation;
pub use builder::Builder;
pub use changes::{Change, ChangeScan, Changes};
pub use deletion::Deletion;
pub use edit::Edits;
pub use error::Error;
pub use http::Method;
pub use lookups::pause_lookups;
pub use oncekv_api::{Attributes, History, Period, Record, Rule, Usage};
pub use oncekv_service::ClusterStatus;
pub use oncekv_types::{MAX_BATCH_OPERATIONS, MAX_KEY_BYTES, MAX_VALUE_BYTES};
pub use read::{Download, Object, Read};
pub use scan::{Entry, Scan, Scanner};
pub use usage::Usages;
pub use write::Write;

use payload::Payload;
use serde::{Serialize, de::DeserializeOwned};
use std::sync::Arc;
use transport::{Call, Transport};

/// The most that a value may have. Above [`MAX_VALUE_BYTES`], it is better streamed than held in memory.
pub const MAX_OBJECT_BYTES: u64 = 1 << 40;

/// Cheap to clone; clones share connections and routes. Use it inside a Tokio runtime.
#[derive(Clone)]
pub struct Client(Arc<Transport>);

impl Client {
    /// `endpoint` is the URL of any node, such as `https://n1.example.com:7400`.
    pub fn builder(endpoint: &str) -> Builder {
        Builder::new(endpoint)
    }

    /// The cluster's health, and its nodes.
    pub async fn status(&self) -> Result<ClusterStatus, Error> {
        self.call_json(Method::GET, "/v1/status", None::<&()>).await
    }

    /// The bytes of all requests' paths, headers and bodies so far, with their retries.
    pub fn sent_bytes(&self) -> u64 {
        self.0.sent_bytes.load(std::sync::atomic::Ordering::Relaxed)
    }

    /// Whether a node that can serve is found within the timeout.
    pub async fn is_ready(&self) -> bool {
        self.0.fetch(&Call::new(Method::GET, "/readyz".into())).await.is_ok()
    }

    /// Learns the routes of all keys under `prefix` now, so that even first requests go straight to their leaders. A node of release
    /// 0.7.0 tells none to a token that may not read.
    pub async fn load_routes(&self, prefix: &str) -> Result<(), Error> {
        let path = format!("/v1/routes?prefix={}", oncekv_api::encode(prefix));
        let hints = match self.call_json(Method::GET, &path, None::<&()>).await {
            Err(Error::Refused { code, .. }) if code == "forbidden" => return Ok(()),
            hints => hints?,
        };
        self.0.learn(hints).await.then_some(()).ok_or(Error::Unavailable("the routes are another cluster's".into()))
    }

    /// Any other call of the HTTP API that takes and gives JSON. An empty answer reads as `null`.
    ///
    /// A change whose outcome is unknown is not tried again, since that could undo a later one.
    pub async fn call_json<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: Option<&impl Serialize>,
    ) -> Result<T, Error> {
        self.send_json(Call::new(method, path.into()), body).await
    }

    /// The same, for a change that does no harm if it applies twice, whatever others do in between. So it is tried again.
    pub async fn call_json_repeatable<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: Option<&impl Serialize>,
    ) -> Result<T, Error> {
        self.send_json(Call { repeatable: true, ..Call::new(method, path.into()) }, body).await
    }

    /// The same, for an answer that is not JSON, and may be too large to hold in memory. It goes to `sink` as it arrives.
    #[doc(hidden)]
    pub async fn call_for_bytes(
        &self,
        path: &str,
        body: &impl Serialize,
        mut sink: impl FnMut(&[u8]) -> std::io::Result<()>,
    ) -> Result<std::io::Result<()>, Error> {
        let body = Payload::Whole(serde_json::to_vec(body).map_err(Error::invalid)?.into());
        let mut answer = self.0.open(&Call { body, ..Call::new(Method::POST, path.into()) }).await?.into_body();
        while let Some(chunk) = answer.next_chunk().await.map_err(Error::Unavailable)? {
            if let Err(error) = sink(&chunk) {
                return Ok(Err(error));
            }
        }
        Ok(Ok(()))
    }

    async fn send_json<T: DeserializeOwned>(&self, call: Call, body: Option<&impl Serialize>) -> Result<T, Error> {
        let body = body.map(serde_json::to_vec).transpose().map_err(Error::invalid)?.unwrap_or_default();
        let call = Call { body: Payload::Whole(body.into()), ..call };
        let answer = self.0.fetch(&call).await?.into_body();
        serde_json::from_slice(if answer.is_empty() { b"null" } else { &answer }).map_err(Error::protocol)
    }
}
