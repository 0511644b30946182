//! Today's messages against those of a made-up later release, in both directions.
//!
//! The later types are written out here, with other names, another order, and more fields and variants.

use minicbor::{CborLen, Decode, Encode};
use oncekv_service::{Request, Response};
use oncekv_types::{Attributes, BootId, Change, Condition, Fingerprint, Key, Unique, Versions, format};
use oncekv_wire::{Message, Op, Partial, Reply, WireError};

#[derive(Debug, PartialEq, Encode, Decode, CborLen)]
#[cbor(flat)]
enum Packet {
    #[n(4)]
    Answer {
        #[n(1)]
        outcome: Result<Answer, ()>,
        #[n(0)]
        call: CallId,
        #[n(2)]
        took_us: Option<u32>,
    },
    #[n(3)]
    Question(#[n(0)] CallId, #[n(1)] Question),
    #[n(99)]
    Gossip,
}

#[derive(Debug, PartialEq, Encode, Decode, CborLen)]
struct CallId {
    #[n(1)]
    count: u64,
    #[n(0)]
    run: u64,
    #[n(2)]
    trace: Option<String>,
}

#[derive(Debug, PartialEq, Encode, Decode, CborLen)]
#[cbor(flat)]
enum Answer {
    #[n(0)]
    ForClient(#[n(0)] ForClient),
}

#[derive(Debug, PartialEq, Encode, Decode, CborLen)]
#[cbor(flat)]
enum ForClient {
    #[n(2)]
    Object(#[n(0)] Object),
}

#[derive(Debug, PartialEq, Encode, Decode, CborLen)]
struct Object {
    #[n(20)]
    expires: Option<(u64, Vec<String>)>,
    #[cbor(n(4), skip_if = "Novel::is_plain")]
    form: Novel,
    #[n(3)]
    labels: Attributes,
    #[n(2)]
    changed_ms: u64,
    #[n(1)]
    sum: Fingerprint,
    #[n(0)]
    version: CallId,
}

/// It has a variant that today's release lacks, whichever enum it is read as.
#[derive(Debug, Default, PartialEq, Encode, Decode, CborLen)]
#[cbor(flat)]
enum Novel {
    #[n(99)]
    Variant(#[n(0)] u8),
    #[default]
    #[n(0)]
    Plain,
}

impl Novel {
    fn is_plain(&self) -> bool {
        *self == Self::Plain
    }
}

#[derive(Debug, PartialEq, Encode, Decode, CborLen)]
#[cbor(flat)]
enum Question {
    #[n(0)]
    FromClient(#[n(0)] FromClient),
}

#[derive(Debug, PartialEq, Encode, Decode, CborLen)]
#[cbor(flat)]
enum FromClient {
    /// A key, a change, and the conditions that must and must not match.
    #[n(0)]
    Write(#[n(0)] (Key, Change, (Option<Novel>, Option<Versions>))),
}

fn id(is_later: bool) -> CallId {
    CallId { run: 7, count: 8, trace: is_later.then(|| "trace".into()) }
}

fn answer(is_later: bool, form: Novel) -> Packet {
    let object = Object {
        expires: is_later.then(|| (5, vec!["nested".into()])),
        form,
        labels: [("name".into(), "text".into())].into(),
        changed_ms: 9,
        sum: Fingerprint { size_bytes: 10, checksum: 11 },
        version: id(is_later),
    };
    let outcome = Ok(Answer::ForClient(ForClient::Object(object)));
    Packet::Answer { outcome, call: id(is_later), took_us: is_later.then_some(12) }
}

fn read_today(packet: &Packet) -> Result<Message, WireError> {
    Partial::decode(&format::encode(packet))?.finish(Vec::new())
}

#[test]
fn fields_of_a_later_release_are_skipped_at_any_depth() {
    let message = read_today(&answer(true, Novel::Plain)).unwrap();
    let Message::Return { id, result: Ok(Reply::Client(Response::Found { item, value: None })) } = message else {
        panic!("it reads as {message:?}")
    };
    let expected = Unique { boot: BootId(7), serial: 8 };
    assert_eq!((id, item.version, item.modified_unix_ms), (expected, expected, 9));
    assert_eq!((item.fingerprint.checksum, &item.attributes["name"]), (11, "text"));
}

#[test]
fn a_later_release_reads_today_s_message_without_its_own_fields() {
    let (head, _) = read_today(&answer(true, Novel::Plain)).unwrap().encode();
    assert_eq!(format::decode::<Packet>(&head).unwrap(), answer(false, Novel::Plain));
}

#[test]
fn variants_of_a_later_release_are_refused_even_where_the_field_is_optional() {
    let delete = |if_match| {
        let write = (Key::default(), Change::Delete, (if_match, Some(Versions::Any)));
        Packet::Question(id(false), Question::FromClient(FromClient::Write(write)))
    };
    let Ok(Message::Call { op: Op::Client(Request::Write(write)), .. }) = read_today(&delete(None)) else {
        panic!("the write can't be read even without the variant")
    };
    assert_eq!(write.condition, Condition::absent());

    for packet in [Packet::Gossip, answer(false, Novel::Variant(1)), delete(Some(Novel::Variant(1)))] {
        let error = read_today(&packet).unwrap_err().to_string();
        assert!(error.contains("unknown enum variant 99"), "{packet:?} gave: {error}");
    }
}

#[test]
fn hashes_follow_a_message_where_release_0_6_0_does_not_look() {
    use oncekv_types::{BlobHash, Value};
    let message = |hash| {
        let [mut first, second] = ["one", "two"].map(|text| Value::new(text.into()));
        first.set_hash(hash);
        Message::Return { id: Unique::default(), result: Ok(Reply::Values(vec![Some(first), Some(second)])) }
    };
    let hash = BlobHash { seed: 0x5eed.try_into().unwrap(), hash: 7 };
    let ((plain, _), (head, values)) = (message(None).encode(), message(Some(hash)).encode());
    assert_eq!(head.strip_prefix(&plain[..]), Some(&[0x82, 0x82, 0x19, 0x5e, 0xed, 0x07, 0xf6][..]));

    let read = Partial::decode(&head).unwrap().finish(values).unwrap();
    assert_eq!(Vec::from_iter(read.values().iter().map(|value| value.hash())), [Some(hash), None]);
    let one_too_few = [&plain[..], &[0x81, 0xf6]].concat();
    assert_eq!(Partial::decode(&one_too_few).unwrap_err(), WireError::Damaged);
}
