//! A table's file. Every read is checked, and damage that its parity covers is mended on the way.

use super::{
    folder::unlink,
    mark,
    parity::{Layout, PAGE_BYTES, PAGES_PER_BLOCK},
    records::Handle,
};
use itertools::Itertools;
use oncekv_storage::disk::{Damage, DiskError};
use oncekv_system::{
    errors::{if_present, io_error, is_media_error},
    files::{Depth, FileSystem, OpenFile},
};
use std::{
    io::{self, ErrorKind},
    ops::Range,
    path::PathBuf,
    sync::Arc,
};

const BLOCK_BYTES: usize = PAGES_PER_BLOCK * PAGE_BYTES;

/// It stays open, so that no lookup depends on a free file handle.
pub struct TableFile {
    pub path: PathBuf,
    pub layout: Layout,
    files: Arc<dyn FileSystem>,
    file: Box<dyn OpenFile>,
    /// A stopped node's files are left as they are.
    writable: bool,
}

/// All of a file, with as much restored as its parity allows.
pub struct Image {
    pub bytes: Vec<u8>,
    /// The pages that were damaged, and those that still are, in order.
    pub damaged: Vec<usize>,
    pub lost: Vec<usize>,
    refused: bool,
}

impl TableFile {
    /// `None` if it is missing.
    pub fn open(
        files: Arc<dyn FileSystem>,
        path: PathBuf,
        layout: Layout,
        writable: bool,
    ) -> Result<Option<Self>, DiskError> {
        let file = if_present(files.open(&path, Depth::Cache)).map_err(|error| io_error(path.display(), error))?;
        Ok(file.map(|file| Self { path, layout, files, file, writable }))
    }

    pub fn read(&self, handle: Handle) -> Result<Vec<u8>, DiskError> {
        let read = |pages: &mut [u8], at| self.file.read(pages, at).is_ok();
        if let Some(record) = self.read_with(handle, read) {
            return Ok(record);
        }
        let (image, pages) = (self.image()?, handle.pages());
        if pages.end > self.layout.data_pages || image.lost.iter().any(|page| pages.contains(page)) {
            return Err(self.loss(&image));
        }
        self.write_back(&image, &image.damaged);
        Ok(handle.extract(&image.bytes[pages.start * PAGE_BYTES..pages.end * PAGE_BYTES]))
    }

    /// `None` unless the page cache has it, intact.
    pub fn read_without_waiting(&self, handle: Handle) -> Option<Vec<u8>> {
        self.read_with(handle, |pages, at| self.file.read_without_waiting(pages, at))
    }

    fn read_with(&self, handle: Handle, read: impl FnOnce(&mut [u8], u64) -> bool) -> Option<Vec<u8>> {
        let pages = handle.pages();
        let mut bytes = vec![0; pages.len() * PAGE_BYTES];
        let whole = read(&mut bytes, (pages.start * PAGE_BYTES) as u64);
        (whole && self.failing(pages, &bytes).next().is_none()).then(|| handle.extract(&bytes))
    }

    fn failing(&self, pages: Range<usize>, bytes: &[u8]) -> impl Iterator<Item = usize> {
        let pages = pages.zip(bytes.chunks(PAGE_BYTES));
        pages.filter(|&(number, page)| !self.layout.is_intact(number, page)).map(|(number, _)| number)
    }

    pub fn image(&self) -> Result<Image, DiskError> {
        let mut bytes = vec![0; self.layout.len_bytes()];
        let refused = read_all(&*self.file, &mut bytes, 0).map_err(|error| io_error(self.path.display(), error))?;
        let damaged = self.layout.damaged(&bytes);
        self.layout.restore(&mut bytes, &damaged);
        Ok(Image { lost: self.layout.damaged(&bytes), bytes, damaged, refused })
    }

    /// Checks these pages as the device has them, under the file's name, and mends them. They are whole blocks.
    pub fn scrub(&self, pages: Range<usize>) -> Result<(), DiskError> {
        let mut memory = vec![0; pages.len() * PAGE_BYTES + BLOCK_BYTES];
        let start = memory.as_ptr().align_offset(BLOCK_BYTES);
        let bytes = &mut memory[start..][..pages.len() * PAGE_BYTES];
        let read = self
            .files
            .open(&self.path, Depth::Device)
            .and_then(|file| read_all(&*file, bytes, pages.start * PAGE_BYTES));
        let damaged = match if_present(read).map_err(|error| io_error(self.path.display(), error))? {
            Some(_) => self.failing(pages, bytes).collect_vec(),
            None => (0..self.layout.pages()).collect(),
        };
        if damaged.is_empty() {
            return Ok(());
        }
        let image = self.image()?;
        if !image.lost.is_empty() {
            return Err(self.loss(&image));
        }
        self.overwrite(&image, &damaged.into_iter().merge(image.damaged.iter().copied()).collect_vec())
    }

    /// Whether a file is under its name, and long enough.
    pub fn has_its_length(&self) -> Result<bool, DiskError> {
        let found =
            if_present(self.files.len_bytes(&self.path)).map_err(|error| io_error(self.path.display(), error))?;
        Ok(found.is_some_and(|len_bytes| len_bytes >= self.layout.len_bytes() as u64))
    }

    /// It can still be read.
    pub fn unlink(&self) {
        unlink(&*self.files, &self.path);
    }

    /// For a reader. Failure leaves the file no worse, so it only costs a warning.
    pub fn write_back(&self, image: &Image, pages: &[usize]) {
        if let Err(error) = self.overwrite(image, pages) {
            tracing::warn!(%error, "the index is damaged, and is read through its parity");
        }
    }

    /// Overwrites the blocks that hold these pages.
    fn overwrite(&self, image: &Image, pages: &[usize]) -> Result<(), DiskError> {
        if !self.writable || pages.is_empty() {
            return Ok(());
        }
        let block = |page: &usize| page / PAGES_PER_BLOCK;
        let blocks = pages.iter().map(block).dedup().filter(|&at| !image.lost.iter().any(|page| block(page) == at));
        let piece = |block: usize| ((block * BLOCK_BYTES) as u64, &image.bytes[block * BLOCK_BYTES..][..BLOCK_BYTES]);
        let written = self.files.write(&self.path, &blocks.map(piece).collect_vec(), image.bytes.len() as u64);
        let synced = written.and_then(|()| self.files.sync_folder(&self.path.with_file_name(".")));
        let (file, pages) = (self.path.display(), pages.iter().dedup().count());
        synced.map_err(|error| io_error(&file, error))?;
        tracing::warn!(%file, pages, "the index was damaged, and has been mended; the disk is suspect");
        Ok(())
    }

    fn loss(&self, image: &Image) -> DiskError {
        // A device that refuses may only have dropped out.
        if self.writable && !image.refused {
            mark::set(&*self.files, &self.path.with_file_name(""), self.layout.table);
        }
        let (path, pages) = (self.path.display(), image.lost.len());
        let damage = |cause| Damage { cause, table: Some(self.layout.table) };
        match image.refused {
            true => DiskError::Unreadable(damage(format!("{path}: the device refuses more than its parity covers"))),
            false => {
                DiskError::IndexDamaged(damage(format!("{path} has lost {pages} pages, more than its parity covers")))
            }
        }
    }
}

/// Leaves zeros for what is past the file's end, or that the device refuses. Returns whether it refused any.
fn read_all(file: &dyn OpenFile, bytes: &mut [u8], offset_bytes: usize) -> io::Result<bool> {
    match file.read(bytes, offset_bytes as u64) {
        Ok(()) => Ok(false),
        Err(error) if error.kind() == ErrorKind::UnexpectedEof => Ok(false),
        Err(error) if is_media_error(&error) && bytes.len() <= BLOCK_BYTES => Ok(true),
        Err(error) if is_media_error(&error) => {
            let half = (bytes.len() / 2).next_multiple_of(BLOCK_BYTES);
            let (front, back) = bytes.split_at_mut(half);
            Ok(read_all(file, front, offset_bytes)? | read_all(file, back, offset_bytes + half)?)
        }
        Err(error) => Err(error),
    }
}
