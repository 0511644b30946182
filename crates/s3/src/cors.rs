//! A bucket's CORS rules, which say what other sites' pages may send to it. A request still needs its signature.

use crate::{
    call::{Call, Reply, span},
    error::custom,
    error::denied,
    screen,
};
use http::{HeaderMap, HeaderValue, Method, StatusCode, header};
use oncekv_access::Role;
use s3s::{S3Response, dto::*, s3_error};
use serde::{Deserialize, Serialize};

const MAX_RULES: usize = 100;
/// Of a bucket's rules, as JSON. Amazon has the same limit for their XML.
const MAX_RULES_BYTES: usize = 64 << 10;
/// Each that a preflight asks about is compared with every pattern, for anyone.
const MAX_ASKED_HEADERS: usize = 100;
const METHODS: [&str; 5] = ["GET", "HEAD", "PUT", "POST", "DELETE"];
const REQUEST_METHOD: &str = "access-control-request-method";
const REQUEST_HEADERS: &str = "access-control-request-headers";

#[derive(Clone, Serialize, Deserialize)]
pub struct Rule {
    id: Option<String>,
    /// Each of these, and of `headers`, may have one `*` for any text.
    origins: Vec<String>,
    methods: Vec<String>,
    headers: Vec<String>,
    exposed: Vec<String>,
    max_age_seconds: Option<i32>,
}

fn fits(pattern: &str, text: &str) -> bool {
    let Some((start, end)) = pattern.split_once('*') else { return pattern.eq_ignore_ascii_case(text) };
    let text = text.as_bytes();
    text.len() >= start.len() + end.len()
        && text[..start.len()].eq_ignore_ascii_case(start.as_bytes())
        && text[text.len() - end.len()..].eq_ignore_ascii_case(end.as_bytes())
}

/// The headers that let a page see the answer to this request, or send the one that this preflight asks about.
/// `None` unless a rule allows it.
pub fn permit(rules: &[Rule], method: &Method, request: &HeaderMap) -> Option<HeaderMap> {
    let origin = screen::text(request, "origin")?;
    let (method, asked) = match *method {
        Method::OPTIONS => (screen::text(request, REQUEST_METHOD)?, screen::text(request, REQUEST_HEADERS)),
        _ => (method.as_str(), None),
    };
    let names = Vec::from_iter(asked.unwrap_or_default().split(',').map(str::trim).filter(|name| !name.is_empty()));
    if names.len() > MAX_ASKED_HEADERS {
        return None;
    }
    let rule = rules.iter().find(|rule| {
        rule.origins.iter().any(|pattern| fits(pattern, origin))
            && rule.methods.iter().any(|allowed| allowed == method)
            && names.iter().all(|name| rule.headers.iter().any(|pattern| fits(pattern, name)))
    })?;
    let anyone = rule.origins.iter().any(|pattern| pattern == "*");
    let lines = [
        (header::ACCESS_CONTROL_ALLOW_ORIGIN, if anyone { "*" } else { origin }.into()),
        (header::ACCESS_CONTROL_ALLOW_CREDENTIALS, if anyone { "" } else { "true" }.into()),
        (header::ACCESS_CONTROL_ALLOW_METHODS, rule.methods.join(", ")),
        (header::ACCESS_CONTROL_ALLOW_HEADERS, names.join(", ")),
        (header::ACCESS_CONTROL_EXPOSE_HEADERS, rule.exposed.join(", ")),
        (header::ACCESS_CONTROL_MAX_AGE, rule.max_age_seconds.map(|it| it.to_string()).unwrap_or_default()),
    ];
    let lines = lines.into_iter().filter(|(_, text)| !text.is_empty());
    lines.map(|(name, text)| Some((name, HeaderValue::try_from(text).ok()?))).collect()
}

/// For every answer from a bucket that has rules. Or a cache would give a page the answer that a plain link got.
pub fn vary() -> (header::HeaderName, HeaderValue) {
    (header::VARY, HeaderValue::from_static("Origin, Access-Control-Request-Headers, Access-Control-Request-Method"))
}

pub fn refuse_preflight(request: &HeaderMap) -> s3s::S3Error {
    if !request.contains_key(header::ORIGIN) || !request.contains_key(REQUEST_METHOD) {
        return custom(StatusCode::BAD_REQUEST, "BadRequest", "a preflight needs Origin and a method to ask about");
    }
    custom(StatusCode::FORBIDDEN, "AccessForbidden", "no CORS rule of the bucket allows this request")
}

/// Says what is wrong with a bucket's rules, if anything.
pub fn check(rules: &[Rule]) -> Result<(), &'static str> {
    if rules.len() > MAX_RULES {
        return Err("a bucket has at most 100 CORS rules");
    }
    for rule in rules {
        if !rule.methods.iter().all(|method| METHODS.contains(&method.as_str())) {
            return Err("a CORS rule's methods are GET, HEAD, PUT, POST and DELETE");
        }
        if rule.origins.iter().chain(&rule.headers).any(|pattern| pattern.matches('*').count() > 1) {
            return Err("an allowed origin or header may have at most one *");
        }
        if rule.exposed.iter().any(|name| header::HeaderName::try_from(name).is_err()) {
            return Err("an exposed header is not a valid name");
        }
    }
    Ok(())
}

/// Only for new rules, so that a backup of larger ones can be restored.
fn check_size(rules: &[Rule]) -> Result<(), &'static str> {
    let size_bytes = serde_json::to_vec(rules).expect("they are only texts").len();
    (size_bytes <= MAX_RULES_BYTES).then_some(()).ok_or("a bucket's CORS rules may take at most 64 KiB")
}

impl From<CORSRule> for Rule {
    fn from(rule: CORSRule) -> Self {
        Self {
            id: rule.id,
            origins: rule.allowed_origins,
            methods: rule.allowed_methods,
            headers: rule.allowed_headers.unwrap_or_default(),
            exposed: rule.expose_headers.unwrap_or_default(),
            max_age_seconds: rule.max_age_seconds,
        }
    }
}

impl From<Rule> for CORSRule {
    fn from(rule: Rule) -> Self {
        Self {
            id: rule.id,
            allowed_origins: rule.origins,
            allowed_methods: rule.methods,
            allowed_headers: Some(rule.headers),
            expose_headers: Some(rule.exposed),
            max_age_seconds: rule.max_age_seconds,
        }
    }
}

impl Call<'_> {
    pub async fn put_bucket_cors(&self, input: PutBucketCorsInput) -> Reply<PutBucketCorsOutput> {
        self.grant.require_span(Role::ReadWrite, &span(&input.bucket, "")).map_err(denied)?;
        let rules = input.cors_configuration.cors_rules;
        if !(1..=MAX_RULES).contains(&rules.len()) {
            return Err(s3_error!(MalformedXML, "a bucket has 1 to {MAX_RULES} CORS rules"));
        }
        let rules = Vec::from_iter(rules.into_iter().map(Rule::from));
        check_size(&rules).and(check(&rules)).map_err(|problem| s3_error!(InvalidRequest, "{problem}"))?;
        self.set_cors(&input.bucket, rules).await?;
        Ok(S3Response::new(PutBucketCorsOutput {}))
    }

    pub async fn delete_bucket_cors(&self, input: DeleteBucketCorsInput) -> Reply<DeleteBucketCorsOutput> {
        self.grant.require_span(Role::ReadWrite, &span(&input.bucket, "")).map_err(denied)?;
        self.set_cors(&input.bucket, Vec::new()).await?;
        Ok(S3Response::new(DeleteBucketCorsOutput {}))
    }

    pub async fn get_bucket_cors(&self, input: GetBucketCorsInput) -> Reply<GetBucketCorsOutput> {
        let rules = self.require_bucket(&input.bucket).await?.cors;
        if rules.is_empty() {
            return Err(custom(StatusCode::NOT_FOUND, "NoSuchCORSConfiguration", "the bucket has no CORS rules"));
        }
        Ok(S3Response::new(GetBucketCorsOutput { cors_rules: Some(rules.iter().cloned().map(Into::into).collect()) }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn allowing(headers: Vec<String>) -> [Rule; 1] {
        let (origins, methods) = (vec!["https://*.Example".into()], vec!["GET".into()]);
        [Rule { id: None, origins, methods, headers, exposed: Vec::new(), max_age_seconds: None }]
    }

    #[test]
    fn a_preflight_and_its_rules_name_only_so_many_headers() {
        let is_permitted = |origin: &str, names: usize| {
            let lines = [("origin", origin), (REQUEST_METHOD, "GET"), (REQUEST_HEADERS, &"X-a,".repeat(names))];
            let request = lines.map(|(name, text)| (name.parse().unwrap(), text.parse().unwrap()));
            permit(&allowing(vec!["x-*".into()]), &Method::OPTIONS, &HeaderMap::from_iter(request)).is_some()
        };
        assert!(is_permitted("https://app.example", 100) && !is_permitted("https://app.example", 101));
        assert!(!is_permitted("https://example", 1) && !is_permitted("http://app.example", 1));
        let is_taken = |names| check_size(&allowing(vec!["a".into(); names])).is_ok();
        assert!(is_taken(1000) && !is_taken(90_000));
    }
}
