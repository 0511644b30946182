//! The keys that one archive, or one part of a mirror, stands for.

pub use oncekv_api::Span;
use oncekv_client::{Client, Scan};

pub fn scan(span: &Span, client: &Client, prefix: &str) -> Scan {
    let scan = client.scan(prefix).start(&span.start);
    if span.end.is_empty() { scan } else { scan.end(&span.end) }
}
