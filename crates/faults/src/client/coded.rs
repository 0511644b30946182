//! Sends some puts compressed, or as edits to an earlier value. The record has each as the put that it stands for.

use super::{Change, Client, Exchange, LARGE_BYTES};
use oncekv_history::Outcome;
use oncekv_types::{checksum, checksum_after, hash_bytes, patch_between};
use std::sync::atomic::Ordering::Relaxed;
use ureq::http::request::Builder;

impl Client {
    pub(super) fn note_codings(&self, sent: &Exchange) {
        let offer = sent.reply.as_ref().ok().and_then(|reply| reply.header("accept-encoding"));
        self.has_codings.fetch_or(offer.is_some(), Relaxed);
        self.has_base_checks.fetch_or(offer.is_some_and(|it| it.contains("oncekv-checked-edits")), Relaxed);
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
                let patch = patch_between(&base.bytes, value);
                if self.has_base_checks.load(Relaxed) && rand::random_bool(0.75) {
                    let check = checksum_after(checksum(&base.bytes), &patch);
                    ("oncekv-checked-edits", format!("{about} {check:x}"), patch)
                } else {
                    ("oncekv-edits", about, patch)
                }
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
