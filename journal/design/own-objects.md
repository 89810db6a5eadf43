# An adapter owns objects, not groups

## Problem

The adapters treated their namespace and each of their groups as exclusive, and [deleted other data](../bugs/adapter-171-foreign-data.md). The tutorial and the tokens for one namespace lead users to share one.

## Options

| Option | Result |
|---|---|
| Refuse a namespace with other data | Needs a scan or a marker, and breaks the users who share one. |
| A metadata key on each object | Released data lacks it, so a second rule would remain forever. It also adds bytes to each row. |
| **Recognize objects by name, kind and metadata** | Chosen. The names of all released formats have digests or fixed widths, and a read gets these fields from the index, without a tier. |

## Rules

- A deletion describes all objects of the group. If all are its own, it deletes the group. Otherwise it deletes each run of consecutive own names as one range. Both are one commit with `if_version`, so an object that arrives in between is never deleted.
- A busy run would make that condition fail forever. After a conflict, both savers therefore stop the runs with a new fence. The Python saver then [deletes its reserved names](../bugs/adapter-180-concurrent-foreign-object.md) on the condition of that fence alone.
- A thread exists if its group has a fence or a record, and no longer if the group exists. Otherwise, a thread beside an attachment would count as one of format 2 before and after its deletion, and a run could restore it.
- A call that names a foreign object raises an error. A listing or a search skips it.
- An MCP memory has no marker either. It is recognized by the form that every release writes: a value without metadata whose data is its searchable text.

## Cost

Turns make no further request. A read in a subgraph has one more range of one row. A deletion lists its group, with one request for each 10,000 objects, and `replace_items` lists the items. `delete_for_runs` makes one read
for each foreign group, because it may no longer tag them. `list_memories` reads the search fields of its page. All of these go to the leader of the group only, so nothing depends on the size of the cluster.

## Not covered

An object that imitates the name and the metadata of an adapter is taken for its own. The manual lists those names.
