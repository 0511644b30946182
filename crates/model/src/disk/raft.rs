//! Plain Raft, but for the floor and for giving way. An append always carries the whole log.

use super::{Body, Disk, Entry, Feat, Role};
use crate::{
    Bounds,
    members::{REPLICAS, only, those},
};

impl Disk {
    pub(super) fn raft(&mut self, from: usize, term: u8, body: &Body, bounds: &Bounds) -> Option<Body> {
        if matches!(body, Body::Vote(last) if *last < self.floor) {
            return None;
        }
        if term > self.term {
            (self.term, self.has_voted, self.role) = (term, false, Role::Follower);
        }
        let (members, own_last) = (self.members(bounds), self.last());
        let gives_way = matches!(body, Body::Vote(last) if self.gives_way_to(*last, bounds));
        match (body, &mut self.role) {
            (Body::Append { log, commit }, _) => {
                if !self.log.starts_with(log) {
                    self.log.clone_from(log);
                }
                self.commit = self.commit.max(*commit).min(self.log.len());
                (self.role, self.has_voted) = (Role::Follower, true);
                self.reconsider_damage();
                return Some(Body::Appended(log.len() as u8));
            }
            (Body::Vote(last), _) if !self.has_voted && (*last >= own_last || gives_way) => {
                self.feat = (*last < own_last).then_some(Feat::GaveWay);
                self.has_voted = true;
                return Some(Body::Voted);
            }
            (Body::Voted, Role::Candidate { votes }) => {
                *votes |= only(from);
                if members.has_quorum(*votes) {
                    self.role = Role::Leader { matched: [0; REPLICAS] };
                    self.log.push((term, Entry::Elected));
                    self.review = None;
                    self.reconsider_damage();
                }
            }
            (Body::Appended(length), Role::Leader { matched }) => {
                matched[from] = matched[from].max(*length);
                let matched = *matched;
                self.advance_commit(matched, bounds);
            }
            _ => {}
        }
        None
    }

    /// For a leader.
    pub fn commit_if_alone(&mut self, bounds: &Bounds) {
        if self.members(bounds).has_quorum(only(self.replica)) {
            self.advance_commit([0; REPLICAS], bounds);
        }
    }

    pub(super) fn advance_commit(&mut self, matched: [u8; REPLICAS], bounds: &Bounds) {
        let is_committed = |disk: &Self, length: usize| {
            let is_synced = length <= disk.synced();
            let holders = those(|it| if it == disk.replica { is_synced } else { matched[it] as usize >= length });
            disk.position(length).0 == disk.term
                && disk.members(bounds).has_quorum(holders)
                && (is_synced || disk.may_commit_unsynced(length))
        };
        while let Some(length) = (self.commit + 1..=self.log.len()).rfind(|&length| is_committed(self, length)) {
            self.commit = length;
            if length > self.synced() {
                self.feat = Some(Feat::CommittedUnsynced);
            }
        }
        if !self.members(bounds).votes(self.replica) {
            self.role = Role::Follower;
        }
    }
}
