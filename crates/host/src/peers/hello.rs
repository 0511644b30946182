//! How a connection begins. Each side sends `"oncekv" | version: u16 | sealed record`: first the caller's
//! [`Hello`], then the [`Reply`].

use super::{
    HELLO_TIMEOUT,
    frame::read_sealed,
    names::Names,
    socket::{self, Duplex},
};
use crate::{
    Config,
    config::Address,
    folder::{Charter, ClusterId},
    lineage::Lineage,
    seal::{self, seal},
    tls::Certificates,
};
use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use minicbor::{CborLen, Decode, Encode};
use oncekv_types::{
    BootId, ForgottenFolders, Format, Formats, NodeId, NodeInfo, Release,
    format::{self, Encoded},
};
use oncekv_wire::Lane;
use std::time::Duration;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    time::timeout,
};

const MAGIC: &[u8; 6] = b"oncekv";
/// Of the greeting alone. What may follow it is settled by the two [`Card`]s.
const VERSION: u16 = 2;
const MAX_RECORD_BYTES: usize = 1 << 20;

/// One running process.
#[derive(Clone, Debug, Encode, Decode, CborLen)]
pub struct Card {
    #[n(0)]
    pub info: NodeInfo,
    #[n(1)]
    pub boot: BootId,
    /// Nothing heeds this or `accepted`, but release 0.6.0 can't read a card without them.
    #[n(2)]
    pub uptime: Duration,
    #[n(3)]
    pub release: Release,
    /// Unknown until it has a cluster.
    #[n(4)]
    pub formats: Formats,
    /// Placement has answered it.
    #[n(5)]
    pub accepted: bool,
    #[cbor(n(6), default, skip_if = "Lineage::is_empty")]
    pub lineage: Lineage,
    // Number 8 is taken: format 4 had a field there.
    #[cbor(n(9), default, skip_if = "ForgottenFolders::is_empty")]
    pub forgotten: ForgottenFolders,
    /// As in its [claim](oncekv_node::Claim).
    #[cbor(n(10), default, skip_if = "format::is_default")]
    pub is_raised: bool,
}

impl Card {
    fn is_in_old_format(&self) -> bool {
        self.formats != Formats::default() && self.formats.active < Format::OLDEST
    }

    /// Ask this first. No link is made with a node that runs in a format before the oldest of this release.
    pub fn ensure_upgraded(&self) -> Result<(), Refusal> {
        if !self.is_in_old_format() {
            return Ok(());
        }
        let (active, this) = (self.formats.active, Release::this().name);
        let reason = format!("it runs in format {active}, and others have left that; start it in release {this}");
        Err(Refusal::Release { node: self.info.name.clone(), reason })
    }

    /// Two nodes talk in the later of their active formats, provided that their releases and devices let both be in the cluster.
    pub fn agree(&self, other: &Card) -> Result<(), Refusal> {
        let formats = self.formats.merge(other.formats);
        if formats == Formats::default() {
            return Ok(());
        }
        [other, self].into_iter().try_for_each(|card| {
            let refuse = |reason: String| Refusal::Release { node: card.info.name.clone(), reason };
            card.release.check(formats).map_err(|reason| refuse(reason.to_string()))?;
            formats.encryption.check(&card.info).map_err(|reason| refuse(reason.to_string()))
        })
    }
}

#[derive(Debug, Encode, Decode, CborLen)]
pub struct Hello {
    #[n(0)]
    pub cluster: String,
    #[n(1)]
    pub cluster_id: Option<ClusterId>,
    #[n(2)]
    pub from: Card,
    #[n(3)]
    pub purpose: Purpose,
}

#[derive(Clone, Copy, Debug, Encode, Decode, CborLen)]
#[cbor(flat)]
pub enum Purpose {
    /// Who is at this address?
    #[n(0)]
    Probe,
    /// Where does the callee stand, and may the caller have its name?
    #[n(1)]
    Ask,
    /// Messages follow, from the caller only.
    #[n(2)]
    Link {
        #[n(0)]
        to: NodeId,
        #[n(1)]
        lane: Lane,
    },
}

pub type Reply = Result<Welcome, Refusal>;

#[derive(Debug, Encode, Decode, CborLen)]
pub struct Welcome {
    #[n(0)]
    pub from: Card,
    /// Only in answer to [`Purpose::Ask`].
    #[cbor(n(1), decode_with = "format::strict")]
    pub standing: Option<Standing>,
    /// Nothing heeds it, but release 0.6.0 can't read a welcome without it.
    #[n(2)]
    pub accepts: bool,
}

#[derive(Clone, Debug, Encode, Decode, CborLen)]
#[cbor(flat)]
pub enum Standing {
    /// It has never run, and would found a cluster with these, in sorted order.
    #[n(0)]
    Fresh {
        #[n(0)]
        founders: Vec<Address>,
    },
    /// It has a cluster, but is not running.
    #[n(1)]
    Opening,
    #[n(2)]
    Running {
        #[n(0)]
        charter: Charter,
        #[n(1)]
        members: Vec<NodeInfo>,
    },
}

#[derive(Clone, Debug, Encode, Decode, CborLen, thiserror::Error)]
#[cbor(flat)]
pub enum Refusal {
    #[error("it is in another cluster, named {0:?}")]
    #[n(0)]
    OtherCluster(#[n(0)] String),
    #[error("it is node {0:?} now")]
    #[n(1)]
    OtherNode(#[n(0)] String),
    #[error("a node named {:?} is running already, at {}", .0.name, .0.peer_address)]
    #[n(2)]
    NameTaken(#[n(0)] Box<NodeInfo>),
    #[error("it is not running yet")]
    #[n(3)]
    NotReady,
    #[error("{node} can't be in this cluster: {reason}")]
    #[n(4)]
    Release {
        #[n(0)]
        node: String,
        #[n(1)]
        reason: String,
    },
    #[error("another folder has replaced it, or an operator has run `oncekv node forget` on its node")]
    #[n(5)]
    Forgotten,
    #[error(
        "it has served alone, but {} at {} is in a cluster that this node belongs to. Both have grown from one folder, \
         and that cluster lacks any writes that this one has taken since they parted",
        .0.name, .0.peer_address
    )]
    #[n(6)]
    Outgrown(#[n(0)] Box<NodeInfo>),
    #[error("another process runs as {0:?}, and the cluster has that one on record; stop it first to take its place")]
    #[n(7)]
    NameInUse(#[n(0)] String),
    #[error(
        "this folder has missed the cluster's upgrade, and is not on record as {0:?}, so it was replaced or forgotten; \
         erase it, or run `oncekv rescue` to get at its data"
    )]
    #[n(8)]
    NotOnRecord(#[n(0)] String),
    #[error("another folder may have replaced one of the two, and placement has yet to say which")]
    #[n(9)]
    Undecided,
    #[error("this folder was retired, and is back in its successor's place")]
    #[n(10)]
    NeedsNewId,
}

/// Why a node must end.
#[derive(Clone, Debug)]
pub enum Ousting {
    /// Its folder must not run again.
    WrittenOff(String),
    /// It must not be started again as things are, but its folder gets no mark.
    TurnedAway(Refusal),
    /// What is wrong may be put right.
    Refused(Refusal),
    /// It must begin again under a new folder id.
    NeedsNewId,
}

impl Refusal {
    /// What it means for the caller.
    pub fn ousting(&self, caller: &Card) -> Option<Ousting> {
        match self {
            // Were it started over and over, it would replace that node at its next restart.
            Self::NameTaken(_) if caller.formats == Formats::default() => Some(Ousting::TurnedAway(self.clone())),
            Self::Forgotten | Self::Outgrown(_) => Some(Ousting::WrittenOff(self.to_string())),
            Self::NameInUse(_) | Self::NotOnRecord(_) => Some(Ousting::TurnedAway(self.clone())),
            Self::NeedsNewId => Some(Ousting::NeedsNewId),
            Self::Release { node, .. } if *node == caller.info.name => Some(Ousting::Refused(self.clone())),
            _ => None,
        }
    }
}

pub async fn send(stream: &mut (impl AsyncWrite + Unpin), record: &impl Encoded) -> Result<()> {
    stream.write_all(&[&MAGIC[..], &VERSION.to_le_bytes(), &seal(record)].concat()).await?;
    Ok(stream.flush().await?)
}

/// The caller's side.
pub async fn exchange(stream: &mut impl Duplex, hello: &Hello) -> Result<Reply> {
    send(stream, hello).await?;
    let (version, body) =
        receive(stream).await.context("it gave no greeting (release 0.1.0 gives none to later ones)")?;
    ensure!(version == VERSION, "it speaks version {version} of the peer protocol, and this release speaks {VERSION}");
    Ok(format::decode(&body)?)
}

/// The callee's side, up to its reply. `None` if the caller only wanted to know the version.
pub async fn accept(stream: &mut impl Duplex) -> Result<Option<Hello>> {
    let (version, body) = receive(stream).await?;
    if version == VERSION {
        return Ok(Some(format::decode(&body)?));
    }
    // From the version in this, the caller can tell its own operator what is wrong.
    send(stream, &()).await?;
    ensure!(version == 1, "it speaks version {version} of the peer protocol, and this release speaks {VERSION}");
    ensure!(body == oncekv_format1::PROBE, "it runs release 0.1.0, which can't join this cluster; upgrade it");
    Ok(None)
}

/// Whether a node of this cluster answers there in format 1, or something takes the connection and stays silent, as
/// one that is paused or busy does.
pub async fn may_run_format_1(address: &str, cluster: &str, tls: Option<&Certificates>) -> bool {
    let Ok(address) = address.parse() else { return false };
    let Ok(candidates) = Names::default().resolve(&address).await else { return false };
    let probe = async {
        let (mut stream, body) =
            (socket::connect(&address, &candidates, Lane::Control, tls).await?, oncekv_format1::PROBE);
        stream.write_all(&[&MAGIC[..], &1u16.to_le_bytes(), &seal::prefix(body), body].concat()).await?;
        stream.flush().await?;
        receive(&mut stream).await
    };
    match timeout(HELLO_TIMEOUT, probe).await {
        Ok(Ok((1, reply))) => oncekv_format1::cluster_in_reply(&reply).is_some_and(|name| name == cluster),
        Ok(_) => false,
        Err(_silent) => true,
    }
}

/// Likewise for a node of the cluster with this id that answers in a format from 2 to 6, whatever its release.
pub async fn may_run_old_format(address: &str, config: &Config, id: ClusterId, tls: Option<&Certificates>) -> bool {
    let Ok(address) = address.parse() else { return false };
    let Ok(candidates) = Names::default().resolve(&address).await else { return false };
    let (boot, uptime, formats, accepted, lineage, forgotten, is_raised) = Default::default();
    let from = Card {
        info: config.info(),
        boot,
        uptime,
        release: Release::this(),
        formats,
        accepted,
        lineage,
        forgotten,
        is_raised,
    };
    let hello = Hello { cluster: config.cluster.clone(), cluster_id: Some(id), from, purpose: Purpose::Probe };
    let probe =
        async { exchange(&mut socket::connect(&address, &candidates, Lane::Control, tls).await?, &hello).await };
    match timeout(HELLO_TIMEOUT, probe).await {
        Ok(Ok(Ok(welcome))) => welcome.from.is_in_old_format(),
        Ok(_) => false,
        Err(_silent) => true,
    }
}

async fn receive(stream: &mut (impl AsyncRead + Unpin)) -> Result<(u16, Bytes)> {
    let mut magic = [0; MAGIC.len()];
    stream.read_exact(&mut magic).await?;
    ensure!(
        magic == *MAGIC,
        "it doesn't speak the peer protocol; is this a peer port, and tls.peers the same on both?"
    );
    let version = stream.read_u16_le().await?;
    Ok((version, read_sealed(stream, MAX_RECORD_BYTES).await?))
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;
    use crate::{disk::DiskId, folder::Identity};
    use oncekv_golden::{Golden, samples::*};
    use oncekv_node::Genesis;
    use oncekv_types::{Encryption, Epoch, FolderId, FolderTag, Rank};

    pub fn card() -> Card {
        let (uptime, lineage) = (Duration::new(2, 3), Lineage::default());
        Card {
            info: node_info(),
            boot: BootId(1),
            uptime,
            release: release(),
            formats: FORMATS,
            accepted: true,
            lineage,
            is_raised: false,
            forgotten: ForgottenFolders::new(),
        }
    }

    fn ranked(rank: u64) -> Card {
        let folder = Some(FolderTag { id: FolderId(7), rank: Rank(rank) });
        Card { info: NodeInfo { folder, ..node_info() }, ..card() }
    }

    #[test]
    fn lineages_and_ranks_keep_their_bytes() {
        let (mut golden, lineage) =
            (Golden::default(), Lineage::default().with_epoch(Epoch(8), 6).unwrap().before_a_join(7).unwrap());
        let identity = Identity::new("c".into(), "n".into(), DiskId(1));
        golden.record(Card { lineage: lineage.clone(), ..ranked(9) });
        insta::assert_snapshot!(golden.record(Identity { rank: Some(Rank(9)), lineage, ..identity }).to_string());
    }

    #[test]
    fn the_forgotten_folders_keep_their_bytes() {
        let (mut golden, forgotten) = (Golden::default(), ForgottenFolders::from([FolderId(7)]));
        let lineage = Lineage::default().sealed();
        golden.record(Card { lineage: lineage.clone(), forgotten: forgotten.clone(), ..card() });
        let identity = Identity { lineage, forgotten, ..Identity::new("c".into(), "n".into(), DiskId(1)) };
        insta::assert_snapshot!(golden.record(identity).to_string());
    }

    #[test]
    fn the_card_of_a_raised_folder_keeps_its_bytes() {
        let card = Card { lineage: Lineage::default().sealed(), is_raised: true, ..card() };
        insta::assert_snapshot!(Golden::default().record(card).to_string());
    }

    fn encrypted(encryption: Encryption) -> Card {
        let info = NodeInfo { name: "encrypted".into(), is_encrypted: true, ..node_info() };
        Card { info, formats: Formats { encryption, ..FORMATS }, ..card() }
    }

    #[test]
    fn the_card_of_an_encrypted_node_keeps_its_bytes() {
        let mut golden = Golden::default();
        golden.record(encrypted(Encryption::Required)).record(encrypted(Encryption::Active).formats);
        insta::assert_snapshot!(golden.to_string());
    }

    #[test]
    fn once_encryption_is_required_the_side_without_it_is_ousted() {
        assert!(card().agree(&encrypted(Encryption::Optional)).is_ok());
        let (plain, member) = (card(), encrypted(Encryption::Required));
        for refusal in [plain.agree(&member), member.agree(&plain)].map(Result::unwrap_err) {
            assert!(refusal.ousting(&plain).is_some() && refusal.ousting(&member).is_none(), "{refusal}");
        }
    }

    #[test]
    fn the_epoch_of_a_founding_keeps_its_bytes() {
        let (founding_epoch, lineage) = (Some(Epoch(8)), Lineage::default().sealed());
        let identity = Identity { founding_epoch, lineage, ..Identity::new("c".into(), "n".into(), DiskId(1)) };
        insta::assert_snapshot!(Golden::default().record(identity).to_string());
    }

    #[test]
    fn the_greeting_and_the_identity_keep_their_bytes() {
        let (mut golden, id) = (Golden::default(), ClusterId(1 << 100));
        let charter = Charter { is_rescued: None, id, genesis: Genesis { founders: vec![(node_info(), BootId(4))] } };
        golden.record(Hello { cluster: "c".into(), cluster_id: Some(id), from: card(), purpose: Purpose::Ask });
        golden.variants([Purpose::Probe, Purpose::Ask, Purpose::Link { to: NodeId(5), lane: Lane::Log }]);
        golden.record(Reply::Ok(Welcome { from: card(), standing: Some(Standing::Opening), accepts: true }));
        golden.variants([
            Standing::Fresh { founders: vec!["h:1".parse().unwrap()] },
            Standing::Opening,
            Standing::Running { charter: charter.clone(), members: vec![node_info()] },
        ]);
        golden.variants([
            Refusal::OtherCluster("c".into()),
            Refusal::OtherNode("n".into()),
            Refusal::NameTaken(node_info().into()),
            Refusal::NotReady,
            Refusal::Release { node: "n".into(), reason: "r".into() },
            Refusal::Forgotten,
            Refusal::Outgrown(node_info().into()),
            Refusal::NameInUse("n".into()),
            Refusal::NotOnRecord("n".into()),
            Refusal::Undecided,
            Refusal::NeedsNewId,
        ]);
        let empty = Identity::new("c".into(), "n".into(), DiskId(1 << 101));
        let identity = Identity { charter: Some(charter), offered_bytes: 6, formats: FORMATS, ..empty };
        assert_eq!(identity.to_bytes(), [&[3], &format::encode(&identity)[..]].concat());
        insta::assert_snapshot!(golden.record(identity).to_string());
    }

    #[test]
    fn whichever_side_lacks_the_cluster_s_formats_is_named() {
        let with = |oldest, newest| Card {
            info: NodeInfo { name: "other".into(), ..node_info() },
            release: Release { oldest_format: Format(oldest), newest_format: Format(newest), ..release() },
            formats: Formats::default(),
            ..card()
        };
        assert!(card().agree(&with(2, 3)).is_ok() && with(2, 2).agree(&with(3, 3)).is_ok());
        for unfit in [with(2, 2), with(3, 4)] {
            for refusal in [card().agree(&unfit), unfit.agree(&card())].map(Result::unwrap_err) {
                assert!(refusal.ousting(&unfit).is_some() && refusal.ousting(&card()).is_none(), "{refusal}");
            }
        }
    }
}
