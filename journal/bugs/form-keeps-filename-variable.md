# A form stored the text `${filename}`

**Found by** the round's opening review of the code.

**How it showed.** A form with that variable in its metadata got 204, and the file's name was lost.

**Cause.** Only `key` had it replaced, where Amazon replaces it in every field.

**Fix.** Every field has. The check of this fix found that a redirect and the tags need the name escaped, which they now have.

**Test.** `any_field_may_have_the_file_s_name`, seen to fail.
