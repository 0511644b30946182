//! How a connection begins. Each side sends `"oncekv" | version: u16 | sealed record`: first the caller's
//! [`Hello`], then the [`Reply`].

use super::frame::read_sealed;
use crate::{
    config::Address,
    folder::{Charter, ClusterId},
    seal::seal,
};
use anyhow::{Result, ensure};
use oncekv_types::{BootId, NodeId, NodeInfo};
use oncekv_wire::{Lane, VERSION};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

const MAGIC: &[u8; 6] = b"oncekv";
const MAX_RECORD_BYTES: usize = 1 << 20;

/// One running process.
#[derive(Clone, Serialize, Deserialize)]
pub struct Card {
    pub info: NodeInfo,
    pub boot: BootId,
    /// Of two live nodes with one name, the one that has run for longer keeps it.
    pub uptime: Duration,
}

#[derive(Serialize, Deserialize)]
pub struct Hello {
    pub cluster: String,
    pub cluster_id: Option<ClusterId>,
    pub from: Card,
    pub purpose: Purpose,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Purpose {
    /// Who is at this address?
    Probe,
    /// Where does the callee stand, and may the caller have its name?
    Ask,
    /// Messages follow, from the caller only.
    Link { to: NodeId, lane: Lane },
}

pub type Reply = Result<Welcome, Refusal>;

#[derive(Serialize, Deserialize)]
pub struct Welcome {
    pub from: Card,
    /// Only in answer to [`Purpose::Ask`].
    pub standing: Option<Standing>,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Standing {
    /// It has never run, and would found a cluster with these, in sorted order.
    Fresh {
        founders: Vec<Address>,
    },
    /// It has a cluster, but is not running.
    Opening,
    Running {
        charter: Charter,
        members: Vec<NodeInfo>,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("it is in another cluster, named {0:?}")]
    OtherCluster(String),
    #[error("it is node {0:?} now")]
    OtherNode(String),
    #[error("a node named {:?} is running already, at {}; give this one another name", .0.name, .0.peer_address)]
    NameTaken(NodeInfo),
    #[error("it is not running yet")]
    NotReady,
}

pub async fn send(stream: &mut (impl AsyncWrite + Unpin), record: &impl Serialize) -> Result<()> {
    stream.write_all(&[&MAGIC[..], &VERSION.to_le_bytes(), &seal(record)].concat()).await?;
    Ok(stream.flush().await?)
}

pub async fn receive<T: DeserializeOwned>(stream: &mut (impl AsyncRead + Unpin)) -> Result<T> {
    let mut magic = [0; MAGIC.len()];
    stream.read_exact(&mut magic).await?;
    ensure!(
        magic == *MAGIC,
        "it doesn't speak the peer protocol; is this a peer port, and tls.peers the same on both?"
    );
    let version = stream.read_u16_le().await?;
    ensure!(version == VERSION, "it speaks version {version} of the peer protocol, and this release speaks {VERSION}");
    Ok(postcard::from_bytes(&read_sealed(stream, MAX_RECORD_BYTES).await?)?)
}
