"""holdup's client library for Python. include/holdup/holdup.h documents each call.

It loads $HOLDUP_LIBRARY, or else libholdup.so.0: from the loader's path, or from the prefix under which this package,
Python or the holdup command is installed. A job that is turned off, closed or inherited through a fork, and a worker
that has ended, ignore every call. A call that is given `at`, a time as `Job.now` gives it, is the C call's _at form.
"""

from holdup._binding import NO_OP, Counters, Job, Operator, Relay, Sign, Worker
from holdup._status import Status, tell_status

__all__ = ["NO_OP", "Counters", "Job", "Operator", "Relay", "Sign", "Status", "Worker", "tell_status"]
