//! Times the coders on one core, on passages of a text file: `cargo run --release --example coders -- FILE`.

use oncekv_codec::{Ancestry, Difference, Encoded, compress, decode, differ, looks_compressible};
use oncekv_types::{Form, Item, Value};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use std::{hint::black_box, time::Instant};
use zstd::zstd_safe::{CCtx, CParameter};

const TOTAL_BYTES: usize = 200_000_000;
const EDITS: usize = 25;
const SAVES: usize = 50;

/// `step` returns the bytes that it would store.
fn time<T>(name: &str, cases: &[T], step: impl FnMut(&T) -> usize) {
    let began = Instant::now();
    let stored = cases.iter().map(step).sum::<usize>() as f64 / TOTAL_BYTES as f64;
    println!("  {name:<28}{stored:>8.4} stored{:>8.3} s/GB", began.elapsed().as_secs_f64() * 1e9 / TOTAL_BYTES as f64);
}

fn item(value: &Value, form: Form) -> Item {
    let (version, fingerprint) = (Default::default(), value.fingerprint());
    Item {
        version,
        fingerprint,
        modified_unix_ms: 0,
        attributes: [].into(),
        form,
        tail: None,
        stamped: None,
        versioning: None,
    }
}

/// Stores it as a leader would, given the key's item and base.
fn save(value: &Value, key: &mut Option<(Item, Value)>) -> usize {
    let difference = key.as_ref().and_then(|(item, base)| {
        let ancestry = Ancestry::of(item, value.size_bytes()).filter(|it| !it.is_spent(value.size_bytes()))?;
        Some((differ(value, ancestry, base.bytes()), base.clone()))
    });
    let (Encoded { blob, form }, base) = match difference {
        Some((Difference::Small(delta), base)) => (delta, Some(base)),
        _ => (compress(value), None),
    };
    *key = Some((item(value, form), base.unwrap_or_else(|| blob.clone())));
    blob.bytes().len()
}

fn main() -> std::io::Result<()> {
    let text = std::fs::read(std::env::args().nth(1).expect("name a text file"))?;
    let rng = &mut StdRng::seed_from_u64(1);
    let passage = |rng: &mut StdRng, size_bytes| &text[rng.random_range(0..text.len() - size_bytes)..][..size_bytes];
    for size_bytes in [8_000, 40_000, 2_000_000] {
        println!("{size_bytes} bytes, {EDITS} edits");
        let draw = |_| {
            let old = Value::new(passage(rng, size_bytes).to_vec().into());
            let mut new = old.bytes().to_vec();
            for _ in 0..EDITS {
                let (at, len) = (rng.random_range(0..size_bytes - 100), rng.random_range(1..100));
                new[at..at + len].copy_from_slice(passage(rng, len));
            }
            let Encoded { blob, form } = compress(&old);
            let item = item(&old, form);
            (old, Value::new(new.into()), item, blob)
        };
        let cases: Vec<_> = (0..TOTAL_BYTES / size_bytes).map(draw).collect();
        time("sample", &cases, |(old, ..)| usize::from(!black_box(looks_compressible(old.bytes()))) * size_bytes);
        time("compress and check", &cases, |(old, ..)| compress(old).blob.bytes().len());
        time("decode", &cases, |(_, _, item, blob)| {
            decode(item.fingerprint, item.form, std::slice::from_ref(blob)).map_or(0, |value| value.bytes().len())
        });
        time("expand base, delta, check", &cases, |(_, new, item, blob)| {
            match differ(new, Ancestry::of(item, new.size_bytes()).expect("it is as large"), blob.bytes()) {
                Difference::Small(delta) => delta.blob.bytes().len(),
                Difference::Drifted | Difference::Unrelated => blob.bytes().len(),
            }
        });
        let (mut saves, mut key) = (Vec::new(), None);
        while saves.len() < cases.len() {
            let mut draft = passage(rng, size_bytes).to_vec();
            for _ in 0..SAVES {
                for _ in 0..rng.random_range(1..=4) {
                    let (at, removed) = (rng.random_range(0..draft.len() - 40), rng.random_range(0..=40));
                    let added = rng.random_range(20..=200);
                    draft.splice(at..at + removed, passage(rng, added).iter().copied());
                }
                draft.truncate(size_bytes);
                saves.push(Value::new(draft.clone().into()));
            }
        }
        time("autosaves, bases included", &saves, |value| save(value, &mut key));
        let (mut coder, mut out) = (CCtx::create(), Vec::with_capacity(2 * size_bytes));
        for level in [1, 3] {
            time(&format!("zstd {level} alone"), &cases, |(old, ..)| {
                coder.compress(&mut out, old.bytes(), level).expect("it fits")
            });
        }
        coder.set_parameter(CParameter::EnableLongDistanceMatching(size_bytes > 100_000)).expect("it is valid");
        let mut remaining = cases.iter();
        time("zstd 3 with a plain prefix", &cases, |_| {
            let (old, new, ..) = remaining.next().expect("there is one for each");
            coder.ref_prefix(old.bytes()).and_then(|_| coder.compress2(&mut out, new.bytes())).expect("it fits")
        });
    }
    Ok(())
}
