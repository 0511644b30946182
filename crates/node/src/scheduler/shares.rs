//! Shares a line among tenants, and each tenant's part among its flows, by start-time fair queueing.
//!
//! A write starts, in a virtual time that counts bytes, where its flow's last one finished. So a flow that has sent
//! little lately goes first, and a large write is paid for by those that follow it in its flow.

use oncekv_types::{Key, NameHash, Permit, RangeId, Space};
use rustc_hash::FxHashMap;

/// A flow with nothing open is forgotten after this many ticks.
const REMEMBERED_TICKS: u8 = 20;

/// A write's access key, or its token's prefixes. If the cluster asks for none, it is its key's name up to the first slash, such as a bucket.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Tenant(pub NameHash);

impl Tenant {
    pub fn of(permit: Option<Permit>, key: &Key) -> Self {
        let folder = || key.name().split_once('/').filter(|_| key.is_in(Space::User)).map(|it| NameHash::of(it.0));
        permit.map(|permit| permit.tenant.unwrap_or(permit.record)).or_else(folder).map_or_else(Self::default, Self)
    }
}

/// That of the cluster's own writes.
impl Default for Tenant {
    fn default() -> Self {
        Self(NameHash::of(""))
    }
}

/// One tenant's writes to one range, of about one size.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Flow {
    tenant: Tenant,
    range: RangeId,
    size_class: u32,
}

impl Flow {
    pub fn new(tenant: Tenant, range: RangeId, bytes: u64) -> Self {
        // The classes end at 16 KiB, 256 KiB and 4 MiB.
        Self { tenant, range, size_class: (bytes >> 10).max(1).ilog(16) }
    }
}

#[derive(Default)]
struct FlowState {
    /// What waits or is under way.
    open_bytes: u64,
    finish: u64,
    idle_ticks: u8,
}

#[derive(Default)]
struct TenantState {
    open_bytes: u64,
    flows: u64,
}

#[derive(Default)]
pub struct Shares {
    flows: FxHashMap<Flow, FlowState>,
    tenants: FxHashMap<Tenant, TenantState>,
    /// Those that have something open.
    busy_tenants: u64,
    time: u64,
    last_finish: u64,
}

impl Shares {
    /// Returns the write's start.
    pub fn open(&mut self, flow: Flow, bytes: u64) -> u64 {
        assert!(bytes > 0, "a flow with a write of no bytes would look idle");
        let tenant = self.tenants.entry(flow.tenant).or_default();
        let state = self.flows.entry(flow).or_insert_with(|| {
            tenant.flows += 1;
            FlowState::default()
        });
        let start = state.finish.max(self.time);
        (state.finish, state.idle_ticks) = (start + bytes * tenant.flows, 0);
        self.last_finish = self.last_finish.max(state.finish);
        state.open_bytes += bytes;
        self.busy_tenants += u64::from(tenant.open_bytes == 0);
        tenant.open_bytes += bytes;
        start
    }

    pub fn close(&mut self, flow: Flow, bytes: u64) {
        let state = self.flows.get_mut(&flow).expect("a flow with an open write is remembered");
        let tenant = self.tenants.get_mut(&flow.tenant).expect("a tenant with a flow is remembered");
        state.open_bytes -= bytes;
        tenant.open_bytes -= bytes;
        self.busy_tenants -= u64::from(tenant.open_bytes == 0);
    }

    pub fn on_begun(&mut self, start: u64) {
        self.time = self.time.max(start);
    }

    /// Every write that could begin has, so no flow owes anything.
    pub fn on_idle(&mut self) {
        self.time = self.last_finish;
    }

    /// Whether the flow's next write would start later than a new flow's.
    pub fn is_ahead(&self, flow: Flow) -> bool {
        self.flows.get(&flow).is_some_and(|state| state.finish > self.time)
    }

    /// Whether the tenant would stay within its part of `shared_bytes`, or else the flow within its part of `all_bytes`.
    pub fn is_within_share(&self, flow: Flow, bytes: u64, shared_bytes: u64, all_bytes: u64) -> bool {
        let (tenant, state) = (self.tenants.get(&flow.tenant), self.flows.get(&flow));
        // If all that write now and then counted, a share would be a write or two.
        let tenants = self.busy_tenants + u64::from(tenant.is_none_or(|tenant| tenant.open_bytes == 0));
        let flows = tenant.map_or(0, |tenant| tenant.flows) + u64::from(state.is_none());
        tenant.map_or(0, |tenant| tenant.open_bytes) + bytes <= shared_bytes / tenants
            || state.map_or(0, |state| state.open_bytes) + bytes <= all_bytes / tenants / flows
    }

    pub fn on_tick(&mut self) {
        let is_over = |_: &Flow, state: &mut FlowState| {
            state.idle_ticks += u8::from(state.open_bytes == 0);
            state.idle_ticks > REMEMBERED_TICKS
        };
        for (flow, _) in self.flows.extract_if(is_over) {
            self.tenants.get_mut(&flow.tenant).expect("a tenant with a flow is remembered").flows -= 1;
        }
        self.tenants.retain(|_, tenant| tenant.flows > 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_s_tenant_comes_before_its_key_and_its_bucket() {
        let [table, record, tenant] = ["keys", "key", "docs/ada/"].map(NameHash::of);
        let of = |permit| Tenant::of(permit, &Key::new(Space::User, "docs/ada/a")).0;
        let [key, token] = [None, Some(tenant)].map(|tenant| Some(Permit { table, serial: 1, record, tenant }));
        assert_eq!(
            [None, key, token, Some(Permit::irrevocable(tenant))].map(of),
            [NameHash::of("docs"), record, tenant, tenant]
        );
    }
}
