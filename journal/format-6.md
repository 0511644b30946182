# Format 6, and working beside two releases

**The problem.** Many fixes of this round have to store or send something new. By [our own rule](one-earlier-release.md) a release works beside just the one before it, so 0.6.0 would drop format 4.

| Option | Why, or why not |
|---|---|
| Raise folders to format 5 at a full stop, and delete what serves format 4 | That is about 60 checks of the format. But a folder that was replaced before format 5 is known by never having stored it, so raising each folder by itself would let those back in. Nor was this the time to delete code under a hundred fixes |
| Keep format 4, and refuse links with 0.4.0 | It deletes little, and a cluster can still go back to 0.4.0 with a full stop. Seven bugs of mixed clusters would have been hidden, and not fixed |
| **Keep both, and test beside both** | Chosen. `finish-upgrade` goes from 4 straight to 6, since every check asks for "at least" |

The frame came first, with nothing in it, so that no fix had to wait. `cargo xtask releases` upgrades from the real 0.4.0 and 0.5.0, and soaks beside each.

Format 6 is still open, and has no sample folder yet.
