//! A repeat gets its first answer, however slow its body is and however full the store.

use crate::{SIZE, world::*};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use oncekv_gate::Caller;
use oncekv_large::{Body, MAX_PUT_BYTES, Manifest, ReceiveError};
use oncekv_types::{Attributes, Change, Condition, Error, Outcome, Patch, Write};
use std::{convert::Infallible, sync::atomic::Ordering::SeqCst};

/// Puts as a front end does, with one idempotency key, and a body that takes this long.
async fn put(node: &Process, value: &Bytes, seconds: u64) -> Result<Outcome, Error> {
    let caller = Caller::default();
    let large = node.request(caller.clone()).keyed(&key(), Some("once".into()));
    let chunks = stream::iter(value.chunks(value.len().div_ceil(500))).then(async |chunk| {
        pass(seconds / 500).await;
        caller.renew_time();
        Ok::<_, Infallible>(value.slice_ref(chunk))
    });
    let body = Body::new(Box::pin(chunks), Some(value.len() as u64), MAX_PUT_BYTES).unwrap();
    let staged = match large.watching(large.receive(&key(), body, NoDigest)).await {
        Ok((staged, _)) => staged,
        Err(ReceiveError::Store(error)) => return Err(error),
        Err(other) => panic!("{other}"),
    };
    let write = |value, attributes, guard| {
        let (change, idempotency_key) =
            (Change::Put { value, attributes, modified_unix_ms: None, guard }, large.idempotency_key());
        large.write(Write {
            key: key(),
            change,
            condition: Condition::default(),
            idempotency_key,
            permit: None,
            options: None,
            brief: None,
            keep: None,
        })
    };
    staged.commit(Attributes::new(), write, |_| false).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_body_that_outlasts_a_receipt_does_not_undo_a_later_write() {
    // The other attempt is applied before this one begins, or while it is under way.
    for (size, other_after) in [(1000, 0), (SIZE, 0), (1000, 100), (SIZE, 100)] {
        let (node, value) = (Process::start(), bytes(1, size));
        let other = async {
            pass(other_after).await;
            let first = put(&node, &value, 0).await;
            node.delete(key()).await;
            pass(335).await;
            node.store().forget_receipts();
            first
        };
        let slow = async {
            pass(1).await;
            put(&node, &value, 1000).await
        };
        let (first, repeat) = tokio::join!(other, slow);
        assert!(matches!(first, Ok(Outcome::Stored { .. })) && repeat == first, "{first:?} {repeat:?}");
        pass(100).await;
        assert_eq!(node.store().keys(&oncekv_types::Span::all()), []);
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_body_is_refused_if_a_receipt_may_have_gone_unseen() {
    let (node, value) = (Process::alone(), bytes(1, 1000));
    for (outage_s, is_stored) in [(400, false), (100, true)] {
        let outage = async {
            pass(50).await;
            node.store().fail(Some(Error::Unavailable));
            pass(outage_s).await;
            node.store().fail(None);
        };
        let (answer, ()) = tokio::join!(put(&node, &value, 1000), outage);
        assert_eq!(answer.err(), (!is_stored).then_some(Error::Unavailable));
    }
}

#[tokio::test(start_paused = true)]
async fn a_large_repeat_needs_no_room() {
    let (node, value) = (Process::alone(), bytes(1, SIZE));
    let first = put(&node, &value, 0).await.unwrap();
    node.link.is_full.store(true, SeqCst);
    assert_eq!(put(&node, &value, 0).await, Ok(first));
    assert_eq!(put(&node, &bytes(2, SIZE), 0).await, Ok(Outcome::IdempotencyMismatch));
}

#[tokio::test(start_paused = true)]
async fn a_large_body_with_the_same_checksum_is_no_repeat() {
    let sealed = |seed| {
        let data = bytes(seed, SIZE);
        Bytes::from([&data[..], &oncekv_types::checksum(&data).to_le_bytes()].concat())
    };
    let (node, first, other) = (Process::alone(), sealed(1), sealed(2));
    assert_eq!(oncekv_types::checksum(&first), oncekv_types::checksum(&other));
    let stored = put(&node, &first, 0).await;
    assert_eq!([put(&node, &other, 0).await, put(&node, &first, 0).await], [Ok(Outcome::IdempotencyMismatch), stored]);
}

#[tokio::test(start_paused = true)]
async fn an_edit_of_pieces_whose_body_outlasts_its_receipts_is_not_applied_again() {
    let node = Process::alone();
    let put_in_pieces = async || {
        let large = node.request(Caller::default());
        let bundle = large.open_bundle(&key(), &key()).await.unwrap();
        let runs = vec![large.write_bytes(&key(), bundle, 0, "text".into()).await.unwrap()];
        node.commit(large.stage(bundle, Manifest { runs }), Condition::default(), None).await.unwrap();
    };
    let append = async |seconds| {
        let (change, idempotency_key) = (Change::Delete, Some("once".into()));
        let write = Write {
            key: key(),
            change,
            condition: Condition::default(),
            idempotency_key,
            permit: None,
            options: None,
            brief: None,
            keep: None,
        };
        let large = node.request(Caller::default()).for_edit(&write);
        let body = async {
            pass(seconds).await;
            node.store().forget_receipts();
            Ok::<_, ReceiveError<Infallible>>(Patch::new("end 0 1\n!".into(), Default::default()).unwrap())
        };
        large.edit(write, large.watching(body).await.unwrap()).await
    };
    put_in_pieces().await;
    let first = append(0).await;
    assert!(matches!(first, Ok(Outcome::Stored { .. })) && node.get().await == "text!", "{first:?}");
    put_in_pieces().await;
    assert_eq!((append(700).await, node.get().await), (first, "text".into()));
}

#[tokio::test(start_paused = true)]
async fn a_repeated_batch_with_a_large_put_gets_its_first_answer_from_a_full_store() {
    use oncekv_types::{Action, Batch, BatchOutcome, Operation, Value};
    let node = Process::alone();
    let put = Action::Put { value: Value::new(bytes(1, super::SIZE)), attributes: Default::default() };
    let batch = Batch { idempotency_key: Some("once".into()), ..Batch::new(vec![Operation::new(key(), put)]) };
    let first = node.large.batch(batch.clone()).await;
    assert!(matches!(first, Ok(BatchOutcome::Applied(_))), "{first:?}");
    node.link.is_full.store(true, std::sync::atomic::Ordering::SeqCst);
    assert_eq!(node.large.batch(batch.clone()).await, first);
    assert_eq!(node.large.batch(Batch { digest: 1, ..batch }).await, Ok(BatchOutcome::IdempotencyMismatch));
}
