# TIME-30: an older write cancelled the refresh of a store item

A refresh gave up after a conflict, because the other write had restarted the TTL. That write may have sampled its time long before: a
paused worker, or a sweep, which took 8.6 s to lower 1,500 provisional items by one sample. The item then expired early by that delay.
`test_delayed_write_of_an_expiry_time_does_not_cancel_a_refresh` failed for both; a sweep deleted the item 50 s into a TTL of 60 s.

A refresh now reads the conflicting items again, and repeats for those whose TTL has started more than 1 s before its own first sample.
That bound does not advance, so busy writers cannot starve it.

A second cause: an item that expired between the check of a read and the sample of its refresh was returned, but not refreshed.
The read now repeats, and omits it. `test_item_that_expires_before_its_refresh_is_not_returned` failed before.
