//! `/v1/copy`: locks a prefix as a copy of another site or of a backup, gives it its source's settings, and unlocks it.

use crate::{
    Api, Call,
    body::{self, Reply},
    failure::Failure,
    receive,
};
use http::StatusCode;
use oncekv_access::{CopiedRules, Role};
use oncekv_api::copy::{CopySettings, Lock};
use oncekv_gate::Upload;
use oncekv_service::Service;
use serde_json::value::RawValue;
use std::sync::Arc;

impl Api {
    pub(crate) async fn copy_settings(&self, mut call: Call) -> Result<Reply, Failure> {
        let prefix = call.only_prefix()?;
        self.counted_json(&call, async || self.read_settings(&call, &prefix).await).await
    }

    pub(super) async fn read_settings(
        &self,
        call: &Call,
        prefix: &str,
    ) -> Result<CopySettings<Box<RawValue>>, Failure> {
        let ((rules, lock), are_unconfirmed) = self.read_rules(call, self.access.rules_to_copy(prefix)).await?;
        let CopiedRules { within: mut rules, inherited, serial_floor } = rules;
        let mut inherited = inherited.unwrap_or_default();
        // `recover` may have brought back one that was removed or lengthened.
        let mut lacks_unconfirmed = false;
        for rules in rules.values_mut().chain([&mut inherited]).filter(|_| are_unconfirmed) {
            lacks_unconfirmed |= std::mem::replace(rules, rules.clone().harmless()) != *rules;
        }
        let (lock, weakened_prefix) = lock.unzip();
        Ok(CopySettings {
            rules,
            inherited,
            inherits_here: false,
            lacks_unconfirmed,
            serial_floor,
            buckets: self.buckets.export_for(&call.grant, prefix).await?,
            switch_eras: lock.as_ref().and_then(|lock| lock.switch_eras),
            copy_of: lock.map(|lock| lock.source),
            weakened_prefix: weakened_prefix.flatten().filter(|_| call.grant.require(Role::Admin).is_err()),
        })
    }

    pub(crate) async fn lock_copy(&self, mut call: Call, upload: Upload) -> Result<Reply, Failure> {
        let (prefix, through) = self.admit_to_copy(&mut call).await?;
        let Lock { source, switch_eras } = self.read_json(&call, upload).await?;
        self.access.lock_copy(&*through, &call.grant, &prefix, &source, switch_eras).await?;
        self.rewrite_buckets(through).await?;
        self.end_turns(&call, &prefix).await?;
        Ok(body::empty(StatusCode::NO_CONTENT))
    }

    pub(crate) async fn set_copy_settings(&self, mut call: Call, upload: Upload) -> Result<Reply, Failure> {
        let (prefix, through) = self.admit_to_copy(&mut call).await?;
        let (body, _reservation) = self.receive(&call, upload).await?;
        let _turn = self.parsing_settings.lock().await;
        let CopySettings::<Box<RawValue>> { rules, inherited, inherits_here, serial_floor, buckets, .. } =
            receive::json(&body)?;
        let inherited = (!inherits_here).then_some(inherited);
        // It fails unless the prefix is a copy. An unlock that follows writes the buckets again, and so fails their write.
        self.access
            .copy_rules(&*through, &call.grant, &prefix, &CopiedRules { within: rules, inherited, serial_floor })
            .await?;
        let replaced = self.buckets.replace(&call.grant, through, &prefix, &buckets).await;
        replaced.map(|()| body::empty(StatusCode::NO_CONTENT)).map_err(Failure::from)
    }

    pub(crate) async fn unlock_copy(&self, mut call: Call) -> Result<Reply, Failure> {
        let (prefix, through) = self.admit_to_copy(&mut call).await?;
        self.rewrite_buckets(through.clone()).await?;
        self.access.unlock_copy(&*through, &call.grant, &prefix).await?;
        Ok(body::empty(StatusCode::NO_CONTENT))
    }

    /// It changes no bucket, but fails the write of any change that has read the list.
    async fn rewrite_buckets(&self, through: Arc<dyn Service>) -> Result<(), Failure> {
        let none = RawValue::from_string("{}".into()).expect("it is JSON");
        Ok(self.buckets.import(through, &none).await?)
    }

    /// Gives the prefix, and the store for as long as its plan is the one that the request names.
    async fn admit_to_copy(&self, call: &mut Call) -> Result<(String, Arc<dyn Service>), Failure> {
        let plan = call.query.text("plan");
        let prefix = call.only_prefix()?;
        let through = match plan {
            Some(plan) => self.while_plan_is(call, &prefix, plan).await?,
            None => call.service.clone(),
        };
        Ok((prefix, through))
    }
}
