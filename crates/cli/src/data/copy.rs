//! `cp`. A download writes only below its folder: it follows no link there, and skips a key such as `../x`.

use super::{
    file::{Contents, content_type, put_large},
    folder_prefix, is_plain_path,
    target::{NewFile, leads_to, save_download},
    transfer::{Meter, Totals, Uploads},
};
use crate::{
    bad_command_line,
    connect::Cluster,
    output::{printable, warn},
};
use anyhow::{Context, Result, bail, ensure};
use oncekv_client::{Client, Entry, Error, Scanner};
use oncekv_command::unless_interrupted;
use oncekv_types::Key;
use rustix::{
    fs::{Mode, OFlags, mkdirat, openat},
    io::Errno,
};
use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{
        self,
        ErrorKind::{QuotaExceeded, StorageFull},
        Write,
    },
    path::Path,
};

/// A rolling restart may break one scan after another.
const MOST_PASSES: u32 = 5;
use walkdir::WalkDir;

const REMOTE: &str = "kv:";

#[derive(clap::Args)]
pub struct Options {
    /// A path, or `kv:KEY`
    from: String,
    /// A path, or `kv:KEY`. With -r, it gets what is inside FROM
    to: String,
    /// Copy a folder, with its subfolders
    #[arg(short, long)]
    pub recursive: bool,
}

impl Options {
    pub fn uploads(&self) -> bool {
        self.to.starts_with(REMOTE)
    }

    pub async fn run(self, cluster: &Cluster) -> Result<()> {
        let (client, from, to) = (&cluster.client, Path::new(&self.from), Path::new(&self.to));
        let totals = match (self.from.strip_prefix(REMOTE), self.to.strip_prefix(REMOTE)) {
            (None, Some(folder)) if self.recursive => upload_folder(client, from, &folder_prefix(folder)).await?,
            (Some(folder), None) if self.recursive => {
                unless_interrupted(download_folder(client, &folder_prefix(folder), to)).await?
            }
            (None, Some(key)) => upload_file(client, from, key).await?,
            // A report would become part of the value.
            (Some(key), None) if leads_to(to, std::io::stdout()) => {
                return download_file(client, key, to).await.map(drop);
            }
            (Some(key), None) => download_file(client, key, to).await?,
            _ => bail!(bad_command_line(format!(
                "one of the two must be in the store, as in `oncekv cp -r photos {REMOTE}ada/photos`"
            ))),
        };
        cluster.report(totals, format_args!("Copied {totals}"))?;
        ensure!(totals.skipped == 0, "not everything could be copied");
        Ok(())
    }
}

async fn start(uploads: &mut Uploads, client: &Client, key: String, path: &Path, value: Contents) -> Result<()> {
    let (size, mut put) = match value {
        Contents::Whole(value) => (value.len() as u64, client.put(&key, value)),
        Contents::Large(file) => (file.size(), put_large(client, &key, file)),
        Contents::Piped(_) => bail!("{} is no regular file, and holds more than 16 MiB; use `put`", path.display()),
    };
    if let Some(text) = content_type(path) {
        put = put.content_type(text);
    }
    let name = format!("{path:?}");
    let put = async move {
        match put.exactly_once().await {
            Err(Error::Invalid(why)) => warn(format_args!("skipped {name}: {why}")),
            answer => return answer.map(|_| true),
        }
        Ok(false)
    };
    uploads.start(key, size, put).await
}

async fn upload_file(client: &Client, path: &Path, key: &str) -> Result<Totals> {
    ensure!(!path.is_dir(), "{} is a folder; use -r", path.display());
    let value = Contents::of_file(path).context(path.display().to_string())?;
    let name = path.file_name().and_then(|name| name.to_str()).filter(|_| key == folder_prefix(key));
    let mut uploads = Uploads::new(Meter::new());
    start(&mut uploads, client, format!("{key}{}", name.unwrap_or_default()), path, value).await?;
    uploads.finish().await
}

async fn upload_folder(client: &Client, folder: &Path, prefix: &str) -> Result<Totals> {
    ensure!(folder.is_dir(), "{} is not a folder", folder.display());
    // Or the first puts would go to another node than their leader, and be begun again on a slow link.
    client.load_routes(prefix).await?;
    let mut uploads = Uploads::new(Meter::new());
    for entry in WalkDir::new(folder).min_depth(1) {
        let Ok(entry) = entry.map_err(|error| uploads.meter.skip(printable(&error.to_string()))) else { continue };
        let path = entry.path();
        let read = || {
            ensure!(entry.file_type().is_file(), "it is not a regular file");
            let key = format!("{prefix}{}", path.strip_prefix(folder)?.to_str().context("its name is not UTF-8")?);
            Key::user(&key)?;
            Ok((key, Contents::of_file(path)?))
        };
        match (!entry.file_type().is_dir()).then(read) {
            Some(Ok((key, value))) => start(&mut uploads, client, key, path, value).await?,
            Some(Err(error)) => uploads.meter.skip(format_args!("{path:?}: {error}")),
            None => {}
        }
    }
    uploads.finish().await
}

async fn download_file(client: &Client, key: &str, path: &Path) -> Result<Totals> {
    let found = client.download(key).await?;
    let download = &mut found.with_context(|| format!("{key:?} was not found; for a folder, use -r"))?;
    let saved = async {
        match path.is_dir() {
            true => {
                let name = key.rsplit('/').next().unwrap_or(key);
                create_below(&File::open(path)?, name).await?.fill_with(download).await
            }
            false => save_download(download, path).await,
        }
    };
    saved.await.context(path.display().to_string())?;
    Ok(Totals { keys: 1, bytes: download.size, ..Totals::default() })
}

/// It copies one point in time, so it begins anew if its scan breaks.
async fn download_folder(client: &Client, prefix: &str, folder: &Path) -> Result<Totals> {
    let scan = || client.scan(prefix).streamed_values().read_ahead();
    let (mut scanner, mut written, mut passes) = (scan().await?, BTreeMap::new(), 1);
    let mut meter = loop {
        match save_scan(scanner, prefix, folder, |key| _ = written.insert(key, passes)).await {
            Err(error) if passes < MOST_PASSES && matches!(error.downcast_ref(), Some(Error::ScanBroken(_))) => {
                warn(format_args!("beginning again: {error:#}"));
                (scanner, passes) = (scan().await.map_err(|_| error)?, passes + 1);
            }
            ended => break ended?,
        }
    };
    for (key, _) in written.iter().filter(|(_, pass)| **pass < passes) {
        meter.skip(format_args!("{key:?}: its file is from before the copy began again, and the key may be gone"));
    }
    Ok(meter.finish())
}

/// Tells `note` of each key whose file it has written.
async fn save_scan(mut scanner: Scanner, prefix: &str, folder: &Path, mut note: impl FnMut(String)) -> Result<Meter> {
    let mut meter = Meter::new();
    let mut next = Some(scanner.next().await?.with_context(|| format!("no key begins with {prefix:?}"))?);
    let root = fs::create_dir_all(folder).and_then(|()| File::open(folder)).context(folder.display().to_string())?;
    while let Some(Entry::Key(record, value)) = next {
        let name = &record.key[prefix.len()..];
        // S3 tools mark a folder with an empty value under its name.
        let is_marker = record.size == 0 && name == folder_prefix(name);
        let stopped = || format!("stopped at {:?}", record.key);
        let new = if is_marker { None } else { Some(create_below(&root, name).await) };
        let saved = match new {
            Some(Ok(mut new)) => {
                new.file.write_all(&value.unwrap_or_default()).with_context(stopped)?;
                while let Some(bytes) = scanner.next_bytes().await.with_context(stopped)? {
                    new.file.write_all(&bytes).with_context(stopped)?;
                }
                new.finish().map(|()| meter.count(record.size)).inspect(|()| note(record.key.clone()))
            }
            Some(Err(error)) => Err(error),
            None => Ok(()),
        };
        match saved {
            Err(error) if matches!(error.kind(), StorageFull | QuotaExceeded) => {
                return Err(error).with_context(stopped);
            }
            Err(error) => meter.skip(format_args!("{:?}: {error}", record.key)),
            Ok(()) => {}
        }
        // Thousands of entries may have arrived, and Ctrl-C is only seen while we wait.
        tokio::task::yield_now().await;
        next = scanner.next().await?;
    }
    Ok(meter)
}

async fn create_below(root: &File, name: &str) -> io::Result<NewFile> {
    if !is_plain_path(name) {
        return Err(io::Error::other("no file below the folder can have this name"));
    }
    let (folders, file) = name.rsplit_once('/').unwrap_or(("", name));
    let mut parent = root.try_clone()?.into();
    for folder in folders.split_terminator('/') {
        mkdirat(&parent, folder, Mode::from(0o777))
            .or_else(|error| if error == Errno::EXIST { Ok(()) } else { Err(error) })?;
        parent = openat(&parent, folder, OFlags::DIRECTORY | OFlags::NOFOLLOW, Mode::empty())?;
    }
    NewFile::begin(parent, file.as_ref()).await
}
