//! Tells clients which node to ask. A range's bounds are cut to what the caller may see, since they come from keys.
//! One who may only write gets no bound at all: the route of its first key stands for all of its keys.
//!
//! A route may lead to another cluster. So every answer names ours, and a request that names another is refused.

use crate::{Api, Call, body::Reply, failure::Failure, receive::now_header};
use http::{HeaderMap, HeaderName, StatusCode};
use oncekv_access::Role;
use oncekv_api::{CLUSTER, MISSING, RouteHint, RouteHints};
use oncekv_service::{Request, Response};
use oncekv_types::{Error, Key, NodeId, Route, Space, Span};
use std::{
    collections::HashMap,
    hash::{BuildHasher, RandomState},
    sync::LazyLock,
};

impl Api {
    /// `None` until the node has started.
    fn cluster(&self) -> Option<[u8; 32]> {
        let mut digits = [0; 32];
        hex::encode_to_slice(self.service.cluster_id()?.to_be_bytes(), &mut digits).expect("each byte takes two");
        Some(digits)
    }

    pub(crate) fn name_cluster(&self, reply: &mut Reply) {
        let id = self.cluster().map(|id| http::HeaderValue::from_bytes(&id).expect("it is only digits"));
        reply.headers_mut().extend(id.map(|id| (const { HeaderName::from_static(CLUSTER) }, id)));
    }

    /// A stranger is told no names.
    pub(crate) fn name_missing(&self, reply: &mut Reply) {
        let missing = self.gate.missing().filter(|_| reply.status() != StatusCode::UNAUTHORIZED);
        reply.headers_mut().extend(missing.map(|names| (const { HeaderName::from_static(MISSING) }, names)));
    }

    pub(crate) fn check_cluster(&self, headers: &HeaderMap) -> Result<(), Failure> {
        let Some(meant) = headers.get(CLUSTER) else { return Ok(()) };
        // A node that is starting would keep the request, for whichever cluster it then joins.
        if self.cluster().ok_or(Error::Unavailable)? == meant.as_bytes() {
            return Ok(());
        }
        let message = "this node belongs to another cluster than the request names; nothing changed";
        Err(Failure::new(StatusCode::MISDIRECTED_REQUEST, "other_cluster", message))
    }

    pub(crate) async fn routes(&self, mut call: Call) -> Result<Reply, Failure> {
        let span = call.query.span()?.0;
        let span = span.intersection(&call.grant.span_for(&span.start));
        call.query.finish()?;
        let mut reply = self.counted_json(&call, || self.hints(&call, span.clone())).await?;
        reply.headers_mut().extend([now_header(&call)]);
        self.offer_codings(&call, &mut reply);
        Ok(reply)
    }

    async fn hints(&self, call: &Call, span: Span) -> Result<RouteHints, Failure> {
        static PROCESS: LazyLock<u64> = LazyLock::new(|| RandomState::new().hash_one(()));
        let (allowed, process) = (call.grant.span_for(&span.start), Some(format!("{:016x}", *PROCESS)));
        let own = RouteHints { cluster: self.cluster().map(text), process, ..RouteHints::default() };
        if span.is_empty() {
            return Ok(own);
        }
        let may_read = call.grant.require(Role::ReadOnly).is_ok();
        let span = if may_read { span } else { Span { start: allowed.start.clone(), end: allowed.start.successor() } };
        let (routes, nodes) = match call.service.call(Request::Routes(span)).await? {
            Response::Routes { routes, nodes } => (routes, nodes),
            other => panic!("a request for routes was answered with {other:?}"),
        };
        let own_url = nodes.last().map(|own| own.http_url.clone());
        let nodes: HashMap<_, _> = nodes.iter().map(|node| (node.id(), node)).collect();
        let url = |node: NodeId| nodes.get(&node).map(|node| node.http_url.clone());
        let voters = || routes.iter().flat_map(|route| route.range.voters()).filter_map(|node| nodes.get(&node));
        let names = voters().map(|it| (it.http_url.clone(), it.name.clone())).collect();
        let zones =
            voters().filter(|it| !it.zone.is_empty()).map(|it| (it.http_url.clone(), it.zone.clone())).collect();
        let name = |bound: Key| bound.raw().strip_prefix(&[Space::User as u8]).map(oncekv_api::encode);
        let hint = |route: &Route| {
            let span = if may_read { route.range.span.intersection(&allowed) } else { allowed.clone() };
            Some(RouteHint {
                start: name(span.start)?,
                end: name(span.end),
                leader: route.leader.and_then(url),
                replicas: route.range.voters().filter_map(url).collect(),
            })
        };
        Ok(RouteHints { routes: routes.iter().filter_map(hint).collect(), zones, names, own_url, ..own })
    }
}

fn text(digits: [u8; 32]) -> String {
    digits.into_iter().map(char::from).collect()
}
