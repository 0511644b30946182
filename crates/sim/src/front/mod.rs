//! Runs the real HTTP and S3 front ends on each node, with their collector and their access keys, for clients that speak HTTP.
//!
//! | File | Its job |
//! |---|---|
//! | `runtime.rs` | A Tokio runtime that moves only with its node's clock |
//! | `server.rs` | One process's front ends, and their calls to its node |
//! | `client.rs` | Clients, as `async` functions |
//! | `large.rs`, `access.rs`, `objects.rs`, `retries.rs` | What clients do, and what each may expect |

mod access;
mod client;
mod large;
mod objects;
mod retries;
mod runtime;
mod s3;
mod server;

use crate::{Cluster, Nemesis, ms, secs};
use client::Clients;
use oncekv_types::Key;
use server::Servers;

/// Begins the names of the keys that go through front ends. The load's own record leaves those out.
const PREFIX: &str = "front-";

#[derive(Default)]
pub(crate) struct FrontEnds {
    servers: Servers,
    clients: Clients,
}

pub(crate) fn is_front_key(key: &Key) -> bool {
    key.name().starts_with(PREFIX)
}

impl Cluster {
    /// The usual load and faults, while clients use some of the front ends' protocols too.
    pub(crate) fn rampage_with_front_ends(&mut self) {
        self.start_servers();
        let chosen = self.dice.pick(&[0b0001, 0b0010, 0b0100, 0b1000, 0b1111]);
        let [large, access, objects, retries] = [0, 1, 2, 3].map(|bit| chosen >> bit & 1 == 1);
        if large {
            self.spawn_client(large::use_large_values);
        }
        if access {
            self.spawn_client(access::revoke_keys_in_use);
        }
        if objects {
            self.spawn_client(objects::race_on_objects);
            self.spawn_client(objects::race_puts_with_deletions_of_buckets);
        }
        if retries {
            self.spawn_client(retries::repeat_calls);
        }
        Nemesis::default().rampage(self);
        self.set_load(None);
        self.calm_clients();
        let deadline = self.now + secs(900);
        while self.has_clients() {
            assert!(self.now < deadline, "no progress: a front end's client has not finished");
            self.sleep(ms(200));
        }
        self.stop_servers();
    }
}
