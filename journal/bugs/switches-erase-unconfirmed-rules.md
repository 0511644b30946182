# Switches erase the rules of a site that has lost nothing

**Found by** the round's second check of the operator's tools.

**How it showed.** A mirror's target was recovered, and the mirror mended it. The sites were switched and switched back, each with exit 0 and no warning, and `rule confirm` was run only then.
Both sites had lost every `--expire` and `--for` for good. By reading, lifecycles go too, and so do a recovered source's rules at its first switch.

**Cause.** `copy_settings` (`http/src/copy/settings.rs`) gives unconfirmed rules without all that deletes, and doesn't say so. The other site takes those for its own at its promotion, and the mirror back then replaces the originals.
A restore names such an omission, and fails.

**Open.** `cases/switches-erase-unconfirmed-rules.py` shows it.
