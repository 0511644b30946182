//! From one release to another: node by node under load, and from before format 4 with a full stop.

use crate::{
    Bench, Pace,
    client::{Change, Client, Shared},
    cluster::{Shape, files, name},
    load::Crowd,
    scenarios::puts,
    trial::Trial,
};
use anyhow::{Context, Result, ensure};
use oncekv_history::Outcome;
use oncekv_types::{Format, Formats};
use rand::RngExt;
use std::{
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    thread,
    time::Duration,
};

const REFUSALS: [u16; 5] = [429, 500, 503, 504, 507];
const PAUSE: Duration = Duration::from_millis(500);

/// Counts, for each node, how often its restart has begun or ended. So it is odd while the node may be unreachable.
type Restarts = Arc<[AtomicU64]>;

/// As behind a load balancer, only a request whose node is being restarted may go on to the next node.
fn serve(client: &Client, restarts: &Restarts, first: usize, attempt: impl Fn(&Client) -> bool) {
    for node in (first..).map(|turn| turn % client.nodes()) {
        let before = restarts[node].load(SeqCst);
        if attempt(&client.at(node)) {
            return;
        }
        if before.is_multiple_of(2) && restarts[node].load(SeqCst) == before {
            return client.record.wrong(format_args!("{} failed a request while it was in service", name(node)));
        }
    }
}

fn load(trial: &Trial, restarts: &Restarts) -> Crowd {
    let (mut crowd, client) = (Crowd::default(), trial.client.sharing(Shared::new(&trial.client.access, 0.0)));
    for id in 0..6 {
        let (client, restarts, mut turn) = (client.sibling(id), restarts.clone(), id);
        crowd.add(move || {
            turn += 7;
            let key = format!("faults/http/doc/{:04}", turn % 48);
            let change = match turn % 5 {
                0 => Change::delete(&key),
                _ => Change { idempotency_key: Some(format!("{id}-{turn}")), ..Change::put(&key, 50_000) },
            };
            let is_done = |outcome| matches!(outcome, Outcome::Stored { .. } | Outcome::Deleted);
            serve(&client, &restarts, turn, |client| is_done(client.write(&change)));
            serve(&client, &restarts, turn, |client| client.get(&key).is_some());
            thread::sleep(Duration::from_millis(10));
        });
    }
    crowd
}

/// Restarts the nodes together.
fn install(trial: &mut Trial, restarts: &Restarts, nodes: &[usize], binary: &Path) -> Result<()> {
    trial.say(format_args!(
        "installing {} on {:?}",
        binary.display(),
        Vec::from_iter(nodes.iter().map(|&it| name(it)))
    ));
    nodes.iter().for_each(|&node| _ = restarts[node].fetch_add(1, SeqCst));
    nodes.iter().try_for_each(|&node| trial.cluster.stop(node))?;
    trial.wait(PAUSE)?;
    for &node in nodes {
        trial.cluster.install(node, binary);
        trial.cluster.start(node)?;
    }
    trial.settle()?;
    nodes.iter().for_each(|&node| _ = restarts[node].fetch_add(1, SeqCst));
    trial.wait(PAUSE)
}

fn says(said: &str, words: &str) -> Result<()> {
    ensure!(said.contains(words), "expected {words:?}, and got: {said}");
    Ok(())
}

impl Bench {
    /// From the `earlier` release, whose newest format is older than this one's. With zones, one zone at a time.
    pub fn upgrade(&self, earlier: &Path, zoned: bool) -> Result<()> {
        let mut shape = Shape { zones: if zoned { 3 } else { 0 }, ..Shape::small(if zoned { 6 } else { 4 }) };
        shape.settings.retain(|line| !line.starts_with("repair.after"));
        let steps = if zoned { 3 } else { shape.nodes };
        let steps: Vec<Vec<_>> = (0..steps).map(|first| (first..shape.nodes).step_by(steps).collect()).collect();
        Bench { binary: earlier.into(), ..self.clone() }.trial(shape, |trial| {
            trial.binary.clone_from(&self.binary);
            trial.client.must_make_bucket()?;
            trial.client.must_write_all(&puts("faults/http/doc/", 48, 300_000))?;
            let before = trial.settle()?.formats().active;
            let refusals = trial.client.record.tally().count(&REFUSALS);
            let restarts: Restarts = trial.cluster.all().map(|_| AtomicU64::new(0)).collect();
            let crowd = load(trial, &restarts);

            steps.iter().try_for_each(|nodes| install(trial, &restarts, nodes, &self.binary))?;
            says(&trial.command("status")?, "Next: `oncekv finish-upgrade`")?;
            install(trial, &restarts, &steps[0], earlier)?;
            says(&trial.command("finish-upgrade").err().map(|it| it.to_string()).unwrap_or_default(), "n1 still runs")?;
            install(trial, &restarts, &steps[0], &self.binary)?;

            trial.client.must_write(&Change::put("faults/http/log", 1000))?;
            let append =
                |trial: &Trial, text: &str| trial.client.write(&Change::append("faults/http/log", text.as_bytes()));
            ensure!(matches!(append(trial, "early"), Outcome::Stored { .. }), "format {before} took no edit");

            trial.say(trial.command("finish-upgrade")?.trim());
            ensure!(matches!(append(trial, "later"), Outcome::Stored { .. }), "the new format took no edit");
            ensure!(trial.client.metric("format_active")? > before.0.into(), "format {before} is still active");
            // This node replays entries of the new format.
            install(trial, &restarts, &steps[1], &self.binary)?;
            drop(crowd);
            let tally = trial.client.record.tally();
            ensure!(tally.count(&REFUSALS) == refusals, "requests were refused: {tally}");

            let last = trial.cluster.all().end - 1;
            trial.cluster.stop(last)?;
            trial.cluster.install(last, earlier);
            says(&trial.cluster.start_in_vain(last)?, "install a later one")?;
            files::empty(&trial.cluster.data(last))?;
            says(&trial.cluster.start_in_vain(last)?, "can't be in this cluster")?;
            trial.cluster.install(last, &self.binary);
            trial.cluster.start(last)?;
            trial.settle()?;
            trial.client.read_back("faults/")
        })
    }

    /// Back to the `earlier` release, after a clean stop of all nodes in turn, which leaves the ends of logs on their disks.
    /// `meddle` gets the first node's folder meanwhile.
    pub fn roll_back_all(&self, earlier: &Path, meddle: impl FnOnce(&Path) -> Result<()>) -> Result<()> {
        Bench { binary: earlier.into(), ..self.clone() }.trial(Shape::small(3), |trial| {
            trial.client.must_make_bucket()?;
            let stop_all_for = |trial: &mut Trial, binary: &Path| {
                trial.client.must_write_all(&puts("faults/http/doc/", 48, 30_000))?;
                for node in trial.cluster.all() {
                    trial.cluster.stop(node)?;
                    trial.cluster.install(node, binary);
                    if node == 0 {
                        trial.client.at(1).must_write_all(&puts("faults/http/doc/", 5, 20_000))?;
                    }
                }
                anyhow::Ok(())
            };
            stop_all_for(trial, &self.binary)?;
            trial.cluster.start_all()?;
            trial.settle()?;
            stop_all_for(trial, earlier)?;
            meddle(&trial.cluster.data(0))?;
            trial.cluster.start_all()?;
            trial.settle()?;
            trial.client.at(0).read_back("faults/")
        })
    }

    /// From a release before 0.7.0, which is killed under load while it is moving, splitting and catching up. With an
    /// even seed, the first start is cut short too, by `kill -9` or, on disks that can, by loss of power.
    pub fn migrate(&self, earlier: &Path) -> Result<()> {
        let interrupts = self.seed.is_multiple_of(2);
        let mut shape = Shape::small(4);
        if !interrupts {
            // This run goes on without n2. A range whose repair had taken the vote from n1 would then lack a majority.
            shape.settings.retain(|line| !line.starts_with("repair.after"));
        }
        Bench { binary: earlier.into(), ..self.clone() }.trial(shape, |trial| {
            trial.binary.clone_from(&self.binary);
            trial.client.must_make_bucket()?;
            let before = trial.settle()?.formats().active;
            says(&trial.command("verify").err().map(|it| it.to_string()).unwrap_or_default(), "its own release")?;
            let pace = Pace { clients: 12, rest_ms: 2 };
            let crowd =
                Crowd::mixed_with(&trial.client, "faults/", pace, trial.rng.random(), crate::load::Release::Any);
            trial.client.must_write_all(&puts("faults/http/doc/", 600, 30_000))?;

            trial.say("starting the new release too early");
            trial.cluster.kill([0])?;
            trial.cluster.install(0, &self.binary);
            says(&trial.cluster.start_in_vain(0)?, "Stop every node")?;
            trial.cluster.install(0, earlier);
            trial.client.at(1).must_write_all(&puts("faults/http/doc/", 300, 20_000))?;
            trial.cluster.start(0)?;
            let catching_up = Duration::from_millis(trial.rng.random_range(100..1500));
            trial.wait(catching_up)?;

            trial.say("killing every node");
            trial.cluster.kill(trial.cluster.all())?;
            for node in trial.cluster.all() {
                trial.cluster.install(node, &self.binary);
                for _ in 0..if interrupts { trial.rng.random_range(0..6) } else { 0 } {
                    trial.cluster.start(node)?;
                    let time = Duration::from_micros(trial.rng.random_range(0..60_000));
                    trial.wait(time)?;
                    match self.disks {
                        Some(_) => drop(trial.cluster.cut_power(&[node], &mut trial.rng)?),
                        None => trial.cluster.kill([node])?,
                    }
                }
            }
            if !interrupts {
                // That takes the old witnesses: after a reboot, a range would wait for all its members.
                trial.say("serving without n2");
                trial.cluster.others(1).into_iter().try_for_each(|node| trial.cluster.start(node))?;
                trial.client.must_scan("faults/http/")?;
                let status =
                    trial.until(|client| client.status().ok().filter(|it| it.complete).context("no placement"))?;
                ensure!(status.nodes.len() == 4, "a node's record was not read: {status:?}");
                // Release 0.1.0 names no format, and understands no refusal.
                if before != Format::default() {
                    trial.cluster.install(1, earlier);
                    let refusal = trial.client.record.beside_old_release(|| trial.cluster.start_in_vain(1))?;
                    says(&refusal, "can't be in this cluster")?;
                    trial.cluster.install(1, &self.binary);
                }
            }
            trial.cluster.start_all()?;
            ensure!(trial.settle()?.formats() == Formats::at(Format::OLDEST), "the folders were not raised");
            trial.wait(Duration::from_secs(2))?;
            trial.say(trial.command("finish-upgrade")?.trim());
            trial.wait(PAUSE)?;
            drop(crowd);
            trial.client.read_back("faults/")
        })
    }
}
