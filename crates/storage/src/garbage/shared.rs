//! An extent that has moved to another key, or that several share, dies once under each, as pins may need it under any.
//! It comes free after the last of those deaths, and costs the pins nothing while some key still has it.

use crate::model::Extent;
use std::collections::BTreeMap;

#[derive(Clone, Copy)]
struct Deaths {
    /// Those that are still to come, as far as is known.
    coming: u32,
    /// Those that have come, and have yet to be buried.
    unburied: u32,
    /// Those of them that a pin is known to need.
    held: u32,
}

/// It has an extent only while one of its deaths has yet to be buried.
#[derive(Clone, Default)]
pub struct SharedExtents(BTreeMap<Extent, Deaths>);

impl SharedExtents {
    pub fn add_owner(&mut self, extent: Extent) {
        self.0.entry(extent).or_insert(Deaths { coming: 1, unburied: 0, held: 0 }).coming += 1;
    }

    /// Returns whether it has become a cost to the pins that hold it.
    pub fn die(&mut self, extent: Extent) -> bool {
        let Some(deaths) = self.0.get_mut(&extent) else { return false };
        (deaths.coming, deaths.unburied) = (deaths.coming - 1, deaths.unburied + 1);
        deaths.coming == 0 && deaths.held > 0
    }

    /// Returns whether that was its last death.
    pub fn bury(&mut self, extent: Extent) -> bool {
        let Some(deaths) = self.0.get_mut(&extent) else { return true };
        deaths.unburied -= 1;
        deaths.unburied == 0 && self.0.remove(&extent).is_some_and(|deaths| deaths.coming == 0)
    }

    /// Returns whether the pins' cost has changed by its size.
    pub fn set_held(&mut self, extent: Extent, is_held: bool) -> bool {
        let Some(deaths) = self.0.get_mut(&extent) else { return true };
        deaths.held = if is_held { deaths.held + 1 } else { deaths.held - 1 };
        deaths.coming == 0 && deaths.held == u32::from(is_held)
    }

    pub fn is_live(&self, extent: Extent) -> bool {
        self.0.get(&extent).is_some_and(|deaths| deaths.coming > 0)
    }
}
