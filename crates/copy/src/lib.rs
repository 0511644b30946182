//! Keeps a prefix of one cluster, the *target*, as a copy of its *source*: another site, or a backup.
//!
//! A copy is locked against clients' writes. In each *round* it *stages* the source's changed rows where no reader looks. Once it
//! has all of one state of the source, it *seals* the round in its *plan*, and then *installs* the rows. So whatever fails, a
//! promotion can finish the last seal with the target alone, and gives a state that the source has had.
//!
//! All it needs of the world is a [`Transport`], so the simulator runs this very code.
//!
//! | Invariant | Kept by |
//! |---|---|
//! | No write takes effect once its writer has lost its place, however long it has stalled | `writer.rs` |
//! | A sealed round has all of one cut, and nothing later | `rounds.rs`, `worker.rs` |
//! | A part installs the last seal before it stages more | `worker.rs` |
//! | The target's rules and buckets are those of its rows | `settings.rs`, `rounds.rs` |
//! | Nothing that may be a last copy goes unless an operator gives it up | `join.rs`, `rounds.rs`, `overwrite.rs` |
//! | A site is never made a copy of its own copy | `join.rs` |

mod changes;
mod error;
mod feed;
mod join;
mod layout;
mod listing;
mod mirror;
mod overwrite;
mod process;
mod promote;
mod rounds;
mod settings;
mod site;
mod stamps;
mod transfer;
mod transport;
mod unreadable;
mod worker;
mod writer;

pub use error::{Error, Result};
pub use feed::{Feed, ListedRow, Standing};
pub use mirror::{Copied, Event, Mirror, Options, Overwrite, Pace, Until};
pub use oncekv_api::copy::{Divergence, Progress};
pub use overwrite::{Loss, LossKind};
pub use promote::{Promotion, Unsealed, install_now, promote};
pub use site::Site;
pub use transport::{Chunks, Lost, Request, Response, Transport};
pub use writer::{Outcome, StagedRow};
