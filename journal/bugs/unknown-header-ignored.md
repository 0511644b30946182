# An unknown `Oncekv-` header got 200

**How it showed.** `Oncekv-Attribute`, a slip for `Oncekv-Attributes`, was ignored. So would any header of a later release be.

**Fix.** The gate refuses every such name that is not in `REQUEST_HEADERS`, for both APIs. S3 also refuses those that only the HTTP API honours.

**Tests.** In `crates/cli/tests/cluster/headers.rs` and `crates/s3/tests/wire/meanings.rs`.
