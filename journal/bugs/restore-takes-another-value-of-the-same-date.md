# A restore took another value for a kept version

**Found by** the second check of backups and the mirror.

**How it showed.** With a fixed `Oncekv-Modified`, a standby kept an overwritten value in place of its source's null version.

**Cause.** A value with no id was matched by its date alone.

**Fix.** Its bytes are compared too, which costs a read of each such value.

**Test.** `another_value_of_the_same_date_is_not_taken_for_a_kept_version`.
