//! Keeps a client with one cluster: the first that answers it, at one of its endpoints.
//!
//! An address may lead elsewhere, as through a tunnel, or once it has been reused. So each request names the cluster,
//! and a node of another refuses it. Any other server would ignore that name, so an address is first asked something
//! harmless, and must answer with the cluster's id. No success counts without that id, since a proxy may show a page of its own.
//!
//! A copy of a node's folder has that id too, and may still advertise the original's address. So no route is followed
//! until a node that gave one has been found at the address that it advertises.

use crate::{
    Client, Error,
    builder::origin,
    payload::Payload,
    routes::Url,
    setback::Setback,
    transport::{Call, LOOKUP_TIME, Transport, read_whole},
};
use http::{HeaderMap, HeaderValue, Method};
use oncekv_api::{CLUSTER, RouteHints};
use std::sync::{Arc, atomic::Ordering::Relaxed};
use tokio::time::timeout;

/// The routes of no keys, since only the cluster's id is wanted.
pub(crate) const ASK: &str = "/v1/routes?start=0&end=0";
const FOREIGN: &str = "what answers there belongs to another cluster, or to none";

/// What we know of the node at an address.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum Membership {
    #[default]
    Unknown,
    /// It is ours, and refuses what is meant for another cluster.
    Checks,
    Foreign,
}

impl Client {
    /// Whether a node runs at `url`, even one that refuses this client's token. One that is known to be another
    /// cluster's doesn't count. Fails if TLS does, as that may hide a node. It makes one attempt, with no timeout.
    pub async fn finds_node_at(&self, url: &str) -> Result<bool, Error> {
        match self.0.ask(&url.trim_end_matches('/').into(), "/healthz").await {
            Ok(answer) => Ok(answer.body() == "ok\n"),
            Err(Setback::Busy(_) | Setback::NotApplied(_)) => Ok(true),
            Err(Setback::Untrusted(why)) => Err(Error::Unavailable(why)),
            Err(Setback::Unreachable(_) | Setback::InDoubt(_) | Setback::Gateway(_) | Setback::Final(_)) => Ok(false),
        }
    }
}

impl Transport {
    /// The first id to be heard is ours.
    fn is_ours(&self, id: &[u8]) -> bool {
        HeaderValue::from_bytes(id).is_ok_and(|id| *self.cluster.get_or_init(|| id.clone()) == id)
    }

    /// Takes in routes, unless they are another cluster's.
    pub async fn learn(&self, mut hints: RouteHints) -> bool {
        let are_ours = hints.cluster.as_ref().zip(self.cluster.get()).is_none_or(|(id, own)| own == id);
        if are_ours {
            if !self.may_follow(&hints).await {
                // Their bounds stay, or each request would ask for them again.
                hints.routes.iter_mut().for_each(|route| (route.leader, route.replicas) = Default::default());
            }
            self.routes().learn(hints);
        }
        are_ours
    }

    async fn may_follow(&self, hints: &RouteHints) -> bool {
        let Some(url) = hints.own_url.as_deref().filter(|_| !self.follows_routes.load(Relaxed)) else { return true };
        let Some(url) = origin(url).ok().filter(|url| self.routes().may_use(url)) else { return false };
        let is_endpoint = self.routes().is_endpoint(&url);
        let is_there =
            is_endpoint || timeout(LOOKUP_TIME, self.process_at(&url)).await.is_ok_and(|it| it == hints.process);
        self.follows_routes.fetch_or(is_there, Relaxed);
        is_there
    }

    /// It leaves no note of the address, which no request may go to yet.
    async fn process_at(&self, url: &Url) -> Option<String> {
        let (request, _) = self.request(&Call::new(Method::GET, ASK.into())).ok()?;
        let answer = self.pool.send(url, request, &Default::default()).await.ok()?;
        serde_json::from_slice::<RouteHints>(read_whole(answer).await.ok()?.body()).ok()?.process
    }

    /// Takes note of the cluster that an answer names, and fails if that is another.
    pub fn note_answer(&self, url: &Url, headers: &HeaderMap) -> Result<(), String> {
        let is_ours = headers.get(CLUSTER).map(|id| self.is_ours(id.as_bytes()));
        let mut routes = self.routes();
        let membership = routes.membership(url);
        *membership = match is_ours {
            Some(true) => Membership::Checks,
            Some(false) => Membership::Foreign,
            None if *membership == Membership::Checks => Membership::Unknown,
            None => *membership,
        };
        if is_ours == Some(false) { Err(FOREIGN.into()) } else { Ok(()) }
    }

    /// To end the message of a call that has failed.
    pub fn advice(&self) -> &'static str {
        match self.routes().has_foreign_endpoint() {
            true => "; an endpoint now leads elsewhere, so if the sites have switched, make a new client",
            false => "",
        }
    }

    /// Whether nothing need be asked of the node before this call.
    pub fn is_vetted_for(&self, url: &Url, call: &Call) -> bool {
        matches!(call.body, Payload::Whole(_)) && *self.routes().membership(url) == Membership::Checks
    }

    /// Succeeds if the node is ours, which it may have to ask. False while this client has yet to hear of any cluster.
    pub async fn vet(self: &Arc<Self>, url: &Url) -> Result<bool, Setback> {
        let membership = *self.routes().membership(url);
        match membership {
            Membership::Checks => return Ok(true),
            Membership::Unknown if self.cluster.get().is_none() => return Ok(false),
            _ => {}
        }
        let (request, _) = self.request(&Call::new(Method::GET, ASK.into()))?;
        let answer = async { read_whole(self.exchange(url, request, &Default::default()).await?).await };
        let setback = match answer.await {
            // A refusal will do, since the call itself may be allowed.
            Ok(answer) if answer.headers().contains_key(CLUSTER) => return Ok(true),
            Ok(answer) if answer.status().is_success() => {
                *self.routes().membership(url) = Membership::Foreign;
                Setback::Unreachable(FOREIGN.into())
            }
            Ok(answer) => Setback::of(answer),
            Err(setback) => setback,
        };
        Err(match setback {
            Setback::InDoubt(why) | Setback::Gateway(why) => Setback::Unreachable(why),
            // What stands at an endpoint would refuse the call itself too.
            Setback::Final(error) if !self.routes().is_endpoint(url) => Setback::Unreachable(error.to_string()),
            setback => setback,
        })
    }
}
