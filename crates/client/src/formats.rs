//! The cluster's active format. A node of an earlier release may ignore a header that it doesn't know, so a write that
//! has one is sent only once its format is known to be active.

use crate::{Client, ClusterStatus, Error};
use oncekv_types::Format;
use std::{
    sync::atomic::Ordering::Relaxed,
    time::{Duration, Instant},
};

const LOOK_EVERY: Duration = Duration::from_millis(200);

impl Client {
    /// A format stays active, so a yes is remembered. A no takes the word of every node that is up, since one's disk may
    /// be from before an upgrade.
    #[doc(hidden)]
    pub async fn has_format(&self, wanted: Format) -> Result<bool, Error> {
        let began = Instant::now();
        while self.0.active_format.load(Relaxed) < wanted.0 {
            let status = self.status().await?;
            let active = status.formats().active;
            self.0.active_format.fetch_max(active.0, Relaxed);
            if active >= wanted {
                break;
            }
            if has_every_format(&status) {
                return Ok(false);
            }
            if began.elapsed() >= self.0.deadline.map_or(self.0.timeout, |deadline| deadline.min(self.0.timeout)) {
                return Err(Error::Unavailable("the cluster's format is unknown".into()));
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
        Ok(true)
    }

    /// Fails as a node of this release would.
    pub(crate) async fn need_format(&self, wanted: Format) -> Result<(), Error> {
        if self.has_format(wanted).await? {
            return Ok(());
        }
        let message = format!("this write needs format {wanted}; run `oncekv finish-upgrade`");
        Err(Error::Refused { status: 409, code: "old_format".into(), message })
    }
}

fn has_every_format(status: &ClusterStatus) -> bool {
    let mut up = status.nodes.iter().filter(|node| node.up).peekable();
    status.complete && up.peek().is_some() && up.all(|node| node.metrics.formats.active != Format::default())
}
