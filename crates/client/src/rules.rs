//! Rules for versions and expiry. They need an admin key. A change whose outcome is unknown is not tried again.

use crate::{Client, Error, Rule};
use http::Method;
use oncekv_api::RuleList;
use std::collections::BTreeMap;

impl Client {
    /// It holds for every later write of a key that has no longer prefix with a rule.
    pub async fn set_rule(&self, prefix: &str, rule: &Rule) -> Result<(), Error> {
        self.call_json::<Rule>(Method::PUT, &path(prefix), Some(rule)).await.map(drop)
    }

    /// It succeeds also if the prefix had none.
    pub async fn remove_rule(&self, prefix: &str) -> Result<(), Error> {
        self.call_json(Method::DELETE, &path(prefix), None::<&()>).await
    }

    /// All of them, by their prefixes.
    pub async fn rules(&self) -> Result<BTreeMap<String, Rule>, Error> {
        Ok(self.call_json::<RuleList>(Method::GET, "/v1/rules", None::<&()>).await?.rules)
    }
}

fn path(prefix: &str) -> String {
    format!("/v1/rules/{}", oncekv_api::encode(prefix))
}
