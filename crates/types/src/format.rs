//! How records and messages become bytes: CBOR, by `minicbor`, with a number on each field and variant.
//!
//! Names and order mean nothing. A reader skips fields that it doesn't know, and refuses variants that it doesn't
//! know. ARCHITECTURE.md says how to change a format.

use ::bytes::Bytes;
use minicbor::{CborLen, Decode, Decoder, Encode, decode::Error};

/// Anything that is stored or sent. Derive `Encode`, `Decode` and `CborLen` to get it.
pub trait Encoded: Encode<()> + CborLen<()> + for<'a> Decode<'a, ()> {}

impl<T: Encode<()> + CborLen<()> + for<'a> Decode<'a, ()>> Encoded for T {}

/// The bytes are damaged, or hold a variant from a later release.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a {kind} can't be read: {reason}")]
pub struct Malformed {
    kind: &'static str,
    reason: String,
}

/// Allocates once, and no more than it needs.
pub fn encode<T: Encode<()> + CborLen<()> + ?Sized>(record: &T) -> Bytes {
    let mut bytes = Vec::with_capacity(minicbor::len(record));
    encode_onto(record, &mut bytes);
    bytes.into()
}

pub fn encode_onto<T: Encode<()> + ?Sized>(record: &T, bytes: &mut Vec<u8>) {
    minicbor::encode(record, bytes).expect("a vector grows");
}

/// Ignores whatever follows the record.
pub fn decode<'a, T: Decode<'a, ()>>(bytes: &'a [u8]) -> Result<T, Malformed> {
    decode_first(bytes).map(|(record, _)| record)
}

/// Also gives what follows the record.
pub fn decode_first<'a, T: Decode<'a, ()>>(bytes: &'a [u8]) -> Result<(T, &'a [u8]), Malformed> {
    let mut decoder = Decoder::new(bytes);
    match decoder.decode() {
        Ok(record) => Ok((record, &bytes[decoder.position()..])),
        Err(error) => Err(Malformed { kind: std::any::type_name::<T>(), reason: error.to_string() }),
    }
}

/// Also refuses fields that it doesn't know. For what every replica must take in the same way.
pub fn decode_whole<T: Encoded>(bytes: &[u8]) -> Result<T, Malformed> {
    let record: T = decode(bytes)?;
    let unknown =
        || Malformed { kind: std::any::type_name::<T>(), reason: "it has a field from a later format".into() };
    (minicbor::len(&record) == bytes.len()).then_some(record).ok_or_else(unknown)
}

/// For `#[cbor(decode_with)]` on every `Option` or `skip_if` field that has an enum anywhere inside it.
///
/// Left to itself, `minicbor` takes such a field for absent when it meets an unknown variant, and so would drop a
/// write's condition, or turn a put into a delete.
pub fn strict<'a, C, T: Decode<'a, C>>(decoder: &mut Decoder<'a>, context: &mut C) -> Result<T, Error> {
    T::decode(decoder, context).map_err(|error| if error.is_unknown_variant() { Error::message(error) } else { error })
}

/// For `#[cbor(default, skip_if)]`.
pub fn is_default<T: Default + PartialEq>(field: &T) -> bool {
    *field == T::default()
}

/// For `#[cbor(with)]` on a `Bytes`. Decoding copies, so that a key that lives long doesn't pin a whole message.
pub mod bytes {
    use super::{Bytes, Decoder, Error};
    use minicbor::{
        Encoder,
        encode::{Error as EncodeError, Write},
    };

    pub fn encode<C, W: Write>(
        bytes: &Bytes,
        encoder: &mut Encoder<W>,
        _: &mut C,
    ) -> Result<(), EncodeError<W::Error>> {
        encoder.bytes(bytes)?.ok()
    }

    pub fn decode<C>(decoder: &mut Decoder<'_>, _: &mut C) -> Result<Bytes, Error> {
        decoder.bytes().map(Bytes::copy_from_slice)
    }

    pub fn cbor_len<C>(bytes: &Bytes, context: &mut C) -> usize {
        minicbor::bytes::cbor_len(&bytes[..], context)
    }
}

/// For `#[cbor(with)]` on an `Option<Bytes>`.
pub mod optional_bytes {
    use super::{Bytes, Decoder, Error};
    use minicbor::{
        Encoder,
        encode::{Error as EncodeError, Write},
    };

    pub fn encode<C, W: Write>(
        bytes: &Option<Bytes>,
        encoder: &mut Encoder<W>,
        context: &mut C,
    ) -> Result<(), EncodeError<W::Error>> {
        minicbor::bytes::encode(&bytes.as_deref(), encoder, context)
    }

    pub fn decode<C>(decoder: &mut Decoder<'_>, context: &mut C) -> Result<Option<Bytes>, Error> {
        Ok(minicbor::bytes::decode::<C, Option<&[u8]>>(decoder, context)?.map(Bytes::copy_from_slice))
    }

    pub fn cbor_len<C>(bytes: &Option<Bytes>, context: &mut C) -> usize {
        minicbor::bytes::cbor_len(bytes.as_deref(), context)
    }
}
