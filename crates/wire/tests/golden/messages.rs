//! The messages themselves.

use crate::{
    placement::{report, update},
    requests::{PAGE_SIZE, folders, item, route, value, write},
};
use oncekv_golden::{Golden, samples::*};
use oncekv_service::{Request, Response};
use oncekv_types::{
    BootId, Epoch, Error, Generation, LogIndex, Outcome, Position, RangeId, ReplicaId, ScanEntry, Term,
};
use oncekv_wire::*;

const OTHER_POSITION: Position = Position { term: Term(1), index: LogIndex(2) };

fn incarnations() -> Incarnations {
    let mut incarnations = Incarnations::default();
    incarnations.learn(ReplicaId(7), Incarnation::first(Epoch(8)));
    incarnations
}

#[test]
fn envelopes() {
    let (mut golden, id) = (Golden::default(), UNIQUE);
    let (boot, epoch) = (BootId(1), Epoch(2));
    let vitals = Vitals { boot, epoch, spare_bytes: 3, stalled: true, stopping: true, ..Vitals::default() };
    golden.variants([
        Message::Ping { id, time: None, missed: None, is_empty: None, progress: None },
        Message::Pong { id, vitals, time: None, leapt_to: None, reached: None, absences: None, judgement: None },
        Message::Group(GroupMessage {
            range: RangeId(1),
            from: ReplicaId(2),
            to: ReplicaId(3),
            term: Term(4),
            descriptor: Some(descriptor().into()),
            body: Body::Resign,
            incarnations: incarnations(),
        }),
        Message::Call { id, op: Op::ReportNow },
        Message::Return { id, result: Ok(Reply::Client(Response::Done)) },
        Message::Return { id, result: Err(Refusal::Elsewhere(None)) },
        Message::Route(route()),
        Message::PassOn { id: UNIQUE, to: oncekv_types::NodeId(3), op: Op::KeepPart(UNIQUE) },
        Message::DiskQueue(DiskQueue {
            length_ms: 60,
            bytes_per_s: 100_000_000,
            small_writer: Some(oncekv_types::NameHash::of("users")),
            hungriest: Some((Party { tenant: oncekv_types::NameHash::of("import"), kind: PartyKind::Large }, 150)),
        }),
    ]);
    golden.variants([PartyKind::Small, PartyKind::Large, PartyKind::Bulk]);
    golden.record(Vitals { backlogged: true, stopping: false, ..vitals }).variants(Lane::ALL);
    insta::assert_snapshot!(golden);
}

#[test]
fn groups() {
    use FollowerState::*;
    let (mut golden, commit, last) = (Golden::default(), POSITION, OTHER_POSITION);
    let entries = vec![Entry { term: Term(1), command: "c".into(), value: Some(value()), kept: true, moved: None }];
    let asker_was = Incarnation::first(Epoch(4));
    let log = LogState { last, commit, changing: vec![ReplicaId(3)], asker_was, has_gap: false };
    golden.variants([InDoubt, CatchingUp, Repairing, Sound, StandingIn]).variants([
        Body::Append { after: last, commit: LogIndex(3), entries },
        Body::Appended { index: LogIndex(3), rejected: Some(last) },
        Body::Heartbeat { commit, trimmed: last },
        Body::HeartbeatReply { state: Repairing, applied: LogIndex(3), lacks: Some(LogIndex(4)), commit },
        Body::Vote { pre: true, handover: false, last, commit },
        Body::Voted { pre: true, granted: false, commit },
        Body::TakeOver,
        Body::Resign,
        Body::Inquire { round: UNIQUE },
        Body::InquireReply { round: UNIQUE, log },
        Body::Gone,
        Body::Fenced,
        Body::AskRelay { after: last },
    ]);
    insta::assert_snapshot!(golden);
}

#[test]
fn calls() {
    let (mut golden, range, generation, id) = (Golden::default(), RangeId(1), Generation(2), UNIQUE);
    golden.variants([
        Op::Client(Request::Status),
        Op::Write {
            callee: BootId(3),
            range,
            term: Term(4),
            version: id,
            write: write(),
            kept: true,
            waited_ms: 5,
            expiry: None,
            patience_ms: None,
            is_bulk: None,
            encoding: None,
        },
        Op::Locate(key()),
        Op::ReadState(range),
        Op::Fetch(vec![(key(), id)]),
        Op::OpenPart { span: span(), hold_us: 8000 },
        Op::ConfirmPart(id, None),
        Op::ReadPart {
            part: id,
            span: span(),
            folders: folders(),
            size: PAGE_SIZE,
            is_first: true,
            since: None,
            versions: None,
            keys: None,
        },
        Op::KeepPart(id),
        Op::ClosePart(id),
        Op::Leads(span()),
        Op::ReadStates(vec![range]),
        Op::OpenSource {
            range,
            replica: ReplicaId(3),
            least_index: LogIndex(4),
            since: Some(Basis { range, applied: POSITION }),
        },
        Op::ListItems { source: id, from: key(), end: Some(key()), after: None },
        Op::ListRows { source: id, from: "r".into(), new_only: None, kind: None },
        Op::Freeze { range, generation },
        Op::Report(report()),
        Op::ReportNow,
        Op::ConfirmValues { span: span(), generation },
        Op::Secure(vec![(key(), UNIQUE)]),
        Op::LaterRoutes(vec![(key(), generation)]),
        Op::Describe,
        Op::Contacts(Some((
            oncekv_types::NodeId(1),
            Progress { epoch: Epoch(2), batch: 3, parent: None, number: None },
        ))),
        Op::ListRemains(span()),
        Op::Incarnations(vec![range]),
        Op::LastRulesChange(1),
        Op::ListUnlisted { span: span(), from: "a".into() },
        Op::ListUnapplied { range, after: LogIndex(generation.0) },
        Op::ListRemainingRows { span: span(), from: "from".into(), kind: None },
        Op::Fate(Sought {
            range,
            term: Term(4),
            version: id,
            after: Some(LogIndex(5)),
            after_tick: None,
            commit: None,
        }),
        Op::Bar(
            Sought { range, term: Term(4), version: id, after: None, after_tick: None, commit: None },
            oncekv_types::ClusterTime(5),
        ),
        Op::StoreForgotten([oncekv_types::FolderId(7)].into()),
        Op::Withdraw(id),
        Op::Backlogged,
        Op::RaiseStamps { span: span(), least: oncekv_types::Stamp(3) },
        Op::AwaitChange { wait: id, span: span(), led: vec![(span(), oncekv_types::Stamp(3))] },
        Op::EndWait(id),
        Op::Prepare { callee: BootId(1), prepare: crate::batches::prepare() },
        Op::Ruling { holder: crate::batches::holder(), is_final: true },
        Op::Resolve { batch: oncekv_types::BatchId(UNIQUE), is_committed: true, key: key(), had_by: None },
        Op::Resolve {
            batch: oncekv_types::BatchId(UNIQUE),
            is_committed: true,
            key: key(),
            had_by: Some(oncekv_types::Stamp(3)),
        },
        Op::OpenBatches(span()),
        Op::Whereabouts(crate::moves::destination()),
        Op::MovesInto { span: span(), first: crate::moves::name() },
        Op::Encode { key: key(), version: UNIQUE, value: value() },
        Op::WriteAhead { version: UNIQUE, blob: value(), sent: oncekv_types::ClusterTime(5) },
        Op::StopReplica(descriptor().id),
        Op::MayResume(descriptor().into()),
        Op::Laggards(key()),
        Op::ListEndedBatches { span: span(), from: "f".into() },
    ]);
    insta::assert_snapshot!(golden);
}

#[test]
fn replies() {
    let mut golden = Golden::default();
    let (replica, commit) = (ReplicaId(1), Some(POSITION));
    let state = RangeState { range: descriptor(), applied: POSITION, merge: Merge::None, stamps: Default::default() };
    let receipt = Receipt {
        body: Some(FINGERPRINT),
        outcome: Outcome::Deleted,
        aged: true,
        step: None,
        origin: None,
        digest: None,
        request: None,
        answer: None,
        spare_lives: None,
    };
    golden.record(Receipt { step: Some(oncekv_types::Step { keys: 1, next: key() }), ..receipt.clone() });
    golden.variants([
        Reply::Client(Response::Done),
        Reply::ReadState(ReadState {
            replica,
            term: Term(2),
            generation: Generation(3),
            commit,
            incarnations: incarnations(),
        }),
        Reply::Values(vec![Some(value()), None]),
        Reply::Part(UNIQUE, vec![span()], None, None),
        Reply::Spans(vec![span()]),
        Reply::ReadStates(vec![(
            RangeId(7),
            ReadState { replica, term: Term(2), generation: Generation(3), commit, incarnations: incarnations() },
        )]),
        Reply::Confirmed { writes_waited: true },
        Reply::PartPage { entries: vec![ScanEntry::Folder(key())], next: Some(key()) },
        Reply::Source {
            source: UNIQUE,
            state: state.into(),
            changes_only: Some(Outline {
                deleted: vec![span()],
                tally: crate::requests::TALLY,
                is_estimated: true,
                has_new_receipts_only: None,
            }),
            deleted: None,
        },
        Reply::Changes { changes: vec![(key(), Some(item())), (key(), None)], next: Some(key()) },
        Reply::Items {
            items: vec![(key(), item())],
            next: Some(key()),
            as_of: None,
            unreadable: None,
            deleted: None,
            intact: None,
        },
        Reply::Rows { rows: vec![("r".into(), oncekv_wire::RawRow::of(&receipt))], next: Some("s".into()) },
        Reply::Update(update()),
        Reply::Routes(vec![route()]),
        Reply::Unapplied {
            after: LogIndex(1),
            entries: vec![oncekv_wire::Entry {
                term: Term(2),
                command: "c".into(),
                value: None,
                kept: false,
                moved: None,
            }],
        },
        Reply::Report(report()),
        Reply::Verdict(Verdict::Void),
        Reply::Prepared(oncekv_types::BatchOutcome::GuardFailed, None),
        Reply::Prepared(oncekv_types::BatchOutcome::GuardFailed, Some(oncekv_types::Stamp(3))),
        Reply::Conflict,
        Reply::Lost,
        Reply::Contacts {
            heard: [(oncekv_types::NodeId(1), oncekv_types::ClusterTime(2))].into(),
            unpaused_boot: Some(BootId(3)),
            judgement: None,
        },
        Reply::Incarnations {
            presence: Some(oncekv_types::PresenceId(1)),
            known: [(RangeId(2), oncekv_wire::Incarnations::default())].into(),
        },
        Reply::Lacking([UNIQUE].into()),
        Reply::ValuesAtHand(vec![Some(value()), None]),
        Reply::Ruling(oncekv_wire::Ruling::Open),
        Reply::Keys(vec![key()]),
        Reply::Whereabouts { stamp: Some(oncekv_types::Stamp(3)), next: Some(crate::moves::destination()) },
        Reply::Moves { moves: vec![crate::moves::moved()], next: crate::moves::name() },
        Reply::Serial(1),
        Reply::Encoded { blob: value(), form: oncekv_types::Form::Compressed { stored: value().fingerprint() } },
        Reply::Stopped(POSITION),
        Reply::Laggards(oncekv_wire::Laggards {
            nodes: vec![oncekv_types::NodeId(1)],
            span: span(),
            stamp: oncekv_types::Stamp(2),
        }),
    ]);
    golden.variants([Merge::None, Merge::Absorbing(descriptor()), Merge::Frozen(POSITION)]);
    golden.variants([Refusal::Elsewhere(Some(route().into())), Refusal::Failed(Error::NoSpace), Refusal::NeedsValue]);
    insta::assert_snapshot!(golden);
}

#[test]
fn absences() {
    let (id, vitals, absences) = (Default::default(), Vitals::default(), Some(vec![(oncekv_types::NodeId(2), 30)]));
    let mut golden = Golden::default();
    golden.record(Message::Pong { id, vitals, time: None, leapt_to: None, reached: None, absences, judgement: None });
    insta::assert_snapshot!(golden);
}

#[test]
fn expiries_and_guards() {
    use oncekv_types::{Change, ClusterTime, DeleteSpan, Guard, Unique};
    let (id, time) = (Unique::default(), Some(ClusterTime(300)));
    let guard = Some(Box::new(Guard { key: key(), fingerprint: value().fingerprint(), digest: None }));
    let mut golden = Golden::default();
    golden.record(Message::Ping { id, time, missed: None, is_empty: None, progress: None }).record(Message::Pong {
        id,
        vitals: Vitals::default(),
        time,
        leapt_to: time,
        reached: None,
        absences: None,
        judgement: None,
    });
    golden.record(Change::Put { value: value(), attributes: attributes(), modified_unix_ms: None, guard });
    golden.record(DeleteSpan { span: span(), idempotency_key: "i".into(), permit: None, expiry: time });
    let (callee, range) = (BootId(3), RangeId(2));
    golden.record(Op::Write {
        callee,
        range,
        term: Term(4),
        version: id,
        write: write(),
        kept: true,
        waited_ms: 5,
        expiry: time,
        patience_ms: None,
        is_bulk: None,
        encoding: None,
    });
    insta::assert_snapshot!(golden);
}

#[test]
fn broken_links() {
    let (id, nodes) = (oncekv_types::Unique::default(), Some(vec![oncekv_types::NodeId(7)]));
    let (mut golden, vitals) = (Golden::default(), Vitals { broken_links: Some(1), ..Vitals::default() });
    golden.record(Message::Ping { id, time: None, missed: nodes.clone(), is_empty: None, progress: None });
    golden.record(Message::Pong {
        id,
        vitals,
        time: None,
        leapt_to: None,
        reached: nodes,
        absences: None,
        judgement: None,
    });
    insta::assert_snapshot!(golden);
}

#[test]
fn a_disks_progress() {
    use oncekv_types::Epoch;
    let (id, vitals, mut golden) = (oncekv_types::Unique::default(), Vitals::default(), Golden::default());
    let progress = Some(Progress { epoch: Epoch(7), batch: 8, parent: Some(Epoch(6)), number: None });
    golden.record(Message::Ping { id, time: None, missed: None, is_empty: None, progress });
    let judgement =
        Some(Judgement { epoch: Epoch(7), later_batch: Some(9), has_later_epoch: true, number: None, latest: None });
    golden.record(Message::Pong { id, vitals, time: None, leapt_to: None, reached: None, absences: None, judgement });
    insta::assert_snapshot!(golden);
}

#[test]
fn the_numbers_of_epochs() {
    let (epoch, number, mut golden) = (oncekv_types::Epoch(7), Some(5), Golden::default());
    golden.record(Progress { epoch, batch: 8, parent: None, number });
    let judgement = Judgement { epoch, later_batch: None, has_later_epoch: true, number, latest: None };
    golden.record(judgement);
    golden.record(Judgement { latest: Some(Progress { epoch, batch: 2, parent: None, number }), ..judgement });
    insta::assert_snapshot!(golden);
}

#[test]
fn a_log_with_a_gap() {
    let (last, commit) = (OTHER_POSITION, POSITION);
    let log = LogState { last, commit, changing: Vec::new(), asker_was: Incarnation::default(), has_gap: true };
    insta::assert_snapshot!(Golden::default().record(log).to_string());
}

#[test]
fn remains_without_values_and_what_became_of_keys() {
    use oncekv_service::Setback;
    let (mut golden, unreadable) = (Golden::default(), Some(vec![(key(), item(), None)]));
    golden.record(Reply::Items { items: Vec::new(), next: None, as_of: None, unreadable, deleted: None, intact: None });
    golden.variants([Setback::Removed, Setback::Older, Setback::Guessed, Setback::Torn, Setback::LostVersion]);
    insta::assert_snapshot!(golden);
}

#[test]
fn remains_with_when_they_were_current() {
    let as_of = Some(vec![Some(oncekv_types::AsOf { generation: Generation(3), index: LogIndex(70_000) })]);
    let reply =
        Reply::Items { items: vec![(key(), item())], next: None, as_of, unreadable: None, deleted: None, intact: None };
    insta::assert_snapshot!(Golden::default().record(reply).to_string());
}

#[test]
fn remains_with_the_latest_date() {
    let deleted = Some(oncekv_wire::DeletedDates { latest_unix_ms: 5, ahead: [(6, 7)].into() });
    let reply = Reply::Items { items: Vec::new(), next: None, as_of: None, unreadable: None, deleted, intact: None };
    insta::assert_snapshot!(Golden::default().record(reply).to_string());
}

#[test]
fn what_a_damaged_copy_is_sure_of() {
    use oncekv_types::{AsOf, Stamp, Tombstone};
    let (mut golden, as_of) = (Golden::default(), AsOf { generation: Generation(2), index: LogIndex(3) });
    let suspects = Suspects { spans: vec![span()], keys: [5].into() };
    let intact = Some(vec![IntactPart { range: RangeId(1), span: span(), as_of, stamp: Stamp(4), suspects }]);
    golden.record(Reply::Items { items: Vec::new(), next: None, as_of: None, unreadable: None, deleted: None, intact });
    golden.record(Tombstone { is_guess: true, ..Tombstone::default() });
    insta::assert_snapshot!(golden);
}

#[test]
fn stamps_and_tombstones() {
    use oncekv_types::{Item, Past, Stamp, Stamped, Stamps, Tombstone};
    use oncekv_wire::RowKind;
    let (mut golden, past) =
        (Golden::default(), Past { dated_unix_s: 1, read_unix_s: 2, ahead_unix_s: std::num::NonZero::new(2) });
    let stamped = Stamped { stamp: Stamp(3), ..Stamped::default() };
    golden.record(Item { stamped: Some(stamped), form: Default::default(), ..item() });
    golden.record(Stamped { past, shares_date: true, ..stamped }).record(Stamped { is_date_given: true, ..stamped });
    golden.record(Tombstone { stamp: Stamp(3), modified_unix_ms: 4, past, identity: Some(5), is_guess: false });
    let stamps = Stamps {
        last: Stamp(4),
        horizon: Stamp(3),
        erased: past,
        covers_format_4: true,
        has_had_tombstones: false,
        latest_brief_ms: 0,
        ..Stamps::default()
    };
    golden.record(RangeState { range: descriptor(), applied: POSITION, merge: Merge::None, stamps: stamps.clone() });
    golden.record(Stamps { has_had_tombstones: true, ..stamps });
    let kind = RowKind::Tombstone.named();
    golden.variants(RowKind::ALL.iter().copied());
    golden.record(Op::ListRows { source: UNIQUE, from: "r".into(), new_only: None, kind });
    golden.record(Op::ListRemainingRows { span: span(), from: "from".into(), kind });
    insta::assert_snapshot!(golden);
}

#[test]
fn vitals_of_a_short_index() {
    let mut golden = Golden::default();
    golden.record(Vitals {
        short_index: Some(oncekv_wire::ShortIndex { awaits_merge: true, is_passing: None }),
        ..Vitals::default()
    });
    insta::assert_snapshot!(golden);
}

#[test]
fn digests_and_the_time_of_day() {
    let (outcome, digest) = (oncekv_types::Outcome::Deleted, Some(7));
    let receipt = Receipt {
        body: None,
        outcome,
        aged: false,
        step: None,
        origin: None,
        digest,
        request: None,
        answer: None,
        spare_lives: None,
    };
    let mut golden = Golden::default();
    golden.record(receipt.first_write()).record(receipt);
    golden.record(oncekv_types::Guard { key: key(), fingerprint: FINGERPRINT, digest });
    golden.record(Vitals { unix_ms: Some(5), ..Vitals::default() });
    insta::assert_snapshot!(golden);
}

#[test]
fn verdicts() {
    let verdicts = [Verdict::Written(Outcome::Deleted), Verdict::Void, Verdict::Open, Verdict::Unknown];
    insta::assert_snapshot!(Golden::default().variants(verdicts).to_string());
}

#[test]
fn a_write_with_its_caller_s_urgency() {
    let (callee, range, term, version) = (BootId(3), RangeId(2), Term(4), UNIQUE);
    let (write, patience_ms, is_bulk) = (write(), Some(1500), Some(true));
    let op = Op::Write {
        callee,
        range,
        term,
        version,
        write,
        kept: false,
        waited_ms: 5,
        expiry: None,
        patience_ms,
        is_bulk,
        encoding: None,
    };
    insta::assert_snapshot!(Golden::default().record(op).to_string());
}

#[test]
fn a_put_that_is_encoded_before_it_is_forwarded() {
    let (fingerprint, mut golden) = (value().fingerprint(), Golden::default());
    let form = oncekv_types::Form::Compressed { stored: fingerprint };
    golden.record(oncekv_wire::Encoding { fingerprint, form, digest: Some(7) });
    insta::assert_snapshot!(golden);
}

#[test]
fn skipped_stamps() {
    use oncekv_types::{ClusterTime, Stamp, Stamps};
    let (mut golden, skips) = (Golden::default(), oncekv_types::Skips::between(Stamp(3), Stamp(4)));
    golden
        .record(Stamps { skips, ..Stamps::default() })
        .record(Vitals { cluster_uptime_ms: Some(5), ..Vitals::default() });
    let (cluster, resumed) = (ClusterTime(2), Some(ClusterTime(1)));
    let time = oncekv_types::EntryTime {
        cluster,
        unix_ms: 3,
        skips_tombstones: false,
        format_4: None,
        resumed,
        rules: None,
        run: None,
        tracks_histories: false,
        notes_blind_spans: false,
    };
    golden.record(time);
    let rules = std::num::NonZeroU64::new(1 << 50);
    golden.record(oncekv_types::EntryTime { resumed: None, rules, ..time });
    golden.record(oncekv_types::EntryTime { notes_blind_spans: true, ..time });
    golden.record(oncekv_types::Stamped { rules, ..Default::default() });
    let run = Some(oncekv_wire::Run { id: 6, vouched_at: ClusterTime(7) });
    golden.record(oncekv_types::EntryTime { run: Some(6), ..time }).record(Vitals { run, ..Vitals::default() });
    insta::assert_snapshot!(golden);
}

#[test]
fn the_time_by_which_things_expire() {
    let mut golden = Golden::default();
    let lag = oncekv_wire::LagCauses { has_rebooted: false, outage_ms: 3, leap_ms: 4, missed_ms: 5 };
    for has_missed_outage in [false, true] {
        let trusted_time = Some(oncekv_wire::TrustedTime { unix_ms: 1, kept_ms: 2, has_missed_outage, lag });
        golden.record(Vitals { trusted_time, ..Vitals::default() });
    }
    insta::assert_snapshot!(golden);
}

#[test]
fn an_attempt_that_is_dated_by_its_leaders_ticks() {
    let (mut golden, id) = (Golden::default(), UNIQUE);
    golden.record(Vitals { tick: Some(2), ..Vitals::default() });
    let sought =
        Sought { range: RangeId(3), term: Term(4), version: id, after: None, after_tick: Some(id), commit: None };
    golden.record(sought);
    insta::assert_snapshot!(golden);
}

#[test]
fn an_attempt_that_its_leader_has_committed_unsynced() {
    let (mut golden, commit) = (Golden::default(), Some(Position { term: Term(4), index: LogIndex(6) }));
    golden.record(Sought { range: RangeId(3), term: Term(4), version: UNIQUE, after: None, after_tick: None, commit });
    insta::assert_snapshot!(golden);
}
