//! The binary as its users meet it: each test starts a real `oncekv dev` cluster, and uses the API or the commands.

mod access;
mod api;
mod backup_faults;
mod backups;
mod bad_input;
mod client;
mod commands;
mod damage;
mod deltas;
mod dev;
mod edits;
mod files;
mod format;
mod gaps;
mod harness;
mod headers;
mod http;
mod on_call;
mod pauses;
mod purge;
mod registries;
mod relay;
mod revocation;
mod scans;
mod tar_archives;
mod transfers;
