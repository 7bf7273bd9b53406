// The sources of one job handle. There is nearly always one.
//
// A life or a segment belongs to the source that has its incarnation's process (segment/incarnation.hpp), so whoever
// draws a new process begins a new source. An older source says goodbye once none of its lives runs and the newest is
// registered, so the cluster always knows of one that can be missed.
#pragma once

#include <functional>
#include <list>

#include "client/delivery/source.hpp"

namespace holdup::client {

class Sources {
 public:
  Sources(wire::Launch launch, std::string version, Settings settings, wire::Whereabouts whereabouts,
          std::function<std::uint64_t()> random)
      : launch_(std::move(launch)),
        version_(std::move(version)),
        settings_(std::move(settings)),
        whereabouts_(whereabouts),
        random_(std::move(random)) {}
  Sources(const Sources&) = delete;

  // As in Source.
  void open(segment::Key key, Nanos began);
  void add(const Blob& segment);
  void fail(segment::Key key, Nanos at);
  void take_back(const wire::Life& life, Nanos at);
  void cut_through(SliceId before);
  void close(Nanos at);
  void shed(const segment::Header& header);
  void settle(const segment::Header& header, bool acknowledged);
  std::optional<wire::Life> life(segment::Key key) const;

  // Closes windows until one has a watermark to send, and returns that. Those before `open_from` are sealed.
  // While any holder is full, it may be a provisional one.
  std::optional<Blob> next_watermark(WindowId open_from, bool any_full = false);
  // No segment of this window or a later one may be sent, since its source may not be registered.
  WindowId held_from() const;
  wire::SourceId newest() const { return all_.empty() ? 0 : all_.back().identity().source; }
  std::vector<wire::SourceId> ids() const;

  // Another source's process had exited by that time.
  void note_death(wire::SourceId source, Nanos by) {
    if (deaths_.size() < wire::kMaxStatedDeaths) deaths_.try_emplace(source, by);
  }

  void set_should_run(bool should) {
    for (Source& source : all_) source.set_should_run(should);
  }

  Vouches& vouches() { return vouches_; }
  std::list<Source>& all() { return all_; }
  const std::list<Source>& all() const { return all_; }

 private:
  Source& source_of(Incarnation incarnation, WindowId window);

  wire::Launch launch_;
  std::string version_;
  Settings settings_;
  wire::Whereabouts whereabouts_;
  std::function<std::uint64_t()> random_;
  Vouches vouches_{random_};
  wire::Deaths deaths_;
  std::list<Source> all_;  // oldest first
};

}  // namespace holdup::client
