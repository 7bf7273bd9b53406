holdup_test(store holdup_store holdup_sim_parts THREADED)
