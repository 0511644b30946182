# One receipt decides a call

## The problem

Up to format 4 the store compared only versions, and a receipt kept only an outcome. So S3's retries were a protocol of writes that were meant to fail.

- `If-Match` took up to 16 rounds, each a read and a write under an idempotency key of its own.
- A refusal was a put on the condition of version zero. It was read back by comparing the receipt's checksum with those of ten error names.
- An edit of a value in pieces, and a change of a bucket, each had rounds of their own.

Receipts appear in 54 of the first 277 entries in `bugs/`. The first seeds [with front ends](front-ends-in-the-simulator.md) found [two more](bugs/retry-gets-another-refusal.md).

## The design

| In format 5 | It replaces |
|---|---|
| A condition may name S3's ETags, or a date, and is judged as its entry applies | The rounds |
| A *tentative* write leaves a receipt only if it applies | The rounds of a copy onto itself, a completion, an edit of pieces and a change of a bucket |
| A receipt keeps a digest of the request, and the front end's answer | Guessing a refusal from a checksum, and a copy's ETag from its target |
| `Change::Nothing` leaves only a receipt, and `Request::Receipt` reads one | The writes on version zero, and a get with no room |

| Calls to the store for a put with `If-Match` and an invocation id | Format 4 | Format 5 |
|---|---|---|
| Applied | 2, and 2 more for each lost race | 1 |
| Refused | 3 | 1 |

A plain put's entry and receipt keep their bytes. A put whose condition fails now writes its value to the log also when it has no idempotency key, as one through the HTTP API does.

Settling is a write, and not a command of its own. That way it has a write's expiry, its permit, its place in the scheduler and the check for lost receipts, with no second copy of any.
We first gave it no key in its footprint, which was [wrong](bugs/receipt-read-overlooks-inherited-entry.md).

The store still compares bodies. With a digest of the whole request alone, the repeat of a copy would have got `Stored` without knowing that it was a repeat, and so the wrong ETag. Now it
gets a mismatch, and reads the answer. That read is paid only when the source has changed.

## A retry across the upgrade

One attempt may go in rounds and the next with one write, and a node may hear of format 5 a moment after another has.

| Option | Verdict |
|---|---|
| Read the old receipts first, and then write under a new idempotency key | An old attempt can apply between the two |
| First settle the old key, and then write under the new one | It is safe, but takes two writes for as long as an upgrade may be recent, which no node knows after a restart |
| Have the store check a second key | It would put one release's history into the log's meaning for good |
| **Write under the first key that format 4 would use** | Chosen. Whichever attempt is first leaves the receipt, and only one of format 5 has a digest of the request. So the others see which way the call goes |

It costs nothing but an odd name: a conditional call stays filed under the MD5 of `0 ID`. An attempt that meets the other way midway gets 503, and its retry the first answer.

We first let a client's own `Idempotency-Key` decide, since format 4 takes that before its rounds. [It doesn't on a full store](bugs/full-store-delete-across-the-upgrade.md).

## What was deleted, and what waits

Gone now: all that served nodes of 0.3.0 in S3's retries and in edits, which had a second name for each write; and the collector's five minutes for a leader that ignores guards. Outside the modules below, the files for conditions, retries and edits have 1,275 lines, where they had 1,349, and
no round among them.

`s3/format4.rs`, `large/format4.rs` and `node/format4/receipts.rs` have 387 lines, and go with format 4. So the product is longer until then. With them go the numbers in `access/registry.rs`, and `GetWithin`'s field `receipt`.

`s3/once/shared_ids.rs` stays. Its guesses about resends keep a documented promise.
