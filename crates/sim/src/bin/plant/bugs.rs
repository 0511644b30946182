//! The bugs. Each is a substitution in the product's source.

pub struct Bug {
    pub name: &'static str,
    /// A file, text that it has exactly once, and what replaces that.
    pub edit: (&'static str, &'static str, &'static str),
}

pub const BUGS: [Bug; 7] = [
    Bug {
        name: "acknowledge-before-sync",
        edit: (
            "crates/replication/src/durable.rs",
            "self.ballot_lsn } else { self.last_lsn }",
            "self.ballot_lsn } else { self.ballot_lsn }",
        ),
    },
    Bug {
        name: "read-without-quorum",
        edit: ("crates/node/src/request/read.rs", "range.has_quorum(agrees)", "true || range.has_quorum(agrees)"),
    },
    Bug {
        name: "move-pointer-blindly",
        edit: ("crates/storage/src/rewrite.rs", "if old.item.version == from.version && old.place == from.place", ""),
    },
    Bug {
        name: "free-before-checkpoint",
        edit: (
            "crates/storage/src/checkpoint.rs",
            "fn release_unread(&mut self) {",
            "fn release_unread(&mut self) {
                self.checkpoints.unread.push_back((self.last_job, std::mem::take(&mut self.checkpoints.dead)));",
        ),
    },
    Bug {
        name: "vote-from-old-disk",
        edit: ("crates/replication/src/group.rs", "(ballot.cleared != epoch)", "(ballot.cleared != epoch && !stored)"),
    },
    Bug {
        name: "scan-at-different-moments",
        edit: ("crates/node/src/request/scan.rs", "if parts.len() == 1 && !hold {", "if !hold {"),
    },
    Bug {
        name: "recover-drops-a-key",
        edit: (
            "crates/node/src/recovery/force.rs",
            "self.store.needing_repair(span, usize::MAX)?",
            "Vec::from_iter(self.store.view().items(span).flatten().take(1).map(|(key, _)| key))",
        ),
    },
];
