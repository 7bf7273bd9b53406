#include "base/last_words.hpp"

#include <unistd.h>

#include <atomic>
#include <mutex>

namespace holdup {
namespace {

// Atomic, so that the handler may read it.
thread_local std::atomic<const LastWords::Note*> note_of_thread{nullptr};
std::array<struct sigaction, NSIG> former_actions;

void on_crash(int signal, siginfo_t* info, void* /*context*/) {
  const bool faulted = info->si_code > 0, aborted = info->si_code == SI_TKILL && info->si_pid == getpid();
  if (const LastWords::Note* note = note_of_thread; note != nullptr && (faulted || aborted)) {
    [[maybe_unused]] const ssize_t written =
        pwrite(note->descriptor, note->bytes.data(), note->bytes.size(), note->offset);
  }
  sigaction(signal, &former_actions[signal], nullptr);
  // A fault recurs by itself, with its address for the core dump.
  if (!faulted || signal == SIGTRAP) raise(signal);
}

void catch_crashes() {
  struct sigaction action {};
  action.sa_sigaction = on_crash;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  for (const int signal : {SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGTRAP, SIGABRT}) {
    sigaction(signal, &action, &former_actions[signal]);
  }
}

}  // namespace

// NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init): the handler's stack is left untouched
LastWords::LastWords(const Note* note) : note_(note), outer_note_(note_of_thread) {
  if (note == nullptr) return;
  static std::once_flag caught;
  std::call_once(caught, catch_crashes);
  const stack_t stack{.ss_sp = stack_.data(), .ss_flags = 0, .ss_size = stack_.size()};
  sigaltstack(&stack, &outer_stack_);
  note_of_thread = note;
}

LastWords::~LastWords() {
  if (note_ == nullptr) return;
  note_of_thread = outer_note_;
  sigaltstack(&outer_stack_, nullptr);
}

const LastWords::Note* LastWords::current() { return note_of_thread; }

}  // namespace holdup
