//! Pins the bytes of what a log holds. `oncekv_golden` has the rules.

use oncekv_golden::{Golden, samples::*};
use oncekv_replication::{
    Action, Ballot, Command, EditCommand, Effect, Parked, Proposal, Put, ReceiptName, Searched, SpanDeletion,
    StageCommand, WriteCommand,
};
use oncekv_types::{
    ClusterTime, Condition, EntryTime, Epoch, Extension, Form, Format, Generation, GivenDate, LogIndex, Misfit, NodeId,
    Past, Position, RangeId, ReplicaId, Stamp, Term,
};
use oncekv_wire::{Incarnation, Incarnations};

fn put(form: Form) -> Option<Put> {
    Some(Put { fingerprint: FINGERPRINT, date: Some(GivenDate::new(1)), attributes: attributes(), form })
}

#[test]
fn commands() {
    let (mut golden, generation) = (Golden::default(), Generation(1));
    let write = |put, condition, idempotency_key| {
        Command::Write(Box::new(WriteCommand {
            condition,
            idempotency_key,
            ..WriteCommand::new(key(), Option::map_or(put, Action::Delete, Action::Put))
        }))
    };
    golden.variants([
        Command::Reconfigure { generation, members: vec![MEMBER] },
        write(put(COMPRESSED), condition(), Some("i".into())),
        write(put(Form::Plain), Condition::default(), None),
        write(None, Condition::default(), None),
        Command::Barrier,
        Command::Split { generation, at: key(), right: RangeId(2), epochs: vec![(NodeId(3), Epoch(4))] },
        Command::Intend { generation, right: descriptor() },
        Command::Freeze { generation },
        Command::Absorb { generation, frozen: POSITION },
        Command::Abandon { generation },
        Command::Age { generation, from: "r".into() },
        Command::Check(span()),
        Command::DeleteSpan(Box::new(SpanDeletion {
            step: span(),
            found: span(),
            idempotency_key: "i".into(),
            keep: None,
        })),
        Command::Anonymize(vec![ReceiptName { key: key(), idempotency_key: "i".into() }]),
        Command::EraseTombstones { keys: vec![key()], up_to: Stamp(7), folder: None },
        Command::CleanBundles(vec![(oncekv_types::BundleName([1; 16]), Stamp(2))]),
        Command::Resolve(oncekv_replication::Resolution {
            batch: holder().batch,
            is_committed: true,
            keys: vec![key()],
            taken: Vec::new(),
            had_by: None,
        }),
        Command::Resolve(oncekv_replication::Resolution {
            batch: holder().batch,
            is_committed: true,
            keys: Vec::new(),
            taken: Vec::new(),
            had_by: Some(Stamp(3)),
        }),
        Command::EraseDecision(holder()),
        Command::FenceMirrors { generation: Generation(1) },
        Command::Install(Box::new(oncekv_replication::InstallCommand {
            ticket: Stamp(1),
            installing: oncekv_types::Installing::UpTo(2),
            keys: vec![key()],
            row_bytes: 3,
        })),
        Command::NoteBlind { generation: Generation(1), known_unix_ms: 2 },
        Command::KeepBasesInPlace(oncekv_types::ClusterTime(1)),
        Command::NoteBasesMarked { generation: oncekv_types::Generation(3) },
        Command::EraseKept(vec![key()]),
        Command::EraseMoves {
            names: vec![oncekv_types::MoveName { from: key(), to: key() }],
            up_to: Stamp(1),
            is_early: true,
        },
        Command::NoteRules(1),
        Command::NoteDelays(oncekv_types::CommitDelays::of(3..=7, 4)),
    ]);
    golden.record(Proposal { command: Command::Barrier, id: UNIQUE, time: None });
    insta::assert_snapshot!(golden);
}

#[test]
fn an_entry_that_is_dated_as_it_applies() {
    let time = EntryTime {
        cluster: ClusterTime(1),
        unix_ms: 2,
        skips_tombstones: false,
        format_4: None,
        resumed: None,
        rules: None,
        run: None,
        tracks_histories: false,
        notes_blind_spans: false,
    };
    let first = EntryTime {
        skips_tombstones: true,
        format_4: Some(Past { dated_unix_s: 3, read_unix_s: 4, ahead_unix_s: None }),
        ..time
    };
    let mut golden = Golden::default();
    golden.record(Proposal { command: Command::Barrier, id: UNIQUE, time: Some(time) }).record(first);
    golden.record(Put { date: None, ..put(Form::Plain).unwrap() }).record(GivenDate::shared(5));
    insta::assert_snapshot!(golden);
}

#[test]
fn a_ballot() {
    let (mut incarnations, incarnation) = (Incarnations::default(), Incarnation::first(Epoch(9)));
    incarnations.learn(ReplicaId(8), incarnation);
    let mut golden = Golden::default();
    golden.record(Ballot {
        replica: ReplicaId(1),
        term: Term(2),
        vote: 3,
        floor: Position { term: Term(4), index: LogIndex(5) },
        proven: POSITION,
        cleared: Epoch(6),
        incarnations,
        parked: Some(Parked { deputy: None, trustee: ReplicaId(7), incarnation, last: POSITION }),
        emptied: None,
        has_had_successor: false,
    });
    insta::assert_snapshot!(golden);
}

#[test]
fn the_ballot_of_a_replica_that_can_be_released() {
    let (trustee, deputy) = (ReplicaId(7), Some(ReplicaId(6)));
    let incarnation = Incarnation::first(Epoch(9)).entrusted_to(Some(trustee));
    let (mut incarnations, mut golden) = (Incarnations::default(), Golden::default());
    incarnations.learn(ReplicaId(8), incarnation);
    let parked = Some(Parked { trustee, deputy, incarnation, last: POSITION });
    golden.record(Ballot { incarnations, parked, ..Ballot::default() });
    insta::assert_snapshot!(golden);
}

#[test]
fn the_ballot_of_an_emptied_replica() {
    let mut golden = Golden::default();
    golden.record(Ballot { emptied: Some(true), ..Ballot::default() });
    insta::assert_snapshot!(golden);
}

#[test]
fn the_ballot_of_a_replica_that_has_had_a_successor() {
    let mut golden = Golden::default();
    golden.record(Ballot { has_had_successor: true, ..Ballot::default() });
    insta::assert_snapshot!(golden);
}

#[test]
fn an_entry_with_a_later_field_or_command_is_refused() {
    let known = Proposal { command: Command::Barrier, id: UNIQUE, time: None }.encode(Format::OLDEST);
    assert!(Proposal::check(&known).is_ok());
    let later_field = oncekv_types::format::encode(&(Command::Barrier, UNIQUE, None::<EntryTime>, 1));
    let later_command = oncekv_types::format::encode(&([99], UNIQUE));
    for (bytes, words) in [(later_field, "field from a later format"), (later_command, "unknown enum variant 99")] {
        assert!(Proposal::check(&bytes).unwrap_err().to_string().contains(words));
    }
}

#[test]
fn edits() {
    let extension = |dropped| Extension {
        patch: "end 0 0\n".into(),
        fingerprint: FINGERPRINT,
        unix_ms: 1,
        dropped,
        claimed_checksum: None,
    };
    let edit = EditCommand { body: FINGERPRINT, from: Some(UNIQUE), effect: Effect::Put };
    let mut golden = Golden::default();
    golden.record(WriteCommand {
        condition: condition(),
        ..WriteCommand::new(key(), Action::Edit(edit, put(COMPRESSED)))
    });
    golden.variants([
        Effect::Nothing,
        Effect::Refuse(Misfit::Absent),
        Effect::Extend(extension(Vec::new())),
        Effect::Extend(extension(vec!["d".into()])),
        Effect::Put,
    ]);
    insta::assert_snapshot!(golden);
}

#[test]
fn a_write_with_a_digest() {
    let (condition, idempotency_key) = (Condition::default(), Some("i".into()));
    let mut golden = Golden::default();
    golden.record(WriteCommand {
        condition,
        idempotency_key,
        digest: Some(7),
        ..WriteCommand::new(key(), Action::Delete)
    });
    insta::assert_snapshot!(golden);
}

#[test]
fn a_write_that_only_leaves_a_receipt() {
    let options = Some(oncekv_types::ReceiptOptions { request: Some(7), ..Default::default() }.into());
    let mut golden = Golden::default();
    golden.record(WriteCommand { options, ..WriteCommand::new(key(), Action::Nothing) });
    insta::assert_snapshot!(golden);
}

#[test]
fn a_write_with_a_brief_key() {
    let brief = Some(oncekv_replication::BriefKey {
        text: "".into(),
        ..oncekv_replication::BriefKey::new(&key(), "a".into(), 1)
    });
    let mut golden = Golden::default();
    golden.record(WriteCommand { brief, ..WriteCommand::new(key(), Action::Delete) });
    insta::assert_snapshot!(golden);
}

fn holder() -> oncekv_wire::Holder {
    oncekv_wire::Holder { batch: oncekv_types::BatchId(UNIQUE), home: key() }
}

#[test]
fn a_write_that_carries_a_batch() {
    use oncekv_replication::{BatchCommand, BatchPhase};
    let batch =
        BatchCommand { holder: holder(), phase: BatchPhase::Stage, clauses: vec![oncekv_wire::Clause::new(key())] };
    let mut golden = Golden::default();
    golden.record(WriteCommand::new(
        key(),
        Action::Stage { put: put(Form::Plain).unwrap(), batch: batch.clone().into() },
    ));
    let borrow = BatchCommand { phase: BatchPhase::Borrow, ..batch };
    golden.record(WriteCommand::new(key(), Action::Batch(borrow.into()))).variants([
        BatchPhase::Stage,
        BatchPhase::Prepare { waits: true },
        BatchPhase::Commit { prepared: vec![span()], generation: Generation(1), had_by: None },
        BatchPhase::Commit { prepared: vec![span()], generation: Generation(1), had_by: Some(Stamp(3)) },
        BatchPhase::Refuse(oncekv_types::BatchOutcome::GuardFailed),
        BatchPhase::Borrow,
        BatchPhase::Extend,
    ]);
    insta::assert_snapshot!(golden);
}

#[test]
fn the_commands_of_a_mirror() {
    use oncekv_types::{Mirrored, Stamp, Stamped, Stamps, Ticket};
    let (ticket, mirrored) = (Ticket { seen: Stamp(1), replaces: Some(Stamp(2)) }, Mirrored::with_base(UNIQUE));
    let mirror = oncekv_replication::MirrorCommand { ticket, stores: Some((UNIQUE, mirrored)) };
    let mut golden = Golden::default();
    golden.record(WriteCommand { mirror: Some(mirror.into()), ..WriteCommand::new(key(), Action::Delete) });
    golden.record(Stamped { mirrored: Some(mirrored), ..Stamped::default() });
    golden.record(Stamps { mirror_fence: Stamp(3), ..Stamps::default() });
    insta::assert_snapshot!(golden);
}

#[test]
fn the_commands_that_keep_and_erase_versions() {
    let (mut golden, keep) = (Golden::default(), oncekv_types::Keep::default());
    let (erases, searched) = (
        oncekv_types::VersionId::Null,
        Searched { up_to: oncekv_types::Stamp(1), found: Some(key()), ..Searched::default() },
    );
    golden.record(WriteCommand {
        keep: Some(keep.into()),
        searched: Some(searched.into()),
        ..WriteCommand::new(key(), Action::Erase(erases))
    });
    golden.record(SpanDeletion { step: span(), found: span(), idempotency_key: "once".into(), keep: Some(keep) });
    insta::assert_snapshot!(golden);
}

#[test]
fn a_rewrite_on_the_base_of_another_version() {
    let mut golden = Golden::default();
    golden.record(WriteCommand::new(key(), Action::Rebase { put: put(Form::Plain).unwrap(), lender: key() }));
    insta::assert_snapshot!(golden);
}

#[test]
fn the_delays_of_writes() {
    let (mut golden, delays) = (Golden::default(), oncekv_types::CommitDelays::of(3..=7, 4));
    golden.record(oncekv_types::Stamps { delays: Some(delays.clone()), ..Default::default() });
    golden.record(oncekv_types::Stamps { own_delays: Some(delays), ..Default::default() });
    insta::assert_snapshot!(golden);
}

#[test]
fn the_blind_spans_of_a_range() {
    let (mut golden, mut blind) = (Golden::default(), oncekv_types::BlindSpans::beginning_at(5000));
    blind.add(blind.until(6000, Stamp(7)));
    golden.record(oncekv_types::Stamps { blind: Some(blind), ..Default::default() });
    insta::assert_snapshot!(golden);
}

#[test]
fn the_purge_of_a_folder() {
    let (mut golden, mut stamps) = (Golden::default(), oncekv_types::Stamps::default());
    let span = oncekv_types::Span::prefix(oncekv_types::Key::user("users/ada/").unwrap());
    let folder = Some(oncekv_types::FolderDigest::around(&span));
    stamps.erase_in(folder, &oncekv_types::Tombstone { stamp: Stamp(7), ..Default::default() });
    golden.record(Command::EraseTombstones { keys: vec![key()], up_to: Stamp(7), folder });
    golden.record(oncekv_types::Stamps { marks_all_bases: true, ..stamps });
    insta::assert_snapshot!(golden);
}

#[test]
fn an_erasure_that_leaves_a_tombstone_keeps_its_bytes() {
    let mut golden = Golden::default();
    golden.record(Searched { leaves_tombstone: true, ..Searched::default() }).record(key().destroyed(UNIQUE.digest()));
    insta::assert_snapshot!(golden);
}

#[test]
fn an_erasure_that_names_older_versions() {
    let mut golden = Golden::default();
    golden.record(Searched { unnamed: Some(vec![key()]), ..Searched::default() });
    insta::assert_snapshot!(golden);
}

#[test]
fn an_erasure_that_would_name_too_many() {
    let mut golden = Golden::default();
    golden.record(Searched { has_too_many_unnamed: true, ..Searched::default() });
    insta::assert_snapshot!(golden);
}

#[test]
fn a_copy_s_rows_are_staged() {
    let (mut golden, row) = (Golden::default(), oncekv_types::Row { version: UNIQUE, ..Default::default() });
    let blob = oncekv_types::Blob { version: UNIQUE, fingerprint: FINGERPRINT };
    let edit = Some(oncekv_replication::RowEdit { blob, patch: "0 1 0\n".into(), fingerprint: FINGERPRINT });
    let (base, lender) = (Some(oncekv_types::Mirrored::with_base(UNIQUE)), Some(key()));
    let stage = StageCommand { ticket: Stamp(1), round: 2, row: Some(row), put: put(COMPRESSED), base, lender, edit };
    golden.record(WriteCommand::new(key().staged_row(None), Action::StageRow(stage.into())));
    let (format_4, resumed, rules, run) = Default::default();
    let (cluster, skips_tombstones, tracks_histories) = (ClusterTime(1), false, true);
    golden.record(EntryTime {
        cluster,
        unix_ms: 2,
        skips_tombstones,
        format_4,
        resumed,
        rules,
        run,
        tracks_histories,
        notes_blind_spans: false,
    });
    insta::assert_snapshot!(golden);
}
