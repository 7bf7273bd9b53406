holdup_test(ledger holdup_ledger holdup_sim_parts)

# These tests mostly wait for elections and time-outs, so they run in shards, side by side.
set_tests_properties(ledger PROPERTIES ENVIRONMENT "GTEST_TOTAL_SHARDS=4;GTEST_SHARD_INDEX=0")
foreach(shard 1 2 3)
  add_test(NAME ledger_${shard} COMMAND ledger_test)
  set_tests_properties(ledger_${shard} PROPERTIES ENVIRONMENT "GTEST_TOTAL_SHARDS=4;GTEST_SHARD_INDEX=${shard}")
endforeach()

# Again with etcd 3.5, whose gateway and rules differ from 3.4's.
if(NOT HOLDUP_SANITIZE)
  foreach(shard 0 1 2 3)
    add_test(NAME ledger_newer_etcd_${shard}
             COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/with-newer-etcd ${PROJECT_BINARY_DIR}/newer-etcd $<TARGET_FILE:ledger_test>)
    set_tests_properties(ledger_newer_etcd_${shard} PROPERTIES SKIP_RETURN_CODE 77
                         ENVIRONMENT "GTEST_TOTAL_SHARDS=4;GTEST_SHARD_INDEX=${shard}")
  endforeach()
endif()
