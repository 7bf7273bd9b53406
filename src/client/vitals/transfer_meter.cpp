#include "client/vitals/transfer_meter.hpp"

#include <linux/tcp.h>
#include <netinet/in.h>

#include <algorithm>
#include <cstddef>

#include "base/units.hpp"
#include "client/vitals/remote_address.hpp"
#include "segment/vitals.hpp"

namespace holdup::client {
namespace {

// Linux 4.19 added the last of the fields that are read.
constexpr socklen_t kLeastInfoBytes = offsetof(tcp_info, tcpi_dsack_dups) + sizeof(tcp_info::tcpi_dsack_dups);

std::string without_port(std::string_view end) {
  end = end.substr(0, end.rfind(':'));
  return std::string(end.starts_with('[') ? end.substr(1, end.size() - 2) : end);
}

}  // namespace

std::optional<TransferMeter::Connection> TransferMeter::connection_at(int descriptor) {
  tcp_info info{};
  socklen_t size = sizeof info;
  if (getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size) != 0 || size < kLeastInfoBytes) return std::nullopt;
  std::string remote = far_end_of(descriptor), local = near_end_of(descriptor);
  if (remote.empty() || local.empty() || without_port(remote) == without_port(local)) return std::nullopt;
  return Connection{.local = std::move(local),
                    .remote = std::move(remote),
                    .bytes = info.tcpi_bytes_acked,
                    .sending_us = info.tcpi_busy_time - info.tcpi_rwnd_limited,
                    .segments = info.tcpi_data_segs_out,
                    .retransmissions = info.tcpi_total_retrans,
                    .duplicates = info.tcpi_dsack_dups,
                    .round_trip_us = info.tcpi_rtt,
                    .idle_ms = info.tcpi_data_segs_out == 0 ? UINT32_MAX : info.tcpi_last_data_sent};
}

// The counters of 32 bits wrap around.
segment::TcpFigures TransferMeter::gained(const Connection& before, const Connection& now) {
  if (now.local != before.local || now.remote != before.remote || now.bytes < before.bytes) return {};
  const auto bounded = [](std::uint64_t amount) { return std::min<std::int64_t>(amount, segment::kMaxSign); };
  const std::uint32_t resent = now.retransmissions - before.retransmissions;
  // A receiver that lacks CPU acknowledges late, so TCP sends again what had arrived. It then reports the duplicate.
  const std::uint32_t needless = now.duplicates - before.duplicates;
  return {.bytes = bounded(now.bytes - before.bytes),
          .sending_ns = bounded((std::max(now.sending_us, before.sending_us) - before.sending_us) * kMicrosecond),
          .segments = now.segments - before.segments,
          .retransmissions = resent - std::min(resent, needless),
          .round_trip_ns = now.round_trip_us * kMicrosecond};
}

std::vector<int> TransferMeter::choose_descriptors() {
  const std::int64_t table = number_named(status_.read(), "FDSize:").value_or(0);
  if (next_probed_ >= table) next_probed_ = 0;
  std::vector<int> chosen;
  chosen.reserve(followed_.size() + kMostProbed);
  for (const auto& [descriptor, connection] : followed_) chosen.push_back(descriptor);
  for (int left = kMostProbed; left > 0 && next_probed_ < table; --left, ++next_probed_) {
    if (!followed_.contains(next_probed_)) chosen.push_back(next_probed_);
  }
  return chosen;
}

std::vector<segment::Transfer> TransferMeter::read() {
  std::vector<segment::Transfer> transfers;
  std::vector<std::pair<int, Connection>> found;
  for (const int descriptor : choose_descriptors()) {
    std::optional<Connection> now = connection_at(descriptor);
    if (!now) continue;
    const auto before = followed_.find(descriptor);
    const segment::TcpFigures figures =
        before == followed_.end() ? segment::TcpFigures() : gained(before->second, *now);
    if (figures.segments > 0) transfers.push_back({without_port(now->local), without_port(now->remote), figures});
    found.emplace_back(descriptor, std::move(*now));
  }
  std::ranges::stable_sort(found, {}, [](const auto& entry) { return entry.second.idle_ms; });
  found.resize(std::min<std::size_t>(found.size(), kMostFollowed));
  followed_ = {std::move_iterator(found.begin()), std::move_iterator(found.end())};
  segment::keep_worst(transfers);
  return transfers;
}

}  // namespace holdup::client
