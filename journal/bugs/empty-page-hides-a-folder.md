# An empty first page hid a folder from pyarrow

**Found by** the check of the fixes to listings. No release has it.

**How it showed.** A versioned folder had 200,000 deleted objects before its one Parquet file. pyarrow called the folder absent.

**Cause.** So that a listing behind many deleted objects answers at all, `ListObjectsV2` gave an empty, truncated page after about 40,000 of them.
S3 allows that, and we wrongly guessed that every client goes on. pyarrow's test for a folder reads one page.

**Fix.** The front end goes on while the page is empty, for 6 s of the 10 s within which it must answer. Only then does it give an empty page.

**Test.** `listings::a_listing_amid_many_deleted_objects_gives_no_empty_page_while_it_has_time`. Its forerunner required the early empty page.
An empty page now takes too many objects for a quick test, so this one reaches it only on a very slow machine.

**Cost.** Such a page takes up to 6 s.

**A second fix.** Behind more deleted objects than a node passes in that time, pyarrow still missed the folder. Its question is a first page of one key, from the SDK for C++, and that now gets 503 in place of an empty page.
`a_listing_that_runs_out_of_time_goes_on_by_its_token_and_tells_pyarrow_nothing_false` was seen to fail. It delays the store, and so reaches an empty page's token too.

**A third fix.** That 503 came on every attempt. The answer to this question now begins after 2 s, as a slow copy's does, and the node looks until it finds a key or the client leaves. The same test now asks for the key.
Its check found that pyarrow 14 to 20 took an error in that 200 for an empty page. So a failed listing always breaks off (`a_question_for_a_folder_that_fails_late_gets_no_whole_answer`).
