holdup_module(cells holdup_cluster)
