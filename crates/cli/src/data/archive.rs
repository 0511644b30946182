//! The backup format: a POSIX tar archive with one file a key.
//!
//! Each file's extended attributes hold its exact key, the value's attributes, and a checksum of all three. The last
//! file's also hold the number of files, so that none can go missing unseen.

use super::{is_plain_path, read_value};
use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use oncekv_api::{decode_pairs, decode_text, encode, encode_pairs};
use oncekv_types::{Attributes, checksum};
use std::{
    collections::BTreeMap,
    io::{BufRead, Read, Write},
    mem::ManuallyDrop,
};
use tar::{Builder, Header};

pub const BUFFER_BYTES: usize = 128 << 10;
const BLOCK_BYTES: usize = 512;
const FIELD: &str = "SCHILY.xattr.user.oncekv.";
/// What fits in a plain header. The whole path goes in the extended one.
const SHORT_PATH_BYTES: usize = 100;

#[derive(Clone, Debug, PartialEq)]
pub struct Saved {
    pub key: String,
    pub value: Bytes,
    pub attributes: Attributes,
    pub modified_unix_s: u64,
}

impl Saved {
    fn checksum(&self) -> String {
        let about = format!("{}?{}#{:x}", encode(&self.key), encode_pairs(&self.attributes), checksum(&self.value));
        format!("{:016x}", checksum(about.as_bytes()))
    }

    /// Where `tar -x` puts it, which is never outside the current folder.
    fn path(&self) -> String {
        match is_plain_path(&self.key) && !self.key.contains(char::is_control) {
            true => self.key.clone(),
            false => encode(&self.key).replace('/', "%2F").replace('.', "%2E"),
        }
    }
}

pub struct Writer<W: Write> {
    /// Dropping it would write the end mark, and so make a failed backup look whole.
    tar: ManuallyDrop<Builder<W>>,
    /// Held back until we know whether it is the last.
    latest: Option<Saved>,
    count: u64,
}

impl<W: Write> Writer<W> {
    pub fn new(out: W) -> Self {
        Self { tar: ManuallyDrop::new(Builder::new(out)), latest: None, count: 0 }
    }

    pub fn add(&mut self, saved: Saved) -> Result<()> {
        self.count += 1;
        self.latest.replace(saved).map_or(Ok(()), |earlier| self.append(earlier, None))
    }

    pub fn finish(mut self) -> Result<W> {
        if let Some(last) = self.latest.take() {
            self.append(last, Some(self.count))?;
        }
        Ok(ManuallyDrop::into_inner(self.tar).into_inner()?)
    }

    fn append(&mut self, saved: Saved, count: Option<u64>) -> Result<()> {
        let path = saved.path();
        let fields = [
            ("key", encode(&saved.key)),
            ("attributes", encode_pairs(&saved.attributes)),
            ("checksum", saved.checksum()),
        ];
        let fields = fields.into_iter().chain(count.map(|count| ("count", count.to_string())));
        let mut records: Vec<_> = fields.map(|(name, text)| (format!("{FIELD}{name}"), text)).collect();
        records.retain(|(_, text)| !text.is_empty());
        let all = records.iter().map(|(name, text)| (&name[..], text.as_bytes())).chain([("path", path.as_bytes())]);
        self.tar.append_pax_extensions(all)?;
        let (mut header, short) = (Header::new_ustar(), &path[..path.floor_char_boundary(SHORT_PATH_BYTES)]);
        header.as_old_mut().name[..short.len()].copy_from_slice(short.as_bytes());
        header.set_size(saved.value.len() as u64);
        header.set_mtime(saved.modified_unix_s);
        header.set_mode(0o644);
        header.set_uid(0);
        header.set_gid(0);
        header.set_cksum();
        Ok(self.tar.append(&header, &saved.value[..])?)
    }
}

/// Hands over each file in turn. In an archive from another program, a file's path is its key.
pub async fn read(source: impl BufRead, mut each: impl AsyncFnMut(Saved) -> Result<()>) -> Result<()> {
    let mut tar = tar::Archive::new(source);
    let (mut count, mut expected) = (0u64, None);
    for entry in tar.entries()? {
        let mut entry = entry.context("the archive is damaged, or is no tar archive")?;
        if entry.header().entry_type().is_dir() || entry.header().entry_type().is_pax_global_extensions() {
            continue;
        }
        let path = String::from_utf8(entry.path_bytes().into()).context("a file's name is not UTF-8")?;
        let (saved, mut fields) = parse(&mut entry, &path).with_context(|| format!("{path:?} in the archive"))?;
        count += 1;
        if !fields.is_empty() {
            ensure!(fields.get("checksum") == Some(&saved.checksum()), "{path:?} in the archive is damaged");
            expected = Some(fields.remove("count"));
        }
        each(saved).await?;
    }
    check_end(tar.into_inner())?;
    ensure!(expected.is_none_or(|last| last == Some(count.to_string())), "the archive is incomplete");
    Ok(())
}

/// An archive ends with two blocks of zeros. The library stops after the first, or without a word where its input does.
fn check_end(rest: impl BufRead) -> Result<()> {
    let mut zero_bytes = 0;
    for byte in rest.bytes() {
        ensure!(byte? == 0, "the archive is damaged, or another follows it");
        zero_bytes += 1;
    }
    ensure!(zero_bytes >= BLOCK_BYTES, "the archive is incomplete");
    Ok(())
}

fn parse(entry: &mut tar::Entry<impl Read>, path: &str) -> Result<(Saved, BTreeMap<String, String>)> {
    ensure!(entry.header().entry_type().is_file(), "it is not a regular file");
    let mut fields = BTreeMap::<String, String>::new();
    for record in entry.pax_extensions()?.into_iter().flatten() {
        let record = record?;
        if let Some(name) = record.key()?.strip_prefix(FIELD) {
            fields.insert(name.into(), record.value()?.into());
        }
    }
    let key = fields.get("key").map_or(Ok(path.trim_start_matches("./").into()), |key| decode_text(key))?;
    let attributes = decode_pairs(fields.get("attributes").map_or("", |text| text))?.into_iter().collect();
    let (size, modified_unix_s) = (entry.size(), entry.header().mtime()?);
    let value = read_value(entry, size)?;
    ensure!(value.len() as u64 == size, "the archive ends in the middle of it");
    Ok((Saved { key, value: value.into(), attributes, modified_unix_s }, fields))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sample() -> (Vec<Saved>, Vec<u8>) {
        let saved = |key: &str| Saved {
            key: key.into(),
            value: key.repeat(9).into(),
            attributes: [("note".into(), format!("&=\n{key}"))].into(),
            modified_unix_s: 7,
        };
        let all = ["../up", "/root", "a", "a/", "line\nbreak\0", &"é".repeat(512)].map(saved);
        let mut writer = Writer::new(Vec::new());
        all.iter().for_each(|saved| writer.add(saved.clone()).unwrap());
        (all.into(), writer.finish().unwrap())
    }

    async fn read_all(archive: &[u8]) -> Result<Vec<Saved>> {
        let mut all = Vec::new();
        let keep = async |saved| {
            all.push(saved);
            Ok(())
        };
        read(archive, keep).await?;
        Ok(all)
    }

    #[tokio::test]
    async fn awkward_keys_come_back_and_have_harmless_paths() {
        let (all, archive) = sample();
        assert_eq!(read_all(&archive).await.unwrap(), all);
        for entry in tar::Archive::new(&archive[..]).entries().unwrap() {
            assert!(is_plain_path(entry.unwrap().path().unwrap().to_str().unwrap()));
        }
    }

    #[tokio::test]
    async fn a_failed_backup_or_two_archives_in_a_row_never_pass() {
        let ((all, archive), mut unfinished) = (sample(), Vec::new());
        Writer::new(&mut unfinished).add(all[0].clone()).unwrap();
        assert!(read_all(&unfinished).await.is_err());
        assert!(read_all(&archive.repeat(2)).await.is_err());
        assert_eq!(read_all(&Writer::new(Vec::new()).finish().unwrap()).await.unwrap(), []);
    }

    #[tokio::test]
    async fn a_cut_or_a_flipped_bit_never_passes_as_other_data() {
        let (all, archive) = sample();
        for at in 0..archive.len() {
            let mut flipped = archive.clone();
            flipped[at] ^= 1;
            for damaged in [&archive[..at], &flipped] {
                assert!(read_all(damaged).await.ok().is_none_or(|read| read == all), "damage at {at} went unseen");
            }
        }
    }
}
