# QUORUM-49: a loss that only isolated nodes have stored takes effect at their return

Open; the remainder of QUORUM-48. A survivor stores an accepted loss, and is cut off with the coordinator before any other node learns of it. The named nodes
run again, although the operator has declared that they never do. When the survivor returns, the loss drops their later history, as in QUORUM-48.

`survivor_that_is_isolated_with_the_coordinator_stores_no_accepted_loss` is an expected failure. It shows the stored loss, not the later deletion.

**Not tried.** A replica could keep its dropped state until a leader of the resumed history calls it. The data would remain, but the floor would still keep it
from any election. A complete fix lets a loss take effect only after all its survivors have stored it, and lets a later quorum revoke it before that.
