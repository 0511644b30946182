//! Takes a form apart as it arrives: first its fields, and then its file as a stream.
//!
//! `multer` buffers all that its input has ready. So it is fed only when it can't go on, and only so much outside the file.

use crate::{error, screen};
use bytes::Bytes;
use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use http::{HeaderMap, HeaderValue, header::CONTENT_DISPOSITION};
use http_body_util::StreamBody;
use hyper::body::Frame;
use multer::{Field, Multipart};
use oncekv_gate::UploadError;
use oncekv_large::ReceiveError;
use s3s::{Body, S3Error, S3Result, s3_error};
use std::{
    collections::BTreeMap,
    convert::Infallible,
    ops::RangeInclusive,
    pin::pin,
    sync::{Arc, Mutex},
    task::Poll,
};

/// Of all that comes before the file, as on Amazon, and likewise of all after it.
const MAX_FIELD_BYTES: usize = 20 << 10;

/// By their names in lower case.
pub type Fields = BTreeMap<String, String>;

/// Passes a value from one end of a stream to the other.
pub struct Slot<T>(Arc<Mutex<Option<T>>>);

impl<T> Slot<T> {
    fn pair() -> (Self, Self) {
        let shared = Arc::new(Mutex::new(None));
        (Self(shared.clone()), Self(shared))
    }

    fn fill(&self, value: T) {
        *self.0.lock().expect("no holder panics") = Some(value);
    }

    pub fn take(&self) -> Option<T> {
        self.0.lock().expect("no holder panics").take()
    }
}

/// The parser's input.
struct Feed {
    body: Body,
    unfed: Bytes,
    /// `None` ends the input.
    next: Slot<Option<Bytes>>,
    allowed_bytes: usize,
}

fn malformed(problem: impl std::fmt::Display) -> S3Error {
    s3_error!(MalformedPOSTRequest, "the form is malformed: {problem}")
}

impl Feed {
    async fn drive<T>(&mut self, step: impl Future<Output = multer::Result<T>>) -> S3Result<T> {
        let (mut step, mut has_ended) = (pin!(step), false);
        loop {
            match step.as_mut().now_or_never() {
                Some(done) => return done.map_err(malformed),
                None if has_ended => return Err(malformed("it ends too soon")),
                None if self.allowed_bytes == 0 => {
                    let message = format!("a form's fields may take {MAX_FIELD_BYTES} bytes");
                    return Err(s3_error!(MaxPostPreDataLengthExceededError, "{message}"));
                }
                None => {}
            }
            if self.unfed.is_empty() {
                let chunk = self.body.next().await.transpose();
                let chunk = chunk.map_err(|cause| error::bad_upload(ReceiveError::Body(UploadError::Broken(cause))))?;
                (has_ended, self.unfed) = (chunk.is_none(), chunk.unwrap_or_default());
            }
            let chunk = self.unfed.split_to(self.unfed.len().min(self.allowed_bytes));
            self.allowed_bytes -= chunk.len();
            self.next.fill((!has_ended).then_some(chunk));
        }
    }
}

/// A form that has been read up to its file's first byte.
pub struct Reader {
    feed: Feed,
    form: Multipart<'static>,
    file: Field<'static>,
}

fn name_of(field: &Field) -> String {
    field.name().unwrap_or_default().to_ascii_lowercase()
}

impl Reader {
    pub async fn begin(headers: &HeaderMap, body: Body) -> S3Result<(Fields, Self)> {
        let boundary = multer::parse_boundary(screen::text(headers, "content-type").unwrap_or_default());
        let (next, fed) = Slot::<Option<Bytes>>::pair();
        let input = stream::poll_fn(move |_| fed.take().map_or(Poll::Pending, Poll::Ready)).map(Ok::<_, Infallible>);
        let mut form = Multipart::new(input, boundary.map_err(malformed)?);
        let mut feed = Feed { body, unfed: Bytes::new(), next, allowed_bytes: MAX_FIELD_BYTES };
        let mut fields = Fields::new();
        while let Some(field) = feed.drive(form.next_field()).await? {
            let name = name_of(&field);
            if name == "file" {
                return Ok((fields, Self { feed, form, file: field }));
            }
            let text = String::from_utf8(feed.drive(field.bytes()).await?.into());
            let text = text.map_err(|_| s3_error!(InvalidArgument, "the field {name:?} is not UTF-8"))?;
            if fields.insert(name.clone(), text).is_some() {
                return Err(s3_error!(InvalidArgument, "the field {name:?} is given twice"));
            }
        }
        Err(not_one_file())
    }

    /// Without the folders that some browsers send. Empty if the file has none.
    pub fn name(&self) -> S3Result<&str> {
        // `multer` takes one that it can't read for none. Different files would then replace each other.
        let disposition = self.file.headers().get(CONTENT_DISPOSITION).map_or(&[][..], HeaderValue::as_bytes);
        match self.file.file_name() {
            None if String::from_utf8_lossy(disposition).to_ascii_lowercase().contains("filename") => {
                Err(s3_error!(InvalidArgument, "give the file's name as filename=\"...\", in UTF-8"))
            }
            path => Ok(path.and_then(|path| path.rsplit(['/', '\\']).next()).unwrap_or_default()),
        }
    }

    /// The body fails before its end unless the file has one of these sizes and the form is whole. The slot then has the reason.
    pub fn into_body(self, sizes: RangeInclusive<u64>) -> (Body, Slot<S3Error>) {
        let (refusal, found) = Slot::pair();
        let chunks = stream::try_unfold((self, 0), move |(reader, seen_bytes)| reader.step(seen_bytes, sizes.clone()));
        let frames = chunks.map_ok(Frame::data).map_err(move |error| {
            found.fill(error);
            "the form was refused"
        });
        (Body::http_body_unsync(StreamBody::new(frames)), refusal)
    }

    async fn step(mut self, seen_bytes: u64, sizes: RangeInclusive<u64>) -> S3Result<Option<(Bytes, (Self, u64))>> {
        self.feed.allowed_bytes = usize::MAX;
        if let Some(chunk) = self.feed.drive(self.file.chunk()).await? {
            let seen_bytes = seen_bytes + chunk.len() as u64;
            let fits = seen_bytes <= *sizes.end();
            return if fits { Ok(Some((chunk, (self, seen_bytes)))) } else { Err(error::too_large(*sizes.end())) };
        }
        if seen_bytes < *sizes.start() {
            return Err(s3_error!(EntityTooSmall, "the form's policy asks for at least {} bytes", sizes.start()));
        }
        let Self { mut feed, mut form, file } = self;
        drop(file);
        // As on Amazon, the fields after the file mean nothing. A submit button is one.
        feed.allowed_bytes = MAX_FIELD_BYTES;
        while let Some(field) = feed.drive(form.next_field()).await? {
            if name_of(&field) == "file" {
                return Err(not_one_file());
            }
        }
        Ok(None)
    }
}

fn not_one_file() -> S3Error {
    s3_error!(IncorrectNumberOfFilesInPostRequest, "a form needs one field named `file`, after the others")
}
