holdup_test(ledger holdup_ledger holdup_sim_parts SHARDS 4 THREADED)

# Again with etcd 3.5, whose rules differ from 3.4's.
if(NOT HOLDUP_SANITIZE)
  holdup_test_shards(ledger_newer_etcd 4 ${CMAKE_CURRENT_SOURCE_DIR}/with-newer-etcd ${PROJECT_BINARY_DIR}/newer-etcd
                     $<TARGET_FILE:ledger_test>)
endif()
