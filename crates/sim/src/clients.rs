//! The load. Clients arrive at random, whether or not earlier ones have been answered, and some go on from an answer.

use crate::{Cluster, Dice, Urgency, machine::UNIX_MS, ms, secs, us};
use bytes::Bytes;
use oncekv_history::{Body, appendix};
use oncekv_service::{Answer, Request, Response};
use oncekv_types::{
    Brief, Change, Condition, DeleteSpan, Edit, Error, Folders, Key, Outcome, Page, PageSize, Patch, Scan, Space, Span,
    Version, Write,
};
use std::{collections::BTreeMap, ops::Range, sync::LazyLock, time::Duration};

/// Every value is a slice of this, each from another offset.
static NOISE: LazyLock<Bytes> = LazyLock::new(|| {
    let mut dice = Dice::new(0);
    (0..(4 << 20) / 8).flat_map(|_| dice.within(0..=u64::MAX).to_le_bytes()).collect()
});

#[derive(Clone, Debug)]
pub struct Load {
    /// Between two arrivals.
    pub gap: Range<Duration>,
    /// The keys in use, by number: see [`Load::key`].
    pub keys: Range<usize>,
    pub write_percent: u32,
    /// Of the writes.
    pub delete_percent: u32,
    /// Of the writes: appends, and edits to the last value that was seen, some of them as puts.
    pub edit_percent: u32,
    /// Of the writes.
    pub batch_percent: u32,
    /// Of the reads.
    pub scan_percent: u32,
    /// At least 8, so that values differ.
    pub value_bytes: Range<usize>,
}

impl Default for Load {
    fn default() -> Self {
        Self {
            gap: ms(10)..ms(80),
            keys: 0..48,
            write_percent: 60,
            delete_percent: 15,
            edit_percent: 0,
            batch_percent: 0,
            scan_percent: 35,
            value_bytes: 8..20_000,
        }
    }
}

impl Load {
    /// Keys rise with their numbers. Each folder holds eight, half of them in a subfolder.
    pub fn key(number: usize) -> String {
        format!("{:03}/{}{}", number / 8, if number % 8 < 4 { "" } else { "sub/" }, number % 8)
    }
}

#[derive(Default)]
pub(crate) struct Clients {
    load: Option<Load>,
    /// Counts changes of load, so that the arrivals of an earlier one end.
    phase: u64,
    arrived: u32,
    values_made: usize,
    last_seen: BTreeMap<Key, Version>,
    /// The value last seen of each key, while the load has edits or batches.
    pub last_values: BTreeMap<Key, (Version, Bytes)>,
    /// By a value's checksum, the keys that it may have been copied or moved from or to.
    pub holders: BTreeMap<u64, std::collections::BTreeSet<Key>>,
    /// By a patch's checksum, the value that it makes, until that is stored.
    edited: BTreeMap<u64, Bytes>,
    /// By its checksum, each value that has been sent as a patched put.
    pub saved: BTreeMap<u64, oncekv_types::Value>,
    /// Those of the versions that have been put or read.
    pub attributes: BTreeMap<Version, oncekv_types::Attributes>,
    /// The text last sent for each key.
    drafts: BTreeMap<Key, Vec<u8>>,
}

impl Clients {
    pub fn fresh_bytes(&mut self, size_bytes: usize) -> Bytes {
        self.values_made += 1;
        // Far from the last ones, or an overwrite would be stored as a delta.
        let start = self.values_made * 648_055 % (1 << 20);
        NOISE.slice(start..start + size_bytes)
    }

    /// It compresses to about half.
    fn fresh_text(&mut self, size_bytes: usize) -> Vec<u8> {
        self.fresh_bytes(size_bytes).iter().map(|byte| b'a' + byte % 16).collect()
    }

    /// The key's last text with a few words replaced, or with `new_bytes`, a new text of that size. The drafts of keys
    /// that end in 3 or 7 are random bytes, as a photo is, and long enough to be sketched.
    pub fn next_draft(&mut self, dice: &mut Dice, key: &Key, new_bytes: Option<usize>) -> Bytes {
        let mut text = match (new_bytes, self.drafts.remove(key)) {
            (None, Some(text)) => text,
            (size_bytes, _) if key.name().ends_with(['3', '7']) => {
                self.fresh_bytes(size_bytes.unwrap_or(0).max(13_000)).into()
            }
            (size_bytes, _) => self.fresh_text(size_bytes.unwrap_or(6000)),
        };
        let at = dice.within(0..text.len());
        text.splice(at..text.len().min(at + dice.within(0..200)), self.fresh_text(dice.within(16..200)));
        self.drafts.insert(key.clone(), text.clone());
        text.into()
    }
}

impl Cluster {
    pub fn set_load(&mut self, load: Option<Load>) {
        tracing::info!("load: {load:?}");
        self.clients.load = load;
        self.clients.phase += 1;
        self.arrive_client(self.clients.phase);
    }

    pub(crate) fn has_load(&self) -> bool {
        self.clients.load.is_some()
    }

    fn arrive_client(&mut self, phase: u64) {
        let Some(load) = self.clients.load.as_ref().filter(|_| self.clients.phase == phase) else { return };
        let gap = self.dice.spread(load.gap.clone());
        self.after(gap, move |cluster| cluster.arrive_client(phase));
        self.clients.arrived += 1;
        self.act(self.clients.arrived, None);
    }

    fn ask(&mut self, client: u32, request: Request) {
        let node = self.any_node();
        let mut urgency = Urgency::default();
        if matches!(request, Request::Write(_) | Request::Batch(_)) && self.dice.chance(15) {
            urgency.is_bulk = self.dice.chance(40);
            urgency.timeout = self.dice.chance(40).then(|| self.dice.spread(ms(1)..secs(2)));
            urgency.leaves_after = self.dice.chance(40).then(|| self.dice.spread(us(10)..secs(1)));
        }
        self.submit_for(Some(client), node, request, urgency);
    }

    fn act(&mut self, client: u32, key: Option<Key>) {
        let Some(load) = self.clients.load.clone() else { return };
        let number = self.dice.within(load.keys.clone());
        let key = key.unwrap_or_else(|| Key::new(Space::User, &Load::key(number)));
        let request = if self.dice.chance(load.write_percent) {
            if self.dice.chance(load.delete_percent) && self.dice.chance(5) {
                Request::DeleteSpan(self.draw_span_deletion(number, &load))
            } else if load.batch_percent > 0 && self.dice.chance(load.batch_percent) {
                self.draw_batch(number, &load)
            } else if load.edit_percent > 0 && self.dice.chance(load.edit_percent) {
                Request::Write(self.draw_edit(client, &key))
            } else {
                Request::Write(self.draw_write(&key, &load))
            }
        } else if self.dice.chance(load.scan_percent) {
            let (scan, page) = (self.draw_scan(number), self.draw_page());
            if self.dice.chance(25) {
                Request::List { scan, entries: page.entries, room_bytes: None }
            } else {
                Request::Scan { scan, page }
            }
        } else {
            Request::Get { key, value: self.dice.chance(80) }
        };
        self.ask(client, request);
    }

    pub(crate) fn draw_write(&mut self, key: &Key, load: &Load) -> Write {
        let Range { start, end } = load.value_bytes;
        let below = self.dice.pick(&[start + (end - start) / 40 + 1, start + (end - start) / 3 + 1, end]);
        let size_bytes = (!self.dice.chance(load.delete_percent)).then(|| self.dice.within(start..below));
        let condition = match (self.dice.within(0..10), self.clients.last_seen.get(key)) {
            (0, _) => Condition::absent(),
            (1 | 2, Some(&version)) => Condition::version(version),
            _ => Condition::default(),
        };
        // A delete in doubt excuses an absence for ever, so most deletes are retried until their outcome is known.
        let idempotency_key = self.draw_name(if size_bytes.is_some() { 35 } else { 85 });
        let write = match size_bytes.filter(|_| self.dice.chance(self.shape.text_percent)) {
            Some(size_bytes) => {
                let new_bytes = self.dice.chance(15).then_some(size_bytes);
                self.save_draft(&key.name(), new_bytes)
            }
            None => self.write(&key.name(), size_bytes),
        };
        let brief = (idempotency_key.is_some() && self.dice.chance(50)).then(|| self.first_attempt());
        Write { condition, idempotency_key, brief, ..write }
    }

    /// The true time of day.
    pub fn unix_ms(&self) -> u64 {
        UNIX_MS + self.now.as_millis() as u64
    }

    /// By a client whose clock is nearly right, as a rule.
    pub(crate) fn first_attempt(&mut self) -> Brief {
        let error_ms = self.dice.pick(&[0, 0, 0, -900, -900, 400, -60_000, 60_000]);
        Brief { unix_ms: self.unix_ms().saturating_add_signed(error_ms), is_again: false }
    }

    /// An append that is like no other.
    pub fn append(&mut self, key: &str, size_bytes: usize) -> Write {
        let mut patch = Vec::new();
        Edit::append(&appendix(&self.clients.fresh_text(size_bytes))).write(&mut patch);
        Self::patch_of(key, patch)
    }

    /// A few edits to this version, which holds `old`, and the value that they make.
    pub fn edit(&mut self, key: &str, version: Version, old: &[u8], most_added_bytes: usize) -> (Write, Bytes) {
        let (mut patch, mut new, mut done) = (Vec::new(), Vec::new(), 0);
        for _ in 0..self.dice.within(1..4) {
            let offset = self.dice.within(done..=old.len());
            let removed_bytes = self.dice.within(0..=most_added_bytes.min(old.len() - offset));
            let added = self.clients.fresh_text(self.dice.within(16..=most_added_bytes));
            Edit { offset: Some(offset as u64), removed_bytes: removed_bytes as u64, added: &added }.write(&mut patch);
            new.extend_from_slice(&old[done..offset]);
            new.extend(added);
            done = offset + removed_bytes;
        }
        new.extend_from_slice(&old[done..]);
        self.record.patched.insert(oncekv_types::checksum(&patch), Body::of(&new));
        (Write { condition: Condition::version(version), ..Self::patch_of(key, patch) }, new.into())
    }

    /// An edit that removes all after the first `kept_bytes` of this version, which holds `old`.
    pub fn truncation(&mut self, key: &str, version: Version, old: &[u8], kept_bytes: usize) -> Write {
        let (mut patch, removed_bytes) = (Vec::new(), (old.len() - kept_bytes) as u64);
        Edit { offset: Some(kept_bytes as u64), removed_bytes, added: &[] }.write(&mut patch);
        self.record.patched.insert(oncekv_types::checksum(&patch), Body::of(&old[..kept_bytes]));
        Write { condition: Condition::version(version), ..Self::patch_of(key, patch) }
    }

    fn patch_of(key: &str, patch: Vec<u8>) -> Write {
        let patch = Patch::new(patch.into(), Vec::new()).expect("it is well formed");
        Write { change: Change::Patch(patch), ..Self::write_of(key, None) }
    }

    fn draw_edit(&mut self, client: u32, key: &Key) -> Write {
        let (name, most_added_bytes) = (key.name(), self.dice.pick(&[60, 400, 3000]));
        let write = match self.clients.last_values.get(key).cloned().filter(|_| self.dice.chance(55)) {
            Some((version, old)) if self.dice.chance(5) => {
                let (mut patch, added) = (Vec::new(), &self.clients.fresh_text(16));
                Edit { offset: Some(old.len() as u64), removed_bytes: 1, added }.write(&mut patch);
                Write { condition: Condition::version(version), ..Self::patch_of(&name, patch) }
            }
            Some((version, old)) if self.dice.chance(45) => {
                return self.draw_patched_put(&name, (version, &old), most_added_bytes);
            }
            Some((version, old)) => {
                let (write, new) = self.edit(&name, version, &old, most_added_bytes);
                self.clients.edited.extend(write.change.body().map(|patch| (patch.fingerprint().checksum, new)));
                write
            }
            None => {
                // Several at once, so that they share a round.
                for _ in 0..self.dice.pick(&[0, 0, 0, 1, 4]) {
                    let rival = Write { idempotency_key: self.draw_name(50), ..self.append(&name, most_added_bytes) };
                    self.ask(client, Request::Write(rival));
                }
                self.append(&name, most_added_bytes)
            }
        };
        Write { idempotency_key: self.draw_name(50), ..write }
    }

    pub(crate) fn draw_name(&mut self, percent: u32) -> Option<String> {
        self.dice.chance(percent).then(|| format!("{:x}", self.dice.within(0..u64::MAX)))
    }

    pub(crate) fn note_value(&mut self, key: &Key, version: Version, value: Option<Bytes>) {
        self.clients.last_seen.insert(key.clone(), version);
        if let Some(value) =
            value.filter(|_| self.clients.load.as_ref().is_some_and(|load| load.edit_percent + load.batch_percent > 0))
        {
            self.clients.last_values.insert(key.clone(), (version, value));
        }
    }

    fn draw_span_deletion(&mut self, first: usize, load: &Load) -> DeleteSpan {
        let last = load.keys.end.min(first + self.dice.within(1..12)) - 1;
        let [start, last] = [first, last].map(|number| Key::new(Space::User, &Load::key(number)));
        let idempotency_key = format!("{:x}", self.dice.within(0..u64::MAX));
        DeleteSpan { span: Span { start, end: last.successor() }, idempotency_key, permit: None, expiry: None }
    }

    pub(crate) fn draw_scan(&mut self, number: usize) -> Scan {
        let user = |name: &str| Key::new(Space::User, name);
        if self.dice.chance(40) {
            let [start, end] = [number.saturating_sub(self.dice.within(0..12)), number + self.dice.within(1..12)];
            return Scan::of(Span { start: user(&Load::key(start)), end: user(&Load::key(end)) });
        }
        let prefix = &Load::key(number)[..self.dice.pick(&[0, 4, 4])];
        let folders =
            self.dice.chance(40).then(|| Folders { prefix_bytes: prefix.len() as u32, delimiter: "/".into() });
        Scan { folders, ..Scan::of(Span::prefix(user(prefix))) }
    }

    pub(crate) fn draw_page(&mut self) -> PageSize {
        PageSize {
            entries: self.dice.pick(&[2, 7, 20, 1000, 1000]),
            values: self.dice.chance(25),
            room_bytes: u32::MAX,
        }
    }

    pub(crate) fn follow_up(&mut self, client: u32, request: Request, answer: Answer) {
        let think = self.dice.spread(us(20)..ms(5));
        match (request, answer) {
            (Request::Write(write), answer) => self.after_write(client, write, &answer, think),
            (Request::Batch(batch), answer) => self.after_batch(client, batch, &answer),
            (Request::DeleteSpan(delete), Ok(Response::Step(step))) if step.next < delete.span.end => {
                let rest = Request::DeleteSpan(DeleteSpan { span: delete.span.from(&step.next), ..delete });
                self.after(think, move |cluster| cluster.ask_if_loaded(client, rest));
            }
            (again @ Request::DeleteSpan(_), Err(Error::OutcomeUnknown)) if self.remembers_retries() => {
                let wait = self.dice.spread(ms(1)..secs(3));
                self.after(wait, move |cluster| cluster.ask_if_loaded(client, again));
            }
            (Request::Get { key, .. }, Ok(Response::Found { item, value })) => {
                self.clients.attributes.insert(item.version, item.attributes);
                self.note_value(&key, item.version, value.map(|value| value.bytes().clone()));
            }
            (_, Ok(Response::Page(Page { cursor: Some(cursor), .. }))) if self.clients.load.is_some() => {
                let (think, request) = match self.dice.within(0..20) {
                    0 => return,
                    1 => (think, Request::CloseScan(cursor)),
                    2..5 => (self.dice.spread(ms(50)..secs(4)), Request::NextPage { cursor, page: self.draw_page() }),
                    _ => (think, Request::NextPage { cursor, page: self.draw_page() }),
                };
                self.after(think, move |cluster| cluster.ask_if_loaded(client, request));
            }
            _ => {}
        }
    }

    pub(crate) fn ask_if_loaded(&mut self, client: u32, request: Request) {
        if self.clients.load.is_some() {
            self.ask(client, request);
        }
    }

    /// Some runs have receipts age within seconds, and a retry could then outlive its receipt.
    pub(crate) fn remembers_retries(&self) -> bool {
        self.shape.settings.receipt_life >= secs(300)
    }

    fn after_write(&mut self, client: u32, mut write: Write, answer: &Answer, think: Duration) {
        let whole = self.whole_put(&write);
        if let Some(whole) = whole.clone().filter(|_| *answer == Err(Error::NeedsValue)) {
            return self.after(think, move |cluster| cluster.ask_if_loaded(client, Request::Write(whole)));
        }
        if let Ok(Response::Written(Outcome::Stored { version, .. })) = answer {
            let change = &whole.as_ref().unwrap_or(&write).change;
            if let Change::Put { attributes, .. } = change {
                self.clients.attributes.insert(*version, attributes.clone());
            }
            let value = match change {
                Change::Patch(patch) => self.clients.edited.remove(&patch.edits.fingerprint().checksum),
                change => change.body().map(|value| value.bytes().clone()),
            };
            self.note_value(&write.key, *version, value);
        }
        let retry_percent = match answer {
            Err(Error::OutcomeUnknown | Error::OutcomeForgotten) => 95,
            Err(_) => 40,
            Ok(_) => 15,
        };
        let remembered = write.idempotency_key.is_some() && self.remembers_retries();
        if remembered && self.dice.chance(retry_percent) {
            let may_have_applied = matches!(answer, Ok(_) | Err(Error::OutcomeUnknown));
            write = whole.filter(|_| self.dice.chance(50)).unwrap_or(write);
            write.brief.iter_mut().for_each(|brief| brief.is_again |= may_have_applied);
            if matches!(write.change, Change::Put { .. }) && write.brief.is_none() && self.dice.chance(15) {
                write.change = self.write("", Some(100)).change;
            }
            if matches!(&write.change, Change::Patch(patch) if patch.reach.is_append) && self.dice.chance(15) {
                write.change = self.append("", 100).change;
            }
            let wait = self.dice.spread(ms(1)..secs(3));
            self.after(wait, move |cluster| cluster.ask_if_loaded(client, Request::Write(write)));
        } else if answer.is_ok() && self.dice.chance(40) {
            let key = self.dice.chance(50).then_some(write.key);
            self.after(think, move |cluster| cluster.act(client, key));
        }
    }
}
