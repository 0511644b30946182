//! Sends some puts compressed, or as edits to an earlier value. The record has each as the put that it stands for.

use super::{Change, Client, Exchange, LARGE_BYTES};
use oncekv_history::Outcome;
use oncekv_types::{checksum, hash_bytes, patch_between};
use std::sync::atomic::Ordering::Relaxed;
use ureq::http::request::Builder;

impl Client {
    pub(super) fn note_codings(&self, sent: &Exchange) {
        let is_offered = sent.reply.as_ref().is_ok_and(|reply| reply.header("accept-encoding").is_some());
        self.has_codings.fetch_or(is_offered, Relaxed);
    }

    /// `None` if the change is yet to be sent as it is. So the attempts at one put differ in their form.
    pub(super) fn send_coded(&self, request: Builder, change: &Change) -> Option<Exchange> {
        let value = change.value.as_deref().filter(|value| change.patch.is_none() && value.len() <= LARGE_BYTES)?;
        if !self.has_codings.load(Relaxed) || rand::random_bool(0.25) {
            return None;
        }
        let about = format!("{} {:x}", value.len(), checksum(value));
        let (coding, about, body) = match &change.base {
            Some(base) => {
                let about = format!("{about} {:x} {}", hash_bytes(0, value), base.version);
                ("oncekv-edits", about, patch_between(&base.bytes, value))
            }
            None => ("oncekv-zstd", about, oncekv_codec::compress_to_send(value)?.into()),
        };
        let sent = self.send(request.header("content-encoding", coding).header("oncekv-value", about), &body);
        let needs_value = sent.reply.as_ref().is_ok_and(|it| it.status == 409 && it.text().contains("needs_value"));
        if needs_value && change.base.is_some() {
            self.add_write(change, &sent, |_| Some(Outcome::Refused));
            return None;
        }
        Some(sent)
    }
}
