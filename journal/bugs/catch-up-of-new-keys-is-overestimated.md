# The status overestimates a catch-up while new keys take all of the disks (open)

**Found by** `a_refill_and_a_catch_up_of_new_keys_end_in_time_though_saves_take_all_of_the_disks`, once other changes had drawn its four seeds anew: 37 of 368 looks were wrong, and one in ten may be.

**How it shows.** A node returns after a minute, while clients put new keys as fast as the disks allow. Over 16 seeds, 190 of 1,575 estimates of `repair_seconds_left` were off by more than a factor of two.
Those that were read were too high, mostly in the last 20 s. Beside overwrites, 30 of 1,354 estimates of a refill were off.

**Cause.** Not traced. `RepairClock` expects the rest to go 1.4 to 2 times slower, as it does when keys are overwritten, and here few are.

**Why it is open.** Only the figure is wrong. Its constants serve six other stories, so a change needs many seeds of all.

**Test.** That story is expected to fail for the time that the catch-up takes. It checks these estimates after that, so not until it is fixed: at 12% against 10%, four seeds would pass or fail by luck.
