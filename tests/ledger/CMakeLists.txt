holdup_test(ledger holdup_ledger holdup_sim_parts)

# These tests mostly wait for elections and time-outs, so they run in shards, side by side.
set_tests_properties(ledger PROPERTIES ENVIRONMENT "GTEST_TOTAL_SHARDS=4;GTEST_SHARD_INDEX=0")
foreach(shard 1 2 3)
  add_test(NAME ledger_${shard} COMMAND ledger_test)
  set_tests_properties(ledger_${shard} PROPERTIES ENVIRONMENT "GTEST_TOTAL_SHARDS=4;GTEST_SHARD_INDEX=${shard}")
endforeach()
