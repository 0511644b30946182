//! Restores race each other and promotions at a standby. Whenever it names a backup, it must have exactly that.

use super::{
    super::{PREFIX, client::Client, rules::destroy_all},
    folders::{Rows, list},
    link::Link,
    pair::{before, repeat},
};
use crate::{ms, secs};
use futures_util::future::{join_all, join3};
use oncekv_copy::{Error, Feed, Outcome, Result, Site, StagedRow, Standing, Unsealed, promote};
use oncekv_types::{BootId, Content, Key, Order, Row, Space, Span, Stamp, Value, Version};
use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
};

/// Each key's saves, the oldest first. A save's serial gives its version and its bytes.
type Backup = BTreeMap<String, Vec<u64>>;

struct Standby {
    client: Client,
    /// A backup's place is its mark.
    backups: Vec<Backup>,
    /// Those that it may have. `None` stands for the empty prefix before any seal.
    possible: RefCell<BTreeSet<Option<usize>>>,
}

pub fn folder() -> String {
    format!("{PREFIX}standby")
}

fn version(serial: u64) -> Version {
    Version { boot: BootId(7), serial }
}

fn text(serial: u64) -> String {
    format!("save {serial};").repeat(20)
}

/// The save that has replaced it is the `next`.
fn row(name: &str, serial: u64, next: Option<u64>) -> StagedRow {
    let (value, version) = (Value::new(text(serial).into()), version(serial));
    let row = Row {
        version,
        first_version: version,
        is_named: true,
        size_bytes: value.size_bytes(),
        modified_unix_ms: 1000 * serial,
        replaced_unix_ms: next.map(|next| 1000 * next),
        ..Row::default()
    };
    let order = next.map(|next| Order { stamp: Stamp(next), is_marker: false });
    StagedRow { key: Key::new(Space::User, name), order, row: Some(row), content: Some(Content::whole(value)) }
}

/// It leaves no key behind.
pub(super) async fn keep_standby(client: Client) {
    let mut standby = Standby { client, backups: Vec::new(), possible: BTreeSet::from([None]).into() };
    loop {
        standby.back_up();
        standby.race().await;
        if standby.client.chance(50) {
            standby.restore_alone().await;
        }
        if !standby.client.goes_on(ms(10)..secs(3)).await {
            standby.restore_alone().await;
            standby.promote_alone().await;
            return destroy_all(&standby.client, &folder()).await;
        }
        if standby.client.chance(50) {
            standby.promote_alone().await;
        }
    }
}

impl Standby {
    fn site(&self) -> Site<Link> {
        Site::new(Link(self.client.clone()), &format!("{}/", folder()), "the standby")
    }

    fn back_up(&mut self) {
        let (mut backup, client) = (self.backups.last().cloned().unwrap_or_default(), &self.client);
        for _ in 0..8 {
            let saves = backup.entry(format!("{}/{}", folder(), client.dice().within(0..6))).or_default();
            let action = client.dice().within(0..8);
            match action {
                0 => saves.clear(),
                1 => drop(saves.drain(..saves.len() / 2)),
                _ => saves.push(client.serial() + 1),
            }
        }
        backup.retain(|_, saves| !saves.is_empty());
        self.backups.push(backup);
    }

    fn any_backup(&self) -> usize {
        self.client.dice().within(0..self.backups.len())
    }

    /// Stages only what differs.
    async fn restore(&self, number: usize) -> Result<()> {
        let (mut feed, _) = Feed::begin(&self.site(), "backups", None).await?;
        let mut rows = BTreeMap::new();
        for (name, saves) in &self.backups[number] {
            let history = saves.iter().enumerate().map(|(at, &serial)| row(name, serial, saves.get(at + 1).copied()));
            rows.extend(history.map(|it| ((it.key.clone(), it.order.is_none(), it.order), it)));
        }
        let whole = Span::prefix(Key::new(Space::User, &format!("{}/", folder())));
        let mut start = Some(whole.start);
        while let Some(from) = start {
            let (found, rest) = feed.rows(&Span { start: from, end: whole.end.clone() }).await?;
            for it in found {
                let place = (it.key.clone(), it.order.is_none(), it.order);
                match rows.get(&place).and_then(|wanted| wanted.row.as_ref()) {
                    Some(wanted) if wanted.is_same_as(&it.row) => _ = rows.remove(&place),
                    Some(_) => {}
                    None => {
                        _ = rows.insert(place, StagedRow { key: it.key, order: it.order, row: None, content: None })
                    }
                }
            }
            start = rest;
        }
        for some in Vec::from_iter(rows.into_values()).chunks(7) {
            match feed.stage(some).await?.into_iter().find(|outcome| *outcome != Outcome::Staged) {
                Some(Outcome::NoSpace) => return Err(Error::Full),
                other => assert_eq!(other, None, "wrong answer: to a row that has all of its bytes"),
            }
        }
        self.possible.borrow_mut().insert(Some(number));
        feed.seal(number.to_string(), None).await
    }

    /// Any of them may fail, or be killed.
    async fn race(&self) {
        let (client, restores) = (&self.client, self.client.dice().within(1..=3));
        let restores = join_all((0..restores).map(async |_| {
            client.think(ms(1)..secs(2)).await;
            before(client.think(ms(200)..secs(10)), self.restore(self.any_backup())).await
        }));
        let promotion = async {
            if client.chance(30) {
                client.think(ms(1)..secs(3)).await;
                before(client.think(ms(100)..secs(5)), promote(&self.site(), Unsealed::Drop)).await;
            }
        };
        let read = async {
            for _ in 0..6 {
                client.think(ms(1)..secs(2)).await;
                self.read_as_a_backup_does().await;
            }
        };
        join3(restores, promotion, read).await;
    }

    async fn read_as_a_backup_does(&self) {
        let site = self.site();
        let Ok(before @ Some(_)) = site.installed_seals().await else { return };
        let found = list(&self.client, &folder()).await;
        if site.installed_seals().await == Ok(before) {
            let is_whole = (0..self.backups.len()).map(Some).chain([None]).any(|number| self.is(&found, number));
            assert!(is_whole, "torn copy: between two installs, a standby had {found:?}");
            self.client.hit("sites: a standby read between installs");
        }
    }

    async fn restore_alone(&self) {
        let number = self.any_backup();
        let restored = repeat(&self.client, "restore", async || self.restore(number).await).await;
        restored.unwrap_or_else(|error| panic!("no progress: a restore got: {error}"));
        assert!(self.has(Some(number)).await, "torn copy: a restore has ended, and not with backup {number}");
        self.possible.replace([Some(number)].into());
        self.client.hit("sites: a standby restored");
    }

    async fn promote_alone(&self) {
        let (site, possible) = (self.site(), self.possible.borrow().clone());
        let promotion = repeat(&self.client, "restore --promote", async || promote(&site, Unsealed::Drop).await).await;
        assert!(promotion.is_ok() || possible.contains(&None), "no progress: a promotion got {promotion:?}");
        let mut is_possible = false;
        for &number in &possible {
            is_possible = is_possible || self.has(number).await;
        }
        assert!(is_possible, "torn copy: a promoted standby has none of the backups {possible:?}");
        if let Ok(Standing::Unchanged { mark }) = site.standing().await {
            assert!(self.has(mark.parse().ok()).await, "torn copy: a promoted standby has not backup {mark}");
            self.client.hit("sites: a standby promoted");
        }
    }

    async fn has(&self, number: Option<usize>) -> bool {
        let found = list(&self.client, &folder()).await;
        tracing::info!("the standby has {found:?}, and may have {:?}", number.map(|number| &self.backups[number]));
        self.is(&found, number)
    }

    fn is(&self, found: &Rows, number: Option<usize>) -> bool {
        let found = found.iter().flat_map(|(name, rows)| {
            rows.iter().map(move |row| (name, row["version"].as_str().map(String::from), row["checksum"].as_u64()))
        });
        let wanted = number.into_iter().flat_map(|number| &self.backups[number]).flat_map(|(name, saves)| {
            saves.iter().rev().map(move |&serial| {
                let checksum = oncekv_types::checksum((text(serial) + "\n").as_bytes());
                (name, Some(version(serial).to_string()), Some(checksum))
            })
        });
        found.eq(wanted)
    }
}
