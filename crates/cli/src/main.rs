//! The `oncekv` binary: `run` starts nodes, `data`, `backup` and `admin` are clients of a cluster, and `bench` measures one.

mod admin;
mod allocator;
mod data;
mod run;

use anyhow::Result;
use clap::{CommandFactory, Parser};
use oncekv_backup as backup;
use oncekv_bench as bench;
use oncekv_command::{connect, output};
use std::{io, process::ExitCode};
use tokio::runtime::{Builder, Runtime};

/// More threads only wake each other more often: the disk is the limit long before these are.
const MAX_WORKERS: usize = 4;
/// The packaged unit doesn't restart a node that exits with this.
const STAYS_OUT: u8 = 3;

/// A strongly consistent, replicated key-value store that writes each value to disk once.
#[derive(Parser)]
#[command(name = "oncekv", version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    client: connect::Options,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Run a cluster on this machine, one process a node
    Dev(run::dev::Options),
    /// Let a founder's empty data directory found a new cluster. Run it once, before that node's first `serve`
    Init(run::init::Options),
    /// Run one node
    Serve(run::serve::Options),
    /// Make a cluster's certificates and first admin key
    Secrets(run::secrets::Options),
    /// Check a stopped node's data directory
    Inspect(run::inspect::Options),
    /// Store a file, or standard input, under a key
    Put(data::single::Put),
    /// Write a key's value to a file, or to standard output
    Get(data::single::Get),
    /// Delete a key, or a folder of keys
    Rm(data::remove::Options),
    /// Rename a key, or a folder of keys
    Mv(data::rename::Options),
    /// List the keys that begin with a prefix
    Ls(data::list::Options),
    /// Add up the keys and bytes in each folder under a prefix
    Du(data::usage::Options),
    /// List the keys that begin with a prefix, and then each change to them
    Watch(data::watch::Options),
    /// List the versions that a rule has kept of a key, or bring one back
    Versions(data::versions::Options),
    /// Copy a file or a folder to the store, or from it
    Cp(data::copy::Options),
    /// Save the keys under a prefix, or their changes, to a tar archive, a directory or a bucket
    Backup(backup::create::Options),
    /// Store the keys in a backup, or the files in any tar archive
    Restore(backup::restore::Options),
    /// Read a backup through and check it, with no cluster
    CheckBackup(backup::check::Options),
    /// Keep the keys under a prefix copied to another cluster, until it is stopped
    Mirror(backup::mirror::Options),
    /// Copy a bucket from another S3 store, with its versions, dates, tags and ETags
    Import(backup::import::Options),
    /// Say how the cluster is, and what to do next
    Status(admin::status::Options),
    /// Name the folders and keys that get the most requests
    Top(admin::top::Options),
    /// Have every replica read its values, and compare them
    Verify(admin::verify::Options),
    /// Erase every deleted or overwritten value from the files of all nodes
    Purge(admin::purge::Options),
    /// Drain, forget or check a node, or go on without one
    #[command(subcommand)]
    Node(admin::node::Command),
    /// Pause or resume the rebuilding of dead nodes' replicas
    #[command(subcommand)]
    Repair(admin::repair::Command),
    /// Once every node runs the new release, start using its format. After that, none can be rolled back
    FinishUpgrade(admin::upgrade::Options),
    /// After losing most of a range's disks for good, go on with what is left. This may lose data
    Recover(admin::recover::Options),
    /// Make a stopped node a cluster of its own, for good, to get at data that only it has
    Rescue(run::rescue::Options),
    /// Create, list or revoke access keys
    #[command(subcommand)]
    Key(admin::keys::Command),
    /// Set, show or remove the rules that keep past versions and expire keys
    #[command(subcommand)]
    Rule(admin::rules::Command),
    /// Measure the cluster, checking every answer
    Bench(Box<bench::Options>),
    /// Print a script that completes these commands in a shell
    Completions { shell: clap_complete::Shell },
}

async fn run(Arguments { command, client }: Arguments) -> Result<()> {
    match command {
        Command::Dev(options) => options.run().await,
        Command::Init(options) => options.run(client.json),
        Command::Serve(options) => options.run().await,
        Command::Secrets(options) => options.run(client.json),
        Command::Inspect(options) => options.run(client.json),
        Command::Put(options) => options.run(&client.connect()?).await,
        Command::Get(options) => options.run(&client.connect()?).await,
        Command::Rm(options) => options.run(&client.connect()?).await,
        Command::Mv(options) => options.run(&client.connect()?).await,
        Command::Ls(options) => options.run(&client.connect()?).await,
        Command::Du(options) => options.run(&client.connect()?).await,
        Command::Versions(options) => options.run(&client.connect()?).await,
        Command::Watch(options) => options.run(&client.connect()?).await,
        Command::Cp(options) if options.recursive => options.run(&client.connect_as_bulk()?).await,
        Command::Cp(options) => options.run(&client.connect()?).await,
        Command::Backup(options) => options.run(&client.connect_as_bulk()?).await,
        Command::Restore(options) => options.run(&client.connect_as_bulk()?).await,
        Command::CheckBackup(options) => options.run(client.json, client.ca).await,
        Command::Mirror(options) => options.run(&client.connect()?).await,
        Command::Import(options) => options.run(&client.connect_as_bulk()?).await,
        Command::Status(options) => options.run(&client.connect()?).await,
        Command::Top(options) => options.run(&client.connect()?).await,
        Command::Verify(options) => options.run(&client.connect_as_bulk()?).await,
        Command::Purge(options) => admin::purge::run(options, &client.connect_as_bulk()?).await,
        Command::Node(command) => command.run(&client.connect()?).await,
        Command::Repair(command) => command.run(&client.connect()?).await,
        Command::FinishUpgrade(options) => options.run(&client.connect()?).await,
        Command::Recover(options) => options.run(&client.connect()?).await,
        Command::Rescue(options) => options.run(client.json),
        Command::Key(command) => command.run(&client.connect()?).await,
        Command::Rule(command) => command.run(&client.connect()?).await,
        Command::Bench(options) => options.run(&client.connect()?).await,
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Arguments::command(), "oncekv", &mut script);
            output::say(String::from_utf8(script)?)
        }
    }
}

/// For arguments that parse, but are wrong whatever the cluster and the files hold.
fn bad_command_line(problem: impl std::fmt::Display) -> clap::Error {
    clap::Error::raw(clap::error::ErrorKind::InvalidValue, format!("{problem}\n"))
}

fn runtime(command: &Command) -> io::Result<Runtime> {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let several = cores.min(MAX_WORKERS);
    let workers = match command {
        // Each further thread moves more memory between cores: see `journal/cpu.md`.
        Command::Serve(options) => options.threads.map_or((cores / 4).clamp(2, 4), usize::from),
        Command::Cp(options) if options.uploads() => several,
        Command::CheckBackup(_) => several,
        Command::Backup(_) | Command::Restore(_) | Command::Mirror(_) | Command::Import(_) => {
            cores.min(2 * MAX_WORKERS)
        }
        // Threads that are often idle spend their time waking each other: see `journal/front-end-cpu.md`.
        Command::Bench(_) => cores.min(2 * MAX_WORKERS).max(cores / 4),
        // Handing each piece of an answer to another thread would cost more than anything else that these do.
        _ => return Builder::new_current_thread().enable_all().build(),
    };
    Builder::new_multi_thread().worker_threads(workers).enable_all().build()
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let json = arguments.client.json;
    if json {
        output::warn_in_json();
    }
    let outcome = run::allow_many_files().and_then(|()| {
        if matches!(arguments.command, Command::Serve(_) | Command::Bench(_)) {
            oncekv_host::grow_handle_table();
        }
        let runtime = runtime(&arguments.command)?;
        let outcome = runtime.block_on(run(arguments));
        // An interrupted command's threads go on until the exit. They would panic at a timer of a runtime that has shut down.
        std::mem::forget(runtime);
        outcome
    });
    let Err(error) = outcome else { return ExitCode::SUCCESS };
    if let Some(error) = error.downcast_ref::<clap::Error>() {
        error.exit();
    }
    // As when our output goes to `head`.
    let unheard = error.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe);
    if json && !unheard {
        output::say_aside(serde_json::json!({ "error": "failed", "message": format!("{error:#}") }));
    } else if !unheard {
        output::warn(format_args!("oncekv: {error:#}"));
    }
    if error.is::<oncekv_host::StaysOut>() { ExitCode::from(STAYS_OUT) } else { ExitCode::FAILURE }
}
