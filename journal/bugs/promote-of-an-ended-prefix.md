# `--promote` succeeded for an ended mirror, while another wrote the same keys

**Found by** a check of the mirror under faults, in release 0.5.0.

**How it showed.** The mirror had been narrowed. It revived 20 keys that clients deleted after the promotion.

**Cause.** `--promote` looked only at its own prefix's plan.

**Fix.** It fails while a mirror of a longer or a shorter prefix runs.

**Test.** `a_prefix_is_not_promoted_while_another_mirror_writes_its_keys`.
