//! Bounds the writes that are open to one node, so that an overloaded node's queue forms in the client.
//!
//! There it costs the node nothing, and a write that is still in it goes straight to its range's next leader. The window
//! doubles with each round of prompt answers, and halves with each round of late ones. See `journal/first-load.md`.
//!
//! The oldest write goes first, which is fair. But under a lasting overload that makes every write as late as the line is
//! long, and callers that give up then get nothing done. So while they do, the newest goes first. But it passes no write
//! whose caller has shown more patience than theirs: a fixed crowd would never get to that one.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant},
};
use tokio::sync::oneshot;

const FIRST_WIDTH: f64 = 16.0;
const LEAST_WIDTH: f64 = 4.0;
/// However narrow it is, no more than this many writes wait for each that is open. So a node that is late for some other
/// reason makes a write only a few times later. An overloaded node would refuse those, and they would come again when they
/// are older, and begin too late for their callers.
const WAITING_PER_OPEN: usize = 3;
/// An answer is late if it takes this much longer than the node's quickest, to a request of any kind.
const LATE_BY: Duration = Duration::from_millis(250);
/// A window that has had no answer for this long may be full of writes to one range, which is stuck.
const STUCK_AFTER: Duration = Duration::from_secs(2);
/// A refusal, or a caller that gave up.
const REMEMBERED_FOR: Duration = Duration::from_secs(2);

pub(crate) struct Window(Mutex<State>);

struct State {
    width: f64,
    open: usize,
    quickest: Duration,
    answered: Option<Instant>,
    /// When a caller last gave up on a write that was open.
    gave_up: Option<Instant>,
    /// When one last gave up on any write, and how long it had waited.
    left: Option<(Instant, Duration)>,
    /// When the node last said that it is overloaded. It is kept for as long as writes wait.
    refused: Option<Instant>,
    /// The oldest write first, wherever it has waited before.
    line: BTreeMap<Place, oneshot::Sender<Pass>>,
    last_ticket: u64,
}

type Place = (Instant, u64);

struct InLine<'a>(&'a Window, Place);

/// One open write. Dropping it lets the next one in.
pub(crate) struct Pass {
    window: Arc<Window>,
    /// When its caller made the write, and when that got its turn.
    began: Instant,
    since: Instant,
    /// Its write has begun, and has not ended.
    is_in_use: bool,
}

impl Default for Window {
    fn default() -> Self {
        let line = BTreeMap::new();
        Self(Mutex::new(State {
            width: FIRST_WIDTH,
            open: 0,
            quickest: Duration::MAX,
            answered: None,
            gave_up: None,
            left: None,
            refused: None,
            line,
            last_ticket: 0,
        }))
    }
}

impl Window {
    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing panics under this lock")
    }

    pub fn note_round_trip(&self, took: Duration) {
        let mut state = self.state();
        state.quickest = state.quickest.min(took);
    }

    pub fn note_refusal(&self) {
        self.state().refused = Some(Instant::now());
    }

    pub fn is_overloaded(&self) -> bool {
        self.state().is_overloaded()
    }

    /// A caller has given up on a write that it had made at `began`, and that was in line.
    pub fn note_departure(&self, began: Instant) {
        self.state().note_departure(began);
    }

    /// Whether a write has only just been stored.
    pub fn is_moving(&self) -> bool {
        self.has_stored_within(LATE_BY)
    }

    pub fn has_stored_within(&self, time: Duration) -> bool {
        self.state().answered.is_some_and(|at| at.elapsed() < time)
    }

    /// Whether a write that has waited since then should go without a pass.
    pub fn is_stuck(&self, since: Instant) -> bool {
        self.state().answered.map_or(since, |answered| answered.max(since)).elapsed() >= STUCK_AFTER
    }

    /// For a write that its caller made at `began`.
    pub async fn enter(self: Arc<Self>, began: Instant) -> Pass {
        let (place, turn) = {
            let mut state = self.state();
            if state.line.is_empty() && state.has_room() {
                state.open += 1;
                state.refused.take_if(|at| at.elapsed() >= REMEMBERED_FOR);
                return Pass { window: self.clone(), began, since: Instant::now(), is_in_use: true };
            }
            let (sender, turn) = oneshot::channel();
            state.last_ticket += 1;
            let place = (began, state.last_ticket);
            state.line.insert(place, sender);
            (place, turn)
        };
        let _in_line = InLine(&self, place);
        self.admit();
        let mut pass = turn.await.expect("only its write gives up a place in line");
        pass.is_in_use = true;
        pass
    }

    fn admit(self: &Arc<Self>) {
        // A pass that comes too late is dropped, so the lock must be free by then.
        let admit_next = || self.state().admit_next();
        while let Some((began, next)) = admit_next() {
            next.send(Pass { window: self.clone(), began, since: Instant::now(), is_in_use: false }).ok();
        }
    }
}

fn is_recent(event: Option<Instant>) -> bool {
    event.is_some_and(|at| at.elapsed() < REMEMBERED_FOR)
}

impl State {
    fn is_overloaded(&self) -> bool {
        is_recent(self.gave_up) || is_recent(self.refused) || (self.refused.is_some() && !self.line.is_empty())
    }

    fn has_room(&self) -> bool {
        self.open < self.width as usize || (!self.is_overloaded() && self.open < self.line.len() / WAITING_PER_OPEN)
    }

    fn on_answer(&mut self, took: Duration) {
        self.answered = Some(Instant::now());
        if took.saturating_sub(self.quickest) > LATE_BY {
            self.narrow();
        } else if self.width < 2.0 * self.open as f64 {
            self.width += 1.0;
        }
    }

    fn narrow(&mut self) {
        self.width = LEAST_WIDTH.max(self.width - 0.5);
    }

    fn note_departure(&mut self, began: Instant) {
        self.left = Some((Instant::now(), began.elapsed()));
    }

    fn admit_next(&mut self) -> Option<(Instant, oneshot::Sender<Pass>)> {
        let (&(oldest, _), _) = self.line.first_key_value().filter(|_| self.has_room())?;
        let is_hopeless = self.left.is_some_and(|(at, waited)| is_recent(Some(at)) && oldest.elapsed() <= 2 * waited);
        let ((began, _), next) = if is_hopeless { self.line.pop_last() } else { self.line.pop_first() }?;
        self.open += 1;
        Some((began, next))
    }
}

impl Pass {
    pub fn answered(mut self) {
        self.is_in_use = false;
        self.window.state().on_answer(self.since.elapsed());
    }

    /// The node said that it is overloaded.
    pub fn refused(mut self) {
        self.is_in_use = false;
        self.window.state().narrow();
        self.window.note_refusal();
    }

    pub fn failed(mut self) {
        self.is_in_use = false;
    }
}

impl Drop for Pass {
    fn drop(&mut self) {
        let mut state = self.window.state();
        state.open -= 1;
        if self.is_in_use {
            state.gave_up = Some(Instant::now());
            state.note_departure(self.began);
        }
        drop(state);
        self.window.admit();
    }
}

impl Drop for InLine<'_> {
    fn drop(&mut self) {
        self.0.state().line.remove(&self.1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::FutureExt;

    /// The width after so many rounds, in each of which a full window is answered after that long.
    fn after(state: &mut State, rounds: usize, millis: u64) -> usize {
        for _ in 0..rounds {
            for _ in 0..state.width as usize {
                state.open = state.width as usize;
                state.on_answer(Duration::from_millis(millis));
            }
        }
        state.width as usize
    }

    #[test]
    fn it_follows_the_delay_beyond_the_quickest_answer() {
        let window = Window::default();
        window.note_round_trip(Duration::from_millis(390));
        let state = &mut *window.state();
        assert_eq!(after(state, 3, 400), 128, "a distant node is not a busy one");
        assert_eq!(after(state, 2, 700), 32);
        assert_eq!(after(state, 9, 700), 4);
        assert_eq!(after(state, 1, 450), 8);
    }

    #[test]
    fn a_quarter_of_a_crowd_is_let_in() {
        let window = Arc::new(Window::default());
        let mut crowd: Vec<_> = (0..400).map(|_| window.clone().enter(Instant::now()).boxed()).collect();
        let at_once: Vec<_> = crowd.iter_mut().filter_map(|write| write.now_or_never()).collect();
        assert_eq!((at_once.len() >= FIRST_WIDTH as usize, window.state().open), (true, 100));
    }

    #[test]
    fn a_refusal_lets_no_more_of_the_crowd_in() {
        let window = Arc::new(Window::default());
        let mut crowd: Vec<_> = (0..400).map(|_| window.clone().enter(Instant::now()).boxed()).collect();
        let at_once: Vec<_> = crowd.iter_mut().filter_map(|write| write.now_or_never()).collect();
        let (refusals, open_before) = (at_once.len(), window.state().open);
        at_once.into_iter().for_each(Pass::refused);
        assert_eq!(window.state().open, open_before - refusals);
    }

    #[test]
    fn the_oldest_write_that_still_waits_goes_next() {
        let (window, start) = (Arc::new(Window::default()), Instant::now());
        let enter = |second| Box::pin(window.clone().enter(start + Duration::from_secs(second)));
        let mut open: Vec<_> = (0..FIRST_WIDTH as usize).map(|_| enter(0).now_or_never().unwrap()).collect();
        let [mut young, mut gone, mut old] = [3, 1, 2].map(enter);
        assert!([&mut young, &mut gone, &mut old].into_iter().all(|write| write.now_or_never().is_none()));
        drop(gone);
        open.pop().unwrap().failed();
        let pass = old.now_or_never().unwrap();
        assert!((&mut young).now_or_never().is_none());
        drop(pass);
        assert!(young.now_or_never().is_some());
    }

    /// Whether a write that has waited for so many seconds goes before a new one, once an open one of 10 s has ended so.
    fn goes_first(waited_s: u64, end: fn(Pass)) -> bool {
        let (window, start) = (Arc::new(Window::default()), Instant::now());
        let enter = |seconds| Box::pin(window.clone().enter(start - Duration::from_secs(seconds)));
        let mut open: Vec<_> = (0..FIRST_WIDTH as usize).map(|_| enter(10).now_or_never()).collect();
        let [mut old, mut young] = [waited_s, 0].map(enter);
        assert!([&mut old, &mut young].into_iter().all(|write| write.now_or_never().is_none()));
        end(open.pop().flatten().unwrap());
        let passes = [&mut old, &mut young].map(|write| write.now_or_never());
        assert_ne!(passes[0].is_some(), passes[1].is_some());
        passes[0].is_some()
    }

    #[test]
    fn the_newest_goes_next_once_a_caller_has_given_up() {
        assert!(!goes_first(1, drop) && !goes_first(9, drop));
    }

    #[test]
    fn no_write_of_a_patient_caller_starves() {
        assert!(goes_first(9, Pass::failed) && goes_first(25, drop));
    }
}
