//! What a copy asks of one site, about one prefix.

use crate::{Chunks, Error, Lost, Request, Result, Transport};
use bytes::{Bytes, BytesMut};
use futures_util::{
    StreamExt, TryStreamExt,
    future::{Either, select},
    stream,
};
use http::Method;
use minicbor::Decode;
use oncekv_api::{
    ErrorBody,
    copy::{
        Change, CopySettings, LargeValue, Lock, Note, Noted, Notes, Origin, Pieces, Plan, Progress, Read, Records,
        Recoveries, State, StoredNotes, record_bytes, take_record,
    },
    encode_pairs,
};
use oncekv_types::{Cursor, CutView, Key, Order, Point, SnapshotId, Space, Span, Version, format};
use std::{convert::Infallible, pin::pin};

/// Of a point in the plan. A larger one would have to give some ranges their neighbours' stamps.
const POINT_BYTES: usize = 128 << 10;
const SETTINGS: &str = "/v1/copy/settings";

#[derive(Clone)]
pub struct Site<T> {
    pub(crate) transport: T,
    pub(crate) prefix: String,
    pub(crate) name: &'static str,
    is_bulk: bool,
}

pub(crate) fn plan_point(cut: &CutView) -> Point {
    cut.point().fitted_to(POINT_BYTES)
}

impl<T: Transport> Site<T> {
    /// Errors have its `name`, such as "the target".
    pub fn new(transport: T, prefix: &str, name: &'static str) -> Self {
        Self { transport, prefix: prefix.into(), name, is_bulk: false }
    }

    /// The same, for work that should get only what clients leave.
    pub fn as_bulk(&self, is_bulk: bool) -> Self {
        Self { is_bulk, ..self.clone() }
    }

    pub fn prefix(&self) -> &str {
        &self.prefix
    }

    pub fn span(&self) -> Span {
        Span::prefix(Key::new(Space::User, &self.prefix))
    }

    /// `None` unless it has been a mirror's target.
    pub async fn progress(&self) -> Result<Option<Progress>> {
        let notes = self.notes().await?;
        match notes.plan() {
            Some(plan) if plan.state.has_ended() => Err(Error::Unfit("the target has taken over")),
            _ => Ok(notes.progress()),
        }
    }

    /// `None` while any copy that shares keys with the prefix installs rows. Otherwise it changes before one next does.
    /// It has a number for the cluster, and one for each such copy.
    pub async fn installed_seals(&self) -> Result<Option<Vec<u64>>> {
        self.take(&mut self.fetch(self.request(Method::GET, "/v1/copy/seals", &[], Bytes::new())).await?)
    }

    pub(crate) fn request(&self, method: Method, path: &str, query: &[(&str, &str)], body: Bytes) -> Request {
        let path = format!("{path}?{}", encode_pairs([("prefix", &*self.prefix)].iter().chain(query).copied()));
        Request { method, path, near: None, is_bulk: false, is_repeatable: true, body, rest: None }
    }

    /// One that names its own keys, of which this is the first.
    pub(crate) fn request_for_rows(&self, method: Method, path: &str, near: &Key, body: Records) -> Request {
        let near = Some(near.client_key().name().into_owned()).filter(|name| Key::user(name).is_ok());
        Request { path: path.into(), near, is_bulk: self.is_bulk, ..self.request(method, path, &[], body.into()) }
    }

    pub(crate) fn passing(&self, problem: impl std::fmt::Display) -> Error {
        Error::Passing(format!("{}: {problem}", self.name))
    }

    /// The body of a successful answer.
    async fn open(&self, request: Request) -> Result<Chunks> {
        let has_settings = request.path.starts_with(SETTINGS);
        let response = self.transport.send(request).await;
        let response = response.map_err(|(Lost::NotSent(why) | Lost::Unknown(why))| self.passing(why))?;
        if (200..300).contains(&response.status) {
            return Ok(response.body);
        }
        let unnamed = |_| ErrorBody { error: String::new(), message: format!("status {}", response.status), key: None };
        let ErrorBody { error: code, message, .. } =
            serde_json::from_slice(&self.gather(response.body).await?).unwrap_or_else(unnamed);
        let refused = |message| Error::Refused { site: self.name, code: code.clone(), message };
        Err(match response.status {
            412 => Error::Overtaken,
            507 => Error::Full,
            404 if code == "no_such_path" => refused("it needs release 0.7.0 or later".into()),
            // The source of a large value may have broken off. For settings, it means a limit.
            400 if code == "bad_body" && !has_settings => self.passing(message),
            400 | 401 | 403 | 409 | 413 if !code.is_empty() => refused(message),
            _ => self.passing(message),
        })
    }

    async fn gather(&self, body: Chunks) -> Result<Bytes> {
        let mut chunks: Vec<Bytes> = body.try_collect().await.map_err(|error| self.passing(error))?;
        Ok(if chunks.len() == 1 { chunks.remove(0) } else { chunks.concat().into() })
    }

    pub(crate) async fn fetch(&self, request: Request) -> Result<Bytes> {
        self.gather(self.open(request).await?).await
    }

    pub(crate) fn take<R: for<'a> Decode<'a, ()>>(&self, body: &mut Bytes) -> Result<R> {
        take_record(body, usize::MAX).ok_or_else(|| self.passing("its answer is damaged"))
    }

    pub(crate) async fn read(&self, near: &Key, read: &Read) -> Result<Bytes> {
        self.fetch(self.request_for_rows(Method::POST, "/v1/copy/read", near, Records::of(read))).await
    }

    /// For a change that does no harm if it applies twice, or late.
    pub(crate) async fn change<R: for<'a> Decode<'a, ()>>(&self, near: &Key, change: &Change) -> Result<R> {
        let request = self.request_for_rows(Method::POST, "/v1/copy/write", near, Records::of(change));
        self.take(&mut self.fetch(request).await?)
    }

    /// Afterwards no write of these keys applies whose ticket was taken before.
    pub(crate) async fn fence(&self, span: &Span) -> Result<()> {
        self.pass_ranges(span.clone(), Change::Fence).await
    }

    pub(crate) async fn pass_ranges(&self, mut rest: Span, change: impl Fn(Span) -> Change) -> Result<()> {
        while !rest.is_empty() {
            rest.start = self.change(&rest.start, &change(rest.clone())).await?;
        }
        Ok(())
    }

    /// A cut that can't be read.
    pub(crate) async fn stamps(&self, span: &Span) -> Result<CutView> {
        self.take(&mut self.read(&span.start, &Read::Cut { span: span.clone(), stays_open: false }).await?)
    }

    pub(crate) async fn open_cut(&self, span: &Span) -> Result<CutView> {
        self.take(&mut self.read(&span.start, &Read::Cut { span: span.clone(), stays_open: true }).await?)
    }

    /// Of the prefix. `None` if they have changed beside each attempt.
    pub(crate) async fn open_cut_with_settings(&self) -> Result<Option<(CutView, CopySettings)>> {
        let mut body = self.read(&self.span().start, &Read::CutWithSettings(self.prefix.clone())).await?;
        let Some(cut) = self.take(&mut body)? else { return Ok(None) };
        Ok(Some((cut, serde_json::from_slice(&body).map_err(|error| self.passing(error))?)))
    }

    pub(crate) async fn view_cut(&self, cursor: &Cursor, span: &Span) -> Result<CutView> {
        self.take(&mut self.read(&span.start, &Read::View(cursor.clone(), span.clone())).await?)
    }

    pub(crate) async fn close_cut(&self, cursor: &Cursor) {
        let _or_it_expires = self.read(&cursor.next, &Read::Close(cursor.clone())).await;
    }

    /// Its readers find out if this fails.
    pub(crate) async fn touch_cut(&self, cursor: &Cursor) {
        let _or_it_has_gone = self.as_bulk(false).view_cut(cursor, &Span::only(&cursor.next)).await;
    }

    pub(crate) async fn keep_cut(&self, cursor: &Cursor) -> Infallible {
        loop {
            self.transport.sleep(Cursor::TOUCH_EVERY).await;
            self.touch_cut(cursor).await;
        }
    }

    /// Just after a restart, a range may not know yet what it has had. A point that doesn't precede it then proves nothing.
    pub(crate) fn check_settled(&self, cut: &CutView) -> Result<()> {
        let is_settled = !cut.ranges.iter().any(oncekv_types::RangeStamps::is_unsettled);
        is_settled.then_some(()).ok_or_else(|| self.passing("it has just started"))
    }

    /// Keeps the cut open during the work, and closes it afterwards.
    pub(crate) async fn using_cut<R>(&self, cursor: &Cursor, work: impl Future<Output = R>) -> R {
        let result = beside(work, self.keep_cut(cursor)).await;
        self.close_cut(cursor).await;
        result
    }

    /// What precedes the large value at this position, and then its parts' sizes and its bytes.
    pub(crate) async fn read_large(&self, snapshot: SnapshotId, position: &Key) -> Result<(LargeValue, Chunks)> {
        let read = Records::of(&Read::Large(snapshot, position.clone()));
        let mut chunks = self.open(self.request_for_rows(Method::POST, "/v1/copy/read", position, read)).await?;
        let mut first = BytesMut::new();
        while first.len() < record_bytes(&first).unwrap_or(usize::MAX) {
            let chunk = chunks.try_next().await.map_err(|error| self.passing(error))?;
            first.extend_from_slice(&chunk.ok_or_else(|| self.passing("its answer is cut short"))?);
        }
        let mut first = first.freeze();
        Ok((self.take(&mut first)?, stream::iter([Ok(first)]).chain(chunks).boxed()))
    }

    /// For the large value that this place has once all that is staged has been installed.
    pub(crate) async fn has_pieces(&self, key: &Key, order: Option<Order>) -> Result<bool> {
        self.is_whole(key, |checked| Read::Pieces { key: key.clone(), order, checked }).await
    }

    /// The same, for a value of any size, whose bytes a node reads. It needs format 8.
    pub async fn can_read(&self, key: &Key, order: Option<Order>) -> Result<bool> {
        self.is_whole(key, |checked| Read::Readable { key: key.clone(), order, checked }).await
    }

    async fn is_whole(&self, key: &Key, step: impl Fn(Option<(Version, u64)>) -> Read) -> Result<bool> {
        let mut checked = None;
        loop {
            match self.take(&mut self.read(key, &step(checked)).await?)? {
                Pieces::WholeUpTo(version, offset) => checked = Some((version, offset)),
                found => return Ok(found == Pieces::Whole),
            }
        }
    }

    pub(crate) async fn recoveries_of_pieces(&self) -> Result<Recoveries> {
        self.take(&mut self.read(&self.span().start, &Read::Recoveries).await?)
    }

    /// By the site's clock, which its rules go by.
    pub async fn now_unix_ms(&self) -> Result<u64> {
        Ok(self.notes().await?.now_unix_ms)
    }

    pub(crate) async fn notes(&self) -> Result<Notes> {
        Notes::decode(self.stored_notes().await?).map_err(|error| self.passing(error))
    }

    pub(crate) async fn stored_notes(&self) -> Result<StoredNotes> {
        self.take(&mut self.fetch(self.request(Method::GET, "/v1/copy/notes", &[], Bytes::new())).await?)
    }

    /// It fails with [`Error::Overtaken`] unless the note has that version, or with `None`, is absent.
    pub(crate) async fn write_note(&self, note: &Note, replaces: Option<Version>) -> Result<Version> {
        self.put_note(note, replaces, format::encode(note)).await
    }

    pub(crate) async fn delete_note(&self, note: &Note, version: Version) -> Result<()> {
        self.put_note(note, Some(version), Bytes::new()).await.map(drop)
    }

    async fn put_note(&self, note: &Note, replaces: Option<Version>, body: Bytes) -> Result<Version> {
        let (name, replaces) = (note.name(), replaces.map(|version| version.to_string()));
        let query =
            Vec::from_iter([("name", &*name)].into_iter().chain(replaces.as_deref().map(|it| ("replaces", it))));
        self.take(&mut self.fetch(self.request(Method::PUT, "/v1/copy/notes", &query, body)).await?)
    }

    /// Changes the plan, on the condition that nobody else has.
    pub(crate) async fn revise(&self, plan: &mut Noted<Plan>, change: impl FnOnce(&mut Plan)) -> Result<()> {
        let mut note = plan.note.clone();
        change(&mut note);
        plan.version = self.write_note(&Note::Plan(note.clone().into()), Some(plan.version)).await?;
        plan.note = note;
        Ok(())
    }

    /// All ranges have installed this plan's seal. Whoever has gone on from that plan has seen to it too.
    pub(crate) async fn note_installed(&self, own: &Plan) -> Result<()> {
        let is_due = |Noted { note, .. }: &Noted<Plan>| {
            (note.source, note.generation, &note.seal) == (Origin::Backups, own.generation, &own.seal)
                && note.state == State::Following
                && note.installed < own.sealed()
        };
        while let Some(mut plan) = self.notes().await?.plan.filter(is_due) {
            match self.revise(&mut plan, |plan| plan.installed = own.sealed()).await {
                Err(Error::Overtaken) => {}
                result => return result,
            }
        }
        Ok(())
    }

    /// Whether some node of it can reach its peers.
    pub(crate) async fn check_ready(&self) -> Result<()> {
        self.fetch(Request { path: "/readyz".into(), ..self.request(Method::GET, "", &[], Bytes::new()) })
            .await
            .map(drop)
    }

    pub async fn settings(&self) -> Result<CopySettings> {
        let body = self.fetch(self.request(Method::GET, "/v1/copy", &[], Bytes::new())).await?;
        serde_json::from_slice(&body).map_err(|error| self.passing(error))
    }

    /// This and the next two take effect only while the plan has that version.
    pub(crate) async fn set_settings(&self, settings: &CopySettings, plan: Version) -> Result<()> {
        let body = json(&CopySettings { copy_of: None, switch_eras: None, ..settings.clone() });
        self.change_table(Method::PUT, SETTINGS, body, Some(plan)).await
    }

    /// Afterwards no client's write or expiry changes the prefix.
    pub(crate) async fn lock(&self, source: &str, plan: Option<Version>) -> Result<()> {
        self.change_table(Method::PUT, "/v1/copy", json(&Lock { source: source.into(), switch_eras: None }), plan).await
    }

    /// The same, for a source that has these notes, and keeps its own state until its plan makes it a copy.
    pub(crate) async fn lock_for_switch(&self, target: &str, notes: &Notes) -> Result<()> {
        let lock = Lock { source: target.into(), switch_eras: Some(notes.eras) };
        self.change_table(Method::PUT, "/v1/copy", json(&lock), notes.plan.as_ref().map(|plan| plan.version)).await
    }

    /// Says whether the site keeps more history than the source, for the sake of an admin's rule.
    pub(crate) async fn unlock(&self, plan: Option<Version>) -> Result<bool> {
        let keeps_more = self.settings().await?.weakened_prefix.is_some();
        self.change_table(Method::DELETE, "/v1/copy", Bytes::new(), plan).await.map(|()| keeps_more)
    }

    async fn change_table(&self, method: Method, path: &str, body: Bytes, plan: Option<Version>) -> Result<()> {
        let plan = plan.map(|version| version.to_string());
        let query = Vec::from_iter(plan.as_deref().map(|version| ("plan", version)));
        self.fetch(self.request(method, path, &query, body)).await.map(drop)
    }
}

pub(crate) fn json(value: &impl serde::Serialize) -> Bytes {
    serde_json::to_vec(value).expect("it has text keys").into()
}

/// Does the work, with something else beside it for as long as it takes.
pub(crate) async fn beside<R>(work: impl Future<Output = R>, other: impl Future<Output = Infallible>) -> R {
    let (Either::Left((result, _)) | Either::Right((result, _))) =
        select(pin!(work), pin!(async { match other.await {} })).await;
    result
}
