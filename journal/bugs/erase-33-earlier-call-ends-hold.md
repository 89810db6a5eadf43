# ERASE-33: an `erase` from before an accepted loss ended its hold

- **Cause:** A hold ended if any caller of `Admin.Erase` had polled the node within 10 s. That included a call that had already
  returned before the loss. The cluster then deleted backups that only the hold kept, 15 s after the loss instead of after `backup.retention`.
- **Fix:** Each poll records the holds that the node knows. A call ends only those holds. The restart hold follows the same rule.
- **Rejected:** A shorter age, which only narrows the window.
- **Unchanged:** An `erase` that still runs when the loss is accepted ends the hold.
- **Test:** `operations/earlier_erase_ends_loss_hold.py`. It fails with f5579644 and with f6f89e33.
