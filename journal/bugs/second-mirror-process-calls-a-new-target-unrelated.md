# A second process of a new mirror said that the target had diverged

**Who found it.** The simulator's runs with two sites, before the release.

**How it showed.** Two processes began together on an empty target. One ended with "it has keys, and no record that they came from this source".

**Cause.** It had read that there was no plan. Before it looked for keys, the other had written the plan, and had staged some.

**Fix.** It reads the plan again before it says so.

**Test.** None but those runs. Seed 12048 showed it then.
