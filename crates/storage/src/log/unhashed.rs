//! Leaves the pass over a batch's blobs to the thread that writes them. It was two fifths of the loop's work on large values.

use crate::{
    disk::{Job, Run},
    format::header,
};
use bytes::Bytes;
use oncekv_types::Value;

/// A batch's writes, whose header has yet to get the hash of its blobs.
#[derive(Clone, Debug)]
pub struct Unhashed {
    pub(crate) runs: Vec<Run>,
    /// The very memory with which one of the runs' parts begins.
    pub(super) header: Bytes,
    pub(super) bytes_after_hash: usize,
    pub(super) salt: u64,
    pub(super) blobs: Vec<Value>,
}

impl Job {
    /// Makes a [`Job::HashAndWrite`] a [`Job::Write`], and leaves any other as it is.
    pub fn hashed(self) -> Self {
        let Self::HashAndWrite(batch) = self else { return self };
        let Unhashed { mut runs, header, bytes_after_hash, salt, blobs } = *batch;
        let mut parts = runs.iter_mut().flat_map(|run| &mut run.parts);
        let (_, part) = parts.find(|(_, part)| part.as_ptr() == header.as_ptr()).expect("the header is written");
        let mut bytes = part.to_vec();
        header::set_hash(&mut bytes[..header.len()], bytes_after_hash, header::hash_blobs(salt, &blobs));
        *part = bytes.into();
        Self::Write(runs)
    }
}
