# The MCP server and the Claude session store

## Problem

Hosts of the Model Context Protocol and the Claude Agent SDK could not use tiermem without code of their own.

## MCP

| Decision | Reason |
|---|---|
| The tools reach one group, not the namespace. | A model could otherwise delete the objects of a LangGraph thread in the same namespace. |
| The default name is a hash of the content. | Models repeat calls, also after a timeout. A random name would store duplicates. |
| A change reads the version first. | It costs one read. The result can then say whether a memory was replaced, and a delayed commit has no effect. |
| Failures are tool errors, not protocol errors. | Only those reach the model. |

## Claude Agent SDK

The SDK retries a failed `append`, and expects the `uuid` of an entry to be its idempotency key.

| Option | Result |
|---|---|
| One marker object for each `uuid` | Rejected on paper: a row on five replicas for each entry, and a limit of 5,000 entries for a batch. |
| Read the transcript before each append | Rejected on paper: quadratic. |
| Remove duplicates in `load` | Chosen. A duplicate costs only its bytes, and arises only after a lost reply or a second import. |

A batch is one line, divided into records of 16 MiB, so its size and its length have no limit of their own.
