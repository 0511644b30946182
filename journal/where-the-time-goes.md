# Where the time goes, on 120 machines

## The question for separate machines

The main job last ran at full size [on machines of four cores](peak.md), four releases ago. Do 120 nodes of eight cores take 400,000 whole autosaves a second with default settings, so with TLS? What do the machines wait for, and which are last?
One machine can't say: its nodes share cores, never differ, and have a few peers where these have 80.
