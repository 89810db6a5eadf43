# STATUS-2: a down node causes no condition if its API port answers

**Found by** a model tester, who dropped the peer traffic of one of six nodes.

**Cause.** `node_down` required that the status call to the node failed.

**Fix.** Every replaced node in the state `down` is reported, with its own remedy if it answers.

**Test.** `down_node_is_reported_although_its_api_port_answers`.
