//! What a client knows of whether one node answers. `watch.rs` finds it out.

use crate::routes::Url;
use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

const SHUN_FOR: Duration = Duration::from_secs(2);
/// A node is probed once it has answered nothing for twice its usual time, within these bounds.
pub const LEAST_QUIET: Duration = Duration::from_millis(20);
pub const MOST_QUIET: Duration = Duration::from_millis(200);
/// Nodes wait as long for each other.
const OVERDUE_AFTER: Duration = Duration::from_millis(160);
/// If it answers so close to when it is named as missing, the name was out of date, or its peer is the one that is cut off.
const CONTRADICTS_WITHIN: Duration = Duration::from_millis(100);
const DISBELIEVE_FOR: Duration = Duration::from_secs(2);
/// Each replica is asked about a late node once in this time. One of them is asked more often, to hear its verdict.
const INQUIRY_LASTS: Duration = Duration::from_millis(400);
/// A node that stops gives its requests 10 s.
const STOPS_WITHIN: Duration = Duration::from_secs(12);

#[derive(Default)]
pub(crate) struct Health {
    answered: Option<Instant>,
    usual: Duration,
    failed: Option<Instant>,
    probed: Option<Instant>,
    /// When each other node was last asked about it, during this probe.
    inquiries: HashMap<Url, Instant>,
    /// It fails probes that others answer.
    is_silent: bool,
    /// Since when its machine has refused the probes' connections. So it is stopping, or the open ones will break by themselves.
    refuses_since: Option<Instant>,
    /// When another node named it as missing.
    named: Option<Instant>,
    contradicted: Option<Instant>,
}

fn is_within(event: Option<Instant>, time: Duration) -> bool {
    event.is_some_and(|at| at.elapsed() < time)
}

impl Health {
    pub fn is_well(&self) -> bool {
        !self.is_silent && !self.is_missing() && !is_within(self.failed, SHUN_FOR)
    }

    /// Among nodes that are not well, the least is tried first.
    pub fn rank(&self) -> impl Ord + use<> {
        (self.is_silent, self.is_missing(), self.failed)
    }

    pub fn note_failure(&mut self) {
        self.failed = Some(Instant::now());
    }

    pub fn note_answer(&mut self) {
        (self.answered, self.is_silent) = (Some(Instant::now()), false);
        if is_within(self.named.take(), CONTRADICTS_WITHIN) {
            self.contradicted = self.answered;
        }
    }

    pub fn note_round_trip(&mut self, took: Duration) {
        // One pause must not hide the next.
        self.usual = (self.usual * 7 + took.min(self.patience())) / 8;
    }

    pub fn patience(&self) -> Duration {
        (2 * self.usual).clamp(LEAST_QUIET, MOST_QUIET)
    }

    pub fn has_ever_answered(&self) -> bool {
        self.answered.is_some()
    }

    pub fn has_answered_since(&self, since: Instant) -> bool {
        self.answered >= Some(since)
    }

    /// Whether it has answered nothing for that long, and it is the caller's turn to probe it.
    pub fn begin_probe(&mut self, quiet: Duration) -> bool {
        let begins = !is_within(self.answered, quiet) && self.probed.is_none();
        self.probed = self.probed.or(begins.then(Instant::now));
        begins
    }

    pub fn end_probe(&mut self) {
        self.note_answer();
        self.probed = None;
        self.inquiries.clear();
    }

    pub fn is_probed(&self) -> bool {
        self.probed.is_some_and(|at| !self.has_answered_since(at))
    }

    /// Whether it has let a probe wait, and nobody has named it yet.
    pub fn is_late(&self) -> bool {
        let has_waited = !is_within(self.probed, self.patience()) && !is_within(self.answered, self.patience());
        self.probed.is_some() && has_waited && !self.is_missing()
    }

    pub fn is_overdue(&self) -> bool {
        self.is_probed() && !is_within(self.probed, OVERDUE_AFTER + self.patience())
    }

    /// Whether it is the caller's turn to ask `other` about this node.
    pub fn begin_inquiry(&mut self, other: &Url) -> bool {
        let every = if is_within(self.probed, INQUIRY_LASTS) { LEAST_QUIET } else { MOST_QUIET };
        let begins = !is_within(self.inquiries.get(other).copied(), INQUIRY_LASTS)
            || !is_within(self.inquiries.values().max().copied(), every);
        self.inquiries.extend(begins.then(|| (other.clone(), Instant::now())));
        begins
    }

    pub fn mark_silent(&mut self) {
        self.is_silent = true;
    }

    pub fn is_silent(&self) -> bool {
        self.is_silent
    }

    pub fn note_probe(&mut self, was_refused: bool) {
        self.refuses_since = was_refused.then(|| self.refuses_since.unwrap_or_else(Instant::now));
    }

    pub fn may_be_stopping(&self) -> bool {
        is_within(self.refuses_since, STOPS_WITHIN)
    }

    /// Returns whether that is news, and is believed. It holds until the node answers.
    pub fn note_named(&mut self) -> bool {
        let is_doubted = is_within(self.answered, CONTRADICTS_WITHIN) || is_within(self.contradicted, DISBELIEVE_FOR);
        let is_news = !self.is_missing() && !is_doubted;
        self.named = self.named.or(is_news.then(Instant::now));
        is_news
    }

    pub fn is_missing(&self) -> bool {
        self.named.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_refuses_probes_is_waited_for_only_as_long_as_a_stop_takes() {
        let mut health = Health::default();
        health.note_probe(true);
        assert!(health.may_be_stopping());
        health.refuses_since = Some(Instant::now() - STOPS_WITHIN);
        health.note_probe(true);
        assert!(!health.may_be_stopping());
    }
}
