//! Gives rclone the MD5 of a value that has none in its ETag.
//!
//! With no hash to compare, `rclone sync --checksum` takes two values of one size for equal, and says nothing. But first it
//! asks for the object's head, and looks in its metadata. So we work the MD5 out then, and spare every put that cost.

use crate::{
    attributes::ETAG,
    call::{Call, is_from},
    digests::Digests,
};
use base64::prelude::*;
use bytes::Bytes;
use oncekv_large::{Digest, is_large};
use oncekv_types::Item;

/// In base64. One that is stored under this name may be from before an edit.
pub const MD5: &str = "x-amz-meta-md5chksum";

impl Call<'_> {
    /// A large value would take too long to read.
    pub fn rclone_lacks_md5(&self, item: &Item) -> bool {
        !item.attributes.contains_key(ETAG) && !is_large(item) && is_from(&self.headers, &["rclone/"])
    }
}

pub async fn md5(value: Bytes) -> String {
    let digests = Digests::new(None).fed(value).await.finish();
    BASE64_STANDARD.encode(hex::decode(&digests[ETAG]).expect("we wrote it"))
}
