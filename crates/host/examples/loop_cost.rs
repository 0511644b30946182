//! Measures what an operation costs three nodes from the door inwards: their loops, messages and jobs.
//!
//! ```sh
//! cargo run --release -p oncekv-host --example loop_cost -- DIR put|keyed|autosave|edit|get OPERATIONS PER_TURN < /dev/null
//! ```
//!
//! Three real nodes, with their real index, take turns on one thread, by a clock that it advances itself. Before each round of turns,
//! `PER_TURN` requests arrive at their keys' leaders. So every run does the same work, however busy the machine is.
//!
//! It waits for a line of input before and after the operations, so that `bench/counts.py --loop` can count just those.

use anyhow::{Result, bail};
use oncekv_host::disk::{DiskId, RealDisk};
use oncekv_node::{Effect, Event, Genesis, Node, Now, RequestId, Settings, Start, TICK};
use oncekv_service::*;
use oncekv_storage::disk::{Disk, Job};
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

/// Between two requests.
const GAP: Duration = Duration::from_micros(40);
const START: Now = Now { moment: Moment(Duration::ZERO), unix_ms: 1_800_000_000_000 };
const KEYS: u64 = 20_000;
const CAPACITY_BYTES: u64 = 4 << 30;
/// So that the keys make a few dozen ranges.
const RANGE_BYTES: u64 = 8 << 20;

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
    served: u64,
    /// In the loops.
    spent: Duration,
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
                machine_time: None,
                machine: 0,
                forgotten: Default::default(),
                boot,
                known: founders.iter().map(|(info, _)| info.clone()).collect(),
                genesis: Some(Genesis { founders: founders.clone() }),
                formats: Formats::at(Format::NEWEST),
            };
            let settings = Settings { range_max_bytes: RANGE_BYTES, ..Settings::new(info.clone(), CAPACITY_BYTES) };
            let node = Node::open(settings, disk.clone(), start, START)?;
            members.push(Member { id: info.id(), node, disk, events: Vec::new() });
        }
        Ok(Self { members, now: START, tick_at: Moment::default(), served: 0, spent: Duration::ZERO })
    }

    /// One turn of each loop. What it sends or starts is there for the next.
    fn step(&mut self, time: Duration) -> Result<()> {
        self.now.moment = self.now.moment + time;
        self.now.unix_ms = START.unix_ms + self.now.moment.0.as_millis() as u64;
        if self.now.moment >= self.tick_at {
            self.tick_at = self.now.moment + TICK;
            self.members.iter_mut().for_each(|member| member.events.push(Event::Tick));
        }
        let mut all_effects = Vec::new();
        for member in &mut self.members {
            let began = Instant::now();
            member.events.drain(..).try_for_each(|event| member.node.handle(self.now, event))?;
            all_effects.push(member.node.flush(self.now)?);
            self.spent += began.elapsed();
        }
        for (at, effects) in all_effects.into_iter().enumerate() {
            effects.into_iter().try_for_each(|effect| self.carry_out(at, effect))?;
        }
        Ok(())
    }

    fn carry_out(&mut self, at: usize, effect: Effect) -> Result<()> {
        let member = &mut self.members[at];
        match effect {
            Effect::Reply { answer, .. } => self.served += u64::from(answer.is_ok()),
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

#[inline(never)]
fn over_the_wire(message: Message) -> Result<Message> {
    let (head, values) = message.encode();
    Ok(Partial::decode(&head)?.finish(values.iter().map(|value| bytes::Bytes::copy_from_slice(value)).collect())?)
}

#[derive(Clone, Copy, PartialEq)]
enum Workload {
    /// 8 KiB of noise, under a brief key, as our clients send it.
    Put,
    /// The same under an idempotency key that leaves a receipt.
    Keyed,
    /// 8 KiB of text, a little changed.
    Autosave,
    /// A patch of 330 bytes to such a text.
    Edit,
    Get,
}

struct Clients {
    workload: Workload,
    rng: StdRng,
    noise: Vec<u8>,
    texts: BTreeMap<u64, Vec<u8>>,
    sent: u64,
}

impl Clients {
    fn run(&mut self, cluster: &mut Cluster, operations: u64, per_turn: u32) -> Result<()> {
        let (end, routes) = (cluster.served + operations, cluster.members[0].node.routes());
        while cluster.served < end {
            (0..per_turn).for_each(|_| self.send_request(cluster, &routes));
            cluster.step(GAP * per_turn)?;
        }
        Ok(())
    }

    /// `bench/counts.py` leaves out what has this name.
    #[inline(never)]
    fn send_request(&mut self, cluster: &mut Cluster, routes: &RouteTable) {
        self.sent += 1;
        let is_loaded = self.sent > KEYS;
        let number = if is_loaded { self.rng.random_range(0..KEYS) } else { self.sent - 1 };
        let key = Key::new(Space::User, &format!("u{:08}/f{}/d{:02}", number / 100, number / 20 % 5, number % 20));
        let leader = routes.find(&key).and_then(|route| route.leader);
        let at = cluster.members.iter().position(|member| Some(member.id) == leader).unwrap_or(0);
        let request = match self.workload {
            Workload::Get if is_loaded => Request::GetWithin { key, room_bytes: 64 << 10, range: None },
            Workload::Edit if is_loaded => {
                Request::Write(Write::new(key, Change::Patch(self.patch()), Condition::default()))
            }
            _ => {
                let (value, attributes) = (self.value(number), Attributes::new());
                let put = Change::Put { value, attributes, modified_unix_ms: None, guard: None };
                let idempotency_key = Some(format!("{:032x}", self.rng.random::<u128>()));
                let brief = Brief { unix_ms: cluster.now.unix_ms, is_again: false };
                let brief = (self.workload != Workload::Keyed).then_some(brief);
                Request::Write(Write { idempotency_key, brief, ..Write::new(key, put, Condition::default()) })
            }
        };
        let arrival = Arrival { sent_after: cluster.now.moment, ..Arrival::default() };
        cluster.members[at].events.push(Event::Request { id: RequestId(self.sent), arrival, request });
    }

    fn patch(&mut self) -> Patch {
        let (added, mut edits) = (Vec::from_iter((0..330).map(|_| self.rng.random_range(b'a'..b'q'))), Vec::new());
        Edit { offset: Some(self.rng.random_range(0..7000)), removed_bytes: 330, added: &added }.write(&mut edits);
        Patch::new(edits.into(), Vec::new()).expect("it is well formed")
    }

    fn value(&mut self, number: u64) -> Value {
        let noise = self.noise[self.rng.random_range(0..self.noise.len() - 8192)..][..8192].to_vec();
        if !matches!(self.workload, Workload::Autosave | Workload::Edit) {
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
    let [folder, workload, operations, per_turn] = &arguments[..] else {
        bail!("usage: loop_cost DIR put|keyed|autosave|edit|get OPERATIONS PER_TURN")
    };
    let workload = match &workload[..] {
        "put" => Workload::Put,
        "keyed" => Workload::Keyed,
        "autosave" => Workload::Autosave,
        "edit" => Workload::Edit,
        "get" => Workload::Get,
        other => bail!("there is no workload {other}"),
    };
    let (folder, mut rng) = (tempfile::tempdir_in(folder)?, StdRng::seed_from_u64(1));
    let mut cluster = Cluster::found(folder.path())?;
    let noise = Vec::from_iter((0..1 << 20).map(|_| rng.random::<u8>()));
    let mut clients = Clients { workload, rng, noise, texts: BTreeMap::new(), sent: 0 };
    // After each load, placement splits the ranges and spreads their leaders, and cleanup comes to rest.
    for load in [0, KEYS, KEYS] {
        clients.run(&mut cluster, load, 64)?;
        // Merges run on threads of their own, and would leave each run another index.
        cluster.members.iter().try_for_each(|member| member.disk.run(Job::Compact).into_result())?;
        (0..6000).try_for_each(|_| cluster.step(TICK / 10))?;
    }
    println!("ready");
    std::io::stdin().read_line(&mut String::new())?;
    (cluster.served, cluster.spent) = (0, Duration::ZERO);
    clients.run(&mut cluster, operations.parse()?, per_turn.parse()?)?;
    let microseconds = cluster.spent.as_secs_f64() * 1e6 / 3.0 / cluster.served as f64;
    let ranges = cluster.members[0].node.routes().iter().count();
    println!("{microseconds:.2} µs of each loop for each of {} operations, in {ranges} ranges", cluster.served);
    std::io::stdin().read_line(&mut String::new())?;
    for member in cluster.members {
        member.disk.set_witness(None)?;
        member.disk.close();
    }
    Ok(())
}
