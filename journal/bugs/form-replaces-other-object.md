# A form could replace an object that it was not meant to

**Found by** sending forms that no SDK would make.

**Cause.** A file's name that was not UTF-8 counted as empty, so all such files got one key. The fields `If-Match` and `If-None-Match` were left out, even where the policy asked for them.

**Fix.** Such a name is refused where `key` has `${filename}`. The two fields become the conditions of the put.

**Test.** `a_file_s_name_that_is_not_utf_8_is_refused_where_it_would_be_used`, `a_form_s_put_takes_conditions`.
