# Keys first

**Status: built and simulated, not shipped.** The last section lists what it lacks.

## The question

With one machine down, each of its ranges has two voters of three. A second
failure stops every range that the two machines share. Placement waits for
`repair.after` before it copies, because a machine that returns within minutes
should not cost a copy of all its values. Can the third vote come back sooner
than the values?

## The design

Large values are most of a range's bytes, and a vote needs only the keys.

1. A range with fewer than three voters beside a suspended member whose node is
   down gets a **stand-in** (`Member::stands_in`, format 5). Placement orders the
   addition without a removal. It orders none for a node that stopped cleanly,
   while repair is paused or held, or for a lost zone.
2. The stand-in copies the keys as a learner and is promoted like any other. It
   stores every new value, and defers the old ones.
3. It defers only while exactly one member is suspended and two other voters are
   full. A second failure therefore starts the fetch at once.
4. If the suspended member returns, the stand-in goes, and no value was copied.
5. At `repair.after` placement removes the dead member. That is the signal to
   fetch, so whatever holds repair back holds the fetch back too.
6. **No member goes unless two voters that are not stand-ins stay**
   (`keeps_two_copies`). This keeps a drain from taking a value's last holder.
7. The leader clears the mark when the stand-in reports that it lacks nothing. A
   stand-in that is elected hands the lead over.
8. A range with a stand-in is not balanced, moved or merged.

## Evidence

`crates/model/src/values.rs` explores failures, returns, drains and promotions.
No confirmed value is lost in its 110,769 states (9.2 million without symmetry),
and each of its three deliberate flaws loses one. It is pessimistic: a voter may
commit a change of members while it lacks a value.

Five stories in `stand_ins.rs` pass on 12 seeds each: a second failure, a return
that copies no value, the fetch at `repair.after`, and the last holder of a value
failing or being drained before the fetch. The stories have not been run against
deliberately broken code. 1,000 random runs pass; a stand-in voted in 43.

On twelve nodes as processes, one died and a second was cut off 75 s later. In one
run, 0 of 103 ranges were unavailable and 0 of 7,000 requests failed.

## What building it showed

- A learner added for balance and a stand-in waited for each other. Hence rule 8.
- An entry that only clears the mark must not reach Raft as a change of voters.
- A stand-in that has been retired must not start to fetch.
- With three full voters the suspended member must go. Otherwise `status` says
  HEALTHY while `verify` finds a replica that is behind.

## What it lacks

- Deferred values come through the loop that repairs damaged values. That loop
  has no copy budget and gives no estimate of the time left.
- Placement reserves no room for the deferred bytes.
- `can-stop` does not count a stand-in's vote. `recover` and `verify` do not know
  that a stand-in may lack values.
- S3 answers 500, not 503, for a value whose only holder is down.
- A golden sample of the new field, the manual, and a run of placement's own tests.
- Any measurement at scale.
