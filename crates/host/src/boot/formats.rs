//! Makes each later format that the node hears of durable, and only then tells it so.

use super::REOPEN_AFTER;
use crate::inbox::Inbox;
use anyhow::Result;
use oncekv_node::Event;
use oncekv_types::Formats;
use std::{convert::Infallible, io};
use tokio::{sync::watch, task::spawn_blocking, time::sleep};

/// A full file system only delays it, since the node may go on in the format that it has.
pub async fn store_forever(
    mut heard: watch::Receiver<Formats>,
    mut stored: Formats,
    store: impl Fn(Formats) -> Result<()> + Clone + Send + 'static,
    inbox: &Inbox,
) -> Result<Infallible> {
    loop {
        let (formats, store) = (*heard.wait_for(|formats| *formats != stored).await?, store.clone());
        match spawn_blocking(move || store(formats)).await? {
            Err(error) if error.downcast_ref().map(io::Error::kind) == Some(io::ErrorKind::StorageFull) => {
                tracing::warn!("the file system has no room to store the cluster's format; trying again");
                sleep(REOPEN_AFTER).await;
                continue;
            }
            result => result?,
        }
        stored = formats;
        tracing::info!(required = %formats.required, active = %formats.active, "the cluster's format has risen");
        inbox.post(Event::FormatsStored(formats));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use anyhow::Context;
    use oncekv_types::Format;
    use parking_lot::Mutex;
    use std::{sync::Arc, time::Instant};

    #[tokio::test(start_paused = true)]
    async fn a_full_disk_delays_a_format_and_any_other_failure_ends_the_node() {
        let ((news, heard), inbox) = (watch::channel(Formats::at(Format(4))), Inbox::default());
        let failures = [Some(io::ErrorKind::StorageFull), Some(io::ErrorKind::StorageFull), None];
        let failures = Arc::new(Mutex::new(failures.into_iter().chain([Some(io::ErrorKind::PermissionDenied)])));
        let store = move |_| match failures.lock().next().expect("it goes on after a failure") {
            Some(kind) => Err(io::Error::from(kind)).context("cannot write"),
            None => Ok(news.send(Formats::at(Format(6)))?),
        };
        let Err(error) = store_forever(heard, Formats::at(Format(3)), store, &inbox).await;
        assert_eq!(error.downcast_ref().map(io::Error::kind), Some(io::ErrorKind::PermissionDenied));
        let mut told = Vec::new();
        inbox.take(&mut told, Instant::now(), None);
        assert!(matches!(told[..], [(Event::FormatsStored(formats), _)] if formats.active == Format(4)));
    }
}
