//! Measures what one save costs a node's loop, which is the one thing that more cores don't help.
//!
//! ```sh
//! cargo run --release -p oncekv-host --example loop_cost -- DIR random|autosave|edits SAVES
//! ```
//!
//! Three real nodes, with their real index, take turns on one thread, by a clock that it advances itself. So every run
//! does the same work, and `valgrind --tool=callgrind --toggle-collect='*measured_turn*'` counts it exactly.
//! `random` sends 8 KiB to each key's leader from 512 writers. `autosave` sends edited text to any node from 128.
//! `edits` sends patches of 330 bytes as `random` sends values.

use anyhow::{Result, bail};
use oncekv_host::disk::{DiskId, RealDisk};
use oncekv_node::{Effect, Event, Genesis, Node, Now, RequestId, Settings, Start, TICK};
use oncekv_storage::disk::Disk;
use oncekv_types::*;
use oncekv_wire::{Message, Partial};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use std::{
    collections::BTreeMap,
    env, fs,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const STEP: Duration = Duration::from_micros(500);
const KEYS: u64 = 20_000;
const CAPACITY_BYTES: u64 = 4 << 30;
/// So that the keys make about as many ranges as fill a disk of that capacity.
const RANGE_BYTES: u64 = 4 << 20;

struct Member {
    id: NodeId,
    node: Node,
    disk: Arc<RealDisk>,
    events: Vec<Event>,
}

struct Cluster {
    members: Vec<Member>,
    now: Now,
    tick_at: Moment,
    open_requests: u64,
    saves: u64,
    /// Spent in the loops, once it is being measured.
    spent: Option<Duration>,
}

impl Cluster {
    fn found(folder: &Path) -> Result<Self> {
        let info = |name: &str| NodeInfo { name: name.into(), host: name.into(), ..NodeInfo::default() };
        let founders = vec![(info("n1"), BootId(1)), (info("n2"), BootId(2)), (info("n3"), BootId(3))];
        let mut members = Vec::new();
        for (info, boot) in founders.clone() {
            let path = folder.join(&info.name);
            fs::create_dir_all(&path)?;
            let disk = RealDisk::open(&path, DiskId(rand::random()), 32 << 20)?;
            let start = Start {
                forgotten: Default::default(),
                boot,
                known: founders.iter().map(|(info, _)| info.clone()).collect(),
                genesis: Some(Genesis { founders: founders.clone() }),
                formats: Formats::at(Format::NEWEST),
            };
            let settings = Settings { range_max_bytes: RANGE_BYTES, ..Settings::new(info.clone(), CAPACITY_BYTES) };
            let node = Node::open(settings, disk.clone(), start, Now::default())?;
            members.push(Member { id: info.id(), node, disk, events: Vec::new() });
        }
        Ok(Self { members, now: Now::default(), tick_at: Moment::default(), open_requests: 0, saves: 0, spent: None })
    }

    /// One turn of each loop. What it sends or starts is there for the next.
    fn step(&mut self) -> Result<()> {
        self.now.moment = self.now.moment + STEP;
        if self.now.moment >= self.tick_at {
            self.tick_at = self.now.moment + TICK;
            self.members.iter_mut().for_each(|member| member.events.push(Event::Tick));
        }
        let mut all_effects = Vec::new();
        for member in &mut self.members {
            let began = Instant::now();
            all_effects.push(if self.spent.is_some() {
                measured_turn(member, self.now)
            } else {
                turn(member, self.now)
            }?);
            self.spent = self.spent.map(|spent| spent + began.elapsed());
        }
        for (at, effects) in all_effects.into_iter().enumerate() {
            effects.into_iter().try_for_each(|effect| self.carry_out(at, effect))?;
        }
        Ok(())
    }

    fn carry_out(&mut self, at: usize, effect: Effect) -> Result<()> {
        let member = &mut self.members[at];
        match effect {
            Effect::Reply { answer, .. } => {
                self.open_requests -= 1;
                self.saves += u64::from(answer.is_ok());
            }
            Effect::Send { to, message } => {
                if let Some(bytes) = message.counted_bytes() {
                    member.events.push(Event::Drained { peer: to, lane: message.lane(), bytes });
                }
                let event = Event::Message { from: member.id, message: over_the_wire(message)? };
                self.members.iter_mut().find(|member| member.id == to).expect("there are no others").events.push(event);
            }
            Effect::Disk { id, job } => member.events.push(Event::Disk { id, done: member.disk.run(job) }),
            Effect::Compute { id, work } => {
                work.run();
                member.events.push(Event::Computed(id));
            }
            Effect::StoreFormats(formats) => member.events.push(Event::FormatsStored(formats)),
            Effect::Meet(_)
            | Effect::Forget(_)
            | Effect::StoreForgotten(_)
            | Effect::Footing(_)
            | Effect::Forked(_)
            | Effect::Stopped => {}
        }
        Ok(())
    }
}

fn turn(member: &mut Member, now: Now) -> Result<Vec<Effect>> {
    member.events.drain(..).try_for_each(|event| member.node.handle(now, event))?;
    Ok(member.node.flush(now)?)
}

#[inline(never)]
fn measured_turn(member: &mut Member, now: Now) -> Result<Vec<Effect>> {
    std::hint::black_box(turn(member, now))
}

fn over_the_wire(message: Message) -> Result<Message> {
    let (head, values) = message.encode();
    Ok(Partial::decode(&head)?.finish(values.iter().map(|value| bytes::Bytes::copy_from_slice(value)).collect())?)
}

struct Writers {
    is_text: bool,
    sends_edits: bool,
    rng: StdRng,
    texts: BTreeMap<u64, Vec<u8>>,
    sent: u64,
}

impl Writers {
    fn keep_busy(&mut self, cluster: &mut Cluster) {
        let routes = cluster.members[0].node.routes();
        while cluster.open_requests < if self.is_text && !self.sends_edits { 128 } else { 512 } {
            self.sent += 1;
            let number = if self.sent <= KEYS { self.sent - 1 } else { self.rng.random_range(0..KEYS) };
            let key = Key::new(Space::User, &format!("u{:08}/f{}/d{:02}", number / 100, number / 20 % 5, number % 20));
            let leader = routes.find(&key).and_then(|route| route.leader).filter(|_| !self.is_text || self.sends_edits);
            let at = cluster.members.iter().position(|member| Some(member.id) == leader);
            let change = match self.sends_edits && self.sent > KEYS {
                true => Change::Patch(self.patch()),
                false => Change::Put {
                    value: self.value(number),
                    attributes: Attributes::new(),
                    modified_unix_ms: None,
                    guard: None,
                },
            };
            let write = Write {
                key,
                change,
                condition: Condition::default(),
                idempotency_key: None,
                permit: None,
                options: None,
                brief: None,
                keep: None,
            };
            let request = Event::Request {
                id: RequestId(self.sent),
                arrival: oncekv_types::Arrival { sent_after: cluster.now.moment, ..Default::default() },
                request: Request::Write(write),
            };
            cluster.members[at.unwrap_or(self.sent as usize % 3)].events.push(request);
            cluster.open_requests += 1;
        }
    }

    fn patch(&mut self) -> Patch {
        let (added, mut edits) = (Vec::from_iter((0..330).map(|_| self.rng.random_range(b'a'..b'q'))), Vec::new());
        Edit { offset: Some(self.rng.random_range(0..7000)), removed_bytes: 330, added: &added }.write(&mut edits);
        Patch::new(edits.into(), Vec::new()).expect("it is well formed")
    }

    fn value(&mut self, number: u64) -> Value {
        let mut noise = vec![0; 8192];
        self.rng.fill(&mut noise[..]);
        if !self.is_text {
            return Value::new(noise.into());
        }
        let letters = |noise: &[u8]| Vec::from_iter(noise.iter().map(|byte| b'a' + byte % 16));
        let text = self.texts.entry(number).or_insert_with(|| letters(&noise));
        let at = self.rng.random_range(0..8000);
        text[at..at + 100].copy_from_slice(&letters(&noise[..100]));
        Value::new(text.clone().into())
    }
}

fn main() -> Result<()> {
    let arguments = Vec::from_iter(env::args().skip(1));
    let [folder, workload, saves] = &arguments[..] else { bail!("usage: loop_cost DIR random|autosave|edits SAVES") };
    let folder = tempfile::tempdir_in(folder)?;
    let mut cluster = Cluster::found(folder.path())?;
    let mut writers = Writers {
        is_text: workload != "random",
        sends_edits: workload == "edits",
        rng: StdRng::seed_from_u64(1),
        texts: BTreeMap::new(),
        sent: 0,
    };
    let mut save = |cluster: &mut Cluster, saves: u64| {
        cluster.saves = 0;
        while cluster.saves < saves {
            writers.keep_busy(cluster);
            cluster.step()?;
        }
        anyhow::Ok(())
    };
    save(&mut cluster, KEYS)?;
    // Placement splits the ranges meanwhile, and spreads their leaders.
    (0..60_000).try_for_each(|_| cluster.step())?;
    save(&mut cluster, KEYS)?;
    eprintln!("measuring");
    cluster.spent = Some(Duration::ZERO);
    save(&mut cluster, saves.parse()?)?;
    let microseconds = cluster.spent.unwrap_or_default().as_secs_f64() * 1e6 / 3.0 / cluster.saves as f64;
    let ranges = cluster.members[0].node.routes().iter().count();
    println!("{microseconds:.2} µs of each loop for each of {} saves, in {ranges} ranges", cluster.saves);
    for member in cluster.members {
        member.disk.set_witness(None)?;
        member.disk.close();
    }
    Ok(())
}
