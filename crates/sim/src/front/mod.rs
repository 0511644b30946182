//! Runs the real HTTP and S3 front ends on each node, with their collector and their access keys, for clients that speak HTTP.
//!
//! | File | Its job |
//! |---|---|
//! | `runtime.rs` | A Tokio runtime that moves only with its node's clock |
//! | `server.rs` | One process's front ends, and their calls to its node |
//! | `shared.rs` | The shared connection that half of a process's requests come on |
//! | `client.rs` | Clients, as `async` functions |
//! | `sites/` | A second cluster, and the mirror between the two |
//! | The others | What clients do, and what each may expect |

mod access;
mod client;
mod copies;
mod expiry;
mod large;
mod lifecycles;
mod listings;
mod locks;
mod objects;
mod public;
mod retries;
mod rules;
mod runtime;
mod s3;
mod server;
mod shared;
mod sites;
mod versioning;

use crate::{Cluster, Load, Nemesis, ms, secs};
use client::Clients;
use oncekv_service::{Request, Response};
use oncekv_types::{Change, Condition, Key, Scan, ScanEntry, Space, Span, Write};
use server::Servers;

/// Begins the names of the keys that go through front ends. The load's own record leaves those out.
const PREFIX: &str = "front-";

#[derive(Default)]
pub(crate) struct FrontEnds {
    servers: Servers,
    clients: Clients,
    /// In a run of two sites.
    far: Option<Box<Cluster>>,
}

pub(crate) fn is_front_key(key: &Key) -> bool {
    key.name().starts_with(PREFIX)
}

/// Whether a front end's client uses it in batches.
pub(crate) fn is_batched(key: &Key) -> bool {
    key.name()
        .strip_prefix(PREFIX)
        .is_some_and(|rest| ["copies/", "renamed/", "locked/"].iter().any(|it| rest.starts_with(it)))
}

/// Whether a mirror or a restore may install it.
pub(crate) fn is_copied(key: &Key) -> bool {
    [sites::prefix(), sites::standby_folder()].iter().any(|prefix| key.name().starts_with(prefix))
}

impl Cluster {
    /// The usual load and faults, while clients use some of the front ends' protocols too.
    pub(crate) fn rampage_with_front_ends(&mut self) {
        self.start_servers();
        let chosen = self.dice.pick(&[0b0001, 0b0010, 0b0100, 0b1000, 0b1111]);
        if self.dice.chance(60) {
            // A change of the rules takes seconds, and so does an expiry.
            self.shape.fault_time += secs(15);
            self.spawn_client(expiry::change_lives);
            self.spawn_client(lifecycles::remake_buckets);
            self.spawn_client(versioning::use_versions);
            self.spawn_client(listings::list_beside_renames);
            self.spawn_client(locks::lock_beside_writes);
        }
        let [large, access, objects, retries] = [0, 1, 2, 3].map(|bit| chosen >> bit & 1 == 1);
        if large {
            self.spawn_client(large::use_large_values);
        }
        if access {
            self.spawn_client(access::revoke_keys_in_use);
            self.spawn_client(rules::switch_history);
        }
        if objects {
            self.spawn_client(objects::race_on_objects);
            self.spawn_client(listings::list_versions_of_odd_names);
            self.spawn_client(public::open_and_close_a_prefix);
            self.spawn_client(objects::race_puts_with_deletions_of_buckets);
        }
        if retries {
            self.spawn_client(retries::repeat_calls);
        }
        self.draw_upgrade();
        Nemesis::default().rampage(self);
        self.set_load(None);
        self.await_clients();
        // The parts of abandoned uploads would stay for a day.
        self.eventually("no progress", |cluster| cluster.delete_internal("s3/"));
    }

    /// For stories: a client deletes buckets that have lifecycles, and uses their names again, while `faults` runs.
    pub fn remake_buckets_beside(&mut self, faults: impl FnOnce(&mut Self)) {
        self.start_servers();
        self.spawn_client(lifecycles::remake_buckets);
        self.set_load(Some(Load { gap: secs(1)..secs(2), ..Load::default() }));
        faults(self);
        self.set_load(None);
        self.await_clients();
    }

    fn await_clients(&mut self) {
        self.calm_clients();
        let deadline = self.now + secs(900);
        while self.has_clients() {
            assert!(self.now < deadline, "no progress: a front end's client has not finished");
            self.sleep(ms(200));
        }
        self.stop_servers();
        self.wait_for_all_calls();
    }

    fn list_internal(&mut self, prefix: &str) -> Result<Vec<ScanEntry>, String> {
        let (node, span) = (self.any_node(), Span::prefix(Key::new(Space::Internal, prefix)));
        let list = Request::List { scan: Scan::of(span), entries: 1000, room_bytes: None };
        let Ok(Response::Page(page)) = self.call(node, list) else { return Err(format!("{prefix} is not listed")) };
        Ok(page.entries)
    }

    /// The status counts their bytes, which no scan of users' keys has.
    fn delete_internal(&mut self, prefix: &str) -> Result<(), String> {
        self.list_internal(prefix)?.into_iter().try_for_each(|entry| {
            let node = self.any_node();
            let delete = Request::Write(Write::new(entry.key().clone(), Change::Delete, Condition::default()));
            self.call(node, delete).map(drop).map_err(|error| format!("a delete in {prefix} got {error:?}"))
        })
    }
}
