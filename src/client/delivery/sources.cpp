#include "client/delivery/sources.hpp"

#include <algorithm>
#include <limits>

#include "segment/incarnation.hpp"

namespace holdup::client {

Source& Sources::source_of(Incarnation incarnation, WindowId window) {
  const Incarnation process = segment::process_of(incarnation);
  const auto has_it = [process](const Source& source) {
    return !source.closed() && source.identity().process == process;
  };
  if (const auto known = std::ranges::find_if(all_, has_it); known != all_.end()) return *known;
  const wire::SourceId id = std::max<wire::SourceId>(random_(), 1);
  const wire::Statement identity{.source = id,
                                 .launch = launch_,
                                 .process = process,
                                 .first_window = all_.empty() ? window : 0,
                                 .version = version_,
                                 .whereabouts = whereabouts_,
                                 .settings = settings_};
  return all_.emplace_back(identity, window, vouches_, deaths_);
}

void Sources::open(segment::Key key, Nanos began) { source_of(key.incarnation, window_at(began)).open(key, began); }

void Sources::add(const Blob& segment) {
  const segment::Header header = segment::peek(segment.view());
  source_of(header.key.incarnation, window_of(header.slice)).add(segment);
}

void Sources::fail(segment::Key key, Nanos at) {
  const std::optional<wire::Life> latest = life(key);
  if (latest && latest->state == wire::LifeState::ended) return take_back(*latest, at);
  for (Source& source : all_) source.fail(key, at);
}

void Sources::take_back(const wire::Life& life, Nanos at) {
  const bool has_one = !all_.empty() && !all_.back().closed();
  (has_one ? all_.back() : source_of(static_cast<Incarnation>(random_()), window_at(at))).take_back(life, at);
}

void Sources::cut_through(SliceId before) {
  for (Source& source : all_) {
    source.cut_through(before);
    if (&source != &all_.back() && !source.any_running() && all_.back().registered()) source.close(0);
  }
  all_.remove_if([this](const Source& source) { return source.departed() && &source != &all_.back(); });
}

void Sources::close(Nanos at) {
  for (Source& source : all_) source.close(at);
}

void Sources::shed(const segment::Header& header) {
  for (Source& source : all_) source.shed(header);
}

void Sources::settle(const segment::Header& header, bool acknowledged) {
  for (Source& source : all_) source.settle(header, acknowledged);
}

std::optional<wire::Life> Sources::life(segment::Key key) const {
  for (const Source& source : all_) {
    if (const auto life = source.life(key)) return life;
  }
  return std::nullopt;
}

// Each waits for the segments of all, so that a registered source is missed in place of one that is not yet.
std::optional<Blob> Sources::next_watermark(WindowId open_from, bool any_full) {
  WindowId settled_before = std::numeric_limits<WindowId>::max();
  for (const Source& source : all_) {
    settled_before = std::min(settled_before, source.oldest_unsettled(open_from).value_or(settled_before));
  }
  for (Source& source : all_) {
    while (source.may_close_window() && source.next_window() < settled_before) {
      if (source.registered() && source.next_window() >= open_from) return source.close_window();
      source.skip_window();
    }
    if (!any_full) continue;
    if (std::optional<Blob> preview = source.preview_window()) return preview;
  }
  return std::nullopt;
}

std::vector<wire::SourceId> Sources::ids() const {
  std::vector<wire::SourceId> result;
  result.reserve(all_.size());
  for (const Source& source : all_) result.push_back(source.identity().source);
  return result;
}

WindowId Sources::held_from() const {
  WindowId from = std::numeric_limits<WindowId>::max();
  for (const Source& source : all_) {
    if (!source.registered()) from = std::min(from, source.next_window());
  }
  return from;
}

}  // namespace holdup::client
