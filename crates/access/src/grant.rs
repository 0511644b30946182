//! What the holder of a key may do.

use crate::AccessError;
use oncekv_types::{Key, Space, Span};
use serde::{Deserialize, Serialize};
use std::{fmt, str::FromStr};

/// Each role may do all that those before it may.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Role {
    ReadOnly,
    ReadWrite,
    /// Also manages access keys and nodes.
    Admin,
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(match self {
            Self::ReadOnly => "read-only",
            Self::ReadWrite => "read-write",
            Self::Admin => "admin",
        })
    }
}

impl FromStr for Role {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut roles = [Self::ReadOnly, Self::ReadWrite, Self::Admin].into_iter();
        roles.find(|role| role.to_string() == text).ok_or("a role is read-only, read-write or admin")
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Grant {
    pub role: Role,
    /// The role applies to the keys that begin with this. Empty for all keys.
    pub prefix: String,
}

impl Grant {
    pub(crate) const EVERYTHING: Self = Self { role: Role::Admin, prefix: String::new() };

    /// For a request that names no key.
    pub fn require(&self, role: Role) -> Result<(), AccessError> {
        if self.role >= role { Ok(()) } else { Err(AccessError::NeedsRole(role)) }
    }

    pub fn require_key(&self, role: Role, key: &Key) -> Result<(), AccessError> {
        self.require(role)?;
        if self.span().contains(key) { Ok(()) } else { Err(AccessError::OutsidePrefix) }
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
