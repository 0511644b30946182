# A restore stored access keys and expiries that the cluster's format lacked

**Found by** the round's opening check of backups and upgrades.

**How it showed.** In the middle of an upgrade from 0.4.0, a restored key with `--expires` worked for ever, and a restored owner's key made the old nodes refuse every
stored key. A restored value with an expiry was served for good.

**Cause.** The format was checked at each feature's own route, and a restore comes by another. 0.4.0 drops the fields that it doesn't know when it next writes the
table, and can't parse the role. A range notes that it has had an expiry only from format 5 on.

**Fix.** The check stands where the record is stored. Every access key goes through `Access::add_keys`, which asks the record for its format. That names each field, so a new one
doesn't compile until it has a format. A put is checked for its final attributes, and not for its header.

**Stored data.** A dropped field is gone. The changelog asks to restore such values again, and to replace such keys. To find the values would take a walk of every range by each new leader, which the note exists to avoid.

**Tests.** `unfinished_upgrade.rs`; both were seen to fail. **Cost.** One lookup among a put's attributes. Such a restore now fails until `finish-upgrade`.
