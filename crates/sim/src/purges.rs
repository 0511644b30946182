//! Purges: beside faults, where they must do no harm, and once those have ended, where they must leave nothing.

use crate::{Cluster, Load, ms, secs};
use futures_util::FutureExt;
use oncekv_placement::purge::{self, Beyond, Carrier, Nodes, Outcome};
use oncekv_service::{Request, Response};
use oncekv_types::{Key, Space, Span};

/// With the test for the requests that fail.
struct Simulated<'a>(&'a mut Cluster, &'a mut dyn FnMut(&Request) -> bool);

impl Carrier for Simulated<'_> {
    /// There are no front ends here, and so no large values.
    async fn collect_pieces(&mut self, _: Beyond) -> Result<(), String> {
        Ok(())
    }

    async fn spans(&mut self) -> Result<(Vec<Span>, usize), String> {
        Ok((vec![Span::all()], 1))
    }

    async fn nodes(&mut self) -> Result<Nodes, String> {
        let up = self.0.nodes().map(|node| format!("n{node}")).collect();
        Ok(Nodes { up, down: Vec::new(), complete: true })
    }

    async fn ask(&mut self, requests: Vec<Request>) -> Vec<Result<Response, String>> {
        let ask = |request| if self.1(&request) { Err("it was cut short".into()) } else { Ok(self.0.insist(request)) };
        requests.into_iter().map(ask).collect()
    }

    fn show(&mut self, _: String) {}
}

impl Cluster {
    /// Sends it to one node after another, until it succeeds.
    pub fn insist(&mut self, request: Request) -> Response {
        self.eventually("no progress", |cluster| {
            let node = cluster.any_node();
            cluster.call(node, request.clone()).map_err(|error| format!("{:.80} got {error:?}", format!("{request:?}")))
        })
    }

    /// As the command does it. All machines must be up.
    pub fn purge(&mut self, prefix: Option<Key>) -> Outcome {
        self.purge_failing(prefix, |_| false)
    }

    /// The same, but some of its requests fail before they reach a node.
    pub fn purge_failing(&mut self, prefix: Option<Key>, mut fails: impl FnMut(&Request) -> bool) -> Outcome {
        let id = self.dice.within(0..=u64::MAX);
        let outcome = purge::run(&mut Simulated(self, &mut fails), id, prefix).now_or_never();
        outcome.expect("the cluster runs while it is asked").expect("this carrier never fails")
    }

    /// Those whose disks have these bytes anywhere.
    pub fn holders(&self, bytes: &[u8]) -> Vec<usize> {
        self.nodes()
            .filter(|&node| {
                self.machines[node]
                    .media()
                    .find(bytes)
                    .inspect(|at| tracing::info!("n{node} has them in {at}"))
                    .is_some()
            })
            .collect()
    }
}

/// Asks for a purge's steps, and waits for none. So they meet the load, and the faults that follow.
pub fn begin_purge(cluster: &mut Cluster, via: usize) {
    let name = Load::key(cluster.dice.within(0..cluster.shape.keys));
    let (purge, prefix) = (cluster.dice.within(0..=u64::MAX), Key::new(Space::User, &name[..4]));
    let prefix = cluster.dice.chance(50).then_some(prefix);
    let covered = Span::prefix(prefix.clone().unwrap_or(Key::new(Space::User, "")));
    for span in cluster.routes(via).into_iter().map(|route| route.range.span.intersection(&covered)) {
        if !span.is_empty() {
            cluster.submit(via, Request::DropBases(span));
        }
    }
    for node in cluster.nodes() {
        let (request, delay) = (
            Request::Purge { node: cluster.id(node), purge, prefix: prefix.clone() },
            cluster.dice.spread(ms(10)..secs(1)),
        );
        cluster.after(delay, move |cluster| _ = cluster.submit(node, request));
    }
}
