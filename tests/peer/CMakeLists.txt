holdup_test(peer holdup_peer holdup_sim_parts)
