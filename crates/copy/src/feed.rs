//! A copy whose source is one process, such as a restore. It stages what it likes, and seals a round once that is a whole state.

use crate::{
    Chunks, Error, Outcome, Result, Site, StagedRow, Transport,
    join::{begin, has_changed, prepare},
    listing::Listing,
    promote::{Unsealed, promote_if},
    site::plan_point,
    writer::{Claim, Writer},
};
use oncekv_api::copy::{
    Base, Change, CopySettings, Entry, LargeValue, Noted, Notes, Origin, Plan, Seal, SourceState, State, TurnStep,
};
use oncekv_types::{Installing, Key, Order, RangeStamps, Row, Span};
use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

/// The room of removed rows comes back with the next checkpoint.
const WAITS_FOR_ROOM: u32 = 20;
const ROOM_PAUSE: Duration = Duration::from_secs(1);

/// What a restore would find in a prefix.
#[derive(Clone, Debug, PartialEq)]
pub enum Standing {
    /// It has no row, and is no copy.
    Empty,
    /// It is a copy of backups. Unless that has had no seal, or has lost writes, it has the state with this mark.
    Standby {
        mark: Option<String>,
    },
    /// It was promoted with that state, and has not changed since.
    Unchanged {
        mark: String,
    },
    /// It is a mirror's target.
    Mirrored,
    Other,
}

#[derive(Clone, Debug, PartialEq)]
pub struct ListedRow {
    pub key: Key,
    pub order: Option<Order>,
    pub row: Row,
    pub is_large: bool,
}

fn mark(state: &SourceState) -> Option<String> {
    if let SourceState::Backup(mark) = state { Some(mark.clone()) } else { None }
}

impl<T: Transport> Site<T> {
    pub async fn standing(&self) -> Result<Standing> {
        self.standing_by(&self.notes().await?).await
    }

    /// Whether the access key may stage rows here. A fence of no keys shows its role, and the settings its prefix.
    pub async fn is_owned(&self) -> Result<bool> {
        let start = self.span().start;
        let fence = Change::Fence(Span { start: start.clone(), end: start.clone() });
        match self.change::<Key>(&start, &fence).await.and(self.settings().await) {
            Err(Error::Refused { code, .. }) if code == "forbidden" => Ok(false),
            answer => answer.map(|_| true),
        }
    }

    async fn standing_by(&self, notes: &Notes) -> Result<Standing> {
        match notes.plan() {
            Some(plan) if plan.state != State::Promoted && plan.source != Origin::Backups => Ok(Standing::Mirrored),
            Some(plan) if matches!(plan.state, State::Following | State::Promoting) || plan.is_joining_again() => {
                let (stamps, is_locked) = (self.stamps(&self.span()).await?, self.settings().await?.copy_of.is_some());
                self.check_settled(&stamps)?;
                let gives = plan.seal.as_ref().and_then(|seal| seal.gives.as_ref());
                let has_pieces = !plan.may_lack_pieces(self.recoveries_of_pieces().await?);
                let mark = gives.and_then(mark).filter(|_| has_pieces && plan.is_intact(notes, &stamps.ranges));
                Ok(if is_locked { Standing::Standby { mark } } else { Standing::Other })
            }
            None if notes.earlier_source.is_some() => Ok(Standing::Mirrored),
            plan => Ok(match plan.and_then(|plan| Some((plan, plan.base.as_ref()?))) {
                Some((plan, Base { source: SourceState::Backup(mark), target }))
                    if !has_changed(self, Some(target)).await?
                        && !plan.may_lack_pieces(self.recoveries_of_pieces().await?) =>
                {
                    Standing::Unchanged { mark: mark.clone() }
                }
                _ if has_changed(self, None).await? => Standing::Other,
                _ => Standing::Empty,
            }),
        }
    }
}

/// An earlier call may have noted its install or its settings, and failed to hear of that.
fn catch_up(plan: &mut Noted<Plan>, notes: &Notes) {
    let Some(now) = &notes.plan else { return };
    let Plan { installed, due_settings, staged_settings, only_removes, .. } = now.note;
    if now.note == (Plan { installed, due_settings, staged_settings, only_removes, ..plan.note.clone() }) {
        *plan = now.clone();
    }
}

/// Any number of its calls may be under way together, but none beside one that takes `&mut self`.
pub struct Feed<T> {
    writer: Writer<T>,
    /// `None` if it is [unlocked](Self::unlocked).
    plan: Option<Noted<Plan>>,
    round: u64,
    /// If it is unlocked: the ranges, before it had staged anything.
    first_ranges: Vec<RangeStamps>,
    /// It has staged more than removals since its last seal.
    has_added: AtomicBool,
}

impl<T: Transport> Feed<T> {
    /// Locks the prefix, ends any earlier feed, installs the last seal, and drops all other staged rows.
    ///
    /// Also gives the prefix's standing as of the lock. A client may have written to it since the caller looked.
    /// It fails if the prefix is a copy of the source that is `spared`.
    pub async fn begin(target: &Site<T>, source_name: &str, spared: Option<&str>) -> Result<(Self, Standing)> {
        let notes = target.notes().await?;
        if notes.plan().is_some_and(|plan| plan.state != State::Promoted && plan.source != Origin::Backups) {
            return Err(Error::Unfit(
                "this prefix is a mirror's target; end that with `oncekv mirror --promote` first",
            ));
        }
        if spared.is_some() && target.settings().await?.copy_of.as_deref() == spared {
            return Err(Error::Unfit("this prefix has just become a standby"));
        }
        let carry_over = |new: &mut Plan| match notes.plan() {
            Some(old) if old.state == State::Promoted => new.base = old.base.clone(),
            Some(old) => {
                (new.seal, new.target_seen, new.eras, new.base) =
                    (old.seal.clone(), old.target_seen.clone(), old.eras, old.base.clone());
                (new.installed, new.has_refused_settings) = (old.installed, old.has_refused_settings);
            }
            None => {}
        };
        let mut plan = begin(target, &notes, Origin::Backups, 0, carry_over).await?;
        prepare(target, source_name, &mut plan).await?;
        let (stamps, pieces) = (target.stamps(&target.span()).await?, target.recoveries_of_pieces().await?);
        let standing = target.standing_by(&Notes { plan: Some(plan.clone()), ..notes.clone() }).await?;
        let gives = match &standing {
            Standing::Standby { mark: Some(mark) } | Standing::Unchanged { mark } => {
                Some(SourceState::Backup(mark.clone()))
            }
            _ => None,
        };
        let follow = |plan: &mut Plan| {
            plan.seal = Some(Seal { round: plan.round, gives, unix_ms: None });
            (plan.installed, plan.pieces_seen) = (plan.round, Some(pieces));
            (plan.state, plan.round, plan.base) = (State::Following, plan.round + 1, None);
            (plan.target_seen, plan.eras) = (Some(plan_point(&stamps)), notes.eras);
        };
        target.revise(&mut plan, follow).await?;
        let claim = Claim::Plan { generation: plan.note.generation, state: State::Following };
        let writer = Writer::new(target.clone(), target.span(), claim);
        writer.settle().await?;
        let (first_ranges, has_added) = Default::default();
        Ok((Self { writer, round: plan.note.round, plan: Some(plan), first_ranges, has_added }, standing))
    }

    /// For keys among others, in a prefix that takes writes. It has no plan, and seals nothing.
    ///
    /// It ends any earlier one that shares keys with it. So do a later one and a lock, and its calls then fail.
    pub async fn unlocked(target: &Site<T>) -> Result<Self> {
        let writer = Writer::new(target.clone(), target.span(), Claim::Turn(target.transport.random()));
        writer.step_turn(TurnStep::Take).await?;
        writer.settle().await?;
        let first_ranges = target.stamps(&target.span()).await?.ranges;
        Ok(Self { writer, plan: None, round: target.notes().await?.now_unix_ms, first_ranges, has_added: false.into() })
    }

    /// The span's first rows as they will be once all that is staged has been installed, and where the rest begins.
    ///
    /// They are in the order of a scan of versions. No key's history is parted from it, unless other keys lie between the two.
    pub async fn rows(&self, span: &Span) -> Result<(Vec<ListedRow>, Option<Key>)> {
        let site = &self.writer.site;
        let cut = site.open_cut(&span.with_histories().intersection(&self.writer.span)).await?;
        let list = async {
            let mut listing = Listing::of(site, &cut, [span.clone()]);
            let end = listing.page_end().await?.min(span.end.clone());
            let rows = listing.with_staged(&Span { start: span.start.clone(), end: end.clone() }).await?.into_values();
            let rows = rows.filter_map(|Entry { position, row, is_large, .. }| {
                Some(ListedRow { key: position.installed().client_key(), order: position.order(), row: row?, is_large })
            });
            Ok((rows.collect(), (end < span.end).then_some(end)))
        };
        site.using_cut(&cut.cursor, list).await
    }

    /// Whether that row's value has all its pieces. `recover` may have taken some from a large one, and left its row.
    pub async fn is_whole(&self, row: &ListedRow) -> Result<bool> {
        Ok(!row.is_large || self.writer.site.has_pieces(&row.key, row.order).await?)
    }

    /// For up to [`MAX_ROWS`](oncekv_api::copy::MAX_ROWS) and [`MAX_BYTES`](oncekv_api::copy::MAX_BYTES). Each key's rows must be in the
    /// order of its history, or the reverse.
    pub async fn stage(&self, rows: &[StagedRow]) -> Result<Vec<Outcome>> {
        if rows.iter().any(|it| it.row.is_some()) && !self.may_add() {
            return Ok(vec![Outcome::NoSpace; rows.len()]);
        }
        self.writer.stage(self.round, rows, false).await
    }

    /// For a row with no content. The chunks have the sizes of its `parts` in eight big-endian bytes each, and then its value.
    pub async fn stage_large(&self, row: &StagedRow, parts: u32, chunks: Chunks) -> Result<Outcome> {
        if !self.may_add() {
            return Ok(Outcome::NoSpace);
        }
        self.writer.stage_large(self.round, row, LargeValue { parts, checksum: None }, chunks, false).await
    }

    /// Call it before any row of a state with these settings is staged, in case an operator installs that with no seal.
    pub async fn stage_settings(&mut self, settings: &CopySettings) -> Result<()> {
        let (site, plan) = (&self.writer.site, self.plan.as_mut().expect("it has locked the prefix"));
        catch_up(plan, &site.notes().await?);
        let mut staged = plan.note.clone();
        site.stage_settings(&mut staged, settings).await?;
        site.revise(plan, |plan| *plan = staged).await
    }

    /// Notes that it does, if it may.
    fn may_add(&self) -> bool {
        let may = self.plan.as_ref().is_none_or(|plan| !plan.note.only_removes);
        self.has_added.fetch_or(may, Relaxed);
        may
    }

    /// Gives the prefix these settings, and all that has been staged. That is the state which `mark` names from now on.
    ///
    /// If those were [staged](Self::stage_settings), a full target may install removals first, which suit any. Until the settings
    /// follow, a promotion says so.
    pub async fn seal(&mut self, mark: String, settings: Option<&CopySettings>) -> Result<()> {
        let has_staged = |Noted { note, .. }: &Noted<Plan>| note.only_removes || note.staged_settings.is_some();
        let may_go_ahead = self.plan.as_ref().is_some_and(has_staged) && !self.has_added.load(Relaxed);
        let mut sealed = self.seal_once(&mark, settings, false).await;
        if sealed != Err(Error::Full) || !may_go_ahead {
            return sealed;
        }
        sealed = self.seal_once(&mark, None, true).await.and(sealed);
        for _ in 0..WAITS_FOR_ROOM {
            if sealed != Err(Error::Full) {
                break;
            }
            self.writer.site.transport.sleep(ROOM_PAUSE).await;
            sealed = self.seal_once(&mark, settings, false).await;
        }
        sealed
    }

    async fn seal_once(&mut self, mark: &str, settings: Option<&CopySettings>, lacks_settings: bool) -> Result<()> {
        let (Writer { site, span, .. }, plan) = (&self.writer, self.plan.as_mut().expect("it has locked the prefix"));
        self.writer.settle().await?;
        let (notes, stamps) = (site.notes().await?, site.stamps(span).await?);
        catch_up(plan, &notes);
        if !plan.note.is_intact(&notes, &stamps.ranges) || plan.note.may_lack_pieces(site.recoveries_of_pieces().await?)
        {
            return Err(site.passing("it has lost writes meanwhile, so run the command again"));
        }
        let due_settings = match settings {
            Some(settings) => site.write_ahead(plan, &site.settings().await?, settings).await?,
            None => plan.note.due_settings,
        };
        let seal =
            Seal { round: self.round, gives: Some(SourceState::Backup(mark.into())), unix_ms: Some(notes.now_unix_ms) };
        let sealed = Plan {
            seal: Some(seal),
            due_settings,
            staged_settings: None,
            only_removes: false,
            has_refused_settings: lacks_settings,
            round: self.round + 1,
            target_seen: Some(plan_point(&stamps)),
            ..plan.note.clone()
        };
        match site.revise(plan, |plan| *plan = sealed.clone()).await {
            // An earlier attempt at that write may have been applied.
            Err(Error::Overtaken) => {
                *plan = site.notes().await?.plan.filter(|it| it.note == sealed).ok_or(Error::Overtaken)?
            }
            result => result?,
        }
        (self.round, self.has_added) = (self.round + 1, false.into());
        self.writer.install(span, Installing::UpTo(self.round - 1)).await?;
        site.write_due(plan, true).await?;
        if settings.is_some() {
            site.drop_stored(&plan.note).await;
        }
        site.note_installed(&plan.note).await
    }

    /// Installs the staged rows of each key in the span that has no row, and drops the others'. A repeat of that may be late, so
    /// stage no more there of a key that has several rows.
    pub async fn install_absent(&self, span: &Span) -> Result<()> {
        for range in self.first_ranges.iter().filter(|range| range.span.overlaps(span)) {
            let installing = Installing::IfAbsent { round: self.round, since: range.last };
            self.writer.install(&range.span.intersection(span), installing).await?;
        }
        Ok(())
    }

    /// Its source may have had values from then on that it lacks. Afterwards none of their dates holds for the value before.
    pub async fn doubt_dates_since(&self, known_unix_ms: u64) -> Result<()> {
        let Writer { site, span, .. } = &self.writer;
        site.pass_ranges(span.clone(), |span| Change::NoteBlind { span, known_unix_ms }).await
    }

    /// Unless another feed, or a mirror, has begun since.
    pub async fn promote(&self) -> Result<()> {
        let generation = self.plan.as_ref().expect("it has locked the prefix").note.generation;
        promote_if(&self.writer.site, Unsealed::Drop, Some(generation)).await.map(drop)
    }

    /// For an [unlocked](Self::unlocked) one. If it passes, nobody else has dropped or installed any of its rows so far.
    pub async fn check_turn(&self) -> Result<()> {
        self.writer.step_turn(TurnStep::Check).await
    }

    /// Gives up its turn.
    pub async fn end(&self) -> Result<()> {
        self.writer.step_turn(TurnStep::End).await
    }

    pub async fn drop_staged(&mut self, span: &Span) -> Result<()> {
        self.writer.install(span, Installing::Drop).await?;
        self.writer.settle().await
    }
}
