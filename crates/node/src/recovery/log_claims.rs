//! Keeps a leader's log for a follower that copies a range, until the follower has caught up with the log too.
//!
//! One whose entries were trimmed during its copy must copy again. That takes some time however little has changed, so
//! a busy range could outrun every copy. A second copy may therefore keep a longer log. See `journal/bugs/copy-outrun-by-the-log.md`.

use crate::{Settings, env::Env, replicas::Replicas};
use oncekv_replication::Surroundings;
use oncekv_types::{LogIndex, Moment, NodeId, RangeId};
use std::{collections::BTreeMap, time::Duration};

/// From a follower's last progress.
const KEPT_FOR: Duration = Duration::from_secs(30);

struct Claim {
    /// The follower needs the entries after this one.
    index: LogIndex,
    has_copied: bool,
    is_repeat: bool,
    expires: Moment,
}

#[derive(Default)]
pub struct LogClaims(BTreeMap<(RangeId, NodeId), Claim>);

impl LogClaims {
    pub fn on_snapshot(&mut self, range: RangeId, follower: NodeId, index: LogIndex, now: Moment) {
        let is_repeat = self.0.get(&(range, follower)).is_some_and(|earlier| earlier.has_copied);
        self.0.insert((range, follower), Claim { index, has_copied: is_repeat, is_repeat, expires: now + KEPT_FOR });
    }

    pub fn on_last_page(&mut self, range: RangeId, follower: NodeId) {
        self.0.entry((range, follower)).and_modify(|claim| claim.has_copied = true);
    }

    pub fn on_tick(&mut self, replicas: &Replicas, env: &Env, is_copying: impl Fn(RangeId, NodeId) -> bool) {
        let now = env.now.moment;
        self.0.retain(|&(range, follower), claim| {
            let Some(group) = replicas.get(range).map(|replica| replica.group()) else { return false };
            let has_advanced = group.is_leader() && group.matched(follower) > claim.index;
            if has_advanced {
                claim.index = group.matched(follower);
            }
            if has_advanced || is_copying(range, follower) {
                claim.expires = now + KEPT_FOR;
            }
            claim.is_repeat &= env.peers.is_up(follower);
            now < claim.expires && !(has_advanced && group.is_near(follower, &env.peers))
        });
    }

    /// The entry after which the range's log must stay, while all of the node's logs take `retained_bytes`.
    pub fn needed_after(&self, range: RangeId, retained_bytes: u64, settings: &Settings) -> Option<LogIndex> {
        let is_granted = |claim: &Claim| {
            retained_bytes < 2 * settings.retained_log_bytes
                || (claim.is_repeat && retained_bytes < settings.outrun_log_bytes)
        };
        self.0.iter().filter(|((of, _), claim)| *of == range && is_granted(claim)).map(|(_, claim)| claim.index).min()
    }
}
