//! Reads only the pieces that a range touches, a few ahead of the client.

use crate::{
    BundleId, KeepAlive, Large, Manifest, PIECE_BYTES, Run,
    calls::patiently,
    layout::{Slice, Summary, is_large},
};
use bytes::Bytes;
use futures_util::{
    StreamExt,
    stream::{self, BoxStream},
};
use oncekv_gate::Download;
use oncekv_types::{ByteRange, Error, Item, Key, Span};
use std::{collections::VecDeque, ops::Range, time::Duration};
use tokio_util::task::AbortOnDropHandle;

const PIECES_AHEAD: usize = 8;
/// Once an answer has begun, it can no longer ask its client to try again.
pub(crate) const PATIENCE: Duration = Duration::from_secs(20);

/// Some or all of one version's bytes.
pub enum Content {
    Whole(Bytes),
    /// It ends with an error if a piece can't be had.
    Pieces(BoxStream<'static, Result<Bytes, Error>>),
}

impl Content {
    pub fn into_stream(self) -> BoxStream<'static, Result<Bytes, Error>> {
        match self {
            Self::Whole(bytes) => stream::iter([Ok(bytes)]).boxed(),
            Self::Pieces(pieces) => pieces,
        }
    }
}

struct Reader<I> {
    large: Large,
    slices: I,
    coming: VecDeque<AbortOnDropHandle<Result<Bytes, Error>>>,
    _keep_alive: KeepAlive,
}

impl<I: Iterator<Item = Slice>> Reader<I> {
    async fn next(mut self) -> Result<Option<(Bytes, Self)>, Error> {
        let ahead = (self.large.gate.spare_bytes() / PIECE_BYTES / PIECES_AHEAD).clamp(1, PIECES_AHEAD);
        for slice in self.slices.by_ref().take(ahead.saturating_sub(self.coming.len())) {
            self.coming.push_back(AbortOnDropHandle::new(tokio::spawn(self.large.clone().read_slice(slice))));
        }
        let Some(first) = self.coming.pop_front() else { return Ok(None) };
        Ok(Some((first.await.expect("a read does not panic")?, self)))
    }
}

impl Large {
    /// What [`Large::read`] needs in order to give this range of the key's value; or, for an item to which the range
    /// doesn't apply, any of it.
    pub async fn find(
        &self,
        key: &Key,
        range: Option<ByteRange>,
        applies: impl FnOnce(&Item) -> bool,
    ) -> Result<Option<Download>, Error> {
        let get = |range| self.gate.get_range(self.store.service(), key, range, None, &self.caller);
        let Some(found) = get(range).await? else { return Ok(None) };
        if found.is_whole() || (!is_large(&found.item) && applies(&found.item)) {
            return Ok(Some(found));
        }
        drop(found);
        get(None).await
    }

    /// The `wanted` bytes of what was just found at `key`. The first have been read, so that most failures come now.
    pub async fn read(&self, key: &Key, found: Download, wanted: Range<u64>) -> Result<Content, Error> {
        let Some(Summary { bundle, .. }) = Summary::of(&found.item) else {
            return Ok(Content::Whole(found.slice(wanted)));
        };
        let slices = Manifest::decode(&found.bytes)?.slices(bundle, wanted);
        drop(found);
        let keep_alive = self.keep_alive(Span::only(&key.client_key()));
        let reader = Reader { large: self.clone(), slices, coming: VecDeque::new(), _keep_alive: keep_alive };
        let Some((first, reader)) = reader.next().await? else { return Ok(Content::Whole(Bytes::new())) };
        Ok(Content::Pieces(stream::iter([Ok(first)]).chain(stream::try_unfold(reader, Reader::next)).boxed()))
    }

    /// The bytes of a run that no value names yet, a piece at a time.
    pub fn read_run(&self, bundle: BundleId, run: Run) -> BoxStream<'static, Result<Bytes, Error>> {
        let (large, all) = (self.clone(), 0..run.size_bytes);
        let slices = Manifest { runs: vec![run] }.slices(bundle, all);
        stream::iter(slices).then(move |slice| large.clone().read_slice(slice)).boxed()
    }

    async fn read_slice(self, Slice { piece, piece_bytes, wanted }: Slice) -> Result<Bytes, Error> {
        let range = Some(ByteRange { start: Some(wanted.start as u64), len_bytes: wanted.len() as u64 });
        let get = || self.gate.get_range(self.store.service(), &piece, range, Some(piece_bytes), &self.caller);
        let found = patiently(PATIENCE, get).await.inspect_err(|error| tracing::warn!(?piece, %error, "a read failed"));
        match found? {
            Some(found) if found.item.size_bytes() == piece_bytes as u64 => {
                Ok(found.slice(wanted.start as u64..wanted.end as u64))
            }
            _ => {
                tracing::warn!(?piece, "a piece is gone: its value was replaced during a read, or its range was lost");
                Err(Error::Unreadable)
            }
        }
    }
}
