# JS-20: replies were read as empty with the oldest @langchain/core

A model tester installed version 1.1.48. The saver copied a cached message by calling its constructor with `lc_kwargs`, and in that version a second call drops the content of a message with `output_version: "v1"`.

A copy now has the prototype and the properties of the cached message, without a constructor call. The test is "a cached message is not converted a second time" in `saver.test.ts`.
Its class has such a constructor, because CI installs only one version; the script `message_content_is_empty_with_oldest_core.py` uses the real one.
