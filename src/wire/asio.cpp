// The parts of Asio that are not templates.
#include <asio/impl/src.hpp>
#include <asio/ssl/impl/src.hpp>
