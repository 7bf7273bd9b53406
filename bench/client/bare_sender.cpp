// The floor under the shipper's cost: a thread that only wakes once a slice, sends a slice's bytes to two of three
// receivers on loopback, and reads their answers. It reads no ring and encodes nothing. It prints its figure as JSON.
//
//   bare_sender tcp|tls WORKERS SECONDS CORE...
//
// With `tls` it also encrypts each copy, with the cipher alone. The receivers take the cores in turn.
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <openssl/evp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <memory>

#include "measuring.hpp"

namespace holdup {
namespace {

constexpr std::size_t kSliceEvents = 15'000, kSliceBytes = 36'000;  // of one of client_job's workers
constexpr std::size_t kAnswerBytes = 45;
constexpr std::chrono::milliseconds kSyncTime{1};

void require(bool succeeded) {
  if (!succeeded) throw std::system_error(errno, std::generic_category());
}

bool receive(int socket, std::span<unsigned char> into) {
  return recv(socket, into.data(), into.size(), MSG_WAITALL) == std::ssize(into);
}

void send_all(int socket, std::span<const unsigned char> bytes) {
  require(send(socket, bytes.data(), bytes.size(), 0) == std::ssize(bytes));
}

// A connection whose other end answers each slice, as a peer does once it has synced it.
class Holder {
 public:
  Holder(std::size_t bytes, int core) {
    sockaddr_in address{AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    auto* const generic = reinterpret_cast<sockaddr*>(&address);
    socklen_t size = sizeof address;
    const int listener = ::socket(AF_INET, SOCK_STREAM, 0), on = 1;
    require(bind(listener, generic, size) == 0 && listen(listener, 1) == 0 &&
            getsockname(listener, generic, &size) == 0 && connect(socket, generic, size) == 0);
    setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    thread_ = std::jthread([bytes, core, far = accept(listener, nullptr, nullptr)] {
      move_to(core);
      for (std::vector<unsigned char> slice(bytes); receive(far, slice);) {
        std::this_thread::sleep_for(kSyncTime);
        send_all(far, std::span(slice).first(kAnswerBytes));
      }
      close(far);
    });
    close(listener);
  }
  ~Holder() { close(socket); }

  const int socket = ::socket(AF_INET, SOCK_STREAM, 0);

 private:
  std::jthread thread_;
};

class Cipher {
 public:
  Cipher() { require(EVP_EncryptInit_ex(context_.get(), EVP_aes_128_gcm(), nullptr, key_.data(), nullptr) == 1); }

  void encrypt(std::span<unsigned char> bytes) {
    int size = static_cast<int>(bytes.size());
    require(EVP_EncryptInit_ex(context_.get(), nullptr, nullptr, nullptr, key_.data()) == 1 &&
            EVP_EncryptUpdate(context_.get(), bytes.data(), &size, bytes.data(), size) == 1);
  }

 private:
  std::array<unsigned char, 16> key_{};
  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context_{EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free};
};

void measure(bool encrypted, std::size_t workers, std::size_t slices, std::span<char*> cores) {
  std::vector<unsigned char> bytes(workers * kSliceBytes, 1);
  const auto holder = [&](std::size_t number) { return Holder(bytes.size(), std::stoi(cores[number % cores.size()])); };
  const std::array holders{holder(0), holder(1), holder(2)};
  Cipher cipher;
  const auto ship = [&](std::size_t slice) {
    std::this_thread::sleep_for(std::chrono::nanoseconds(kSliceLength - read_clock(CLOCK_REALTIME) % kSliceLength));
    const std::array sockets{holders[slice % 3].socket, holders[(slice + 1) % 3].socket};
    for (const int socket : sockets) {
      if (encrypted) cipher.encrypt(bytes);
      send_all(socket, bytes);
    }
    for (const int socket : sockets) require(receive(socket, std::span(bytes).first(kAnswerBytes)));
  };
  for (std::size_t slice = 0; slice < holders.size(); ++slice) ship(slice);  // these open the windows
  const Nanos before = read_clock(CLOCK_THREAD_CPUTIME_ID);
  for (std::size_t slice = 0; slice < slices; ++slice) ship(slice);
  const Nanos cpu = read_clock(CLOCK_THREAD_CPUTIME_ID) - before;
  std::printf("{\"shipping_ns\": %.2f}\n", 1.0 * cpu / (slices * workers * kSliceEvents));
}

}  // namespace
}  // namespace holdup

int main(int argc, char** argv) try {
  if (argc < 5) throw std::invalid_argument("usage: bare_sender tcp|tls WORKERS SECONDS CORE...");
  holdup::measure(argv[1] == std::string_view("tls"), std::stoul(argv[2]),
                  std::stoul(argv[3]) * holdup::kSlicesPerWindow, {argv + 4, argv + argc});
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return EXIT_FAILURE;
}
