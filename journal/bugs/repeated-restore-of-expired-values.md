# Running a restore again left extra markers, or failed, for values that had expired

**Who found it.** The round's third check of the operator's tools, as a lead.

**How it showed.** After a killed restore, a standby had a marker beneath some values for good. Once, the second run failed for four keys that "had a value other than the backup's".

**Cause.** The first run's copy had expired. The second put it again, which took it from beneath its marker, and it expired again. And a value that expired between its look-up and its download counted as another.

**Fix.** A value that is due is not put if it lies just beneath a marker that came after its time. A value that goes during the comparison is put again.

**Wrong guess.** That `every` had a part in it.

At first that left out values over 16 MiB, which can be read only once. But none of such a value has been read by then, so it is put too.

**Tests.** `a_value_that_has_expired_since_it_was_restored_gets_no_second_marker` and `a_value_that_goes_just_before_it_is_compared_is_restored`.

**Cost.** One scan for each value with an id that is due already, and one for each key that has another value.
