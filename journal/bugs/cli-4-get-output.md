# CLI-4: `get --output` truncated a redirected file, and changed an owner

- **Found by:** A model tester of 95fe88a6.
- **Symptom:** `--output /dev/stdout >> FILE` erased the earlier lines. A file that root replaced became unreadable for its owner.
- **Cause:** The descriptor was opened again with `O_TRUNC`, and only the mode was copied.
- **Fix:** The standard output is written through the inherited descriptor, and the file of another descriptor is appended to. A replacement gets the owner and the group.
- **Tests:** `test_output_to_a_descriptor_keeps_the_earlier_content`, `test_replaced_output_keeps_its_owner`; `user/get_output_damages_existing_file`.
- **Cost:** For a user who may not assign the owner, the final copy is not atomic.
- **Second pass:** A model tester found three gaps. The refusal broke users who may write the file but not assign its owner; they now get a complete download copied into the existing file (`test_output_replaces_a_writable_file_of_another_user`). The ACL was dropped. Descriptors other than 1 were not advanced, so each inherited one is now duplicated.
- **Third pass:** Another model tester found that a full disk interrupted that copy, and destroyed the old content. The space is now allocated first. Only `user/get_output_damages_file_on_full_disk` tests that.
