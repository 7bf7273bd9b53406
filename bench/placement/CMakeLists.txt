add_executable(placement placement.cpp peer.cpp recording.cpp)
target_link_libraries(placement PRIVATE holdup_analysis holdup_store holdup_synth holdup_wire)
