//! Decides who a client is and what it may do, the same way for both APIs.
//!
//! [`Access`] turns an access key, or a [`Token`] that one has made, into a [`Grant`]. It answers from memory, so requests go on while
//! the system range has no majority. A grant ends when its key is revoked, also in the middle of a request: see
//! [`Grant::guard`].

mod access;
mod backup;
mod barrier;
mod browser;
mod clock;
mod copy;
mod credentials;
mod cursors;
mod grant;
mod histories;
mod holder;
mod locks;
mod peers;
mod registry;
mod rules;
mod sealed;
mod silence;
mod tokens;
mod uses;
mod vouchers;

pub use access::{Access, AccessError, KeyInfo, KeySpec, MAX_ACCESS_KEYS};
pub use backup::Exported;
pub use credentials::{BadToken, Credentials, Secret};
pub use grant::{Grant, Role};
pub use locks::{CopiedRules, copies};
pub use registry::{REFRESH_INTERVAL, Records, Registry};
pub use rules::{Expiries, RulesChange, parse_rules};
pub use tokens::{Action, Issued, Token};
