//! What the holder of a key may do.

use crate::{
    AccessError,
    holder::{Guarded, Holder},
};
use oncekv_service::Service;
use oncekv_types::{Error, Key, Space, Span};
use serde::{Deserialize, Serialize};
use std::{fmt, str::FromStr, sync::Arc, time::Duration};

/// Stands for an access key's id. No key has it, since it has a character that an id can't.
const ANONYMOUS: &str = "(anonymous)";

/// Each role may do all that those before it may.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Role {
    ReadOnly,
    ReadWrite,
    /// Format 5. Also destroys kept versions.
    Owner,
    /// Also manages access keys, rules and nodes.
    Admin,
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(match self {
            Self::ReadOnly => "read-only",
            Self::ReadWrite => "read-write",
            Self::Owner => "owner",
            Self::Admin => "admin",
        })
    }
}

impl FromStr for Role {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut roles = [Self::ReadOnly, Self::ReadWrite, Self::Owner, Self::Admin].into_iter();
        roles.find(|role| role.to_string() == text).ok_or("a role is read-only, read-write, owner or admin")
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Grant {
    pub key_id: Arc<str>,
    pub role: Role,
    /// The role applies to the keys that begin with this. Empty for all keys.
    pub prefix: String,
    /// Its requests get only what others leave.
    pub is_bulk: bool,
    /// How long the key had to live when the request came.
    pub time_left: Duration,
    /// `None` if it can't be revoked.
    pub(crate) holder: Option<Holder>,
}

impl Grant {
    pub(crate) fn everything(key_id: &str) -> Self {
        Self {
            key_id: key_id.into(),
            role: Role::Admin,
            prefix: String::new(),
            is_bulk: false,
            time_left: Duration::MAX,
            holder: None,
        }
    }

    /// For a request with no credentials, once its caller has found that it only gets this key, and that the key is public.
    pub fn anonymous(key: String) -> Self {
        Self { role: Role::ReadOnly, prefix: key, ..Self::everything(ANONYMOUS) }
    }

    pub fn is_anonymous(&self) -> bool {
        *self.key_id == *ANONYMOUS
    }

    /// What a request must make its calls through. They fail with [`Error::Revoked`] once the key is.
    pub fn guard(&self, service: &Arc<dyn Service>) -> Arc<dyn Service> {
        match self.holder.clone() {
            Some(holder) => Arc::new(Guarded { service: service.clone(), holder }),
            None => service.clone(),
        }
    }

    pub fn is_revocable(&self) -> bool {
        self.holder.is_some()
    }

    /// Fails if the key has been revoked, or if this node can't tell.
    pub async fn confirm(&self) -> Result<(), Error> {
        let Some(holder) = &self.holder else { return Ok(()) };
        holder.permit().await.map(drop)
    }

    /// For a request that names no key.
    pub fn require(&self, role: Role) -> Result<(), AccessError> {
        if self.role >= role { Ok(()) } else { Err(AccessError::NeedsRole(role)) }
    }

    pub fn require_key(&self, role: Role, key: &Key) -> Result<(), AccessError> {
        self.require(role)?;
        let is_within =
            key.raw().strip_prefix(&[Space::User as u8]).is_some_and(|name| name.starts_with(self.prefix.as_bytes()));
        if is_within { Ok(()) } else { Err(AccessError::OutsidePrefix) }
    }

    /// A span that reaches past the prefix is refused whole, so that no listing is silently short.
    pub fn require_span(&self, role: Role, span: &Span) -> Result<(), AccessError> {
        self.require(role)?;
        if self.span().covers(span) { Ok(()) } else { Err(AccessError::OutsidePrefix) }
    }

    /// The keys that the role applies to.
    pub fn span(&self) -> Span {
        Span::prefix(Key::new(Space::User, &self.prefix))
    }
}
