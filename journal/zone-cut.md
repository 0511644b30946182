# Losing a zone at the peak

## The question for separate machines

Do 12 machines of eight cores take 40,000 whole autosaves a second with a p99 under 50 ms, and 120,000 as edits? When a zone is then cut off for a
minute, is the p99 under 100 ms again within 10 s, and does its return bring a second spike?

Processes on one machine can't say. With `bench/zone_cut.py`, six nodes on four cores take a twentieth of that rate, and the nodes that stay get the cores of
those that are cut off. Twelve is the least size at which a zone has several nodes and a node has only some of the ranges.
