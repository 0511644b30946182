//! Makes the table of [`owners`] agree with the items again. The rest of a salvage then sees one owner for each extent.

use super::{Loss, Spans, rebuild::commit_if_due, walk::Walk};
use crate::{
    Result,
    disk::Disk,
    format::{Table, rows},
    index::Index,
    model::{Record, Slot},
    owners::{self, BlobName},
};
use oncekv_types::Key;

/// It reads the whole table, and all items only if the table itself has lost rows. It may be repeated. Blocks.
pub fn mend_owners(disk: &dyn Disk, index: &mut Index, loss: &Loss, step_bytes: u64) -> Result<()> {
    let (view, lost_items) = (index.view().clone(), loss.within(Table::Items));
    for row in owners::all(&view) {
        let (name, key) = row?;
        if loss.hides_owners() {
            owners::remove(index, name, &key);
        } else if lost_items.contains(key.raw()) {
            mend_owner(index, name, &key)?;
        }
        commit_if_due(disk, index, step_bytes)?;
    }
    if loss.hides_owners() {
        let mut walk = Walk::new(&view, (Table::Items, &Spans::all()), step_bytes, |_, (key, row), shared| {
            let record = rows::record(&row)?;
            shared.extend(record.slots().filter(|slot| slot.is_shared).map(|slot| (slot.clone(), Key::from_raw(&key))));
            Ok(())
        });
        while let Some(shared) = walk.step(disk, &view)? {
            for (slot, key) in shared {
                owners::add(index, &slot, &key);
                commit_if_due(disk, index, step_bytes)?;
            }
        }
    }
    // What follows reads the list of extents from the tables.
    commit_if_due(disk, index, 0)
}

fn slot_named(record: &Record, name: BlobName) -> Option<&Slot> {
    record.slots().find(|slot| owners::name_of(slot) == Some(name))
}

/// The key's record may be gone, or from before it had the blob, or from before it shared that.
fn mend_owner(index: &mut Index, name: BlobName, key: &Key) -> Result<()> {
    if let Some(record) = index.view().item(key)?
        && let Some(slot) = slot_named(&record, name)
    {
        index.set_item(key, Some(record.with_place(slot, Slot { is_shared: true, ..slot.clone() })));
    } else {
        owners::remove(index, name, key);
    }
    // If the next lacks the blob too, its own turn lists it.
    let least = owners::of(index.view(), name).next().transpose()?;
    if let Some(least) = &least
        && let Some(slot) = index.view().item(least)?.as_ref().and_then(|record| slot_named(record, name))
    {
        owners::list_under(index, slot, least);
    }
    Ok(())
}
