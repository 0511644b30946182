//! Stages the rows that one key lacks, and reads them back once they are installed.

use super::{
    LeftOut, Options, Report,
    download::{Download, is_described_by},
    listing::{self, Listed},
    persist,
    plan::{Step, plan},
    source::{self, Refusal, Source},
};
use crate::{restore::check_staged, site::Http};
use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use indicatif::ProgressBar;
use oncekv_api::copy::MAX_ROWS;
use oncekv_client::{Client, MAX_OBJECT_BYTES};
use oncekv_command::output::{counted, warn};
use oncekv_copy::{Feed, ListedRow, Site, StagedRow};
use oncekv_types::{
    Content, FirstWritten, GivenDate, Key, MAX_VALUE_BYTES, Order, PART_SIZES, Row, Rules, S3_ETAG, Value, Version,
    checksum_after, format,
};
use std::sync::Arc;

/// A request ends with the value that reaches this.
const REQUEST_BYTES: u64 = 4 << 20;

/// An object of the source, and what the bucket has of it.
pub struct Object {
    pub name: String,
    pub key: Key,
    pub theirs: Vec<Listed>,
    pub own: Vec<ListedRow>,
}

/// A value that has been staged.
pub struct Copied {
    key: Key,
    version: Version,
    checksum: u64,
}

#[derive(Default)]
pub struct Done {
    pub report: Report,
    pub copied: Vec<Copied>,
    /// The sum of the [`digest`]s of the rows that the key is to have.
    pub digest: u64,
    pub has_staged: bool,
}

pub fn digest(order: Option<Order>, row: &Row) -> u64 {
    let Row { version, first_version, size_bytes, modified_unix_ms, attributes, .. } = row;
    xxhash_rust::xxh3::xxh3_64(&format::encode(&(
        order,
        version,
        first_version,
        size_bytes,
        modified_unix_ms,
        attributes,
    )))
}

pub struct Transfer<'a> {
    pub options: &'a Options,
    pub source: Arc<Source>,
    pub has_versions: bool,
    pub client: &'a Client,
    /// Set if a node has to read each value that is here already. A row outlives the bytes that a dead drive has taken.
    pub reader: Option<&'a Site<Http>>,
    /// Those that will hold for the bucket.
    pub rules: Rules,
    pub bar: ProgressBar,
}

/// On another thread, since MD5 is slow. It ends early if `each` says no.
async fn read_all<F: Future<Output = bool> + Send>(
    mut download: Download,
    bar: ProgressBar,
    mut each: impl FnMut(Bytes) -> F + Send + 'static,
) -> Result<u64> {
    let read = async move {
        while let Some(chunk) = download.next().await? {
            bar.inc(chunk.len() as u64);
            if !each(chunk).await {
                break;
            }
        }
        Ok(download.checksum)
    };
    tokio::spawn(read).await?
}

impl Transfer<'_> {
    /// If it fails, some of the key's rows may have been staged, and `done` says so.
    pub async fn stage(&self, feed: &Feed<Http>, object: Object, done: &mut Done) -> Result<()> {
        let Object { name, key, theirs, own } = object;
        let plan = plan(&name, listing::in_order(&self.source, &name, theirs).await?, own);
        let why = if plan.steps.is_empty() { "the source no longer has it, and " } else { "" };
        let lost =
            || format!("{why}it would lose {} that an earlier import gave it", counted(plan.lost as u64, "version"));
        ensure!(plan.lost == 0 || self.options.overwrite, LeftOut(lost() + "; see --overwrite"));
        done.report.removed += plan.lost as u64;
        let removal = |order| StagedRow { key: key.clone(), order, row: None, content: None };
        let mut pending = Vec::from_iter(plan.removals.into_iter().map(removal));
        for Step { listed, order, row, own } in plan.steps {
            let mut staged = StagedRow { key: key.clone(), order, row: Some(row.clone()), content: None };
            let is_sound = async |own| persist(|| self.is_sound(feed, &name, &listed, own)).await;
            let is_in_place = match &own {
                Some(own) if is_sound(own).await? => {
                    staged.row = Some(Row { replaced_unix_ms: row.replaced_unix_ms, ..own.row.clone() });
                    done.report.present += 1;
                    own.order == order
                }
                _ if listed.is_marker => {
                    done.report.markers += 1;
                    false
                }
                _ => {
                    let is_large = listed.size_bytes > MAX_VALUE_BYTES as u64;
                    done.has_staged |= is_large;
                    let copy = || self.copy(feed, &name, &listed, staged.clone());
                    let (copied, checksum, is_checked) = persist(copy).await?;
                    staged = copied;
                    done.copied.push(Copied { key: key.clone(), version: row.version, checksum });
                    let has_etag = staged.row.iter().any(|row| row.attributes.contains_key(S3_ETAG));
                    let (bytes, without_md5, new_etags) =
                        (listed.size_bytes, u64::from(!is_checked), u64::from(!has_etag));
                    done.report.add(Report { versions: 1, bytes, without_md5, new_etags, ..Report::default() });
                    is_large
                }
            };
            done.digest = done.digest.wrapping_add(digest(order, staged.row.as_ref().expect("it is no removal")));
            pending.extend((!is_in_place).then_some(staged));
            let contents = pending.iter().flat_map(|it| &it.content);
            if pending.len() >= MAX_ROWS || contents.map(|it| it.blob.size_bytes()).sum::<u64>() >= REQUEST_BYTES {
                flush(feed, &mut pending, done).await?;
            }
        }
        flush(feed, &mut pending, done).await
    }

    async fn download(&self, name: &str, listed: &Listed) -> Result<Download> {
        ensure!(listed.size_bytes <= MAX_OBJECT_BYTES, LeftOut::new("it is over 1 TiB"));
        Download::begin(&self.source, name, listed.clone(), !self.options.no_md5).await
    }

    /// Whether the row may stay as it is.
    async fn is_sound(&self, feed: &Feed<Http>, name: &str, listed: &Listed, own: &ListedRow) -> Result<bool> {
        let is_whole = match self.reader.filter(|_| !listed.is_marker) {
            Some(site) => site.can_read(&own.key, own.order).await?,
            None => feed.is_whole(own).await?,
        };
        // The run that unlocks the bucket is the last that can bring a change.
        if !is_whole || (self.options.standby && !self.options.verify) || listed.is_marker {
            return Ok(is_whole);
        }
        let has_attributes = is_described_by(&self.source, name, listed, &own.row.attributes).await?;
        let mut is_same = has_attributes;
        if is_same && self.options.verify {
            let checksum = read_all(self.download(name, listed).await?, self.bar.clone(), |_| async { true }).await?;
            is_same = self.checksum(&own.key, own.row.version).await? == Some(checksum);
        }
        let what = if has_attributes { "bytes" } else { "tags or headers" };
        ensure!(is_same || self.options.overwrite, LeftOut(format!("its {what} differ here; see --overwrite")));
        Ok(is_same)
    }

    /// Completes the row, and stages it if it is large. Also gives its checksum, and whether it has matched an MD5.
    async fn copy(
        &self,
        feed: &Feed<Http>,
        name: &str,
        listed: &Listed,
        mut staged: StagedRow,
    ) -> Result<(StagedRow, u64, bool)> {
        let (download, row) = (self.download(name, listed).await?, staged.row.as_mut().expect("it is no removal"));
        if let Some(header) = download.lacks {
            self.bar.suspend(|| warn(format_args!("{name:?} comes without what its {header} stands for")));
        }
        (row.attributes, row.shares_date) = (download.attributes.clone(), row.shares_date || download.shares_date);
        row.rules =
            self.rules.serial_for(&staged.key, FirstWritten::of(&row.attributes, GivenDate::new(listed.unix_ms)));
        let sizes = if row.attributes.contains_key(PART_SIZES) { Vec::new() } else { download.part_sizes.clone() };
        let ((sender, mut receiver), is_checked) = (tokio::sync::mpsc::channel(16), download.is_checked);
        let read = read_all(download, self.bar.clone(), move |chunk| {
            let sender = sender.clone();
            async move { sender.send(chunk).await.is_ok() }
        });
        let chunks = stream::poll_fn(move |context| receiver.poll_recv(context));
        if listed.size_bytes <= MAX_VALUE_BYTES as u64 {
            let (checksum, chunks) = tokio::join!(read, chunks.collect::<Vec<_>>());
            staged.content = Some(Content::whole(Value::new(chunks.concat().into())));
            return Ok((staged, checksum?, is_checked));
        }
        // A read that fails ends the chunks early, and the cluster stages no value that is short.
        let list = Bytes::from_iter(sizes.iter().flat_map(|size| size.to_be_bytes()));
        let chunks = stream::iter([list]).chain(chunks).map(Ok).boxed();
        let (checksum, outcome) = tokio::join!(read, feed.stage_large(&staged, sizes.len() as u32, chunks));
        let checksum = checksum?;
        check_staged(&staged, outcome?)?;
        Ok((staged, checksum, is_checked))
    }

    /// Of the bytes that the cluster gives for that version.
    async fn checksum(&self, key: &Key, version: Version) -> Result<Option<u64>> {
        let found = self.client.read(&key.name(), Some(&version.to_string())).download().await?;
        let (Some(mut found), mut checksum) = (found, 0) else { return Ok(None) };
        while let Some(bytes) = found.next_bytes().await? {
            checksum = checksum_after(checksum, &bytes);
        }
        Ok(Some(checksum))
    }

    pub async fn read_back(&self, Copied { key, version, checksum }: Copied) -> Result<()> {
        let found = persist(|| self.checksum(&key, version)).await;
        ensure!(
            found.with_context(|| format!("can't read {:?} back", key.name()))? == Some(checksum),
            "{:?} has not come back as it was sent; run this again with --verify --overwrite",
            key.name()
        );
        Ok(())
    }

    /// Why the others go on without an object whose work has failed so, unless none can.
    ///
    /// The source may refuse one object, as for an archived one. It may also fail at it every time, while it answers otherwise.
    pub async fn blame(&self, key: &Key, error: anyhow::Error) -> Result<LeftOut> {
        let is_its_own = error.is::<LeftOut>()
            || Refusal::status_of(&error).is_some()
            || (source::may_pass(&error) && listing::versioning(&self.source).await.is_ok());
        if is_its_own {
            Ok(LeftOut(error.to_string()))
        } else {
            Err(error.context(format!("can't import {:?}", key.name())))
        }
    }
}

async fn flush(feed: &Feed<Http>, pending: &mut Vec<StagedRow>, done: &mut Done) -> Result<()> {
    for rows in std::mem::take(pending).chunks(MAX_ROWS) {
        done.has_staged = true;
        let outcomes = persist(async || Ok(feed.stage(rows).await?)).await?;
        rows.iter().zip(outcomes).try_for_each(|(row, outcome)| check_staged(row, outcome))?;
    }
    Ok(())
}
