# ACCESS-24: an accepted loss of the control group revived revoked signed tokens

**Found by** a model tester, on seven nodes: stop two control voters, revoke a namespace, stop the other five nodes, and run `declare-lost --accept-data-loss` on the first two.

**Cause.** The control group resumes from the newest map of a remaining node, which may lack revocations. A restore ends all signed tokens for that reason, but an accepted loss keeps
the identity of the cluster. Nothing lists signed tokens, so the operator could not find the revived ones.

**Fix.** The resumption stores its map version as `min_token_generation`. That version is `RESUME_STEP` above all earlier ones, so every earlier token ends, also in open streams.
The field is one number in the map, and adds no request.

**Test.** `accepted_loss_of_the_control_group_ends_earlier_tokens`.

**Not changed.** The same steps revive a stored token. Ending all of those would lock out every application, and `token list` shows the revived ones, so the runbook says to check it.
