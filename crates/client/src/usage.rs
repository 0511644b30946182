//! What is stored under a prefix.

use crate::{Client, Error, Scanner, Usage, ahead::Ahead, transport::Call};
use http::Method;
use oncekv_api::UsageLine;

/// The usage of each folder, in order, and then that of the whole prefix. All are as of one point in time.
pub struct Usages {
    /// `None` after the last.
    lines: Option<Scanner>,
}

impl Client {
    /// With an empty delimiter it gives no folders. The cluster reads every key for this, but no value.
    pub async fn usage(&self, prefix: &str, delimiter: &str) -> Result<Usages, Error> {
        let path = format!("/v1/usage?{}", oncekv_api::encode_pairs([("prefix", prefix), ("delimiter", delimiter)]));
        let body = self.0.open(&Call { key: Some(prefix.into()), ..Call::new(Method::GET, path) }).await?.into_body();
        Ok(Usages { lines: Some(Scanner::new(Ahead::new(body))) })
    }
}

impl Usages {
    /// After an error, or if this future is dropped unfinished, ask anew.
    pub async fn next(&mut self) -> Result<Option<Usage>, Error> {
        let Some(lines) = &mut self.lines else { return Ok(None) };
        match serde_json::from_slice(&lines.line().await?).map_err(Error::protocol)? {
            UsageLine::Usage(usage) => Ok(Some(usage)),
            UsageLine::End { total, .. } => {
                self.lines = None;
                Ok(total)
            }
        }
    }
}
