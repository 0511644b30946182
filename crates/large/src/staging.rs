//! Stages many rows of a copy at once, but none before a row of its key that it builds on.

use futures_util::future::join_all;
use oncekv_service::{Answer, Request, Service};
use oncekv_types::{Change, Condition, Key, Stage, Write};
use std::collections::BTreeMap;

/// Each key's rows must be in the order of its history, or the reverse. The answers are in the order of the rows.
pub async fn stage_all(service: &dyn Service, rows: Vec<(Key, Stage)>) -> Vec<Answer> {
    let mut by_key = BTreeMap::<Key, Vec<Vec<(usize, Stage)>>>::new();
    for (at, (key, stage)) in rows.into_iter().enumerate() {
        let groups = by_key.entry(key).or_default();
        match groups.last_mut().filter(|group| !group.iter().any(|(_, earlier)| stage.builds_on(earlier))) {
            Some(group) => group.push((at, stage)),
            None => groups.push(vec![(at, stage)]),
        }
    }
    let stage_key = |(key, groups): (Key, Vec<Vec<(usize, Stage)>>)| async move {
        let mut answers = Vec::new();
        for group in groups {
            let (places, stages): (Vec<_>, Vec<_>) = group.into_iter().unzip();
            let write = |stage: Stage| Write::new(key.clone(), Change::Stage(stage.into()), Condition::default());
            let calls = stages.into_iter().map(|stage| service.call(Request::Write(write(stage))));
            answers.extend(places.into_iter().zip(join_all(calls).await));
        }
        answers
    };
    let answers = join_all(by_key.into_iter().map(stage_key)).await;
    BTreeMap::from_iter(answers.into_iter().flatten()).into_values().collect()
}
