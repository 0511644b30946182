//! Counts a long answer that a front end makes by itself, such as the list of buckets.

use crate::{Caller, Gate, Share, download::LEAST_GUESS_BYTES, ledger::Line};
use oncekv_types::{Error, MAX_VALUE_BYTES};

impl Gate {
    /// If there is no room for what `make` gives, that is dropped, and made again after the wait. Probes and routes
    /// must get through an overload, so what is no larger than a connection's buffers gets no share.
    pub async fn counted<T, E: From<Error>, F: Future<Output = Result<T, E>>>(
        &self,
        caller: &Caller,
        make: impl Fn() -> F,
        size_bytes: impl Fn(&T) -> usize,
    ) -> Result<(T, Option<Share>), E> {
        // Or many answers could be made at once for one client, and go into the spool.
        caller.link.catch_up().await;
        let mut answer = make().await?;
        // More might never be granted.
        let bytes = size_bytes(&answer).min(2 * MAX_VALUE_BYTES);
        if bytes <= LEAST_GUESS_BYTES {
            return Ok((answer, None));
        }
        let mut reservation = self.budget.reservation(Line::Reads);
        if !reservation.try_resize(bytes) {
            drop(answer);
            reservation = caller.clock.in_line(self.reserve(bytes)).await?;
            answer = make().await?;
        }
        reservation.begin_transfer(caller, None);
        Ok((answer, Some(Share(reservation.into()))))
    }
}
