package holdup;

/** The vital signs, in the order of holdup.h. docs/reference/reports.md describes them. */
public enum Sign {
  SAMPLED_NS,
  CPU_NS,
  RUN_QUEUE_NS,
  MAJOR_FAULTS,
  THROTTLED_NS,
  STOPPED_NS,
  RUNTIME_PAUSE_NS,
  STEAL_NS,
  TCP_SEGMENTS,
  RETRANSMISSIONS,
  BACKLOG,
  RECORDS_OUT,
  WATERMARK_MS,
  UPLOAD_NS,
  FAILURES,
  INPUT_MS,
  REPLY_NS,
  FAILED_CHECKPOINTS,
  UNSTORED_CHECKPOINTS,
  STATE_NS,
  UNANSWERED_NS,
  HELD_NS,
  PROCESS_CPU_NS,
  STUCK_NS
}
