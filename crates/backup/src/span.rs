//! The keys that one archive, or one part of a mirror, stands for.

pub use oncekv_api::Span;
use oncekv_client::{Client, Error, Scan};

pub fn scan(span: &Span, client: &Client, prefix: &str) -> Scan {
    let scan = client.scan(prefix).start(&span.start);
    if span.end.is_empty() { scan } else { scan.end(&span.end) }
}

/// Whether `recover` may have lost any of the scan's keys since the point. Nothing else ends one that does without deletes.
pub async fn is_recovered_since(scan: Scan, point: &str) -> Result<bool, Error> {
    match scan.limit(1).since(point).may_miss_deletes().await {
        Err(error) if error.is_point_gone() => Ok(true),
        opened => opened.map(|_| false),
    }
}
