//! Writes a body's pieces as they arrive, a few at a time. Nobody can read them until a manifest is committed.

use crate::{
    Body, BundleId, Digest, Large, Manifest, PIECE_BYTES, ReceiveError, Run, Staged,
    bundle::Draft,
    calls::{Store, patiently},
    layout,
};
use bytes::Bytes;
use futures_util::Stream;
use oncekv_gate::{Reservation, UploadError, Urgency, with_urgency};
use oncekv_types::{Attributes, Change, Condition, Error, Key, MAX_VALUE_BYTES, Value, format};
use std::{sync::Arc, time::Duration};
use tokio::task::JoinSet;
use xxhash_rust::xxh3::Xxh3Default;

/// Enough to keep the disks busy during a round of syncs.
const BYTES_AT_ONCE: usize = 16 * PIECE_BYTES;
/// What a shorter piece counts for. So thousands of tiny runs take only some dozens of rounds.
const LEAST_PIECE_BYTES: usize = BYTES_AT_ONCE / 256;
/// Leaves the request time for an answer that says what went wrong.
pub(crate) const PATIENCE: Duration = Duration::from_secs(7);
/// That of a value that came in one body.
pub(crate) const ONLY_RUN: u64 = 0;

struct RunWriter<'a> {
    large: &'a Large,
    object: Key,
    /// `None` for a repeat, whose body is only summed up.
    bundle: Option<BundleId>,
    /// Those of each piece.
    attributes: Attributes,
    id: u64,
    size_bytes: u64,
    checksum: crc_fast::Digest,
    /// Of all its runs, for a receipt.
    digest: Box<Xxh3Default>,
    /// Each gives what it has added to `under_way_bytes`.
    under_way: JoinSet<Result<usize, Error>>,
    under_way_bytes: usize,
}

impl<'a> RunWriter<'a> {
    fn new(large: &'a Large, object: &Key, bundle: Option<BundleId>, id: u64) -> Self {
        let checksum = crc_fast::Digest::new(crc_fast::CrcAlgorithm::Crc64Nvme);
        Self {
            large,
            object: object.clone(),
            bundle,
            attributes: layout::piece_attributes(object),
            id,
            size_bytes: 0,
            checksum,
            digest: Box::default(),
            under_way: JoinSet::new(),
            under_way_bytes: 0,
        }
    }

    /// Only the last call may bring less than whole pieces. `reservation` is kept until they are stored.
    async fn push(&mut self, mut bytes: Bytes, reservation: impl Send + Sync + 'static) -> Result<(), Error> {
        let reservation = Arc::new(reservation);
        while !bytes.is_empty() {
            let piece = Value::new(bytes.split_to(bytes.len().min(PIECE_BYTES)));
            let number = self.size_bytes / PIECE_BYTES as u64;
            self.checksum.update(piece.bytes());
            self.digest.update(piece.bytes());
            self.size_bytes += piece.size_bytes();
            if let Some(bundle) = self.bundle.filter(|_| self.large.decided().is_none()) {
                let key = bundle.piece(self.id, number);
                let (store, reservation) = (self.large.store.clone(), reservation.clone());
                let weight_bytes = piece.bytes().len().max(LEAST_PIECE_BYTES);
                self.under_way_bytes += weight_bytes;
                let attributes = self.attributes.clone();
                let put = Change::Put { value: piece, attributes, modified_unix_ms: None, guard: None };
                self.under_way.spawn(with_urgency(Urgency::current().unwrap_or_default(), async move {
                    let _reservation = reservation;
                    patiently(PATIENCE, || store.write(&key, put.clone(), Condition::default()))
                        .await
                        .map(|_| weight_bytes)
                }));
            }
            self.wait_for_all_but(BYTES_AT_ONCE - PIECE_BYTES).await?;
            self.large.caller.renew_time();
        }
        Ok(())
    }

    async fn push_rest<E, S, D>(&mut self, body: &mut Body<S>, mut digest: D) -> Result<D, ReceiveError<E>>
    where
        S: Stream<Item = Result<Bytes, E>> + Unpin,
        D: Digest,
    {
        while body.has_more().await? {
            let (bytes, reservation) = body.take(self.large, PIECE_BYTES).await?;
            self.push(bytes.clone(), reservation).await?;
            digest = digest.fed(bytes).await;
        }
        Ok(digest)
    }

    /// Takes just that many bytes of the body.
    async fn push_next<E, S, D>(
        &mut self,
        body: &mut Body<S>,
        size_bytes: u64,
        mut digest: D,
    ) -> Result<D, ReceiveError<E>>
    where
        S: Stream<Item = Result<Bytes, E>> + Unpin,
        D: Digest,
    {
        while self.size_bytes < size_bytes {
            let piece_bytes = (size_bytes - self.size_bytes).min(PIECE_BYTES as u64) as usize;
            let (bytes, reservation) = body.take_exactly(self.large, piece_bytes).await?;
            self.push(bytes.clone(), reservation).await?;
            digest = digest.fed(bytes).await;
        }
        Ok(digest)
    }

    async fn wait_for_all_but(&mut self, bytes: usize) -> Result<(), Error> {
        while self.under_way_bytes > bytes {
            let stored = self.under_way.join_next().await.expect("some are under way");
            self.under_way_bytes -= stored.expect("a put does not panic")?;
        }
        Ok(())
    }

    /// Goes on with the next id, while this run's last pieces may still be under way.
    fn end_run(&mut self) -> Run {
        let run = Run { id: self.id, size_bytes: self.size_bytes, checksum: self.checksum.finalize_reset() };
        self.large.gate.note_pieces(&self.object, run.size_bytes);
        (self.id, self.size_bytes) = (self.id.wrapping_add(1), 0);
        run
    }

    async fn finish(mut self) -> Result<Run, Error> {
        self.wait_for_all_but(0).await?;
        Ok(self.end_run())
    }
}

/// A run that is deleted again unless it is kept.
pub struct WrittenRun {
    store: Store,
    bundle: BundleId,
    run: Run,
    is_kept: bool,
}

impl WrittenRun {
    pub fn keep(mut self) -> Run {
        self.is_kept = true;
        self.run
    }
}

impl Drop for WrittenRun {
    fn drop(&mut self) {
        if !self.is_kept {
            let (store, pieces) = (self.store.clone(), self.bundle.pieces_of(self.run.id));
            // What this misses is collected once the bundle is settled or gone.
            tokio::spawn(async move { store.delete_span(&pieces).await });
        }
    }
}

impl Large {
    /// Takes in a body whole. Keep the reservation until the store has answered.
    pub async fn gather<E, S, D>(
        &self,
        limit_bytes: usize,
        mut body: Body<S>,
        digest: D,
    ) -> Result<(Bytes, Reservation, D), ReceiveError<E>>
    where
        S: Stream<Item = Result<Bytes, E>> + Unpin,
        D: Digest,
    {
        if body.declared_bytes().is_none_or(|bytes| bytes <= limit_bytes as u64) {
            let (bytes, reservation) = body.take(self, limit_bytes).await?;
            if !body.has_more().await? {
                return Ok((bytes.clone(), reservation, digest.fed(bytes).await));
            }
        }
        Err(ReceiveError::TooLarge(limit_bytes as u64))
    }

    /// Takes in the value for `object`: into memory if one write can hold it, and else into pieces.
    pub async fn receive<E, S, D>(
        &self,
        object: &Key,
        mut body: Body<S>,
        digest: D,
    ) -> Result<(Staged, D), ReceiveError<E>>
    where
        S: Stream<Item = Result<Bytes, E>> + Unpin,
        D: Digest,
    {
        if body.declared_bytes().is_some_and(|bytes| bytes > MAX_VALUE_BYTES as u64) {
            return Box::pin(self.receive_pieces(object, Bytes::new(), (), body, digest)).await;
        }
        let (bytes, reservation) = body.take(self, MAX_VALUE_BYTES).await?;
        let has_more = body.has_more().await?;
        let digest = digest.fed(bytes.clone()).await;
        match has_more {
            false => Ok((Staged::reserved(bytes, reservation), digest)),
            true => Box::pin(self.receive_pieces(object, bytes, reservation, body, digest)).await,
        }
    }

    async fn receive_pieces<E, S, D>(
        &self,
        object: &Key,
        first: Bytes,
        reservation: impl Send + Sync + 'static,
        mut body: Body<S>,
        digest: D,
    ) -> Result<(Staged, D), ReceiveError<E>>
    where
        S: Stream<Item = Result<Bytes, E>> + Unpin,
        D: Digest,
    {
        let draft = self.draft_unless_repeat(object).await?;
        let mut writer = RunWriter::new(self, object, draft.as_ref().map(Draft::bundle), ONLY_RUN);
        writer.push(first, reservation).await?;
        let digest = writer.push_rest(&mut body, digest).await?;
        self.note_digest(writer.digest.digest());
        Ok((self.staged(draft, Manifest { runs: vec![writer.finish().await?] }), digest))
    }

    /// Takes in the value for `object` as `count` runs. The body begins with their sizes, in 8 big-endian bytes each.
    pub async fn receive_runs<E, S, D>(
        &self,
        object: &Key,
        count: usize,
        mut body: Body<S>,
        digest: D,
    ) -> Result<(Staged, D), ReceiveError<E>>
    where
        S: Stream<Item = Result<Bytes, E>> + Unpin,
        D: Digest,
    {
        let (list, reservation) = body.take_exactly(self, count * size_of::<u64>()).await?;
        let sizes: Vec<u64> = list.as_chunks().0.iter().copied().map(u64::from_be_bytes).collect();
        let mut digest = digest.fed(list).await;
        drop(reservation);
        let draft = self.draft_unless_repeat(object).await?;
        let (mut writer, mut runs) = (RunWriter::new(self, object, draft.as_ref().map(Draft::bundle), 0), Vec::new());
        for size_bytes in sizes {
            digest = writer.push_next(&mut body, size_bytes, digest).await?;
            runs.push(writer.end_run());
        }
        writer.wait_for_all_but(0).await?;
        if body.has_more().await? {
            return Err(UploadError::WrongLength.into());
        }
        self.note_digest(writer.digest.digest());
        Ok((self.staged(draft, Manifest { runs }), digest))
    }

    async fn is_repeat(&self) -> Result<bool, Error> {
        Ok(patiently(PATIENCE, || self.first_write()).await?.is_some())
    }

    async fn draft_unless_repeat(&self, object: &Key) -> Result<Option<Draft>, Error> {
        Ok(if self.is_repeat().await? { None } else { Some(self.draft(object).await?) })
    }

    /// A repeat's manifest is only compared with its receipt.
    fn staged(&self, draft: Option<Draft>, manifest: Manifest) -> Staged {
        match draft.filter(|_| self.decided().is_none()) {
            Some(draft) => draft.staged(manifest, self.caller.clone()),
            None => Staged::whole(Value::new(format::encode(&manifest))),
        }
    }

    /// Writes a body as a new run of a bundle that is open for `object`.
    pub async fn write_run<E, S, D>(
        &self,
        object: &Key,
        bundle: BundleId,
        mut body: Body<S>,
        digest: D,
    ) -> Result<(WrittenRun, D), ReceiveError<E>>
    where
        S: Stream<Item = Result<Bytes, E>> + Unpin,
        D: Digest,
    {
        let run = Run { id: oncekv_runtime::random(), size_bytes: 0, checksum: 0 };
        let mut written = WrittenRun { store: self.store.clone(), bundle, run, is_kept: false };
        let mut writer = RunWriter::new(self, object, (!self.is_repeat().await?).then_some(bundle), run.id);
        let digest = writer.push_rest(&mut body, digest).await?;
        written.run = writer.finish().await?;
        Ok((written, digest))
    }

    /// Writes bytes that are in memory as a run. The same `id` must always come with the same bytes.
    pub async fn write_bytes(&self, object: &Key, bundle: BundleId, id: u64, bytes: Bytes) -> Result<Run, Error> {
        let mut writer = RunWriter::new(self, object, Some(bundle), id);
        writer.push(bytes, ()).await?;
        writer.finish().await
    }
}
