//! Lets rclone tell that a value has changed, though it has no MD5 in its ETag.
//!
//! With no hash to compare, `rclone sync --checksum` takes two values of one size for equal, and says nothing. But first it
//! asks for the object's head, and looks in its metadata. So we work the MD5 out then, and spare every put that cost.

use crate::{
    attributes::ETAG,
    call::{Call, is_from},
    digests::Digests,
};
use base64::prelude::*;
use futures_util::{
    FutureExt, TryStreamExt,
    future::{BoxFuture, Shared},
};
use http::HeaderMap;
use lru::LruCache;
use oncekv_gate::{Caller, Download};
use oncekv_large::{Digest, Large, is_large, size_bytes};
use oncekv_types::{Error, Item, Key, Version};
use std::{
    num::NonZero,
    sync::{Arc, Mutex},
    time::Duration,
};
use tokio::{sync::Semaphore, time::timeout};

/// In base64. One that is stored under this name may be from before an edit.
pub const MD5: &str = "x-amz-meta-md5chksum";
/// The date of the file that rclone uploaded. An edit keeps that too.
const MODIFIED: &str = "x-amz-meta-mtime";
const NOTES: [&str; 2] = [MD5, MODIFIED];
const READ_AT_ONCE: usize = 4;
const REMEMBERED: NonZero<usize> = NonZero::new(16_384).unwrap();
/// After that rclone gets 503, and asks again. The read goes on meanwhile.
const PATIENCE: Duration = Duration::from_secs(7);

type Md5 = Shared<BoxFuture<'static, Result<String, Error>>>;

/// Those of large values, each by its version and its manifest's checksum.
pub struct LargeMd5s {
    known: Mutex<LruCache<(Version, u64), Md5>>,
    turns: Arc<Semaphore>,
}

impl Default for LargeMd5s {
    fn default() -> Self {
        Self { known: LruCache::new(REMEMBERED).into(), turns: Semaphore::new(READ_AT_ONCE).into() }
    }
}

impl LargeMd5s {
    async fn get(&self, large: Large, key: Key, found: Download) -> Result<String, Error> {
        let name = (found.item.version, found.item.fingerprint.checksum);
        let known = || self.known.lock().expect("nothing panics under this lock");
        let earlier = known().get(&name).filter(|md5| !matches!(md5.peek(), Some(Err(_)))).cloned();
        if let Some(md5) = earlier {
            return md5.await;
        }
        let turn = self.turns.clone().acquire_owned().await;
        let md5 = md5(large, key, found).inspect(|_| drop(turn)).boxed().shared();
        known().put(name, md5.clone());
        tokio::spawn(md5.clone());
        md5.await
    }
}

/// Whether the attribute may be what rclone noted of the item's bytes before an edit.
pub fn may_be_outdated(item: &Item, name: &str) -> bool {
    !item.attributes.contains_key(ETAG) && NOTES.contains(&name)
}

impl Call<'_> {
    pub fn rclone_lacks_md5(&self, item: &Item) -> bool {
        !item.attributes.contains_key(ETAG) && is_from(&self.headers, &["rclone/"])
    }

    /// Removes what rclone may have stored about earlier bytes.
    pub fn hide_from_rclone(&self, item: &Item, headers: &mut HeaderMap) {
        if self.rclone_lacks_md5(item) {
            NOTES.into_iter().for_each(|name| drop(headers.remove(name)));
        }
    }

    pub async fn md5_for_rclone(&self, key: Key, found: Download) -> Result<String, Error> {
        let large = Large::new(self.store.service.clone(), self.store.gate.clone(), Caller::default());
        if !is_large(&found.item) {
            return md5(large, key, found).await;
        }
        timeout(PATIENCE, self.store.large_md5s.get(large, key, found)).await.unwrap_or(Err(Error::Unavailable))
    }
}

async fn md5(large: Large, key: Key, found: Download) -> Result<String, Error> {
    let all = 0..size_bytes(&found.item);
    let (mut pieces, mut digests) = (large.read(&key, found, all).await?.into_stream(), Digests::new(None));
    while let Some(piece) = pieces.try_next().await? {
        digests = digests.fed(piece).await;
    }
    Ok(BASE64_STANDARD.encode(hex::decode(&digests.finish()[ETAG]).expect("we wrote it")))
}
