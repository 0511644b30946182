//! A client that copies a few of the load's histories to keys of its own, as a mirror would: it stages rows, and installs them.
//!
//! It leaves some rounds unsealed, drops others, and now and then writes at the copy as if that had been promoted.

use super::{Listed, model};
use crate::{Cluster, Load};
use oncekv_service::{Answer, Request, Response};
use oncekv_types::{
    Base, Change, Condition, Content, Error, Form, Install, Installed, Installing, Item, Keep, Key, MirrorRefusal,
    Order, Outcome, PageSize, Point, Row, Scan, Space, Span, Stage, Stamp, Value, Write,
};
use std::{collections::BTreeMap, time::Duration};

/// The check of linearizability leaves out such keys.
pub const PREFIX: &str = "front-copy/";
/// Only in the first may it write, and only there does a purge drop its staged rows.
pub(super) const UNLOCKED: &str = "front-copy/open/";
pub(super) const LOCKED: &str = "front-copy/locked/";
/// So that the copy leaves the load its room.
const MOST_KEYS: usize = 2;
const MOST_ROWS: usize = 8;
const MOST_VALUE_BYTES: u64 = 24 << 10;

/// A key, and a row's order.
pub type RowName = (Key, Option<Order>);

/// A row as its source has it.
#[derive(Clone, Debug)]
pub struct SourceRow {
    pub row: Row,
    pub value: Value,
    /// As a mirror would send it: the source's own blob, or else the value.
    pub content: Content,
}

/// The rows of a listing with values, for the keys that `rename` gives. Their orders get the high bit `ahead`.
pub fn rows_of(listed: &[Listed], rename: impl Fn(&Key) -> Key, ahead: u64) -> BTreeMap<RowName, SourceRow> {
    let row_of = |(key, item, value): &Listed| {
        let order = item.kept_order().map(|order| Order { stamp: Stamp(order.stamp.0 | ahead), ..order });
        let (row, value) = (item.row().expect("no scan gives a removal"), value.clone().expect("it has values"));
        let content = stored_form(item, &value, listed).unwrap_or_else(|| Content::whole(value.clone()));
        ((rename(key), order), SourceRow { row, value, content })
    };
    listed.iter().map(row_of).collect()
}

/// A scan gives no blobs, so they are made again. `None` for a delta whose base is no version any more.
fn stored_form(item: &Item, value: &Value, listed: &[Listed]) -> Option<Content> {
    let encoded = match item.keeps_earlier() {
        false if item.form.is_plain() => oncekv_codec::Encoded { blob: value.clone(), form: Form::Plain },
        false => oncekv_codec::compress(value),
        true => {
            let is_base = |other: &Item| !other.keeps_earlier() && other.base_version() == item.base_version();
            let (base, base_value) =
                listed.iter().find(|it| is_base(&it.1)).and_then(|it| Some((&it.1, it.2.as_ref()?)))?;
            oncekv_codec::fresh_delta(
                value,
                &oncekv_codec::ExpandedBase::of(Base { blob: base.blob(), expanded_bytes: None }, base_value)?,
            )?
        }
    };
    let form = match encoded.form {
        Form::Delta { stored, base, sketch, .. } if item.tail.is_some() => {
            Form::Delta { stored, base, spent_bytes: 0, sketch }
        }
        form => form,
    };
    let as_stored = Item { fingerprint: value.fingerprint(), form, tail: None, ..item.clone() };
    let base = Some(oncekv_types::Mirrored::with_base(item.base_version()));
    Some(Content { base, ..Content::stored(&as_stored, encoded.blob) })
}

/// The places where the two differ, the oldest first. The current value is the newest.
pub fn differences(wanted: &BTreeMap<RowName, SourceRow>, had: &BTreeMap<RowName, SourceRow>) -> Vec<RowName> {
    let differs = |name: &&RowName| match wanted.get(name).zip(had.get(name)) {
        Some((one, other)) => !one.row.is_same_as(&other.row),
        None => true,
    };
    let mut names = Vec::from_iter(wanted.keys().chain(had.keys()).filter(differs).cloned());
    names.sort_by_key(|(key, order)| (key.clone(), order.is_none(), *order));
    names.dedup();
    names
}

pub(super) struct Copier {
    source: Span,
    target: Key,
    began: Duration,
    ahead: u64,
    round: u64,
    /// What readers must see, and what they will once all is installed.
    installed: BTreeMap<RowName, SourceRow>,
    staged: BTreeMap<RowName, SourceRow>,
    /// The source as of this round, and the places that are yet to be staged, with the next one last.
    wanted: BTreeMap<RowName, SourceRow>,
    unstaged: Vec<RowName>,
    ticket: Point,
}

type Next = Box<dyn FnOnce(&mut Cluster, Copier)>;

impl Copier {
    fn span(&self) -> Span {
        Span::prefix(self.target.clone())
    }
}

impl Cluster {
    pub(super) fn begin_copying(&mut self) {
        let load_key = Load::key(self.dice.within(0..16));
        let source = Span::prefix(Key::new(Space::User, self.dice.pick(&[model::PREFIX, &load_key])));
        let target = Key::new(
            Space::User,
            &format!("{}{:x}/", self.dice.pick(&[UNLOCKED, LOCKED]), self.dice.within(0..u64::MAX)),
        );
        let (ahead, (installed, staged, wanted, unstaged, ticket)) =
            (self.dice.pick(&[0, 1 << 60]), Default::default());
        let copier =
            Copier { source, target, began: self.now, ahead, round: 0, installed, staged, wanted, unstaged, ticket };
        self.take_ticket(copier, Box::new(Self::read_source));
    }

    /// So that the status can be compared with a scan. The client, which waits while there is no load, then begins anew.
    pub(crate) fn drop_staged_rows(&mut self) {
        let span = Span::prefix(Key::new(Space::User, PREFIX));
        if std::mem::take(&mut self.versions.may_have_staged) {
            self.fence(&span);
            self.install(&span, Installing::Drop);
            self.versions.undone.0.push((span, self.now));
        }
    }

    /// Tries until it is done.
    pub fn fence(&mut self, span: &Span) {
        let mut rest = span.clone();
        while !rest.is_empty() {
            let Response::Step(step) = self.insist(Request::FenceMirrors(rest.clone())) else {
                panic!("it is no step")
            };
            rest.start = step.next;
        }
    }

    pub fn ticket(&mut self, span: &Span) -> Point {
        let Response::Page(page) = self.insist(ticket_request(span)) else { panic!("it is no page") };
        page.point.expect("nothing has changed since now")
    }

    /// Tries until it is done. Returns how many keys the last tries of its steps have counted.
    pub fn install(&mut self, span: &Span, installing: Installing) -> u64 {
        let (mut rest, mut count) = (Some(Install::new(span.clone(), self.ticket(span), installing)), 0);
        while let Some(install) = rest {
            rest = match self.insist(Request::Install(install.clone().into())) {
                Response::Installed(Installed::Step { keys, next }) => {
                    count += keys;
                    install.after(next)
                }
                Response::Installed(Installed::Stale) => Some(Install { ticket: self.ticket(span), ..install }),
                other => panic!("an install got {other:?}"),
            };
        }
        count
    }

    fn take_ticket(&mut self, copier: Copier, next: Next) {
        self.ask_then(ticket_request(&copier.span()), |cluster, answer| match answer {
            Ok(Response::Page(oncekv_types::Page { point: Some(ticket), .. })) => {
                next(cluster, Copier { ticket, ..copier })
            }
            _ => cluster.take_ticket(copier, next),
        });
    }

    /// Afterwards nothing that it has sent can land.
    fn fence_then(&mut self, copier: Copier, rest: Span, next: Next) {
        if rest.is_empty() {
            return self.take_ticket(copier, next);
        }
        self.ask_then(Request::FenceMirrors(rest.clone()), move |cluster, answer| match answer {
            Ok(Response::Step(step)) => cluster.fence_then(copier, rest.from(&step.next), next),
            _ => cluster.fence_then(copier, rest, next),
        });
    }

    fn list_values(&mut self, span: Span, copier: Copier, next: impl FnOnce(&mut Self, Copier, Vec<Listed>) + 'static) {
        let page = PageSize { entries: PageSize::MAX_ENTRIES, values: true, room_bytes: u32::MAX };
        let scan = Request::Scan { scan: Scan::of_versions(span.clone()), page };
        let sequel = move |cluster: &mut Self, listed| match listed {
            Some(listed) => next(cluster, copier, listed),
            None => cluster.list_values(span, copier, next),
        };
        self.list_on(scan, page, Vec::new(), Box::new(sequel));
    }

    fn read_source(&mut self, copier: Copier) {
        self.list_values(copier.source.clone(), copier, |cluster, mut copier, mut listed| {
            // A batch of format 6 has no order until it has been carried out.
            listed.retain(|it| {
                it.1.size_bytes() <= MOST_VALUE_BYTES
                    && it.1.kept_order().is_none_or(|it| it.stamp < Order::BEYOND_TIME)
            });
            let mut histories = Vec::from_iter(listed.chunk_by(|one, next| one.0 == next.0));
            histories.sort_by_key(|history| std::cmp::Reverse(history[0].1.stamp()));
            let few = histories.iter().take(MOST_KEYS).flat_map(|history| history.iter().take(MOST_ROWS));
            let rename = |key: &Key| Key::from_raw(&[copier.target.raw(), key.name().as_bytes()].concat());
            copier.wanted = rows_of(&Vec::from_iter(few.cloned()), rename, copier.ahead);
            copier.unstaged = differences(&copier.wanted, &copier.staged);
            if cluster.dice.chance(80) {
                copier.unstaged.reverse();
            }
            copier.round += 1;
            cluster.stage_next(copier, None);
        });
    }

    /// It tries without bytes first.
    fn stage_next(&mut self, mut copier: Copier, content: Option<Content>) {
        let Some(name @ (key, order)) = copier.unstaged.last() else { return self.end_round(copier) };
        let (wanted, ticket) = (copier.wanted.get(name).cloned(), copier.ticket.within(&Span::only(key))[0].1);
        let row = wanted.as_ref().map(|it| it.row.clone());
        let stage = Stage { ticket, round: copier.round, order: *order, row, content: content.clone(), guard: None };
        assert_eq!(stage.check(oncekv_types::ClusterTime(0)), Ok(()), "wrong copy: a scan gave {stage:?}");
        let write = Write::new(key.clone(), Change::Stage(stage.into()), Condition::default());
        self.ask_then(Request::Write(write), move |cluster, answer| match (outcome(answer), wanted) {
            (Ok(Outcome::Staged), wanted) => {
                let name = copier.unstaged.pop().expect("it was the last");
                cluster.coverage.hit(match (&wanted, content) {
                    (None, _) => "copy: a removal staged",
                    (_, Some(content)) if content.is_delta() => "copy: a delta staged",
                    (_, Some(_)) => "copy: a whole value staged",
                    (_, None) => "copy: a row staged without bytes",
                });
                copier.staged.remove(&name);
                copier.staged.extend(wanted.map(|wanted| (name, wanted)));
                cluster.stage_next(copier, None);
            }
            (Ok(Outcome::NotMirrored(MirrorRefusal::LacksValue)), Some(wanted)) if content.is_none() => {
                let is_archived = cluster.dice.chance(20);
                cluster
                    .stage_next(copier, Some(if is_archived { Content::whole(wanted.value) } else { wanted.content }))
            }
            (Ok(Outcome::NotMirrored(MirrorRefusal::LacksBase)), Some(wanted))
                if content.as_ref().is_some_and(Content::is_delta) =>
            {
                cluster.stage_next(copier, Some(Content::whole(wanted.value)))
            }
            (Ok(Outcome::NotMirrored(MirrorRefusal::Stale)) | Err(Error::OutcomeUnknown), _) => {
                let span = copier.span();
                cluster.fence_then(copier, span, Box::new(|cluster, copier| cluster.stage_next(copier, content)))
            }
            (Err(_), _) => cluster.stage_next(copier, content),
            (Ok(other), _) => panic!("wrong copy: a row got {other:?}"),
        });
    }

    fn end_round(&mut self, copier: Copier) {
        self.check_copy(copier, |cluster, copier| {
            let installing = match cluster.dice.within(0..10) {
                0 => return cluster.read_source(copier),
                1 => Installing::Drop,
                _ => Installing::UpTo(copier.round),
            };
            let install = Install::new(copier.span(), copier.ticket.clone(), installing);
            cluster.install_step(copier, install);
        });
    }

    fn install_step(&mut self, mut copier: Copier, install: Install) {
        self.ask_then(Request::Install(install.clone().into()), move |cluster, answer| match answer {
            Ok(Response::Installed(Installed::Step { next, .. })) => match (install.installing, install.after(next)) {
                (_, Some(rest)) => cluster.install_step(copier, rest),
                (Installing::Drop, None) => {
                    let span = copier.span();
                    copier.staged = copier.installed.clone();
                    cluster.fence_then(copier, span, Box::new(Self::read_source));
                }
                (_, None) => {
                    cluster.coverage.hit("copy: a round installed");
                    copier.installed = copier.staged.clone();
                    let writes = copier.target.name().starts_with(UNLOCKED) && cluster.dice.chance(30);
                    cluster.check_copy(copier, if writes { Self::write_at_copy } else { Self::read_source });
                }
            },
            Ok(_) => {
                let again = move |cluster: &mut Self, copier: Copier| {
                    let install = Install { ticket: copier.ticket.clone(), ..install };
                    cluster.install_step(copier, install)
                };
                cluster.take_ticket(copier, Box::new(again))
            }
            Err(_) => cluster.install_step(copier, install),
        });
    }

    /// A new version must be the newest, though its source's stamps may be far ahead.
    fn write_at_copy(&mut self, copier: Copier) {
        let Some((key, _)) = self.dice.pick_any(copier.installed.keys().cloned()) else {
            return self.read_source(copier);
        };
        let write = Write { keep: Some(Keep::default().into()), ..self.write(&key.name(), Some(100)) };
        self.ask_then(Request::Write(write), move |cluster, answer| match outcome(answer) {
            Ok(_) => cluster.list_values(copier.span(), copier, move |cluster, mut copier, listed| {
                let versions = |rows: &BTreeMap<RowName, SourceRow>| {
                    let names = differences(rows, &BTreeMap::new());
                    Vec::from_iter(names.iter().filter(|it| it.0 == key).map(|name| rows[name].row.version))
                };
                let found = rows_of(&listed, Key::clone, 0);
                let (before, after) = (versions(&copier.installed), versions(&found));
                let is_right = after.split_last().is_some_and(|(_, older)| older == before);
                copier.installed = found;
                copier.staged = copier.installed.clone();
                cluster.expect_of_copy(is_right, &(before, after), copier, Self::read_source);
            }),
            Err(Error::OutcomeUnknown) => cluster.begin_copying(),
            Err(_) => cluster.read_source(copier),
        });
    }

    fn check_copy(&mut self, copier: Copier, next: fn(&mut Self, Copier)) {
        self.list_values(copier.span(), copier, move |cluster, copier, listed| {
            let found = rows_of(&listed, Key::clone, 0);
            cluster
                .coverage
                .add("copy: a row with a tail read", listed.iter().filter(|it| it.1.tail.is_some()).count() as u64);
            let mut wrong = differences(&copier.installed, &found);
            let has_other_bytes =
                |name: &&RowName| copier.installed.get(name).is_some_and(|it| it.value != found[name].value);
            wrong.extend(found.keys().filter(has_other_bytes).cloned());
            let rows = Vec::from_iter(wrong.iter().map(|it| (it, copier.installed.get(it).cloned(), found.get(it))));
            cluster.expect_of_copy(rows.is_empty(), &rows, copier, next);
        });
    }

    fn expect_of_copy(
        &mut self,
        is_right: bool,
        found: &dyn std::fmt::Debug,
        copier: Copier,
        next: fn(&mut Self, Copier),
    ) {
        if self.versions.undone.touches(&copier.span(), copier.began) {
            return self.begin_copying();
        }
        assert!(is_right, "wrong copy: it should have the first of these, and has the last: {found:?}");
        next(self, copier);
    }
}

fn ticket_request(span: &Span) -> Request {
    let (scan, page) = (Scan::of(span.clone()), PageSize { entries: 1, values: false, room_bytes: 0 });
    Request::ScanChanges { scan, since: Some(Point::NOW), page }
}

fn outcome(answer: Answer) -> Result<Outcome, Error> {
    answer.map(
        |response| if let Response::Written(outcome) = response { outcome } else { panic!("a write got {response:?}") },
    )
}
