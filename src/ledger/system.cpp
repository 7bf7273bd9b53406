#include "ledger/system.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <netdb.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <memory>

#include "base/error.hpp"

namespace holdup::ledger {

Descriptor open_path(const std::filesystem::path& path, int flags) {
  return Descriptor(check_call(open(path.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR), "open " + path.string()));
}

void block_signals() {
  sigset_t all;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, nullptr);
}

void read_up_to(const Descriptor& file, const std::filesystem::path& path, std::size_t size, std::string& bytes) {
  std::size_t done = bytes.size();
  for (bytes.resize(size); done < bytes.size();) {
    const int count = check_call(read(file.number(), &bytes[done], bytes.size() - done), "read " + path.string());
    if (count == 0) bytes.resize(done);
    done += count;
  }
}

std::string read_file(const std::filesystem::path& path) {
  const Descriptor file = open_path(path, O_RDONLY);
  std::string bytes;
  read_up_to(file, path, std::filesystem::file_size(path), bytes);
  return bytes;
}

void replace_file(const std::filesystem::path& path, std::string_view bytes) {
  const std::string action = "write " + path.string();
  const std::string draft = path.string() + ".new";
  const Descriptor file = open_path(draft, O_WRONLY | O_CREAT | O_TRUNC);
  while (!bytes.empty()) bytes.remove_prefix(check_call(write(file.number(), bytes.data(), bytes.size()), action));
  check_call(fsync(file.number()), action);
  check_call(rename(draft.c_str(), path.c_str()), action);
  check_call(fsync(open_path(path.parent_path(), O_DIRECTORY).number()), action);
}

std::string check_listenable(const std::string& host, int port) {
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (const int error = getaddrinfo(host.c_str(), std::to_string(port).c_str(), &hints, &found); error != 0) {
    throw Error(fmt::format("cannot resolve {}: {}", host, gai_strerror(error)));
  }
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> owner(found, freeaddrinfo);
  const std::string action = fmt::format("listen on {}:{}", host, port);
  const Descriptor listener(check_call(socket(found->ai_family, SOCK_STREAM | SOCK_CLOEXEC, 0), action));
  const int on = 1;
  setsockopt(listener.number(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  check_call(bind(listener.number(), found->ai_addr, found->ai_addrlen), action);

  std::array<char, NI_MAXHOST> ip{};
  getnameinfo(found->ai_addr, found->ai_addrlen, ip.data(), ip.size(), nullptr, 0, NI_NUMERICHOST);
  return found->ai_family == AF_INET6 ? fmt::format("[{}]", ip.data()) : ip.data();
}

}  // namespace holdup::ledger
