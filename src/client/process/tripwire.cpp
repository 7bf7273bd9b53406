#include "client/process/tripwire.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/sendfile.h>
#include <sys/signalfd.h>

#include <csignal>
#include <future>

#include "base/standard_streams.hpp"
#include "client/process/process_hooks.hpp"

namespace holdup::client {
namespace {

constexpr Nanos kRenewWordsAfter = 70 * kMillisecond;  // so in every slice, at the least
constexpr Nanos kWillTimeout = 8 * kSecond, kLeaveWillAgainAfter = 500 * kMillisecond;
constexpr int kMostDoublings = 5;  // of that, so that a peer with no room for wills is not kept busy by them
constexpr int kBriefBlockMs = 100;
// On busy cores, a thread may need so long to take a signal. A process that survives for longer has blocked it.
constexpr Nanos kDeliveryTakes = 500 * kMillisecond;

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

Tripwire::Action Tripwire::sigterm_action() {
  struct sigaction action {};
  sigaction(SIGTERM, nullptr, &action);
  return {action.sa_handler, action.sa_flags};
}

Tripwire::Tripwire(wire::Runtime& runtime, std::string job)
    : runtime_(runtime),
      job_(std::move(job)),
      file_(above_standard_streams(memfd_create, "holdup", MFD_CLOEXEC)),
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

void Tripwire::note_loss() {
  if (words_ != nullptr) std::atomic_ref(words_->lost_in).store(std::atomic_ref(words_->second));
}

void Tripwire::note_stop() {
  if (words_ != nullptr) std::atomic_ref(words_->exits_as_stopped).store(1);
}

void Tripwire::note_raise(bool is_blocked) {
  if (words_ == nullptr || getpid() != process_ || !sigterm_has_default_action()) return;
  job_takes_sigterm_ = is_blocked && !action_has_changed_ && sigterm_action() == first_action_;
  if (!job_takes_sigterm_) ++std::atomic_ref(words_->raises);
}

void Tripwire::forget_old_raises(Nanos now) {
  const std::atomic_ref raises(words_->raises);
  std::uint16_t count = raises;
  if (std::exchange(raises_seen_, count) != count) raise_seen_at_ = now;
  if (now - raise_seen_at_ > kDeliveryTakes && raises.compare_exchange_strong(count, 0)) raises_seen_ = 0;
}

void Tripwire::leave_to_parent() {
  for (Line& line : lines_) line.socket = Descriptor();
}

void Tripwire::renew(Courier& courier) {
  if (words_ == nullptr) return;
  const Nanos now = runtime_.loop().now();
  std::atomic_ref(words_->second).store(1 + (now - began_) / kSecond);
  forget_old_raises(now);
  if (sigterm_action() != first_action_) action_has_changed_ = true;
  for (Line& line : lines_) {
    if (line.dialling || now < line.due) continue;
    if (line.socket) renew(line, courier);
    line.due = now + (line.socket ? kRenewWordsAfter : kLeaveWillAgainAfter << line.failures);
    if (!line.socket) leave_will(line, courier);
  }
}

void Tripwire::renew(Line& line, Courier& courier) {
  const auto& peers = courier.directory().peers();
  const bool serves = peers.contains(line.peer) && !peers.at(line.peer).down && line.source == courier.source_id();
  // A byte that ends a record parts the old copy from the new one, so that the cork lets only the old one go.
  if (!serves || send(line.socket.number(), "", 1, MSG_EOR | MSG_NOSIGNAL) != 1 || !queue_words(line)) disarm(line);
}

void Tripwire::leave_will(Line& line, Courier& courier) {
  Directory& directory = courier.directory();
  const wire::Span* span = directory.span_of(directory.last_window());
  line.peer.clear();
  if (span == nullptr || courier.source_id() == 0) {
    line.due = 0;
    return;
  }
  std::vector<wire::Address> free;
  for (const wire::Seat& seat : span->seats) {
    if (!directory.peer(seat.peer).down && std::ranges::count(lines_, seat.peer, &Line::peer) == 0)
      free.push_back(seat.peer);
  }
  if (free.empty()) return;
  line.peer = free[runtime_.loop().random() % free.size()];
  line.source = courier.source_id();
  line.dialling = true;
  const wire::Will will{job_, courier.sources().all().back().identity().launch, line.source};
  runtime_.leave_will(line.peer, wire::to_frame(wire::Will::kType, will), kWillTimeout,
                      [this, &line](Descriptor socket) { arm(line, std::move(socket)); });
}

void Tripwire::arm(Line& line, Descriptor socket) {
  const int on = 1;
  line.dialling = false;
  line.failures = socket ? 0 : std::min(line.failures + 1, kMostDoublings);
  if (!socket || setsockopt(socket.number(), IPPROTO_TCP, TCP_CORK, &on, sizeof on) != 0) return;
  if (!watcher_.joinable() && !start_watcher()) return;
  line.socket = std::move(socket);
  line.due = 0;
  queue_words(line);
}

// The thread has started before a fork can go ahead, since starting may take locks.
bool Tripwire::start_watcher() try {
  const sigset_t sigterm = only_signal(SIGTERM);
  Descriptor signals(above_standard_streams(signalfd, -1, &sigterm, SFD_CLOEXEC));
  dismissal_ = Descriptor(above_standard_streams(eventfd, 0, EFD_CLOEXEC));
  Descriptor arrivals(
      above_standard_streams(epoll_create1, EPOLL_CLOEXEC));  // so that the thread can sleep while a signal is pending
  epoll_event edge{.events = EPOLLIN | EPOLLET};
  if (!dismissal_ || epoll_ctl(arrivals.number(), EPOLL_CTL_ADD, signals.number(), &edge) != 0) return false;
  words_->polled = {{{arrivals.number(), POLLIN, 0}, {dismissal_.number(), POLLIN, 0}}};
  std::promise<void> starting;
  const std::future<void> started = starting.get_future();
  watcher_ = std::thread(
      [this, signals = std::move(signals), kept = std::move(arrivals), starting = std::move(starting)]() mutable {
        pthread_setname_np(pthread_self(), kWatcherName);
        starting.set_value();
        watch(signals.number());
      });
  started.wait();
  return true;
} catch (const std::system_error&) {  // the process may have no more threads
  return false;
}

// If the process survives the signal, the job handles it or has blocked it. It may yet crash, so the note goes. But the
// C library blocks all signals for a moment as it starts a process or a thread, and the death then follows.
// A handler may restore the default action and send the signal again, so the watch goes on while the first is pending.
void Tripwire::watch(int signals) {
  using Clock = std::chrono::steady_clock;
  pollfd &sigterm = words_->polled.front(), &dismissal = words_->polled.back();
  pollfd pending{signals, POLLIN, 0};
  const auto is_pending = [&] { return dismissal.revents == 0 && poll(&pending, 1, 0) > 0; };
  while (dismissal.revents == 0) {
    if (poll(words_->polled.data(), words_->polled.size(), -1) < 0 && errno != EINTR) return;
    const auto blocked_from = Clock::now() + std::chrono::nanoseconds(kDeliveryTakes);
    for (epoll_event arrival{}; !sigterm_has_default_action() && Clock::now() < blocked_from;) {
      sigterm.revents = 0;
      epoll_wait(sigterm.fd, &arrival, 1, 0);
      if (!is_pending()) break;
      poll(words_->polled.data(), words_->polled.size(), kBriefBlockMs);
    }
    if (!job_takes_sigterm_ && sigterm.revents != 0 && sigterm_has_default_action()) poll(&dismissal, 1, kBriefBlockMs);
    sigterm.revents = 0;
    while (is_pending() && (sigterm_has_default_action() || Clock::now() >= blocked_from))
      poll(&dismissal, 1, kBriefBlockMs);
  }
}

// Unlike `send`, `sendfile` makes no copy, and has no flag against SIGPIPE.
bool Tripwire::queue_words(const Line& line) {
  off_t offset = 0;
  if (sendfile(line.socket.number(), file_.number(), &offset, wire::kTailBytes) == wire::kTailBytes) return true;
  const sigset_t sigpipe = only_signal(SIGPIPE);
  const timespec at_once{};
  if (errno == EPIPE) sigtimedwait(&sigpipe, nullptr, &at_once);
  return false;
}

void Tripwire::disarm(Line& line) {
  if (!line.socket) return;
  const wire::LastWords no_stop;
  if (std::atomic_ref(words_->exits_as_stopped) == 0)
    send(line.socket.number(), &no_stop, sizeof no_stop, MSG_NOSIGNAL);
  line.socket = Descriptor();
}

void Tripwire::disarm() {
  for (Line& line : lines_) disarm(line);
  if (!watcher_.joinable()) return;
  eventfd_write(dismissal_.number(), 1);
  watcher_.join();
}

}  // namespace holdup::client
