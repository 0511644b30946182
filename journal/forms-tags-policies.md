# Forms, tags and public reads

**Problem.** Finished applications need these three, and their users can't change the code. Two are new ways in, and the third changes a stored object.

## A form becomes a put

| Option | Verdict |
|---|---|
| The `s3s` library's `PostObject` | It reads the form before the signature is known, and goes by the node's own clock |
| A parser of our own | About 100 lines, for a format with many corners |
| **`multer` for the parts, our policy, and then an ordinary put** | Chosen. Roles, prefixes, refused headers, memory and large values need no second copy |

`multer` buffers whatever its input has ready, and looks for a header's end without a limit. So `form/reader.rs` feeds it only when it is stuck, and at most 20 KiB outside the file.
Fields become headers by a list. Passing on every `x-amz-` field would have let `x-amz-copy-source` turn a form into a copy.

## A change of tags is a put under the same id

S3 changes tags without a new version, date or ETag.

| Option | Verdict |
|---|---|
| A copy onto itself | A new date, and a new version in a versioned bucket |
| A key of their own beside the object | Every copy, move, expiry, backup and mirror would have to take it along |
| A new command that changes an item in place | The cheapest at run time. But backups and copies take an unchanged version for an unchanged row |
| **A put with the object's id and date, on condition of its version** | Chosen. It is the write with which a restore brings back an id, so no entry is new, and every copy sees a new row |

That costs a read and a write of up to 16 MiB. It can't reach a kept version, which it would make current, so that gets 501.

## A policy says one thing

Evaluating Amazon's language in part would ignore some `Deny` or `Condition` one day. So the parser takes only anonymous `s3:GetObject` on names and prefixes, and refuses unknown and repeated fields.

- It lies in the bucket's record, which every node holds under a lease. A public get makes no further call, and a deletion settles as one of CORS rules does.
- It needs an `owner`, since it outlives the key that set it. A restore of buckets needed only `read-write`, and now needs an owner if any has a policy.
- A mirror of a part of a bucket adds that bucket once and never changes it again. It would have kept a policy that the source had withdrawn, so it gets none.
- `versionId=null` is ignored on other calls, but here it could name a kept version. So any `versionId` is refused.

## What was checked

tus with expiry, `mc`, MinIO's Python SDK, django-storages with public files, Ansible with tags and the forms of the SDK for JavaScript all work.

Ceph's s3-tests of forms, tags, policies and `AES256` were run with the ACL `public-read-write` left out of their buckets: 68 of 121 passed. One failure was a
checksum field that no condition named, which is now taken. By their names and errors, the others need unsigned forms or listings, wider policies, `GetBucketPolicyStatus`, buckets' tags,
clients' keys, or a bucket without encryption. One expects 400 where we answer 501.

Medians in ms, on three nodes of a build for development, on a busy machine, from one client. A change of tags includes boto3's own time.

| Size | Presigned put | Form | Change of tags | Presigned get | Public get |
|---|---|---|---|---|---|
| 8 KiB | 3.8 | 3.2 | 9.2 | 2.1 | 1.9 |
| 2 MiB | 24 | 22 | 14 | 8.6 | 4.5 |
| 64 MiB | 478 | 488 | 20 | 153 | 122 |

## s3-tests, read again

A second selection of 102 passed 59, on one node with credentials and `storage.encrypted`. Each failure's error was read.

| Failures | Cause |
|---|---|
| 1 | `CreateBucket` still refused other regions. It now takes any, though the test also wants that region back |
| 23 | A policy other than anonymous gets, which is refused |
| 9 | ACLs, `GetBucketPolicyStatus`, `PutPublicAccessBlock` or buckets' tags, which get 501 |
| 5 | An unsigned form, or a redirect to an unsigned listing |
| 2 | They need a second user |
| 2 | They expect a bucket without encryption |
| 1 | A `HEAD` with `x-amz-server-side-encryption` gets 501, not 400 |
