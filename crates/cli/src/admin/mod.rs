//! The commands for operators.

mod audit;
mod bounds;
mod cut_off;
mod drives;
mod findings;
pub mod keys;
pub mod node;
pub mod purge;
pub mod recover;
pub mod repair;
pub mod rules;
pub mod status;
mod strays;
pub mod top;
pub mod upgrade;
pub mod verify;
mod vouch;

use crate::connect::Cluster;
use anyhow::{Result, bail};
use oncekv_api::RouteHints;
use oncekv_client::Method;
use oncekv_service::{Request, Response};
use oncekv_types::{BundleName, Key, NodeId, NodeInfo, Route, Space, Span};

/// The ranges within a span and all the nodes, as one node knows them.
struct Map {
    routes: Vec<Route>,
    nodes: Vec<NodeInfo>,
}

impl Map {
    async fn fetch(cluster: &Cluster, span: Span) -> Result<Self> {
        match cluster.maintain(Request::Routes(span)).await? {
            Response::Routes { routes, nodes } => Ok(Self { routes, nodes }),
            other => bail!("expected routes, and got {other:?}"),
        }
    }

    /// Cuts the span where its ranges begin. The pieces cover all of it even if the routes are stale.
    fn pieces(&self, span: &Span) -> Vec<Span> {
        let cuts = self
            .routes
            .iter()
            .map(|route| &route.range.span.start)
            .filter(|&start| *start > span.start && *start < span.end);
        let cuts: Vec<_> = [&span.start].into_iter().chain(cuts).chain([&span.end]).collect();
        cuts.windows(2).map(|pair| Span { start: pair[0].clone(), end: pair[1].clone() }).collect()
    }

    fn name(&self, node: NodeId) -> String {
        self.nodes.iter().find(|info| info.id() == node).map_or(node.to_string(), |info| info.name.clone())
    }
}

async fn cluster_id(cluster: &Cluster) -> Result<Option<String>> {
    Ok(cluster.client.call_json::<RouteHints>(Method::GET, "/v1/routes?prefix=0", None::<&()>).await?.cluster)
}

fn describe(span: &Span) -> String {
    let users = Span::prefix(Key::new(Space::User, ""));
    let part = span.intersection(&users);
    match (part.start == users.start, part.end == users.end) {
        _ if part.is_empty() && BundleName::of_key(&span.start).is_some() => "pieces of large values".into(),
        _ if part.is_empty() => "the cluster's own records".into(),
        (true, true) => "all keys".into(),
        (true, false) => format!("the keys before {:?}", part.end.name()),
        (false, true) => format!("the keys from {:?}", part.start.name()),
        (false, false) => format!("the keys from {:?} to {:?}", part.start.name(), part.end.name()),
    }
}
