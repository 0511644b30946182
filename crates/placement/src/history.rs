//! The whole cluster's requests over the last minutes, for the status page.

use oncekv_service::{RecentRequests, RequestSample};
use oncekv_types::Moment;
use std::{collections::VecDeque, time::Duration};

const SAMPLE_EVERY: Duration = Duration::from_secs(3);
const SAMPLES: usize = 200;

#[derive(Default)]
pub struct History(VecDeque<(Moment, RequestSample)>);

impl History {
    pub fn tick<'a>(&mut self, now: Moment, nodes: impl Iterator<Item = &'a RecentRequests>) {
        if self.0.back().is_none_or(|(at, _)| now - *at >= SAMPLE_EVERY) {
            self.0.push_back((now, RequestSample::of(nodes)));
            self.0.drain(..self.0.len().saturating_sub(SAMPLES));
        }
    }

    /// The oldest first.
    pub fn samples(&self, now: Moment) -> Vec<RequestSample> {
        self.0.iter().map(|&(at, sample)| RequestSample { age_seconds: (now - at).as_secs_f32(), ..sample }).collect()
    }
}
