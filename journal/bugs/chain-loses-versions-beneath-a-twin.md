# A chain lost the versions between a value and its restored copy

**Who found it.** The model of two sites, in two of its first 45 seeds.

**How it showed.** A value from before a rule was brought back with `restore --overwrite`, so that its key had it twice. A later chain then gave an empty cluster only the older of the two,
and exited 0. If there were versions between them, it left those out and failed, and no option restored them.

**Cause.** Such a value may have been restored with no id, so a replay knows it by its date and bytes. It took the older twin, which it had just written from an earlier archive, for the newer.
Nothing can be put beneath a version that is there.

**Fix.** A replay counts the versions of that date which the backup has beneath this one, and passes over as many of the cluster's.

**Test.** `a_chain_restores_the_versions_between_a_value_and_its_restored_copy`.

**Wrong guess.** One seed's chain went from one site to the other and back, which seemed to have put its archives' versions out of order.

**Cost.** None. The archives have every version, so old chains restore whole now.
