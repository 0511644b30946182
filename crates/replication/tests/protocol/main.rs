//! The protocol, as transcripts. In each `.txt` file here a line that starts with `>` is a command, one that starts
//! with `#` is a comment, and the others are what follows from the command. `UPDATE_EXPECT=1` writes those anew; read
//! the difference.
//!
//! A transcript begins with n1 leading n2 and n3 in term 2. Messages arrive at once, and disks sync at once.
//!
//! | Command | Effect |
//! |---|---|
//! | `put N`, `read N`, `stand N`, `park N`, `hand-over N M`, `move N ADD REMOVE` | Asks that of the node |
//! | `tick COUNT` | Tenths of a second pass |
//! | `cut N`, `heal` | Cuts a node off; ends all cuts |
//! | `stall N`, `sync N` | Its disk stops syncing; goes on |
//! | `kill N`, `start N`, `reboot N` | `reboot` starts it without its witness |
//! | `damage N` | Its replica is no longer whole |
//! | `spoil N` | It can't relay the value of its last entry |
//! | `slow N`, `fast N` | Its relays wait for their values; go on |
//! | `jam N M` | Entries and heartbeats from N don't reach M, until `heal` |
//! | `unjam N` | They do, late |
//! | `sever N M` | Nothing passes between those two, until `heal` |
//! | `outrun N` | The leader commits what its followers alone have synced |
//! | `unreadable N` | It finds the value of its last entry damaged |
//! | `lose N` | As `roll-back`, and it knows that it has lost records |
//! | `save N` | Keeps an image of its disk |
//! | `wipe N`, `roll-back N` | Starts it empty; on that image |
//! | `put-back N` | Swaps its disk with that image, and starts it with the witness of that time |
//! | `excuse N`, `excuse-nobody` | An operator vouches for the disks of the others; that lapses |
//! | `status` | Shows each replica |
//! | `quietly COMMAND` | Leaves out the messages |

mod cluster;
mod node;
mod show;

use cluster::Cluster;
use std::{fs, path::Path};

fn replay(name: &str) {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/protocol").join(name).with_extension("txt");
    let (mut cluster, mut transcript) = (Cluster::new(), String::new());
    for line in fs::read_to_string(&path).unwrap().lines() {
        if line.is_empty() || line.starts_with(['#', '>']) {
            transcript += &format!("{line}\n");
        }
        if let Some(command) = line.strip_prefix('>') {
            let words: Vec<_> = command.split_whitespace().collect();
            transcript.extend(cluster.run(&words).iter().map(|line| format!("  {line}\n")));
        }
    }
    expect_test::expect_file![path].assert_eq(&transcript);
}

macro_rules! transcripts {
    ($($name:ident),* $(,)?) => {$(
        #[test]
        fn $name() {
            replay(stringify!($name));
        }
    )*};
}

transcripts![
    sync_before_send,
    unsynced_commit,
    unsynced_commit_fenced,
    unsynced_commit_damaged,
    failover,
    cut_off_leader,
    no_commit,
    hand_over,
    move_replica,
    old_disk,
    fence,
    yielding,
    yielding_ends,
    suspension,
    excuse,
    excuse_refused,
    parking,
    release,
    relay,
    relay_diverged,
    relay_overwritten,
    give_way,
    gaps,
    gap_closes,
    empty_disks,
];
