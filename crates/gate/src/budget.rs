//! Bounds the memory that bodies take, and keeps some of it for quick clients.
//!
//! A lease may take at most half of what is free, so large values never shut small ones out. When someone has to
//! wait, slow clients are cut off until they hold at most half of the budget. The newest go first, so that the others
//! finish.

use oncekv_types::{Error, MAX_VALUE_BYTES, PageSize};
use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};
use tokio::{sync::Notify, time::Instant};
use tokio_util::sync::CancellationToken;

/// With the nine seconds that the store may take, an answer still begins within ten.
const LONGEST_WAIT: Duration = Duration::from_millis(900);
const SLOW_AFTER: Duration = Duration::from_millis(300);
const LOOK_AGAIN: Duration = Duration::from_millis(50);
/// Twice the largest page of a scan, with room for its keys and attributes.
const LEAST_BYTES: usize = 2 * (MAX_VALUE_BYTES + PageSize::VALUE_BYTES as usize + (10 << 20));

pub(crate) struct Budget {
    total_bytes: usize,
    state: Mutex<State>,
    freed: Notify,
}

#[derive(Default)]
struct State {
    used_bytes: usize,
    /// Leases that wait for a client, oldest first.
    transfers: BTreeMap<u64, Transfer>,
    next_transfer: u64,
    last_cut: Option<Instant>,
}

struct Transfer {
    since: Instant,
    bytes: usize,
    cut_off: CancellationToken,
}

/// A share of the memory budget, given back when dropped.
pub struct Lease {
    budget: Arc<Budget>,
    bytes: usize,
    transfer: Option<u64>,
}

impl Budget {
    pub fn new(total_bytes: usize) -> Arc<Self> {
        Arc::new(Self { total_bytes: total_bytes.max(LEAST_BYTES), state: Mutex::default(), freed: Notify::new() })
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics under this lock")
    }

    pub fn used_bytes(&self) -> usize {
        self.state().used_bytes
    }

    /// What is free beyond half of the budget. Guesses are taken from this, so that they never cause a wait.
    pub fn spare_bytes(&self) -> usize {
        (self.total_bytes / 2).saturating_sub(self.used_bytes())
    }

    pub async fn reserve(self: &Arc<Self>, bytes: usize) -> Result<Lease, Error> {
        let mut lease = Lease { budget: self.clone(), bytes: 0, transfer: None };
        lease.resize(bytes).await?;
        Ok(lease)
    }

    fn cut_off_slow_clients(&self) {
        let (mut state, now, mut held_bytes) = (self.state(), Instant::now(), 0);
        if state.last_cut.is_some_and(|last| now - last < LOOK_AGAIN) {
            return;
        }
        state.last_cut = Some(now);
        for slow in state.transfers.values().take_while(|transfer| now - transfer.since >= SLOW_AFTER) {
            held_bytes += slow.bytes;
            if held_bytes > self.total_bytes / 2 {
                slow.cut_off.cancel();
            }
        }
    }
}

impl Lease {
    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(crate) fn try_resize(&mut self, bytes: usize) -> bool {
        let mut state = self.budget.state();
        let others_bytes = state.used_bytes - self.bytes;
        if bytes > self.bytes && bytes > (self.budget.total_bytes - others_bytes) / 2 {
            return false;
        }
        state.used_bytes = others_bytes + bytes;
        if let Some(transfer) = self.transfer.and_then(|id| state.transfers.get_mut(&id)) {
            transfer.bytes = bytes;
        }
        drop(state);
        if std::mem::replace(&mut self.bytes, bytes) > bytes {
            self.budget.freed.notify_one();
        }
        true
    }

    pub(crate) async fn resize(&mut self, bytes: usize) -> Result<(), Error> {
        if self.try_resize(bytes) {
            return Ok(());
        }
        let (budget, deadline) = (self.budget.clone(), Instant::now() + LONGEST_WAIT - LOOK_AGAIN);
        while Instant::now() < deadline {
            budget.cut_off_slow_clients();
            let _woken_or_timed_out = tokio::time::timeout(LOOK_AGAIN, budget.freed.notified()).await;
            if self.try_resize(bytes) {
                // Waiters are woken one by one, for as long as they fit.
                budget.freed.notify_one();
                return Ok(());
            }
        }
        Err(Error::Overloaded)
    }

    /// From now on it is up to a client how long the lease is held. `cut_off` must end that.
    pub(crate) fn begin_transfer(&mut self, cut_off: CancellationToken) {
        let mut state = self.budget.state();
        let id = state.next_transfer;
        state.next_transfer += 1;
        state.transfers.insert(id, Transfer { since: Instant::now(), bytes: self.bytes, cut_off });
        assert!(self.transfer.replace(id).is_none(), "a lease is in one transfer at a time");
    }

    pub(crate) fn end_transfer(&mut self) {
        if let Some(id) = self.transfer.take() {
            self.budget.state().transfers.remove(&id);
        }
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.end_transfer();
        self.try_resize(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    async fn fill(budget: &Arc<Budget>, bytes: usize) -> Vec<Lease> {
        let mut leases = Vec::new();
        while let Ok(lease) = budget.reserve(bytes).await {
            leases.push(lease);
        }
        leases
    }

    #[tokio::test(start_paused = true)]
    async fn large_values_leave_room_for_small_ones() {
        let budget = Budget::new(128 * MIB);
        let large = fill(&budget, 16 * MIB).await;
        assert_eq!(large.len(), 7);
        assert!(budget.reserve(2 * MIB).await.is_ok());
        drop(large);
        assert_eq!(budget.used_bytes(), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_waiter_cuts_off_the_newest_slow_clients() {
        let budget = Budget::new(128 * MIB);
        let mut clients = Vec::new();
        for mut lease in fill(&budget, 16 * MIB).await {
            let cut_off = CancellationToken::new();
            lease.begin_transfer(cut_off.clone());
            clients.push(cut_off.clone());
            tokio::spawn(async move {
                cut_off.cancelled().await;
                drop(lease);
            });
        }
        tokio::time::sleep(10 * SLOW_AFTER).await;
        assert!(clients.iter().all(|client| !client.is_cancelled()), "nobody needed the memory yet");
        assert!(budget.reserve(16 * MIB).await.is_ok());
        let cut: Vec<bool> = clients.iter().map(CancellationToken::is_cancelled).collect();
        assert_eq!(cut, [false, false, false, false, true, true, true]);
    }
}
