# An owner's copy could fill the cluster's table of rules

**Who found it.** A check of the lock, before its release.

**How it showed.** An owner's key gave its own prefix 8,323 rules, as a copy's settings. An admin's `rule set` then got 400.

**Fix.** Only an admin's copy may take the table past half of its 2 MiB.

**Not chosen.** Requiring an admin key would stop a tenant's mirror at each change of its source's rules. An owner can already destroy its versions, and give its values their own expiry.

**Test.** `an_owner_s_copy_leaves_admins_room_for_their_rules`.
