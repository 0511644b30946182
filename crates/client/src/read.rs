//! Gets.

use crate::{
    Attributes, Client, Error,
    transport::{Call, version},
};
use bytes::Bytes;
use http::{Method, Response};
use oncekv_api::{ATTRIBUTES, CONTENT_TYPE};
use std::time::SystemTime;

/// A key's value, and what is known about it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Object {
    /// The stored bytes.
    pub value: Bytes,
    /// Opaque, and never used twice for one key.
    pub version: String,
    /// To the second, by the clock of the node that took the write.
    pub modified: SystemTime,
    /// Among them is `content-type`.
    pub attributes: Attributes,
}

impl Client {
    /// The key's latest value, or `None` if it has none.
    pub async fn get(&self, key: &str) -> Result<Option<Object>, Error> {
        match self.0.fetch(&Call::for_key(Method::GET, key)?).await {
            Ok(response) => object(response).map(Some).ok_or(Error::protocol("a value came without its headers")),
            Err(Error::Refused { code, .. }) if code == "not_found" => Ok(None),
            Err(error) => Err(error),
        }
    }
}

fn object(response: Response<Bytes>) -> Option<Object> {
    let text = |name: &str| str::from_utf8(response.headers().get(name)?.as_bytes()).ok();
    let mut attributes = Attributes::from_iter(oncekv_api::decode_pairs(text(ATTRIBUTES).unwrap_or_default()).ok()?);
    attributes.insert(CONTENT_TYPE.into(), text(CONTENT_TYPE)?.into());
    let modified = httpdate::parse_http_date(text("last-modified")?).ok()?;
    Some(Object { version: version(&response)?, modified, attributes, value: response.into_body() })
}
