# 537: the chart's documented settings

**Found by** a reviewer (a model), who rendered the chart with `options.listen: "::"`.

**Cause.** Options were written into the pod's `args` unquoted. YAML reads an item that ends in a colon as a map, so the StatefulSet was invalid.
A value with ` #` was silently cut short, and one with `: ` became a map too.

**Fix.** Each option is quoted. It costs nothing.

**Test.** `test_an_options_value_stays_text` in `tests/kubernetes/test_chart.py`. Four of its five values failed without the fix.

**`storage.size`.** A plain `helm upgrade` that changes it still fails, as Kubernetes forbids any change to a StatefulSet's claim templates. The manual now has the usual
steps for that, and the chart's test follows them on a real API server, apart from the growth of the volumes. A chart that owns its claims was considered and not built:
Helm would refuse the claims of an installed release, and any claim that Kubernetes makes again after a wipe.
