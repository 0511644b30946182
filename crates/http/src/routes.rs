//! Tells clients which node to ask. A range's bounds are cut to what the caller may see, since they come from keys.

use crate::{
    Api, Call,
    body::{self, Reply},
    failure::Failure,
};
use oncekv_api::{RouteHint, RouteHints};
use oncekv_types::{Key, NodeId, Request, Response, Route, Space};
use std::collections::HashMap;

impl Api {
    pub(crate) async fn routes(&self, mut call: Call) -> Result<Reply, Failure> {
        let allowed = call.grant.span();
        let span = call.query.span()?.0.intersection(&allowed);
        call.query.finish()?;
        let cluster = || self.service.cluster_id().map(|id| format!("{id:032x}"));
        if span.is_empty() {
            return Ok(body::json(&RouteHints { routes: Vec::new(), cluster: cluster() }));
        }
        let (routes, nodes) = match call.service.call(Request::Routes(span)).await? {
            Response::Routes { routes, nodes } => (routes, nodes),
            other => panic!("a request for routes was answered with {other:?}"),
        };
        let urls: HashMap<_, _> = nodes.iter().map(|node| (node.id(), &node.http_url)).collect();
        let url = |node: NodeId| urls.get(&node).map(|url| url.to_string());
        let name = |bound: Key| bound.raw().strip_prefix(&[Space::User as u8]).map(oncekv_api::encode);
        let hint = |route: &Route| {
            let span = route.range.span.intersection(&allowed);
            Some(RouteHint {
                start: name(span.start)?,
                end: name(span.end),
                leader: route.leader.and_then(url),
                replicas: route.range.voters().filter_map(url).collect(),
            })
        };
        Ok(body::json(&RouteHints { routes: routes.iter().filter_map(hint).collect(), cluster: cluster() }))
    }
}
