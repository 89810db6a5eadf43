# A reopened local cluster could lose its ports

- **Found by:** One failure of `reopened_cluster_keeps_its_credentials` in CI under load, with "Address already in use".
- **Cause, from reading:** Only a new cluster reserved its random ports. The test closed its cluster, and then waited for a permit, while other tests chose random ports.
- **Fix:** A reopened cluster reserves its ports too, and the tests prepare a cluster before they wait.
- **Test:** `reopened_cluster_reserves_its_ports`.
- **Cost:** None.
