# Copying rules

## The problem

`restore` and `mirror` each judged one prefix's record at a time, in a way of their own. But a key's fate depends on the whole table. Leave out an exemption or a bucket's versioning, copy
the wider rule, and the target deletes what both sites meant to keep. Eleven bugs of release 0.5.0 were of this kind.

## The choice

One judge (`backup/rules/`) works out the whole new table. It compares the new table with the old one for each span that some prefix or lifecycle marks out, by asking the leaders' own
functions about a few values and versions. A span may become harsher only if the target has no data of its own there, and then no harsher than at the source. Otherwise a change that
bears on it is taken back, and all is judged again. A prefix's rule and its bucket's settings count apart, since different people set them.

| Option | Why not, or why |
|---|---|
| Compare the rules' fields | A second copy of how rules rank. The old one knew nothing of versioning, or of the date from which an expiry holds |
| Write the table in one request | It needs a new route at the target. An order of single swaps is as safe: what hides a wider rule comes first and goes last. A seeded test checks each step of 5,000 pairs of tables |
| Store an origin in each rule | It needs a new format. The notes that the mirror and the standby have anyway keep a digest of each copied setting, and any other is the site's own |

## Cost

Commands fail that used to warn. A standby of 0.5.0 has no digests, so its rules count as its own until they have once been equal to the source's. After a switch, the first site's versions are
its own, so a shorter `for` needs `--overwrite` once. A mirror whose key is no admin's still only warns that it copies no rules, unless the target's delete what the source keeps.
