//! How a replica gets what the log can't give it: a whole range's difference, or single values.

mod busy_drives;
mod catch_up;
mod contest;
mod copy;
mod fill;
mod force;
pub mod judges;
mod kin;
mod log_claims;
mod mend;
mod moved;
mod moved_away;
mod old_keys;
mod older_values;
mod open_batches;
mod preview;
mod rejoin;
mod repair;
mod snapshots;
pub mod sole;
pub mod stops;
pub mod strays;
pub mod successors;
mod traces;
mod windows;

pub use catch_up::CatchUp;
pub use contest::decide_contest;
pub use fill::Fills;
pub use force::{Forcing, list_remaining_rows, list_remains};
pub use moved_away::{list_moves_into, retain_orphans};
pub use open_batches::{list_ended_batches, list_open_batches};
pub use preview::{fill_gaps_in_routes, replica_states};
pub use rejoin::{ask_about_leaderless_forever, awaited, awaited_keepers, later_routes, notice_pause, rejoin_forever};
pub use repair::ValueRepair;
pub use snapshots::Snapshots;
pub use traces::{last_rules_change, list_unlisted};
