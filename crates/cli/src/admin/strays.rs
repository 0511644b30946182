//! Reports what `recover` has done with each moved value that had no name, and saves those for which none is free.

use super::{
    cut_off::known_nodes,
    recover::{asker, name},
};
use crate::{connect::Cluster, output::warn};
use anyhow::bail;
use futures_util::future::join_all;
use oncekv_client::Error;
use oncekv_placement::strays::Carrier;
use oncekv_service::{Answer, Request, Response, Stray, StrayStep};
use oncekv_types::{Attributes, Format, Item, Key, NodeId, NodeInfo, PIECES, checksum_after};
use serde::Serialize;
use std::{fs::File, io::Write, path::PathBuf, time::Duration};

const ANSWER_WITHIN: Duration = Duration::from_secs(10);

/// For a plan that shows no survivor which can be asked for its strays. A node of release 0.7.0 hides those, and passes no such
/// request on. So each survivor is asked at its own address, and the status speaks for one that doesn't answer there.
pub async fn ensure_none_hidden(cluster: &Cluster, unreachable: &[String]) -> anyhow::Result<()> {
    let has_format =
        async |via: &Cluster, node: &NodeInfo| match via.maintain(Request::Replicas { node: node.id() }).await {
            Ok(Response::Replicas(states)) => Some(states.iter().any(|state| state.format.is_some())),
            _ => None,
        };
    let status = cluster.client.status().await.map(|status| status.nodes).unwrap_or_default();
    let is_hidden = async |node: &NodeInfo| {
        if let Ok(there) = cluster.at(&node.http_url, ANSWER_WITHIN)
            && let Some(has_format) = has_format(&there, node).await
        {
            return has_format;
        }
        status
            .iter()
            .any(|it| it.name == node.name && it.replicas > 0 && it.metrics.release.newest_format >= Format::EIGHTH)
    };
    let mut nodes = known_nodes(cluster).await?;
    nodes.retain(|node| !unreachable.contains(&node.name));
    let hidden = join_all(nodes.iter().map(is_hidden)).await;
    match nodes.iter().zip(hidden).find(|(_, is_hidden)| *is_hidden) {
        Some((NodeInfo { name, http_url, .. }, _)) => bail!(
            "the asked node runs release 0.7.0, and can't give names to the moved values that {name} may have kept. Use an \
             upgraded node: `oncekv recover --endpoint {http_url}`"
        ),
        None => Ok(()),
    }
}

/// With neither `key` nor `file`, it was a large value that has lost pieces.
#[derive(Serialize)]
pub struct MovedValue {
    pub from: String,
    pub to: String,
    /// The one of those that has it now.
    pub key: Option<String>,
    file: Option<PathBuf>,
    /// Those of a value in a file.
    #[serde(skip_serializing_if = "Option::is_none")]
    attributes: Option<Attributes>,
}

/// What has become of the strays so far.
pub struct Strays<'a> {
    pub cluster: &'a Cluster,
    pub moved: Vec<MovedValue>,
}

impl Strays<'_> {
    /// Also says so at once, since a later step may fail.
    fn note(&mut self, stray: &Stray, fate: &str) -> &mut MovedValue {
        let (from, to) = (name(&stray.old_name), name(&stray.new_name));
        let which = if stray.is_certain { "The value that was moved" } else { "A value from before the move" };
        warn(format_args!("{which} from {from} to {to} {fate}"));
        self.moved.push(MovedValue { from, to, key: None, file: None, attributes: None });
        self.moved.last_mut().expect("it has just been added")
    }

    /// The file is whole and durable, since the node then drops the value. One of that name can only be from an earlier try.
    async fn download(&self, stray: &Stray, node: NodeId, item: &Item) -> anyhow::Result<PathBuf> {
        let directory = std::env::current_dir()?;
        let path = directory.join(format!("oncekv-recovered-{}", item.version));
        let (mut file, mut checksum, mut size_bytes) = (tempfile::NamedTempFile::new_in(&directory)?, 0, 0);
        let write = |chunk: &[u8]| {
            (checksum, size_bytes) = (checksum_after(checksum, chunk), size_bytes + chunk.len() as u64);
            file.write_all(chunk)
        };
        self.cluster.client.call_for_bytes("/v1/maintenance/stray", &(node, stray), write).await??;
        let is_whole = (size_bytes, Some(checksum)) == (oncekv_large::size_bytes(item), oncekv_large::checksum(item));
        anyhow::ensure!(is_whole, "what has arrived is not the value");
        file.persist(&path)?.sync_all()?;
        File::open(directory)?.sync_all()?;
        Ok(path)
    }
}

impl Carrier for Strays<'_> {
    async fn ask(&mut self, requests: Vec<Request>) -> Result<Vec<Answer>, String> {
        asker(self.cluster)(requests).await
    }

    fn note_name(&mut self, stray: &Stray, key: Key) {
        self.note(stray, &format!("is now under {}", name(&key))).key = Some(name(&key));
    }

    async fn save(&mut self, stray: &Stray, node: NodeId) -> Result<bool, String> {
        let read = Request::Strays { node, step: StrayStep::Read(stray.id.clone()) };
        let Some(Ok(Response::Found { mut item, .. })) = self.ask(vec![read]).await?.pop() else { return Ok(false) };
        let saved = self.download(stray, node, &item).await;
        item.attributes.remove(PIECES);
        match saved {
            Ok(path) => {
                let fate = format!("has no free name, and is in {}; `oncekv put` stores it again", path.display());
                let moved = self.note(stray, &fate);
                (moved.file, moved.attributes) = (Some(path), Some(item.attributes));
            }
            Err(error) => match error.downcast_ref() {
                Some(Error::Refused { code, .. }) if code == "pieces_lost" => {
                    self.note(stray, "has no free name, and is lost: some of its pieces are gone");
                }
                Some(Error::Unavailable(_) | Error::OutcomeUnknown(_)) => return Ok(false),
                _ => return Err(format!("can't save a value in the current directory: {error:#}")),
            },
        }
        Ok(true)
    }
}
