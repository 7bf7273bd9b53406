// The peers' side of the source protocol, with no disks, for a simulated network or a real one.
#pragma once

#include <map>
#include <mutex>
#include <set>

#include "segment/envelope.hpp"
#include "wire/rpc.hpp"
#include "wire/source_protocol.hpp"

namespace holdup::client::test {

// With real threads, hold `mutex` to touch the fields.
struct FakeCluster {
  using SegmentId = std::tuple<StreamId, SliceId, segment::Key>;
  struct Stored {
    Blob bytes;
    std::set<wire::Address> holders;
  };

  wire::Network::Handler handler(const wire::Address& peer) {
    return [this, peer](wire::Role /*caller*/, wire::Frame request, const wire::Network::Respond& respond) {
      const std::scoped_lock lock(mutex);
      const std::uint8_t type = request.type;
      if (type == wire::Locate::kType)
        return respond(wire::to_frame(type, locate(wire::from_frame<wire::Locate>(request))));
      if (type == wire::Put::kType)
        return respond(wire::to_frame(type, put(peer, wire::from_frame<wire::Put>(request))));
      const auto statement = unpack<wire::Statement>(segment::contents_of(request.blobs.at(0).view()));
      hellos.push_back(statement);
      if (statement.kind == wire::Statement::Kind::goodbye && goodbye_takes > 0) {
        if (goodbye_due == 0) goodbye_due = time() + goodbye_takes;
        if (time() < goodbye_due) return respond(wire::to_frame(type, wire::Hello::Reply{}));
      }
      if (!answers_hellos) return unanswered.push_back(respond);
      if (is_full) {
        const wire::Hello::Reply refusal{
            .reason = "full", .over_limit = !is_in_line, .unadmitted = true, .turn_in = turn_in};
        return respond(wire::to_frame(type, refusal));
      }
      if (hello_status == wire::HelloStatus::filed) stated.push_back(statement);
      const WindowId window = std::max({statement.window, window_of(open_from), first_window});
      respond(wire::to_frame(type, wire::Hello::Reply{hello_status, stream, window, "the job is past a limit"}));
    };
  }

  wire::Locate::Reply locate(const wire::Locate& request) const {
    wire::Span span{std::max(request.from, first_window), std::min(window_at(time()) + 4, last_window)};
    for (const wire::Address& peer : peers) span.seats.push_back({peer, boot});
    if (place) place(span);
    return {.time = time(),
            .spans = span.first <= span.last ? std::vector{span} : std::vector<wire::Span>{},
            .has_place = has_place};
  }

  wire::Put::Reply put(const wire::Address& peer, const wire::Put& request) {
    wire::Put::Reply reply{.open_from = open_from, .reason = reason, .notice = notice};
    if (request.offer.segments > 0 && request.stream == stream) {
      reply.no_room = answer(peer, {request.offer.slice}) == wire::PutStatus::retry;
    }
    bool any_segment = request.blobs.empty();
    for (const Blob& bytes : request.blobs) {
      const segment::Header header = segment::verify_stored(bytes.view());
      const wire::PutStatus status = request.stream != stream ? wire::PutStatus::closed : answer(peer, header);
      reply.statuses.push_back(status);
      const bool is_watermark = segment::is_envelope(header.key);
      any_segment |= !is_watermark;
      if (!keeps_segments) continue;
      Stored& copy = (is_watermark ? envelopes : offered)
                         .try_emplace({request.stream, header.slice, header.key}, bytes)
                         .first->second;
      rewritten += copy.bytes.view() != bytes.view();
      if (status != wire::PutStatus::stored || !copy.holders.insert(peer).second) continue;
      if (is_watermark && copy.holders.size() == 2)
        stated.push_back(unpack<wire::Statement>(segment::contents_of(bytes.view())));
    }
    puts[peer] += any_segment ? 1 : 0;
    return reply;
  }

  // A worker's segments that are on two peers, in order.
  std::vector<segment::Segment> durable(WorkerId worker) const {
    std::vector<segment::Segment> segments;
    for (const auto& [id, copy] : offered) {
      if (std::get<segment::Key>(id).worker != worker || copy.holders.size() < 2) continue;
      segment::decode(copy.bytes.view(), segments.emplace_back());
    }
    return segments;
  }

  // The acknowledged statements of one kind, in the order in which they were.
  std::vector<wire::Statement> statements(wire::Statement::Kind kind) const {
    std::vector<wire::Statement> some;
    std::ranges::copy_if(stated, std::back_inserter(some), [kind](const auto& each) { return each.kind == kind; });
    return some;
  }

  // As the peers would rank the lives of all those statements.
  std::optional<wire::LifeState> latest_state(WorkerId worker) const {
    std::optional<std::tuple<Nanos, Nanos, wire::LifeState>> latest;
    for (const wire::Statement& statement : stated) {
      for (const wire::Life& life : statement.lives) {
        if (life.worker == worker)
          latest = std::max(latest, std::optional(std::tuple(life.until, life.began, life.state)));
      }
    }
    return latest ? std::optional(std::get<wire::LifeState>(*latest)) : std::nullopt;
  }

  // The segments that those statements name, and those that are on two peers.
  using Places = std::set<std::pair<SliceId, segment::Key>>;
  Places named() const {
    Places places;
    for (const wire::Statement& statement : stated) {
      for (const wire::Recorded& each : statement.segments) {
        for (int bit = 0; bit < kSlicesPerWindow; ++bit) {
          if ((each.slices >> bit & 1) != 0)
            places.insert({first_slice(statement.window) + bit, {each.worker, each.incarnation}});
        }
      }
    }
    return places;
  }
  Places stored() const {
    Places places;
    for (const auto& [id, copy] : offered) {
      if (copy.holders.size() >= 2) places.insert({std::get<1>(id), std::get<2>(id)});
    }
    return places;
  }

  std::mutex mutex;
  std::function<Nanos()> time;
  std::vector<wire::Address> peers;
  WindowId first_window = 0, last_window = std::numeric_limits<WindowId>::max();  // that have a span
  wire::HelloStatus hello_status = wire::HelloStatus::filed;
  bool keeps_segments = true, answers_hellos = true, is_full = false;
  bool is_in_line = false;                   // with `is_full`: it does not yet refuse the job
  Nanos turn_in = 0;                         // of a job that it refuses
  bool has_place = false;                    // as a Locate's reply says
  Nanos goodbye_takes = 0, goodbye_due = 0;  // it is deferred for so long from its first try
  std::string reason = "it is spoilt", notice;
  StreamId stream = 1;
  std::uint64_t boot = 1;                  // of every peer
  std::function<void(wire::Span&)> place;  // fills in all but its windows and seats
  SliceId open_from = 0;
  std::function<wire::PutStatus(const wire::Address&, const segment::Header&)> answer = [](auto&&...) {
    return wire::PutStatus::stored;
  };

  std::vector<wire::Statement> hellos;  // and goodbyes, whether or not they were filed
  std::vector<wire::Statement> stated;  // all that are acknowledged
  std::vector<wire::Network::Respond> unanswered;
  std::map<wire::Address, int> puts;  // of segments, and offers
  std::map<SegmentId, Stored> offered, envelopes;
  int rewritten = 0;  // other bytes came under a known key
};

}  // namespace holdup::client::test
