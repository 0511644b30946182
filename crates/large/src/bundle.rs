//! A bundle's life as its writer sees it: open it, write pieces, prepare it, write the manifest, and settle it.
//!
//! Each step is conditional on the record's version. So a writer whose bundle was collected while it stalled fails to
//! prepare it. The manifest's write has the prepared record as its [`Guard`], so one that stalls any later is refused.

use crate::{
    BundleId, KeepAlive, Large, MAX_PUT_BYTES, Manifest, Run,
    calls::{Store, not_applied, patiently},
    layout::{self, Phase, Record, Summary},
    write::PATIENCE,
};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use oncekv_gate::{Caller, Download, Reservation};
use oncekv_types::{Attributes, Condition, Error, Guard, Item, Key, ScanEntry, Span, Value, Version, format};
use std::{collections::BTreeMap, future::poll_fn, pin::pin, sync::Arc, task::Poll, time::Duration};
use tokio::time::Instant;

/// No manifest is handed to the store later than this after its bundle was prepared.
pub(crate) const COMMITS_WITHIN: Duration = Duration::from_secs(10);
const LIST_SCANS_WITHIN: Duration = Duration::from_millis(500);
const RANGES_AT_ONCE: usize = 8;

#[derive(Debug, thiserror::Error)]
pub enum CommitError {
    /// Not applied.
    #[error("the upload has ended, or stood still for too long; nothing changed")]
    Ended,
    /// Not applied. These runs lack pieces.
    #[error("a forced recovery has lost some of what was uploaded; nothing changed")]
    Lost(Vec<Run>),
    #[error(transparent)]
    Store(#[from] Error),
}

/// The bundle of a single put. It is discarded with this, unless it has been committed.
pub(crate) struct Draft {
    store: Store,
    bundle: BundleId,
    _keeper: KeepAlive,
}

impl Draft {
    pub fn bundle(&self) -> BundleId {
        self.bundle
    }

    pub fn staged(self, manifest: Manifest, caller: Caller) -> Staged {
        let (store, bundle) = (self.store.clone(), self.bundle);
        Staged(Stage::Pieces(Box::new(Pieces {
            store,
            caller,
            bundle,
            manifest,
            draft: Some(self.into()),
            is_unhurried: false,
        })))
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        let (store, bundle) = (self.store.clone(), self.bundle);
        // If this fails, a collector notices that the keeper is gone.
        tokio::spawn(async move { store.discard(bundle).await });
    }
}

/// A value that has arrived whole, and that one write will commit.
pub struct Staged(Stage);

enum Stage {
    Whole { value: Value, _reservation: Option<Reservation> },
    Same(Download),
    Pieces(Box<Pieces>),
}

struct Pieces {
    store: Store,
    caller: Caller,
    bundle: BundleId,
    manifest: Manifest,
    draft: Option<Arc<Draft>>,
    is_unhurried: bool,
}

/// The pieces of a [`Staged`] value, for a later request to commit if that one's write is refused. They stay as long as this does.
#[derive(Clone)]
pub struct KeptPieces(Arc<Draft>, Manifest);

impl KeptPieces {
    pub fn staged(self, large: &Large) -> Staged {
        let (store, caller, Self(draft, manifest)) = (large.store.clone(), large.caller.clone(), self);
        let (bundle, draft) = (draft.bundle, Some(draft));
        Staged(Stage::Pieces(Box::new(Pieces { store, caller, bundle, manifest, draft, is_unhurried: false })))
    }
}

impl Staged {
    /// `None` unless it is a single put's, and has pieces.
    pub fn keep(&self) -> Option<KeptPieces> {
        let Stage::Pieces(pieces) = &self.0 else { return None };
        Some(KeptPieces(pieces.draft.clone()?, pieces.manifest.clone()))
    }

    pub fn whole(value: Value) -> Self {
        Self(Stage::Whole { value, _reservation: None })
    }

    pub(crate) fn reserved(bytes: Bytes, reservation: Reservation) -> Self {
        Self(Stage::Whole { value: Value::new(bytes), _reservation: Some(reservation) })
    }

    /// A stored value, with no piece copied. It must go to the same key, on the condition of the same version.
    pub fn same_as(found: Download) -> Self {
        Self(Stage::Same(found))
    }

    /// For a request whose answer begins in time anyway. It gets more time as its pieces are listed.
    pub fn unhurried(mut self) -> Self {
        if let Stage::Pieces(pieces) = &mut self.0 {
            pieces.is_unhurried = true;
        }
        self
    }

    /// Has `write` put the value at its key, and gives what that gave. `is_unknown` picks out the failures after which
    /// the write may still take effect.
    pub async fn commit<T, E, F: Future<Output = Result<T, E>>>(
        self,
        mut attributes: Attributes,
        write: impl FnOnce(Value, Attributes, Option<Box<Guard>>) -> F,
        is_unknown: impl FnOnce(&E) -> bool,
    ) -> Result<Result<T, E>, CommitError> {
        match self.0 {
            Stage::Whole { value, _reservation } => Ok(write(value, attributes, None).await),
            Stage::Same(Download { item, bytes, .. }) => {
                Summary::of(&item).inspect(|summary| summary.add_to(&mut attributes));
                Ok(write(Value::new(bytes), attributes, None).await)
            }
            Stage::Pieces(pieces) => Box::pin(pieces.commit(attributes, write, is_unknown)).await,
        }
    }
}

impl Pieces {
    /// A forced recovery may have taken pieces that were stored, and it looks only at those of values.
    async fn refuse_if_lost(&self) -> Result<(), CommitError> {
        let spans = patiently(PATIENCE, || self.store.by_range(self.bundle.pieces())).await?;
        let mut counts = stream::iter(spans).map(|span| self.bytes_by_run(span)).buffer_unordered(RANGES_AT_ONCE);
        let mut stored = BTreeMap::<u64, u64>::new();
        while let Some(count) = counts.try_next().await? {
            count.into_iter().for_each(|(run, size_bytes)| *stored.entry(run).or_default() += size_bytes);
        }
        let is_lost = |run: &&Run| stored.get(&run.id).copied().unwrap_or(0) < run.size_bytes;
        let lost: Vec<Run> = self.manifest.runs.iter().filter(is_lost).copied().collect();
        if lost.is_empty() {
            return Ok(());
        }
        // The pieces of a bundle that has ended may go.
        self.store.unfinished(self.bundle).await?;
        Err(CommitError::Lost(lost))
    }

    async fn bytes_by_run(&self, span: Span) -> Result<BTreeMap<u64, u64>, Error> {
        let (mut stored, mut rest) = (BTreeMap::new(), Some(span));
        while let Some(span) = rest {
            let page;
            (page, rest) = patiently(PATIENCE, || self.store.page(span.clone(), None, false)).await?;
            for entry in page {
                if let ScanEntry::Item { key, item, .. } = entry
                    && let Some(run) = BundleId::run_of(&key)
                {
                    *stored.entry(run).or_default() += item.size_bytes();
                }
            }
            // No fixed time would do for a million pieces.
            if self.is_unhurried || self.manifest.size_bytes() > MAX_PUT_BYTES {
                self.caller.renew_time();
            }
        }
        Ok(stored)
    }

    async fn commit<T, E, F: Future<Output = Result<T, E>>>(
        self,
        mut attributes: Attributes,
        write: impl FnOnce(Value, Attributes, Option<Box<Guard>>) -> F,
        is_unknown: impl FnOnce(&E) -> bool,
    ) -> Result<Result<T, E>, CommitError> {
        self.refuse_if_lost().await?;
        let Self { store, bundle, manifest, draft, .. } = self;
        let value = Value::new(format::encode(&manifest));
        oncekv_runtime::compute(move || Summary::new(bundle, &manifest)).await.add_to(&mut attributes);

        let began = Instant::now();
        let (record, prepared) = store.prepare(bundle).await?;
        let guard =
            Guard { key: bundle.record(), fingerprint: record.in_phase(Phase::Prepared).fingerprint(), digest: None };
        let mut writing = pin!(write(value, attributes, Some(Box::new(guard))));
        // The time is read before each step, because a timer may fire late in a process that was paused.
        let result = poll_fn(|cx| match began.elapsed() < COMMITS_WITHIN {
            true => writing.as_mut().poll(cx).map(Ok),
            false => Poll::Ready(Err(Error::OutcomeUnknown)),
        });
        let result = result.await?;

        // If we found it prepared, an earlier manifest may be on its way too, which only a collector can rule out.
        if record.phase == Phase::Open && !result.as_ref().err().is_some_and(is_unknown) {
            let phase = if result.is_ok() { Phase::Settled } else { Phase::Open };
            tokio::spawn(async move {
                let _or_a_collector_will = store.set_phase(bundle, &record, prepared, phase).await;
                drop(draft);
            });
        }
        Ok(result)
    }
}

impl Large {
    /// A new bundle for `object`. It is collected once the key `keeper` is gone, unless it has been committed.
    pub async fn open_bundle(&self, object: &Key, keeper: &Key) -> Result<BundleId, Error> {
        // Each attempt has an id of its own, as one that failed may still land, and must not bring a record back.
        let put = || async {
            let bundle = BundleId(oncekv_runtime::random());
            let era = self.store.known_era(bundle).await?;
            let record = Record { era, ..Record::open(object.clone(), keeper.clone()) };
            self.store.put(&bundle.record(), Value::new(format::encode(&record)), Condition::default()).await?;
            Ok(bundle)
        };
        patiently(PATIENCE, put).await
    }

    pub(crate) async fn draft(&self, object: &Key) -> Result<Draft, Error> {
        let keeper = self.keep_alive(Span { start: Key::END, end: Key::END });
        let bundle = self.open_bundle(object, keeper.key()).await?;
        Ok(Draft { store: self.store.clone(), bundle, _keeper: keeper })
    }

    /// The value that these runs of a bundle make up.
    pub fn stage(&self, bundle: BundleId, manifest: Manifest) -> Staged {
        let (store, caller) = (self.store.clone(), self.caller.clone());
        Staged(Stage::Pieces(Box::new(Pieces { store, caller, bundle, manifest, draft: None, is_unhurried: false })))
    }

    /// `None` unless the bundle is prepared, and its manifest has not been written.
    pub async fn preparation_of(&self, bundle: BundleId) -> Result<Option<Preparation>, Error> {
        let is_prepared = |found: &Found| found.record.phase == Phase::Prepared && !found.record.is_aborted;
        let Some(found) = self.store.record(bundle).await?.filter(is_prepared) else { return Ok(None) };
        let is_written = self.store.is_current(bundle, &found.record).await?;
        Ok((!is_written).then(|| Preparation { store: self.store.clone(), bundle, found }))
    }

    /// Gives a bundle up, unless its manifest is written or may be on its way.
    pub async fn discard(&self, bundle: BundleId) -> Result<(), Error> {
        self.store.discard(bundle).await
    }
}

/// Commits that overlap leave their bundle prepared even if all are refused, as none can speak for the others.
pub struct Preparation {
    store: Store,
    bundle: BundleId,
    found: Found,
}

impl Preparation {
    /// Only for a caller who knows that every commit so far was refused. If it has been prepared again since, it stays so.
    pub async fn undo(self) -> Result<(), Error> {
        self.store.set_phase(self.bundle, &self.found.record, self.found.item.version, Phase::Open).await.map(drop)
    }
}

/// A bundle's record, as it was read.
pub(crate) struct Found {
    pub record: Record,
    pub item: Item,
}

impl Record {
    pub(crate) fn in_phase(&self, phase: Phase) -> Value {
        Value::new(format::encode(&Self { phase, ..self.clone() }))
    }
}

impl Store {
    pub(crate) async fn record(&self, bundle: BundleId) -> Result<Option<Found>, Error> {
        let found = self.get(&bundle.record()).await?;
        found.map(|(item, value)| Ok(Found { record: layout::decode(value.bytes())?, item })).transpose()
    }

    /// Once its key has been flushed after this, no manifest of the bundle can take effect. Returns the record's version,
    /// or `None` if it was no longer at `version`.
    async fn abort(&self, bundle: BundleId, record: &Record, version: Version) -> Result<Option<Version>, Error> {
        if record.is_aborted {
            return Ok(Some(version));
        }
        self.set_phase(bundle, &Record { is_aborted: true, ..record.clone() }, version, Phase::Prepared).await
    }

    /// Makes sure that no manifest is on its way, unless the record is no longer at `version`.
    pub(crate) async fn settle(&self, bundle: BundleId, record: &Record, version: Version) -> Result<(), Error> {
        if let Some(aborted) = self.abort(bundle, record, version).await? {
            self.flush(&record.object).await?;
            self.set_phase(bundle, record, aborted, Phase::Settled).await?;
        }
        Ok(())
    }

    /// `None` if the record is no longer at `version`.
    pub(crate) async fn set_phase(
        &self,
        bundle: BundleId,
        record: &Record,
        version: Version,
        phase: Phase,
    ) -> Result<Option<Version>, Error> {
        // Or a manifest could be written whose pieces a collector already takes for dead.
        let may_commit = phase == Phase::Open || (phase == Phase::Prepared && !record.is_aborted);
        let has_ended = record.phase == Phase::Settled || record.is_aborted;
        assert!(!(has_ended && may_commit), "{record:?} can't become {phase:?}");
        self.put(&bundle.record(), record.in_phase(phase), Condition::version(version)).await
    }

    async fn unfinished(&self, bundle: BundleId) -> Result<Found, CommitError> {
        let found = patiently(PATIENCE, || self.record(bundle)).await?;
        found.filter(|found| found.record.phase != Phase::Settled && !found.record.is_aborted).ok_or(CommitError::Ended)
    }

    /// Gives the record in the phase that it was in, and its version now.
    async fn prepare(&self, bundle: BundleId) -> Result<(Record, Version), CommitError> {
        loop {
            let Found { mut record, item: Item { version, .. } } = self.unfinished(bundle).await?;
            if record.phase == Phase::Open {
                // Without them, its pieces only stay for longer.
                let scans = tokio::time::timeout(LIST_SCANS_WITHIN, self.scans_over(&record.object)).await;
                record.earlier_scans = scans.ok().and_then(Result::ok).unwrap_or_default();
            }
            if let Some(prepared) =
                self.set_phase(bundle, &record, version, Phase::Prepared).await.map_err(not_applied)?
            {
                return Ok((record, prepared));
            }
        }
    }

    async fn discard(&self, bundle: BundleId) -> Result<(), Error> {
        if let Some(Found { record: record @ Record { phase: Phase::Open, .. }, item }) = self.record(bundle).await? {
            self.end_open(bundle, &record, item.version).await?;
        }
        Ok(())
    }

    /// Deletes an open bundle's record if it is still at `version`, and says whether it did.
    ///
    /// A forced recovery may have set its record back, but not lost its manifest, which is in another range. Then it is settled instead.
    pub(crate) async fn end_open(&self, bundle: BundleId, record: &Record, version: Version) -> Result<bool, Error> {
        match self.is_current(bundle, record).await? {
            true => self.set_phase(bundle, record, version, Phase::Settled).await.map(|_| false),
            false => self.delete(&bundle.record(), Condition::version(version)).await,
        }
    }

    /// Settles a bundle that has been a value, with all its waits ahead of it. False if its record is no longer at `version`.
    pub(crate) async fn restart_wait(
        &self,
        bundle: BundleId,
        record: &Record,
        version: Version,
    ) -> Result<bool, Error> {
        let record = Record { last_readers: None, ..record.clone() };
        Ok(self.set_phase(bundle, &record, version, Phase::Settled).await?.is_some())
    }
}
