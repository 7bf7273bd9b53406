// A frame, read as every message that a source or a peer may be sent.
#include "cluster/protocol.hpp"
#include "early/protocol.hpp"
#include "fuzz/targets.hpp"
#include "ledger/protocol.hpp"
#include "wire/frame.hpp"
#include "wire/rpc.hpp"

namespace holdup::fuzz {
namespace {

template <class... Requests>
struct Messages {
  static void read(const wire::Frame& frame) {
    (..., (frame.type == Requests::kType ? read_as<Requests>(frame) : void()));
  }

  static std::vector<wire::Frame> samples() {
    return {wire::to_frame(Requests::kType, Requests{})...,
            wire::to_frame(Requests::kType, typename Requests::Reply{})...};
  }

  template <class Request>
  static void read_as(const wire::Frame& frame) {
    wire::outcome_of<Request>(frame);
    wire::outcome_of<typename Request::Reply>(frame);
  }
};

using All = Messages<wire::Hello, wire::Locate, wire::Put, cluster::Ping, cluster::Poll, cluster::ListSegments,
                     cluster::Fetch, cluster::Copy, cluster::Ask, cluster::Recall, early::ListHeard, early::Glimpse,
                     ledger::Commit, ledger::ReadChanges, ledger::ReadPage, ledger::ListMembers, ledger::RemoveMember,
                     ledger::AddLearner, ledger::PromoteLearner, ledger::WriteRoster, ledger::Halt, ledger::Release,
                     ledger::GiveUp, ledger::Pulse, ledger::CheckRunnable>;

void run_frame(std::string_view input) try {
  if (input.size() < sizeof(wire::FrameHeader)) return;
  const wire::FrameHeader header = wire::decode_header(input);
  // A connection would wait for the rest.
  if (input.size() < sizeof header + header.body_bytes()) return;
  All::read(wire::decode_body(header, Blob(std::string(input.substr(sizeof header, header.body_bytes())))));
} catch (const Error&) {
  return;
}

std::vector<std::string> frame_seeds() {
  std::vector<std::string> seeds;
  for (wire::Frame& frame : All::samples()) {
    frame.blobs = {Blob("one"), Blob("two")};
    seeds.push_back(wire::encode_prefix(1, frame) + "onetwo");
  }
  return seeds;
}

}  // namespace

const Target kFrame{run_frame, frame_seeds};

}  // namespace holdup::fuzz
