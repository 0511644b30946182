//! Which rows of the index may name some keys, or have their values.

use super::{Table, decode, rows::ExtentRow};
use crate::owners::BlobName;
use bytes::Bytes;
use oncekv_types::{Key, Span};
use std::ops::Range;

/// The keys that an erasure is for.
#[derive(Clone, Debug, PartialEq)]
pub struct Scope {
    spans: Vec<Span>,
    rows: Vec<Range<Bytes>>,
}

impl Scope {
    pub fn all() -> Self {
        Self { spans: vec![Span::all()], rows: vec![Bytes::new()..Bytes::from_static(&[0xff]); 1] }
    }

    /// `receipts` gives the bounds of a span's rows in that table.
    pub fn of(spans: Vec<Span>, receipts: impl Fn(&Span) -> (Vec<u8>, Vec<u8>)) -> Self {
        let (mut rows, mut next) = (Vec::new(), Bytes::new());
        // Any item's row may have a value that has since moved to these keys. All other tables are small, or are not in
        // the order of the keys.
        for table in [Table::Tombstones, Table::Receipts] {
            rows.push(std::mem::replace(&mut next, vec![table as u8 + 1].into())..table.key(&[]));
            for span in &spans {
                let plain = || (span.start.raw().into(), span.end.raw().into());
                let (start, end) = if let Table::Receipts = table { receipts(span) } else { plain() };
                rows.push(table.key(&start)..table.key(&end));
            }
        }
        rows.push(next..Bytes::from_static(&[0xff]));
        Self { spans, rows }
    }

    pub fn overlaps(&self, span: &Span) -> bool {
        self.spans.iter().any(|own| own.overlaps(span))
    }

    /// All the rows that it covers lie in these.
    pub fn rows(&self) -> &[Range<Bytes>] {
        &self.rows
    }

    /// `row` is `None` for a removal. If it covers that, it covers every row of that name.
    pub fn covers(&self, name: &[u8], row: Option<&[u8]>) -> bool {
        let key = match name.split_first() {
            _ if self.rows.len() == 1 => return true,
            Some((&tag, _)) if tag == Table::Extents as u8 => {
                row.and_then(|row| decode(row).ok()).map(|row: ExtentRow| &**row.key)
            }
            Some((&tag, rest)) if tag == Table::Owners as u8 => rest.get(size_of::<BlobName>()..),
            _ => return self.rows.iter().any(|rows| *rows.start <= *name && *name < *rows.end),
        };
        key.map(Key::from_raw).is_some_and(|key| self.spans.iter().any(|span| span.contains(&key)))
    }
}
