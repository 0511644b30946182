//! Items, ranges, and what clients ask and are told.

use crate::placement;
use oncekv_golden::{Golden, samples::*};
use oncekv_service::*;
use oncekv_types::{BootId, Epoch, ReportingProcess, Term, VersionId, Voucher, *};
use oncekv_wire::{Op, Reply};

pub const PAGE_SIZE: PageSize = PageSize { entries: 1, values: true, room_bytes: 2 };
pub const TALLY: Tally = Tally { keys: 1, bytes: 2, stored_bytes: 3, internal_keys: 4 };

pub fn value() -> Value {
    Value::new("v".into())
}

use oncekv_types::{BundleName, DirtyBundle, Stamp};

const DIRTY: DirtyBundle = DirtyBundle { range: RangeId(1), bundle: BundleName([2; 16]), stamp: Stamp(3) };

pub fn item() -> Item {
    Item {
        version: UNIQUE,
        fingerprint: FINGERPRINT,
        modified_unix_ms: 1,
        attributes: attributes(),
        form: COMPRESSED,
        tail: None,
        stamped: None,
        versioning: None,
    }
}

pub fn route() -> Route {
    Route { range: descriptor(), term: Term(1), leader: Some(NodeId(2)) }
}

pub fn folders() -> Option<Folders> {
    Some(Folders { prefix_bytes: 1, delimiter: "/".into() })
}

pub fn write() -> Write {
    let permit = Some(Permit { table: NameHash::of("t"), serial: 1, record: NameHash::of("r"), tenant: None });
    Write {
        key: key(),
        change: Change::Delete,
        condition: condition(),
        idempotency_key: Some("i".into()),
        permit,
        options: None,
        brief: None,
        keep: None,
    }
}

fn cursor() -> Cursor {
    Cursor { node: NodeId(1), scan: UNIQUE, next: key() }
}

fn table() -> Box<TableCopy> {
    let records = [NameHash::of("r")].into();
    Box::new(TableCopy {
        table: NameHash::of("t"),
        serial: 1,
        version: Some(UNIQUE),
        records,
        bytes: "b".into(),
        vouchers: None,
    })
}

#[test]
fn items_and_ranges() {
    let mut golden = Golden::default();
    let base = Base { blob: Blob { version: UNIQUE, fingerprint: value().fingerprint() }, expanded_bytes: Some(1) };
    golden.variants([
        Form::Plain,
        COMPRESSED,
        Form::Delta { stored: FINGERPRINT, base, spent_bytes: 2, sketch: None },
        Form::Rewritten { blob: base.blob, compressed: true },
        Form::Sketched { sketch: SKETCH },
    ]);
    golden.record(item()).record(Item { form: Form::Plain, ..item() }).record(value()).record(route());
    golden.variants([
        Role::Voter,
        Role::Learner { replaces: Some(NodeId(1)) },
        Role::Incoming,
        Role::Outgoing,
        Role::Retired,
        Role::Suspended,
    ]);
    insta::assert_snapshot!(golden);
}

#[test]
fn requests() {
    let (mut golden, node) = (Golden::default(), NodeId(3));
    golden.variants([Versions::Any, Versions::OneOf(UNIQUE.into()), Versions::WithS3Etag(vec!["e".into()])]);
    golden.variants([
        Change::Put {
            value: value(),
            attributes: attributes(),
            modified_unix_ms: Some(oncekv_types::GivenDate::new(1)),
            guard: None,
        },
        Change::Delete,
        Change::Patch(
            Patch::new("1 2 3\nabc".into(), vec![Claim { algorithm: Algorithm::Sha256, digest: vec![4] }]).unwrap(),
        ),
        Change::Mirror(Box::new(oncekv_types::MirrorChange {
            item: None,
            blob: Default::default(),
            guard: None,
            ticket: oncekv_types::Ticket { seen: Stamp(1), replaces: None },
            erases: None,
        })),
        Change::Stage(crate::staging::stage()),
        Change::Nothing,
        Change::Erase(VersionId::Null),
        Change::Batch(crate::batches::batch()),
    ]);
    golden.variants([
        Request::Write(write()),
        Request::Get { key: key(), value: true },
        Request::Scan { scan: Scan { folders: folders(), ..Scan::of(span()) }, page: PAGE_SIZE },
        Request::NextPage { cursor: cursor(), page: PAGE_SIZE },
        Request::CloseScan(cursor()),
        Request::List { scan: Scan { folders: folders(), ..Scan::of(span()) }, entries: 1001, room_bytes: None },
        Request::Status,
        Request::Routes(span()),
        Request::Metrics,
        Request::StartCheck(span()),
        Request::PollCheck { node, check: UNIQUE, series: None },
        Request::Replicas { node },
        Request::ApplyLog { node, range: descriptor().id },
        Request::Strays { node, step: oncekv_service::StrayStep::Read(key()) },
        Request::ForceRange { node, range: descriptor(), survivors: None },
        Request::GetWithin { key: key(), room_bytes: 1, range: None },
        Request::RequireFormat(Format(3)),
        Request::ShareTable(table(), Default::default()),
        Request::Table { node, table: NameHash::of("t"), own: Some(1) },
        Request::DeleteSpan(DeleteSpan {
            span: span(),
            idempotency_key: "i".into(),
            permit: write().permit,
            expiry: None,
        }),
        Request::Flush(key()),
        Request::GetStored { key: key(), room_bytes: 2, has_base: true },
        Request::FenceMirrors(span()),
        Request::Install(crate::staging::install()),
        Request::NoteBlind { span: span(), known_unix_ms: 1 },
        Request::Copies(span()),
        Request::TrimRange(key()),
        Request::AbsorbRange(key()),
        Request::Purge { node, purge: 1, prefix: Some(key()) },
        Request::DirtyBundles(vec![1]),
        Request::RuleOutStrays(vec![key()]),
        Request::CleanBundles(vec![DIRTY]),
        Request::Batch(crate::batches::batch()),
        Request::DropBases(span()),
        Request::PurgeStep { span: span(), is_covered: true, names_up_to: None, keeps_moves: false },
        Request::PurgeStep {
            span: span(),
            is_covered: false,
            names_up_to: Some(oncekv_types::Stamp(1)),
            keeps_moves: false,
        },
        Request::PurgeStep { span: span(), is_covered: true, names_up_to: None, keeps_moves: true },
        Request::ListMoves {
            first: crate::moves::name(),
            end: key(),
            targets: oncekv_types::MoveTargets { spans: vec![span()], checksums: [1].into() },
        },
        Request::EraseMoves(vec![crate::moves::name()]),
        Request::NoteRules { span: span(), serial: 1 },
        Request::AcceptClocks,
        Request::AcceptLeap,
        Request::Purge { node, purge: 1, prefix: None },
        Request::Vouch { node, absent: vec![node], has_waited: None },
        Request::Vouch { node, absent: vec![node], has_waited: Some(true) },
        Request::SpreadForget(node),
        Request::Receipt { key: key(), idempotency_key: "i".into() },
        Request::ScanChanges { scan: Scan::of(span()), since: Some(point()), page: PAGE_SIZE },
        Request::AwaitChange { span: span(), since: point() },
        Request::Cut(CutRequest::Open(span())),
    ]);
    insta::assert_snapshot!(golden);
}

fn range_stamps(last: u64) -> oncekv_types::RangeStamps {
    oncekv_types::RangeStamps {
        span: span(),
        last: Stamp(last),
        horizon: Some(Stamp(1)),
        era: 2,
        has_kept: None,
        hidden_skip_end: Stamp(0),
        skips: Default::default(),
        history_horizon: None,
        fence: None,
    }
}

const SNAPSHOT: SnapshotId = SnapshotId { node: NodeId(5), part: UNIQUE };

fn cut_view() -> CutView {
    let ranges = vec![RangeStamps { history_horizon: Some(Stamp(4)), fence: Some(Stamp(7)), ..range_stamps(3) }];
    CutView { cursor: cursor(), snapshots: vec![(span(), SNAPSHOT)], ranges, later: vec![range_stamps(6)] }
}

#[test]
fn what_a_copy_asks_of_a_cut() {
    let mut golden = Golden::default();
    golden.variants([
        CutRequest::Open(span()),
        CutRequest::View { cursor: cursor(), span: span() },
        CutRequest::List { snapshot: SNAPSHOT, selections: vec![Selection { span: span(), after: Some(Stamp(1)) }] },
        CutRequest::Read {
            snapshot: SNAPSHOT,
            values: vec![WantedValue { position: key(), has_base: true }],
            room_bytes: 2,
        },
    ]);
    golden.record(cut_view().point());
    insta::assert_snapshot!(golden);
}

fn point() -> Point {
    Point::exact(&[3, 4].map(range_stamps))
}

#[test]
fn a_point_that_rests_on_later_stamps() {
    let mut golden = Golden::default();
    golden.record(Point::exact(&[range_stamps(3)]).resting_on(&[RangeStamps { last: Stamp(9), ..range_stamps(3) }]));
    insta::assert_snapshot!(golden);
}

#[test]
fn a_point_after_a_skip() {
    let mut golden = Golden::default();
    let range = RangeStamps { skips: Skips::between(Stamp(3), Stamp(4)), hidden_skip_end: Stamp(5), ..range_stamps(6) };
    golden.record(range.clone()).record(Point::exact(&[range]));
    golden.record(Stamps { dropped_skip_end: Stamp(5), ..Stamps::default() });
    insta::assert_snapshot!(golden);
}

#[test]
fn what_a_mirror_sends_and_hears_from_format_6() {
    let (mut golden, mut point) = (Golden::default(), point());
    point.is_never_gone = true;
    golden.record(point).record(Outcome::NotMirrored(oncekv_types::MirrorRefusal::Expired));
    insta::assert_snapshot!(golden);
}

#[test]
fn a_scan_of_changes() {
    let (mut golden, since) = (Golden::default(), Some(vec![(span(), Stamp(3))]));
    golden.record(Page { point: Some(point()), ..Page::default() });
    golden.record(Reply::Part(UNIQUE, vec![span()], Some(vec![range_stamps(3)]), None));
    golden.record(Op::ReadPart {
        part: UNIQUE,
        span: span(),
        folders: None,
        size: PAGE_SIZE,
        is_first: true,
        since,
        versions: None,
        keys: None,
    });
    insta::assert_snapshot!(golden);
}

#[test]
fn answers() {
    let mut golden = Golden::default();
    golden.variants([
        Outcome::Stored { version: UNIQUE, modified_unix_ms: 1, is_kept: None },
        Outcome::Deleted,
        Outcome::ConditionFailed { current: Some(UNIQUE) },
        Outcome::IdempotencyMismatch,
        Outcome::TooManyVersions,
        Outcome::Misfit(Misfit::OutOfRange),
        Outcome::NotMirrored(oncekv_types::MirrorRefusal::LacksBase),
        Outcome::Staged,
        Outcome::Unchanged,
        Outcome::Marked { id: VersionId::Named(UNIQUE) },
        Outcome::Erased { was_marker: true },
        Outcome::Batch(oncekv_types::BatchOutcome::GuardFailed),
    ]);
    golden.variants([
        ScanEntry::Item { key: key(), item: item(), value: Some(value()) },
        ScanEntry::Folder(key()),
        ScanEntry::Deleted(key()),
    ]);
    golden.variants([
        Response::Done,
        Response::Written(Outcome::Deleted),
        Response::Found { item: item(), value: Some(value()) },
        Response::Bound(oncekv_types::Bound::Empty),
        Response::Installed(oncekv_types::Installed::Stale),
        Response::Cut(cut_view().into()),
        Response::Absent,
        Response::Changed,
        Response::ClocksLeapt(6),
        Response::HasMoved,
        Response::Strays(crate::moves::strays()),
        Response::Copies(oncekv_service::KnownCopies {
            serial: 1,
            prefixes: vec!["a".into()],
            serial_offset: 2,
            next: key(),
        }),
        Response::Page(Page { entries: vec![ScanEntry::Folder(key())], cursor: Some(cursor()), point: None }),
        Response::Status(placement::status().into()),
        Response::Routes { routes: vec![route()], nodes: vec![node_info()] },
        Response::Metrics(placement::metrics().into()),
        Response::CheckStarted { check: UNIQUE, range: descriptor() },
        Response::Check(CheckProgress { finished: true, read: TALLY, digest: 4, damaged: 5, file_steps: None }),
        Response::Replicas(vec![ReplicaState {
            was_written_off: None,
            range: descriptor(),
            last: POSITION,
            whole: true,
            tally: TALLY,
            applied: None,
            unapplied: None,
            worst_drive: None,
            must_apply_log: None,
            format: None,
        }]),
        Response::Replicas(vec![ReplicaState {
            was_written_off: None,
            range: descriptor(),
            last: POSITION,
            whole: true,
            tally: TALLY,
            applied: None,
            unapplied: None,
            worst_drive: Some(oncekv_types::DriveState::Lost),
            must_apply_log: Some(true),
            format: None,
        }]),
        Response::Table(TableReport { serial: 2, finishing: true, copy: Some(table()), process: None }),
        Response::Step(Step { keys: 1, next: key() }),
        Response::Purge(PurgeProgress::Finished),
        Response::PurgeStep(Step { keys: 1, next: key() }, oncekv_types::VersionsLeft { versions: 2, deleted_keys: 3 }),
        Response::Moves {
            names: vec![crate::moves::name()],
            next: Default::default(),
            has_taken_values: true,
            unrecorded_up_to: Some(oncekv_types::Stamp(1)),
            has_installed_values: false,
        },
        Response::Moves {
            names: Vec::new(),
            next: Default::default(),
            has_taken_values: true,
            unrecorded_up_to: None,
            has_installed_values: true,
        },
        Response::Batched(oncekv_types::BatchOutcome::GuardFailed),
        Response::DirtyBundles(oncekv_types::DirtyBundles {
            flags: vec![DIRTY],
            next: vec![4],
            recoveries: 5,
            format: oncekv_types::Format(6),
        }),
        Response::Setbacks(oncekv_service::Setbacks { keys: vec![(key(), oncekv_service::Setback::Older)], more: 2 }),
        Response::Receipt(oncekv_types::FirstWrite {
            body: Some(FINGERPRINT),
            outcome: Outcome::Deleted,
            digest: None,
            request: None,
            answer: None,
        }),
    ]);
    golden.variants([PurgeProgress::UnderWay("u".into()), PurgeProgress::Finished, PurgeProgress::Failed("f".into())]);
    golden.variants([
        Error::Overloaded(oncekv_types::Limit::Unknown),
        Error::Unavailable,
        Error::OutcomeUnknown,
        Error::NoSpace,
        Error::ScanGone,
        Error::Unreadable,
        Error::Revoked,
        Error::Overloaded(oncekv_types::Limit::Memory),
        Error::Overloaded(oncekv_types::Limit::Leader),
        Error::Overloaded(oncekv_types::Limit::Processor),
        Error::Overloaded(oncekv_types::Limit::Disk),
        Error::Overloaded(oncekv_types::Limit::Followers),
        Error::Overloaded(oncekv_types::Limit::RangeChange),
        Error::Overloaded(oncekv_types::Limit::Space),
        Error::Overloaded(oncekv_types::Limit::Contention),
        Error::Overloaded(oncekv_types::Limit::LostOutcomes),
        Error::Overloaded(oncekv_types::Limit::UndoneRule),
        Error::OutcomeForgotten,
        Error::PointGone,
        Error::TooManyVersions,
        Error::IsCopy,
        Error::NeedsValue,
    ]);
    insta::assert_snapshot!(golden);
}

const SKETCH: oncekv_types::Sketch = oncekv_types::Sketch { marks: [7; 16], deltas: 3 };

#[test]
fn sketches_and_byte_ranges() {
    let base = Base { blob: Blob { version: UNIQUE, fingerprint: FINGERPRINT }, expanded_bytes: None };
    let mut golden = Golden::default();
    golden.record(Item { form: Form::Sketched { sketch: SKETCH }, ..item() });
    golden.record(Form::Delta { stored: FINGERPRINT, base, spent_bytes: 2, sketch: Some(SKETCH) });
    for start in [Some(2), None] {
        let range = Some(oncekv_types::ByteRange { start, len_bytes: 3 });
        golden.record(Request::GetWithin { key: key(), room_bytes: 1, range });
    }
    insta::assert_snapshot!(golden);
}

#[test]
fn a_table_with_vouchers() {
    let [one, two] = [NodeId(1), NodeId(2)].map(Voucher::named);
    let vouchers = Some(Vouchers { current: [two].into(), former: Some([one].into()) });
    let mut golden = Golden::default();
    golden.record(TableCopy { vouchers, ..*table() });
    insta::assert_snapshot!(golden);
}

#[test]
fn a_report_of_a_table_that_names_processes() {
    let voucher = Voucher::of(NodeId(1 << 32), Epoch(5));
    let process = ReportingProcess { id: BootId(3), voucher, callers: [BootId(4)].into(), latest_date_unix_ms: None };
    let dated = ReportingProcess { latest_date_unix_ms: Some(5), ..process.clone() };
    let mut golden = Golden::default();
    golden.record(TableReport { serial: 2, finishing: false, copy: None, process: Some(process.into()) }).record(dated);
    insta::assert_snapshot!(golden);
}

#[test]
fn edits() {
    let tail = Tail {
        version: UNIQUE,
        fingerprint: FINGERPRINT,
        patches: b"end 0 0\n\n"[..].into(),
        checksum: None,
        claimed_checksum: None,
    };
    let mut golden = Golden::default();
    golden.record(Item { tail: Some(tail.into()), ..item() });
    golden.variants([Misfit::Absent, Misfit::OutOfRange, Misfit::TooLarge, Misfit::WrongDigest, Misfit::InPieces]);
    golden.variants([Algorithm::Md5, Algorithm::Sha256, Algorithm::Sha512]);
    insta::assert_snapshot!(golden);
}

#[test]
fn a_force_that_names_the_survivors() {
    let force = Request::ForceRange { node: NodeId(1), range: descriptor(), survivors: Some(vec![NodeId(2)]) };
    insta::assert_snapshot!(Golden::default().record(force).to_string());
}

#[test]
fn calls_in_format_5() {
    let options = ReceiptOptions {
        request: Some(1),
        answer: Some("a".into()),
        is_tentative: true,
        lasts_long: true,
        is_late: true,
        tells_if_kept: false,
    };
    let if_match = Some(Versions::WithS3Etag(vec!["e".into()]));
    let condition = Condition { if_match, if_none_match: None, unmodified_since_unix_s: Some(2) };
    let mut golden = Golden::default();
    golden.record(Write { options: Some(options.into()), ..Write::new(key(), Change::Nothing, condition) });
    let receipt = oncekv_wire::Receipt::new(Outcome::Unchanged);
    let receipt = oncekv_wire::Receipt { request: Some(1), answer: Some("a".into()), spare_lives: Some(2), ..receipt };
    golden.record(receipt.first_write());
    golden.record(receipt);
    insta::assert_snapshot!(golden);
}

#[test]
fn brief_keys() {
    let brief = Some(oncekv_types::Brief { unix_ms: 1, is_again: true });
    let mut golden = Golden::default();
    golden.record(Write { brief, ..Write::new(key(), Change::Delete, Condition::default()) });
    golden.record(oncekv_types::Stamps { latest_brief_ms: 2, ..Default::default() });
    insta::assert_snapshot!(golden);
}

#[test]
fn a_given_date_beside_that_of_a_rule() {
    let mut golden = Golden::default();
    golden.record(oncekv_types::GivenDate { rule_since: 9.try_into().ok(), ..oncekv_types::GivenDate::shared(5) });
    insta::assert_snapshot!(golden);
}

#[test]
fn a_put_that_tells_if_it_is_kept() {
    let mut golden = Golden::default();
    golden.record(oncekv_types::ReceiptOptions { tells_if_kept: true, ..Default::default() });
    golden.record(Outcome::Stored { version: UNIQUE, modified_unix_ms: 1, is_kept: Some(true) });
    insta::assert_snapshot!(golden);
}

#[test]
fn a_token_s_permit_keeps_its_bytes() {
    let (mut golden, tenant) = (Golden::default(), NameHash::of("a/"));
    golden.record(Permit { tenant: Some(tenant), ..write().permit.unwrap() }).record(Permit::irrevocable(tenant));
    insta::assert_snapshot!(golden.to_string());
}

#[test]
fn patched_put() {
    let put = oncekv_types::PatchedPut {
        base: UNIQUE,
        attributes: attributes(),
        fingerprint: FINGERPRINT,
        digest: 5,
        base_check: None,
    };
    let mut golden = Golden::default();
    golden.record(Patch { put: Some(put.into()), ..Patch::new("1 2 3\nabc".into(), Vec::new()).unwrap() });
    insta::assert_snapshot!(golden);
}

#[test]
fn checked_edits() {
    let (fingerprint, base_check) = (FINGERPRINT, Some(6));
    let extension =
        oncekv_types::Extension { claimed_checksum: Some(7), ..item().extension("1 2 3\nabc".into(), 4, 0) };
    let mut golden = Golden::default();
    golden.record(oncekv_types::PatchedPut {
        base: UNIQUE,
        attributes: attributes(),
        fingerprint,
        digest: 5,
        base_check,
    });
    golden.record(item().extended(UNIQUE, &extension)).record(extension);
    insta::assert_snapshot!(golden);
}
