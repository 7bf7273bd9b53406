# 1809: under the chart, a job's label `namespace` was renamed

**Found by** a model that reviewed the chart, by reading.

**Cause.** The Prometheus Operator gives each target the labels `namespace`, `container` and `endpoint`, and Prometheus renames a scraped label that clashes with one. Routes by the job's own then missed its page.

**Fix.** The PodMonitor has `honorLabels`. Reserving the names instead would have refused the commonest label for routing. A job still cannot set `job`, `instance` or `pod`.

**Test.** The chart's test checks the setting. No real operator was run.
