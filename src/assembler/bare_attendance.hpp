// What a seal does instead of attendance.hpp when that keeps failing, or crashes peers. It shares none of that code.
//
// It decides nothing about who delivered what: the window's events are only counted, and every worker that the table, a
// statement or a segment knows of is listed. Of the window's statements, it keeps those that are not made again:
//  - A new source goes among the absent, so it is listed until it is heard again or leaves.
//  - A source leaves by its goodbye or its launcher's word.
//  - Vouches and dismissals are noted, and the next attendance acts on them.
#pragma once

#include "assembler/attendance.hpp"

namespace holdup::assembler {

Attendance take_bare_attendance(const cluster::SourceTable& table, const FencedWindow& fenced);

}  // namespace holdup::assembler
