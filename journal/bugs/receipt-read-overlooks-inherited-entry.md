# A new leader could overlook the receipt of a refusal

**Found by** a second reading of the change that added `Change::Nothing`. It was never released.

**How it would show.** An S3 call is refused, and that is kept. Its leader dies before the followers hear of the commit. A retry asks the new leader
for the receipt, finds none, and applies, though the call was to stay refused.

**Cause.** A new leader serves a read before it has committed anything, unless an inherited entry touches the key. Such a write changes no item, so its
footprint named no key. In format 4 the same receipts came from deletes, which did.

**Fix.** A command also touches the key that its receipt is filed under.

**Test.** `a_new_leader_that_cannot_commit_does_not_overlook_an_inherited_receipt`, which fails without the fix.
