# A standby destroyed a null version that only one site had named

**Who found it.** The model of two sites, in a seed where nobody wrote at the standby.

**How it showed.** A key had two versions that were written under no rule. Once the newer was gone, a restore destroyed the older too, and exited 0. The source still had it.

**Cause.** Destroying a null version gives the next older one a name, at that site alone. A backup listed a null version by its date and a named one by its id, so the two sites' no longer matched.

**Fix.** A listing has both for each kept value, the second in the new field `alias`. `Pairing` goes by the id without its mark, and by the date only where one side may have been restored with no id.
Pruning and replays share it.

**Test.** `a_standby_keeps_a_null_version_that_only_one_site_has_named`.

**Wrong guess.** That a newer null version names the older one as soon as it is kept. It doesn't.

**Cost.** A date in the listing for each kept value, before compression. A listing of release 0.5.0 has none for a named version, so only its id can match.
