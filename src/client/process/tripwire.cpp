#include "client/process/tripwire.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/sendfile.h>
#include <sys/signalfd.h>

#include <csignal>
#include <future>

#include "client/process/process_hooks.hpp"

namespace holdup::client {
namespace {

constexpr Nanos kRenewWordsAfter = 70 * kMillisecond;  // so in every slice, at the least
constexpr Nanos kWillTimeout = 8 * kSecond, kLeaveWillAgainAfter = 500 * kMillisecond;
constexpr int kSignalLingersMs = 100;

sigset_t only_signal(int number) {
  sigset_t one;
  sigemptyset(&one);
  sigaddset(&one, number);
  return one;
}

// Going past that limit would raise SIGXFSZ.
bool may_have_file_of(std::size_t bytes) {
  rlimit file_size{};
  return getrlimit(RLIMIT_FSIZE, &file_size) == 0 && file_size.rlim_cur >= bytes;
}

}  // namespace

Tripwire::Tripwire(wire::Runtime& runtime, std::string job)
    : runtime_(runtime),
      job_(std::move(job)),
      file_(memfd_create("holdup", MFD_CLOEXEC)),
      began_(runtime.loop().now()) {
  if (!may_have_file_of(wire::kTailBytes) || ftruncate(file_.number(), wire::kTailBytes) != 0) return;
  void* const memory = mmap(nullptr, wire::kTailBytes, PROT_READ | PROT_WRITE, MAP_SHARED, file_.number(), 0);
  if (memory != MAP_FAILED) words_ = new (memory) wire::LastWords;
}

Tripwire::~Tripwire() {
  if (words_ != nullptr) munmap(words_, wire::kTailBytes);
}

void Tripwire::note_opening(WorkerId worker) {
  if (words_ == nullptr) return;
  wire::LastWords& words = *words_;
  std::atomic_ref(words.openings[openings_++ % words.openings.size()]).store({worker, std::atomic_ref(words.second)});
}

void Tripwire::note_vouch() {
  if (words_ != nullptr) std::atomic_ref(words_->has_vouched).store(1);
}

void Tripwire::note_stop() {
  if (words_ != nullptr) std::atomic_ref(words_->exits_as_stopped).store(1);
}

void Tripwire::renew(Courier& courier) {
  const Nanos now = runtime_.loop().now();
  if (words_ == nullptr || dialling_ || now < due_) return;
  std::atomic_ref(words_->second).store(1 + (now - began_) / kSecond);
  if (!socket_) return leave_will(courier);
  due_ = now + kRenewWordsAfter;
  const auto peer = courier.directory().peers().find(peer_);
  const bool serves = peer != courier.directory().peers().end() && !peer->second.down && source_ == courier.source_id();
  // A byte that ends a record parts the old copy from the new one, so that the cork lets only the old one go.
  if (serves && send(socket_.number(), "", 1, MSG_EOR | MSG_NOSIGNAL) == 1 && queue_words()) return;
  disarm();
  leave_will(courier);
}

void Tripwire::leave_will(Courier& courier) {
  std::vector<wire::Address> up;
  for (const auto& [address, health] : courier.directory().peers()) {
    if (health.met && !health.down) up.push_back(address);
  }
  if (up.empty() || courier.source_id() == 0) return;
  peer_ = up[runtime_.loop().random() % up.size()];
  source_ = courier.source_id();
  dialling_ = true;
  due_ = runtime_.loop().now() + kLeaveWillAgainAfter;
  const wire::Will will{job_, courier.sources().all().back().identity().launch, source_};
  runtime_.leave_will(peer_, wire::to_frame(wire::Will::kType, will), kWillTimeout, [this](Descriptor socket) {
    dialling_ = false;
    if (socket) arm(std::move(socket));
  });
}

// The thread has started before a fork can go ahead, since starting may take locks.
void Tripwire::arm(Descriptor socket) try {
  const int on = 1;
  const sigset_t sigterm = only_signal(SIGTERM);
  Descriptor signals(signalfd(-1, &sigterm, SFD_CLOEXEC));
  if (!signals || setsockopt(socket.number(), IPPROTO_TCP, TCP_CORK, &on, sizeof on) != 0) return;
  words_->polled = {{{signals.number(), POLLIN, 0}, {socket.number(), POLLIN, 0}}};
  std::promise<void> starting;
  const std::future<void> started = starting.get_future();
  watcher_ = std::thread([this, kept = std::move(signals), starting = std::move(starting)]() mutable {
    pthread_setname_np(pthread_self(), kWatcherName);
    starting.set_value();
    watch();
  });
  started.wait();
  socket_ = std::move(socket);
  due_ = 0;
  queue_words();
} catch (const std::system_error&) {  // the process may have no more threads
}

// If the process survives the signal, the job handles it or has blocked it for now.
void Tripwire::watch() {
  auto& [sigterm, hang_up] = words_->polled;
  while (hang_up.revents == 0) {
    sigterm.revents = 0;
    if (poll(words_->polled.data(), words_->polled.size(), -1) < 0 && errno != EINTR) return;
    if (sigterm.revents != 0) poll(&hang_up, 1, kSignalLingersMs);
  }
}

// Unlike `send`, `sendfile` makes no copy, and has no flag against SIGPIPE.
bool Tripwire::queue_words() {
  off_t offset = 0;
  if (sendfile(socket_.number(), file_.number(), &offset, wire::kTailBytes) == wire::kTailBytes) return true;
  const sigset_t sigpipe = only_signal(SIGPIPE);
  const timespec at_once{};
  if (errno == EPIPE) sigtimedwait(&sigpipe, nullptr, &at_once);
  return false;
}

void Tripwire::disarm() {
  if (!socket_) return;
  const wire::LastWords no_stop;
  if (std::atomic_ref(words_->exits_as_stopped) == 0) send(socket_.number(), &no_stop, sizeof no_stop, MSG_NOSIGNAL);
  shutdown(socket_.number(), SHUT_RDWR);
  watcher_.join();
  socket_ = Descriptor();
}

}  // namespace holdup::client
