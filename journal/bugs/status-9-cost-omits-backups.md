# STATUS-9: the cost metric omits backups

**Found by** a model tester: $0.005054 against $0.005537 in `status`.

**Cause.** The gauges had only the three tiers.

**Fix.** The metric has the label `tier="backups"`, and the dashboard adds that cost to its total and its chart.

**Test.** `test_monthly_cost_includes_the_backups`, which fails on 86a5a7f.
