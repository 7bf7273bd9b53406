// The numbers of fields in etcd's rpc.proto and kv.proto, which are the same in every version since 3.4.
#pragma once

namespace holdup::ledger {

// clang-format off
inline constexpr int kHeader = 1;  // of every reply
struct HeaderField { enum { cluster = 1, member, revision, term }; };
struct PairField { enum { key = 1, revision = 3, value = 5 }; };
struct RangeField { enum { key = 1, end, limit, revision, keys_only = 8 }; };
struct RangeReplyField { enum { pairs = 2, more, count }; };
struct PutField { enum { key = 1, value }; };
struct CompareField { enum { target = 2, key, revision = 6 }; };
struct OperationField { enum { put = 2, erase, transaction }; };  // also of its reply
struct TransactionField { enum { conditions = 1, on_success, on_failure }; };
struct TransactionReplyField { enum { succeeded = 2, replies }; };
struct WatchField { enum { create = 1, key = 1, end, revision }; };
struct WatchReplyField { enum { cancelled = 4, events = 11 }; };
struct EventField { enum { is_deletion = 1, pair }; };
struct MemberField { enum { id = 1, urls = 3, is_learner = 5 }; };
struct AddMemberField { enum { urls = 1, is_learner }; };
inline constexpr int kMembersOfReply = 2;
struct StatusField { enum { version = 2, file_bytes, leader, errors = 8, used_bytes, is_learner }; };
struct AlarmField { enum { action = 1, member, alarm }; };
struct AlarmReplyField { enum { alarms = 2, member = 1 }; };
// clang-format on
inline constexpr int kCompareModRevision = 2, kDeactivateAlarm = 2, kNoSpaceAlarm = 1;

}  // namespace holdup::ledger
