//! An item's record, as the index has it in memory.

use crate::{Result, format::rows, model::Record};
use bytes::Bytes;
use oncekv_types::format::encode;
use std::sync::Arc;

/// Decoded, 8 KiB of short attributes take about 300 KB. A batch may touch a thousand such records.
const MOST_DECODED_ATTRIBUTES: usize = 32;

#[derive(Clone, Debug, PartialEq)]
pub enum Row {
    Encoded(Arc<Bytes>),
    Decoded(Arc<Record>),
}

impl Row {
    pub fn new(record: Record) -> Self {
        match record.item.attributes.len() > MOST_DECODED_ATTRIBUTES {
            true => Self::Encoded(encode(&rows::RecordRow::from(&record)).into()),
            false => Self::Decoded(record.into()),
        }
    }

    pub fn record(self) -> Result<Arc<Record>> {
        match self {
            Self::Encoded(bytes) => rows::record(&bytes).map(Arc::new),
            Self::Decoded(record) => Ok(record),
        }
    }

    /// A tail shares its earlier patches with the key's row before, if that is in memory too.
    pub fn memory_bytes(&self, is_first: bool) -> usize {
        match self {
            Self::Encoded(bytes) => bytes.len(),
            Self::Decoded(record) => {
                let patches = record.item.tail.as_ref().map(|tail| &tail.patches);
                record.memory_bytes() + patches.map_or(0, |it| if is_first { it.size_bytes() } else { it.own_bytes() })
            }
        }
    }
}
