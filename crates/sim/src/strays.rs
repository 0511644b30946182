//! What `oncekv recover` does last.

use crate::Cluster;
use futures_util::FutureExt;
use oncekv_placement::strays::{self, Carrier};
use oncekv_service::{Answer, Request, Response, Stray, StrayStep};
use oncekv_types::{Key, NodeId, Value};

pub enum Fate {
    Named(Key),
    Saved(Value),
}

struct Simulated<'a> {
    cluster: &'a mut Cluster,
    via: usize,
    settled: Vec<(Stray, Fate)>,
}

impl Carrier for Simulated<'_> {
    async fn ask(&mut self, requests: Vec<Request>) -> Result<Vec<Answer>, String> {
        self.cluster.asker(self.via)(requests).await
    }

    fn note_name(&mut self, stray: &Stray, name: Key) {
        self.settled.push((stray.clone(), Fate::Named(name)));
    }

    async fn save(&mut self, stray: &Stray, node: NodeId) -> Result<bool, String> {
        let read = Request::Strays { node, step: StrayStep::Read(stray.id.clone()) };
        let Ok(Response::Found { value, .. }) = self.cluster.call(self.via, read) else { return Ok(false) };
        self.settled.push((stray.clone(), Fate::Saved(value.expect("a stray comes with it"))));
        Ok(true)
    }
}

impl Cluster {
    pub fn settle_strays(&mut self, via: usize, nodes: &[NodeId]) -> Result<Vec<(Stray, Fate)>, String> {
        let mut carrier = Simulated { cluster: self, via, settled: Vec::new() };
        match strays::settle_all(&mut carrier, nodes).now_or_never().expect("the cluster runs while it is asked")? {
            0 => Ok(carrier.settled),
            left => Err(format!("{left} moved values may have no name")),
        }
    }
}
