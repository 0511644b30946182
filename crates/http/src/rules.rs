//! `/v1/rules`: what the keys under a prefix keep of their past, and when they expire.

use crate::{
    Api, Call,
    body::{self, Reply},
    failure::Failure,
};
use http::StatusCode;
use oncekv_api::{Period, Rule, RuleList};
use oncekv_gate::Upload;

impl Api {
    pub(crate) async fn list_rules(&self, mut call: Call) -> Result<Reply, Failure> {
        let wants_copies = call.query.flag("copies")?;
        call.query.finish()?;
        // A copy's answer is otherwise its source's.
        let list = async || {
            let mut list = self.rules().await?;
            list.copies.retain(|_, _| wants_copies);
            Ok(list)
        };
        self.counted_json(&call, list).await
    }

    pub(crate) async fn get_rule(&self, path: &str) -> Result<Reply, Failure> {
        let prefix = prefix_in(path)?;
        let missing = || Failure::new(StatusCode::NOT_FOUND, "not_found", "this prefix has no rule of its own");
        Ok(body::json(self.rules().await?.rules.get(&prefix).ok_or_else(missing)?))
    }

    pub(crate) async fn set_rule(&self, call: &Call, path: &str, upload: Upload) -> Result<Reply, Failure> {
        let (prefix, rule): (_, Rule) = (prefix_in(path)?, self.read_json(call, upload).await?);
        call.caller().remark(serde_json::to_string(&rule).expect("it is only text"));
        self.access
            .set_rule(&call.grant, &prefix, rule.history.map(Into::into), rule.expire.map(Period::seconds))
            .await?;
        Ok(body::json(&rule))
    }

    pub(crate) async fn remove_rule(&self, call: &Call, path: &str) -> Result<Reply, Failure> {
        self.access.remove_rule(&call.grant, &prefix_in(path)?).await?;
        Ok(body::empty(StatusCode::NO_CONTENT))
    }

    async fn rules(&self) -> Result<RuleList, Failure> {
        let all = self.access.all_rules().await?;
        let copies = oncekv_access::copies(&all);
        let rules = all.into_iter().filter_map(|(prefix, rules)| Some((prefix, rules.rule?.into()))).collect();
        Ok(RuleList { rules, copies })
    }
}

fn prefix_in(path: &str) -> Result<String, Failure> {
    oncekv_api::decode_text(path).map_err(|error| Failure::bad("bad_key", error))
}
