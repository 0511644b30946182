//! Says so when a backup fails because nodes end its scans for their space, or can't read a value. A stream that breaks off can't tell why.

use crate::{
    probe::name_unreadable,
    save::Job,
    span::Span,
    threads::{may_pass, retrying, wait},
};
use anyhow::{Result, anyhow};
use oncekv_client::ClusterStatus;

/// After so many, the next would end in the same way.
const MOST_ENDED_ATTEMPTS: u32 = 2;
const CAUSE: &str =
    "A scan keeps the values that are overwritten while it lasts, and nodes have ended scans for lack of that space";

pub fn scans_ended(status: &ClusterStatus) -> u64 {
    status.nodes.iter().filter_map(|node| node.metrics.disk.scans_ended_for_space_total).sum()
}

/// [`retrying`], for `work` that scans the span.
pub fn retrying_scan<T>(job: &Job, span: &Span, advice: &str, mut work: impl FnMut() -> Result<T>) -> Result<T> {
    let (mut ended, mut ended_attempts) = (job.scans_ended_before, 0);
    let outcome = retrying(|| match work() {
        Err(error) if may_pass(&error) => {
            let now = wait(job.client.status()).map_or(ended, |status| scans_ended(&status));
            ended_attempts += u32::from(std::mem::replace(&mut ended, now) < now);
            if ended_attempts < MOST_ENDED_ATTEMPTS { Err(error) } else { Ok(Err(error)) }
        }
        outcome => Ok(outcome),
    });
    outcome.flatten().map_err(|error| match error {
        _ if ended_attempts > 0 => anyhow!("{error:#}. {CAUSE}. {advice}"),
        _ if may_pass(&error) && name_unreadable(&job.client, &job.site, job.scan(span)).is_ok_and(|count| count > 0) => {
            anyhow!("{error:#}. Destroy the unreadable versions that are named above, with `oncekv rm KEY --version VERSION`")
        }
        _ => error,
    })
}
