//! Properties of our parsers, on what a simulated cluster really sent and stored, and on mutations of that.
//!
//! The cases are seeded. For a longer fuzz run, set `PROPTEST_CASES`.

use bytes::Bytes;
use oncekv_sim::{Cluster, Load, Shape, secs};
use oncekv_storage::log::Batch;
use oncekv_types::{checksum, format};
use oncekv_wire::{MAX_VALUES_BYTES, Message, Partial, WireError};
use proptest::{
    prelude::*,
    sample::Index,
    test_runner::{Config, RngSeed},
};
use std::{collections::BTreeMap, sync::LazyLock};

const CBOR_NULL: u8 = 0xf6;
/// The first byte of a CBOR array of 23 items.
const LONGEST_SHORT_ARRAY: u8 = 0x97;

struct Corpus {
    messages: Vec<(Vec<u8>, Vec<Bytes>)>,
    /// Each with its salt.
    batches: Vec<(u64, Bytes)>,
}

static CORPUS: LazyLock<Corpus> = LazyLock::new(|| {
    let mut cluster = Cluster::new(0, Shape { nodes: 4, ..Shape::tiny() });
    cluster.overheard = Some(Vec::new());
    cluster.set_load(Some(Load::default()));
    cluster.sleep(secs(5));
    cluster.swap_disk(1, None);
    cluster.start(1);
    cluster.sleep(secs(5));
    let image = cluster.image(0);
    let blocks = image.journal_blocks();
    cluster.finish();

    // A few of each kind and size, so that pings don't crowd out the rest.
    let heard = cluster.overheard.take().unwrap().into_iter();
    let messages: BTreeMap<_, _> = heard.map(|message| ((message.0[1], message.0.len()), message)).collect();
    let salted = blocks.into_iter().filter_map(|block| Some((u64::from_le_bytes(*block.first_chunk()?), block)));
    let batches: Vec<_> = salted.filter(|(salt, block)| Batch::decode(block, *salt).unwrap().is_some()).collect();
    assert!(messages.len() > 100 && batches.len() > 5);
    Corpus { messages: messages.into_values().collect(), batches }
});

#[derive(Clone, Debug)]
enum Edit {
    Set(Index, u8),
    Insert(Index, Vec<u8>),
    Remove(Index),
    Truncate(Index),
}

fn edits() -> impl Strategy<Value = Vec<Edit>> {
    let huge_length = Just([&[0xff; 9][..], &[1]].concat());
    let inserted = prop_oneof![prop::collection::vec(any::<u8>(), 1..12), huge_length];
    let edit = prop_oneof![
        4 => any::<(Index, u8)>().prop_map(|(at, byte)| Edit::Set(at, byte)),
        2 => (any::<Index>(), inserted).prop_map(|(at, bytes)| Edit::Insert(at, bytes)),
        2 => any::<Index>().prop_map(Edit::Remove),
        1 => any::<Index>().prop_map(Edit::Truncate),
    ];
    prop::collection::vec(edit, 1..5)
}

fn mutate(bytes: &[u8], edits: &[Edit]) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    for edit in edits {
        match (edit, bytes.len()) {
            (_, 0) => break,
            (Edit::Set(at, byte), len) => bytes[at.index(len)] = *byte,
            (Edit::Insert(at, new), len) => drop(bytes.splice(at.index(len)..at.index(len), new.clone())),
            (Edit::Remove(at), len) => _ = bytes.remove(at.index(len)),
            (Edit::Truncate(at), len) => bytes.truncate(at.index(len)),
        }
    }
    bytes
}

fn config() -> Config {
    let config = Config::default();
    Config { cases: config.cases.max(5000), rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..config }
}

proptest! {
    #![proptest_config(config())]

    #[test]
    fn a_field_that_a_later_release_adds_to_a_message_is_skipped(which: Index, field: (u64, Vec<String>)) {
        let (head, values) = which.get(&CORPUS.messages);
        // A message is a CBOR array of its kind and its fields. A group's has one field, which is such an array too.
        let (today, hashes) = format::decode_first::<Message>(head).unwrap();
        let (is_group, message_bytes) = (matches!(today, Message::Group(_)), head.len() - hashes.len());
        let count_at = if is_group { 2 } else { 0 };
        // Unset fields at the end are left out. A new one has a higher number than all of those, so nulls come before it.
        let nulls = vec![CBOR_NULL; usize::from(LONGEST_SHORT_ARRAY - head[count_at] - 1)];
        let mut later = [&head[..message_bytes], &nulls, &format::encode(&field), hashes].concat();
        later[count_at] = LONGEST_SHORT_ARRAY;
        let message = Partial::decode(&later).unwrap().finish(values.clone()).unwrap();
        prop_assert_eq!(&message.encode(), &(head.clone(), values.clone()));
        // The field really is inside the message: without it the message is cut short.
        prop_assert!(Partial::decode(&later[..message_bytes]).is_err());
    }

    #[test]
    fn a_kind_of_message_from_a_later_release_is_refused(which: Index) {
        let mut later = which.get(&CORPUS.messages).0.clone();
        later[1] = 23;
        prop_assert!(Partial::decode(&later).is_err());
    }

    #[test]
    fn a_garbled_head_is_refused_or_asks_for_bounded_memory(which: Index, edits in edits()) {
        let (head, values) = which.get(&CORPUS.messages);
        if let Ok(partial) = Partial::decode(&mutate(head, &edits)) {
            prop_assert!(partial.value_sizes().iter().sum::<usize>() <= MAX_VALUES_BYTES);
            prop_assert!(partial.finish(values.clone()).map_or(true, |message| message.encode().1 == *values));
        }
    }

    #[test]
    fn a_garbled_value_is_refused(which: Index, edits in edits()) {
        let with_values: Vec<_> = CORPUS.messages.iter().filter(|(_, values)| !values.is_empty()).collect();
        let (head, intact) = which.get(&with_values);
        let mut values = intact.clone();
        values[0] = mutate(&values[0], &edits).into();
        let refusal = (values != *intact).then_some(WireError::Damaged);
        prop_assert_eq!(Partial::decode(head).unwrap().finish(values).err(), refusal);
    }

    #[test]
    fn a_batch_is_read_as_it_was_written_or_not_at_all(which: Index, edits in edits(), other_salt: u64) {
        let (salt, bytes) = which.get(&CORPUS.batches);
        let (batch, len_bytes) = Batch::decode(bytes, *salt).unwrap().unwrap();
        prop_assert_eq!(batch.encode(*salt), bytes.slice(..len_bytes as usize));
        prop_assert_eq!(Batch::decode(bytes, other_salt), Ok(None));
        prop_assert!(Batch::decode(&mutate(bytes, &edits), *salt).unwrap().is_none_or(|read| read == (batch, len_bytes)));
    }

    #[test]
    fn a_garbled_batch_with_a_right_checksum_is_read_or_stops_the_node(which: Index, edits in edits()) {
        let (salt, bytes) = which.get(&CORPUS.batches);
        let body = mutate(&bytes[20..], &edits);
        let checked = [&(body.len() as u32).to_le_bytes()[..], &body].concat();
        let forged = [&salt.to_le_bytes()[..], &checksum(&checked).to_le_bytes(), &checked].concat();
        // It must never pass for a torn end, or for damage, which would be dropped.
        let read = Batch::decode(&forged, *salt).map(|read| read.map(|(_, len_bytes)| len_bytes));
        prop_assert!(read.is_err() || read == Ok(Some(forged.len() as u64)));
    }
}
