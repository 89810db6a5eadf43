# QUORUM-18: `declare-lost` bars the only holders of a payload

A model tester found it. Three nodes stopped in turn and were replaced as voters, while full disks kept their copies
from being repaired. All three were declared lost without `--accept-data-loss`.

**Cause.** The check counted only replicas.

**Fix.** It also counts the nodes with live copies of a shard that are lost or have a damaged segment. More than two
need the option.

**Test.** `last_holder_of_a_payload_is_not_declared_lost_after_its_replacement_as_a_voter`.

**Cost.** The check reads no payload rows, so it may refuse although each payload has another copy.
