#include "segment/transfers.hpp"

#include <algorithm>
#include <map>

#include "segment/bytes.hpp"
#include "segment/names.hpp"
#include "segment/vitals.hpp"

namespace holdup::segment {

void TcpFigures::add(const TcpFigures& more) {
  if (more.segments > 0) {
    round_trip_ns += static_cast<std::int64_t>(__int128{more.round_trip_ns - round_trip_ns} * more.segments /
                                               (segments + more.segments));
  }
  for (const auto amount :
       {&TcpFigures::bytes, &TcpFigures::sending_ns, &TcpFigures::segments, &TcpFigures::retransmissions})
    this->*amount = std::min(this->*amount + more.*amount, kMaxSign);
}

void keep_worst(std::vector<Transfer>& transfers) {
  std::map<std::pair<std::string, std::string>, TcpFigures> sums;
  for (Transfer& one : transfers) {
    const auto [sum, is_new] = sums.try_emplace({std::move(one.from), std::move(one.to)}, one.figures);
    if (!is_new) sum->second.add(one.figures);
  }
  transfers.clear();
  for (const auto& [ends, figures] : sums) transfers.push_back({ends.first, ends.second, figures});
  std::ranges::stable_sort(transfers, std::greater(), [](const Transfer& one) {
    return std::pair(one.figures.retransmissions, one.figures.sending_ns);
  });
  transfers.resize(std::min(transfers.size(), kMaxTransfers));
}

void write_transfers(Writer& out, const std::vector<Transfer>& transfers) {
  out.number(transfers.size());
  out.number(kTcpFields.size());
  for (const Transfer& transfer : transfers) {
    out.text(transfer.from);
    out.text(transfer.to);
    for (const TcpField& field : kTcpFields) out.number(transfer.figures.*field.member);
  }
}

std::vector<Transfer> read_transfers(Reader& in) {
  std::vector<Transfer> transfers(in.number(kMaxTransfers));
  const std::uint64_t fields = in.number();
  for (Transfer& transfer : transfers) {
    transfer.from = read_name(in);
    transfer.to = read_name(in);
    for (std::uint64_t field = 0; field < fields; ++field) {
      const auto value = static_cast<std::int64_t>(in.number(kMaxSign));
      if (field < kTcpFields.size()) transfer.figures.*kTcpFields[field].member = value;
    }
  }
  return transfers;
}

}  // namespace holdup::segment
