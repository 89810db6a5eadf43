# ADAPTER-105: a soft deletion hides a concurrent item

No call before the clear shows that a class hides items. In a prototype, a read inside `clear_session` raised `ConflictError` if it
found a foreign item after the history.

The cases that lose the item fell from 162 to 124 of 396, in classes that read before they hide or delete. But a class that hides
first and then refreshes its cache is interrupted after its soft deletion. The cases that lose history rose from 38 to 58,
so the prototype was rejected. A class that hides by an epoch or a marker needs no read at all.
