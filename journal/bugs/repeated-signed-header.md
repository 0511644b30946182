# One S3 request with no secret took 1 GB

**Found by** the round's opening check of guards and stress.

**How it showed.** A request of 64 KB with a wrong signature named one header of 32 KB 16,000 times in `SignedHeaders`. The node took up
to 993 MiB, and 1.5 s of a thread, to refuse it.

**Cause.** The `s3s` crate copies a header's value into the text to be signed for each time that it is named.

**Fix.** `screen` refuses a list that names a header twice, in any case of letters, in the header and in a presigned URL. The text is then no
longer than the request's head. No other fix was tried.

**Cost.** None: no SDK repeats a name.

**Test.** `a_signature_names_no_header_twice`, in the S3 crate.
