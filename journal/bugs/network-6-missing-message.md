# NETWORK-6: one changed bit dropped a part of an acknowledged upload

- **Found by:** A model tester of the fixes to connections.
- **Symptom:** Without TLS, a changed type of an HTTP/2 frame made the node skip one whole part, and the commit succeeded.
- **Cause:** The checksum of each message was independent of the others.
- **Fix:** It covers the index of the message. An upload ends with `End`, so each missing part is noticed. The loss of the last message of a response stream is left to that stream.
- **Tests:** `missing_message_is_refused`; `assumptions/changed_frame_type_drops_upload_part`.
- **Cost:** None.
