# TIME-9: restarted nodes adopt the time of two machines whose clocks have jumped

**Found by** a model tester. With one node down, both clocks of two machines jumped by an hour, and the two correct nodes
restarted in turn. Groups with a TTL of 10 minutes were deleted.

**Cause.** A restarted node adopted the median confirmed time of its peers, whatever its own clock showed.

**Fix.** It adopts a time that is ahead of its wall clock only if three nodes have reached it. The wall clock of a node
without a confirmed time limits the deletions of its peers.

**Cost.** A node that restarts with a clock in the past stays provisional while fewer than three other nodes answer, and TTLs
end late meanwhile. Its samples cannot distinguish the two cases.

**Test.** `restarted_nodes_adopt_no_future_time`. Its variant with consecutive restarts was seen to fail without the fix.
