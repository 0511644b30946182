# A save in a batch was stored whole

**Found by** a case that saves drafts beside a counter, under a rule that keeps all versions.

**How it showed.** A version took twenty times the room that it takes after a plain put.

**Cause.** A batch stages each value under a hidden key, and the encoder looked for a base under that.

**Fix.** The staged key shares the base of the key that the value is for. [The design](../shorter-puts.md#saves-in-a-batch) has the choices.

**Tests.** The stories in `batches/saves.rs`. The simulator's batches have drafts and edits.
