//! What a node stores beside its keys. Ballots go into the log; the rest becomes durable with a checkpoint.

use crate::env::{SavedCalendar, SavedRules};
use bytes::Bytes;
use minicbor::{CborLen, Decode, Encode};
use oncekv_placement::keepers::Quarters;
use oncekv_replication::{Ballot, Proposal};
use oncekv_storage::{
    NodeTable, Result, Store, View,
    disk::{DiskError, MAX_INDEX_KEY_BYTES},
    import::Import,
    log::{GroupLog, Lsn},
};
use oncekv_types::{
    ClusterTime, Descriptor, Epoch, ForgottenFolders, NodeId, NodeInfo, PresenceId, RangeId, ReplicaId, Term, format,
};
use oncekv_wire::{DeletedDates, IntactPart, Progress, RangeState, Receipt};
use std::collections::{BTreeMap, BTreeSet};

/// No range has this id. Its ballot has the cluster's time for a term, so that earlier releases can pass over it.
const TIME_KEEPER: RangeId = RangeId(0);
/// Nor this. From format 6 on, it has in place of a ballot what peers have told of their disks since the last checkpoint.
const PROGRESS_KEEPER: RangeId = RangeId(u64::MAX);
/// Nor this. From format 6 on, it has a [`SavedCalendar`] in place of a ballot.
const CALENDAR_KEEPER: RangeId = RangeId(u64::MAX - 1);

/// The first byte of a key in the node's table. An id follows, big-endian. Folders of 0.3.0 may have a row under `a`,
/// and those of 0.6.0 one under `q`, which nothing reads.
#[derive(Clone, Copy)]
enum Tag {
    /// Under the id 0, from format 6 on: a [`SavedCalendar`].
    Calendar = b'y' as isize,
    /// Under the id 0, from format 6 on: the [`SavedRules`].
    Rules = b'w' as isize,
    /// Under the id 0: by how many milliseconds the cluster's time is ahead of this node's time of day.
    Clock = b'c' as isize,
    /// Under the id 0: the latest date of any value that its replicas have had, and that of any deleted value or delete.
    /// Under 1: the dates of deleted values that are ahead, by key.
    LatestDate = b'd' as isize,
    /// By range, from format 5 on: an [`IntactPart`], until its replica is complete again.
    IntactPart = b'i' as isize,
    /// Under the id 0: any number, if the index has lately lost receipts.
    ReceiptsLost = b'l' as isize,
    /// Under the id 0: the cluster's time as the checkpoint began.
    Time = b'n' as isize,
    /// By node: a [`SavedPeer`].
    Peer = b'p' as isize,
    /// Under the id 0, from format 6 on: the [`Progress`] of each epoch before the settled one that a replica may still rest on.
    OpenEpochs = b'u' as isize,
    /// By range: a [`SavedReplica`].
    Replica = b'r' as isize,
    /// By range: the least id that a new replica here may have, so that a late message can't revive a removed one.
    LeastReplica = b't' as isize,
    /// By the sum of its id and generation: the descriptor of a range whose keys have been through a forced recovery.
    Recovered = b'f' as isize,
    /// By range: the descriptor of one that split off while a replica here was behind, and that a copy then passed over.
    PassedOver = b's' as isize,
    /// Under the id 0: the [`Quarters`].
    Quarters = b'k' as isize,
    /// Under the id 0: those that a forced recovery here went on without, and that have not answered since.
    GivenUp = b'g' as isize,
    /// Under the id 0: the [`ForgottenFolders`].
    Forgotten = b'x' as isize,
    /// Under the id 0, from format 5 on: the last [`SettledEpoch`].
    SettledEpoch = b'e' as isize,
    /// By node, from format 5 on: its id, and the [`Progress`] that it has told of.
    HeardProgress = b'h' as isize,
    /// Under the id 0: the latest epochs since the disk was last found to have lost synced batches, if it ever was.
    EpochsSinceLoss = b'o' as isize,
    /// From format 7 on. Under the id 0: the [`Machine`]. Under 1: each peer's [`PresenceId`].
    Presence = b'm' as isize,
}

impl Tag {
    fn key(self, id: u64) -> [u8; 9] {
        let mut key = [self as u8; 9];
        key[1..].copy_from_slice(&id.to_be_bytes());
        key
    }

    fn load<T: for<'b> Decode<'b, ()>>(self, view: &View) -> Result<Vec<T>> {
        view.rows(NodeTable::State, &[self as u8], &[self as u8 + 1]).map(|row| Ok(row?.1)).collect()
    }
}

#[derive(Debug, Encode, Decode, CborLen)]
struct SavedPeer {
    #[n(0)]
    info: NodeInfo,
    #[n(1)]
    epoch: Epoch,
}

#[derive(Debug, Encode, Decode, CborLen)]
pub struct SavedReplica {
    #[n(0)]
    pub id: ReplicaId,
    #[n(1)]
    pub state: RangeState,
    /// False while it is copying its range.
    #[n(2)]
    pub complete: bool,
    #[n(3)]
    pub keys: i64,
    #[n(4)]
    pub bytes: i64,
    #[n(5)]
    pub estimated: bool,
    #[n(6)]
    pub stored_bytes: i64,
    #[n(7)]
    pub internal_keys: i64,
    /// Format 8. The node that has stopped it for a forced recovery.
    #[n(8)]
    pub stopped_by: Option<NodeId>,
    /// Only a stopping node saves it, and the next start takes it out again.
    #[n(20)]
    pub log_end: Option<Box<LogEnd>>,
}

/// The last entries that a replica has applied, without their values.
#[derive(Debug, Encode, Decode, CborLen)]
pub struct LogEnd {
    #[n(0)]
    pub after: oncekv_types::Position,
    #[n(1)]
    pub entries: Vec<oncekv_wire::Entry>,
}

/// An epoch in which all of the node's replicas have been out of doubt, and the last such before it.
#[derive(Clone, Copy, Debug, Encode, Decode, CborLen)]
pub struct SettledEpoch {
    #[n(0)]
    pub epoch: Epoch,
    #[n(1)]
    pub parent: Epoch,
    /// Set by the first start after it.
    #[n(2)]
    pub last_batch: Option<u64>,
    /// Format 6. See [`Progress::number`].
    #[n(3)]
    pub number: Option<u64>,
}

pub fn load_epochs_since_loss(view: &View) -> Result<Option<Vec<Epoch>>> {
    view.row(NodeTable::State, &Tag::EpochsSinceLoss.key(0))
}

pub fn save_epochs_since_loss(store: &mut Store, epochs: &Vec<Epoch>) {
    store.put_row(NodeTable::State, &Tag::EpochsSinceLoss.key(0), epochs);
}

pub fn load_settled_epoch(view: &View) -> Result<Option<SettledEpoch>> {
    view.row(NodeTable::State, &Tag::SettledEpoch.key(0))
}

pub fn save_settled_epoch(store: &mut Store, settled: &SettledEpoch) {
    store.put_row(NodeTable::State, &Tag::SettledEpoch.key(0), settled);
}

pub fn load_heard_progress(view: &View) -> Result<BTreeMap<NodeId, Vec<Progress>>> {
    Ok(Tag::HeardProgress.load(view)?.into_iter().collect())
}

/// The last that [`append_heard_progress`] was given.
pub fn logged_heard_progress(store: &Store) -> Result<Vec<(NodeId, Progress)>> {
    let Some(log) = store.groups().get(&PROGRESS_KEEPER) else { return Ok(Vec::new()) };
    format::decode(&log.ballot).map_err(|error| DiskError::Malformed(error.to_string()))
}

pub fn append_heard_progress(store: &mut Store, heard: &Vec<(NodeId, Progress)>) -> Lsn {
    store.append_ballot(PROGRESS_KEEPER, format::encode(heard))
}

/// `None` forgets the node.
pub fn save_heard_progress(store: &mut Store, node: NodeId, heard: Option<&Vec<Progress>>) {
    match heard {
        Some(heard) => store.put_row(NodeTable::State, &Tag::HeardProgress.key(node.0), &(node, heard.clone())),
        None => store.delete_row(NodeTable::State, &Tag::HeardProgress.key(node.0)),
    }
}

pub fn load_peers(view: &View) -> Result<Vec<(NodeInfo, Epoch)>> {
    Ok(Tag::Peer.load(view)?.into_iter().map(|SavedPeer { info, epoch }| (info, epoch)).collect())
}

/// `None` forgets the node.
pub fn save_peer(store: &mut Store, node: NodeId, known: Option<(NodeInfo, Epoch)>) {
    match known {
        Some((info, epoch)) => store.put_row(NodeTable::State, &Tag::Peer.key(node.0), &SavedPeer { info, epoch }),
        None => store.delete_row(NodeTable::State, &Tag::Peer.key(node.0)),
    }
}

pub fn load_clock_lead_ms(view: &View) -> Result<i64> {
    Ok(Tag::Clock.load(view)?.pop().unwrap_or(0))
}

pub fn save_clock_lead_ms(store: &mut Store, lead_ms: i64) {
    store.put_row(NodeTable::State, &Tag::Clock.key(0), &lead_ms);
}

/// The latest that [`save_time`] or [`append_time`] was given.
pub fn load_time(store: &Store) -> Result<ClusterTime> {
    // One that can't be read is left for `check_logs` to report.
    let logged = store.groups().get(&TIME_KEEPER).and_then(|log| format::decode::<Ballot>(&log.ballot).ok());
    let saved = store.view().row(NodeTable::State, &Tag::Time.key(0))?;
    Ok(saved.max(logged.map(|ballot| ClusterTime(ballot.term.0))).unwrap_or(ClusterTime(0)))
}

pub fn load_rules(view: &View) -> Result<Option<SavedRules>> {
    view.row(NodeTable::State, &Tag::Rules.key(0))
}

pub fn save_rules(store: &mut Store, saved: Option<&SavedRules>) {
    match saved {
        Some(saved) => store.put_row(NodeTable::State, &Tag::Rules.key(0), saved),
        None => store.delete_row(NodeTable::State, &Tag::Rules.key(0)),
    }
}

pub fn load_calendar(store: &Store) -> Result<Option<SavedCalendar>> {
    let logged = store.groups().get(&CALENDAR_KEEPER).map(|log| format::decode(&log.ballot)).transpose();
    let logged = logged.map_err(|error| DiskError::Malformed(error.to_string()))?;
    let saved = store.view().row(NodeTable::State, &Tag::Calendar.key(0))?;
    Ok(saved.into_iter().chain(logged).reduce(SavedCalendar::or_later))
}

/// It is durable no later than what is appended after it.
pub fn append_calendar(store: &mut Store, saved: SavedCalendar) {
    store.append_ballot(CALENDAR_KEEPER, format::encode(&saved));
}

pub fn save_calendar(store: &mut Store, saved: SavedCalendar) {
    store.put_row(NodeTable::State, &Tag::Calendar.key(0), &saved);
}

pub fn save_time(store: &mut Store, time: ClusterTime) {
    store.put_row(NodeTable::State, &Tag::Time.key(0), &time);
}

/// It is durable no later than what is appended after it.
pub fn append_time(store: &mut Store, time: ClusterTime) {
    append_ballot(store, TIME_KEEPER, &Ballot { term: Term(time.0), ..Ballot::default() });
}

pub fn load_latest_dates(view: &View) -> Result<(u64, DeletedDates)> {
    let (stored_unix_ms, latest_unix_ms) = view.row(NodeTable::State, &Tag::LatestDate.key(0))?.unwrap_or_default();
    let ahead = view.row(NodeTable::State, &Tag::LatestDate.key(1))?.unwrap_or_default();
    Ok((stored_unix_ms, DeletedDates { latest_unix_ms, ahead }))
}

pub fn save_latest_dates(store: &mut Store, (stored_unix_ms, deleted): &(u64, DeletedDates)) {
    store.put_row(NodeTable::State, &Tag::LatestDate.key(0), &(stored_unix_ms, deleted.latest_unix_ms));
    store.put_row(NodeTable::State, &Tag::LatestDate.key(1), &deleted.ahead);
}

pub fn has_lost_receipts(view: &View) -> Result<bool> {
    Ok(!Tag::ReceiptsLost.load::<u64>(view)?.is_empty())
}

pub fn save_has_lost_receipts(store: &mut Store, has_lost: bool) {
    match has_lost {
        true => store.put_row(NodeTable::State, &Tag::ReceiptsLost.key(0), &0u64),
        false => store.delete_row(NodeTable::State, &Tag::ReceiptsLost.key(0)),
    }
}

pub fn intact_part(view: &View, range: RangeId) -> Result<Option<IntactPart>> {
    view.row(NodeTable::State, &Tag::IntactPart.key(range.0))
}

pub fn save_intact_part(store: &mut Store, range: RangeId, part: Option<&IntactPart>) {
    match part {
        Some(part) => store.put_row(NodeTable::State, &Tag::IntactPart.key(range.0), part),
        None => store.delete_row(NodeTable::State, &Tag::IntactPart.key(range.0)),
    }
}

pub fn load_recovered(view: &View) -> Result<Vec<Descriptor>> {
    Tag::Recovered.load(view)
}

pub fn save_recovered(store: &mut Store, range: &Descriptor) {
    store.put_row(NodeTable::State, &Tag::Recovered.key(range.id.0.wrapping_add(range.generation.0)), range);
}

pub fn remove_recovered(store: &mut Store, range: &Descriptor) {
    store.delete_row(NodeTable::State, &Tag::Recovered.key(range.id.0.wrapping_add(range.generation.0)));
}

pub fn load_passed_over(view: &View) -> Result<Vec<Descriptor>> {
    Tag::PassedOver.load(view)
}

pub fn save_passed_over(store: &mut Store, range: &Descriptor) {
    store.put_row(NodeTable::State, &Tag::PassedOver.key(range.id.0), range);
}

pub fn remove_passed_over(store: &mut Store, range: RangeId) {
    store.delete_row(NodeTable::State, &Tag::PassedOver.key(range.0));
}

/// Where the disk has its witness.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct Machine {
    /// See [`crate::Start::machine`].
    #[n(0)]
    pub id: u64,
    /// The disk has come from another, just now or with replicas that have yet to reach their floors.
    #[n(1)]
    pub has_moved: bool,
}

pub fn load_machine(view: &View) -> Result<Option<Machine>> {
    view.row(NodeTable::State, &Tag::Presence.key(0))
}

pub fn save_machine(store: &mut Store, machine: Machine) {
    store.put_row(NodeTable::State, &Tag::Presence.key(0), &machine);
}

pub fn load_presences(view: &View) -> Result<BTreeMap<NodeId, PresenceId>> {
    Ok(view.row(NodeTable::State, &Tag::Presence.key(1))?.unwrap_or_default())
}

pub fn save_presences(store: &mut Store, presences: &BTreeMap<NodeId, PresenceId>) {
    store.put_row(NodeTable::State, &Tag::Presence.key(1), presences);
}

pub fn load_open_epochs(view: &View) -> Result<Vec<Progress>> {
    Ok(view.row(NodeTable::State, &Tag::OpenEpochs.key(0))?.unwrap_or_default())
}

pub fn save_open_epochs(store: &mut Store, epochs: &Vec<Progress>) {
    store.put_row(NodeTable::State, &Tag::OpenEpochs.key(0), epochs);
}

pub fn load_quarters(view: &View) -> Result<Quarters> {
    Ok(view.row(NodeTable::State, &Tag::Quarters.key(0))?.unwrap_or_default())
}

pub fn save_quarters(store: &mut Store, quarters: &Quarters) {
    store.put_row(NodeTable::State, &Tag::Quarters.key(0), quarters);
}

pub fn load_given_up(view: &View) -> Result<BTreeSet<NodeId>> {
    Ok(view.row(NodeTable::State, &Tag::GivenUp.key(0))?.unwrap_or_default())
}

pub fn save_given_up(store: &mut Store, nodes: &BTreeSet<NodeId>) {
    store.put_row(NodeTable::State, &Tag::GivenUp.key(0), nodes);
}

pub fn load_forgotten(view: &View) -> Result<ForgottenFolders> {
    Ok(view.row(NodeTable::State, &Tag::Forgotten.key(0))?.unwrap_or_default())
}

pub fn save_forgotten(store: &mut Store, folders: &ForgottenFolders) {
    store.put_row(NodeTable::State, &Tag::Forgotten.key(0), folders);
}

pub fn load_replicas(view: &View) -> Result<Vec<SavedReplica>> {
    Tag::Replica.load(view)
}

pub fn save_replica(store: &mut Store, replica: &SavedReplica) {
    store.put_row(NodeTable::State, &Tag::Replica.key(replica.state.range.id.0), replica);
}

pub fn remove_replica(store: &mut Store, range: RangeId) {
    store.delete_row(NodeTable::State, &Tag::Replica.key(range.0));
    save_intact_part(store, range, None);
}

pub fn save_least_replica(store: &mut Store, range: RangeId, least_next: ReplicaId) {
    store.put_row(NodeTable::State, &Tag::LeastReplica.key(range.0), &least_next);
}

/// The least id that a new replica of the range may have here.
pub fn least_replica(store: &Store, range: RangeId) -> Result<ReplicaId> {
    let saved = store.view().row(NodeTable::State, &Tag::LeastReplica.key(range.0))?;
    Ok(saved.max(ballot(store, range).map(|ballot| ballot.replica)).unwrap_or_default())
}

/// Those that have a [`Ballot`], or may get one.
pub fn logs(store: &Store) -> impl Iterator<Item = (&RangeId, &GroupLog)> {
    store.groups().range(..CALENDAR_KEEPER)
}

/// Call it before [`ballot`], and before the log's entries are decoded.
pub fn check_logs(store: &Store) -> Result<()> {
    let check = |log: &GroupLog| {
        log.entries.iter().try_for_each(|entry| Proposal::check(&entry.command).map(drop))?;
        if log.ballot.is_empty() { Ok(()) } else { format::decode::<Ballot>(&log.ballot).map(drop) }
    };
    logs(store).try_for_each(|(_, log)| check(log)).map_err(|error| DiskError::Malformed(error.to_string()))
}

/// `None` if the group has never written one.
pub fn ballot(store: &Store, range: RangeId) -> Option<Ballot> {
    let stored = &store.groups().get(&range)?.ballot;
    (!stored.is_empty()).then(|| format::decode(stored).expect("every ballot was checked when the node opened"))
}

pub fn append_ballot(store: &mut Store, range: RangeId, ballot: &Ballot) -> Lsn {
    store.append_ballot(range, format::encode(ballot))
}

pub fn receipt(view: &View, key: &[u8]) -> Result<Option<Receipt>> {
    view.row(NodeTable::Receipts, key)
}

/// From `start` to before `end`.
pub fn receipts<'a>(
    view: &'a View,
    start: &[u8],
    end: &[u8],
) -> impl Iterator<Item = Result<(Bytes, Receipt)>> + use<'a> {
    view.rows(NodeTable::Receipts, start, end)
}

/// Drops one that the index can't hold beside its table's tag. Release 0.3.0 may have left such an entry in a log, or
/// a range's bound that is so long.
pub fn save_receipt(store: &mut Store, key: &[u8], receipt: &Receipt) {
    if key.len() < MAX_INDEX_KEY_BYTES {
        store.put_row(NodeTable::Receipts, key, receipt);
    }
}

pub fn remove_receipt(store: &mut Store, key: &[u8]) {
    store.delete_row(NodeTable::Receipts, key);
}

/// A record from a folder in an earlier format.
#[expect(clippy::large_enum_variant, reason = "each is stored as soon as it is made")]
pub enum Imported {
    Peer(NodeInfo, Epoch),
    Replica(SavedReplica),
    Tombstone(RangeId, ReplicaId),
    Receipt(Bytes, Receipt),
}

impl Imported {
    pub fn add_to(self, import: &mut Import) {
        let (key, row) = match self {
            Self::Peer(info, epoch) => (Tag::Peer.key(info.id().0), format::encode(&SavedPeer { info, epoch })),
            Self::Replica(replica) => (Tag::Replica.key(replica.state.range.id.0), format::encode(&replica)),
            Self::Tombstone(range, least_next) => (Tag::LeastReplica.key(range.0), format::encode(&least_next)),
            Self::Receipt(key, receipt) => return import.put_row(NodeTable::Receipts, &key, format::encode(&receipt)),
        };
        import.put_row(NodeTable::State, &key, row);
    }
}

/// Some rows, and the key of the one after them.
pub type Page<K, V> = (Vec<(K, V)>, Option<K>);

pub fn page<K, V>(rows: impl Iterator<Item = Result<(K, V)>>, limit: usize) -> Result<Page<K, V>> {
    let mut rows = rows.take(limit + 1).collect::<Result<Vec<_>>>()?;
    let next = rows.drain(limit.min(rows.len())..).next().map(|(key, _)| key);
    Ok((rows, next))
}

#[cfg(test)]
mod tests {
    use super::*;
    use oncekv_golden::{Golden, samples::*};

    #[test]
    fn the_records_keep_their_bytes() {
        let state = RangeState {
            range: descriptor(),
            applied: POSITION,
            merge: oncekv_wire::Merge::None,
            stamps: Default::default(),
        };
        let mut golden = Golden::default();
        golden.record(SavedPeer { info: node_info(), epoch: Epoch(1) }).record(ReplicaId(2));
        golden.record(SavedReplica {
            stopped_by: None,
            log_end: None,
            id: ReplicaId(1),
            state,
            complete: true,
            keys: -2,
            bytes: 3,
            estimated: false,
            stored_bytes: 4,
            internal_keys: 77,
        });
        let keys = [Tag::Peer, Tag::Replica, Tag::LeastReplica].map(|tag| tag.key(1).escape_ascii().to_string());
        insta::assert_snapshot!(format!("{golden}\n{}", keys.join("\n")));
    }

    #[test]
    fn a_settled_epoch_keeps_its_bytes() {
        let settled = SettledEpoch { epoch: Epoch(2), parent: Epoch(1), last_batch: Some(3), number: None };
        let mut golden = Golden::default();
        golden.record(settled).record(SettledEpoch { number: Some(4), ..settled });
        insta::assert_snapshot!(golden);
    }
}
