//! Keeps a replaced value for as long as an open scan can show it. That takes no write: a collector asks the nodes.
//!
//! No later scan can show it, so one full answer of "none" is final. A scan on a node that stays silent has lost its part anyway.

use crate::{BundleId, calls::Store};
use oncekv_types::{BundleName, Error, Key, PinnedBundles, Request, Response};
use std::collections::BTreeMap;

/// So many answers in a row may lack some node's, before it is taken to have no scan.
const MOST_PARTIAL_ANSWERS: u32 = 8;

#[derive(Clone, Default)]
pub(crate) struct Pin {
    /// The key of its manifest, once the bundle is known to have been replaced.
    pub object: Option<Key>,
    partial_answers: u32,
    pub has_ended: bool,
}

impl Store {
    pub(crate) async fn ask_for_pins(&self, pins: impl Iterator<Item = (BundleId, &mut Pin)>) -> Result<(), Error> {
        let name = |bundle: BundleId| BundleName(bundle.0.to_be_bytes());
        let open = pins.filter(|(_, pin)| !pin.has_ended && pin.object.is_some());
        let mut open = BTreeMap::from_iter(open.map(|(bundle, pin)| (name(bundle), pin)));
        let sought = Vec::from_iter(open.iter().filter_map(|(&name, pin)| Some((pin.object.clone()?, name))));
        if sought.is_empty() {
            return Ok(());
        }
        let PinnedBundles { bundles, is_partial } = match self.service().call(Request::PinnedBundles(sought)).await? {
            Response::PinnedBundles(pinned) => pinned,
            other => panic!("a request for pins was answered with {other:?}"),
        };
        bundles.iter().filter_map(|name| open.remove(name)).for_each(|pin| pin.partial_answers = 0);
        for pin in open.into_values() {
            pin.partial_answers += u32::from(is_partial);
            pin.has_ended = !is_partial || pin.partial_answers >= MOST_PARTIAL_ANSWERS;
        }
        Ok(())
    }
}
