# ACCESS-22: a large response continued after a revocation

- **Found by:** A model tester of 95fe88a6.
- **Symptom:** 56 MB of a JSON read arrived after `token revoke` had returned.
- **Cause:** Only streams checked the token between their parts. A unary gRPC response had the same gap.
- **Fix:** `ResponseBody`, which both transports use, checks it before each chunk while over 2 MiB of a message remain. The parts of a stream are smaller, so a stream still ends with a status.
- **Tests:** `test_revocation_interrupts_a_large_json_response`; `stress/json_read_continues_after_revocation`. No test covers gRPC.
- **Cost:** One lookup of the token for each 64 KiB.
