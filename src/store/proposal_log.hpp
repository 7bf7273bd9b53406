// Reports that have been proposed to the ledger, of all jobs together, so that one sync serves many. A file is a run of
// the records of report_record.hpp, is written by one boot, and is deleted whole.
#pragma once

#include "base/units.hpp"
#include "store/disk.hpp"

namespace holdup::store {

struct Proposal {
  std::string job;
  WindowId window = 0;
  std::uint64_t digest = 0;  // the hash of `packed`
  Blob packed;               // a Published
};

// One thread at a time. Its calls throw Error.
class ProposalLog {
 public:
  using FileNumber = std::uint64_t;  // from 1

  explicit ProposalLog(Disk& disk);

  const std::vector<FileNumber>& earlier_files() const { return earlier_; }
  // Syncs a file of an earlier boot, and returns its proposals up to the first that is torn or damaged.
  std::vector<Proposal> recover(FileNumber number);
  // Syncs them, and returns the file that they are in.
  FileNumber append(std::span<const Proposal> proposals);
  void remove(FileNumber number);

 private:
  Disk& disk_;
  std::vector<FileNumber> earlier_;
  FileNumber number_ = 0;       // of the newest
  std::shared_ptr<File> file_;  // that one, while it may be written to
  std::uint64_t bytes_ = 0;
};

}  // namespace holdup::store
