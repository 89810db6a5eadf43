# HTTP-1: an idle connection swallowed a request

- **Found by:** A model tester of 95fe88a6.
- **Symptom:** A request 15 to 25 s after the previous one got no response, and the dashboard then reported an outage.
- **Cause:** After the idle timeout, the node drained the socket for 10 s without closing its own direction.
- **Fix:** It shuts that direction down before the drain, after every end of a connection.
- **Tests:** `test_connection_is_closed_when_it_stops_serving`; `http/idle_connection_swallows_request`, `http/dashboard_reports_outage_after_idle_time`.
- **Cost:** None.
