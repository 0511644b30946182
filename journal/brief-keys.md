# Sending a plain put again, without a receipt for each

## The problem

When a machine died silently, about 0.5 s of its saves failed as "outcome unknown", with most of their time unused. At 400,000 a second that is 1,700 saves a death.
The Rust client talks straight to the leader, so no live node knew what it had sent. With `exactly_once()` none failed.

## Options

| Option | Outcome |
|---|---|
| An idempotency key on every write | Correct, and the first choice. But 8 KiB puts fell from 52,400 to 34,300 a second with one. A node would hold 3 to 7 million receipts, a purge would stop splits for 12 minutes, and after `recover` no save would be taken for six |
| Read the key, and see whether the put is there | Unsafe: another write may have replaced it, and the first attempt may still come |
| The node tells the client its attempt's version before it proposes | Most failed saves were sent after the death, and are told nothing |
| The client names the version, and one leader's term | A client that reuses a version would break what blobs rest on. It also can't settle an attempt whose leader is alive |
| **A key that replicas remember in memory; only a resend leaves a receipt** | Chosen |

## How it works

The client marks each attempt `first` or `again`, and labels both with the time of the attempt that is in doubt.

- A first attempt's entry has the key, and leaves no row. Each replica notes its outcome in memory as it applies.
- A leader that gets a resend looks there, and among its unapplied entries. If it finds nothing, it must know that it would have. So a range keeps the latest time that it has applied, and a replica
  keeps what that was when it began to apply. A node keeps the latest time that it has forgotten. A resend that is later than both marks is new. Any other gets 504.
- A resend leaves a receipt. A leader proposes no write whose key has one, so a first attempt that comes late does nothing.

The times are only labels: safety needs no clock to be right. One that is far ahead would raise the marks above other clients' writes, so such a write gets an ordinary receipt.

A node of 0.4.0 ignores the mark, and so does a leader before format 5. They keep a receipt, which is as safe.

## Measured

Twelve nodes at 60% load, three silent deaths in turn, one run on a busy machine: 0 of 14,848 saves failed. The longest took 2.5 s, most of it until the range had a leader again.
With quicker elections, 0 of 14,548 failed, 35 took over 1 s, and the longest 1.7 s.

Through a live node's HTTP and S3, with no retries, four pauses of another node failed 0 of 26,014 saves. The longest took 1.6 s.

Three nodes took 30,000 puts of 8 KB from this client and from 0.4.0's, which sends no key, five times each in turn. Both cost them a mean of 8.0 s in user code, but runs differed by up to 17%.
But at saturation on a quiet 32-core machine, this client reached 50,200 such puts a second and 0.4.0's 58,000. A profile is flat. The leader's look for a receipt, which is two reads of the index and a hash on the loop, was the first suspect. [It is gone](cpu.md), and the two clients are now level.
In format 4 each such put leaves a receipt, at the first option's price. `at_most_once()` avoids that.

## What is left

A node remembers 50,000 to 100,000 writes, which is 5 s or more at the target's rate. A resend gets 504 if it comes later, or if every surviving replica has restarted, split or merged since the first attempt.
That 504 has its own code, `outcome_forgotten`. At first it didn't, and the client asked again until its timeout.
