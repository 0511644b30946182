# A token in the place of its file's name was printed

**Found by** the round's opening check of access keys, input and the clients.

**How it showed.** The admin's secret went to the log from `auth.admin_key`, with or without quotes, and from `ONCEKV_TOKEN_FILE`.

**Cause.** Three callers named the path in their errors, and the TOML parser quotes the line.

**Fix.** `Credentials::read` names the file itself. It and the settings' parser leave out each word of 32 letters and digits or more. Giving only a line's number would not have done, since a wrong type's message quotes the value too.

**Cost.** Such a word in a real path is hidden too.

**Tests.** `a_token_in_the_place_of_its_file_is_not_printed`.
