//! Batches, and what their leaders tell each other.

use crate::requests::value;
use oncekv_golden::{Golden, samples::*};
use oncekv_types::{
    Action, Batch, BatchId, BatchOutcome, ClusterTime, Misfit, NameHash, Operation, Patch, Permit, RangeId, Source,
    Term,
};
use oncekv_wire::{Clause, Deed, Holder, NewValue, Prepare, Ruling, Section};

pub fn batch() -> Box<Batch> {
    Box::new(Batch {
        operations: vec![Operation { key: key(), condition: condition(), action: Action::Delete }],
        guards: vec![(key(), condition())],
        idempotency_key: Some("i".into()),
        digest: 1,
        options: Some(Box::default()),
        permit: Some(Permit { table: NameHash::of("t"), serial: 2, record: NameHash::of("r"), tenant: None }),
    })
}

pub fn holder() -> Holder {
    Holder { batch: BatchId(UNIQUE), home: key() }
}

pub fn prepare() -> Box<Prepare> {
    let clause = Clause {
        key: key(),
        operation: Some(3),
        is_source: true,
        condition: condition(),
        deed: Deed::Delete,
        read: Some(UNIQUE),
        is_transfer: false,
        marks_base: false,
        moves_to: None,
        keep: None,
        read_version: None,
    };
    let section = Section {
        clauses: vec![clause],
        values: vec![NewValue { clause: 4, value: value(), attributes: attributes() }],
    };
    let (expiry, tenant) = (Some(ClusterTime(5)), Some(NameHash::of("r")));
    Box::new(Prepare {
        range: RangeId(1),
        term: Term(2),
        holder: holder(),
        section,
        waits: true,
        expiry,
        tenant,
        is_bulk: false,
    })
}

#[test]
fn batches() {
    let (mut golden, source) = (Golden::default(), Source { key: key(), condition: condition(), shared: Some(UNIQUE) });
    golden.variants([
        Action::Put { value: value(), attributes: attributes() },
        Action::Edit(Patch { edits: value(), reach: Default::default(), claims: Vec::new(), put: None }),
        Action::Delete,
        Action::Check,
        Action::Copy(source.clone()),
        Action::Move(source),
    ]);
    golden.variants([
        BatchOutcome::Applied(BatchId(UNIQUE)),
        BatchOutcome::ConditionFailed { operation: 1, is_source: true, current: Some(UNIQUE) },
        BatchOutcome::Misfit { operation: 1, misfit: Misfit::InPieces },
        BatchOutcome::TooLarge { operation: 1 },
        BatchOutcome::GuardFailed,
        BatchOutcome::IdempotencyMismatch,
        BatchOutcome::TooManyVersions,
    ]);
    golden.variants([
        Deed::Keep,
        Deed::Delete,
        Deed::Give(Some(UNIQUE)),
        Deed::Take(key()),
        Deed::Lend(Some(UNIQUE)),
        Deed::Share(key()),
        Deed::Borrow(key(), crate::requests::item().into()),
        Deed::Extend(key(), crate::requests::item().extension("1 2 3\nabc".into(), 4, 0).into()),
    ]);
    golden.variants([Ruling::Committed, Ruling::Open, Ruling::Aborted]);
    golden.record(key().staged(1, &oncekv_types::Span::all()).unwrap());
    golden.record(oncekv_types::Stamps {
        intents: 1,
        rules: 4,
        has_had_expiries: true,
        last_move: oncekv_types::Stamp(3),
        bases_stay_until: Some(ClusterTime(2)),
        ..Default::default()
    });
    golden.record(oncekv_wire::Op::ConfirmPart(UNIQUE, Some(vec![BatchId(UNIQUE)])));
    golden.record(oncekv_wire::Reply::Part(UNIQUE, Vec::new(), None, Some([holder()].into())));
    golden.record(oncekv_types::Stamped { origin: Some(UNIQUE), ..Default::default() });
    insta::assert_snapshot!(golden);
}
