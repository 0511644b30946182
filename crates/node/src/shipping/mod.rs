//! Entries on their way between nodes, with their values: [`Feeds`] on the leader's side, [`Inbox`] on the follower's.

mod feed;
mod feeds;
mod inbox;
mod kept;
mod relays;

pub use feeds::Feeds;
pub use inbox::Inbox;
