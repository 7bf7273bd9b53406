find_package(fmt REQUIRED)
holdup_module(analysis holdup_segment fmt::fmt)
