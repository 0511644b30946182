# `AES256` on encrypted devices

**Problem.** Ansible's `s3_object` asks for `AES256` by default, and OpenTofu, barman and django-storages do when told to encrypt. All got 501.
Echoing the header regardless would be a lie that an auditor relies on.

| Option | Cost | Verdict |
|---|---|---|
| Encrypt blobs, journal and index in the node | About 3,000 lines and key management (a guess) | Not now. dm-crypt covers the same files, and the temporary ones |
| Each front end looks at the nodes' flags for each request | A few lines | Nothing would keep an unencrypted node out a minute later |
| A record in the system range, and placement avoids nodes without the flag | A new case in every planner | A node that has replicas, and restarts without the setting, still takes entries |
| **Spread it as a format is spread** | One field in `Formats` | Chosen |

`Formats` already reaches every node, is stored in its identity, only rises, and is compared in each greeting. So a node without the setting is
turned away by the same lines as a release that is too old, and placement needs no rule about data at all.

It takes two steps, as a format does. Placement says `Required` once every member has the flag, and `Active` once each has stored that. With one step, a node could join
through a member that has yet to hear, and get replicas after a client was promised `AES256`. Now such a node is a member that lacks the flag, so the second step waits.
A node ends the links of such peers before it stores the first step.

The requirement begins when the last node gets the setting, not with the first request for `AES256`. Answers report `AES256` for all objects, and that is a promise too.

**Not tried.** The machine's kernel has no device mapper, so the check of `/sys` has passed only a tree that a test made. The simulator doesn't draw the setting:
it changes no entry, and greetings' formats are compared in `host`, which tests with real processes cover.
