//! Walks a range's keys, off the loop: to count them exactly after a split or a change of kept versions, or to find where to split.

use crate::{
    cx::Cx,
    env::Env,
    replicas::{Census, Count, Replica, Replicas, boundary, history, steer},
    task::{Fail, Served, survive},
};
use oncekv_storage::{Result, View};
use oncekv_types::{Item, Key, LogIndex, Moment, RangeId, Span, Unique};
use std::{collections::BTreeMap, ops::ControlFlow, time::Duration};

/// About 5 ms of work, so that lookups which wait for the same threads get their turn.
const KEYS_PER_STEP: usize = 15_000;
/// After a walk that has found only the versions of one key.
const REST_WHEN_INDIVISIBLE: Duration = Duration::from_secs(10);
/// A node counts no more than 10,000 keys a second for their versions, and no range more often than this.
const REST_FOR_A_KEY: Duration = Duration::from_micros(100);
const REST_OF_A_RANGE: Duration = Duration::from_secs(2);

/// Chooses the next of the ranges with kept versions that have changed since they were counted.
#[derive(Default)]
struct Recounts {
    last: BTreeMap<RangeId, (Moment, (Unique, LogIndex))>,
    not_before: Moment,
}

impl Recounts {
    fn next(&mut self, replicas: &Replicas, now: Moment) -> Option<RangeId> {
        self.last.retain(|&range, _| replicas.get(range).is_some());
        let state = |own: &Replica| (own.shape(), own.group().applied().index);
        let last = |own: &Replica| self.last.get(&own.range().id);
        let is_due =
            |own: &&Replica| last(own).is_none_or(|&(at, then)| then != state(own) && now - at >= REST_OF_A_RANGE);
        let versioned =
            replicas.iter().filter(|own| now >= self.not_before && own.is_complete() && own.stamps().has_histories());
        let own = versioned.filter(is_due).min_by_key(|own| last(own).map(|(at, _)| *at))?;
        self.last.insert(own.range().id, (now, state(own)));
        self.not_before = now + REST_FOR_A_KEY.mul_f64(own.count().tally().keys as f64);
        Some(own.range().id)
    }
}

pub async fn survey_forever(cx: Cx) -> Served<()> {
    let (mut resting, mut recounts) = (BTreeMap::new(), Recounts::default());
    loop {
        cx.tick().await;
        resting.retain(|_, until| cx.now() < *until);
        let ranges = |wanted: fn(&Replica, &Env) -> bool| -> Vec<_> {
            cx.with(|replicas, env| {
                replicas.iter().filter(|it| it.is_complete() && wanted(it, env)).map(|it| it.range().id).collect()
            })
        };
        let versioned = cx.with(|replicas, env| recounts.next(replicas, env.now.moment));
        // Also while a replica waits for its members, since `recover` shows its count.
        for range in ranges(|replica, _| replica.count().estimated).into_iter().chain(versioned) {
            survive(recount(&cx, range).await)?;
        }
        for range in ranges(|replica, env| replica.standing().takes_entries() && is_oversized(replica, env)) {
            if !resting.contains_key(&range) && survive(split(&cx, range).await)? == Some(false) {
                resting.insert(range, cx.now() + REST_WHEN_INDIVISIBLE);
            }
        }
    }
}

fn is_oversized(replica: &Replica, env: &Env) -> bool {
    let (count, settings) = (replica.count(), &env.settings);
    let tally = count.tally();
    let large = tally.stored_bytes > settings.range_max_bytes || tally.keys > settings.range_max_keys;
    (large || replica.is_to_be_halved()) && tally.keys > 1 && !count.estimated && steer::may_reshape(replica, env)
}

fn snapshot(cx: &Cx, range: RangeId) -> Served<(View, Span, Count, Unique)> {
    cx.with(|replicas, env| {
        let replica = replicas.get(range).filter(|replica| replica.is_complete()).ok_or(Fail::Lost)?;
        Ok((env.store.view().clone(), replica.range().span.clone(), replica.count(), replica.shape()))
    })
}

async fn walk<S: Send + 'static>(
    cx: &Cx,
    view: &View,
    mut span: Span,
    mut state: S,
    visit: fn(&mut S, Key, &Item) -> ControlFlow<()>,
) -> Served<S> {
    while !span.is_empty() {
        let step = move |view: &View| {
            for (seen, row) in view.items(&span).enumerate() {
                let (key, record) = row?;
                if seen == KEYS_PER_STEP {
                    return Ok((state, span.from(&key)));
                }
                if visit(&mut state, key, &record.item).is_break() {
                    break;
                }
            }
            Result::Ok((state, span.from(&span.end)))
        };
        (state, span) = cx.read_index(view, step).await?;
    }
    Ok(state)
}

async fn recount(cx: &Cx, range: RangeId) -> Served<()> {
    let (view, span, estimate, shape) = snapshot(cx, range)?;
    let count = |census: &mut Census, key, item: &Item| {
        census.add(&key, item);
        ControlFlow::Continue(())
    };
    let exact = walk(cx, &view, span, Census::default(), count).await?.count;
    cx.with(|replicas, _| replicas.correct_count(range, shape, estimate, exact))
}

/// Returns whether it has found a place.
async fn split(cx: &Cx, range: RangeId) -> Served<bool> {
    let (view, span, count, shape) = snapshot(cx, range)?;
    let by_bytes = cx.env(|env| count.tally().keys <= env.settings.range_max_keys);
    let has_histories = cx.with(|replicas, _| replicas.get(range).is_some_and(|own| own.stamps().has_histories()));
    let histories = has_histories.then(|| (view.clone(), span.clone()));
    let middle = Middle {
        by_bytes,
        total: if by_bytes { count.stored_bytes } else { count.keys },
        histories,
        ..Middle::default()
    };
    let Some(at) = walk(cx, &view, span, middle, Middle::visit).await?.best else { return Ok(false) };
    cx.with(|replicas, env| {
        replicas.in_shape(range, shape)?;
        steer::propose_splits(replicas, env, range, vec![at]);
        Ok(true)
    })
}

/// Looks in the middle fifth for the place where neighbouring keys differ soonest.
#[derive(Default)]
struct Middle {
    by_bytes: bool,
    total: i64,
    passed: i64,
    census: Census,
    previous: Option<Key>,
    best: Option<Key>,
    /// The range, if it has any.
    histories: Option<(View, Span)>,
}

impl Middle {
    fn visit(&mut self, key: Key, item: &Item) -> ControlFlow<()> {
        if key.is_staged() {
            return ControlFlow::Continue(());
        }
        self.census.add(&key, item);
        let key = key.client_key();
        let is_next = self.previous.as_ref() < Some(&key);
        if let Some(previous) = self.previous.as_ref().filter(|_| is_next) {
            let here = boundary(previous, &key);
            // Before the middle, the latest gap stands in, in case a large value covers all of it.
            let before_middle = self.passed * 5 <= self.total * 2;
            let parts_none =
                || self.histories.iter().all(|(view, span)| history::is_parted(view, span, &here) == Ok(false));
            if self.best.as_ref().is_none_or(|best| before_middle || here.raw().len() < best.raw().len())
                && !here.is_successor()
                && parts_none()
            {
                self.best = Some(here);
            }
        }
        self.passed = if self.by_bytes { self.census.count.stored_bytes } else { self.census.count.keys };
        if is_next {
            self.previous = Some(key);
        }
        let is_past = self.passed * 5 > self.total * 3 && self.best.is_some();
        if is_past { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }
}
