# A short manual

**Problem.** `docs/` had 70,600 words. A new user who followed it got a cluster with no zones, found nothing on laying out keys, and met the exact rules of `recover` and of S3's resends before the steps that they needed. A review counted about 135 terms of our own.

| Option | Result |
|---|---|
| Move only the pages for developers | Those and the pages of figures were about 23,000 words, which left 47,000. Most of the excess was rare cases inside the users' pages |
| Shorten every sentence | Not tried. The pages were already too dense to act on |
| Delete the rare cases | Rejected. Fault tests and the model of two sites judge by them |
| Split each topic in two | Chosen. The users' page has the task, the reference and the rule that is always safe. Its twin in `docs/internals/` has the exact rule, mostly word for word |

The users' pages came to 28,400 words, with a page for `import` and four additions: zones, key layout, what S3 lacks, and a checklist for a security review. The whole of `docs/` did not shrink, since a twin repeats a little of its page.

**Checks.** A script listed each number and each name in code type that the old pages had and the new ones lacked. It found about ten lost facts, which went back in, and comparing with `--help` found an option and three variables that no page had. Following the pages on six real processes with TLS showed two faults: `status` gave no way to see a node's zone, and a node whose flash is replaced fills up and refuses puts unless its drives are erased soon. The first got a column, and the second a sentence.

**Terms.** *Folder* meant both a node's files and a prefix of keys, and *batch* both a client's and the log's. The docs now say *data directory* and *log batch* for one of each. The users' pages no longer need cut, row, staged, tail, seal, retired or parked. Those that are names in the interface stay, and are defined where they first appear: point, vouch, founder, written off, stand-in, witness and kept version. The code's identifiers were not renamed.
