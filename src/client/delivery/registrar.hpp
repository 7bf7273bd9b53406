#pragma once

#include "client/delivery/locator.hpp"
#include "client/delivery/sources.hpp"

namespace holdup::client {

// Has peers file the sources' hellos and goodbyes. It makes each afresh for every try, and goes on to another peer
// while one is slow, since a statement that is filed twice does no harm.
class Registrar {
 public:
  // With the window of the statement that it answers.
  using OnReply = std::function<void(const wire::Hello::Reply&, WindowId stated)>;

  Registrar(Caller& caller, const Locator& locator, Sources& sources, const std::string& job, OnReply on_reply);

  // Makes the requests that are due. Windows before `open_from` are sealed.
  void pump(WindowId open_from);
  bool idle(WindowId open_from) const;
  // The clock has jumped, so the replies that are on their way speak of the wrong windows.
  void disregard_replies() { ++era_; }
  // The job has a place, so its sources need not wait for their turn.
  void stop_waiting() { next_try_.clear(); }

 private:
  void file(Source& source, const wire::Address& peer, WindowId open_from);
  Nanos pause_after(const std::optional<wire::Hello::Reply>& reply);

  Caller& caller_;
  const Locator& locator_;
  Sources& sources_;
  const std::string& job_;  // empty until it is settled
  OnReply on_reply_;
  Nanos created_at_;
  std::optional<Nanos> began_;  // the handle's, in cluster time
  std::map<wire::SourceId, Nanos> next_try_;
  std::uint64_t turn_ = 0, era_ = 0, filings_ = 0;
  bool was_refused_ = false;
  Nanos back_off_ = 0;  // of a refused job whose hellos fail
};

}  // namespace holdup::client
