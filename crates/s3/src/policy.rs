//! A bucket's policy. The only thing that one can say is which objects anyone may get, and one that says more is refused.

use crate::{
    call::{Call, Reply, span},
    error::{custom, denied},
    screen,
    store::Store,
};
use http::{StatusCode, Uri};
use oncekv_access::{Grant, Role};
use s3s::{S3Error, S3Response, S3Result, dto::*, path::S3Path, s3_error};
use serde::{Deserialize, Serialize};
use serde_json::Value;

/// As on Amazon.
const MAX_BYTES: usize = 20 << 10;
const ARN: &str = "arn:aws:s3:::";

/// It is stored as the text that it came as.
#[derive(Clone, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Policy {
    text: String,
    /// Each is `BUCKET/NAME`, and may end with `*`.
    resources: Vec<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, rename_all = "PascalCase")]
struct Document {
    version: Option<String>,
    #[serde(rename = "Id")]
    _id: Option<String>,
    statement: OneOrMore<Statement>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, rename_all = "PascalCase")]
struct Statement {
    #[serde(rename = "Sid")]
    _sid: Option<String>,
    effect: String,
    principal: Principal,
    action: OneOrMore<String>,
    resource: OneOrMore<String>,
}

#[derive(Deserialize)]
#[serde(untagged, deny_unknown_fields)]
enum Principal {
    Plain(String),
    Accounts {
        #[serde(rename = "AWS")]
        accounts: OneOrMore<String>,
    },
}

#[derive(Deserialize)]
#[serde(untagged)]
enum OneOrMore<T> {
    More(Vec<T>),
    One(T),
}

impl<T> OneOrMore<T> {
    fn items(&self) -> &[T] {
        match self {
            Self::More(items) => items,
            Self::One(item) => std::slice::from_ref(item),
        }
    }

    /// False if there is none.
    fn all(&self, holds: impl Fn(&T) -> bool) -> bool {
        !self.items().is_empty() && self.items().iter().all(holds)
    }
}

impl Statement {
    fn opens_objects(&self) -> bool {
        let is_for_anyone = match &self.principal {
            Principal::Plain(name) => name == "*",
            Principal::Accounts { accounts } => accounts.all(|name| name == "*"),
        };
        let is_name_or_prefix = |arn: &String| {
            let path = arn.strip_suffix('*').unwrap_or(arn).strip_prefix(ARN);
            path.is_some_and(|path| path.contains('/') && !path.contains(['*', '?']) && !path.contains("${"))
        };
        self.effect == "Allow"
            && is_for_anyone
            && self.action.all(|action| action.eq_ignore_ascii_case("s3:GetObject"))
            && self.resource.all(is_name_or_prefix)
    }
}

/// Whether the document and its statements are JSON objects. `serde` also takes an array of their fields, in order.
fn has_objects(text: &str) -> bool {
    serde_json::from_str(text).is_ok_and(|document: Value| match &document["Statement"] {
        Value::Array(statements) => statements.iter().all(Value::is_object),
        statement => statement.is_object(),
    })
}

impl TryFrom<String> for Policy {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        if text.len() > MAX_BYTES {
            return Err("a policy has at most 20 KiB");
        }
        let is_taken = |it: &Document| {
            has_objects(&text)
                && it.version.as_deref().is_none_or(|version| ["2008-10-17", "2012-10-17"].contains(&version))
                && it.statement.all(Statement::opens_objects)
        };
        let document = serde_json::from_str(&text).ok().filter(is_taken).ok_or(
            "a policy is JSON, and each statement has only the Effect Allow, the Principal *, the Action s3:GetObject, \
             and Resources such as arn:aws:s3:::BUCKET/NAME or arn:aws:s3:::BUCKET/PREFIX*",
        )?;
        let arns = document.statement.items().iter().flat_map(|statement| statement.resource.items());
        Ok(Self { resources: arns.map(|arn| arn[ARN.len()..].into()).collect(), text })
    }
}

impl From<Policy> for String {
    fn from(policy: Policy) -> Self {
        policy.text
    }
}

impl Policy {
    fn opens(&self, key: &str) -> bool {
        self.resources.iter().any(|it| it.strip_suffix('*').map_or(it == key, |prefix| key.starts_with(prefix)))
    }
}

fn malformed(problem: &str) -> S3Error {
    custom(StatusCode::BAD_REQUEST, "MalformedPolicy", problem)
}

pub fn must_be_signed() -> S3Error {
    s3_error!(AccessDenied, "a request must be signed, unless it gets an object that its bucket's policy makes public")
}

impl Store {
    /// The object's key, if anyone may get it.
    pub async fn public_key(&self, path: &S3Path) -> S3Result<Option<String>> {
        let Some((bucket, name)) = path.as_object() else { return Ok(None) };
        let policy = self.buckets.find(bucket).await?.filter(|it| !it.is_policy_held).and_then(|it| it.policy);
        Ok(Some(format!("{bucket}/{name}")).filter(|key| policy.is_some_and(|policy| policy.opens(key))))
    }
}

/// For a request with no signature. It gets the current version as it is, and a page may add parameters of its own.
pub fn admit_anyone(operation: &str, public_key: Option<String>, uri: &Uri) -> S3Result<Grant> {
    let asks_for_more = |name: &str| name == "versionId" || name.starts_with("response-") || screen::is_amazon(name);
    if !matches!(operation, "GetObject" | "HeadObject") || screen::parameters(uri).any(|it| asks_for_more(&it.0)) {
        return Err(must_be_signed());
    }
    public_key.map(Grant::anonymous).ok_or_else(must_be_signed)
}

impl Call<'_> {
    pub async fn put_bucket_policy(&self, input: PutBucketPolicyInput) -> Reply<PutBucketPolicyOutput> {
        self.grant.require_span(Role::Owner, &span(&input.bucket, "")).map_err(denied)?;
        let (policy, own) = (Policy::try_from(input.policy).map_err(malformed)?, format!("{}/", input.bucket));
        if !policy.resources.iter().all(|resource| resource.starts_with(&own)) {
            return Err(malformed("a policy names only objects of its own bucket"));
        }
        let policy = std::sync::Arc::new(policy);
        self.set_in_bucket(&input.bucket, format!("policy {own} {}", policy.text), |it| {
            (it.policy, it.is_policy_held) = (Some(policy.clone()), false)
        })
        .await?;
        Ok(S3Response::with_status(PutBucketPolicyOutput {}, StatusCode::NO_CONTENT))
    }

    pub async fn delete_bucket_policy(&self, input: DeleteBucketPolicyInput) -> Reply<DeleteBucketPolicyOutput> {
        self.grant.require_span(Role::Owner, &span(&input.bucket, "")).map_err(denied)?;
        self.set_in_bucket(&input.bucket, format!("policy {}", input.bucket), |it| {
            (it.policy, it.is_policy_held) = (None, false)
        })
        .await?;
        Ok(S3Response::new(DeleteBucketPolicyOutput {}))
    }

    pub async fn get_bucket_policy(&self, input: GetBucketPolicyInput) -> Reply<GetBucketPolicyOutput> {
        self.grant.require_span(Role::ReadOnly, &span(&input.bucket, "")).map_err(denied)?;
        let policy = self.require_bucket(&input.bucket).await?.policy;
        let policy =
            policy.ok_or_else(|| custom(StatusCode::NOT_FOUND, "NoSuchBucketPolicy", "the bucket has no policy"))?;
        Ok(S3Response::new(GetBucketPolicyOutput { policy: Some(policy.text.clone()) }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STATEMENT: &str = r#"{"Effect":"Allow","Principal":"*","Action":"s3:GetObject","Resource":["arn:aws:s3:::b/p/*","arn:aws:s3:::b/a"]}"#;

    fn parse(old: &str, new: &str) -> Result<Policy, &'static str> {
        format!(r#"{{"Version":"2012-10-17","Statement":[{STATEMENT}]}}"#).replace(old, new).try_into()
    }

    #[test]
    fn a_policy_opens_its_names_and_its_prefixes() {
        for principal in [r#""*""#, r#"{"AWS":"*"}"#, r#"{"AWS":["*"]}"#] {
            let policy = parse(r#""*""#, principal).unwrap();
            assert_eq!(
                ["b/p/x/y", "b/a", "b/ab", "b/p", "c/p/x"].map(|it| policy.opens(it)),
                [true, true, false, false, false]
            );
        }
    }

    #[test]
    fn a_bucket_s_record_keeps_its_bytes() {
        let text = serde_json::Value::from(format!(r#"{{"Statement":{STATEMENT}}}"#));
        let stored = format!(r#"{{"created_unix_ms":1,"policy":{text}}}"#);
        let record: crate::catalog::BucketRecord = serde_json::from_str(&stored).unwrap();
        assert!(record.policy.as_ref().unwrap().opens("b/a") && serde_json::to_string(&record).unwrap() == stored);
    }

    #[test]
    fn a_policy_that_says_anything_else_is_refused() {
        for (old, new) in [
            ("Allow", "Deny"),
            (r#""Effect""#, r#""Effect":"Deny","Effect""#),
            (r#""Effect""#, r#""Condition":{},"Effect""#),
            (r#""*""#, r#"{"AWS":"*","Service":"x"}"#),
            (r#""*""#, r#"{"AWS":[]}"#),
            (r#""*""#, r#""ada""#),
            ("Principal", "NotPrincipal"),
            (r#""s3:GetObject""#, r#"["s3:GetObject","s3:ListBucket"]"#),
            ("GetObject", "GetObjectVersion"),
            ("GetObject", "Get*"),
            ("p/*", "*/p/*"),
            ("p/*", "p?/*"),
            ("p/*", "${aws:username}/*"),
            ("b/p/*", "b*"),
            ("b/a", "b"),
            ("2012", "2030"),
            (STATEMENT, ""),
            (STATEMENT, r#"[null,"Allow","*","s3:GetObject","arn:aws:s3:::b/*"]"#),
        ] {
            assert!(parse(old, new).is_err(), "{new}");
        }
        assert!(Policy::try_from(format!("[null,null,{STATEMENT}]")).is_err());
    }
}
