//! A site loses writes that it had confirmed, or a target installs what no seal covers. The mirror's processes run on meanwhile.

use super::{
    super::client::{Client, Exchange},
    folders::{Rows, last_common_moment, prefix},
    operator::{Operator, list_all, overwrite, run_processes, values},
    pair::Pair,
};
use crate::{Cluster, ms, secs};
use futures_util::future::{join, join_all};
use http::Request;
use oncekv_copy::{Divergence, Error, Overwrite, Unsealed, install_now, promote};
use oncekv_large::{Audit, AuditStep};
use oncekv_types::{Key, Space, Span};
use std::cell::Cell;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Mishap {
    /// All of the far site's disks go back to one moment.
    Rollback,
    /// It loses most of its nodes, and goes on from some that have lagged.
    Recovery,
    InstallNow,
}

impl Mishap {
    async fn prepare(self, pair: &Pair) -> Box<dyn FnOnce(&mut Cluster)> {
        match self {
            Self::Rollback => pair.source.run_far_site(Cluster::prepare_rollback).await,
            Self::Recovery => pair.source.run_far_site(Cluster::prepare_recovery).await,
            Self::InstallNow => Box::new(|_| {}),
        }
    }
}

/// It may miss one.
async fn has_broken_value(site: &Client) -> bool {
    let audit =
        serde_json::to_vec(&Audit::of(Span::prefix(Key::new(Space::User, &prefix())))).expect("it is plain data");
    let answer = site.send(Exchange::http(Request::post("/v1/maintenance/audit"), audit.into())).await;
    let step = answer.body.and_then(|body| serde_json::from_slice::<AuditStep>(&body).ok());
    step.is_some_and(|step| !step.broken.is_empty())
}

impl Operator {
    /// Afterwards the target follows its source again.
    pub(super) async fn meet(&mut self, mishap: Mishap) {
        let Self { pair, folders, .. } = self;
        let client = &pair.source;
        join_all(folders.iter_mut().map(|folder| folder.begin(client))).await;
        pair.catch_up().await.unwrap_or_else(|error| panic!("false divergence: {error}"));
        let (strike, is_ending) = (mishap.prepare(pair).await, Cell::new(false));
        let processes = client.dice().pick(&[0, 1, 1, 2]);
        let run = join_all((0..processes).map(|_| run_processes(pair, &is_ending, |_| true)));
        let suffer = async {
            join_all(folders.iter_mut().map(async |folder| {
                let writes = client.dice().within(0..8);
                for _ in 0..writes {
                    match mishap == Mishap::Recovery && folder.has_large_values && client.chance(50) {
                        true => folder.put_large_value(client).await,
                        false => folder.write(client).await,
                    }
                    client.think(ms(2)..secs(1)).await;
                }
            }))
            .await;
            if client.chance(50) {
                pair.catch_up().await.unwrap_or_else(|error| panic!("false divergence: {error}"));
            }
            let had = list_all(folders, &pair.target).await;
            tracing::info!("sites: {mishap:?}");
            client.run_far_site(strike).await;
            if mishap == Mishap::Recovery {
                client.hit("sites: a `recover`");
                if has_broken_value(&pair.target).await {
                    client.hit("sites: the target has lost pieces");
                }
            }
            if mishap == Mishap::InstallNow {
                let installed = pair.command("mirror --install-now", async |_| install_now(&pair.target_site()).await);
                installed.await.unwrap_or_else(|error| panic!("no progress: --install-now got: {error}"));
            }
            client.think(ms(10)..secs(5)).await;
            is_ending.set(true);
            had
        };
        let (had, _) = join(suffer, run).await;
        match client.is_at_far_site() && mishap != Mishap::InstallNow {
            true => self.mend_after_the_source(had).await,
            false => self.mend_after_the_target(mishap).await,
        }
        let Self { pair, folders, .. } = self;
        pair.catch_up().await.unwrap_or_else(|error| panic!("false divergence: after {mishap:?}: {error}"));
        let (found, wanted) = (list_all(folders, &pair.target).await, list_all(folders, &pair.source).await);
        assert_eq!(found, wanted, "sites differ: after {mishap:?}");
        assert_eq!(Pair::rules(&pair.target).await, Pair::rules(&pair.source).await, "sites differ: in their rules");
    }

    /// The target `had` these rows, and may have the last copy of some.
    async fn mend_after_the_source(&mut self, had: Vec<Rows>) {
        let Self { pair, folders, .. } = self;
        let (client, last) = (&pair.source, Vec::from_iter(folders.iter().map(|folder| folder.rows().clone())));
        let left = list_all(folders, client).await;
        for folder in folders.iter_mut().filter(|_| client.chance(50)) {
            folder.begin(client).await;
            folder.write(client).await;
        }
        let now = list_all(folders, client).await;
        let (last, left, now) = (values(&last), values(&left), values(&now));
        let is_left = |key, checksum| left.iter().chain(&now).any(|it| (it.0, it.2) == (key, checksum));
        let own = Vec::from_iter(values(&had).into_iter().filter(|it| last.contains(it) && !is_left(it.0, it.2)));
        match pair.catch_up().await {
            Ok(_) => assert!(own.is_empty(), "erased unasked: a target has followed a source that had lost {own:?}"),
            Err(Error::Diverged(Divergence::SourceLostWrites)) => {
                client.hit("sites: the source has lost writes");
                let kept = list_all(folders, &pair.target).await;
                assert!(own.iter().all(|it| values(&kept).contains(it)), "erased unasked: some of {own:?}");
                overwrite(pair, folders, &kept, &own).await;
            }
            Err(error) => panic!("false divergence: after the source's loss: {error}"),
        }
    }

    async fn mend_after_the_target(&self, mishap: Mishap) {
        let Self { pair, folders, .. } = self;
        let (client, may_lack_notes) = (&pair.source, mishap == Mishap::Recovery);
        client.hit("sites: the target has had a mishap");
        if client.chance(50) {
            match pair.command("mirror --promote", async |_| promote(&pair.target_site(), Unsealed::Drop).await).await {
                Ok(promotion) if promotion.is_whole => {
                    let found = list_all(folders, &pair.target).await;
                    let moment = last_common_moment(folders, &found);
                    assert!(moment.is_some(), "torn copy: after {mishap:?}, a promotion has not warned of {found:?}");
                }
                Ok(_) => client.hit("sites: a promotion has warned"),
                Err(error) => assert!(may_lack_notes, "no progress: a promotion got: {error}"),
            }
        } else {
            match pair.catch_up().await {
                Ok(_) => return,
                Err(Error::Diverged(Divergence::Unlocked | Divergence::Unrelated)) if may_lack_notes => {}
                Err(error) => panic!("false divergence: after {mishap:?} at the target: {error}"),
            }
        }
        let forced = Overwrite { gives_up: true, resumes: true };
        let forced = pair.command("mirror --overwrite --yes", async |it| it.overwrite(forced, drop).await).await;
        forced.unwrap_or_else(|error| panic!("false divergence: --overwrite --yes got: {error}"));
    }
}
