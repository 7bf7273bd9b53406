find_package(spdlog REQUIRED)
holdup_module(store holdup_segment spdlog::spdlog zstd)
# Debian's spdlog exports a copy of an older fmt, whose `{:?}` ends the process on text that stops in the middle of a
# character. Of two libraries that export a function, the first is used, so every program that logs names fmt first.
get_target_property(fmt_library fmt::fmt LOCATION)
target_link_options(holdup_store INTERFACE "LINKER:--push-state,--no-as-needed,${fmt_library},--pop-state")
