//! The rows that a key may have beside its item.

use bytes::Bytes;
use minicbor::{
    CborLen, Decode, Decoder, Encode, Encoder, decode,
    encode::{self, Write},
};
use oncekv_types::format::{self, Encoded, Malformed};

/// Each kind has a table of its own, so that a listing doesn't step over it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode, CborLen)]
#[cbor(index_only)]
pub enum RowKind {
    /// Format 5.
    #[n(1)]
    Tombstone,
    /// Format 5.
    #[n(2)]
    DirtyBundle,
    /// Format 5. A batch's decision is of this kind too.
    #[n(3)]
    Intent,
    /// Format 7.
    #[n(4)]
    Move,
    #[default]
    #[n(0)]
    Receipt,
}

impl RowKind {
    /// In the order in which they are copied. The last page of receipts ends a copy.
    pub const ALL: &[Self] = &[Self::Tombstone, Self::DirtyBundle, Self::Intent, Self::Move, Self::Receipt];

    /// Those that a range with these stamps may have. One of format 6 must not be asked for moves.
    pub fn of(stamps: &oncekv_types::Stamps) -> impl Iterator<Item = Self> + use<> {
        let has_moves = stamps.has_moves();
        Self::ALL.iter().copied().filter(move |&kind| kind != Self::Move || has_moves)
    }

    /// As a message names it. Format 4 has only receipts, and no field for that.
    pub fn named(self) -> Option<Self> {
        (self != Self::default()).then_some(self)
    }
}

/// A row of any kind, as the index has it. That is one item of CBOR, and a message has it just so.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RawRow(Bytes);

impl RawRow {
    pub fn of(row: &impl Encoded) -> Self {
        Self(format::encode(row))
    }

    pub fn read<T: Encoded>(&self) -> Result<T, Malformed> {
        format::decode(&self.0)
    }
}

impl<C> Encode<C> for RawRow {
    fn encode<W: Write>(&self, to: &mut Encoder<W>, _: &mut C) -> Result<(), encode::Error<W::Error>> {
        to.writer_mut().write_all(&self.0).map_err(encode::Error::write)
    }
}

impl<C> CborLen<C> for RawRow {
    fn cbor_len(&self, _: &mut C) -> usize {
        self.0.len()
    }
}

impl<C> Decode<'_, C> for RawRow {
    fn decode(from: &mut Decoder<'_>, _: &mut C) -> Result<Self, decode::Error> {
        let start = from.position();
        from.skip()?;
        Ok(Self(Bytes::copy_from_slice(&from.input()[start..from.position()])))
    }
}

/// For `#[cbor(with)]`. Encodes each row's name as a string of bytes.
pub(crate) mod named_rows {
    use super::{Bytes, CborLen, Decode, Decoder, Encode, Encoder, RawRow, Write};
    use minicbor::{bytes::ByteSlice, decode::Error, encode::Error as EncodeError};

    fn borrowed(rows: &[(Bytes, RawRow)]) -> Vec<(&ByteSlice, &RawRow)> {
        rows.iter().map(|(name, row)| (name[..].into(), row)).collect()
    }

    pub fn encode<C, W: Write>(
        rows: &[(Bytes, RawRow)],
        encoder: &mut Encoder<W>,
        context: &mut C,
    ) -> Result<(), EncodeError<W::Error>> {
        borrowed(rows).encode(encoder, context)
    }

    pub fn decode<C>(decoder: &mut Decoder<'_>, context: &mut C) -> Result<Vec<(Bytes, RawRow)>, Error> {
        let rows = Vec::<(&ByteSlice, RawRow)>::decode(decoder, context)?;
        Ok(rows.into_iter().map(|(name, row)| (Bytes::copy_from_slice(name), row)).collect())
    }

    pub fn cbor_len<C>(rows: &[(Bytes, RawRow)], context: &mut C) -> usize {
        borrowed(rows).cbor_len(context)
    }
}
