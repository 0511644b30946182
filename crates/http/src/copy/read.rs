//! `/v1/copy/read`: cuts of a prefix, their rows, and their values as they are stored.

use super::{RECORDS, bad_body, records, take};
use crate::{
    Api, Call,
    body::{self, Reply},
    failure::Failure,
};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use hyper::body::Frame;
use oncekv_access::Role;
use oncekv_api::copy::{Entry, LargeValue, Pieces, Read, Records, Recoveries, RowPage};
use oncekv_gate::{Download, Upload, WRITE_BYTES};
use oncekv_large::{Finding, Manifest, is_large, size_bytes};
use oncekv_service::{Request, Response};
use oncekv_types::{
    BUNDLES, Content, CutRequest, CutView, Error, Key, Page, ScanEntry, Selection, SnapshotId, Space, Span, WantedValue,
};

/// What a node puts into one page of rows.
const PAGE_BYTES: usize = 1 << 20;
/// Far more than that of the most parts.
const MAX_MANIFEST_BYTES: u32 = 1 << 20;
/// Each holds the prefix's commits for a moment.
const CUTS_FOR_SETTINGS: usize = 4;

async fn cut(call: &Call, request: CutRequest) -> Result<Box<CutView>, Error> {
    match call.service.call(Request::Cut(request)).await? {
        Response::Cut(view) => Ok(view),
        other => panic!("a request for a cut was answered with {other:?}"),
    }
}

async fn page(call: &Call, request: CutRequest) -> Result<Page, Error> {
    match call.service.call(Request::Cut(request)).await? {
        Response::Page(page) => Ok(page),
        other => panic!("a request for rows was answered with {other:?}"),
    }
}

fn check_span(call: &Call, span: &Span) -> Result<(), Failure> {
    call.grant.require_span(Role::ReadOnly, span)?;
    if span.is_empty() { Err(bad_body("no key can be within these bounds")) } else { Ok(()) }
}

impl Api {
    pub(crate) async fn read_for_copy(&self, call: &Call, upload: Upload) -> Result<Reply, Failure> {
        let read = take(&mut self.receive(call, upload).await?.0)?;
        let reads_bytes = matches!(read, Read::Readable { .. });
        match read {
            Read::Cut { span, stays_open } => {
                check_span(call, &span)?;
                let view = cut(call, CutRequest::Open(span)).await?;
                if !stays_open {
                    let _or_it_expires = call.service.call(Request::CloseScan(view.cursor.clone())).await;
                }
                Ok(records(Records::of(&view)))
            }
            Read::CutWithSettings(prefix) => {
                let make = async || self.cut_with_settings(call, &prefix).await;
                let (bytes, share) = self.gate.counted(call.caller(), make, Bytes::len).await?;
                Ok(body::text(RECORDS, share.into_iter().fold(bytes, |bytes, share| share.hold(bytes))))
            }
            Read::View(cursor, span) => {
                check_span(call, &span)?;
                Ok(records(Records::of(&cut(call, CutRequest::View { cursor, span }).await?)))
            }
            Read::Close(cursor) => {
                // It may name someone else's scan.
                let span = Span::only(&cursor.next);
                check_span(call, &span)?;
                cut(call, CutRequest::View { cursor: cursor.clone(), span }).await?;
                call.service.call(Request::CloseScan(cursor)).await?;
                Ok(records(Records::default()))
            }
            Read::List(snapshot, selections) => self.list_rows(call, snapshot, selections).await,
            Read::Values { snapshot, values, room_bytes } => self.read_values(call, snapshot, values, room_bytes).await,
            Read::Large(snapshot, position) => self.read_large(call, snapshot, position).await,
            Read::Pieces { key, order, checked } | Read::Readable { key, order, checked } => {
                call.grant.require_key(Role::ReadOnly, &key)?;
                if !key.could_be_stored() {
                    return Err(bad_body("no row has this key"));
                }
                let finding = match reads_bytes {
                    true => self.large(call).try_row(&key, order, checked).await?,
                    false => self.large(call).audit_row(&key, order, checked).await?,
                };
                Ok(records(Records::of(&match finding {
                    Finding::Whole => Pieces::Whole,
                    Finding::Broken => Pieces::Broken,
                    Finding::WholeUpTo(version, offset) => Pieces::WholeUpTo(version, offset),
                })))
            }
            Read::Recoveries => {
                let view = cut(call, CutRequest::Open(Span::prefix(Key::new(Space::Internal, BUNDLES)))).await?;
                let _or_it_expires = call.service.call(Request::CloseScan(view.cursor)).await;
                Ok(records(Records::of(&Recoveries::of(&view.ranges))))
            }
        }
    }

    async fn cut_with_settings(&self, call: &Call, prefix: &str) -> Result<Bytes, Failure> {
        let span = Span::prefix(Key::new(Space::User, prefix));
        check_span(call, &span)?;
        let read = async || {
            Ok::<_, Failure>(serde_json::to_vec(&self.read_settings(call, prefix).await?).expect("it has text keys"))
        };
        let mut before = read().await?;
        for _ in 0..CUTS_FOR_SETTINGS {
            let (view, after) = (cut(call, CutRequest::Open(span.clone())).await?, read().await?);
            if after == before {
                return Ok([&*Bytes::from(Records::of(&Some(view))), &after].concat().into());
            }
            let _or_it_expires = call.service.call(Request::CloseScan(view.cursor)).await;
            before = after;
        }
        Ok(Records::of(&None::<CutView>).into())
    }

    async fn list_rows(&self, call: &Call, snapshot: SnapshotId, selections: Vec<Selection>) -> Result<Reply, Failure> {
        selections.iter().try_for_each(|selection| check_span(call, &selection.span))?;
        if !selections.is_sorted_by(|one, next| one.span.end <= next.span.start) {
            return Err(bad_body("the spans are not in order"));
        }
        let reservation = self.gate.reserve(PAGE_BYTES).await?;
        let Page { entries, cursor, .. } = page(call, CutRequest::List { snapshot, selections }).await?;
        let entry = |entry| match entry {
            ScanEntry::Item { key, item, .. } => Entry {
                position: key,
                row: item.row(),
                is_large: is_large(&item),
                is_mirrored: item.mirrored().is_some(),
                stamps: (item.stamp(), item.first_stamp()),
            },
            ScanEntry::Deleted(key) | ScanEntry::Folder(key) => {
                Entry { position: key, row: None, is_large: false, is_mirrored: false, stamps: Default::default() }
            }
        };
        // A prefix that ends with a zero byte spans the history of a key that doesn't have it.
        let is_allowed = |entry: &Entry| call.grant.require_key(Role::ReadOnly, &entry.position.client_key()).is_ok();
        let entries = entries.into_iter().map(entry).filter(is_allowed).collect();
        let bytes = Bytes::from(Records::of(&RowPage { entries, next: cursor.map(|cursor| cursor.next) }));
        Ok(body::text(RECORDS, reservation.hold(bytes, call.caller())))
    }

    async fn read_values(
        &self,
        call: &Call,
        snapshot: SnapshotId,
        values: Vec<WantedValue>,
        room_bytes: u32,
    ) -> Result<Reply, Failure> {
        super::check_size(values.len(), room_bytes as usize)?;
        values.iter().try_for_each(|it| call.grant.require_key(Role::ReadOnly, &it.position.client_key()))?;
        let reservation = self.gate.reserve(room_bytes as usize + values.len() * WRITE_BYTES).await?;
        let mut contents = Records::default();
        for entry in page(call, CutRequest::Read { snapshot, values, room_bytes }).await?.entries {
            let ScanEntry::Item { item, value: Some(blob), .. } = entry else { panic!("{entry:?} has no value") };
            if is_large(&item) {
                return Err(bad_body("a large value is read by itself"));
            }
            let content = Content::stored(&item, blob);
            let content = if item.blob().version == CutRequest::UNNAMED { content.unnamed() } else { content };
            contents.push(&content, Some(&content));
        }
        let bytes = Bytes::from(contents);
        Ok(body::text(RECORDS, reservation.hold(bytes, call.caller())))
    }

    async fn read_large(&self, call: &Call, snapshot: SnapshotId, position: Key) -> Result<Reply, Failure> {
        let (key, large) = (position.client_key(), self.large(call));
        call.grant.require_key(Role::ReadOnly, &key)?;
        let (values, room_bytes) = (vec![WantedValue { position, has_base: false }], MAX_MANIFEST_BYTES);
        let _reservation = self.gate.reserve(room_bytes as usize).await?;
        let item_and_blob = match page(call, CutRequest::Read { snapshot, values, room_bytes }).await?.entries.pop() {
            Some(ScanEntry::Item { item, value: Some(blob), .. }) if is_large(&item) => Some((item, blob)),
            _ => None,
        };
        let (item, manifest) = item_and_blob.ok_or_else(|| bad_body("this row has no large value"))?;
        let entry = ScanEntry::Item { key: key.clone(), item: item.clone(), value: Some(manifest.clone()) };
        let _until_its_reader_keeps_it = large.retain(&[entry]).await?;
        let mut sizes = Vec::from_iter(Manifest::decode(manifest.bytes())?.runs.iter().map(|run| run.size_bytes));
        sizes.truncate(if sizes.len() > 1 { sizes.len() } else { 0 });
        let head = LargeValue { parts: sizes.len() as u32, checksum: oncekv_large::checksum(&item) };
        let sizes = Bytes::from_iter(sizes.into_iter().flat_map(u64::to_be_bytes));
        let (all, found) = (0..size_bytes(&item), Download { item, bytes: manifest.bytes().clone(), start: 0 });
        let value = large.read(&key, found, all).await?.into_stream();
        let chunks = stream::iter([Records::of(&head).into(), sizes].map(Ok)).chain(value);
        Ok(body::stream(RECORDS, chunks.map_ok(Frame::data).boxed()))
    }
}
