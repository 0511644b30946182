# Lawful requests took a node to 2 GiB

**Found by** the round's opening check of the store.

**Cause.** Memory was charged by the bytes on the wire, and some requests hold far more than that.

| How it showed | Why | Fix |
|---|---|---|
| 1,994 MiB from one batch | 8 KB of short attributes take 300 KB as a map, and a batch had 1,000 of those, several times over | A batch's puts may have 100,000 attributes in all. The index keeps a record with over 32 in its encoded form, so copies and moves need no limit |
| 1,071 MiB from one `rm -r` | A step kept 8,000 such maps | The same, and a step ends after 16 MiB of rows |
| 1,937 MiB from 64 renames at once | Each batch loaded all the range's intents, to find its own | They are filtered as they are read |
| 873 MiB from 512 batches of 50 KB | Each operation takes about 2 KB while it runs | A front end runs 64 MiB of operations at a time, and a leader counts those that peers send it |
| 556 MiB for 13,800 waiting readers | Each gave up the seat that stands for its buffers, and kept the buffers | There are 10,240 seats for them, and none while memory is short |

**What was rejected.** Attributes as one shared buffer everywhere. That would need no limit, but the type is the Rust client's too, and programs use it as a map. [A later fix](batch-of-many-attributes-stalls-leader.md) took that way after all, and removed the limit.

**Cost.** Crowds of batches and of waiting readers get 429 sooner. A batch that has to wait is parsed twice. A record with many attributes is decoded at each lookup.

**Tests.** In the crate `http`, `batches_are_counted_by_their_operations_however_short_their_bodies`. In `storage`,
`a_record_with_many_attributes_takes_little_more_memory_than_their_text`. In `gate`, `a_reader_waits_only_if_it_has_a_seat_and_memory_is_not_short`. No test measures the filtering of intents.
