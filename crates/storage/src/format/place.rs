//! A [`Place`], for `#[cbor(with)]`: null, a blob's own bytes, or an array with three numbers for each extent.
//!
//! The numbers are the segment's (doubled, plus one if it is sorted), the offset and the length.

use crate::{
    disk::{SegmentId, SegmentKind},
    model::{Extent, Place, Site},
};
use bytes::Bytes;
use minicbor::{
    CborLen, Decoder, Encoder,
    data::Type,
    decode::Error,
    encode::{Error as EncodeError, Write},
};
use std::borrow::Cow;

pub fn segment_code(id: SegmentId) -> u64 {
    u64::from(id.number) * 2 + u64::from(id.kind == SegmentKind::Sorted)
}

pub fn segment_of(code: u64) -> Option<SegmentId> {
    let kind = if code % 2 == 1 { SegmentKind::Sorted } else { SegmentKind::Log };
    Some(SegmentId { number: (code / 2).try_into().ok()?, kind })
}

fn numbers(extents: &[Extent]) -> impl Iterator<Item = u64> {
    extents.iter().flat_map(|it| [segment_code(it.segment), it.offset_bytes.into(), it.len_bytes.into()])
}

pub fn encode<C, W: Write>(place: &Place, encoder: &mut Encoder<W>, _: &mut C) -> Result<(), EncodeError<W::Error>> {
    match &place.0 {
        Site::Nowhere => encoder.null()?.ok(),
        Site::Inline(bytes) => encoder.bytes(bytes)?.ok(),
        Site::Extents(extents) => {
            encoder.array(3 * extents.len() as u64)?;
            numbers(extents).try_for_each(|number| encoder.u64(number)?.ok())
        }
    }
}

pub fn decode<'a, C>(decoder: &mut Decoder<'_>, _: &mut C) -> Result<Cow<'a, Place>, Error> {
    let site = match decoder.datatype()? {
        Type::Null => decoder.null().map(|()| Site::Nowhere)?,
        Type::Bytes => Site::Inline(Bytes::copy_from_slice(decoder.bytes()?)),
        _ => {
            let numbers = decoder.array()?.filter(|numbers| numbers % 3 == 0);
            let count = numbers.ok_or_else(|| Error::message("an extent is three numbers"))? / 3;
            Site::Extents((0..count).map(|_| decode_extent(decoder)).collect::<Result<_, _>>()?)
        }
    };
    Ok(Cow::Owned(Place(site)))
}

fn decode_extent(decoder: &mut Decoder<'_>) -> Result<Extent, Error> {
    let (segment, offset_bytes, len_bytes) = (segment_of(decoder.u64()?), decoder.u32()?, decoder.u32()?);
    let segment = segment.filter(|_| offset_bytes.checked_add(len_bytes).is_some_and(|end| end <= 1 << 31));
    Ok(Extent {
        segment: segment.ok_or_else(|| Error::message("no segment has that extent"))?,
        offset_bytes,
        len_bytes,
    })
}

pub fn cbor_len<C>(place: &Place, context: &mut C) -> usize {
    match &place.0 {
        Site::Nowhere => 1,
        Site::Inline(bytes) => minicbor::bytes::cbor_len(&bytes[..], context),
        Site::Extents(extents) => {
            numbers(extents).chain([3 * extents.len() as u64]).map(|number| number.cbor_len(context)).sum()
        }
    }
}
