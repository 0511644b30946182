//! One seed's run: draws its steps, and prints them if one fails.

use crate::{
    backup::Backup,
    contents::Contents,
    harness::Ran,
    restore::Notes,
    site::{Fault, Site},
};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::IndexedRandom};
use tempfile::TempDir;

type Step = fn(&mut World);

pub struct World {
    seed: u64,
    pub random: Xoshiro256PlusPlus,
    /// How many values have been put.
    pub puts: u64,
    /// Where the clients belong. A switch swaps the two sites.
    pub first: usize,
    pub sites: [Site; 2],
    pub notes: [Notes; 2],
    /// The mirror's prefix.
    pub mirrored: &'static str,
    pub shelf: Vec<Backup>,
    pub folder: TempDir,
    /// Whether the operators follow the manual, and only one kind of copy writes to the second site. Then no command may fail unprovoked.
    pub is_orderly: bool,
    pub transcript: Vec<String>,
    /// What the last copy read, and what its target held before.
    pub last_copy: [Contents; 2],
}

impl World {
    pub fn new(seed: u64) -> Self {
        Self {
            seed,
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            puts: 0,
            first: 0,
            sites: ["east", "west"].map(Site::start),
            notes: Default::default(),
            mirrored: if seed % 6 >= 2 && seed % 5 == 4 { "a/" } else { "" },
            shelf: Vec::new(),
            folder: TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap(),
            is_orderly: seed % 6 < 2,
            transcript: Vec::new(),
            last_copy: Default::default(),
        }
    }

    /// The weights of restores and of mirrors.
    fn kinds_of_copy(&self) -> (u32, u32) {
        [(1, 0), (0, 1), (1, 0), (0, 1), (1, 0), (1, 1)][self.seed as usize % 6]
    }

    pub fn only_mirrors(&self) -> bool {
        self.kinds_of_copy().0 == 0
    }

    pub fn run(mut self, length: u64) {
        let (restores, mirrors) = self.kinds_of_copy();
        let (meddles, began) = (u32::from(!self.is_orderly), std::time::Instant::now());
        let steps: [(u32, Step); _] = [
            (40, |it| it.write(it.first)),
            (7, |it| it.change_rule(it.first)),
            (8 * meddles, |it| it.write(1 - it.first)),
            (2 * meddles, |it| it.change_rule(1 - it.first)),
            (3 * meddles, |it| it.promote(it.first)),
            (3 * meddles, |it| it.promote(1 - it.first)),
            (1, Self::purge),
            (2 + 10 * restores, Self::back_up),
            (14 * restores, Self::restore),
            (restores * meddles, Self::move_clients),
            (2 * restores, Self::take_over),
            (10 * mirrors, Self::mirror_once),
            (2 * mirrors, Self::mirror_beside_writes),
            (3 * mirrors, Self::switch),
            (2 * mirrors, Self::fail_over),
            (mirrors, Self::drill),
        ];
        if self.chance(0.6) {
            self.set_rule(0, "", Some(r#"{"history":{}}"#));
        }
        for step in 0..length {
            // What an interrupted command has done varies, and that shouldn't change all later draws.
            self.random = Xoshiro256PlusPlus::seed_from_u64(self.seed << 16 | step);
            steps.choose_weighted(&mut self.random, |it| it.0).unwrap().1(&mut self);
        }
        println!("Seed {} passed in {:.0?}", self.seed, began.elapsed());
    }

    pub fn chance(&mut self, share: f64) -> bool {
        self.random.random_bool(share)
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.random).unwrap()
    }

    /// For a command that makes about so many requests.
    pub fn fault(&mut self, requests: i32) -> Fault {
        let count = self.random.random_range(1..requests) as isize;
        self.pick(&[Fault::None, Fault::None, Fault::None, Fault::KilledAfter(count), Fault::AnswerLostAfter(count)])
    }

    pub fn note(&mut self, site: usize, what: String) {
        self.transcript.push(format!("{}: {what}", self.sites[site].name));
    }

    pub fn command(&mut self, site: usize, line: &str, fault: Fault) -> Ran {
        let remark = if fault == Fault::None { String::new() } else { format!(" # {fault:?}") };
        self.note(site, format!("oncekv {}{remark}", line.split_whitespace().collect::<Vec<_>>().join(" ")));
        let ran = self.sites[site].run(line, fault);
        self.note_outcome(&ran);
        ran
    }

    pub fn note_outcome(&mut self, ran: &Ran) {
        let said = ran.err.lines().filter(|line| !line.starts_with("The target is") && !line.starts_with("Saved"));
        self.transcript.extend(said.chain((!ran.ok).then_some("(it failed)")).map(|line| format!("        {line}")));
    }

    pub fn move_clients(&mut self) {
        self.first = 1 - self.first;
        self.note(self.first, "the clients come here".into());
    }
}

impl Drop for World {
    fn drop(&mut self) {
        if std::thread::panicking() {
            let mut text = self.transcript.join("\n").replace(&format!("{}/", self.folder.path().display()), "");
            let [source, before] = &self.last_copy;
            text += &format!("\nThe last copy's source:\n{source}Its target before:\n{before}");
            for Site { name, cluster, contents, .. } in &self.sites {
                for port in [cluster.port, cluster.endpoint_port] {
                    text = text.replace(&format!("http://127.0.0.1:{port}"), name);
                }
                text += &format!("Now at {name}:\n{contents}");
            }
            eprintln!("=== The steps of seed {}\n{text}=== End", self.seed);
        }
    }
}
