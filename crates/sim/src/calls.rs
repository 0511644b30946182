//! Requests from outside. Each must be answered exactly once, and in time.

use crate::{Cluster, cluster::Life, ms, secs};
use oncekv_node::{Event, RequestId};
use oncekv_service::{Answer, ClusterStatus, NodeMetrics, Request, Response};
use oncekv_types::{
    Arrival, Attributes, Change, Condition, Error, Key, Moment, NodeId, Route, Space, Span, Value, Write, drain_key,
    forgotten_key, node_key,
};
use std::{collections::BTreeMap, time::Duration};

/// [`oncekv_service::Service`] promises this.
const ANSWER_WITHIN: Duration = secs(9);

/// What a caller says of itself, and what it does without saying.
#[derive(Clone, Copy, Debug, Default)]
pub struct Urgency {
    pub timeout: Option<Duration>,
    pub is_bulk: bool,
    pub leaves_after: Option<Duration>,
}

pub(crate) struct Call {
    life: Life,
    pub request: Request,
    pub sent: Duration,
    /// How long its node had been paused for by then.
    paused_for: Duration,
    /// The simulated client that made it. Without one, the answer is kept for [`Cluster::wait`].
    pub client: Option<u32>,
    is_of_front_end: bool,
}

#[derive(Default)]
pub(crate) struct Calls {
    made: u64,
    open: BTreeMap<u64, Call>,
    answers: BTreeMap<u64, Answer>,
}

impl Cluster {
    pub(crate) fn submit_as(&mut self, client: Option<u32>, node: usize, request: Request) -> RequestId {
        self.submit_for(client, node, request, Urgency::default())
    }

    pub(crate) fn submit_for(
        &mut self,
        client: Option<u32>,
        node: usize,
        request: Request,
        urgency: Urgency,
    ) -> RequestId {
        self.record.sightings.note_request(&request);
        self.record.destructions.note_request(&request);
        self.point_risks.note_request(&request, self.now);
        self.note_dismissals(&request);
        self.calls.made += 1;
        let id = self.calls.made;
        tracing::debug!("request {id} to n{node}: {request:?}");
        self.versions.on_sent(&request, self.now);
        match self.life(node) {
            Some(life) => {
                let now = self.now;
                let process = self.process(life).expect("it is alive");
                let (paused_for, sent_after) = (process.paused_by(now), process.node.back_at());
                let wakes_in = process.paused_by(Duration::MAX) - paused_for;
                self.calls.open.insert(
                    id,
                    Call { life, request: request.clone(), sent: self.now, paused_for, client, is_of_front_end: false },
                );
                let deadline = urgency.timeout.map(|timeout| self.clocks_of(node).moment + timeout);
                let arrival = Arrival { sent_after, deadline, is_bulk: urgency.is_bulk, has_waited: false };
                if let Some(time) = urgency.leaves_after {
                    self.after(time, move |cluster| cluster.tell(life, Event::Left(RequestId(id))));
                }
                let event = Event::Request { id: RequestId(id), arrival, request };
                if wakes_in > ANSWER_WITHIN && self.dice.chance(70) {
                    // It lies in a socket, which may be read after the node has heard from its peers.
                    let delay = wakes_in + self.dice.spread(ms(1)..ms(500));
                    self.after(delay, move |cluster| cluster.tell(life, event));
                } else {
                    self.tell(life, event);
                }
            }
            None => self.calls.answers.extend(client.is_none().then_some((id, Err(Error::Unavailable)))),
        }
        RequestId(id)
    }

    /// For a front end, whose node has just had its turn.
    pub(crate) fn submit_sent_after(&mut self, life: Life, sent_after: Moment, request: Request) -> RequestId {
        self.calls.made += 1;
        let (id, sent) = (self.calls.made, self.now);
        tracing::debug!("request {id} of a front end: {request:?}");
        let paused_for = self.process(life).expect("it is alive").paused_by(sent);
        self.calls
            .open
            .insert(id, Call { life, request: request.clone(), sent, paused_for, client: None, is_of_front_end: true });
        self.tell(
            life,
            Event::Request { id: RequestId(id), arrival: Arrival { sent_after, ..Arrival::default() }, request },
        );
        RequestId(id)
    }

    /// A node that is down gives `Unavailable`, and one that ends before it answers gives `OutcomeUnknown`.
    pub fn submit(&mut self, node: usize, request: Request) -> RequestId {
        self.submit_as(None, node, request)
    }

    /// The node's answer is kept even if the caller has left, so that the checks can hold it to that.
    pub fn submit_with(&mut self, node: usize, request: Request, urgency: Urgency) -> RequestId {
        self.submit_for(None, node, request, urgency)
    }

    pub fn answer(&self, id: RequestId) -> Option<&Answer> {
        self.calls.answers.get(&id.0)
    }

    pub fn wait(&mut self, id: RequestId) -> Answer {
        while !self.run_until(secs(1), |cluster| cluster.calls.answers.contains_key(&id.0)) {
            self.check_deadlines();
        }
        self.calls.answers.remove(&id.0).expect("it has just come")
    }

    pub fn call(&mut self, node: usize, request: Request) -> Answer {
        let id = self.submit(node, request);
        self.wait(id)
    }

    pub(crate) fn wait_for_all_calls(&mut self) {
        while !self.run_until(secs(1), |cluster| cluster.calls.open.is_empty()) {
            self.check_deadlines();
        }
    }

    /// A front end's calls are in no record. While ranges are down, it may always have some open.
    pub(crate) fn wait_for_recorded_calls(&mut self) {
        while !self.run_until(secs(1), |cluster| cluster.calls.open.values().all(|call| call.is_of_front_end)) {
            self.check_deadlines();
        }
    }

    pub(crate) fn check_deadlines(&self) {
        self.calls.open.iter().for_each(|(id, call)| self.check_deadline(*id, call));
    }

    fn check_deadline(&self, id: u64, call: &Call) {
        let Some(process) = &self.machines[call.life.node].process else { return };
        let excused = process.paused_by(self.now) - call.paused_for;
        let (waited, request) = ((self.now - call.sent).saturating_sub(excused), &call.request);
        assert!(
            waited <= ANSWER_WITHIN,
            "late answer: request {id} has waited {waited:?} at {:?}: {request:?}",
            call.life
        );
    }

    pub(crate) fn on_answer(&mut self, id: RequestId, answer: Option<Answer>) {
        tracing::debug!("answer {}: {answer:?}", id.0);
        let call =
            self.calls.open.remove(&id.0).unwrap_or_else(|| panic!("contract: request {} was answered twice", id.0));
        self.check_deadline(id.0, &call);
        let (has_come, answer) = (answer.is_some(), answer.unwrap_or(Err(Error::OutcomeUnknown)));
        let Some(answer) = self.answer_front_end(id, answer) else { return };
        if has_come {
            self.record.causes.check(&call.request, &answer);
        }
        self.coverage.add_answer(&call.request, &answer);
        self.record.add(&call, &answer, self.now);
        self.versions.ledger.on_answer(&call.request, &answer, call.sent, self.now);
        let Some(answer) = self.answer_about_versions(id, answer) else { return };
        let Some(answer) = self.answer_reader(id, &call, answer) else { return };
        match call.client {
            // Its client has long given up.
            Some(_) if self.now - call.sent > secs(60) => {}
            Some(client) => self.follow_up(client, call.request, answer),
            None => drop(self.calls.answers.insert(id.0, answer)),
        }
    }

    /// Clients that wait for the node take their answers for lost. Those may still come, and are recorded.
    pub(crate) fn give_up_on(&mut self, node: usize) {
        let waiting = self.calls.open.values().filter(|call| call.life.node == node);
        let waiting: Vec<_> = waiting.filter_map(|call| Some((call.client?, call.request.clone()))).collect();
        for (client, request) in waiting {
            self.follow_up(client, request, Err(Error::OutcomeUnknown));
        }
    }

    pub(crate) fn abandon_calls(&mut self, node: usize) {
        let open: Vec<_> =
            self.calls.open.iter().filter(|(_, call)| call.life.node == node).map(|(&id, _)| id).collect();
        open.into_iter().for_each(|id| self.on_answer(RequestId(id), None));
    }

    /// Node 0 if none is up.
    pub fn any_node(&mut self) -> usize {
        self.dice.pick_any(self.nodes().filter(|&node| self.machines[node].is_up())).unwrap_or(0)
    }

    /// An unconditional write. Its value, if it has a size, is like no other.
    pub fn write(&mut self, key: &str, size_bytes: Option<usize>) -> Write {
        Self::write_of(key, size_bytes.map(|size_bytes| self.clients.fresh_bytes(size_bytes)))
    }

    /// An unconditional put of a text: the key's last one after an edit, or with `new_bytes`, a new one of that size.
    pub fn save_draft(&mut self, key: &str, new_bytes: Option<usize>) -> Write {
        Self::write_of(key, Some(self.clients.next_draft(&mut self.dice, &Key::new(Space::User, key), new_bytes)))
    }

    /// An unconditional write. The checks need each value to be like no other.
    pub fn write_of(key: &str, bytes: Option<bytes::Bytes>) -> Write {
        let change = bytes.map(Value::new).map_or(Change::Delete, |value| {
            let attributes = Attributes::from([("sum".into(), value.fingerprint().checksum.to_string())]);
            Change::Put { value, attributes, modified_unix_ms: None, guard: None }
        });
        Write {
            key: Key::new(Space::User, key),
            change,
            condition: Condition::default(),
            idempotency_key: None,
            permit: None,
            options: None,
            brief: None,
            keep: None,
        }
    }

    pub fn put(&mut self, node: usize, key: &str, size_bytes: usize) -> Answer {
        let write = self.write(key, Some(size_bytes));
        self.call(node, Request::Write(write))
    }

    pub fn delete(&mut self, node: usize, key: &str) -> Answer {
        let write = self.write(key, None);
        self.call(node, Request::Write(write))
    }

    pub fn get(&mut self, node: usize, key: &str) -> Answer {
        self.call(node, Request::Get { key: Key::new(Space::User, key), value: true })
    }

    /// Asks once, and doesn't wait for the answer.
    pub fn set_draining(&mut self, node: usize, draining: bool) {
        let key = drain_key(&self.machines[node].settings.info.name);
        let (write, via) = (Write { key, ..self.write("", draining.then_some(0)) }, self.any_node());
        self.submit(via, Request::Write(write));
    }

    /// Forgets each node that is down and has no replicas, as the status advises.
    pub fn forget_the_dead(&mut self) -> Result<(), String> {
        let via = self.any_node();
        let status = self.status(via).ok_or("placement can't be reached")?;
        for node in status.nodes.iter().filter(|node| !node.up && node.replicas == 0 && node.safe_to_stop) {
            self.coverage.hit("operator: a dead node forgotten");
            let name = &node.name;
            for (key, size_bytes) in [(drain_key(name), None), (forgotten_key(name), Some(8)), (node_key(name), None)] {
                let write = Write { key, ..self.write("", size_bytes) };
                self.call(via, Request::Write(write)).map_err(|error| format!("{}: {error:?}", node.name))?;
            }
            let node = self.number(NodeId::of(&node.name));
            self.machines[node].forgotten = true;
        }
        Ok(())
    }

    /// `None` unless placement answered.
    pub fn status(&mut self, node: usize) -> Option<ClusterStatus> {
        let Ok(Response::Status(status)) = self.call(node, Request::Status) else { return None };
        status.complete.then_some(*status)
    }

    /// As that node knows them.
    pub fn routes(&mut self, node: usize) -> Vec<Route> {
        let Ok(Response::Routes { routes, .. }) = self.call(node, Request::Routes(Span::all())) else {
            return Vec::new();
        };
        routes
    }

    /// When the node last found that it may have been away. It refuses changes on connections from before then.
    pub fn back_at(&self, node: usize) -> oncekv_types::Moment {
        self.machines[node].process.as_ref().expect("it is up").node.back_at()
    }

    pub fn index_is_short(&self, node: usize) -> bool {
        self.machines[node].process.iter().any(|process| process.node.index_is_short())
    }

    /// Panics if it is down.
    pub fn metrics(&self, node: usize) -> NodeMetrics {
        self.machines[node].process.as_ref().expect("the node is up").node.metrics()
    }
}
