//! A recovery of the system range may bring back a rule that was removed or lengthened. So nothing expires by a rule from
//! then on, until an admin has confirmed the rules.
//!
//! It may also undo a rule that keeps history. A range that has noted such a change can't tell what that was, and so takes
//! no user's write until then.

use super::Env;
use oncekv_types::{Span, era, first_serial_of};

/// A node that has read the recovered rules has heard of the range that it read them from.
pub fn system_era(env: &Env) -> u64 {
    env.lasting_routes.recovered_within(&Span::system()).map(|range| era(range.generation)).max().unwrap_or(0)
}

pub fn may_be_unconfirmed(env: &Env) -> bool {
    env.rules.confirmed_era() < system_era(env)
}

/// Whether a later serial must not take this one's place, as it would in a merge.
pub fn must_stay_noted(noted: u64, env: &Env) -> bool {
    is_undone(noted, env) != Some(false)
}

/// Whether a change that a range has noted is undone, and no admin has confirmed that. `None` if this node has yet to look.
pub fn is_undone(noted: u64, env: &Env) -> Option<bool> {
    // A recovered range has 1 in place of none. A change of this era needs no look, and the system range may be down.
    if noted <= 1 || noted >= first_serial_of(system_era(env)) {
        return Some(false);
    }
    let (era, kept) = env.rules.kept_by_recovery();
    (era >= system_era(env)).then(|| kept.is_some_and(|kept| kept < noted && noted < first_serial_of(era)))
}
