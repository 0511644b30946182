//! Reports what `recover` has done with each moved value that had no name, and saves those for which none is free.

use super::{cut_off::known_nodes, recover::name};
use crate::{connect::Cluster, output::warn};
use anyhow::bail;
use futures_util::future::join_all;
use oncekv_placement::strays::Fate;
use oncekv_service::{Request, Response, Stray};
use oncekv_types::{Attributes, Format, NodeInfo, PIECES, Version};
use serde::Serialize;
use std::{
    fs::File,
    io::{self, Write},
    os::unix::fs::OpenOptionsExt,
    path::PathBuf,
    time::Duration,
};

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

/// With neither `key` nor `file`, it was a large value, and is lost.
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

impl MovedValue {
    /// Also says so at once, since a later step may fail.
    pub fn take(stray: &Stray, fate: Fate) -> Result<Self, String> {
        let (from, to) = (name(&stray.old_name), name(&stray.new_name));
        let mut moved = Self { from, to, key: None, file: None, attributes: None };
        let said = match fate {
            Fate::Named(key) => format!("is now under {}", moved.key.insert(name(&key))),
            Fate::Nameless(item, _) if item.attributes.contains_key(PIECES) => {
                "has no free name, and is lost: the pieces of a large value last only while a key has it".into()
            }
            Fate::Nameless(item, value) => {
                let path = save(item.version, value.bytes())
                    .map_err(|error| format!("can't save a value in the current directory: {error}"))?;
                moved.attributes = Some(item.attributes);
                format!(
                    "has no free name, and is in {}; `oncekv put` stores it again",
                    moved.file.insert(path).display()
                )
            }
        };
        let which = if stray.is_certain { "The value that was moved" } else { "A value from before the move" };
        warn(format_args!("{which} from {} to {} {said}", moved.from, moved.to));
        Ok(moved)
    }
}

/// It is durable, since the node then drops the value. A file of that name can only be from an earlier try.
fn save(version: Version, bytes: &[u8]) -> io::Result<PathBuf> {
    let directory = std::env::current_dir()?;
    let path = directory.join(format!("oncekv-recovered-{version}"));
    let mut file = File::options().write(true).create(true).truncate(true).mode(0o600).open(&path)?;
    file.write_all(bytes)?;
    file.sync_all()?;
    File::open(directory)?.sync_all()?;
    Ok(path)
}
