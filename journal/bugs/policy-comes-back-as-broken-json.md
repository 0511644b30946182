# A policy with Windows line ends came back as broken JSON

**Found by** the round's opening check of access rights.

**How it showed.** `GetBucketPolicy` gave `&#13;` for each carriage return.

**Cause.** Every whole body was taken for XML, and had its control characters escaped.

**Fix.** JSON is left as it is.

**Test.** `a_policy_comes_back_with_its_line_ends`, seen to fail.
