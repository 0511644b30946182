//! The leader's part in a write.

use super::{
    admission::{Admission, Ready, WAIT_AT_MOST},
    encoder::Encoder,
    permits::Permits,
    terms::{Unflushed, check_guard},
};
use crate::{
    cx::Cx,
    env::Env,
    replicas::{Fate, Replicas},
    routing::Router,
    task::{Served, Shared},
};
use oncekv_codec::Encoded;
use oncekv_replication::{Put, WriteCommand};
use oncekv_types::{
    Blob, Change, ClusterTime, Condition, Error, Form, Guard, Item, Key, Moment, Outcome, RangeId, Value, Version,
    Write,
};
use std::{sync::Arc, time::Duration};

/// One try at a write, which only the leader of this range in this term may propose.
pub struct Attempt {
    pub range: RangeId,
    pub term: u64,
    pub version: Version,
    pub write: Write,
    /// How long earlier tries took, which a split or a hand-over made void.
    pub waited_ms: u32,
    pub expiry: Option<ClusterTime>,
}

pub struct Leader {
    cx: Cx,
    router: Arc<Router>,
    encoder: Encoder,
    admission: Shared<Admission>,
    pub permits: Shared<Permits>,
}

impl Leader {
    pub fn new(cx: Cx, router: Arc<Router>) -> Self {
        Self { encoder: Encoder::new(cx.clone()), cx, router, admission: Shared::default(), permits: Shared::default() }
    }

    /// It refuses with `Elsewhere` only a write that will never apply.
    pub async fn lead(&self, attempt: Attempt) -> Served<Outcome> {
        let version = attempt.version;
        if let Some(permit) = attempt.write.permit {
            self.permits.with(|permits| permits.begin(version, permit))?;
        }
        let outcome = self.propose(attempt).await;
        self.permits.with(|permits| permits.end(version));
        outcome
    }

    async fn propose(&self, attempt: Attempt) -> Served<Outcome> {
        self.submit(self.prepare(attempt).await?).await
    }

    /// Gives the key's value a new blob that needs no base, unless its version has changed.
    pub async fn rewrite(&self, key: &Key, item: Item, value: Value) -> Served<Outcome> {
        let Encoded { blob, form } = self.cx.compute(move || oncekv_codec::compress(&value)).await;
        let led = self.cx.with(|replicas, _| replicas.owner(key).map(|it| (it.range().id, it.group().term())));
        let (range, term) = led.ok_or_else(|| self.cx.elsewhere(key))?;
        let version = self.cx.env(|env| env.unique());
        let form =
            Form::Rewritten { blob: Blob { version, fingerprint: blob.fingerprint() }, compressed: !form.is_plain() };
        let put =
            Put { fingerprint: item.fingerprint, unix_ms: item.modified_unix_ms, attributes: item.attributes, form };
        let condition = Condition::version(item.version);
        let command = WriteCommand { key: key.clone(), put: Some(put), condition, idempotency_key: None };
        let since = self.cx.now();
        let expiry = Some(self.cx.env(|env| env.clock.expiry()));
        self.submit(Ready { range, term, version, command, blob: Some(blob), since, expiry, guarded_at: None }).await
    }

    async fn submit(&self, write: Ready) -> Served<Outcome> {
        let (key, version) = (write.command.key.clone(), write.version);
        let is_delta = matches!(write.command.put, Some(Put { form: Form::Delta { .. }, .. }));
        if !is_delta {
            self.encoder.begin_replacing(&key);
        }
        let fate = self.cx.env(|env| self.admission.with(|admission| admission.queue(env, write))).await;
        self.admission.with(|admission| admission.on_answered(version));
        if !is_delta {
            self.encoder.end_replacing(&key);
        }
        match fate {
            Ok(Fate::Written(outcome)) => Ok(outcome),
            Ok(Fate::Void) => Err(self.cx.elsewhere(&key)),
            Ok(Fate::Refused(error)) => Err(error.into()),
            _ => Err(Error::OutcomeUnknown.into()),
        }
    }

    async fn prepare(&self, attempt: Attempt) -> Served<Ready> {
        let Attempt { range, term, version, write, waited_ms, expiry } = attempt;
        let Write { key, change, condition, idempotency_key, .. } = write;
        // A write keeps its place in line from one try to the next, but still gets some time here.
        let waited = Duration::from_millis(waited_ms.into()).min(WAIT_AT_MOST / 2);
        let since = Moment(self.cx.now().0.saturating_sub(waited));
        let guarded_at = match &change {
            Change::Put { guard: Some(guard), .. } => Some(Box::pin(self.pass_guard(&key, guard)).await?),
            _ => None,
        };
        let (put, blob) = match change {
            Change::Delete => (None, None),
            Change::Put { value, attributes, modified_unix_ms, .. } => {
                let fingerprint = value.fingerprint();
                let Encoded { blob, form } = match self.cx.env(|env| env.settings.compression.suits(&key, &value)) {
                    // Boxed, so that a put which is stored plain doesn't carry this state about.
                    true => Box::pin(self.encoder.encode(range, &key, version, &value)).await?,
                    false => Encoded { blob: value, form: Form::Plain },
                };
                let unix_ms = modified_unix_ms.unwrap_or_else(|| self.cx.env(|env| env.now.unix_ms));
                (Some(Put { fingerprint, unix_ms, attributes, form }), Some(blob))
            }
        };
        let command = WriteCommand { key, put, condition, idempotency_key };
        Ok(Ready { range, term, version, command, blob, since, expiry, guarded_at })
    }

    async fn pass_guard(&self, key: &Key, guard: &Guard) -> Served<Unflushed> {
        let generation = self.cx.with(|replicas, _| replicas.serving(key).map(|replica| replica.range().generation));
        let generation = generation.ok_or_else(|| self.cx.elsewhere(key))?;
        let before = Unflushed { generation, flushes: self.admission.with(|admission| admission.flushes()) };
        check_guard(&self.cx, &self.router, guard).await?;
        Ok(before)
    }

    pub fn on_removed(&self, range: RangeId) {
        self.encoder.forget(range);
    }

    /// Proposes the writes that need wait no longer.
    pub fn admit(&self, replicas: &mut Replicas, env: &mut Env) {
        self.admission.with(|admission| admission.admit(replicas, env));
    }

    pub fn on_tick(&self, now: Moment) {
        self.admission.with(|admission| admission.on_tick(now));
    }
}
