#include "ledger/change_log.hpp"

#include <algorithm>

namespace holdup::ledger {
namespace {

// A reader that is behind by many times the contents may as well read those.
constexpr std::size_t kWritesPerKey = 32, kAlwaysKeptBytes = 2 * kMiB;

std::size_t bytes_of(const Write& write) {
  return sizeof write + write.key.size() + (write.value ? write.value->size() : 0);
}

}  // namespace

void overlay(Contents& contents, std::vector<Write> writes) {
  for (Write& write : writes) {
    if (write.value) {
      Write& stored = contents[write.key];
      stored = std::move(write);
    } else {
      contents.erase(write.key);
    }
  }
}

void ChangeLog::apply(Update update) {
  if (update.snapshot) {
    *this = ChangeLog(limits_);
    forgotten_ = update.revision;
  } else {
    for (const Write& write : update.writes) recent_bytes_ += bytes_of(recent_.emplace_back(write));
  }
  revision_ = update.revision;
  overlay(contents_, std::move(update.writes));
  const auto too_long = [&] {
    return recent_bytes_ > limits_.recent_bytes ||
           (recent_bytes_ > kAlwaysKeptBytes && recent_.size() > kWritesPerKey * contents_.size());
  };
  for (; too_long(); recent_.pop_front()) {
    forgotten_ = recent_.front().revision;
    recent_bytes_ -= bytes_of(recent_.front());
  }
}

std::optional<Update> ChangeLog::changes(Revision after) const {
  if (after < forgotten_) return std::nullopt;
  Update update{.revision = revision_};
  std::size_t bytes = 0;
  for (auto next = std::ranges::upper_bound(recent_, after, {}, &Write::revision); next != recent_.end(); ++next) {
    if (bytes >= limits_.reply_bytes && next->revision != update.writes.back().revision) {
      update.revision = update.writes.back().revision;
      break;
    }
    bytes += bytes_of(*next);
    update.writes.push_back(*next);
  }
  return update;
}

Page ChangeLog::page(const std::string& first_key) const {
  Page page{.revision = revision_};
  auto next = contents_.lower_bound(first_key);
  for (std::size_t bytes = 0; next != contents_.end() && bytes < limits_.reply_bytes; ++next) {
    bytes += bytes_of(next->second);
    page.writes.push_back(next->second);
  }
  page.more = next != contents_.end();
  return page;
}

}  // namespace holdup::ledger
