# A mirror that began in an outage exited, or copied nothing

**How it showed.** A process that started while the source had no majority exited. And under constant faults, no key was copied for three minutes.

**Cause.** Only a process that had run already tried again. A new mirror was one part, whose passes and splits both need every one of its ranges at both sites.
That this caused the three minutes is inferred: it stayed one part throughout.

**The fix.** A process waits from its start, unless it has `--once`. A new mirror's parts are noted with its plan, from the source's routes alone.

**Tests.** `a_mirror_that_starts_while_its_source_is_down_waits_for_it` and `a_new_mirror_of_several_ranges_begins_with_several_parts`.
