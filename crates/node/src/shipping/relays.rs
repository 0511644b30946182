//! Joins the messages of a long relay. A log takes relayed entries only if it then ends later, which the first messages may not do.

use super::feed::last_of;
use oncekv_replication::Group;
use oncekv_types::{Moment, NodeId, RangeId};
use oncekv_wire::{Body, GroupMessage};
use std::{collections::BTreeMap, time::Duration};

/// A relay that has broken off is asked for again.
const NEXT_WITHIN: Duration = Duration::from_secs(10);

/// It holds only entries that some leader had yet to commit when it lost its term, so no more than one leader has under way.
#[derive(Default)]
pub struct Relays(BTreeMap<(RangeId, NodeId), (Body, Moment)>);

impl Relays {
    /// Gives the message with what came before it, unless it has to wait for more itself.
    pub fn join(
        &mut self,
        group: &Group,
        from: NodeId,
        mut message: GroupMessage,
        now: Moment,
    ) -> Option<GroupMessage> {
        let Body::Append { after, commit, entries } = &mut message.body else { return Some(message) };
        if let Some((Body::Append { after: start, commit: earlier_commit, entries: earlier }, _)) =
            self.0.remove(&(message.range, from))
            && last_of(start, &earlier) == Some(*after)
            // A put may lack its value only as committed.
            && earlier_commit <= *commit
        {
            *after = start;
            entries.splice(..0, earlier);
        }
        let last = last_of(*after, entries)?;
        if last > group.last() {
            return Some(message);
        }
        if last.index > group.committed() && group.position(last.index) != Some(last) {
            self.0.insert((message.range, from), (message.body, now + NEXT_WITHIN));
        }
        None
    }

    pub fn tick(&mut self, now: Moment) {
        self.0.retain(|_, (_, until)| now < *until);
    }
}
