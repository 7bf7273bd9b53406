holdup_module(holder holdup_cluster)
