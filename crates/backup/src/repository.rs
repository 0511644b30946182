//! A folder, or a path in an S3 bucket, that holds a backup in parts. A file in it appears only whole and durable.

use crate::{
    bucket::{self, Store, bucket_and_path},
    manifest::PLAN,
    publish::publish_new,
    threads::wait,
};
use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures_util::TryStreamExt;
use object_store::{
    MultipartUpload, ObjectStore, ObjectStoreExt, PutMode, PutPayload, local::LocalFileSystem, path::Path as Name,
};
use serde::{Serialize, de::DeserializeOwned};
use std::{
    collections::BTreeMap,
    fs,
    io::{self, Read, Write},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::SystemTime,
};
use tokio::task::JoinSet;
use tokio_util::io::{StreamReader, SyncIoBridge};

const FIRST_PIECE_BYTES: usize = 8 << 20;
/// S3 takes 10,000 pieces a file, so their size doubles after each this many.
const PIECES_PER_SIZE: usize = 1000;
const PIECES_AT_ONCE: usize = 2;
/// Listings leave out names that end like this.
const UNFINISHED: &str = "#0";

#[derive(Clone)]
pub struct Repository {
    store: Store,
    /// The same, with patience for a slow upload.
    uploads: Store,
    /// `None` for a bucket.
    folder: Option<PathBuf>,
}

/// The library would need hard links for this.
fn create_file(path: &Path, bytes: &[u8]) -> io::Result<bool> {
    let folder = path.parent().expect("a file is in a folder");
    fs::create_dir_all(folder)?;
    // The permissions are those of the library's files.
    let mut file = tempfile::Builder::new()
        .prefix(path.file_name().expect("a file has a name"))
        .suffix(UNFINISHED)
        .permissions(fs::Permissions::from_mode(0o666))
        .tempfile_in(folder)?;
    file.write_all(bytes)?;
    publish_new(file, path)
}

impl Repository {
    /// Whether `location` names a repository, and not one archive.
    pub fn is_at(location: &Path) -> bool {
        bucket_and_path(location).is_some() || location.is_dir() || location.to_string_lossy().ends_with('/')
    }

    pub fn create(location: &Path, ca: Option<&Path>) -> Result<Self> {
        if bucket_and_path(location).is_none() && !location.is_dir() {
            // As a backup in one file is, it is for its owner alone.
            std::os::unix::fs::DirBuilderExt::mode(fs::DirBuilder::new().recursive(true), 0o700).create(location)?;
            fs::File::open(location.join(".."))?.sync_all()?;
        }
        Self::open(location, ca)
    }

    /// `ca` names a file with a further certificate authority to trust.
    pub fn open(location: &Path, ca: Option<&Path>) -> Result<Self> {
        let Some((bucket, path)) = bucket_and_path(location) else {
            let store = Arc::new(LocalFileSystem::new_with_prefix(fs::canonicalize(location)?)?.with_fsync(true));
            return Ok(Self { store: store.clone(), uploads: store, folder: Some(location.into()) });
        };
        let (store, uploads) = bucket::open(bucket::settings(ca)?, bucket, path)?;
        Ok(Self { store, uploads, folder: None })
    }

    /// The name of each file below `subfolder`, and when it was last written.
    pub fn list(&self, subfolder: &str) -> Result<BTreeMap<String, SystemTime>> {
        let files = self.store.list(Some(&subfolder.into()));
        Ok(wait(files.map_ok(|file| (file.location.into(), file.last_modified.into())).try_collect())?)
    }

    /// What is empty doesn't count: that is how a bucket marks a folder.
    pub fn holds_anything(&self) -> Result<bool> {
        let Some(folder) = &self.folder else {
            return Ok(wait(self.store.list(None).try_any(|file| std::future::ready(file.size > 0)))?);
        };
        // The library hides some names, and fails on a folder that it can't read.
        for entry in fs::read_dir(folder)? {
            let (name, path) = entry.map(|it| (it.file_name().to_string_lossy().into_owned(), it.path()))?;
            let is_empty = || match fs::read_dir(&path) {
                Ok(mut inside) => inside.next().is_none(),
                Err(_) => path.metadata().is_ok_and(|file| file.len() == 0),
            };
            let is_expected = name == "lost+found" || (name.starts_with(PLAN) && name.ends_with(UNFINISHED));
            if !is_expected && !is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub fn has(&self, name: &str) -> Result<bool> {
        match wait(self.store.head(&name.into())) {
            Err(object_store::Error::NotFound { .. }) => Ok(false),
            found => Ok(found.map(|_| true)?),
        }
    }

    pub fn read(&self, name: &str) -> Result<Box<dyn Read + Send>> {
        // The library would hand over each 8 KiB from another thread, which takes ten times as long.
        if let Some(folder) = &self.folder {
            return Ok(Box::new(fs::File::open(folder.join(name)).with_context(|| format!("can't open {name}"))?));
        }
        let pieces = wait(bucket::download(self.store.clone(), name.into()))?;
        Ok(Box::new(SyncIoBridge::new(StreamReader::new(pieces))))
    }

    pub fn read_json<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>> {
        let bytes = match wait(async { self.store.get(&name.into()).await?.bytes().await }) {
            Err(object_store::Error::NotFound { .. }) => return Ok(None),
            read => read?,
        };
        let damaged = || format!("{name} is damaged");
        let Checksummed { checksum, contents } = serde_json::from_slice(&bytes).with_context(damaged)?;
        ensure!(checksum == checksum_of(&contents), damaged());
        serde_json::from_str(contents.get()).with_context(damaged)
    }

    /// Of several machines that try this at once, one succeeds. The others get false.
    pub fn create_json(&self, name: &str, contents: &impl Serialize) -> Result<bool> {
        let contents = serde_json::value::to_raw_value(contents)?;
        let json = serde_json::to_vec(&Checksummed { checksum: checksum_of(&contents), contents })?;
        if let Some(folder) = &self.folder {
            return create_file(&folder.join(name), &json).with_context(|| format!("can't write {name}"));
        }
        match wait(self.store.put_opts(&name.into(), json.into(), PutMode::Create.into())) {
            Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
            put => Ok(put.map(|_| true)?),
        }
    }

    /// Makes the file empty, and its time later.
    pub fn touch(&self, name: &str) -> Result<()> {
        Ok(wait(self.store.put(&name.into(), PutPayload::new())).map(drop)?)
    }

    /// The file appears only if `fill` succeeds.
    pub fn write<T>(&self, name: &str, fill: impl FnOnce(&mut dyn Write) -> Result<T>) -> Result<T> {
        let mut upload = Upload {
            repository: self,
            name: name.into(),
            begun: None,
            piece: Vec::new(),
            sending: JoinSet::new(),
            pieces: 0,
        };
        let written = fill(&mut upload).and_then(|filled| upload.complete().map(|()| filled));
        if let (Err(_), Some(begun)) = (&written, &mut upload.begun) {
            wait(upload.sending.shutdown());
            let _the_first_failure_counts = wait(begun.abort());
        }
        written
    }

    pub fn delete(&self, name: &str) -> Result<()> {
        match wait(self.store.delete(&name.into())) {
            Err(object_store::Error::NotFound { .. }) => Ok(()),
            deleted => Ok(deleted?),
        }
    }

    /// Deletes a folder's half-written files, which the library hides, if their names begin with `start`.
    pub fn delete_unfinished(&self, start: &str) {
        let (subfolder, start) = start.split_once('/').expect("they are in subfolders");
        let files = self.folder.iter().flat_map(|folder| fs::read_dir(folder.join(subfolder))).flatten().flatten();
        let is_unfinished = |name: &str| name.starts_with(start) && name.contains('#');
        for file in files.filter(|file| is_unfinished(&file.file_name().to_string_lossy())) {
            let _another_machine_may_be_first = fs::remove_file(file.path());
        }
    }
}

#[derive(Serialize, serde::Deserialize)]
struct Checksummed {
    checksum: String,
    contents: Box<serde_json::value::RawValue>,
}

fn checksum_of(contents: &serde_json::value::RawValue) -> String {
    format!("{:016x}", oncekv_types::checksum(contents.get().as_bytes()))
}

struct Upload<'a> {
    repository: &'a Repository,
    name: Name,
    /// `None` while the file fits in one piece.
    begun: Option<Box<dyn MultipartUpload>>,
    piece: Vec<u8>,
    sending: JoinSet<object_store::Result<()>>,
    pieces: usize,
}

impl Upload<'_> {
    fn piece_bytes(&self) -> usize {
        FIRST_PIECE_BYTES << (self.pieces / PIECES_PER_SIZE)
    }

    fn wait_until_sending(&mut self, most: usize) -> io::Result<()> {
        while self.sending.len() > most {
            wait(self.sending.join_next()).expect("one is being sent")??;
        }
        Ok(())
    }

    fn send_piece(&mut self) -> io::Result<()> {
        self.wait_until_sending(PIECES_AT_ONCE - 1)?;
        let begun = match &mut self.begun {
            Some(begun) => begun,
            none => none.insert(wait(self.repository.uploads.put_multipart(&self.name))?),
        };
        self.sending.spawn(begun.put_part(Bytes::from(std::mem::take(&mut self.piece)).into()));
        self.pieces += 1;
        Ok(())
    }

    fn complete(&mut self) -> Result<()> {
        if self.begun.is_none() {
            return Ok(wait(self.repository.uploads.put(&self.name, std::mem::take(&mut self.piece).into())).map(drop)?);
        }
        self.send_piece()?;
        self.wait_until_sending(0)?;
        Ok(wait(self.begun.as_mut().expect("a piece was sent").complete()).map(drop)?)
    }
}

impl Write for Upload<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.piece.len() == self.piece_bytes() {
            self.send_piece()?;
        }
        let room = self.piece_bytes() - self.piece.len();
        self.piece.reserve_exact(room);
        self.piece.write(&bytes[..room.min(bytes.len())])
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
