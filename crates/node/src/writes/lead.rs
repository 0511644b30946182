//! The leader's part in a write.

use super::{
    admission::{Admission, Attempt},
    permits::Permits,
};
use crate::{
    cx::Cx,
    env::Env,
    replicas::{Fate, Replicas},
    shipping::Feeds,
    task::{Served, Shared},
};
use oncekv_types::{Error, Moment, Outcome};

pub struct Leader {
    cx: Cx,
    admission: Shared<Admission>,
    pub permits: Shared<Permits>,
}

impl Leader {
    pub fn new(cx: Cx) -> Self {
        Self { cx, admission: Shared::default(), permits: Shared::default() }
    }

    /// It refuses with `Elsewhere` only a write that will never apply.
    pub async fn lead(&self, attempt: Attempt) -> Served<Outcome> {
        let (key, version) = (attempt.write.key.clone(), attempt.version);
        if let Some(permit) = attempt.write.permit {
            self.permits.with(|permits| permits.begin(version, permit))?;
        }
        let fate = self.cx.env(|env| self.admission.with(|admission| admission.queue(env, attempt))).await;
        self.admission.with(|admission| admission.on_answered(version));
        self.permits.with(|permits| permits.end(version));
        match fate {
            Ok(Fate::Written(outcome)) => Ok(outcome),
            Ok(Fate::Void) => Err(self.cx.elsewhere(&key)),
            Ok(Fate::Refused(error)) => Err(error.into()),
            _ => Err(Error::OutcomeUnknown.into()),
        }
    }

    /// Proposes the writes that need wait no longer.
    pub fn admit(&self, replicas: &mut Replicas, env: &mut Env, feeds: &Feeds) {
        self.admission.with(|admission| admission.admit(replicas, env, feeds));
    }

    pub fn on_tick(&self, now: Moment) {
        self.admission.with(|admission| admission.on_tick(now));
    }
}
