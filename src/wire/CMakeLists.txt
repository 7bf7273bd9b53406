find_package(OpenSSL REQUIRED)
holdup_module(wire holdup_base OpenSSL::SSL)
