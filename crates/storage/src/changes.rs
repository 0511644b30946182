//! The rows of one commit of the index. They lie in one buffer, so that a row costs no allocation.

use minicbor::Encode;
use oncekv_types::format::encode_onto;

/// Index keys in order, each with its new value, or `None` to remove it.
#[derive(Clone, Debug, Default)]
pub struct Changes {
    bytes: Vec<u8>,
    rows: Vec<Row>,
}

#[derive(Clone, Copy, Debug)]
struct Row {
    start: usize,
    key_bytes: u32,
    value_bytes: Option<u32>,
}

impl Row {
    fn read(self, bytes: &[u8]) -> (&[u8], Option<&[u8]>) {
        let (key, rest) = bytes[self.start..].split_at(self.key_bytes as usize);
        (key, self.value_bytes.map(|value_bytes| &rest[..value_bytes as usize]))
    }
}

impl Changes {
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (&[u8], Option<&[u8]>)> {
        self.rows.iter().map(|row| row.read(&self.bytes))
    }
}

impl<K: AsRef<[u8]>, V: AsRef<[u8]>> FromIterator<(K, Option<V>)> for Changes {
    fn from_iter<I: IntoIterator<Item = (K, Option<V>)>>(rows: I) -> Self {
        let mut unsorted = Unsorted::default();
        rows.into_iter().for_each(|(key, value)| unsorted.push(key.as_ref(), value.as_ref().map(V::as_ref)));
        unsorted.sort()
    }
}

/// Takes rows in any order. A key's last one counts.
#[derive(Default)]
pub(crate) struct Unsorted(Changes);

impl Unsorted {
    pub fn push(&mut self, key: &[u8], value: Option<&[u8]>) {
        self.add([key, &[]], value, |value, bytes| bytes.extend_from_slice(value));
    }

    pub fn encode(&mut self, table: crate::format::Table, key: &[u8], row: Option<impl Encode<()>>) {
        self.add([&[table as u8], key], row, |row, bytes| encode_onto(&row, bytes));
    }

    fn add<T>(&mut self, key: [&[u8]; 2], value: Option<T>, write: impl FnOnce(T, &mut Vec<u8>)) {
        let Changes { bytes, rows } = &mut self.0;
        let start = bytes.len();
        key.iter().for_each(|part| bytes.extend_from_slice(part));
        let value_start = bytes.len();
        let value_bytes = value.map(|value| write(value, bytes)).map(|()| (bytes.len() - value_start) as u32);
        rows.push(Row { start, key_bytes: (value_start - start) as u32, value_bytes });
    }

    /// It is quick if the rows came in a few stretches that are each in order.
    pub fn sort(self) -> Changes {
        let Changes { bytes, mut rows } = self.0;
        rows.sort_by_key(|row| row.read(&bytes).0);
        rows.dedup_by(|later, kept| {
            let is_same = later.read(&bytes).0 == kept.read(&bytes).0;
            if is_same {
                *kept = *later;
            }
            is_same
        });
        Changes { bytes, rows }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_come_in_order_and_each_with_its_last_value() {
        let changes =
            Changes::from_iter([("c", Some("1")), ("a", None), ("c", None), ("b", Some("")), ("a", Some("2"))]);
        let expected = [("a", Some("2")), ("b", Some("")), ("c", None)];
        assert!(changes.iter().eq(expected.map(|(key, value)| (key.as_bytes(), value.map(str::as_bytes)))));
    }
}
