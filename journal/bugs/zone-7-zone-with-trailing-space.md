# ZONE-7: a zone with a trailing space is another zone

**Found** by a model tester (`zone_with_trailing_space_is_another_zone`). With `--zone "rack-1 "` on two nodes, `node list` showed three of five nodes in `rack-1`, while `status` and `can-stop` approved its loss.

**Cause.** The options checked the name of a node, but took any zone.

**Fix.** A node drops the white space around its zone, such as the carriage return of a script, and replaces other runs of it with one space. It refuses other control characters. Trimming was preferred to a
refusal, so that such nodes still start after an upgrade. Zones that differ in case look different, and stay different.

**Test.** `zones_that_look_the_same_are_equal`.

**Cost.** Such a node changes its zone at the upgrade, so the balancer may move replicas.
