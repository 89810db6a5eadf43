# JS-9: the store refused a value with many fields

The attributes of an item list the fields that filters cannot see. With 40,000 UUIDs as keys, that list alone exceeded the limit of 1 MB, and the put failed with `LimitExceededError`.
If the list exceeds 256 KiB, the attributes now say that all fields are omitted. The test is "a value with many fields is stored" in `store.test.ts`.
