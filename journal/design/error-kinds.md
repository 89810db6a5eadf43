# Errors are matched by kind

## Problem

A restore searched error messages for "(the handshake failed)" and for "cannot read the rows of". A reworded message would have disabled the
check for a running source, or the choice of another backup.

## Options

| Option | Result |
|---|---|
| New values of `ErrorKind` | Rejected. Version 5 and its clients read an unknown kind as `Internal`, and a kind cannot name the object. |
| New fields of `ErrorDetail` | Rejected. They would put internals into the public API, and a `PackId` into every `Result`. |
| `CallError` in the transport, `LoadError` in the backup crate, and an extension of the reply to `PollRestore` | Chosen. All messages keep their text. |

A coordinator of version 5 still recognizes the text of a new node. A new coordinator gets no `damaged_object` from a node of version 5, so
it reports the error instead of selecting another backup. That follows from the code; no restore on mixed builds was run.

## What still matches text

These errors come from libraries that expose the cause only as text:

- `storage/src/pack/attempt_error.rs`: HTTP statuses and S3 error codes in `object_store`.
- `storage/src/failure.rs` and `storage/src/log`: panics of the storage engines, and the temporary files of lsm-tree.
- `names_media_error` in `storage/src/scrub.rs`: the error number in such a message. It only starts a search for an unreadable file.
