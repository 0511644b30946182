//! Aged nodes of any size on one machine. Their values have a length and a place, and are sent and checked, but
//! are never stored. See `docs/internals/scale.md`.
//!
//! ```sh
//! cargo run --release -p oncekv-host --features phantom --example full_size -- DIR NODES KEYS [TRIAL]...
//! ```
//!
//! It makes the nodes in `DIR` unless they are there, and then runs the trials: by default all but `salvage-all` and `mass-delete`.
//! Those need three nodes. Two others need only one: `rate:10000:5000:40:60` makes 10,000 puts of 40 KB and 5,000 gets a second for
//! a minute, and `merge` begins a merge of the whole index, which goes on during the next trials. `scans:20` has 64 clients scan values for 20 s.
//!
//! With `NODES` as `1+12`, the node has twelve drives, and the caches, files and ranges of one that holds 200 TB.

mod cluster;
mod load;
mod rate;
mod tiles;
mod trials;

use anyhow::{Context, Result, bail};
use cluster::Cluster;
use std::{env, path::Path};
use trials::Harm;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[tokio::main]
async fn main() -> Result<()> {
    oncekv_host::grow_handle_table();
    let mut words = env::args().skip(1);
    let mut word = || words.next().context("give a folder, a number of nodes and a number of keys");
    let (folder, nodes, keys) = (word()?, word()?, word()?);
    let (is_new, trials) = (!Path::new(&folder).exists(), Vec::from_iter(words));
    let (nodes, drives) = nodes.split_once('+').unwrap_or((&nodes, "0"));
    let mut cluster = Cluster::new(Path::new(&folder), nodes.parse()?, drives.parse()?, keys.parse()?)?;
    if is_new {
        tiles::make(&mut cluster).await?;
    }
    cluster.start_all().await?;
    let usual = ["overwrite", "restart", "catch-up", "salvage", "salvage-extents"].map(String::from);
    for trial in if trials.is_empty() { usual.into() } else { trials } {
        match &*trial {
            "overwrite" => trials::overwrite(&cluster).await?,
            "restart" => trials::restart(&mut cluster).await?,
            "catch-up" => trials::catch_up(&mut cluster).await?,
            "salvage" => trials::salvage(&mut cluster, Harm::Items).await?,
            "salvage-extents" => trials::salvage(&mut cluster, Harm::Extents).await?,
            "salvage-all" => trials::salvage(&mut cluster, Harm::Newest).await?,
            "merge" => oncekv_host::disk::phantom::ask_for_merge(),
            "mass-delete" => trials::mass_delete(&cluster).await?,
            _ if trial.starts_with("rate:") => rate::run(&cluster, &trial).await?,
            _ if trial.starts_with("scans:") => rate::scan(&cluster, trial["scans:".len()..].parse()?).await?,
            _ => bail!("there is no trial {trial:?}"),
        }
    }
    cluster.stop_all().await;
    Ok(())
}
