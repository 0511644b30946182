# An upload in parts was taken for a form

**Found by** the round's opening check of access rights.

**How it showed.** `CreateMultipartUpload` got 405 for an object of the type `multipart/form-data`.

**Cause.** Only the method and the type chose the operation.

**Fix.** A query that names an operation decides.

**Test.** `an_upload_whose_object_has_the_type_of_a_form_is_no_form`, seen to fail.
