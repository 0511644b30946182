# A large null version lost its id at a mirror's target

**Who found it.** A reading of the code, after seed 4015 of the model of two sites.

**How it showed.** A large value from before any rule was deleted and brought back. The target knew it by its new version.

**Cause.** A large value travels in a put, which could give only a named id.

**Fix.** From format 6, it gives a null version's too.

**Test.** `a_null_version_that_was_brought_back_keeps_its_first_version_and_so_its_etag_in_s3`.
