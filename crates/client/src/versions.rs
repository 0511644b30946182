//! The versions that a [rule](Client::set_rule) has kept.

use crate::{Client, Download, Entry, Error, Object, Record, Write, transport::Call};
use http::Method;

impl Client {
    /// The key's current version and its kept ones, the newest first.
    pub async fn versions(&self, key: &str) -> Result<Vec<Record>, Error> {
        let (mut scanner, mut records) =
            (self.scan(key).end(&format!("{key}\0")).versions().modified_given().await?, Vec::new());
        while let Some(Entry::Key(record, _)) = scanner.next().await? {
            records.push(record);
        }
        Ok(records)
    }

    /// `None` if the key has no such version, or that one stands for a delete.
    pub async fn get_version(&self, key: &str, version: &str) -> Result<Option<Object>, Error> {
        crate::read::found(self.0.fetch(&call(Method::GET, key, version)?).await)?.map(Object::of).transpose()
    }

    /// The same, for a value that may be too large to hold in memory.
    pub async fn download_version(&self, key: &str, version: &str) -> Result<Option<Download>, Error> {
        self.begin_download(&call(Method::GET, key, version)?).await
    }

    /// Destroys one version for good, which takes an owner's key. If that was the newest, the one before it becomes current.
    /// It is refused with `not_found` if there is no such version.
    pub fn delete_version(&self, key: &str, version: &str) -> Write<()> {
        Write::new(self.clone(), call(Method::DELETE, key, version), |_| Some(())).exactly_once()
    }
}

pub(crate) fn call(method: Method, key: &str, version: &str) -> Result<Call, Error> {
    let mut call = Call::for_key(method, key)?;
    call.path += &format!("?{}", oncekv_api::encode_pairs([("version", version)]));
    Ok(call)
}
