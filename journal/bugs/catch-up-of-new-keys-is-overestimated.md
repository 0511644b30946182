# The status overestimated a catch-up while new keys took all of the disks

**Found by** `a_refill_and_a_catch_up_of_new_keys_end_in_time_though_saves_take_all_of_the_disks`: 37 of 368 looks were wrong, and one in ten may be. No release had it.

**How it shows.** A node returns after a minute, while clients put new keys as fast as the disks allow. Some estimates of `repair_seconds_left` are off by more than a factor of two.
Those that were read were too high, mostly in the last 20 s. These are of 16 seeds:

| Commit | Wrong estimates of the catch-up | Of a refill beside overwrites |
|---|---|---|
| `8f77300e` | 77 of 1,735 | 78 of 1,341 |
| `ef04ce37` | 225 of 1,574 | |
| `4869cfd9` | 155 of 1,582 | |
| `cc39eb95` | 190 of 1,575 | 30 of 1,354 |
| With the room [counted once](restarted-node-s-room-is-spent-twice.md) | 81 of 1,797 | |

**Cause.** A bisection with 12 seeds found `345a79e8`: 98 of 1,332 before it, and 186 of 1,140 with it. It counted twice what a lagging voter had taken, and its only effect is to hold puts back.
So the clients were slowed once that sum neared the voter's room, and the catch-up then ended sooner than its pace had foretold. That last step is inferred, and was not traced.
The commit had been undone for another reason, after the last of these measurements.

**Wrong guesses.** That four seeds had only been drawn anew. Then `4869cfd9`, which changed when a disk counts as stalled. Then that `RepairClock`'s constants don't suit new keys.

**What is left.** A split gives each half of a range half of its missed bytes, whichever has them. So the count can jump as a copy ends.

**Test.** `a_catch_up_is_estimated_to_a_factor_of_two_though_new_keys_take_all_of_the_disks` allows one wrong look in ten again, on 16 seeds.
