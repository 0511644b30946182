//! Runs a cluster on loopback, one process a node. However it ends, short of SIGKILL, it stops the nodes it started.

use super::{layout::Layout, serve::admin_key, told_to_stop};
use crate::output::{counted, say, warn};
use anyhow::{Context, Result, anyhow};
use futures_util::future::{join_all, select_all};
use oncekv_client::Client;
use oncekv_host::Config;
use oncekv_service::Health;
use rustix::process::{Pid, Signal, kill_process};
use std::{
    fs::{self, File},
    io::{self, IsTerminal},
    process::{ExitStatus, Stdio},
    time::{Duration, Instant},
};
use tokio::{
    process::{Child, Command},
    signal::unix::{SignalKind, signal},
    time::{sleep, timeout},
};

const POLL: Duration = Duration::from_millis(25);
/// How long a cluster that takes writes gets to become healthy too, before we call it ready anyway.
const GRACE: Duration = Duration::from_secs(5);
const STOP_TIME: Duration = Duration::from_secs(20);

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    layout: Layout,
}

struct Process {
    name: String,
    child: Child,
}

impl Options {
    pub async fn run(self) -> Result<()> {
        let dir = &self.layout.dir;
        fs::create_dir_all(dir).with_context(|| format!("can't make {}", dir.display()))?;
        let lock = File::open(dir)?;
        lock.try_lock().map_err(|_| anyhow!("{} is in use by another `oncekv dev`", dir.display()))?;
        let configs = self.layout.prepare()?;
        let (stop, mut processes) = (told_to_stop()?, Vec::new());
        let mut hang_ups = signal(SignalKind::hangup())?;
        let outcome = tokio::select! {
            biased;
            () = stop => Ok(()),
            // Its terminal has closed. Under `nohup` it has none, and goes on.
            _ = hang_ups.recv(), if io::stderr().is_terminal() => Ok(()),
            outcome = self.supervise(&configs, &mut processes) => outcome,
        };
        join_all(processes.into_iter().map(Process::stop)).await;
        outcome
    }

    async fn supervise(&self, configs: &[Config], processes: &mut Vec<Process>) -> Result<()> {
        for config in configs {
            processes.push(self.spawn(&config.name).with_context(|| format!("can't start {}", config.name))?);
        }
        let mut configs = configs.to_vec();
        loop {
            let (name, status) = tokio::select! {
                ready = until_ready(&configs) => break ready?,
                () = self.explain_wait(&configs[0].name) => break,
                ended = next_exit(processes) => ended,
            };
            let failure = anyhow!("{name} did not start ({status}): {}", self.last_words(&name));
            // As after `oncekv node forget`.
            if status.code() != Some(crate::STAYS_OUT.into()) || processes.is_empty() {
                return Err(failure);
            }
            warn(failure);
            configs.retain(|config| config.name != name);
        }
        let (first, nodes) = (&configs[0], counted(configs.len() as u64, "node"));
        say(format_args!("ready: {nodes} at {} (S3 on port {})", first.info().http_url, first.s3.listen.port()))?;
        if let (Some(ca), Some(key)) = (&first.tls.ca, &first.auth.admin_key) {
            warn(format_args!("Give client commands: --ca {} --token-file {}", ca.display(), key.display()));
        }
        loop {
            let (name, status) = next_exit(processes).await;
            let config = self.layout.file(&name, "toml");
            warn(format_args!(
                "{name} ended ({status}). To start it again: oncekv serve --config {}",
                config.display()
            ));
        }
    }

    /// Never ends.
    async fn explain_wait(&self, name: &str) {
        loop {
            sleep(2 * GRACE).await;
            warn(format_args!("Not ready yet. {name} says: {}", self.last_words(name)));
        }
    }

    fn last_words(&self, name: &str) -> String {
        let log = fs::read_to_string(self.layout.file(name, "log")).unwrap_or_default();
        log.lines().last().unwrap_or_default().into()
    }

    fn spawn(&self, name: &str) -> Result<Process> {
        let log = File::options().create(true).append(true).open(self.layout.file(name, "log"))?;
        let mut command = Command::new(std::env::current_exe()?);
        command.arg("serve").arg("--config").arg(self.layout.file(name, "toml"));
        let child = command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).kill_on_drop(true).spawn()?;
        fs::write(self.layout.file(name, "pid"), format!("{}\n", child.id().context("it ended at once")?))?;
        Ok(Process { name: name.into(), child })
    }
}

impl Process {
    async fn stop(mut self) {
        // Until it has been waited for, its id can't go to another process.
        let Some(pid) = self.child.id().and_then(|id| Pid::from_raw(id as i32)) else { return };
        // It may have been paused.
        let told = kill_process(pid, Signal::TERM).and_then(|()| kill_process(pid, Signal::CONT));
        if told.is_err() || timeout(STOP_TIME, self.child.wait()).await.is_err() {
            warn(format_args!("{} did not stop by itself, and is being killed", self.name));
            let _already_gone = self.child.kill().await;
        }
    }
}

async fn next_exit(processes: &mut Vec<Process>) -> (String, ExitStatus) {
    if processes.is_empty() {
        return std::future::pending().await;
    }
    let (status, index, _) = select_all(processes.iter_mut().map(|process| Box::pin(process.child.wait()))).await;
    (processes.remove(index).name, status.expect("it is our child"))
}

/// Until every node can serve, and every range has a leader.
async fn until_ready(configs: &[Config]) -> Result<()> {
    for config in configs {
        let node = client(config)?;
        while !node.is_ready().await {
            sleep(POLL).await;
        }
    }
    let (first, began) = (client(&configs[0])?, Instant::now());
    loop {
        if let Ok(status) = first.status().await {
            let all_up = status.nodes.iter().filter(|node| node.up).count() >= configs.len();
            let at_its_best = all_up && (status.health == Health::Healthy || configs.len() < oncekv_types::REPLICAS);
            if status.complete && status.ranges_unavailable == 0 && (at_its_best || began.elapsed() > GRACE) {
                return Ok(());
            }
        }
        sleep(POLL).await;
    }
}

fn client(config: &Config) -> Result<Client> {
    let mut builder = Client::builder(&config.info().http_url).timeout(Duration::ZERO);
    if let Some(admin) = admin_key(config)? {
        builder = builder.token(&admin.expose_token());
    }
    if let Some(path) = config.tls.ca.as_ref().or(config.tls.cert.as_ref()).filter(|_| config.wants_client_tls()) {
        builder = builder.ca_pem(fs::read(path).context(path.display().to_string())?);
    }
    Ok(builder.build()?)
}
