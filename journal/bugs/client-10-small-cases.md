# CLIENT-10: four small cases

**Found by** a model tester, without scripts. The tests are in `python/tests/test_transfers.py`.

| Case | Cause | Fix | Test |
|---|---|---|---|
| Python `get`, `open` and `download` of a trace return no bytes | They did not check the kind | `InvalidArgumentError` | `test_trace_is_not_read_as_an_empty_value` |
| A download into an `asyncio.StreamWriter` raises `BufferError` | `write` ran on another thread | It runs on the loop, with `drain` | `test_download_to_a_stream_writer_waits_for_its_buffer` |
| `get --output /dev/stdout` fails on a closed pipe | Only the default output handled that | Both do | `test_get_to_a_closed_standard_output_succeeds` |
| `get --output` changes the mode of the file | The umask applied to the old mode | The mode is set afterwards | `test_get_replaces_the_file_behind_a_link_and_keeps_its_mode` |

A commit without operations creates an empty group. That stays: the shard and its model do so on purpose, and no promise says
otherwise. docs/reference/api.md states it.
