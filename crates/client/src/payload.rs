//! A request's body, which each attempt sends from its beginning.
//!
//! Invariant: a node gets the end of a body only once its source has ended well, at the stated size, and while its
//! attempt is still wanted. Without its end, a body can't take effect.

use bytes::Bytes;
use futures_util::{
    Stream, StreamExt,
    stream::{self, BoxStream},
};
use http_body_util::{Either, Full, StreamBody};
use hyper::body::Frame;
use std::{
    cmp::Ordering,
    io,
    sync::{Arc, Mutex, MutexGuard},
};

/// A longer body goes in slices, by which its progress shows.
const AT_ONCE_BYTES: usize = 1 << 20;
const SLICE_BYTES: usize = 256 << 10;

type Source = BoxStream<'static, io::Result<Bytes>>;
pub(crate) type Body = Either<Full<Bytes>, StreamBody<BoxStream<'static, io::Result<Frame<Bytes>>>>>;

pub(crate) enum Payload {
    Whole(Bytes),
    Streamed { size: Option<u64>, open: Box<dyn Fn() -> io::Result<Source> + Send + Sync> },
}

/// How far one attempt's body has got.
#[derive(Clone, Default)]
pub(crate) struct Progress(Arc<Mutex<Sent>>);

#[derive(Default)]
struct Sent {
    bytes: u64,
    stage: Stage,
}

#[derive(Clone, Default, PartialEq)]
pub(crate) enum Stage {
    #[default]
    Unfinished,
    /// The connection has taken all of it, so it may take effect.
    Finished,
    GivenUp,
    SourceFailed(String),
}

impl Progress {
    fn sent(&self) -> MutexGuard<'_, Sent> {
        self.0.lock().expect("nothing panics under this lock")
    }

    pub fn bytes(&self) -> u64 {
        self.sent().bytes
    }

    /// Says how far it got. It gets no further.
    pub fn give_up(&self) -> Stage {
        std::mem::replace(&mut self.sent().stage, Stage::GivenUp)
    }

    fn advance(&self, bytes: usize, stage: Stage) -> io::Result<()> {
        let mut sent = self.sent();
        if sent.stage == Stage::GivenUp {
            return Err(io::Error::other("the attempt was given up"));
        }
        *sent = Sent { bytes: sent.bytes + bytes as u64, stage };
        Ok(())
    }
}

impl Payload {
    pub fn streamed<S>(size: Option<u64>, open: impl Fn() -> io::Result<S> + Send + Sync + 'static) -> Self
    where
        S: Stream<Item = io::Result<Bytes>> + Send + 'static,
    {
        Self::Streamed { size, open: Box::new(move || Ok(open()?.boxed())) }
    }

    pub fn size(&self) -> Option<u64> {
        match self {
            Self::Whole(bytes) => Some(bytes.len() as u64),
            Self::Streamed { size, .. } => *size,
        }
    }

    /// What to send as `Content-Length`. With 0, nobody would ask a source how it ends.
    pub fn stated_size(&self) -> Option<u64> {
        self.size().filter(|&size| size > 0)
    }

    pub fn open(&self) -> io::Result<(Body, Progress)> {
        let progress = Progress::default();
        let source = match self {
            Self::Whole(bytes) if bytes.len() <= AT_ONCE_BYTES => {
                progress.advance(bytes.len(), Stage::Finished)?;
                return Ok((Either::Left(Full::new(bytes.clone())), progress));
            }
            Self::Whole(bytes) => stream::iter([Ok(bytes.clone())]).boxed(),
            Self::Streamed { open, .. } => open()?,
        };
        let slices =
            Slices { source: Some(source), chunk: Bytes::new(), unread: self.size(), progress: progress.clone() };
        Ok((Either::Right(StreamBody::new(stream::try_unfold(slices, Slices::next).boxed())), progress))
    }
}

struct Slices {
    /// `None` once it has ended well.
    source: Option<Source>,
    chunk: Bytes,
    /// How many more bytes the source must give, if that is known.
    unread: Option<u64>,
    progress: Progress,
}

impl Slices {
    async fn next(mut self) -> io::Result<Option<(Frame<Bytes>, Self)>> {
        if let Err(error) = self.fill().await {
            self.progress.advance(0, Stage::SourceFailed(error.to_string()))?;
            return Err(error);
        }
        let slice = self.chunk.split_to(SLICE_BYTES.min(self.chunk.len()));
        let is_last = self.source.is_none() && self.chunk.is_empty();
        self.progress.advance(slice.len(), if is_last { Stage::Finished } else { Stage::Unfinished })?;
        Ok((!slice.is_empty()).then(|| (Frame::data(slice), self)))
    }

    /// With the last stated byte at hand, it reads on to the source's end.
    async fn fill(&mut self) -> io::Result<()> {
        while let Some(source) = &mut self.source
            && (self.chunk.is_empty() || self.unread == Some(0))
        {
            let more = source.next().await.transpose()?;
            let more_bytes = more.as_ref().map_or(0, |more| more.len() as u64);
            match (more, self.unread.map(|unread| more_bytes.cmp(&unread))) {
                (None, Some(Ordering::Less)) => return Err(io::Error::other("it is shorter than its stated size")),
                (None, _) => self.source = None,
                (_, Some(Ordering::Greater)) => return Err(io::Error::other("it is longer than its stated size")),
                (Some(more), _) if more.is_empty() => {}
                (Some(more), _) => (self.chunk, self.unread) = (more, self.unread.map(|unread| unread - more_bytes)),
            }
        }
        Ok(())
    }
}
