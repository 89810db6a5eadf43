# BACKUP-17: with a replaced admin token, `restore` advised `init`

## Found

A model tester found it. The command timed out with the wrong remedy
(`monitoring/restore_refuses_replaced_admin_token`).

## Cause

A node needs the cluster map to verify a created token, and gave its general error for a missing map.

## Fix

The error says that an empty node accepts only its `admin.token`, and the manual says how to get one. The file is the
only proof that such a node can check.

## Test

`access::backups::restore_on_empty_nodes_brings_back_data_tenants_and_policy` checks the message.

## Cost

None.

## Alternatives and limits

The error stays retryable, so it appears after the timeout. A final one would fail clients that reach a joining node
first.
