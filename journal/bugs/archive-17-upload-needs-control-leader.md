# ARCHIVE-17: uploads wait without a control quorum

Not fixed: it is now a documented refusal. A boot uploads only after the control leader has confirmed the claim to it. The confirmation by
peers (the fix of ARCHIVE-14) is deleted, because such an upload could no longer lead to a demotion anyway. The local copies stay, and `status`
names the cause. `restarted_nodes_upload_once_the_control_quorum_returns` and
`data_path_works_if_the_control_group_stops_right_after_the_start` check the refusal and the recovery.
