# ARCHIVE-32: a moved cluster cannot own an archive that refuses empty objects

Not fixed: it is now a documented refusal. Without a claim of its own, a cluster cannot exclude its original, so it must delete nothing.
`take_ownership_is_refused_while_the_archive_refuses_empty_objects` checks the `TIER_FULL`, that no claim or pack changes, and that the
command succeeds once there is space.
