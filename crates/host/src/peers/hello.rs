//! How a connection begins. Each side sends `"oncekv" | version: u16 | sealed record`: first the caller's
//! [`Hello`], then the [`Reply`].

use super::{
    HELLO_TIMEOUT,
    frame::read_sealed,
    names::Names,
    socket::{self, Duplex, Stream},
};
use crate::{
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
    BootId, Format, Formats, NodeId, NodeInfo, Release, Unsupported,
    format::{self, Encoded},
};
use oncekv_wire::Lane;
use std::{cmp::Ordering, time::Duration};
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
    #[n(2)]
    pub uptime: Duration,
    #[n(3)]
    pub release: Release,
    /// Unknown until it has a cluster.
    #[n(4)]
    pub formats: Formats,
    /// Placement has answered it. In a release before 0.4.0: any member that knew its name has let it in.
    #[n(5)]
    pub accepted: bool,
    #[cbor(n(6), default, skip_if = "Lineage::is_empty")]
    pub lineage: Lineage,
    /// As in its [identity](crate::folder::Identity).
    #[cbor(n(7), default, skip_if = "std::ops::Not::not")]
    pub is_confirmed: bool,
}

impl Card {
    /// Which of two live processes keeps their name. A folder joins only while no other answers under its name, so the
    /// later has replaced the earlier, and may hold writes that the earlier lacks.
    ///
    /// One that has heard of a later format was in the cluster later. Releases before 0.4.0 give no rank, and drop it. So
    /// while those may run, and between equal ranks, it counts for more that a working cluster has accepted the process.
    /// A predecessor may learn the format when it returns, but is never confirmed. Nor is an older copy of one folder, which may
    /// well have taken the original's place.
    pub fn outranks(&self, other: &Self) -> bool {
        let are_copies = self.info.folder.map(|it| it.id) == other.info.folder.map(|it| it.id);
        let claim = |card: &Self| {
            let (format, rank) = (card.formats.active, card.info.rank());
            (card.is_confirmed && !are_copies, format, (format >= Format::FOURTH).then_some(rank), card.accepted, rank)
        };
        match claim(self).cmp(&claim(other)) {
            Ordering::Equal if self.accepted => self.uptime < other.uptime,
            Ordering::Equal => self.uptime > other.uptime,
            order => order.is_gt(),
        }
    }

    /// Whether it outranks the other for a reason that holds even if its process has ended since.
    pub fn is_later_folder_than(&self, other: &Self) -> bool {
        self.info.rank() > other.info.rank() && self.outranks(other)
    }

    /// Two nodes talk in the later of their active formats, provided that both their releases can be in the cluster.
    pub fn agree(&self, other: &Card) -> Result<(), Refusal> {
        let formats = self.formats.merge(other.formats);
        if formats == Formats::default() {
            return Ok(());
        }
        [other, self].into_iter().try_for_each(|card| {
            let refuse =
                |reason: Unsupported| Refusal::Release { node: card.info.name.clone(), reason: reason.to_string() };
            card.release.check(formats).map_err(refuse)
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
    /// The callee knew the caller's name, and has found no other process that outranks it. Releases before 0.4.0 heed it.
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
    /// Only for a caller that has named its folder, which no release before 0.4.0 does.
    #[error("an operator has run `oncekv node forget` on its node")]
    #[n(5)]
    Forgotten,
    /// Only for a caller that has a lineage.
    #[error(
        "it has served alone, but {} at {} is in a cluster that this node belongs to. Both have grown from one folder, \
         and that cluster lacks any writes that this one has taken since they parted",
        .0.name, .0.peer_address
    )]
    #[n(6)]
    Outgrown(#[n(0)] Box<NodeInfo>),
}

/// Why a node must end.
#[derive(Clone, Debug)]
pub enum Ousting {
    /// Its folder must not run again.
    WrittenOff(String),
    /// What is wrong may be put right.
    Refused(Refusal),
}

impl Refusal {
    /// What it means for the caller, which has this name.
    pub fn ousting(&self, name: &str) -> Option<Ousting> {
        match self {
            Self::NameTaken(holder) if holder.folder.is_some() => Some(Ousting::WrittenOff(self.to_string())),
            Self::Forgotten | Self::Outgrown(_) => Some(Ousting::WrittenOff(self.to_string())),
            // A release before 0.4.0 has judged by uptime alone, and may have taken the successor for the predecessor.
            Self::NameTaken(_) => Some(Ousting::Refused(self.clone())),
            Self::Release { node, .. } if node == name => Some(Ousting::Refused(self.clone())),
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
pub async fn accept(stream: &mut Stream) -> Result<Option<Hello>> {
    let (version, body) = receive(stream).await?;
    if version == VERSION {
        return Ok(Some(format::decode(&body)?));
    }
    // From the version in this, the caller can tell its own operator what is wrong.
    send(stream, &()).await?;
    ensure!(version == 1, "it speaks version {version} of the peer protocol, and this release speaks {VERSION}");
    ensure!(body == oncekv_format1::PROBE, "it runs release 0.1.0, which can't join a cluster in format 2; upgrade it");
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
mod tests {
    use super::*;
    use crate::{disk::DiskId, folder::Identity};
    use itertools::Itertools;
    use oncekv_golden::{Golden, samples::*};
    use oncekv_node::Genesis;
    use oncekv_types::{Epoch, FolderId, FolderTag, Rank};

    fn card() -> Card {
        let (uptime, lineage) = (Duration::new(2, 3), Lineage::default());
        Card {
            info: node_info(),
            boot: BootId(1),
            uptime,
            release: release(),
            formats: FORMATS,
            accepted: true,
            lineage,
            is_confirmed: false,
        }
    }

    fn ranked(rank: u64) -> Card {
        let folder = Some(FolderTag { id: FolderId(7), rank: Rank(rank) });
        Card { info: NodeInfo { folder, ..node_info() }, ..card() }
    }

    #[test]
    fn the_later_folder_keeps_a_name_whichever_process_is_younger_or_was_accepted() {
        let empty = Card { formats: Formats::default(), ..ranked(0) };
        let rising = [card(), ranked(1), ranked(2)].map(|card| Card { formats: Formats::at(Format::FOURTH), ..card });
        for (earlier, later) in [empty].iter().chain(&rising).tuple_combinations() {
            for (accepted, seconds) in [(false, 1), (false, 9), (true, 1), (true, 9)] {
                let later = Card { accepted, uptime: Duration::from_secs(seconds), ..later.clone() };
                assert!(later.outranks(earlier) && !earlier.outranks(&later), "{earlier:?} and {later:?}");
            }
        }
        assert_eq!([Rank::after(Rank(5), 9), Rank::after(Rank(5), 2)], [Rank(9), Rank(6)]);
    }

    #[test]
    fn an_upgrade_gives_a_folder_no_claim_to_a_name() {
        for (predecessor, successor) in [(ranked(0), card()), (card(), ranked(0))] {
            let predecessor = Card { accepted: false, ..predecessor };
            assert!(successor.outranks(&predecessor) && !predecessor.outranks(&successor));
        }
        assert!(ranked(1).outranks(&Card { uptime: Duration::ZERO, ..ranked(0) }));
    }

    #[test]
    fn a_rank_does_not_oust_a_working_successor_that_an_earlier_release_has_left_without_one() {
        for (successor, active) in [(card(), 3), (ranked(0), 3), (ranked(0), 4)] {
            let successor = Card { formats: Formats::at(Format(active)), ..successor };
            let predecessor = Card { formats: Formats::at(Format(3)), accepted: false, ..ranked(9) };
            assert!(successor.outranks(&predecessor) && !predecessor.outranks(&successor));
        }
    }

    #[test]
    fn nor_once_the_predecessor_has_been_let_in_and_has_learnt_of_format_4() {
        let predecessor = Card { formats: Formats::at(Format::FOURTH), ..ranked(9) };
        let copy = Card { is_confirmed: true, accepted: false, ..predecessor.clone() };
        let folder = Some(FolderTag { id: FolderId(8), rank: Rank(0) });
        for active in [Format::THIRD, Format::FOURTH] {
            let formats = Formats { required: Format::FOURTH, active };
            let successor = Card { info: NodeInfo { folder, ..node_info() }, formats, ..copy.clone() };
            assert!(successor.outranks(&predecessor) && !predecessor.outranks(&successor));
            assert!(!predecessor.is_later_folder_than(&successor));
        }
        assert!(predecessor.outranks(&copy));
    }

    #[test]
    fn a_folder_that_has_missed_the_end_of_an_upgrade_gives_way_to_one_of_its_rank_that_has_not() {
        let successor = Card { formats: Formats::at(Format(4)), ..ranked(0) };
        let predecessor = Card { formats: Formats::at(Format(3)), uptime: Duration::ZERO, ..ranked(0) };
        assert!(successor.outranks(&predecessor) && !predecessor.outranks(&successor));
    }

    #[test]
    fn what_release_0_3_0_ignores_keeps_its_bytes() {
        let (mut golden, lineage) =
            (Golden::default(), Lineage::default().with_epoch(Epoch(8), 6).unwrap().before_a_join(7).unwrap());
        let identity = Identity::new("c".into(), "n".into(), DiskId(1));
        golden.record(Card { lineage: lineage.clone(), ..ranked(9) });
        insta::assert_snapshot!(golden.record(Identity { rank: Some(Rank(9)), lineage, ..identity }).to_string());
    }

    #[test]
    fn the_greeting_and_the_identity_keep_their_bytes() {
        let (mut golden, id) = (Golden::default(), ClusterId(1 << 100));
        let charter = Charter { id, genesis: Genesis { founders: vec![(node_info(), BootId(4))] } };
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
                assert!(refusal.ousting("other").is_some() && refusal.ousting("n").is_none(), "{refusal}");
            }
        }
    }
}
