//! The cluster's access keys: checking, creating, listing and revoking them.

use crate::{Credentials, Grant, REFRESH_INTERVAL, Records, Registry, Role, Secret, Token, browser, holder::Holder};
use http::{HeaderMap, header};
use oncekv_service::Service;
use oncekv_types::{Clocks, Error, MAX_KEY_BYTES, NameHash, PrefixRules, RULES};
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeSet,
    num::NonZeroU32,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

pub const MAX_ACCESS_KEYS: usize = 1000;
const MAX_NAME_BYTES: usize = 128;
const CLOCK_WAIT: Duration = Duration::from_secs(1);
const CLOCK_LOOKS: u32 = 20;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AccessError {
    /// 401.
    #[error("credentials are required: send `Authorization: Bearer TOKEN`")]
    NoCredentials,
    /// 401.
    #[error("the access key is unknown, expired or revoked, or its secret is wrong")]
    BadCredentials,
    /// 401.
    #[error("the access key is held since `recover`, until the first admin key is used to run `oncekv rule confirm`")]
    KeyHeld,
    /// 401.
    #[error("the token has expired")]
    TokenExpired,
    /// 403.
    #[error("a token only reads and writes keys; this needs an access key")]
    NeedsAccessKey,
    /// 403.
    #[error("this needs a token with the action `{0}`")]
    NeedsAction(&'static str),
    /// 403.
    #[error("this needs a key with the role {0}")]
    NeedsRole(Role),
    /// 403.
    #[error("this reaches outside the prefix that the access key or token is limited to")]
    OutsidePrefix,
    /// 403.
    #[error("a cluster that asks for no credentials takes no requests from web pages")]
    WebPage,
    /// 403.
    #[error("a cluster that asks for no credentials answers only to an IP address, `localhost` or its advertised name")]
    UnknownHost,
    /// 400.
    #[error("{0}")]
    Invalid(&'static str),
    /// 404.
    #[error("no access key has this id")]
    NoSuchKey,
    /// 409.
    #[error("a shorter or a longer prefix is a copy already; promote that first")]
    OverlapsCopy,
    /// 409.
    #[error("this prefix is not a copy")]
    NotACopy,
    /// 409.
    /// 409.
    #[error(transparent)]
    BucketDiffers(oncekv_types::BucketDiffers),
    #[error(transparent)]
    Store(#[from] Error),
}

/// What a new key is for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeySpec {
    /// A label for people.
    #[serde(default)]
    pub name: String,
    pub role: Role,
    #[serde(default)]
    pub prefix: String,
    /// All its requests get only what others leave.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub bulk: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expires_in_seconds: Option<NonZeroU32>,
}

/// All there is to know about a key, but its secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyInfo {
    pub id: String,
    pub name: String,
    pub role: Role,
    pub prefix: String,
    /// All its requests get only what others leave.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub bulk: bool,
    /// `None` for the key that comes from the configuration.
    pub created_unix_ms: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expires_unix_ms: Option<u64>,
    /// Up to an hour before the true time. Only a list has it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_used_unix_ms: Option<u64>,
    /// `recover` may have undone its revocation, so it does nothing until an admin has confirmed it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub held: bool,
}

/// The secret itself is kept, because checking an S3 signature takes it.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Record {
    info: KeyInfo,
    secret: Secret,
}

impl Record {
    fn set_held(&mut self, is_held: bool) -> bool {
        std::mem::replace(&mut self.info.held, is_held) != is_held
    }
}

/// Cheap to clone. A node makes one, inside its runtime, and gives it to both APIs.
#[derive(Clone)]
pub struct Access {
    /// The admin key that needs no stored record.
    pub(crate) first: Arc<Credentials>,
    /// `None` if credentials are required.
    open_to_names: Option<Arc<[String]>>,
    pub(crate) keys: Arc<Registry<Record>>,
    pub(crate) rules: Arc<Registry<PrefixRules>>,
    pub(crate) service: Arc<dyn Service>,
    clocks: Arc<dyn Fn() -> Clocks + Send + Sync>,
}

impl Access {
    /// Every request needs a key. `first` is an admin key, and works even if the system range has never been read.
    pub fn required(service: Arc<dyn Service>, first: Credentials) -> Self {
        Self {
            first: Arc::new(first),
            open_to_names: None,
            keys: Registry::start(service.clone(), "access-keys", Some(Record::set_held)),
            rules: Registry::start(service.clone(), RULES, None),
            service,
            clocks: Arc::new(|| Clocks::agreeing_on(oncekv_runtime::unix_time().as_millis() as u64)),
        }
    }

    /// Anyone but a web page may do anything. `own_names` are the DNS names, without ports, that clients may use.
    pub fn open(service: Arc<dyn Service>, own_names: Vec<String>) -> Self {
        Self { open_to_names: Some(own_names.into()), ..Self::required(service, Credentials::well_known()) }
    }

    /// With the cluster's time, one node's wrong clock ends no key early, and lets none go on.
    pub fn with_clock(self, clocks: impl Fn() -> Clocks + Send + Sync + 'static) -> Self {
        Self { clocks: Arc::new(clocks), ..self }
    }

    /// For a date by which nothing expires.
    pub(crate) fn now_unix_ms(&self) -> u64 {
        (self.clocks)().unix_ms
    }

    /// Just after a start, it waits a moment for the node to read another clock.
    pub async fn clocks(&self) -> Clocks {
        for _ in 0..CLOCK_LOOKS {
            match (self.clocks)() {
                Clocks { doubt_ms: None, .. } => Box::pin(tokio::time::sleep(CLOCK_WAIT / CLOCK_LOOKS)).await,
                clocks => return clocks,
            }
        }
        (self.clocks)()
    }

    /// `None` if it has expired.
    pub(crate) async fn time_left(&self, expires_unix_ms: u64) -> Result<Option<Duration>, Error> {
        let clocks = self.clocks().await;
        let [_, latest_unix_ms] = clocks.bounds_unix_ms()?;
        Ok((!clocks.have_reached(expires_unix_ms)?).then(|| Duration::from_millis(expires_unix_ms - latest_unix_ms)))
    }

    pub fn is_open(&self) -> bool {
        self.open_to_names.is_some()
    }

    /// If the cluster is open, refuses a request that another site's page had the browser send.
    pub fn screen(&self, headers: &HeaderMap) -> Result<(), AccessError> {
        self.open_to_names.as_ref().map_or(Ok(()), |names| browser::screen(headers, names))
    }

    /// Screens an HTTP request and checks its bearer token. An open cluster ignores the token.
    pub async fn authenticate(&self, headers: &HeaderMap) -> Result<Grant, AccessError> {
        if self.is_open() {
            return self.screen(headers).map(|()| Grant::everything(&self.first.id));
        }
        let authorization = headers.get(header::AUTHORIZATION).ok_or(AccessError::NoCredentials)?;
        match authorization.to_str().ok().and_then(|text| text.split_once(' ')) {
            Some((scheme, token)) if scheme.eq_ignore_ascii_case("bearer") => self.check_bearer_token(token).await,
            _ => Err(AccessError::NoCredentials),
        }
    }

    /// An access key's, or a short-lived one.
    pub async fn check_bearer_token(&self, text: &str) -> Result<Grant, AccessError> {
        let (given, session_token) =
            Credentials::of_bearer_token(text.trim()).map_err(|_| AccessError::BadCredentials)?;
        let (secret, grant) = match session_token {
            Some(session_token) => Box::pin(self.look_up_token(session_token, None)).await?,
            None => self.look_up(&given.id).await?,
        };
        if secret == given.secret { Ok(grant) } else { Err(AccessError::BadCredentials) }
    }

    /// As [`Self::look_up`], for an S3 client. Beside an access key's id, a session token means nothing.
    pub async fn look_up_signer(&self, id: &str, session_token: Option<&str>) -> Result<(Secret, Grant), AccessError> {
        match session_token.filter(|_| Token::is_id(id) && id != self.first.id) {
            Some(session_token) => Box::pin(self.look_up_token(session_token, Some(id))).await,
            None => self.look_up(id).await,
        }
    }

    /// The grant is only for a client that goes on to prove that it has the secret.
    pub async fn look_up(&self, id: &str) -> Result<(Secret, Grant), AccessError> {
        if id == self.first.id {
            return Ok((self.first.secret.clone(), Grant::everything(id)));
        }
        let Record { info, secret } = self.keys.get(id).await?.ok_or(AccessError::BadCredentials)?;
        if info.held {
            return Err(AccessError::KeyHeld);
        }
        let time_left = match info.expires_unix_ms {
            Some(unix_ms) => self.time_left(unix_ms).await?.ok_or(AccessError::BadCredentials)?,
            None => Duration::MAX,
        };
        let holder = Some(Holder { key: NameHash::of(id), keys: self.keys.clone() });
        Ok((
            secret,
            Grant {
                key_id: id.into(),
                role: info.role,
                prefix: info.prefix,
                is_bulk: info.bulk,
                time_left,
                holder,
                token: None,
            },
        ))
    }

    /// The only time that the secret is given out.
    pub async fn create_key(&self, caller: &Grant, spec: KeySpec) -> Result<(KeyInfo, Credentials), AccessError> {
        caller.require(Role::Admin)?;
        self.check(&spec)?;
        let credentials = Credentials::generate();
        let KeySpec { name, role, prefix, bulk, expires_in_seconds } = spec;
        let clocks = self.clocks().await;
        let now_ms = if expires_in_seconds.is_some() { clocks.agreed_unix_ms()? } else { clocks.unix_ms };
        let info = KeyInfo {
            id: credentials.id.clone(),
            name,
            role,
            prefix,
            bulk,
            created_unix_ms: Some(now_ms),
            expires_unix_ms: expires_in_seconds.map(|seconds| now_ms + 1000 * u64::from(seconds.get())),
            last_used_unix_ms: None,
            held: false,
        };
        let record = Record { info: info.clone(), secret: credentials.secret.clone() };
        self.add_keys(caller, &[(info.id.clone(), record)].into()).await?;
        tracing::info!(id = info.id, role = %info.role, prefix = ?info.prefix, "access key created");
        Ok((info, credentials))
    }

    /// Every key is stored through here. One whose id is there already stays as it is. Expired keys make room, the oldest first.
    pub(crate) async fn add_keys(&self, caller: &Grant, keys: &Records<Record>) -> Result<(), AccessError> {
        let clocks = self.clocks().await;
        let add = |present: &mut Records<Record>| {
            for (id, record) in keys {
                present.entry(id.clone()).or_insert_with(|| record.clone());
            }
            let expired = present.iter().filter(|(id, _)| !keys.contains_key(*id)).filter_map(|(id, record)| {
                Some((
                    record.info.expires_unix_ms.filter(|&unix_ms| clocks.have_reached(unix_ms) == Ok(true))?,
                    id.clone(),
                ))
            });
            for (_, id) in BTreeSet::from_iter(expired).into_iter().take(present.len().saturating_sub(MAX_ACCESS_KEYS))
            {
                present.remove(&id);
            }
            let too_many = AccessError::Invalid(
                "a cluster holds at most 1,000 access keys that have not expired; revoke some first",
            );
            if present.len() <= MAX_ACCESS_KEYS { Ok(()) } else { Err(too_many) }
        };
        self.keys.change(&*caller.guard(&self.service), add).await
    }

    /// This node's configured key, then the stored ones.
    pub async fn list_keys(&self, caller: &Grant) -> Result<Vec<KeyInfo>, AccessError> {
        caller.require(Role::Admin)?;
        let first = KeyInfo {
            id: self.first.id.clone(),
            name: "from the configuration".into(),
            role: Role::Admin,
            prefix: String::new(),
            bulk: false,
            created_unix_ms: None,
            expires_unix_ms: None,
            last_used_unix_ms: None,
            held: false,
        };
        let (stored, (uses, _)) = (self.keys.all().await?.into_values().map(|record| record.info), self.uses().await?);
        let with_use = |info: KeyInfo| KeyInfo { last_used_unix_ms: uses.get(&info.id).copied(), ..info };
        Ok([first].into_iter().chain(stored).map(with_use).collect())
    }

    /// Returns once the key does nothing on any node. So does `NoSuchKey`, since an earlier attempt may have removed it.
    pub async fn revoke_key(&self, caller: &Grant, id: &str) -> Result<(), AccessError> {
        caller.require(Role::Admin)?;
        if id == self.first.id {
            return Err(AccessError::Invalid("this key comes from a file; replace that on each node, and restart it"));
        }
        // The table is written even if it lacks the key. A node may have a copy with it, from changes that `recover` undid.
        let was_there = AtomicBool::new(false);
        let remove = |keys: &mut crate::Records<Record>| {
            was_there.store(keys.remove(id).is_some(), Relaxed);
            Ok::<_, AccessError>(())
        };
        self.keys.change(&*caller.guard(&self.service), remove).await?;
        let removed = was_there.into_inner().then_some(()).ok_or(AccessError::NoSuchKey);
        if removed.is_ok() {
            tracing::info!(id, "access key revoked");
        }
        self.keys.settle().await?;
        crate::barrier::pass_all_ranges(&*self.service).await?;
        removed
    }

    /// Lets the keys that `recover` has held work again.
    pub async fn release_keys(&self, caller: &Grant) -> Result<(), AccessError> {
        caller.require(Role::Admin)?;
        Ok(self.keys.release(&*caller.guard(&self.service), |_| true).await?)
    }

    /// How many are held since `recover`, as this node last heard.
    pub fn held_keys(&self) -> usize {
        self.keys.cached_names(|record| record.info.held).len()
    }

    /// For the key that has just recovered the system range. It was checked against a table that `recover` had not set back.
    pub async fn release_own_key(&self, caller: &Grant) {
        let release = async {
            while caller.holder.is_some()
                && self.keys.release(&*self.service, |id| *id == *caller.key_id).await.is_err()
            {
                tokio::time::sleep(REFRESH_INTERVAL / 4).await;
            }
        };
        let _or_it_stays_held = tokio::time::timeout(5 * REFRESH_INTERVAL, release).await;
    }

    fn check(&self, spec: &KeySpec) -> Result<(), AccessError> {
        let problem = if self.is_open() {
            // Or whoever passed by while it was open would keep a way in after it is closed.
            "this cluster asks for no credentials, so it makes no access keys"
        } else if spec.name.len() > MAX_NAME_BYTES || spec.name.chars().any(char::is_control) {
            "a key's name is at most 128 bytes, with no control characters"
        } else if spec.prefix.len() > MAX_KEY_BYTES {
            "a prefix is at most 1,024 bytes"
        } else if spec.role == Role::Admin && !spec.prefix.is_empty() {
            "an admin key can't be limited to a prefix, since it can make other keys"
        } else {
            return Ok(());
        };
        Err(AccessError::Invalid(problem))
    }
}
