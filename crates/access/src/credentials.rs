//! An access key's id and secret. A secret leaves these types only through a call named `expose`.

use oncekv_text::{MIN_SECRET_BYTES, without_secrets};
use serde::{Deserialize, Serialize};
use std::{fmt, io, path::Path, str::FromStr};
use subtle::ConstantTimeEq;

/// Compares in constant time, and prints as `<secret>`.
#[derive(Clone, Eq, Serialize, Deserialize)]
pub struct Secret(String);

impl Secret {
    pub(crate) fn of_bytes(bytes: &[u8]) -> Self {
        Self(hex::encode(bytes))
    }

    pub fn expose(&self) -> &str {
        &self.0
    }
}

impl PartialEq for Secret {
    fn eq(&self, other: &Self) -> bool {
        self.0.as_bytes().ct_eq(other.0.as_bytes()).into()
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("<secret>")
    }
}

/// S3 clients take the two parts. HTTP clients take them as one bearer token, `ID.SECRET`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Credentials {
    pub id: String,
    pub secret: Secret,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("a token is ID.SECRET: letters and digits, with at least {MIN_SECRET_BYTES} of them in the secret")]
pub struct BadToken;

impl Credentials {
    /// The lengths are those of Amazon's keys, which some S3 clients insist on.
    pub fn generate() -> Self {
        Self {
            id: format!("OK{}", hex::encode_upper(oncekv_runtime::random::<[u8; 9]>())),
            secret: Secret::of_bytes(&oncekv_runtime::random::<[u8; 20]>()),
        }
    }

    /// No generated secret has this shape.
    pub fn is_generated_id(text: &str) -> bool {
        text.strip_prefix("OK").is_some_and(|digits| digits.len() == 18 && hex::decode(digits).is_ok())
    }

    /// What S3 clients sign with where no credentials are asked for.
    pub(crate) fn well_known() -> Self {
        Self { id: "oncekv".into(), secret: Secret("oncekv".into()) }
    }

    /// Reads a file that holds one token. An error names the file, and never has a secret, even if that was given as the name.
    pub fn read(path: &Path) -> io::Result<Self> {
        read(path, str::parse)
    }

    /// The same for a client, whose file may hold a short-lived token instead.
    pub fn read_bearer_token(path: &Path) -> io::Result<String> {
        read(path, |text| Self::of_bearer_token(text).map(|_| text.into()))
    }

    /// Also gives the session token, if it is a short-lived one.
    pub(crate) fn of_bearer_token(text: &str) -> Result<(Self, Option<&str>), BadToken> {
        match text.rsplit_once('.').and_then(|(first, secret)| Some((first, first.split_once('.')?.0, secret))) {
            Some((session_token, id, secret)) => Ok((format!("{id}.{secret}").parse()?, Some(session_token))),
            None => Ok((text.parse()?, None)),
        }
    }

    pub fn expose_token(&self) -> String {
        format!("{}.{}", self.id, self.secret.expose())
    }
}

fn read<T>(path: &Path, parse: impl Fn(&str) -> Result<T, BadToken>) -> io::Result<T> {
    let parse = |text: String| parse(text.trim()).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error));
    let name = |error: io::Error| io::Error::new(error.kind(), format!("{}: {error}", without_secrets(path.display())));
    oncekv_text::read(path).and_then(parse).map_err(name)
}

impl FromStr for Credentials {
    type Err = BadToken;

    fn from_str(token: &str) -> Result<Self, BadToken> {
        let (id, secret) = token.split_once('.').ok_or(BadToken)?;
        let plain = id.bytes().chain(secret.bytes()).all(|byte| byte.is_ascii_alphanumeric());
        if !plain || id.is_empty() || secret.len() < MIN_SECRET_BYTES {
            return Err(BadToken);
        }
        Ok(Self { id: id.into(), secret: Secret(secret.into()) })
    }
}
