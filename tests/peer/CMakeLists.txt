holdup_test(peer holdup_peer holdup_client holdup_sim_parts SHARDS 2)
