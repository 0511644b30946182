//! A local file as a value.

pub use oncekv_client::file::Contents;
use oncekv_client::{Client, Write, file::Opened};
use std::path::Path;

pub fn put_large(client: &Client, key: &str, file: Opened) -> Write<String> {
    // This lifts a put's limit from 5 GiB to 1 TiB. We send no attributes that it would keep.
    file.put(client, key).restoring()
}

pub fn content_type(path: &Path) -> Option<&'static str> {
    mime_guess::from_path(path).first_raw()
}
