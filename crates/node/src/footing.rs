//! What a node tells its host, and the rules by which the host then decides who may link to it.
//!
//! A name is a seat, and a folder's random id says who is in it. Any folder may take a free seat, since the fence makes
//! that safe, and a range may be waiting for it. A folder is kept out for good only once a committed entry has forgotten
//! it (`cluster/retirement.rs`). No date decides anything.

use crate::{Settings, env::Env, replicas::Replicas};
use oncekv_storage::{Store, disk::Disk};
use oncekv_types::{Epoch, ForgottenFolders, Moment, NodeId, NodeInfo, RangeId};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Footing {
    /// The host must keep them out. They only ever become more.
    pub forgotten: ForgottenFolders,
    /// It has the system range, and knows of no other node. Then it would serve on nobody's word, even from an old disk.
    pub is_alone: bool,
    /// Placement has answered this process. So a leader with a working majority has let it in under its name.
    pub is_accepted: bool,
    /// Peers that are known only by their calls. The host must not name them to others, who would then wait for them.
    pub visitors: BTreeSet<NodeId>,
    /// Each name's folder and address, as placement last said.
    pub on_record: Arc<BTreeMap<NodeId, NodeInfo>>,
    /// Afterwards no namesake is ended on their word, or two judges could end both of them. It is no flag, since a
    /// process that wakes from a pause may be called before its next tick.
    pub current_until: Moment,
    /// It has run for so long that placement would have answered it, if the system range could serve.
    pub has_waited_for_records: bool,
}

/// What a process of this cluster, and of this history, says of itself in a greeting.
#[derive(Clone, Copy, Debug)]
pub struct Claim<'a> {
    pub info: &'a NodeInfo,
    /// Its folder is from before format 5, which retired none, and placement has not answered it since.
    pub is_raised: bool,
    pub forgotten: &'a ForgottenFolders,
}

/// Why the other process may not link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Objection {
    /// It must write its folder off.
    Forgotten,
    /// It is retired, but has been put in its successor's place, so that one won't return by itself. Unless a namesake
    /// runs, it must be [marked as old](mark_as_old) and take a new id. It then counts for no more than an empty folder.
    NeedsNewId,
    /// It must end, since it was replaced or forgotten before format 5. That is no proof, so it leaves no mark.
    NotOnRecord,
    /// It must end, and leave no mark, since the process on record runs.
    NameInUse,
    /// It may call again.
    Undecided,
}

impl Footing {
    pub(crate) fn of(replicas: &Replicas, env: &Env, is_accepted: bool) -> Self {
        let is_alone = env.peers.iter().next().is_none()
            && replicas.get(RangeId::SYSTEM).is_some()
            && replicas.iter().flat_map(|replica| replica.range().nodes()).all(|node| node == env.id);
        Self {
            forgotten: env.folders.forgotten().clone(),
            is_alone,
            is_accepted,
            visitors: env.peers.iter().map(|(node, _)| node).filter(|&node| env.peers.is_visitor(node)).collect(),
            on_record: env.folders.on_record().clone(),
            current_until: env.folders.current_until(),
            has_waited_for_records: env.folders.has_waited_for_records(env.now.moment),
        }
    }

    /// Only if there is no objection may the host take the other's forgotten folders. It must then store them before it
    /// passes on any message, or refuse the link if its own folder is among them.
    pub fn judge(&self, now: Moment, own: Claim, other: Claim) -> Result<(), Objection> {
        if other.info.is_among(own.forgotten) {
            return Err(self.judge_forgotten(now, own, other));
        }
        // A record from before format 4 names no folder.
        let is_on_record = |record: &NodeInfo| record.folder.is_none() || record.folder_id() == other.info.folder_id();
        if other.is_raised && !own.is_raised && !self.on_record.get(&other.info.id()).is_some_and(is_on_record) {
            return Err(self.unless_awaiting_records(now, Objection::NotOnRecord));
        }
        Ok(())
    }

    fn judge_forgotten(&self, now: Moment, own: Claim, other: Claim) -> Objection {
        // Retired folders that met only each other may have retired the real ones in turn.
        if own.info.is_among(other.forgotten) {
            return Objection::Undecided;
        }
        let may_renew = !own.is_raised && !other.is_raised;
        let record = self.on_record.get(&other.info.id());
        match record.filter(|record| may_renew && record.peer_address == other.info.peer_address) {
            None => Objection::Forgotten,
            // This node was away, and has yet to hear where the successor is, or that there is none.
            Some(record) if record.is_among(own.forgotten) => self.unless_awaiting_records(now, Objection::Forgotten),
            Some(_) => Objection::NeedsNewId,
        }
    }

    /// For a `caller` and a `rival` that both run under one name, and have both passed [`Self::judge`].
    pub fn judge_namesake(
        &self,
        now: Moment,
        caller: Claim,
        rival: &NodeInfo,
        is_rival_linked: bool,
    ) -> Result<(), Objection> {
        // A copy of a folder has its id too.
        let is_on_record = |info: &NodeInfo| {
            let record = self.on_record.get(&info.id());
            record.is_some_and(|it| it.folder_id() == info.folder_id() && it.peer_address == info.peer_address)
        };
        if rival.is_among(caller.forgotten) {
            // The judge has missed a retirement, and may be that rival itself.
            Ok(())
        } else if self.has_waited_for_records && !self.is_accepted {
            // Judges that each remember another of the two may never hear placement. So they all turn to the same one.
            if caller.info.peer_address < rival.peer_address { Ok(()) } else { Err(Objection::Undecided) }
        } else if is_on_record(rival) {
            Err(self.if_current(now, Objection::NameInUse))
        } else if is_rival_linked && !is_on_record(caller.info) {
            Err(Objection::Undecided)
        } else {
            Ok(())
        }
    }

    /// For a folder that is an old one whatever a current record would say. The system range may be waiting for its very name.
    fn unless_awaiting_records(&self, now: Moment, objection: Objection) -> Objection {
        if self.has_waited_for_records { objection } else { self.if_current(now, objection) }
    }

    fn if_current(&self, now: Moment, objection: Objection) -> Objection {
        if now < self.current_until { objection } else { Objection::Undecided }
    }
}

/// Notes on a stopped node's disk that it lacks synced writes, so that each replica starts with a gap, also one that it
/// gets later. Two such disks then make no majority. It blocks, and `seed` is random.
pub fn mark_as_old(settings: &Settings, disk: Arc<dyn Disk>, seed: u64) -> oncekv_storage::Result<()> {
    let mut rng = StdRng::seed_from_u64(seed);
    let mut store = Store::open(settings.storage.clone(), disk, Epoch(seed), rng.random(), Moment::default())?;
    store.begin_as_another_folder(Epoch(seed));
    store.checkpoint_now()
}

#[cfg(test)]
mod tests {
    use super::*;
    use oncekv_types::{FolderId, FolderTag};
    use std::time::Duration;

    const NOW: Moment = Moment(Duration::from_secs(9));

    fn info(name: &str, folder: u64, address: &str) -> NodeInfo {
        let folder = Some(FolderTag { id: FolderId(folder), rank: Default::default() });
        NodeInfo { name: name.into(), peer_address: address.into(), folder, ..NodeInfo::default() }
    }

    /// n2 is on record with folder 2, at `b`.
    fn footing(is_record_current: bool) -> Footing {
        let on_record = Arc::new([(NodeId::of("n2"), info("n2", 2, "b"))].into());
        let current_until = if is_record_current { NOW + Duration::from_secs(1) } else { NOW };
        Footing { on_record, current_until, ..Footing::default() }
    }

    /// By n1, on folder 1, which is not raised.
    fn judge(footing: &Footing, own: &[u64], other: &NodeInfo, is_raised: bool, its: &[u64]) -> Result<(), Objection> {
        let [own, its] = [own, its].map(|ids| ids.iter().copied().map(FolderId).collect());
        footing.judge(
            NOW,
            Claim { info: &info("n1", 1, "a"), is_raised: false, forgotten: &own },
            Claim { info: other, is_raised, forgotten: &its },
        )
    }

    #[test]
    fn a_forgotten_folder_is_written_off_unless_it_has_forgotten_its_judge_too() {
        let old = info("n2", 9, "d");
        assert_eq!(judge(&footing(false), &[9], &old, false, &[]), Err(Objection::Forgotten));
        assert_eq!(judge(&footing(true), &[9], &old, false, &[1]), Err(Objection::Undecided));
        assert_eq!(judge(&footing(true), &[], &old, false, &[]), Ok(()));
    }

    #[test]
    fn a_retired_folder_at_its_successor_s_address_needs_a_new_id() {
        let old = info("n2", 9, "b");
        assert_eq!(judge(&footing(false), &[9], &old, false, &[]), Err(Objection::NeedsNewId));
        assert_eq!(judge(&footing(true), &[9], &old, true, &[]), Err(Objection::Forgotten));
        assert_eq!(judge(&footing(true), &[2, 9], &old, false, &[]), Err(Objection::Forgotten));
        assert_eq!(judge(&footing(false), &[2, 9], &old, false, &[]), Err(Objection::Undecided));
        let waited = Footing { has_waited_for_records: true, ..footing(false) };
        assert_eq!(judge(&waited, &[2, 9], &old, false, &[]), Err(Objection::Forgotten));
    }

    #[test]
    fn a_raised_folder_links_only_if_it_is_on_record() {
        assert_eq!(judge(&footing(true), &[], &info("n2", 2, "moved"), true, &[]), Ok(()));
        for old in [info("n2", 9, "b"), info("n4", 4, "d")] {
            assert_eq!(judge(&footing(true), &[], &old, true, &[]), Err(Objection::NotOnRecord));
            assert_eq!(judge(&footing(false), &[], &old, true, &[]), Err(Objection::Undecided));
        }
    }

    #[test]
    fn a_raised_folder_links_if_its_record_names_no_folder() {
        let on_record = Arc::new([(NodeId::of("n2"), NodeInfo { folder: None, ..info("n2", 2, "b") })].into());
        assert_eq!(judge(&Footing { on_record, ..footing(true) }, &[], &info("n2", 9, "b"), true, &[]), Ok(()));
    }

    fn judge_namesake(
        footing: &Footing,
        info: &NodeInfo,
        its: &[u64],
        rival: &NodeInfo,
        is_linked: bool,
    ) -> Result<(), Objection> {
        let forgotten = &its.iter().copied().map(FolderId).collect();
        footing.judge_namesake(NOW, Claim { info, is_raised: false, forgotten }, rival, is_linked)
    }

    #[test]
    fn a_folder_on_record_has_no_claim_against_a_namesake_that_knows_it_to_be_retired() {
        assert_eq!(judge_namesake(&footing(true), &info("n2", 9, "d"), &[2], &info("n2", 2, "b"), true), Ok(()));
    }

    #[test]
    fn of_two_namesakes_the_one_on_record_stays_or_else_the_one_that_is_linked() {
        let (on_record, copy, other) = (info("n2", 2, "b"), info("n2", 2, "c"), info("n2", 9, "d"));
        for stranger in [&copy, &other] {
            assert_eq!(judge_namesake(&footing(true), &on_record, &[], stranger, true), Ok(()));
            assert_eq!(judge_namesake(&footing(true), stranger, &[], &on_record, false), Err(Objection::NameInUse));
            assert_eq!(judge_namesake(&footing(false), stranger, &[], &on_record, false), Err(Objection::Undecided));
        }
        assert_eq!(judge_namesake(&footing(true), &copy, &[], &other, true), Err(Objection::Undecided));
        assert_eq!(judge_namesake(&footing(true), &copy, &[], &other, false), Ok(()));
    }

    #[test]
    fn judges_that_placement_has_never_answered_turn_to_the_same_namesake() {
        let (one, other) = (info("n2", 9, "a"), info("n2", 2, "b"));
        let verdicts = |footing: Footing| {
            [(&one, &other), (&other, &one)].map(|(caller, rival)| judge_namesake(&footing, caller, &[], rival, true))
        };
        let waited = |is_accepted| Footing { has_waited_for_records: true, is_accepted, ..footing(false) };
        assert_eq!(verdicts(waited(false)), [Ok(()), Err(Objection::Undecided)]);
        assert_eq!([footing(false), waited(true)].map(verdicts), [[Err(Objection::Undecided), Ok(())]; 2]);
    }
}
