// Which of its processes' settings a job goes by.
//
// Each setting is that of the newest process of the generation that gives it, so a driver can speak for its whole job.
// It stands while that process is on the roster, silent or not. The table keeps one copy, however many processes
// there are.
#pragma once

#include "assembler/attendance.hpp"

namespace holdup::assembler {

// For a roll call that is otherwise done. It brings the table's settings up to date, and copies them to the spec.
void follow_settings(const FencedWindow& fenced, Attendance& attendance);

}  // namespace holdup::assembler
