//! A client that is alone with its key, and so knows each of its versions. It also erases the newest, and restores old ones.

use crate::{Cluster, Dice};
use bytes::Bytes;
use oncekv_service::{Answer, Request, Response};
use oncekv_types::{
    Action, Batch, BatchOutcome, Change, Condition, Error, Item, Keep, Key, Operation, Outcome, Source, Space, Value,
    Version, VersionId, Write,
};
use std::{collections::BTreeSet, time::Duration};

/// The check of linearizability leaves out such keys.
pub const PREFIX: &str = "front-versions/";

#[derive(Default)]
pub struct Model {
    key: Option<Key>,
    /// When it took that key.
    began: Duration,
    /// The newest first. A marker has no bytes.
    versions: Vec<(VersionId, Option<Bytes>)>,
    /// The versions with which a value has been read, with its id. It gets another each time that it is brought back.
    etags: BTreeSet<(VersionId, Version)>,
}

impl Model {
    fn add(&mut self, id: VersionId, bytes: Option<Bytes>) {
        self.versions.retain(|(other, _)| *other != id);
        self.etags.retain(|(other, _)| *other != id);
        self.versions.insert(0, (id, bytes));
    }

    /// Any of the names under which that version must be found.
    fn draw_id(&self, place: usize, dice: &mut Dice) -> VersionId {
        let id = self.versions[place].0;
        let etags = self.etags.iter().filter(|(of, _)| *of == id).map(|&(_, etag)| VersionId::Named(etag));
        dice.pick_any(etags.chain([id])).unwrap_or(id)
    }

    fn outline(&self) -> Vec<(VersionId, Option<usize>)> {
        self.versions.iter().map(|(id, bytes)| (*id, bytes.as_ref().map(Bytes::len))).collect()
    }

    fn matches(&self, place: usize, item: &Item, value: &Option<Value>) -> bool {
        let (id, bytes) = &self.versions[place];
        item.id() == *id
            && item.is_marker() == bytes.is_none()
            && item.replaced_unix_ms().is_none() == (place == 0 && bytes.is_some())
            && value.as_ref().is_none_or(|value| *value.bytes() == bytes.clone().unwrap_or_default())
    }
}

impl Cluster {
    pub(super) fn follow_model(&mut self, mut model: Model) {
        let name = format!("{PREFIX}{:x}", self.dice.within(0..u64::MAX));
        if model.key.is_none() {
            model.began = self.now;
        }
        let key = model.key.get_or_insert(Key::new(Space::User, &name)).clone();
        let any = self.dice.pick_any(0..model.versions.len()).map(|any| self.dice.pick(&[0, any]));
        match (self.dice.within(0..10), any) {
            (0, _) => self.list_versions(key.with_history(), move |cluster, listed, _| {
                let is_right = |listed: &Vec<super::Listed>| {
                    listed.len() == model.versions.len()
                        && (0..).zip(listed).all(|(at, it)| model.matches(at, &it.1, &it.2))
                };
                let is_right = listed.iter().all(is_right);
                model.etags.extend(listed.iter().flatten().map(|(_, item, _)| (item.id(), item.version)));
                cluster.expect(is_right, &listed, model);
            }),
            (1, Some(place)) => self.read_version(key, place, model),
            (2, Some(place)) => self.restore_version(key, place, model),
            (draw, Some(place)) if draw < model.versions.len().max(5) => self.erase_version(key, place, model),
            _ => self.add_version(key, model),
        }
    }

    fn read_version(&mut self, key: Key, place: usize, mut model: Model) {
        let get = Request::Get { key: key.at(model.draw_id(place, &mut self.dice)), value: true };
        self.ask_then(get, move |cluster, answer| {
            let is_right = match &answer {
                Ok(Response::Found { item, value }) => {
                    model.etags.insert((item.id(), item.version));
                    model.matches(place, item, value)
                }
                other => other.is_err(),
            };
            cluster.expect(is_right, &answer, model);
        });
    }

    fn add_version(&mut self, key: Key, model: Model) {
        let mut write = match self.dice.within(0..8) {
            0 | 1 => self.write(&key.name(), None),
            2 => self.write(&key.name(), Some(500)),
            _ => self.save_draft(&key.name(), None),
        };
        let (is_suspended, bytes) = (self.dice.chance(15), write.change.body().map(|value| value.bytes().clone()));
        write.keep = is_suspended.then(|| Keep { is_suspended, ..Keep::default() }.into());
        self.change_model(Request::Write(write), model, move |model, response| {
            let id = match *response {
                Response::Written(Outcome::Stored { .. }) if is_suspended => VersionId::Null,
                Response::Written(Outcome::Stored { version, .. }) => VersionId::Named(version),
                Response::Written(Outcome::Marked { id }) => id,
                _ => return false,
            };
            model.add(id, bytes);
            is_suspended == (id == VersionId::Null)
        });
    }

    fn erase_version(&mut self, key: Key, place: usize, model: Model) {
        let write = Write::new(key, Change::Erase(model.draw_id(place, &mut self.dice)), Condition::default());
        self.change_model(Request::Write(write), model, move |model, response| {
            *response == Response::Written(Outcome::Erased { was_marker: model.versions.remove(place).1.is_none() })
        });
    }

    fn restore_version(&mut self, key: Key, place: usize, model: Model) {
        let (id, bytes) = (model.draw_id(place, &mut self.dice), model.versions[place].1.clone());
        let copy = Operation::new(key.clone(), Action::Copy(Source::new(key.at(id))));
        self.change_model(Request::Batch(Batch::new(vec![copy]).into()), model, |model, response| match response {
            Response::Batched(BatchOutcome::Applied(batch)) if bytes.is_some() => {
                model.add(VersionId::Named(batch.version(0)), bytes);
                true
            }
            Response::Batched(BatchOutcome::ConditionFailed { is_source: true, .. }) => bytes.is_none(),
            _ => false,
        });
    }

    /// `apply` returns whether the answer is right. After a change that may still land, the client takes a new key.
    fn change_model(
        &mut self,
        request: Request,
        mut model: Model,
        apply: impl FnOnce(&mut Model, &Response) -> bool + 'static,
    ) {
        self.ask_then(request, |cluster, answer: Answer| match &answer {
            Ok(response) => cluster.expect(apply(&mut model, response), &answer, model),
            Err(Error::OutcomeUnknown) => cluster.follow_model(Model::default()),
            Err(_) => cluster.follow_model(model),
        });
    }

    fn expect(&mut self, is_right: bool, answer: &dyn std::fmt::Debug, model: Model) {
        if model.key.as_ref().is_some_and(|key| model.began < self.versions.undone.until(key)) {
            return self.follow_model(Model::default());
        }
        assert!(is_right, "wrong version: it got {answer:?}, and expected {:?}", model.outline());
        self.coverage.hit("versions: an answer compared with the model");
        self.follow_model(model);
    }
}
