# On slow links, a small upload's completion was answered after 13 s

**Found by** a later check of the S3 clients, which delayed the links between nodes by 250 ms each way.

**How it showed.** The completion of one part of 2 MiB got its 200 after 13.5 s. Every answer is to begin within 10 s.

**Cause.** [The listing of a value's pieces](completion-names-lost-pieces.md) started the request's time afresh with each page, even if there was only one.

**Fix.** It does so only for a value of over 5 GiB, and for a copy, whose answer begins early. The records of lost parts are deleted side by side, and get no more time.

**A fix that failed.** At first a copy got no more time either, and the two tests of slow copies failed.

**What is left.** The listing takes 0.23 s for 20 GiB, so about 10 s for 1 TiB in one range. With a fixed time such an upload could never be completed, and without the listing
it could replace a good value with a broken one. So its answer may be late.

**Cost.** On such links the completion gets 504, as it did in 0.3.0, and from a slightly shorter delay on, since it makes more calls.

**Test.** `only_a_huge_value_gets_more_time_to_list_its_pieces`.
