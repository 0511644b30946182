//! Says who did what, in one line of JSON for each request that matters. No line has a secret or a signature.

use crate::{Route, traffic::OTHER};
use http::{HeaderValue, Method, StatusCode, Uri, header};
use oncekv_access::Credentials;
use oncekv_gate::Note;
use serde::Serialize;
use std::{
    collections::HashSet,
    net::IpAddr,
    sync::Mutex,
    time::{Duration, Instant},
};

/// A line that anyone can cause, or that a command causes again and again, is written once in this time.
const WINDOW: Duration = Duration::from_secs(10);
const MOST_REFUSALS_IN_A_WINDOW: usize = 100;
/// The only query parameters that are shown.
const PARAMETERS: [&str; 14] = [
    "all",
    "cors",
    "delete",
    "end",
    "lifecycle",
    "policy",
    "prefix",
    "renameObject",
    "start",
    "tagging",
    "uploads",
    "version",
    "versionId",
    "versioning",
];
/// Room for any key, percent-encoded.
const MOST_TARGET_BYTES: usize = 4096;

/// Each has all the requests of those before it.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub enum AuditLevel {
    /// Admins' requests, changes of buckets, refused access keys, and deletes of many keys or of a version.
    Admin,
    Writes,
    All,
}

pub struct Audit {
    node: String,
    level: AuditLevel,
    state: Mutex<State>,
}

struct State {
    write: Box<dyn FnMut(String) + Send>,
    serial: u64,
    window_began: Instant,
    /// Of refusals, and of the other lines that anyone can cause or that may repeat.
    written: [HashSet<Event>; 2],
}

/// What is kept of a request until its answer.
pub(crate) struct Asked {
    pub operation: &'static str,
    /// Unless it turns out to matter more.
    level: Option<AuditLevel>,
    pub method: Method,
    uri: Uri,
    host: Option<HeaderValue>,
    authorization: Option<HeaderValue>,
}

#[derive(Clone, PartialEq, Eq, Hash, Serialize)]
struct Event {
    access_key: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    token: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    prefixes: Option<Vec<String>>,
    address: Option<IpAddr>,
    operation: &'static str,
    method: String,
    host: String,
    target: String,
    status: u16,
    #[serde(skip_serializing_if = "Option::is_none")]
    remark: Option<String>,
}

#[derive(Serialize)]
struct Line<'a> {
    audit: u64,
    time: String,
    node: &'a str,
    #[serde(flatten)]
    event: &'a Event,
}

fn text(value: &Option<HeaderValue>) -> &str {
    value.as_ref().and_then(|value| value.to_str().ok()).unwrap_or_default()
}

fn shortened(text: &str) -> String {
    text[..text.floor_char_boundary(MOST_TARGET_BYTES)].into()
}

impl Asked {
    pub fn of_route<B>(route: Option<&Route>, request: &http::Request<B>) -> Self {
        let (operation, level) = route.map_or((OTHER, None), |route| (route.operation, route.audit));
        Self::of(operation, level, request)
    }

    pub fn of_s3<B>(operation: &'static str, request: &http::Request<B>) -> Self {
        let level = match operation {
            _ if request.method().is_safe() => AuditLevel::All,
            "s3_delete_many" | "s3_bucket" => AuditLevel::Admin,
            _ => AuditLevel::Writes,
        };
        Self::of(operation, Some(level), request)
    }

    fn of<B>(operation: &'static str, level: Option<AuditLevel>, request: &http::Request<B>) -> Self {
        let [host, authorization] = [header::HOST, header::AUTHORIZATION].map(|it| request.headers().get(it).cloned());
        Self { operation, level, method: request.method().clone(), uri: request.uri().clone(), host, authorization }
    }

    fn level(&self, note: &Note) -> Option<AuditLevel> {
        match self.operation {
            "delete" | "s3_delete" if self.names_version() => Some(AuditLevel::Admin),
            "batch" | "mirror_notes" if note.remark.is_some() => Some(AuditLevel::Admin),
            _ => self.level,
        }
    }

    fn names_version(&self) -> bool {
        self.parameters().any(|(name, _)| name.starts_with("version"))
    }

    /// Each name that can be read, with its pair as it was sent. One that can't hides no other.
    fn parameters(&self) -> impl Iterator<Item = (String, &str)> {
        let pairs = self.uri.query().unwrap_or_default().split('&');
        pairs.filter_map(|pair| Some((oncekv_api::decode_text(pair.split('=').next()?).ok()?, pair)))
    }

    /// The id that a refused request gave. Only its shape tells it from a secret, since clients mix the two up.
    fn claimed_key(&self) -> Option<String> {
        let places = [text(&self.authorization), self.uri.query().unwrap_or_default()];
        let mut words = places.into_iter().flat_map(|place| place.split(|it: char| !it.is_ascii_alphanumeric()));
        words.find(|word| Credentials::is_generated_id(word)).map(String::from)
    }

    fn target(&self) -> String {
        // A token or a secret may have been given in the id's place.
        if self.uri.path().strip_prefix("/v1/keys/").is_some_and(|id| !Credentials::is_generated_id(id)) {
            return "/v1/keys/".into();
        }
        let shown = self.parameters().filter(|(name, _)| PARAMETERS.contains(&&**name));
        let query = Vec::from_iter(shown.map(|(_, pair)| pair)).join("&");
        shortened(format!("{}?{query}", self.uri.path()).trim_end_matches('?'))
    }
}

impl Audit {
    /// `write` gets each line with its newline, and must not block.
    pub fn new(node: String, level: AuditLevel, write: impl FnMut(String) + Send + 'static) -> Self {
        let state =
            State { write: Box::new(write), serial: 0, window_began: Instant::now(), written: Default::default() };
        Self { node, level, state: state.into() }
    }

    pub(crate) fn record(&self, asked: &Asked, note: Note, status: StatusCode) {
        let is_refused = matches!(status, StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN);
        let level = asked.level(&note);
        if !is_refused && level.is_none_or(|level| level > self.level) {
            return;
        }
        // Whoever asks for every read gets the public ones too.
        let is_unproved = is_refused || (note.access_key.is_none() && level != Some(AuditLevel::All));
        let event = Event {
            access_key: note.access_key.map(|id| id.to_string()).or_else(|| asked.claimed_key()),
            token: note.token.as_ref().map(|token| token.id.clone()),
            prefixes: note.token.map(|token| token.prefixes.clone()),
            address: note.address,
            operation: asked.operation,
            method: shortened(asked.method.as_str()),
            host: shortened(text(&asked.host)),
            target: asked.target(),
            status: status.as_u16(),
            remark: note.remark,
        };
        let mut state = self.state.lock().expect("nothing panics under this lock");
        if state.window_began.elapsed() >= WINDOW {
            (state.window_began, state.written) = (Instant::now(), Default::default());
        }
        let may_repeat = is_unproved || (asked.operation == "other" && event.target.starts_with("/v1/maintenance"));
        let written = &mut state.written[usize::from(!is_refused)];
        let is_flood = is_unproved && written.len() >= MOST_REFUSALS_IN_A_WINDOW;
        if is_flood || (may_repeat && !written.insert(event.clone())) {
            return;
        }
        state.serial += 1;
        let time = humantime::format_rfc3339_millis(oncekv_runtime::time_of_day()).to_string();
        let line = Line { audit: state.serial, time, node: &self.node, event: &event };
        (state.write)(serde_json::to_string(&line).expect("it is only text and numbers") + "\n");
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::mpsc;

    /// How many lines these requests of S3 leave.
    fn lines(level: AuditLevel, requests: impl IntoIterator<Item = (&'static str, String, u16)>) -> usize {
        let (sender, lines) = mpsc::channel();
        let audit = Audit::new("n1".into(), level, move |line| sender.send(line).unwrap());
        for (operation, target, status) in requests {
            let method = if operation == "s3_get" { Method::GET } else { Method::DELETE };
            let request = http::Request::builder().method(method).uri(target).body(()).unwrap();
            let note = Note { address: None, access_key: None, token: None, remark: None };
            audit.record(&Asked::of_s3(operation, &request), note, status.try_into().unwrap());
        }
        lines.try_iter().count()
    }

    #[test]
    fn only_refusals_draw_on_the_allowance_of_refusals() {
        let many = |operation, status| (0..150).map(move |number| (operation, format!("/docs/{number}"), status));
        assert_eq!(lines(AuditLevel::All, many("s3_get", 200).chain(many("s3_get", 403).take(1))), 151);
        assert!(lines(AuditLevel::All, many("s3_delete", 400).chain(many("s3_get", 403))) >= 200);
    }

    #[test]
    fn a_parameter_that_cannot_be_read_does_not_hide_the_destruction_of_a_version() {
        assert_eq!(lines(AuditLevel::Admin, [("s3_delete", "/docs/a?versionId=1&x-id=%ff".into(), 204)]), 1);
    }
}
