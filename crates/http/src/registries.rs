//! The buckets, access keys and rules in a backup of the whole cluster. No secret leaves unsealed.

use crate::{
    Api, Call,
    body::{self, Reply},
    failure::Failure,
};
use oncekv_access::{AccessError, Credentials, Role, parse_rules};
use oncekv_api::{RegistriesRestored, SealedKeys};
use oncekv_gate::Upload;
use oncekv_service::{Request, Response};
use oncekv_types::{Error, Key, Space, Span, unconfirmed_rules_key};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

/// [`oncekv_api::Registries`], with the buckets and rules left as text for their owners to parse.
#[derive(Serialize, Deserialize)]
struct Registries<Text> {
    buckets: Text,
    access_keys: Option<SealedKeys>,
    #[serde(skip_serializing_if = "Option::is_none")]
    rules: Option<Text>,
    #[serde(skip_serializing_if = "Option::is_none")]
    serial_floor: Option<u64>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    has_unconfirmed_rules: bool,
    cluster: Option<String>,
}

/// The same for [`oncekv_api::RestoreRegistries`].
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RestoreRegistries<'a> {
    #[serde(borrow)]
    registries: Registries<&'a RawValue>,
    old_admin_key: Option<String>,
    #[serde(default)]
    add_access_keys: bool,
    #[serde(borrow)]
    replaces: Option<(String, &'a RawValue)>,
}

fn require_all_keys(call: &Call, role: Role) -> Result<(), Failure> {
    Ok(call.grant.require_span(role, &Span::prefix(Key::new(Space::User, "")))?)
}

fn failure(error: AccessError, so_far: &RegistriesRestored) -> Failure {
    if so_far.access_keys + so_far.rules > 0 { Failure::from(error).after_a_step() } else { error.into() }
}

impl Api {
    /// Also says whether they wait for an admin's confirmation. Either that or `recover` may come while they are read.
    pub(crate) async fn read_rules<T>(
        &self,
        call: &Call,
        read: impl Future<Output = Result<T, Error>>,
    ) -> Result<(T, bool), Failure> {
        let mark = || call.service.call(Request::Get { key: unconfirmed_rules_key(), value: false });
        let (before, rules) = (mark().await?, read.await?);
        Ok((rules, before != Response::Absent || mark().await? != Response::Absent))
    }

    pub(crate) async fn export_registries(&self, call: &Call) -> Result<Reply, Failure> {
        require_all_keys(call, Role::ReadOnly)?;
        let export = async || {
            let access_keys = self.access.export_keys().await?.map(|(count, sealed)| SealedKeys { count, sealed });
            let buckets = self.buckets.export().await?;
            let ((copied, _), has_unconfirmed_rules) = self.read_rules(call, self.access.rules_to_copy("")).await?;
            let (serial_floor, rules) = (Some(copied.serial_floor), copied.within);
            let rules =
                (!rules.is_empty()).then(|| serde_json::value::to_raw_value(&rules).expect("records have text keys"));
            let cluster = self.service.cluster_id().map(|id| format!("{id:032x}"));
            Ok(Registries { buckets, access_keys, rules, serial_floor, has_unconfirmed_rules, cluster })
        };
        self.counted_json(call, export).await
    }

    /// Sending it again changes nothing more.
    pub(crate) async fn restore_registries(&self, call: &Call, upload: Upload) -> Result<Reply, Failure> {
        require_all_keys(call, Role::ReadWrite)?;
        let (bytes, _reservation) = self.receive(call, upload).await?;
        // The parser's message could quote the token.
        let RestoreRegistries {
            registries: Registries { buckets, access_keys, rules, .. },
            old_admin_key,
            add_access_keys,
            replaces,
        } = serde_json::from_slice(&bytes).map_err(|_| Failure::bad("bad_body", "this is no request to restore"))?;
        let old_admin = old_admin_key.map(|token| token.parse::<Credentials>()).transpose();
        let old_admin = old_admin.map_err(|error| Failure::bad("bad_body", error))?;
        // Before the access keys are added, so that a refusal changes nothing.
        let count = self.buckets.check(&call.grant, buckets).await?;
        let mut restored = RegistriesRestored { buckets: count as u64, ..Default::default() };
        if let Some((name, old)) = &replaces {
            call.grant.require(Role::Owner)?;
            let through = self.access.unless_in_copy(call.service.clone(), &format!("{name}/"));
            self.buckets.replace_grants(through, name, old, buckets).await?;
        }
        let rules = rules.map(parse_rules).transpose()?;
        if let Some(rules) = &rules {
            call.grant.require(Role::Admin)?;
            let mut together = rules.clone();
            together.extend(self.access.all_rules().await?);
            parse_rules(&serde_json::value::to_raw_value(&together).expect("records have text keys"))?;
        }
        if let Some(SealedKeys { count, sealed }) = access_keys {
            restored.access_keys =
                self.access.import_keys(&call.grant, &sealed, old_admin.as_ref(), add_access_keys).await?;
            restored.access_key_ids = self.access.sealed_ids(&call.grant, &sealed, old_admin.as_ref());
            restored.access_keys_left_out = count.saturating_sub(restored.access_keys);
        }
        // Before the buckets, so that none is ever without its versioning.
        if let Some(rules) = rules {
            self.access.import_rules(&call.grant, &rules).await.map_err(|error| failure(error, &restored))?;
            restored.rules = rules.len() as u64;
        }
        if count > 0 {
            self.buckets.import(call.service.clone(), buckets).await.map_err(|error| failure(error, &restored))?;
        }
        Ok(body::json(&restored))
    }
}
