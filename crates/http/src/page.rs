//! The status page's files, and the API's description. They hold no data, so anyone may fetch them.

use crate::body::{self, Reply};
use http::{HeaderValue, header};

const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; \
                      form-action 'none'; base-uri 'none'; frame-ancestors 'none'";

pub fn file(path: &str) -> Option<Reply> {
    let mut reply = match path {
        "/" => body::text("text/html; charset=utf-8", include_str!("../assets/status.html")),
        "/status.js" => body::text("text/javascript; charset=utf-8", include_str!("../assets/status.js")),
        "/plot.js" => body::text("text/javascript; charset=utf-8", include_str!("../assets/plot.js")),
        "/status.css" => body::text("text/css; charset=utf-8", include_str!("../assets/status.css")),
        "/openapi.json" => body::text("application/json", include_str!("../assets/openapi.json")),
        _ => return None,
    };
    reply.headers_mut().insert(header::CONTENT_SECURITY_POLICY, HeaderValue::from_static(POLICY));
    Some(reply)
}
