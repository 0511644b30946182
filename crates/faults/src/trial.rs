//! One cluster from its start to its verdict. A failed trial keeps its folder: data, logs and the record.

use crate::{
    DEADLINE, FileSystem,
    client::Client,
    cluster::{
        Cluster, Shape,
        drives::{DRIVES, FLASH_MIB},
        name,
    },
    eventually, output_of,
    record::Record,
};
use anyhow::{Context, Result, ensure};
use oncekv_service::ClusterStatus;
use rand::{SeedableRng, rngs::SmallRng};
use std::{
    fmt::Display,
    path::PathBuf,
    process::Command,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

/// What every trial needs.
#[derive(Clone, Debug, Default)]
pub struct Bench {
    /// The `oncekv` to test.
    pub binary: PathBuf,
    /// The release before. Each node then runs it at every other start, so the cluster stays in that one's format.
    pub beside: Option<PathBuf>,
    /// Each trial makes its folder in this one.
    pub folder: PathBuf,
    /// Fixes the choice of faults and requests. Real processes keep their own timing, so a run is not replayed exactly.
    pub seed: u64,
    /// Lines for each node's configuration, which replace the trial's own for the same keys.
    pub settings: Vec<String>,
    /// Whether TLS and credentials are on.
    pub secure: bool,
    /// Gives each node drives and a tiny flash, and begins each trial by putting more than that holds.
    pub drives: bool,
    /// Gives each node a file system of its own, on a device that can lose power.
    pub disks: Option<FileSystem>,
    /// libfaketime, which gives each node a clock of its own.
    pub faketime: Option<PathBuf>,
}

pub(crate) struct Trial {
    pub cluster: Cluster,
    pub client: Client,
    pub rng: SmallRng,
    /// For client commands.
    pub binary: PathBuf,
    /// When the operator last erased a drive.
    pub erased_at: Option<Instant>,
}

impl Shape {
    /// So small that ranges split, and blocks are reused, within seconds.
    pub(crate) fn small(nodes: usize) -> Self {
        Self::sized(nodes, 256, "4MiB")
    }

    pub(crate) fn sized(nodes: usize, capacity_mib: u64, range_size: &str) -> Self {
        let settings = vec![format!("range.max_size = {range_size:?}"), "repair.after = \"4s\"".into()];
        Self { nodes, zones: 0, capacity_mib, settings }
    }

    fn capacities(&self, has_drives: bool) -> Vec<String> {
        let line = |key, mib| format!("storage.{key} = \"{mib}MiB\"");
        match has_drives {
            true => vec![line("capacity", FLASH_MIB), line("drive_capacity", self.capacity_mib / DRIVES as u64)],
            false => vec![line("capacity", self.capacity_mib)],
        }
    }
}

impl Bench {
    /// Runs `story` on a new, healthy cluster. That must then become healthy again, with a record that checks out.
    pub(crate) fn trial(&self, mut shape: Shape, story: impl FnOnce(&mut Trial) -> Result<()>) -> Result<()> {
        std::fs::create_dir_all(&self.folder)?;
        let folder = tempfile::Builder::new().prefix("oncekv-faults-").tempdir_in(self.folder.canonicalize()?)?;
        let record = Arc::new(Record::new());
        let key = |line: &String| line.split('=').next().map(|key| key.trim().to_string());
        shape.settings.extend(shape.capacities(self.drives));
        shape.settings.retain(|own| self.settings.iter().all(|given| key(given) != key(own)));
        shape.settings.extend(self.settings.iter().cloned());
        let cluster = Cluster::launch(self, folder.path(), &shape, record.clone())?;
        let client = Client::new(&cluster.endpoints(), &cluster.access, record.clone());
        let (rng, binary) = (SmallRng::seed_from_u64(self.seed), self.binary.clone());
        let mut trial = Trial { cluster, client, rng, binary, erased_at: None };
        let run = || {
            trial.settle()?;
            let revoked = self.secure.then(|| trial.make_keys()).transpose()?;
            if self.drives {
                trial.put_cold_values()?;
            }
            story(&mut trial)?;
            trial.judge()?;
            revoked.map_or(Ok(()), |revoked| trial.check_keys(&revoked))
        };
        let Err(mut error) = { run }() else { return Ok(()) };
        // A dead node or a wrong answer is likelier to be the cause than the step that then failed.
        for cause in [trial.cluster.check_running(), record.check()].into_iter().filter_map(Result::err) {
            if cause.to_string() != error.root_cause().to_string() {
                error = error.context(cause);
            }
        }
        if let Err(error) = trial.cluster.keep_data() {
            record.say(format_args!("not all data was kept: {error:#}"));
        }
        let folder = folder.keep();
        record.save(&folder.join("record.jsonl"))?;
        Err(error.context(format!("failed with seed {}; see {}", self.seed, folder.display())))
    }
}

impl Trial {
    pub fn say(&self, line: impl Display) {
        self.client.record.say(line);
    }

    pub fn wait(&mut self, time: Duration) -> Result<()> {
        thread::sleep(time);
        self.cluster.check_running()
    }

    /// Like [`eventually`], but gives up at once if a node dies.
    pub fn until<T>(&mut self, mut attempt: impl FnMut(&Client) -> Result<T>) -> Result<T> {
        eventually(DEADLINE, || match self.cluster.check_running() {
            Ok(()) => attempt(&self.client).map(Ok).inspect_err(|_| self.erase_foreign_drives()),
            Err(death) => Ok(Err(death)),
        })?
    }

    /// Waits until the cluster is healthy.
    pub fn settle(&mut self) -> Result<ClusterStatus> {
        self.until(Client::healthy)
    }

    /// Waits until damage has been found and repaired.
    pub fn mend(&mut self) -> Result<()> {
        let binary = self.binary.clone();
        self.until(|client| client.healthy().and_then(|_| client.verify(&binary))).map(drop)
    }

    /// Runs a client command that takes no arguments.
    pub fn command(&self, name: &str) -> Result<String> {
        let mut command = Command::new(&self.binary);
        self.client.access.grant(&mut command);
        output_of(command.args([name, "--endpoint", &self.client.endpoint().http]))
    }

    /// Previews `oncekv recover` at the first node, and carries it out.
    pub fn recover(&mut self) -> Result<()> {
        let (binary, client) = (self.binary.clone(), self.client.at(0));
        let recover = |arguments: &[&str]| {
            let arguments = [&["recover", "--json", "--timeout", "1s"], arguments].concat();
            let output = client.command(&binary, &arguments).output()?;
            ensure!(output.status.success(), "recover failed: {}", String::from_utf8_lossy(&output.stderr));
            Ok(serde_json::from_slice::<serde_json::Value>(&output.stdout)?)
        };
        let preview = recover(&[])?;
        recover(&["--accept-data-loss", preview["code"].as_str().context("there is nothing to recover")?]).map(drop)
    }

    /// The node that leads the most ranges.
    pub fn leader(&mut self) -> Result<usize> {
        let status = self.until(Client::status)?;
        let leaders = |node: &usize| status.nodes.iter().find(|it| it.name == name(*node)).map(|it| it.leaders);
        self.cluster.all().max_by_key(leaders).context("the cluster has no nodes")
    }

    /// Ends all faults, and checks the cluster and the record. No client may be running.
    pub fn judge(&mut self) -> Result<()> {
        self.cluster.network.heal();
        self.cluster.start_all()?;
        self.cluster.check_understood()?;
        self.settle()?;
        if self.cluster.bench().drives {
            self.read_cold_values()?;
        }
        self.client.record.check()?;
        let verified = self.client.verify(&self.binary)?;
        self.cluster.check_running()?;
        self.say(format_args!("checked {}. {verified}", self.client.record.tally()));
        Ok(())
    }
}
