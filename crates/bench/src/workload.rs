//! The operations of a benchmark. They follow from the seed, and take memory only for drafts being edited.

use super::{
    text::{Draft, Text},
    value::{self, MIN_BYTES},
    versions::{Saved, Versions},
};
use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use oncekv_types::MAX_VALUE_BYTES;
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use rand_distr::{StandardNormal, Zipf, weighted::WeightedIndex};
use std::{collections::HashMap, fmt, ops::Range, path::PathBuf, str::FromStr};

const DOCUMENTS_PER_FOLDER: u64 = 20;
const FOLDERS_PER_USER: u64 = 5;
const SAVES_PER_SESSION: u32 = 20;
const APPENDS_PER_SESSION: u32 = 200;
const APPEND_BYTES: usize = 400;
/// One save in this many replaces a draft's text altogether.
const SAVES_PER_REWRITE: u32 = 50;

#[derive(clap::Args)]
pub struct Shape {
    /// Sets --mean, --sigma and --text-share
    #[arg(long, default_value = "documents")]
    workload: Preset,
    /// A file, or a folder of files, that text values are cut from; it may be given several times
    #[arg(long, value_name = "PATH")]
    text: Vec<PathBuf>,
    /// The share of puts that hold text, from 0 to 1; the others hold random bytes
    #[arg(long, value_name = "SHARE")]
    text_share: Option<f64>,
    /// For versions: a folder. The files in each folder below it are the versions of one file, in the order of their names
    #[arg(long, value_name = "PATH", required_if_eq("workload", "versions"))]
    versions: Vec<PathBuf>,
    /// For autosave, appends and versions: how many drafts are being edited at a time
    #[arg(long, default_value_t = 20_000, value_parser = clap::value_parser!(u32).range(1..=10_000_000))]
    sessions: u32,
    /// The mean of the values' log-normal sizes, after clipping to --min and --max
    #[arg(long, value_name = "SIZE")]
    mean: Option<ByteSize>,
    /// The standard deviation of the sizes' logarithm
    #[arg(long)]
    sigma: Option<f64>,
    #[arg(long, default_value = "8KB", value_name = "SIZE")]
    min: ByteSize,
    #[arg(long, default_value = "2MB", value_name = "SIZE")]
    max: ByteSize,
    /// Give every value this size
    #[arg(long, conflicts_with_all = ["mean", "sigma", "min", "max"])]
    size: Option<ByteSize>,
    /// The order in which keys are loaded
    #[arg(long, default_value = "random")]
    order: Order,
    /// How much the steady phase favours popular keys; 0 is uniform
    #[arg(long, default_value_t = 0.99)]
    zipf: f64,
    /// How many keys share each rank of popularity, as if that many sites used the store
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    sites: u64,
    /// Shares of put, get, delete, list (a folder's keys) and scan (with their values)
    #[arg(long, default_value = "put=70,get=25,list=5")]
    pub mix: Mix,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Preset {
    /// Random bytes, with a mean of 150 KB
    Documents,
    /// Random bytes, with a mean of 40 KB
    Drafts,
    /// As documents, and half of them are text
    HalfText,
    /// As drafts, and each save is a new text
    TextDrafts,
    /// As text-drafts, and each save follows a few small edits. It takes no notice of --mix, --zipf and --sites
    Autosave,
    /// As autosave, and each save adds 400 bytes of text to the end
    Appends,
    /// As autosave, and each save is the next version of a file from --versions
    Versions,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Order {
    Random,
    Ascending,
    Descending,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Kind {
    Put,
    Get,
    Delete,
    List,
    Scan,
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(&format!("{self:?}").to_lowercase())
    }
}

#[derive(Clone)]
pub struct Mix {
    kinds: Vec<Kind>,
    shares: WeightedIndex<u64>,
}

impl FromStr for Mix {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse = |part: &str| {
            let (name, share) = part.split_once('=').context("expected shares such as put=70,get=30")?;
            let Ok(kind) = clap::ValueEnum::from_str(name, false) else { bail!("{name:?} is no operation") };
            Ok((kind, u64::from(share.parse::<u32>()?)))
        };
        let parts: Vec<(Kind, u64)> = text.split(',').map(parse).collect::<Result<_>>()?;
        let (kinds, shares): (_, Vec<u64>) = parts.into_iter().filter(|(_, share)| *share > 0).unzip();
        Ok(Self { kinds, shares: WeightedIndex::new(shares).ok().context("some share must be above 0")? })
    }
}

impl Mix {
    pub fn puts(&self) -> bool {
        self.kinds.contains(&Kind::Put)
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Op {
    pub kind: Kind,
    pub document: u64,
    /// Empty unless it is a put.
    pub content: Content,
    /// Whether this is the put that loads the document.
    pub loads: bool,
}

impl Op {
    fn new(kind: Kind, document: u64, content: Content) -> Self {
        Self { kind, document, content, loads: false }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Content {
    pub size: usize,
    /// `None` for random bytes.
    draft: Option<Draft>,
    /// A file of the user's, in place of either.
    saved: Option<Saved>,
}

#[derive(Clone, Copy)]
struct Sizes {
    mu: f64,
    sigma: f64,
    min: f64,
    max: f64,
}

impl Sizes {
    fn draw(&self, rng: &mut SmallRng) -> usize {
        (self.mu + self.sigma * rng.sample::<f64, _>(StandardNormal)).exp().clamp(self.min, self.max).round() as usize
    }

    /// Clipping moves the mean, so search for the `mu` that gives the one wanted.
    fn with_mean(mut self, mean: f64) -> Self {
        const DRAWS: usize = 50_000;
        let (mut low, mut high) = (self.min.ln() - 6.0 * self.sigma, self.max.ln() + 6.0 * self.sigma);
        for _ in 0..24 {
            self.mu = (low + high) / 2.0;
            let rng = &mut SmallRng::seed_from_u64(0);
            let too_small = ((0..DRAWS).map(|_| self.draw(rng)).sum::<usize>() as f64) < mean * DRAWS as f64;
            (low, high) = if too_small { (self.mu, high) } else { (low, self.mu) };
        }
        self
    }
}

pub struct Workload {
    prefix: String,
    documents: u64,
    sizes: Sizes,
    text: Text,
    text_share: f64,
    preset: Preset,
    versions: Versions,
    sessions: u32,
    order: Order,
    ranks: Zipf<f64>,
    sites: u64,
    mix: Mix,
    seed: u64,
}

impl Workload {
    pub fn new(shape: &Shape, load_bytes: u64, prefix: &str) -> Result<Self> {
        let (mean, sigma, text_share) = match shape.workload {
            Preset::Documents => (150_000, 1.2, 0.0),
            Preset::Drafts | Preset::Versions => (40_000, 1.0, 0.0),
            Preset::HalfText => (150_000, 1.2, 0.5),
            Preset::TextDrafts | Preset::Autosave | Preset::Appends => (40_000, 1.0, 1.0),
        };
        let (mean, sigma) = (shape.mean.unwrap_or(ByteSize(mean)), shape.sigma.unwrap_or(sigma));
        let [min, mean, max] = [shape.min, mean, shape.max].map(|size| shape.size.unwrap_or(size).0);
        ensure!(MIN_BYTES as u64 <= min && max <= MAX_VALUE_BYTES as u64, "sizes must be from {MIN_BYTES} B to 16 MiB");
        ensure!(min <= mean && mean <= max, "--mean must be from --min to --max");
        ensure!((0.0..=10.0).contains(&sigma), "--sigma must be from 0 to 10");
        ensure!((0.0..=10.0).contains(&shape.zipf), "--zipf must be from 0 to 10");
        let (text, text_share) = (Text::read(&shape.text)?, shape.text_share.unwrap_or(text_share));
        ensure!((0.0..=1.0).contains(&text_share), "--text-share must be from 0 to 1");
        ensure!(text_share > 0.0 || shape.text.is_empty(), "--text needs a --workload with text, or a --text-share");
        // A value that held a passage twice would compress better than the user's files do.
        let (has, needs) = (text.size_bytes(), if text_share > 0.0 { max } else { 0 });
        ensure!(
            has >= needs,
            "--text must name files with {needs} bytes or more, as the largest value has; it gave {has}"
        );
        let versions = Versions::read(&shape.versions, (MAX_VALUE_BYTES - MIN_BYTES) as u64)?;
        let replays = shape.workload == Preset::Versions;
        ensure!(replays || shape.versions.is_empty(), "--versions needs the --workload versions");
        ensure!(!replays || !versions.is_empty(), "--versions has no folder with two files or more");
        let mean_bytes = if replays { versions.mean_bytes() + MIN_BYTES as u64 } else { mean };
        let documents = load_bytes.div_ceil(mean_bytes).max(1);
        ensure!(shape.sites <= documents, "--sites is more than the {documents} keys that --load makes");
        Ok(Self {
            prefix: prefix.into(),
            documents,
            sizes: Sizes { mu: 0.0, sigma, min: min as f64, max: max as f64 }.with_mean(mean as f64),
            text,
            text_share,
            preset: shape.workload,
            versions,
            sessions: shape.sessions,
            order: shape.order,
            ranks: Zipf::new((documents / shape.sites) as f64, shape.zipf)?,
            sites: shape.sites,
            mix: shape.mix.clone(),
            seed: shape.seed,
        })
    }

    pub fn key(&self, document: u64) -> String {
        format!("{}d{:02}", self.folder(document).0, document % DOCUMENTS_PER_FOLDER)
    }

    /// The prefix of the document's folder, and the documents in it.
    pub fn folder(&self, document: u64) -> (String, Range<u64>) {
        let folder = document / DOCUMENTS_PER_FOLDER;
        let (user, first) = (folder / FOLDERS_PER_USER, folder * DOCUMENTS_PER_FOLDER);
        let prefix = format!("{}u{user:08}/f{}/", self.prefix, folder % FOLDERS_PER_USER);
        (prefix, first..self.documents.min(first + DOCUMENTS_PER_FOLDER))
    }

    /// A permutation of the documents, different for each `salt`.
    fn shuffle(&self, index: u64, salt: u64) -> u64 {
        let bits = self.documents.next_power_of_two().ilog2().max(1);
        // Each step permutes the numbers of that many bits. Going on until one is a document permutes those.
        let step = |number: u64| {
            let number = number.wrapping_add(salt).wrapping_mul(0x9e37_79b9_7f4a_7c15) & (u64::MAX >> (64 - bits));
            number ^ number >> bits.div_ceil(2)
        };
        let walk = std::iter::successors(Some(index), |&number| Some(step(step(step(number)))));
        walk.skip(1).find(|&number| number < self.documents).expect("the walk comes back to where it began")
    }

    /// What a put sends.
    pub fn value(&self, op: Op, write: u64) -> Vec<u8> {
        let Content { size, draft, saved } = op.content;
        match saved {
            Some(saved) => value::make_of_file(op.document, write, self.versions.bytes(saved)),
            None => value::make(op.document, write, size, draft.map(|draft| (draft, &self.text))),
        }
    }

    /// The writes that made this value, in order, if all of it is intact and this document's.
    pub fn writes_of(&self, document: u64, value: &[u8]) -> Option<Vec<u64>> {
        match self.preset {
            Preset::Versions => Some(vec![value::write_of_file(document, value)?]),
            Preset::Appends => {
                let (loaded, appended) = value.split_at_checked(self.loaded_content(document).size)?;
                let pieces = [loaded].into_iter().chain(appended.chunks(APPEND_BYTES));
                pieces.map(|piece| value::write_of(document, piece)).collect()
            }
            _ => Some(vec![value::write_of(document, value)?]),
        }
    }

    /// Whether each put is a document's next save.
    pub fn has_saves(&self) -> bool {
        matches!(self.preset, Preset::Autosave | Preset::Versions)
    }

    pub fn has_appends(&self) -> bool {
        self.preset == Preset::Appends
    }

    /// Whether the put adds to the document.
    pub fn appends(&self, op: Op) -> bool {
        self.has_appends() && !op.loads
    }

    fn file_content(&self, saved: Saved) -> Content {
        Content { size: self.versions.bytes(saved).len() + MIN_BYTES, draft: None, saved: Some(saved) }
    }

    fn new_content(&self, rng: &mut SmallRng) -> Content {
        let draft = rng.random_bool(self.text_share).then(|| Draft { passage: rng.random(), edits: 0 });
        Content { size: self.sizes.draw(rng), draft, saved: None }
    }

    fn loaded_content(&self, document: u64) -> Content {
        if self.preset == Preset::Versions {
            return self.file_content(self.versions.first(document));
        }
        self.new_content(&mut SmallRng::seed_from_u64(self.seed.rotate_left(32) ^ document))
    }

    pub fn load(&self) -> impl Iterator<Item = Op> {
        (0..self.documents).map(move |index| {
            let document = match self.order {
                Order::Random => self.shuffle(index, self.seed),
                Order::Ascending => index,
                Order::Descending => self.documents - 1 - index,
            };
            Op { kind: Kind::Put, document, content: self.loaded_content(document), loads: true }
        })
    }

    /// A scan of each folder, in random order.
    pub fn read_back(&self) -> impl Iterator<Item = Op> {
        let documents = (0..self.documents).map(|index| self.shuffle(index, self.seed.wrapping_add(1)));
        let firsts = documents.filter(|document| document % DOCUMENTS_PER_FOLDER == 0);
        firsts.map(|document| Op::new(Kind::Scan, document, Content::default()))
    }

    pub fn steady(&self, put_bytes: u64) -> impl Iterator<Item = Op> {
        let (rng, mut sent_bytes) = (SmallRng::seed_from_u64(!self.seed), 0u64);
        let endless: Box<dyn Iterator<Item = Op> + Send> = match self.preset {
            Preset::Autosave | Preset::Appends | Preset::Versions => Box::new(self.autosaves(rng)),
            _ => Box::new(self.mixed(rng)),
        };
        endless.take_while(move |op| {
            let before = sent_bytes;
            sent_bytes += op.content.size as u64;
            before < put_bytes
        })
    }

    fn mixed(&self, mut rng: SmallRng) -> impl Iterator<Item = Op> {
        std::iter::repeat_with(move || {
            let kind = self.mix.kinds[rng.sample(&self.mix.shares)];
            let content = if kind == Kind::Put { self.new_content(&mut rng) } else { Content::default() };
            let rank = (rng.sample(self.ranks) as u64).clamp(1, self.documents / self.sites);
            let index = (rank - 1) * self.sites + rng.random_range(0..self.sites);
            Op::new(kind, self.shuffle(index, !self.seed), content)
        })
    }

    /// A session opens a draft with a list and a get, and then saves it again and again.
    fn autosaves(&self, mut rng: SmallRng) -> impl Iterator<Item = Op> {
        let sessions = self.sessions;
        let saves = if self.preset == Preset::Appends { APPENDS_PER_SESSION } else { SAVES_PER_SESSION };
        let mut open: Vec<u64> = (0..sessions).map(|_| rng.random_range(0..self.documents)).collect();
        let mut edited = HashMap::new();
        let steps = std::iter::repeat_with(move || {
            let document = &mut open[rng.random_range(0..sessions) as usize];
            let opens = rng.random_ratio(1, saves);
            if opens {
                *document = rng.random_range(0..self.documents);
            }
            let content = edited.entry(*document).or_insert_with(|| self.loaded_content(*document));
            *content = self.next_save(*content, &mut rng);
            let read = |kind| opens.then(|| Op::new(kind, *document, Content::default()));
            [read(Kind::List), read(Kind::Get), Some(Op::new(Kind::Put, *document, *content))]
        });
        steps.flatten().flatten()
    }

    fn next_save(&self, mut content: Content, rng: &mut SmallRng) -> Content {
        if let Some(saved) = content.saved {
            return self.file_content(self.versions.next(saved));
        }
        if self.preset == Preset::Appends {
            return Content { size: APPEND_BYTES, ..self.new_content(rng) };
        }
        if rng.random_ratio(1, SAVES_PER_REWRITE) {
            content = self.new_content(rng);
        }
        if let Some(draft) = &mut content.draft {
            draft.edits += rng.random_range(1..=4);
        }
        content
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use clap::Parser;

    #[derive(Parser)]
    struct Line {
        #[command(flatten)]
        shape: Shape,
    }

    #[test]
    fn a_load_puts_each_document_once_at_the_mean_size() {
        for (name, documents, mean) in
            [("documents", 20_000, 150_000), ("drafts", 33_333, 40_000), ("drafts", 1, 40_000)]
        {
            let workload =
                Workload::new(&Line::parse_from(["", "--workload", name]).shape, documents * mean, "").unwrap();
            let mut loaded: Vec<u64> = workload.load().map(|op| op.document).collect();
            assert_eq!(loaded.is_sorted(), documents == 1);
            loaded.sort();
            assert!(loaded.into_iter().eq(0..documents));
            assert_eq!(workload.read_back().count() as u64, documents.div_ceil(DOCUMENTS_PER_FOLDER));
            let puts: Vec<_> = workload.steady(50_000 * mean).filter(|op| op.kind == Kind::Put).collect();
            assert!((48_500..51_500).contains(&puts.len()), "{} puts", puts.len());
            assert!(puts.iter().all(|op| (8_000..=2_000_000).contains(&op.content.size)));
        }
    }

    #[test]
    fn autosave_edits_what_was_saved_before() {
        let text = tempfile::NamedTempFile::new().unwrap();
        let line = ["", "--workload", "autosave", "--sessions", "50", "--text", text.path().to_str().unwrap()];
        let workload = || Workload::new(&Line::parse_from(line).shape, 40_000_000, "");
        assert!(workload().is_err_and(|error| error.to_string().contains("2000000 bytes or more")));
        text.as_file().set_len(2_000_000).unwrap();
        let workload = workload().unwrap();
        let mut saved: HashMap<_, _> = workload.load().map(|op| (op.document, op.content)).collect();
        let (mut edited, mut rewritten, mut opened) = (0, 0, 0);
        for op in workload.steady(400_000_000) {
            if op.kind != Kind::Put {
                opened += u32::from(op.kind == Kind::Get);
                continue;
            }
            let [was, is] = [saved.insert(op.document, op.content).unwrap(), op.content].map(|it| it.draft.unwrap());
            if was.passage == is.passage {
                assert!((1..=4).contains(&(is.edits - was.edits)));
                edited += 1;
            } else {
                rewritten += 1;
            }
        }
        assert!((40..60).contains(&(edited / rewritten)) && (16..24).contains(&(edited / opened)));
    }

    #[test]
    fn sites_share_out_the_hottest_key() {
        let hottest = |sites| {
            let shape = Line::parse_from(["", "--size", "100", "--mix", "put=1", "--sites", sites]).shape;
            let mut puts = vec![0; 10_000];
            Workload::new(&shape, 1_000_000, "")
                .unwrap()
                .steady(10_000_000)
                .for_each(|op| puts[op.document as usize] += 1);
            puts.into_iter().max().unwrap()
        };
        assert!((9_000..11_000).contains(&hottest("1")));
        assert!((1_200..1_500).contains(&hottest("10")));
    }
}
