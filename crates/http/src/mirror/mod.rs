//! What the `oncekv mirror` of release 0.6.0 asks of its two sites. It keeps the target current until both have been upgraded.

mod notes;
mod values;

pub(crate) use notes::MIRRORS_WITHIN;

use crate::{
    Api, Call,
    body::{self, Reply},
    conditions,
    failure::Failure,
    query::Query,
    receive,
};
use http::StatusCode;
use oncekv_access::Role;
use oncekv_api::mirror::{BUCKETS, RULES, Records, SwapRecord, UNCONFIRMED, keys_of_record};
use oncekv_gate::Upload;
use oncekv_types::{Key, Space, Span};

const SHORT_SWAP_BYTES: usize = 4 << 10;
/// Two records of a bucket, each with all the CORS rules that it may have. Only rules take more.
const BUCKET_SWAP_BYTES: usize = 1 << 20;

impl Api {
    /// Those of which the caller may read all keys, and what wider rules say of its keys.
    pub(crate) async fn list_records(&self, call: &Call) -> Result<Reply, Failure> {
        let list = async || {
            let (buckets, own) = (self.buckets.export().await?, &call.grant.prefix);
            let (rules, are_unconfirmed) = self.read_rules(call, self.access.export_rules()).await?;
            let mut all = Records::from_iter(are_unconfirmed.then(|| (UNCONFIRMED.into(), Default::default())));
            for (registry, text) in [(BUCKETS, Some(buckets)), (RULES, rules)] {
                let records = all.entry(registry.into()).or_default();
                text.inspect(|text| *records = serde_json::from_str(text.get()).expect("records have names"));
                records.retain(|name, record| {
                    let bears = |keys: String| keys.starts_with(own) || (registry == RULES && own.starts_with(&keys));
                    if let Some(serde_json::Value::Array(lifecycle)) = record.pointer_mut("/bucket/lifecycle") {
                        lifecycle
                            .retain(|rule| bears(format!("{name}{}", rule["prefix"].as_str().unwrap_or_default())));
                    }
                    bears(keys_of_record(registry, name))
                });
            }
            Ok(all)
        };
        self.counted_json(call, list).await
    }

    pub(crate) async fn swap_record(&self, call: &Call, upload: Upload) -> Result<Reply, Failure> {
        let mut query = Query::parse(call.head.uri.query())?;
        let (prefix, plan) = (query.bound("prefix")?, query.text("plan"));
        query.finish()?;
        // A restore has no plan.
        let through = match plan {
            Some(plan) => self.while_planned(call, &prefix, plan).await?,
            None => call.service.clone(),
        };
        let (body, _reservation) = self.receive(call, upload).await?;
        if body.len() > BUCKET_SWAP_BYTES {
            call.grant.require(Role::Admin)?;
        }
        // Parsed JSON can take a hundred times as much memory.
        let _turn = if body.len() > SHORT_SWAP_BYTES { Some(self.swapping.lock().await) } else { None };
        let SwapRecord { registry, name, from, to } = receive::json(&body)?;
        let keys = Span::prefix(Key::new(Space::User, &keys_of_record(&registry, &name)));
        call.grant.require_span(Role::Owner, &keys)?;
        call.caller().remark(format!("{registry} {name}"));
        let is_swapped = match &registry[..] {
            BUCKETS => self.buckets.swap(&call.grant, through, &name, from, to).await?,
            RULES => self.access.swap_rules(&call.grant, &*through, &name, from, to).await?,
            _ => return Err(Failure::bad("bad_body", "there is no such registry")),
        };
        if is_swapped { Ok(body::empty(StatusCode::NO_CONTENT)) } else { Err(conditions::failed(None)) }
    }

    /// Writes both tables again, unchanged. A swap that has read one before then fails, and so checks its plan again.
    async fn fence_records(&self, call: &Call) -> Result<(), Failure> {
        let none = serde_json::value::to_raw_value(&Records::new()).expect("it has no keys");
        self.buckets.import(call.service.clone(), &none).await?;
        Ok(self.access.rewrite_rules(&*call.service).await?)
    }
}

/// It works for about a second, and answers with the percent-encoded key to go on `from`, or with `null`.
pub(crate) async fn fence(mut call: Call) -> Result<Reply, Failure> {
    let (span, from) = (call.query.span()?.0, call.query.text("from").unwrap_or_default());
    call.query.finish()?;
    let from = oncekv_api::unescape(&from).map_err(crate::query::bad_query)?;
    let rest = span.from(&Key::from_raw(&[&[Space::User as u8], &from[..]].concat()));
    let rest = rest.from(&crate::copy::fence(&call, rest.clone()).await?);
    Ok(body::json(&(!rest.is_empty()).then(|| oncekv_api::encode(&rest.start.raw()[1..]))))
}
