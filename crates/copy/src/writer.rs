//! Stages and installs rows at the target, for as long as its claim holds.
//!
//! Invariant: a writer takes its *ticket*, and only then checks its claim. Whoever ends a claim sets a fence afterwards, which voids
//! the ticket. A write that got no answer is fenced off in the same way, before anything else is staged in its place.

use crate::{Chunks, Error, Request, Result, Site, Transport};
use futures_util::{StreamExt, TryStreamExt, lock::Mutex, stream};
use http::Method;
use oncekv_api::copy::{Change, LargeValue, MAX_BYTES, MAX_ROWS, Notes, Records, StageLarge, Staged, State, TurnStep};
use oncekv_types::{
    Content, Install, Installed, Installing, Key, MirrorRefusal, Order, Point, RangeStamps, Row, Span, Stage, Stamp,
};
use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

/// A row is tried so often, after pauses that grow by the first.
const TRIES: u32 = 12;
const FIRST_PAUSE: Duration = Duration::from_millis(20);
const RANGES_AT_ONCE: usize = 16;
/// A ticket also has the target's ranges, which are installed side by side.
const RANGES_AGE: Duration = Duration::from_secs(10);

/// What gives a writer its right.
#[derive(Clone, Copy)]
pub(crate) enum Claim {
    /// It only adds keys, among others. No note says whether it has this turn.
    Turn(u64),
    Plan {
        generation: u64,
        state: State,
    },
    Part {
        generation: u64,
        number: u32,
        process: u64,
    },
}

impl Claim {
    pub fn holds(self, notes: &Notes) -> bool {
        match (self, notes.plan()) {
            (Self::Turn(_), _) | (_, None) => false,
            (Self::Plan { generation, state }, Some(plan)) => (plan.generation, plan.state) == (generation, state),
            (Self::Part { generation, number, process }, Some(plan)) => {
                let is_running = matches!(plan.state, State::Following | State::Diverged(_)) && plan.eras == notes.eras;
                let part = notes.parts.get(&(generation, number));
                is_running && plan.generation == generation && part.is_some_and(|it| it.note.process == Some(process))
            }
        }
    }
}

#[derive(Clone, Debug)]
pub struct StagedRow {
    pub key: Key,
    /// `None` for the current value.
    pub order: Option<Order>,
    /// `None` stages its removal.
    pub row: Option<Row>,
    /// With `None`, a value shares the blobs of a row that has its version.
    pub content: Option<Content>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Staged,
    /// Send its bytes.
    LacksValue,
    /// Send it whole.
    LacksBase,
    NoSpace,
}

struct Ticket {
    ranges: Vec<RangeStamps>,
    taken_at: Duration,
}

impl Ticket {
    fn stamp(&self, key: &Key) -> Stamp {
        self.ranges[self.ranges.partition_point(|range| range.span.end <= *key)].last
    }

    fn stage(&self, round: u64, StagedRow { key, order, row, content }: &StagedRow) -> Stage {
        Stage { ticket: self.stamp(key), round, order: *order, row: row.clone(), content: content.clone(), guard: None }
    }
}

pub(crate) struct Writer<T> {
    pub site: Site<T>,
    pub span: Span,
    claim: Claim,
    ticket: Mutex<Option<Arc<Ticket>>>,
    /// How many writes may still apply. One stands for all those of earlier writers.
    doubts: AtomicU32,
}

impl<T: Transport> Writer<T> {
    pub fn new(site: Site<T>, span: Span, claim: Claim) -> Self {
        Self { site, span, claim, ticket: Mutex::new(None), doubts: 1.into() }
    }

    /// Afterwards no earlier write applies, its own or another's. None of its calls may be under way.
    pub async fn settle(&self) -> Result<()> {
        if self.doubts.load(Relaxed) > 0 {
            self.site.fence(&self.span).await?;
            self.doubts.store(0, Relaxed);
            *self.ticket.lock().await = None;
        }
        Ok(())
    }

    pub async fn step_turn(&self, step: TurnStep) -> Result<()> {
        let Claim::Turn(id) = self.claim else { return Ok(()) };
        let turn = Change::Turn { prefix: self.span.start.name().into(), id, step };
        match self.site.change(&self.span.start, &turn).await? || step == TurnStep::End {
            true => Ok(()),
            false => {
                Err(Error::Unfit("another restore, or a mirror, has begun on these keys; run this again after it"))
            }
        }
    }

    /// Any but the one that has been `refused`.
    async fn ticket(&self, refused: Option<&Arc<Ticket>>) -> Result<Arc<Ticket>> {
        let mut own = self.ticket.lock().await;
        if let Some(ticket) = own.take().filter(|own| refused.is_none_or(|refused| !Arc::ptr_eq(own, refused))) {
            return Ok(own.insert(ticket).clone());
        }
        let ranges = self.site.stamps(&self.span).await?.ranges;
        match self.claim {
            Claim::Turn(_) => self.step_turn(TurnStep::Check).await?,
            claim if claim.holds(&self.site.notes().await?) => {}
            _ => return Err(Error::Overtaken),
        }
        Ok(own.insert(Ticket { ranges, taken_at: self.site.transport.now() }.into()).clone())
    }

    /// Each key's rows must be in the order of its history, or the reverse.
    pub async fn stage(&self, round: u64, rows: &[StagedRow], is_bulk: bool) -> Result<Vec<Outcome>> {
        let value_bytes = rows.iter().flat_map(|it| &it.content).map(|it| it.fingerprint.size_bytes as usize).sum();
        assert!(rows.len() <= MAX_ROWS && MAX_BYTES >= value_bytes, "{} rows have {value_bytes} bytes", rows.len());
        assert!(rows.iter().all(|row| self.span.contains(&row.key)), "a row lies beyond {:?}", self.span);
        let (site, mut outcomes) = (self.site.as_bulk(is_bulk), vec![Outcome::Staged; rows.len()]);
        let (mut left, mut refused, mut problem) = (Vec::from_iter(0..rows.len()), None, String::new());
        for tries in 0..TRIES {
            let Some(&first) = left.first() else { break };
            site.transport.sleep(FIRST_PAUSE * tries.saturating_sub(1).pow(2)).await;
            let (ticket, mut body) = (self.ticket(refused.take().as_ref()).await?, Records::of(&Change::Stage));
            for row in left.iter().map(|&at| &rows[at]) {
                body.push(&(&row.key, ticket.stage(round, row)), row.content.as_ref());
            }
            let request = site.request_for_rows(Method::POST, "/v1/copy/write", &rows[first].key, body);
            let answers = self.send(request, &Vec::from_iter(left.iter().map(|&at| &rows[at].key))).await?;
            let mut unfinished = BTreeSet::new();
            for (at, answer) in std::mem::take(&mut left).into_iter().zip(answers) {
                refused = refused.or((answer == Staged::Refused(MirrorRefusal::Stale)).then(|| ticket.clone()));
                match outcome(answer) {
                    Ok(Outcome::LacksBase) if unfinished.contains(&rows[at].key) => left.push(at),
                    Ok(outcome) => outcomes[at] = outcome,
                    Err(why) => {
                        (problem, _) = (why, unfinished.insert(&rows[at].key));
                        left.push(at);
                    }
                }
            }
        }
        match left.first() {
            Some(&at) => Err(site.passing(format_args!("it can't stage {:?}: {problem}", rows[at].key.name()))),
            None => Ok(outcomes),
        }
    }

    /// The chunks have the sizes of the value's parts, and then its bytes. It sends them once.
    pub async fn stage_large(
        &self,
        round: u64,
        row: &StagedRow,
        value: LargeValue,
        chunks: Chunks,
        is_bulk: bool,
    ) -> Result<Outcome> {
        let (site, mut ticket) = (self.site.as_bulk(is_bulk), self.ticket(None).await?);
        let size_bytes = row.row.as_ref().expect("a removal has no value").size_bytes;
        let id = Some(site.transport.random());
        let record = |ticket: &Ticket| StageLarge { key: row.key.clone(), stage: ticket.stage(round, row), value, id };
        let head = Records::of(&record(&ticket));
        let rest = Some((size_bytes + u64::from(value.parts) * size_of::<u64>() as u64, chunks));
        let request = Request { rest, ..site.request_for_rows(Method::PUT, "/v1/copy/value", &row.key, head) };
        let mut answer = self.send(request, &[&row.key]).await?.remove(0);
        // A fence holds for a whole range, so any other copy there may have set one while the bytes travelled.
        for tries in 0..TRIES {
            if answer != Staged::Kept {
                break;
            }
            site.transport.sleep(FIRST_PAUSE * tries).await;
            ticket = self.ticket(Some(&ticket)).await?;
            let body = Records::of(&Change::StageKept(record(&ticket).into()));
            let request = site.request_for_rows(Method::POST, "/v1/copy/write", &row.key, body);
            answer = self.send(request, &[&row.key]).await?.remove(0);
        }
        if answer == Staged::Refused(MirrorRefusal::Stale) {
            self.ticket(Some(&ticket)).await?;
        }
        outcome(answer).map_err(|why| site.passing(format_args!("it can't stage {:?}: {why}", row.key.name())))
    }

    /// Gives an answer for each key, once no write of the request may still apply.
    async fn send(&self, request: Request, keys: &[&Key]) -> Result<Vec<Staged>> {
        // In case this future is dropped.
        self.doubts.fetch_add(1, Relaxed);
        let answers = match self.site.fetch(Request { is_repeatable: false, ..request }).await {
            Ok(mut body) => keys.iter().map(|_| self.site.take(&mut body)).collect(),
            Err(Error::Full) => Ok(vec![Staged::NoSpace; keys.len()]),
            Err(error) => Err(error),
        };
        let is_unknown = |at: &usize| answers.as_ref().map_or(true, |all: &Vec<_>| all[*at] == Staged::Unknown);
        let unknown = (0..keys.len()).filter(is_unknown).map(|at| keys[at]);
        if let Some((least, greatest)) = unknown.clone().min().zip(unknown.max()) {
            if let Err(error @ Error::Refused { .. }) = answers {
                return Err(error);
            }
            self.site.fence(&Span { start: least.clone(), end: greatest.successor() }).await?;
            *self.ticket.lock().await = None;
        }
        self.doubts.fetch_sub(1, Relaxed);
        Ok(answers.unwrap_or_else(|error| vec![Staged::Failed(error.to_string()); keys.len()]))
    }

    /// Gives the number of keys. Unless it installs [up to a round](Installing::UpTo), [settle](Self::settle) it afterwards.
    pub async fn install(&self, span: &Span, installing: Installing) -> Result<u64> {
        let mut ticket = self.ticket(None).await?;
        if self.site.transport.now() > ticket.taken_at + RANGES_AGE {
            ticket = self.ticket(Some(&ticket)).await?;
        }
        // A repeat of a step may be late.
        self.doubts.fetch_add(u32::from(!matches!(installing, Installing::UpTo(_))), Relaxed);
        let spans = ticket.ranges.iter().map(|range| range.span.intersection(span)).filter(|span| !span.is_empty());
        let installs = Vec::from_iter(spans.map(|span| self.install_range(span, installing)));
        stream::iter(installs).buffer_unordered(RANGES_AT_ONCE).try_fold(0, async |sum, keys| Ok(sum + keys)).await
    }

    async fn install_range(&self, span: Span, installing: Installing) -> Result<u64> {
        let (mut next, mut refused) = (Some(Install::new(span, Point::default(), installing)), None);
        let (mut all_keys, mut tries) = (0, 0);
        while let Some(mut step) = next.take() {
            let (ticket, rest) = (self.ticket(refused.take().as_ref()).await?, step.span.with_histories());
            let ranges = ticket.ranges.iter().filter(|range| range.span.overlaps(&rest));
            step.ticket = Point::exact(&Vec::from_iter(ranges.cloned())).fitted();
            match self.site.change(&step.from, &Change::Install(step.clone().into())).await? {
                Installed::Step { keys, next: from } => {
                    (all_keys, tries, next) = (all_keys + keys, 0, step.after(from))
                }
                Installed::Lost => {
                    return Err(Error::Unfit(
                        "a purge or `recover` has taken values that were not yet in place; run this again",
                    ));
                }
                Installed::Stale if tries == TRIES => return Err(self.site.passing("it keeps being fenced")),
                Installed::Stale => {
                    self.site.transport.sleep(FIRST_PAUSE * tries).await;
                    (refused, tries, next) = (Some(ticket), tries + 1, Some(step));
                }
            }
        }
        Ok(all_keys)
    }

    /// Leaves the span with that seal's rows, and none that is staged.
    pub async fn finish(&self, sealed: u64) -> Result<()> {
        self.settle().await?;
        self.install(&self.span, Installing::UpTo(sealed)).await?;
        self.install(&self.span, Installing::Drop).await?;
        self.settle().await
    }
}

/// Fails with the reason if the same row should be sent again.
fn outcome(answer: Staged) -> Result<Outcome, String> {
    match answer {
        Staged::Done => Ok(Outcome::Staged),
        Staged::Refused(MirrorRefusal::LacksValue) => Ok(Outcome::LacksValue),
        Staged::Refused(MirrorRefusal::LacksBase) => Ok(Outcome::LacksBase),
        Staged::NoSpace => Ok(Outcome::NoSpace),
        Staged::Refused(MirrorRefusal::Stale) | Staged::Kept => Err("it has been fenced".into()),
        Staged::Refused(_) => Err("its bytes don't give its value".into()),
        Staged::Unknown => Err("no answer came in time".into()),
        Staged::Failed(why) => Err(why),
    }
}
