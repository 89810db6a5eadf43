# ERASE-23: a second corruption dropped a link in the quarantine

- **Found by:** The model that fixed [ERASE-16](erase-16-link-in-quarantine.md), from the code.
- **Symptom:** The link was gone before a pass had reported it, so its target kept the old rows unnoticed.
- **Cause:** A node that had caught up deleted its earlier quarantine without the check for links.
- **Fix:** It keeps a quarantine that has a link, and uses the next numbered directory.
- **Test:** `later_quarantine_keeps_a_link_to_earlier_metadata` failed without the fix.
- **Cost:** The space of that quarantine, until the operator has deleted the link.
