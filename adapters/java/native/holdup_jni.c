/* The client library's part of holdup.Native, call for call. */
#include <errno.h>
#include <stdlib.h>
#include <string.h>

#include "native.h"

#define JOB ((holdup_job*)job)
#define WORKER ((holdup_worker*)worker)
#define RELAY ((holdup_relay*)relay)

/* Longer than any name that the library keeps whole, so it is the library that cuts or refuses one. */
enum { kTextBytes = 2048 };
typedef struct {
  char bytes[kTextBytes];
} Text;

static const char* from_java(JNIEnv* env, jbyteArray array, Text* text) {
  if (array == NULL) return NULL;
  const jsize size = (*env)->GetArrayLength(env, array);
  (*env)->GetByteArrayRegion(env, array, 0, size < kTextBytes ? size : kTextBytes - 1, (jbyte*)text->bytes);
  return text->bytes;
}
/* A C string that lasts until the end of the block. */
#define TEXT(array) from_java(env, array, &(Text){{0}})

static jbyteArray to_java(JNIEnv* env, const char* text) {
  const jsize size = (jsize)strlen(text);
  jbyteArray array = (*env)->NewByteArray(env, size);
  if (array != NULL) (*env)->SetByteArrayRegion(env, array, 0, size, (const jbyte*)text);
  return array;
}

static jlongArray counts_to_java(JNIEnv* env, holdup_counters of) {
  const jlong counts[] = {of.recorded, of.acknowledged, of.dropped, of.refused, of.buffered};
  const jsize size = sizeof counts / sizeof *counts;
  jlongArray array = (*env)->NewLongArray(env, size);
  if (array != NULL) (*env)->SetLongArrayRegion(env, array, 0, size, counts);
  return array;
}

NATIVE(jlong, open, jbyteArray name, jint workers, jbyteArray run, jbyteArray cluster, jbyteArray credentials,
       jlong buffer_bytes, jint ring_events, jlong paced_from_ns, jboolean quiet, jbyteArray program,
       jbyteArray objectives, jbyteArray labels) {
  const holdup_options options = {.size = sizeof options,
                                  .job = TEXT(name),
                                  .workers = workers,
                                  .run = TEXT(run),
                                  .cluster = TEXT(cluster),
                                  .credentials = TEXT(credentials),
                                  .buffer_bytes = buffer_bytes,
                                  .ring_events = ring_events,
                                  .paced_from_ns = paced_from_ns,
                                  .quiet = quiet,
                                  .program = TEXT(program),
                                  .objectives = TEXT(objectives),
                                  .labels = TEXT(labels)};
  errno = 0;
  holdup_job* opened = holdup_open(&options);
  if (opened == NULL && errno == EDESTADDRREQ) return holdup_Native_BAD_SETTINGS;
  if (opened != NULL && paced_from_ns == 0) watch_pauses(opened);
  return (jlong)opened;
}

NATIVE(jboolean, tellStatus, jbyteArray name, jbyteArray run, jbyteArray cluster, jbyteArray credentials,
       jbyteArray program, jbyteArray objectives, jbyteArray labels, jint status, jbyteArray reason, jlong submitted_ms,
       jint patience_ms) {
  const holdup_options options = {.size = sizeof options,
                                  .job = TEXT(name),
                                  .run = TEXT(run),
                                  .cluster = TEXT(cluster),
                                  .credentials = TEXT(credentials),
                                  .program = TEXT(program),
                                  .objectives = TEXT(objectives),
                                  .labels = TEXT(labels)};
  return holdup_tell_status(&options, status, TEXT(reason), submitted_ms, patience_ms) != 0;
}

NATIVE(jbyteArray, error) { return to_java(env, holdup_error()); }

NATIVE(jlongArray, close, jlong job, jint flush_ms) {
  holdup_counters last;
  forget_pauses(JOB);
  holdup_close(JOB, flush_ms, &last);
  return counts_to_java(env, last);
}

NATIVE(jlongArray, counters, jlong job) {
  holdup_counters counters;
  holdup_read_counters(JOB, &counters);
  return counts_to_java(env, counters);
}

NATIVE(jbyteArray, problem, jlong job) {
  Text text;
  holdup_problem(JOB, text.bytes, sizeof text.bytes);
  return to_java(env, text.bytes);
}

NATIVE(jint, operator, jlong job, jbyteArray name) { return (jint)holdup_operator(JOB, TEXT(name)); }
NATIVE(jlong, openWorker, jlong job, jint number, jbyteArray name, jbyteArray process, jbyteArray host) {
  return (jlong)holdup_worker_open(JOB, number, TEXT(name), TEXT(process), TEXT(host));
}

/* The call's plain form, or its _at form if `t` is a time. */
#define TIMED(call, handle, ...) \
  (t == holdup_Native_NOW ? call(handle, ##__VA_ARGS__) : call##_at(handle, t, ##__VA_ARGS__))
#define EVENT(name, call, ...)          \
  case holdup_Native_##name:            \
    TIMED(call, WORKER, ##__VA_ARGS__); \
    break

NATIVE(void, record, jlong worker, jint event, jlong t, jlong a, jlong b, jlong c) {
  switch (event) {
    EVENT(RUN, holdup_run, a, b);
    EVENT(ADD_RECORDS, holdup_add_records, a);
    EVENT(TASK, holdup_task, a, b);
    EVENT(WAIT, holdup_wait, a);
    EVENT(WAIT_FOR, holdup_wait_for, a, b);
    EVENT(WAIT_ON, holdup_wait_on, a, b);
    EVENT(WAIT_GROUP, holdup_wait_group, a, b, c);
    EVENT(AWAITS, holdup_awaits, a, b, c);
    EVENT(SEND, holdup_send, a, b, c);
    EVENT(RECV, holdup_recv, a, b, c);
    EVENT(TAKE, holdup_take, a, b);
    EVENT(OUTPUT, holdup_output);
    EVENT(OUTPUT_RECORDS, holdup_output_records, a, b);
    EVENT(BACKLOG, holdup_backlog, a);
    EVENT(LOST, holdup_lost, a);
    EVENT(END, holdup_end);
  }
}

NATIVE(void, abandon, jlong worker) { holdup_abandon(WORKER); }
NATIVE(void, terminate, jlong worker) { holdup_terminate(WORKER); }
NATIVE(void, endInDoubt, jlong job, jlong worker) { holdup_end_in_doubt(JOB, WORKER); }
NATIVE(void, shouldRun, jlong job) { holdup_should_run(JOB); }
NATIVE(jboolean, withdrawEnds, jlong job) { return holdup_withdraw_ends(JOB) != 0; }
NATIVE(void, withdrawClosedEnds, jint flush_ms) { holdup_withdraw_closed_ends(flush_ms); }

NATIVE(jint, vouch, jlong job, jint first, jint count) { return holdup_vouch(JOB, first, count); }
NATIVE(jint, adopt, jlong job, jint first, jint count) { return holdup_adopt(JOB, first, count); }
NATIVE(jint, dismiss, jlong job, jint number, jboolean lost) {
  return holdup_dismiss(JOB, number, lost ? HOLDUP_LOST : HOLDUP_STOPPED);
}
NATIVE(jint, coordinate, jlong job) { return holdup_coordinate(JOB); }

NATIVE(void, advance, jlong worker, jlong t) { holdup_advance(WORKER, t); }
NATIVE(void, setClock, jlong worker, jlong t, jlong offset_ns, jlong uncertainty_ns) {
  holdup_set_clock(WORKER, t, offset_ns, uncertainty_ns);
}
NATIVE(jlong, room, jlong worker) { return holdup_room(WORKER); }

NATIVE(void, vital, jlong job, jint number, jlong t, jint sign, jlong value) {
  t == holdup_Native_NOW ? holdup_vital(JOB, number, sign, value) : holdup_vital_at(JOB, number, t, sign, value);
}
NATIVE(void, frame, jlong job, jint number, jlong t, jbyteArray text) {
  const char* frame = TEXT(text);
  t == holdup_Native_NOW ? holdup_frame(JOB, number, frame) : holdup_frame_at(JOB, number, t, frame);
}
NATIVE(void, planned, jlong job, jint number, jlong t, jbyteArray text, jlong limit_ms) {
  const char* name = TEXT(text);
  t == holdup_Native_NOW ? holdup_planned(JOB, number, name, limit_ms)
                         : holdup_planned_at(JOB, number, t, name, limit_ms);
}
NATIVE(void, tellStack, jlong job, jint number, jlong t, jbyteArray packed, jint own, jbyteArray remote) {
  const jsize size = (*env)->GetArrayLength(env, packed);
  jbyte* bytes = (*env)->GetByteArrayElements(env, packed, NULL);
  if (bytes == NULL) return;
  uint32_t count = 0;
  for (jsize i = 0; i < size; ++i) count += bytes[i] == 0;
  const char** frames = malloc(count * sizeof *frames);
  const char* next = (const char*)bytes;
  for (uint32_t i = 0; frames != NULL && i < count; next += strlen(next) + 1) frames[i++] = next;
  t == holdup_Native_NOW ? holdup_stack(JOB, number, frames, count, own, TEXT(remote))
                         : holdup_stack_at(JOB, number, t, frames, count, own, TEXT(remote));
  free(frames);
  (*env)->ReleaseByteArrayElements(env, packed, bytes, JNI_ABORT);
}
NATIVE(jbyteArray, remoteAddress, jint thread) {
  Text text;
  holdup_remote_address(thread, text.bytes, sizeof text.bytes);
  return to_java(env, text.bytes);
}
NATIVE(void, key, jlong worker, jint op, jbyteArray key, jlong records) {
  jbyte* bytes = (*env)->GetByteArrayElements(env, key, NULL);
  if (bytes == NULL) return;
  holdup_key(WORKER, op, bytes, (*env)->GetArrayLength(env, key), records);
  (*env)->ReleaseByteArrayElements(env, key, bytes, JNI_ABORT);
}
NATIVE(void, setThread, jlong worker, jint thread) { holdup_set_thread(WORKER, thread); }
NATIVE(jint, thisThread) { return holdup_this_thread(); }
NATIVE(void, runtimePaused, jlong job, jboolean paused) { holdup_runtime_paused(JOB, paused); }

NATIVE(jlong, openRelay, jlong job) { return (jlong)holdup_relay_open(JOB); }
NATIVE(void, relaySend, jlong relay, jlong t, jint from, jint to, jint ch, jlong seq) {
  TIMED(holdup_relay_send, RELAY, from, to, ch, seq);
}
NATIVE(void, closeRelay, jlong relay) { holdup_relay_close(RELAY); }
