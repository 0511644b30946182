//! A scan's point as text. It is sealed as a cursor is, with digests of its span and of its cluster.
//!
//! A forged one can only change which of the span's keys a scan leaves out.

use crate::{
    cursor::{seal, unseal},
    failure::Failure,
};
use oncekv_types::{Error, Point, Span, checksum, format};

/// No cursor begins with it. As text it begins with a letter, so that no command takes it for an option.
const FORMAT: u8 = 0x3c;

/// What a point is good for.
#[derive(Clone, Copy, PartialEq)]
pub struct Scope {
    cluster: u64,
    span: u64,
}

impl Scope {
    pub fn new(cluster_id: Option<u128>, span: &Span) -> Self {
        Self { cluster: checksum(&cluster_id.unwrap_or_default().to_le_bytes()), span: checksum(&format::encode(span)) }
    }

    pub fn encode(self, point: &Point) -> String {
        seal([&[FORMAT], &format::encode(&(self.cluster, self.span, point))[..]].concat())
    }

    pub fn decode(self, text: &str) -> Result<Point, Failure> {
        if text == oncekv_api::SINCE_NOW {
            return Ok(Point::NOW);
        }
        let fields = unseal(text).and_then(|sealed| format::decode(sealed.strip_prefix(&[FORMAT])?).ok());
        match fields.filter(|(_, _, point): &(u64, u64, Point)| point.fits() && point.bounds().is_sorted()) {
            None => Err(Failure::bad("bad_point", "this is no point that a scan gave out")),
            Some((_, span, _)) if span != self.span => Err(Failure::bad(
                "bad_point",
                "this point is of other keys; give the `prefix`, `start` and `end` of its scan",
            )),
            Some((cluster, ..)) if cluster != self.cluster => Err(Error::PointGone.into()),
            Some((.., point)) => Ok(point),
        }
    }
}
