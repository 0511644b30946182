//! Serves a hot value on a node that has no replica of it, so that one document doesn't fill its replicas' links.
//!
//! Each such read still asks a replica for the key's item, and so is as linearizable as any. A version's bytes never change.

use crate::task::{Served, Shared};
use oncekv_service::{Request, Response};
use oncekv_types::{HotValues, Item, Key, Moment, Value, Version};

#[derive(Default)]
pub struct Hot(Shared<HotValues<Version, (Version, Value)>>);

impl Hot {
    pub fn on_tick(&self, now: Moment) {
        self.0.with(|values| values.age(now.0));
    }

    pub fn clear(&self) {
        self.0.with(|values| *values = HotValues::default());
    }

    /// `request` asks for the key's value, and `ask` takes any request to a replica.
    pub async fn get<F: Future<Output = Served<Response>>>(
        &self,
        key: Key,
        request: Request,
        ask: impl Fn(Request) -> F,
    ) -> Served<Response> {
        let room_bytes = if let Request::GetWithin { room_bytes, .. } = request { room_bytes } else { u32::MAX };
        let kept = self.0.with(|values| values.get(&key));
        if let Some((version, value)) = kept.filter(|(_, value)| value.size_bytes() <= room_bytes.into()) {
            let is_kept = |item: &Item| item.version == version && item.fingerprint == value.fingerprint();
            match ask(Request::Get { key: key.clone(), value: false }).await? {
                Response::Found { item, .. } if is_kept(&item) => {
                    return Ok(Response::Found { item, value: Some(value) });
                }
                _ => self.0.with(|values| values.forget(&key)),
            }
        }
        let response = ask(request).await?;
        if let Response::Found { item, value: Some(value) } = &response
            && value.fingerprint() == item.fingerprint
        {
            let kept = || (item.version, value.clone());
            self.0.with(|values| values.note_read(&key, item.version, value.size_bytes(), kept));
        }
        Ok(response)
    }
}
