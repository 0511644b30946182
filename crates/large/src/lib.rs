//! Values that are too large for one write, for both front ends. The store below knows nothing of them.
//!
//! A body is cut into *pieces* of 1 MiB, each a value in [`Space::Internal`](oncekv_types::Space). One body's pieces
//! are a *run*, and all the runs of one value are its *bundle*. The client's key then gets a *manifest*, which lists
//! the runs. That last write alone makes the value appear, so conditions, idempotency keys and scans work as ever.
//!
//! | Invariant | Kept by |
//! |---|---|
//! | A piece never changes, so a reader gets one whole version or fails | `layout.rs` |
//! | A bundle's record is written before its pieces, and deleted before them | `bundle.rs`, `collect.rs` |
//! | A record is deleted only once no manifest names it, and none still can | `bundle.rs`, `collect.rs` |
//! | A record lists every key that has its manifest, or still may get it | `holders.rs` |
//! | Pieces that have lost their record stay while a manifest names them | `strays.rs` |
//! | A manifest is written only once its pieces have been seen | `bundle.rs` |
//! | A replaced value stays while those who began to read it go on | `keep_alive.rs`, `cohorts.rs`, `prune.rs` |
//! | A scan begins no value that a collector may still take | `scans.rs` |
//! | A repeat meets its receipt, however long its body takes | `attempts.rs` |

mod agenda;
mod attempts;
mod audit;
mod batch;
mod body;
mod bundle;
mod calls;
mod claims;
mod cohorts;
mod collect;
mod cover;
mod edit;
mod holders;
mod keep_alive;
mod layout;
mod prune;
mod purge;
mod read;
mod rounds;
mod scans;
mod staging;
mod strays;
mod write;

pub use attempts::{ATTEMPTS_WITHIN, FIRST_LOOK_WITHIN};
pub use audit::{Audit, AuditStep, Finding};
pub use body::{Body, Digest, ReceiveError};
pub use bundle::{CommitError, KeptPieces, Preparation, Staged};
pub use claims::{ClaimError, Claims, DIGEST_HEADERS, claimed};
pub use cohorts::Cohort;
pub use collect::start_collecting;
pub use holders::{MAX_HOLDERS, ShareError, Sharing};
pub use keep_alive::KeepAlive;
pub use layout::{BundleId, Manifest, PIECE_BYTES, Run, checksum, checksum_in, is_large, is_reserved, size_bytes};
pub use purge::{Purged, collect_now, collect_of};
pub use read::Content;
pub use rounds::{Rounds, Wait};
pub use scans::{PageKeepAlive, ScanKeepAlives};
pub use staging::stage_all;
pub use write::WrittenRun;

use attempts::Attempts;
use calls::Store;
use oncekv_gate::{Caller, Gate};
use oncekv_service::Service;
use std::sync::Arc;

/// The most that one request's body may have.
pub const MAX_PUT_BYTES: u64 = 5 << 30;
pub const MAX_LARGE_BYTES: u64 = 1 << 40;

/// One request's way to values of any size.
#[derive(Clone)]
pub struct Large {
    store: Store,
    gate: Arc<Gate>,
    caller: Caller,
    attempts: Option<Arc<Attempts>>,
}

impl Large {
    pub fn new(service: Arc<dyn Service>, gate: Arc<Gate>, caller: Caller) -> Self {
        Self { store: Store::new(service), gate, caller, attempts: None }
    }
}
