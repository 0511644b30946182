//! The bugs that CI plants in turn.

/// Each was caught within the first 40 seeds. Any change to the node draws all seeds anew, so a rarer one would at
/// times get past CI's 2,000.
const COMMON: &[&str] = &[
    "read-without-quorum",
    "move-pointer-blindly",
    "free-a-shared-block",
    "free-before-checkpoint",
    "header-in-an-unnamed-annex",
    "free-the-base",
    "ship-no-base",
    "overlook-a-changed-key",
];

pub fn of(size: usize, turn: usize) -> impl Iterator<Item = &'static str> {
    COMMON.iter().copied().cycle().skip(turn * size % COMMON.len()).take(size)
}

#[test]
fn successive_turns_plant_every_common_bug() {
    let planted = Vec::from_iter((0..COMMON.len()).flat_map(|turn| of(3, turn)));
    for name in COMMON {
        assert!(planted.contains(name) && crate::BUGS.iter().any(|bug| bug.name == *name), "{name}");
    }
}
