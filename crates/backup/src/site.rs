//! A real cluster, as `oncekv-copy` reaches it.

use anyhow::Result;
use futures_util::{StreamExt, stream};
use oncekv_api::ErrorBody;
use oncekv_client::{Client, Error};
use oncekv_command::connect::Cluster;
use oncekv_copy::{Lost, Request, Response, Site, Transport};
use std::{
    sync::{Arc, Mutex},
    time::Duration,
};
use tokio::time::Instant;

#[derive(Clone)]
pub struct Http {
    client: Client,
    bulk: Client,
    began: Instant,
    /// The prefix, until its routes are being loaded.
    unrouted: Arc<Mutex<Option<String>>>,
}

/// Errors have its `name`, such as "the target".
pub fn site(cluster: &Cluster, prefix: &str, name: &'static str) -> Result<Site<Http>> {
    let (client, bulk) = (cluster.client.clone(), cluster.builder()?.bulk().build()?);
    let unrouted = Arc::new(Mutex::new(Some(prefix.into())));
    Ok(Site::new(Http { client, bulk, began: Instant::now(), unrouted }, prefix, name))
}

impl Http {
    /// Routes name the cluster's other nodes, through which the copy goes on if its endpoint dies.
    fn load_routes(&self) {
        let Some(prefix) = self.unrouted.lock().expect("nothing panics under this lock").take() else { return };
        let http = self.clone();
        tokio::spawn(async move {
            let loaded = tokio::try_join!(http.client.load_routes(&prefix), http.bulk.load_routes(&prefix));
            if loaded.is_err_and(|error| !matches!(error, Error::Refused { .. })) {
                *http.unrouted.lock().expect("nothing panics under this lock") = Some(prefix);
            }
        });
    }
}

impl Transport for Http {
    async fn send(&self, request: Request) -> Result<Response, Lost> {
        let Request { method, path, near, is_bulk, is_repeatable, body, rest } = request;
        let client = if is_bulk { &self.bulk } else { &self.client };
        let (status, error, message) = match client.exchange((method, path), near, is_repeatable, (body, rest)).await {
            Ok(body) => {
                self.load_routes();
                return Ok(Response { status: 200, body });
            }
            Err(Error::Refused { status, code, message }) => (status, code, message),
            Err(error @ Error::ConditionFailed { .. }) => (412, "condition_failed".into(), error.to_string()),
            Err(error @ (Error::Unavailable(_) | Error::Invalid(_))) => return Err(Lost::NotSent(error.to_string())),
            Err(error) => return Err(Lost::Unknown(error.to_string())),
        };
        let body = serde_json::to_vec(&ErrorBody { error, message, key: None }).expect("it has text keys");
        Ok(Response { status, body: stream::iter([Ok(body.into())]).boxed() })
    }

    fn now(&self) -> Duration {
        self.began.elapsed()
    }

    async fn sleep(&self, time: Duration) {
        if !time.is_zero() {
            tokio::time::sleep(time).await;
        }
    }

    fn random(&self) -> u64 {
        rand::random()
    }
}
