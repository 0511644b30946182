# A slow name server kept a node out

**Found by** the round's opening check of what the code assumes of libraries.

**How it showed.** With the first of two name servers down, each look-up takes 5 s. A node that restarted never came back, and the other
two could lose each other.

**The cause.** The look-up ran inside the greeting's 5 s, and its late answer was thrown away. A lane that failed to open took the working ones with it.

**The fix.** Names are resolved before that time begins. A node keeps each name's last answer, and uses it if a new look-up fails or takes over
250 ms. The look-up goes on, and its answer serves the next connection. No other fix was tried.

**The cost.** While the name server is slow, a peer that has moved is first sought at its old address. The greeting shows who is there.

**Test.** `only_the_first_look_up_is_waited_for_and_a_late_answer_is_kept`.
