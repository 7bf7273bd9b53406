find_package(fmt REQUIRED)
holdup_module(synth holdup_base holdup_client fmt::fmt)
# The parts of a virtual job must round alike on every machine.
target_compile_options(holdup_synth PRIVATE -ffp-contract=off)
