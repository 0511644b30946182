# One forced recovery turned the simulator's checks off for every key

**Found by** the round's opening reading of the checks.

**How it showed.** It hid no known bug. After any `ForceRange`, the checks of stamps, dates and tombstones were off for the rest of the run, and the loss or return of any
earlier kept version was excused, also in ranges that had lost nothing. Besides, a plain put could get `Unchanged`, `NotMirrored` or an edit's refusal.

**Cause.** One flag, and one time, stood for all keys.

**Fix.** Each excuse has the span of its `ForceRange`. Each of those refusals is accepted only for the kind of write that can get it. Seeds 0 to 299 and the stories pass as they were.

**Still too wide.** A refused `ForceRange` excuses its span, since a refusal may come after the range has been refounded. Batches leave the record after a recovery. Any read may get any error, and any write `TooManyVersions`.
