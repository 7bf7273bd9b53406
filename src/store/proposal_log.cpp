#include "store/proposal_log.hpp"

#include <array>

#include "store/file_name.hpp"
#include "store/report_record.hpp"

namespace holdup::store {
namespace {

constexpr FileKind kProposalFiles{"proposals", 1};
constexpr std::uint64_t kProposalFileBytes = 4 * kMiB;

std::string proposal_file(std::uint64_t number) { return FileName{"log", number}.text(kProposalFiles); }

}  // namespace

ProposalLog::ProposalLog(Disk& disk) : disk_(disk) {
  for (const FileName& name : adopt_files(disk, kProposalFiles)) number_ = earlier_.emplace_back(name.number);
}

std::vector<Proposal> ProposalLog::recover(FileNumber number) {
  const std::shared_ptr<File> file = disk_.open(proposal_file(number), Access::direct);
  file->sync();
  const Blob contents = file->read(0, file->size());
  std::vector<Proposal> proposals;
  for (auto record = ReportRecord::read(contents.view(), 0); record;
       record = ReportRecord::read(contents.view(), record->end)) {
    const std::size_t size = record->packed.size();
    proposals.push_back(
        {record->link.job, record->link.window, hash(record->packed), contents.part(record->end - size, size)});
  }
  return proposals;
}

// After a failure the file is left as it is, so nothing rests on a sync that follows a failed one.
ProposalLog::FileNumber ProposalLog::append(std::span<const Proposal> proposals) {
  std::string records;
  for (const Proposal& proposal : proposals) ReportRecord::write(proposal.packed.view(), records);
  std::shared_ptr<File> file = std::move(file_);
  if (!file || bytes_ >= kProposalFileBytes) {
    bytes_ = 0;
    file = disk_.open(proposal_file(++number_));
  }
  try {
    file->write(bytes_, std::array{std::string_view(records)});
    file->sync();
  } catch (const Error&) {
    if (bytes_ == 0) remove(number_);
    throw;
  }
  bytes_ += records.size();
  file_ = std::move(file);
  return number_;
}

void ProposalLog::remove(FileNumber number) {
  if (number == number_) file_.reset();
  disk_.remove(proposal_file(number));
}

}  // namespace holdup::store
