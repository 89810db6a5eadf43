# ARCHIVE-46: one misrouted marker made an outdated archive current

**Found by** a model tester. The endpoint led to an outdated replica for the PUT of one sequence marker. The cluster then refused the real archive, and moved only copies to the replica.

**Cause.** After the PUT, the writer checked only the previous markers. Nothing showed that one archive had both those and the new one.

**Fix.** A marker is recorded only after one listing has shown it together with the markers that it replaces. An adoption lists its new markers too. After a failure, the writer takes a new ID, as before.
A second GET was rejected: behind a load balancer, it can reach the same wrong copy as the PUT.

**Test.** `marker_that_the_current_archive_lacks_is_not_recorded`.

**Cost.** A LIST replaces the GET after each marker, which raises the price of an advance by about two thirds. The GET before a routine marker is dropped after a successful advance, so a wrong archive can get one marker, which is deleted again.
The cost of markers in docs/reference/scaling.md was not measured again. The first advance of a writer lists the markers of other writers too.

**Limit.** With over 1,000 such markers between the two writers, that listing takes several requests.
