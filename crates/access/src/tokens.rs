//! Short-lived tokens, each for a part of what the access key that made it may do. Nothing is stored.
//!
//! A *session token* is the key's id, a dot, and the token's claims as JSON in Base64. The token's secret is an HMAC-SHA256 of
//! that under the key's secret. So a session token proves nothing by itself, and may show in a presigned URL. The bearer token is
//! the session token, a dot, and the secret. A token's secret makes no other, since only a key's is ever used so.

use crate::{Access, AccessError, Credentials, Grant, Role, Secret};
use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use oncekv_types::{Key, MAX_KEY_BYTES, NameHash, Space, Span};
use ring::hmac;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, time::Duration};

const LONGEST_LIFE: Duration = Duration::from_hours(7 * 24);
const MAX_PREFIXES: usize = 16;
/// It must fit in a URL, and twice in a form.
const MAX_SESSION_TOKEN_BYTES: usize = 4096;
const PURPOSE: &str = "oncekv token\n";
/// An access key's id begins with `OK`.
const ID_START: &str = "OT";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Action {
    Read,
    Write,
}

/// A token's claims.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Token {
    pub id: String,
    /// In order, and none begins with another.
    pub prefixes: Vec<String>,
    pub actions: BTreeSet<Action>,
    pub expires_unix_ms: u64,
}

/// A new token, and what its holder needs to use it.
pub struct Issued {
    pub token: Token,
    pub session_token: String,
    pub secret: Secret,
}

impl Issued {
    pub fn expose_bearer_token(&self) -> String {
        format!("{}.{}", self.session_token, self.secret.expose())
    }
}

impl Token {
    /// Whether an S3 client that signs with this id has a token.
    pub(crate) fn is_id(id: &str) -> bool {
        id.strip_prefix(ID_START).is_some_and(|digits| digits.len() == 18 && hex::decode(digits).is_ok())
    }

    /// Tokens for the same prefixes have one share of a busy cluster.
    pub(crate) fn tenant(&self) -> NameHash {
        NameHash::of(&self.prefixes.join("\0"))
    }

    /// A key's holder can make any claims without us, so each use is held to the key again.
    fn narrow(self, key: Grant, time_left: Duration) -> Result<Grant, AccessError> {
        if !(1..=MAX_PREFIXES).contains(&self.prefixes.len()) || self.prefixes.iter().any(|it| it.len() > MAX_KEY_BYTES)
        {
            return Err(AccessError::Invalid("a token has 1 to 16 prefixes, of up to 1,024 bytes each"));
        }
        let role = match self.actions.last() {
            Some(Action::Write) => Role::ReadWrite,
            Some(Action::Read) => Role::ReadOnly,
            None => return Err(AccessError::Invalid("a token's actions are `read`, `write` or both")),
        };
        self.prefixes.iter().try_for_each(|it| key.require_span(role, &Span::prefix(Key::new(Space::User, it))))?;
        let time_left = key.time_left.min(time_left);
        Ok(Grant { role, prefix: self.prefixes[0].clone(), time_left, token: Some(self.into()), ..key })
    }
}

fn secret_of(session_token: &str, key: &Secret) -> Secret {
    let key = hmac::Key::new(hmac::HMAC_SHA256, key.expose().as_bytes());
    Secret::of_bytes(&hmac::sign(&key, [PURPOSE, session_token].concat().as_bytes()).as_ref()[..20])
}

impl Access {
    /// It expires with its key, if that is sooner.
    pub async fn issue_token(
        &self,
        caller: &Grant,
        mut prefixes: Vec<String>,
        actions: BTreeSet<Action>,
        life: Duration,
    ) -> Result<Issued, AccessError> {
        caller.require_access_key()?;
        if self.is_open() {
            return Err(AccessError::Invalid("this cluster asks for no credentials, so a token would limit nothing"));
        }
        if life.is_zero() || life > LONGEST_LIFE {
            return Err(AccessError::Invalid("a token lasts seven days at most, and longer than no time"));
        }
        prefixes.sort();
        prefixes.dedup_by(|longer, shorter| longer.starts_with(&**shorter));
        let ((key_secret, key), now_unix_ms) =
            (self.look_up(&caller.key_id).await?, self.clocks().await.agreed_unix_ms()?);
        let id = Credentials::generate().id.replacen("OK", ID_START, 1);
        let token =
            Token { id, prefixes, actions, expires_unix_ms: now_unix_ms + life.min(key.time_left).as_millis() as u64 };
        token.clone().narrow(key, life)?;
        let claims = URL_SAFE_NO_PAD.encode(serde_json::to_vec(&token).expect("it is only text and numbers"));
        let session_token = format!("{}.{claims}", caller.key_id);
        if session_token.len() > MAX_SESSION_TOKEN_BYTES {
            return Err(AccessError::Invalid("a token's prefixes may take about 2,800 bytes in all"));
        }
        Ok(Issued { token, secret: secret_of(&session_token, &key_secret), session_token })
    }

    /// As [`Self::look_up`], for a session token. `id` is what an S3 client calls it.
    pub(crate) async fn look_up_token(
        &self,
        session_token: &str,
        id: Option<&str>,
    ) -> Result<(Secret, Grant), AccessError> {
        let parts = session_token.split_once('.').filter(|_| session_token.len() <= MAX_SESSION_TOKEN_BYTES);
        let parse =
            |(key_id, claims)| Some((key_id, serde_json::from_slice(&URL_SAFE_NO_PAD.decode(claims).ok()?).ok()?));
        let (key_id, token): (_, Token) = parts.and_then(parse).ok_or(AccessError::BadCredentials)?;
        let (key_secret, key) = self.look_up(key_id).await?;
        let time_left = self.time_left(token.expires_unix_ms).await?.ok_or(AccessError::TokenExpired)?;
        let is_meant = Token::is_id(&token.id) && id.is_none_or(|id| id == token.id);
        Ok(match token.narrow(key, time_left) {
            Ok(grant) if is_meant => (secret_of(session_token, &key_secret), grant),
            // It fails as a wrong secret does. A refusal of its own would tell a stranger how far the key reaches.
            _ => (Credentials::generate().secret, nothing()),
        })
    }
}

fn nothing() -> Grant {
    let token =
        Token { id: String::new(), prefixes: vec![String::new()], actions: BTreeSet::new(), expires_unix_ms: 0 };
    Grant { token: Some(token.into()), ..Grant::anonymous(String::new()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Nodes of other releases must take it. Python's `hmac` gave the secret.
    #[test]
    fn a_token_keeps_its_claims_and_its_secret() {
        let claims = r#"{"id":"OT1","prefixes":["a/"],"actions":["read","write"],"expires_unix_ms":2}"#;
        assert_eq!(serde_json::to_string(&serde_json::from_str::<Token>(claims).unwrap()).unwrap(), claims);
        assert_eq!(
            secret_of("OK1.claims", &Secret::of_bytes(b"key")).expose(),
            "31a295a38d506c3b0a66560beeac50b4f502137b"
        );
    }
}
