//! The requests with which `oncekv mirror` moves stored forms. They are no part of the client's stable interface.

use crate::{Client, Error, Write, payload::Payload, transport::Call};
use bytes::Bytes;
use http::{HeaderName, Method};
use oncekv_api::mirror::{HEADER, Permission, Read, Written};

fn header(permission: &Permission) -> String {
    oncekv_api::encode(serde_json::to_vec(permission).expect("it has text keys"))
}

#[doc(hidden)]
impl Client {
    pub async fn read_stored(&self, read: &Read) -> Result<Bytes, Error> {
        let body = Payload::Whole(serde_json::to_vec(read).map_err(Error::invalid)?.into());
        let key = read.keys.first().map(|(key, _)| key.clone());
        Ok(self
            .0
            .fetch(&Call { body, key, repeatable: true, ..Call::new(Method::POST, "/v1/mirror/read".into()) })
            .await?
            .into_body())
    }

    /// It is not sent again once it may have taken effect, since its caller must then set a fence.
    pub async fn write_stored(
        &self,
        permission: &Permission,
        first_key: &str,
        body: Bytes,
    ) -> Result<Vec<Written>, Error> {
        let (body, key) = (Payload::Whole(body), Some(first_key.into()));
        let mut call = Call { body, key, ..Call::new(Method::POST, "/v1/mirror/write".into()) };
        call.headers.insert(HEADER, header(permission).try_into().expect("it is percent-encoded"));
        serde_json::from_slice(self.0.fetch(&call).await?.body()).map_err(Error::protocol)
    }
}

impl crate::Scan {
    /// The [names](oncekv_api::mirror::destroyed) of the versions that the cluster remembers to have destroyed after this cluster time.
    /// It needs format 6.
    #[doc(hidden)]
    pub async fn each_destroyed(self, after_ms: u64, mut each: impl FnMut(String)) -> Result<(), Error> {
        let mut scanner =
            self.versions().with("since", oncekv_api::mirror::SINCE_TOMBSTONES).with("after", after_ms).await?;
        while let Some((line, _)) = scanner.next_line().await? {
            if let oncekv_api::ScanLine::Deleted { key, deleted: false } = line {
                each(key);
            }
        }
        Ok(())
    }
}

impl<T> Write<T> {
    #[doc(hidden)]
    pub fn mirrored(self, permission: &Permission) -> Self {
        self.header(HeaderName::from_static(HEADER), &header(permission)).at_most_once()
    }
}
