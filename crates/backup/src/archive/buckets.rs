//! The buckets of a backup. Only the nodes parse their records.

use oncekv_api::Registries;
use serde_json::Value;
use std::collections::BTreeMap;

/// By their names.
pub type Buckets = BTreeMap<String, Value>;

/// In a bucket's record.
pub const POLICY: &str = "policy";
const CORS: &str = "cors";

/// What says who may read its objects.
pub fn settings_of(bucket: &Value) -> [Option<&Value>; 2] {
    [POLICY, CORS].map(|name| bucket.get(name))
}

/// Those of the buckets that have any.
pub fn all_settings(buckets: &Buckets) -> Vec<(&String, [Option<&Value>; 2])> {
    buckets.iter().map(|(name, bucket)| (name, settings_of(bucket))).filter(|it| it.1 != [None; 2]).collect()
}

/// A deleted bucket may still have objects at the backup's point. Its policy may have gone before those came.
pub fn with_buckets(registries: Registries, mut earlier: Buckets) -> Registries {
    earlier.values_mut().filter_map(Value::as_object_mut).for_each(|bucket| _ = bucket.remove(POLICY));
    Registries { buckets: earlier.into_iter().chain(registries.buckets).collect(), ..registries }
}
