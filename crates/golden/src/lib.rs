//! Pins the bytes of records and messages. A test adds samples to a [`Golden`], and gives that to
//! `insta::assert_snapshot!`.
//!
//! `INSTA_UPDATE=always` rewrites the snapshots. Once a format is released, its lines never change: a new field or
//! variant gets a new sample. Give the fields of a sample different values, so that swapping two numbers shows.

pub mod samples;

use minicbor::{Decoder, data::Type};
use oncekv_types::format::{self, Encoded};
use std::{any::type_name, collections::BTreeSet, fmt, ops::Range};

/// A number that no variant has.
const UNKNOWN: u8 = 200;

/// One line for each sample: its type, and its bytes.
#[derive(Default)]
pub struct Golden(Vec<String>);

impl Golden {
    /// Also checks that the sample comes back whole, and that no unknown variant inside it would pass unnoticed.
    pub fn record<T: Encoded + fmt::Debug>(&mut self, sample: T) -> &mut Self {
        let bytes = format::encode(&sample);
        assert_eq!(minicbor::len(&sample), bytes.len(), "the length of {sample:?} is miscounted");
        assert_eq!(format!("{:?}", format::decode::<T>(&bytes).unwrap()), format!("{sample:?}"));
        for number in numbers(&bytes) {
            let later = [&bytes[..number.start], &format::encode(&UNKNOWN), &bytes[number.end..]].concat();
            if let Ok(read) = format::decode::<T>(&later) {
                let advice = "the field that holds it needs `format::strict`";
                assert!(format::encode(&read) == later, "an unknown variant turns {sample:?} into {read:?}; {advice}");
            }
        }
        let path = type_name::<T>().split_inclusive(|c: char| !c.is_alphanumeric() && c != '_');
        let name: String = path.filter(|part| !part.ends_with(':')).collect();
        self.0.push(format!("{name} {}", hex::encode(bytes)));
        self
    }

    /// For an enum. Also checks that each variant has a sample.
    pub fn variants<T: Encoded + fmt::Debug>(&mut self, samples: impl IntoIterator<Item = T>) -> &mut Self {
        let mut sampled = BTreeSet::new();
        let mut is_flat = false;
        for sample in samples {
            let bytes = format::encode(&sample);
            let tag = numbers(&bytes).remove(0);
            is_flat = tag.start > 0;
            sampled.insert(format::decode::<u8>(&bytes[tag]).unwrap());
            self.record(sample);
        }
        let exists = |&number: &u8| {
            let bare = if is_flat { format::encode(&[number]) } else { format::encode(&number) };
            !minicbor::decode::<T>(&bare).is_err_and(|error| error.is_unknown_variant())
        };
        assert_eq!(sampled, (0..UNKNOWN).filter(exists).collect(), "a variant of {} has no sample", type_name::<T>());
        self
    }
}

impl fmt::Display for Golden {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&self.0.join("\n"))
    }
}

/// Where the small unsigned numbers are, at any depth. Every variant's number is one of them.
fn numbers(bytes: &[u8]) -> Vec<Range<usize>> {
    let (mut decoder, mut found) = (Decoder::new(bytes), Vec::new());
    while let Ok(kind) = decoder.datatype() {
        let start = decoder.position();
        match kind {
            Type::Array => decoder.array().map(drop),
            Type::Map => decoder.map().map(drop),
            _ => decoder.skip(),
        }
        .unwrap();
        found.extend((kind == Type::U8).then(|| start..decoder.position()));
    }
    found
}
