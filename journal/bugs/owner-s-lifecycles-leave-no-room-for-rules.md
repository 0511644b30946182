# One owner's lifecycles left no room for anyone's rules

**Found by** the round's opening check of access.

**How it showed.** An `owner` of one prefix set 8,400 rules on nine buckets. The admin's next rule was refused, and so was another tenant's `PutBucketVersioning`.

**Cause.** Only a copy's rules were held to a share. Lifecycles were not, nor were CORS rules, policies and the count of buckets.

**Fix.** A key with a prefix may add to any of those tables only while it leaves as much free as its prefix has. The last quarter of the rules' room is kept for admins and for versioning.

**Cost.** Such a key can have at most half of each limit.

**Tests.** `one_owner_s_lifecycles_leave_room_for_another_s` and `one_tenant_s_cors_rules_leave_room_for_another_s`.

**It first kept an owner from turning an expiry off,** once another tenant had grown, since `false` is longer than `true`. The round's check of the fixes found that.
Times and flags no longer count as growth: `an_owner_past_its_share_can_still_lengthen_an_expiry_or_turn_it_off`.
