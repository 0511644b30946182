//! A folder, or a path in an S3 bucket, that holds a backup in parts. A file in it appears only whole and durable.

use crate::{publish::publish_new, threads::wait};
use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures_util::TryStreamExt;
use object_store::{
    Certificate, ClientOptions, MultipartUpload, ObjectStore, ObjectStoreExt, PutMode, PutPayload,
    aws::{AmazonS3Builder, AmazonS3ConfigKey},
    client::ClientConfigKey,
    local::LocalFileSystem,
    path::Path as Name,
    prefix::PrefixStore,
};
use serde::{Serialize, de::DeserializeOwned};
use std::{
    collections::BTreeMap,
    env, fs,
    io::{self, Read, Write},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    time::SystemTime,
};
use tokio::task::JoinSet;
use tokio_util::io::{StreamReader, SyncIoBridge};

const FIRST_PIECE_BYTES: usize = 8 << 20;
/// S3 takes 10,000 pieces a file, so their size doubles after each this many.
const PIECES_PER_SIZE: usize = 1000;
const PIECES_AT_ONCE: usize = 2;

pub struct Repository {
    store: Box<dyn ObjectStore>,
    /// `None` for a bucket.
    folder: Option<PathBuf>,
}

fn bucket_and_path(location: &Path) -> Option<(&str, &str)> {
    let rest = location.to_str()?.strip_prefix("s3://")?;
    Some(rest.split_once('/').unwrap_or((rest, "")))
}

/// From the variables that begin with `AWS_`. The library's own way to read them can't be given certificates.
fn bucket_settings(ca: Option<&Path>) -> Result<AmazonS3Builder> {
    let bundle = env::var_os("AWS_CA_BUNDLE").filter(|path| !path.is_empty()).map(PathBuf::from);
    // As with Amazon's tools, a bundle replaces the system's authorities. `--ca` may be meant for the cluster alone.
    let mut options = ClientOptions::new().with_no_system_certificates(bundle.is_some());
    for path in bundle.as_deref().into_iter().chain(ca) {
        let pem = fs::read(path).with_context(|| path.display().to_string())?;
        let certificates = Certificate::from_pem_bundle(&pem)?;
        ensure!(!certificates.is_empty(), "{} holds no certificate", path.display());
        options = certificates.into_iter().fold(options, ClientOptions::with_root_certificate);
    }
    let mut builder = AmazonS3Builder::new().with_client_options(options);
    for (name, value) in env::vars_os() {
        let name = name.to_string_lossy();
        if name.starts_with("AWS_")
            && let Ok(setting) = name.to_ascii_lowercase().parse()
        {
            builder = builder.with_config(setting, value.to_string_lossy());
        }
    }
    Ok(builder)
}

/// The library would need hard links for this.
fn create_file(path: &Path, bytes: &[u8]) -> io::Result<bool> {
    let folder = path.parent().expect("a file is in a folder");
    fs::create_dir_all(folder)?;
    // Listings leave out names that end like this. The permissions are those of the library's files.
    let mut file =
        tempfile::Builder::new().suffix("#0").permissions(fs::Permissions::from_mode(0o666)).tempfile_in(folder)?;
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
            let store = LocalFileSystem::new_with_prefix(fs::canonicalize(location)?)?.with_fsync(true);
            return Ok(Self { store: Box::new(store), folder: Some(location.into()) });
        };
        let builder = bucket_settings(ca)?.with_bucket_name(bucket).with_allow_http(true);
        // Without them, the library would wait for a cloud machine's metadata service.
        let has_key = builder.get_config_value(&AmazonS3ConfigKey::AccessKeyId).is_some();
        ensure!(has_key, "a bucket needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and perhaps AWS_ENDPOINT_URL");
        // The default, 30 s, covers a whole download.
        let builder = builder.with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), "1day");
        let builder = builder.with_config(AmazonS3ConfigKey::Client(ClientConfigKey::ReadTimeout), "2min");
        #[allow(deprecated, reason = "ring has no post-quantum key exchange, but builds with a C compiler alone")]
        let _already_installed = rustls::crypto::ring::default_provider().install_default();
        Ok(Self { store: Box::new(PrefixStore::new(builder.build()?, Name::parse(path)?)), folder: None })
    }

    /// Every file's name, and when it was last written.
    pub fn list(&self) -> Result<BTreeMap<String, SystemTime>> {
        Ok(wait(self.store.list(None).map_ok(|file| (file.location.into(), file.last_modified.into())).try_collect())?)
    }

    /// An empty object doesn't count: it is how a bucket marks a folder.
    pub fn holds_anything(&self) -> Result<bool> {
        let files = self.store.list(None).try_any(|file| std::future::ready(file.size > 0));
        Ok(wait(files)?)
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
        let pieces = wait(self.store.get(&name.into()))?.into_stream();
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

    /// Deletes what killed processes left half written below a folder's `subfolder`. The library hides those files.
    pub fn delete_unfinished(&self, subfolder: &str) {
        let files = self.folder.iter().flat_map(|folder| fs::read_dir(folder.join(subfolder))).flatten().flatten();
        for file in files.filter(|file| file.file_name().to_string_lossy().contains('#')) {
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
            none => none.insert(wait(self.repository.store.put_multipart(&self.name))?),
        };
        self.sending.spawn(begun.put_part(Bytes::from(std::mem::take(&mut self.piece)).into()));
        self.pieces += 1;
        Ok(())
    }

    fn complete(&mut self) -> Result<()> {
        if self.begun.is_none() {
            return Ok(wait(self.repository.store.put(&self.name, std::mem::take(&mut self.piece).into())).map(drop)?);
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
