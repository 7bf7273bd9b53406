// Delivers what the jobs that are still open have recorded when the process calls exit, or returns from main.
#pragma once

namespace holdup::client {

class Job;

void finish_at_exit(Job& job);
// Before the job is closed. It waits if the process is exiting on another thread.
void forget_at_exit(Job& job);

}  // namespace holdup::client
