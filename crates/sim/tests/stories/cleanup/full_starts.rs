//! Starts on a file system that has no room for the first checkpoint.

use crate::{fill, tell, version};
use oncekv_sim::{Damage, Load, Shape, secs};
use oncekv_storage::disk::LostSpan;

/// After damage to the index, any dead block may be the last copy of a value. Seed 53953 of release 0.3.0 came to this.
#[test]
fn a_node_with_a_damaged_index_starts_on_a_disk_that_files_of_zeros_have_filled() {
    tell(Shape::tiny(), |cluster| {
        fill(cluster, 0, 0..60, 16_000);
        (0..60).filter(|number| number % 4 > 0).for_each(|number| _ = cluster.delete(0, &Load::key(number)).unwrap());
        cluster.sleep(secs(10));
        cluster.kill(1);
        let mut media = cluster.machines[1].media();
        (0..6).for_each(|_| media.damage(&mut cluster.dice, Damage::ReplaceSegment));
        media.ruin_index(LostSpan { start: "k".into(), end: "l".into() });
        media.salvage_index(&mut cluster.dice);
        media.room_bytes = media.used_bytes();
        drop(media);

        cluster.start(1);
        cluster.sleep(secs(10));
        assert!(cluster.machines[1].is_up());
        version(cluster.get(1, &Load::key(0)));
        cluster.machines[1].restore_room();
    });
}
