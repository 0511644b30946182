//! What the holder of an access key or of a token may do.

use crate::{
    AccessError, Action, Token,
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
    /// The role applies to the keys that begin with this. Empty for all keys. A token may have further ones.
    pub prefix: String,
    /// Its requests get only what others leave.
    pub is_bulk: bool,
    /// How long the key had to live when the request came.
    pub time_left: Duration,
    /// `None` if it can't be revoked.
    pub(crate) holder: Option<Holder>,
    /// The other fields are then no wider than this and its key allow.
    pub(crate) token: Option<Arc<Token>>,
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
            token: None,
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
        match (self.holder.clone(), self.token.as_deref().map(Token::tenant)) {
            (None, None) => service.clone(),
            (holder, tenant) => Arc::new(Guarded { service: service.clone(), holder, tenant }),
        }
    }

    pub fn token(&self) -> Option<&Arc<Token>> {
        self.token.as_ref()
    }

    pub fn is_revocable(&self) -> bool {
        self.holder.is_some()
    }

    /// Fails if the key has been revoked, or if this node can't tell.
    pub async fn confirm(&self) -> Result<(), Error> {
        let Some(holder) = &self.holder else { return Ok(()) };
        holder.permit().await.map(drop)
    }

    /// Whether it may add to a table that all tenants share, after which `own` of its `total` lies under its prefix. It leaves as
    /// much free as it has, so no tenant takes all.
    pub fn has_share(&self, own: usize, total: usize, most: usize) -> bool {
        self.prefix.is_empty() || self.role == Role::Admin || own + total <= most
    }

    /// For all but reading and writing keys.
    pub fn require_access_key(&self) -> Result<(), AccessError> {
        self.token.as_ref().map_or(Ok(()), |_| Err(AccessError::NeedsAccessKey))
    }

    /// For a request that names no key. A token may lack [`Role::ReadOnly`] though it has [`Role::ReadWrite`]. So a write that
    /// could reveal a value must ask for both, as an edit does by its digest, and a move by its new name.
    pub fn require(&self, role: Role) -> Result<(), AccessError> {
        let Some(token) = &self.token else {
            return if self.role >= role { Ok(()) } else { Err(AccessError::NeedsRole(role)) };
        };
        let (action, name) = match role {
            Role::ReadOnly => (Action::Read, "read"),
            Role::ReadWrite => (Action::Write, "write"),
            Role::Owner | Role::Admin => return Err(AccessError::NeedsRole(role)),
        };
        if token.actions.contains(&action) { Ok(()) } else { Err(AccessError::NeedsAction(name)) }
    }

    pub fn require_key(&self, role: Role, key: &Key) -> Result<(), AccessError> {
        self.require(role)?;
        if is_under(self.prefix_for(key), key) { Ok(()) } else { Err(AccessError::OutsidePrefix) }
    }

    /// A span that reaches past the prefix is refused whole, so that no listing is silently short.
    pub fn require_span(&self, role: Role, span: &Span) -> Result<(), AccessError> {
        self.require(role)?;
        if self.span_for(&span.start).covers(span) { Ok(()) } else { Err(AccessError::OutsidePrefix) }
    }

    fn prefixes(&self) -> &[String] {
        self.token.as_ref().map_or(std::slice::from_ref(&self.prefix), |token| &token.prefixes)
    }

    /// The one that the key is under, or else the first.
    pub fn prefix_for(&self, key: &Key) -> &str {
        self.prefixes()[1..].iter().find(|prefix| is_under(prefix, key)).unwrap_or(&self.prefix)
    }

    /// The keys under [that prefix](Self::prefix_for).
    pub fn span_for(&self, key: &Key) -> Span {
        span_of(self.prefix_for(key))
    }

    /// The keys under [`Self::prefix`].
    pub fn span(&self) -> Span {
        span_of(&self.prefix)
    }

    /// Whether the role applies to any of these keys.
    pub fn overlaps(&self, span: &Span) -> bool {
        self.prefixes().iter().any(|prefix| span_of(prefix).overlaps(span))
    }
}

fn is_under(prefix: &str, key: &Key) -> bool {
    key.raw().strip_prefix(&[Space::User as u8]).is_some_and(|name| name.starts_with(prefix.as_bytes()))
}

fn span_of(prefix: &str) -> Span {
    Span::prefix(Key::new(Space::User, prefix))
}
