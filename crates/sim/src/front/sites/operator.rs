//! Mirrors a prefix under writes, and then promotes its target or switches the sites, again and again.

use super::{
    super::{
        client::Client,
        copies::once,
        large::url,
        rules::{destroy_all, set_rule},
    },
    folders::{Folder, Rows, last_common_moment, prefix},
    mishaps::Mishap,
    pair::{Pair, before},
};
use crate::{ms, secs};
use bytes::Bytes;
use futures_util::future::{join_all, join4};
use http::Request;
use oncekv_copy::{Error, Overwrite, Promotion, Unsealed, Until, promote};
use serde_json::Value;
use std::{
    cell::{Cell, RefCell},
    collections::BTreeSet,
    time::Duration,
};

pub(super) struct Operator {
    pub pair: Pair,
    pub folders: Vec<Folder>,
    /// One more folder has values that expire within seconds. So a site that is no copy changes by itself.
    has_expiries: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Ending {
    Promotion,
    Switch,
}

/// It leaves no key behind.
pub(super) async fn operate(client: Client) {
    let mut pair = Pair { target: client.at_far_site(), source: client.clone() };
    if client.chance(50) {
        pair.turn();
    }
    let (has_expiries, count) = (client.chance(30), client.dice().pick(&[1, 2, 3]));
    let mut folders = join_all((0..count).map(|number| Folder::create(&pair.source, number, client.chance(35)))).await;
    let mut mishap =
        client.dice().pick(&[None, Some(Mishap::InstallNow), Some(Mishap::Rollback), Some(Mishap::Recovery)]);
    // A source that has lost one's pieces lets no scan through. So they wait until it is known which site is recovered.
    folders.iter_mut().for_each(|folder| folder.has_large_values = mishap != Some(Mishap::Recovery));
    if has_expiries {
        set_rule(&pair.source, &expiring(), r#"{"history":{"for":"2s"},"expire":"3s"}"#.into()).await;
    }
    let mut operator = Operator { pair, folders, has_expiries };
    loop {
        if let Some(mishap) = mishap.take_if(|_| client.chance(70)) {
            let is_at_target = operator.pair.target.is_at_far_site();
            operator.folders.iter_mut().for_each(|folder| folder.has_large_values |= is_at_target);
            operator.meet(mishap).await;
            operator.folders.iter_mut().for_each(|folder| folder.has_large_values = true);
        }
        operator.mirror_until(if client.chance(65) { Ending::Promotion } else { Ending::Switch }).await;
        if client.is_calm() {
            return operator.finish().await;
        }
    }
}

fn expiring() -> String {
    format!("{}/expiring/", prefix())
}

pub(super) async fn list_all(folders: &[Folder], client: &Client) -> Vec<Rows> {
    join_all(folders.iter().map(|folder| folder.list(client))).await
}

/// Each with its key, and the checksum of its bytes.
pub(super) fn values(rows: &[Rows]) -> BTreeSet<(&str, &str, u64)> {
    fn value(row: &Value) -> Option<(&str, &str, u64)> {
        Some((row["key"].as_str()?, row["version"].as_str()?, row["checksum"].as_u64()?))
    }
    rows.iter().flat_map(Rows::values).flatten().filter_map(value).collect()
}

/// Each value's key, and the name that it keeps as it is kept, or brought back.
fn ids(rows: &[Rows]) -> BTreeSet<(&str, &str)> {
    let values = rows.iter().flat_map(Rows::values).flatten().filter(|row| row["checksum"].is_u64());
    values.filter_map(|row| Some((row["key"].as_str()?, row["id"].as_str()?.trim_start_matches("null:")))).collect()
}

impl Operator {
    async fn mirror_until(&mut self, ending: Ending) {
        let Self { pair, folders, has_expiries } = self;
        let (client, names) = (&pair.source, Vec::from_iter(folders.iter().map(|folder| folder.name.clone())));
        join_all(folders.iter_mut().map(|folder| folder.begin(client))).await;
        let at_first = list_all(folders, &pair.target).await;
        let (is_ending, has_ended, sightings) = (Cell::new(false), Cell::new(false), RefCell::new(Vec::new()));
        let write = join_all(folders.iter_mut().map(async |folder| {
            let gap = client.dice().pick(&[ms(30), secs(1)]);
            while !has_ended.get() {
                folder.write(client).await;
                if *has_expiries && client.chance(20) {
                    once(client, Request::put(url(&(expiring() + "key"))), client.fresh_body(50)).await;
                }
                client.goes_on(ms(2)..gap).await;
            }
        }));
        let read = async {
            while !is_ending.get() {
                let number = client.dice().within(0..names.len());
                let rows = super::folders::list(&pair.target, &names[number]).await;
                sightings.borrow_mut().push((number, rows));
                client.goes_on(ms(50)..secs(1)).await;
            }
        };
        let processes = client.dice().pick(&[0, 1, 1, 2, 3]);
        let is_due = |error: Option<&Error>| is_ending.get() && !matches!(error, Some(Error::Diverged(_)));
        let run = join_all((0..processes).map(|_| run_processes(pair, &is_ending, is_due)));
        let operate = async {
            client.goes_on(ms(10)..secs(4)).await;
            let floor = pair.catch_up().await.unwrap_or_else(|error| panic!("false divergence: {error}"));
            check_lock(pair, &names).await;
            client.think(ms(10)..secs(8)).await;
            is_ending.set(true);
            let promotion = match ending {
                Ending::Promotion => promote_target(pair).await,
                Ending::Switch => {
                    let switch = pair.command("mirror --switch", async |mirror| mirror.switch().await).await;
                    switch.unwrap_or_else(|error| panic!("false divergence: a switch got: {error}"))
                }
            };
            assert!(promotion.is_whole, "torn copy: its promotion says so, though nothing has been through `recover`");
            has_ended.set(true);
            floor
        };
        let (_, (), _, floor) = join4(write, read, run, operate).await;
        check_sightings(folders, &at_first, sightings.take());
        let found = list_all(folders, &pair.target).await;
        let Some(moment) = last_common_moment(folders, &found) else {
            let states = Vec::from_iter(folders.iter().map(|it| Vec::from_iter(it.states.iter().map(|it| &it.rows))));
            tracing::info!("the source has had {states:#?}");
            panic!("torn copy: the promoted target has {found:?}, which its source never had at one moment");
        };
        assert!(moment >= floor, "stale copy: it has the state of {moment:?}, and had caught up with {floor:?}");
        match ending {
            Ending::Promotion => self.rejoin(found).await,
            Ending::Switch => {
                assert!(moment == Duration::MAX, "stale copy: a switch has left out the writes after {moment:?}");
                client.hit("sites: switched");
                pair.turn();
            }
        }
    }

    /// After a promotion, which gave these rows, either site becomes the other's copy. Nothing that only it has may go unasked.
    async fn rejoin(&mut self, promoted: Vec<Rows>) {
        let Self { pair, folders, has_expiries } = self;
        let client = pair.source.clone();
        let is_behind = folders.iter().zip(&promoted).any(|(folder, rows)| folder.rows() != rows);
        client.hit(if is_behind { "sites: promoted with writes unsent" } else { "sites: promoted" });
        let (is_written, is_drill) = (client.chance(50), client.chance(40));
        for folder in folders.iter_mut().filter(|_| is_written) {
            folder.begin(&pair.target).await;
            folder.write(&pair.target).await;
        }
        if is_drill {
            let resumed = pair.command("mirror --resume", async |mirror| mirror.resume().await).await;
            resumed.unwrap_or_else(|error| panic!("false divergence: after a drill: {error}"));
        } else {
            pair.turn();
        }
        let (had, wanted) = (list_all(folders, &pair.target).await, list_all(folders, &pair.source).await);
        let (sources, before) = (values(&wanted), values(&promoted));
        // A value that has come back has a new version.
        let is_elsewhere = |key, checksum| sources.iter().chain(&before).any(|it| (it.0, it.2) == (key, checksum));
        let own = Vec::from_iter(values(&had).into_iter().filter(|&(key, _, checksum)| !is_elsewhere(key, checksum)));
        match pair.catch_up().await {
            Ok(_) => {
                let (left, still_wanted) = (ids(&had), ids(&wanted));
                let back = Vec::from_iter(
                    ids(&promoted).into_iter().filter(|it| still_wanted.contains(it) && !left.contains(it)),
                );
                assert!(
                    own.is_empty() && back.is_empty(),
                    "erased unasked: a target has followed, and lost {own:?}, or got {back:?} back"
                );
                return client.hit("sites: rejoined with no divergence");
            }
            Err(Error::Diverged(why)) => {
                let has_changed = if is_drill { is_written } else { is_behind };
                assert!(has_changed || *has_expiries, "false divergence: {why}");
            }
            Err(error) => panic!("false divergence: {error}"),
        }
        overwrite(pair, folders, &had, &own).await;
    }

    async fn finish(self) {
        let Self { pair, folders, has_expiries } = &self;
        pair.catch_up().await.unwrap_or_else(|error| panic!("false divergence: {error}"));
        assert_eq!(list_all(folders, &pair.target).await, list_all(folders, &pair.source).await, "sites differ");
        assert_eq!(Pair::rules(&pair.target).await, Pair::rules(&pair.source).await, "sites differ: in their rules");
        if *has_expiries {
            let list = async || super::folders::list(&pair.target, expiring().trim_end_matches('/')).await;
            once(&pair.source, Request::put(url(&(expiring() + "last"))), Bytes::new()).await;
            pair.catch_up().await.unwrap_or_else(|error| panic!("false divergence: {error}"));
            let had = list().await;
            pair.source.sleep(secs(10)).await;
            assert_eq!(list().await, had, "erased unasked: a copy has followed its rules by itself");
        }
        promote_target(pair).await;
        for site in [&pair.source, &pair.target] {
            destroy_all(site, &prefix()).await;
        }
    }
}

/// For a target that has diverged. It `had` these rows, and the source lacks its `own` values.
pub(super) async fn overwrite(pair: &Pair, folders: &[Folder], had: &[Rows], own: &[(&str, &str, u64)]) {
    let check_kept = async |step: &str| {
        assert_eq!(list_all(folders, &pair.target).await, had, "erased unasked: by {step}");
    };
    check_kept("a mirror that had diverged").await;
    let listed = RefCell::new(BTreeSet::new());
    let note = |loss: oncekv_copy::Loss| {
        listed.borrow_mut().extend(loss.row.map(|row| (loss.key.name().into_owned(), row.version.to_string())));
    };
    let overwrite = pair
        .command("mirror --overwrite", async |mirror| {
            mirror.overwrite(Overwrite { gives_up: false, resumes: true }, &note).await
        })
        .await;
    for (key, version, _) in own {
        let is_listed = listed.borrow().contains(&(key.to_string(), version.to_string()));
        assert!(is_listed, "erased unasked: --overwrite has not listed {version} of {key}, but {listed:?}");
    }
    match overwrite {
        Ok(()) => {
            assert!(own.is_empty(), "erased unasked: --overwrite went on, though only the target had {own:?}")
        }
        Err(Error::WouldLose(_)) => {
            pair.source.hit("sites: --overwrite refused");
            check_kept("an --overwrite that refused").await;
            let forced = pair
                .command("mirror --overwrite --yes", async |it| {
                    it.overwrite(Overwrite { gives_up: true, resumes: true }, drop).await
                })
                .await;
            forced.unwrap_or_else(|error| panic!("false divergence: --overwrite --yes got: {error}"));
        }
        Err(error) => panic!("false divergence: --overwrite got: {error}"),
    }
}

/// One after another, each until it is killed. The last may meet the ending.
pub(super) async fn run_processes(pair: &Pair, is_ending: &Cell<bool>, is_due: impl Fn(Option<&Error>) -> bool) {
    let client = &pair.source;
    while !is_ending.get() {
        if let Some(ending) = before(client.think(ms(300)..secs(12)), pair.mirror().run(Until::Stopped)).await {
            assert!(is_due(ending.as_ref().err()), "false divergence: a mirror has ended with {ending:?}");
        }
        client.goes_on(ms(10)..secs(2)).await;
    }
}

async fn promote_target(pair: &Pair) -> Promotion {
    let promotion =
        pair.command("mirror --promote", async |_| promote(&pair.target_site(), Unsealed::Drop).await).await;
    promotion.unwrap_or_else(|error| panic!("no progress: a promotion got: {error}"))
}

async fn check_lock(pair: &Pair, folders: &[String]) {
    let key = format!("{}/0", pair.target.dice().pick(folders));
    let (head, body) = match pair.target.chance(50) {
        true => (Request::put(url(&key)), Bytes::new()),
        false => (Request::post("/v1/batch"), format!(r#"{{"delete":"{key}"}}"#).into()),
    };
    let answer = once(&pair.target, head, body).await;
    assert!(answer.status == 409, "written copy: a client's write to {key} got {answer:?}");
}

/// A reader at the target sees each key as the source has had it, with all of its versions, and never goes back.
fn check_sightings(folders: &[Folder], at_first: &[Rows], sightings: Vec<(usize, Rows)>) {
    for (number, folder) in folders.iter().enumerate() {
        let states = Vec::from_iter([&at_first[number]].into_iter().chain(folder.states.iter().map(|it| &it.rows)));
        let seen = Vec::from_iter(sightings.iter().filter(|it| it.0 == number).map(|it| &it.1));
        let keys = BTreeSet::from_iter(states.iter().chain(&seen).flat_map(|rows| rows.keys()));
        for key in keys.into_iter().filter(|key| **key != folder.name) {
            let mut rest = &states[..];
            for rows in seen.iter().map(|rows| rows.get(key)) {
                let place = rest.iter().position(|state| state.get(key) == rows);
                rest =
                    &rest[place.unwrap_or_else(|| panic!("torn copy: a reader saw {key} as {rows:?}, out of turn"))..];
            }
        }
    }
}
