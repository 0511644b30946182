//! Asks the cluster whether it can read a row's value. A row outlives the bytes that a dead drive or `recover` has taken.
//!
//! Invariant: a row that is equal to the backup's counts as restored only if its value can be read.

use crate::{restore::persist, site::Http};
use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use oncekv_client::Record;
use oncekv_copy::Site;
use oncekv_types::{Format, Key, Order};

const ROWS_AT_ONCE: usize = 16;

#[derive(Clone)]
pub struct Probe {
    pub site: Site<Http>,
    pub format: Format,
}

pub fn row_of(record: &Record) -> Result<(Key, Option<Order>)> {
    Ok((Key::user(&record.key)?, record.order.as_deref().map(str::parse).transpose()?))
}

impl Probe {
    /// A node of release 0.7.0 can't tell.
    pub async fn can_read(&self, (key, order): &(Key, Option<Order>)) -> oncekv_copy::Result<bool> {
        let is_marker = order.is_some_and(|order| order.is_marker);
        Ok(is_marker || self.format < Format::EIGHTH || self.site.can_read(key, *order).await?)
    }

    /// The indexes of the rows whose values can't be read.
    pub fn unreadable(&self, rows: &[(Key, Option<Order>)]) -> Result<Vec<usize>> {
        let answers = || stream::iter(rows).map(|row| self.can_read(row)).buffered(ROWS_AT_ONCE).try_collect();
        let answers: Vec<bool> = persist(answers)?;
        Ok(answers.into_iter().positions(|can_read| !can_read).collect())
    }
}
