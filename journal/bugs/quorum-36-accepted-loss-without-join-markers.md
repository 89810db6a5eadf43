# QUORUM-36: an accepted loss takes missing join markers as proof

**Found** again by a model tester (`accepted_loss_overlooks_joined_nodes`, also with `--emptied`). Three nodes joined behind a partition, and `declare-lost --accept-data-loss` on the other side formed a second
quorum, which returned old values. The guarantees stated this as a limit.

**Cause.** Without a control leader, the command learns of such nodes from the archive. It took an empty listing as proof, although a join writes no marker before cluster version 6, continues without one if the
archive is not durable, and an emptied archive has none.

**Fix.** `require_complete_listing` refuses the command in those three cases, before any change, unless it has `--assume-no-other-quorum`. An emptied archive shows in the absence of a claim. The nodes cannot
establish the fact themselves, because behind a partition the other quorum looks like none.

**Test.** `accepted_loss_needs_an_explicit_option_if_the_archive_may_lack_joins`. Without the fix, the loss is accepted. The scenarios that accept a loss in one of those cases now pass the option.

**Cost.** With the bundled archive beyond loopback, the accepted loss of a control majority always needs the option.

**Not covered.** An archive that was rolled back to an older copy has a claim, and lacks later markers. The command cannot tell it from one in which nothing has happened.
