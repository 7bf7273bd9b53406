holdup_test(peer holdup_peer holdup_client holdup_sim SHARDS 16)
