//! The operations of a benchmark. They follow from the seed, and take no memory for each key.

use super::value::MIN_BYTES;
use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use oncekv_types::MAX_VALUE_BYTES;
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use rand_distr::{StandardNormal, Zipf, weighted::WeightedIndex};
use std::{fmt, ops::Range, str::FromStr};

const DOCUMENTS_PER_FOLDER: u64 = 20;
const FOLDERS_PER_USER: u64 = 5;

#[derive(clap::Args)]
pub struct Shape {
    /// Sets --mean and --sigma: 150 KB and 1.2 for documents, 40 KB and 1.0 for drafts
    #[arg(long, default_value = "documents")]
    workload: Preset,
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

#[derive(Clone, Copy, clap::ValueEnum)]
enum Preset {
    Documents,
    Drafts,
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
    /// Zero unless it is a put.
    pub size: usize,
    /// Whether this is the put that loads the document.
    pub loads: bool,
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
    order: Order,
    ranks: Zipf<f64>,
    sites: u64,
    mix: Mix,
    seed: u64,
}

impl Workload {
    pub fn new(shape: &Shape, load_bytes: u64, prefix: &str) -> Result<Self> {
        let (mean, sigma) = match shape.workload {
            Preset::Documents => (150_000, 1.2),
            Preset::Drafts => (40_000, 1.0),
        };
        let (mean, sigma) = (shape.mean.unwrap_or(ByteSize(mean)), shape.sigma.unwrap_or(sigma));
        let [min, mean, max] = [shape.min, mean, shape.max].map(|size| shape.size.unwrap_or(size).0);
        ensure!(MIN_BYTES as u64 <= min && max <= MAX_VALUE_BYTES as u64, "sizes must be from {MIN_BYTES} B to 16 MiB");
        ensure!(min <= mean && mean <= max, "--mean must be from --min to --max");
        ensure!((0.0..=10.0).contains(&sigma), "--sigma must be from 0 to 10");
        ensure!((0.0..=10.0).contains(&shape.zipf), "--zipf must be from 0 to 10");
        let documents = load_bytes.div_ceil(mean).max(1);
        ensure!(shape.sites <= documents, "--sites is more than the {documents} keys that --load makes");
        Ok(Self {
            prefix: prefix.into(),
            documents,
            sizes: Sizes { mu: 0.0, sigma, min: min as f64, max: max as f64 }.with_mean(mean as f64),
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

    pub fn load(&self) -> impl Iterator<Item = Op> {
        let mut rng = SmallRng::seed_from_u64(self.seed);
        (0..self.documents).map(move |index| {
            let document = match self.order {
                Order::Random => self.shuffle(index, self.seed),
                Order::Ascending => index,
                Order::Descending => self.documents - 1 - index,
            };
            Op { kind: Kind::Put, document, size: self.sizes.draw(&mut rng), loads: true }
        })
    }

    /// A scan of each folder, in random order.
    pub fn read_back(&self) -> impl Iterator<Item = Op> {
        let documents = (0..self.documents).map(|index| self.shuffle(index, self.seed.wrapping_add(1)));
        let firsts = documents.filter(|document| document % DOCUMENTS_PER_FOLDER == 0);
        firsts.map(|document| Op { kind: Kind::Scan, document, size: 0, loads: false })
    }

    pub fn steady(&self, put_bytes: u64) -> impl Iterator<Item = Op> {
        let (mut rng, mut left_bytes) = (SmallRng::seed_from_u64(!self.seed), put_bytes);
        std::iter::from_fn(move || {
            let kind = (left_bytes > 0).then(|| self.mix.kinds[rng.sample(&self.mix.shares)])?;
            let size = if kind == Kind::Put { self.sizes.draw(&mut rng) } else { 0 };
            left_bytes = left_bytes.saturating_sub(size as u64);
            let rank = (rng.sample(self.ranks) as u64).clamp(1, self.documents / self.sites);
            let index = (rank - 1) * self.sites + rng.random_range(0..self.sites);
            Some(Op { kind, document: self.shuffle(index, !self.seed), size, loads: false })
        })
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
            assert!(puts.iter().all(|op| (8_000..=2_000_000).contains(&op.size)));
        }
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
