/* What JVMTI says of the JVM: the collector's pauses as they happen, and a thread's stack. */
#include <jvmti.h>
#include <pthread.h>
#include <stdlib.h>

#include "native.h"

static jvmtiEnv* jvmti;

typedef struct Watcher {
  holdup_job* job;
  struct Watcher* next;
} Watcher;

/* Its holders call nothing of the JVM's, so none of them is stopped for a collection. */
static pthread_mutex_t watchers_lock = PTHREAD_MUTEX_INITIALIZER;
static Watcher* watchers;

static void tell_watchers(int paused) {
  pthread_mutex_lock(&watchers_lock);
  for (const Watcher* watcher = watchers; watcher != NULL; watcher = watcher->next) {
    holdup_runtime_paused(watcher->job, paused);
  }
  pthread_mutex_unlock(&watchers_lock);
}

static void JNICALL pause_begins(jvmtiEnv* env) { tell_watchers(1); }
static void JNICALL pause_ends(jvmtiEnv* env) { tell_watchers(0); }

void watch_pauses(holdup_job* job) {
  Watcher* watcher = malloc(sizeof *watcher);
  if (watcher == NULL) return;
  holdup_runtime_paused(job, 0);
  pthread_mutex_lock(&watchers_lock);
  *watcher = (Watcher){job, watchers};
  watchers = watcher;
  pthread_mutex_unlock(&watchers_lock);
}

void forget_pauses(holdup_job* job) {
  pthread_mutex_lock(&watchers_lock);
  Watcher** link = &watchers;
  while (*link != NULL && (*link)->job != job) link = &(*link)->next;
  Watcher* found = *link;
  if (found != NULL) *link = found->next;
  pthread_mutex_unlock(&watchers_lock);
  free(found);
}

JNIEXPORT jint JNICALL JNI_OnLoad(JavaVM* vm, void* reserved) {
  const jvmtiCapabilities needed = {
      .can_generate_garbage_collection_events = 1, .can_get_line_numbers = 1, .can_get_source_file_name = 1};
  const jvmtiEventCallbacks callbacks = {.GarbageCollectionStart = pause_begins, .GarbageCollectionFinish = pause_ends};
  /* Ends are asked for first, so that no pause begins without one. */
  const int failed =
      (*vm)->GetEnv(vm, (void**)&jvmti, JVMTI_VERSION_1_2) || (*jvmti)->AddCapabilities(jvmti, &needed) ||
      (*jvmti)->SetEventCallbacks(jvmti, &callbacks, sizeof callbacks) ||
      (*jvmti)->SetEventNotificationMode(jvmti, JVMTI_ENABLE, JVMTI_EVENT_GARBAGE_COLLECTION_FINISH, NULL) ||
      (*jvmti)->SetEventNotificationMode(jvmti, JVMTI_ENABLE, JVMTI_EVENT_GARBAGE_COLLECTION_START, NULL);
  return failed ? JNI_ERR : JNI_VERSION_1_8;
}

NATIVE(jint, stack, jthread thread, jlongArray places) {
  const jsize room = (*env)->GetArrayLength(env, places) / 2;
  jvmtiFrameInfo frames[room];
  jint count = 0;
  if ((*jvmti)->GetStackTrace(jvmti, thread, 0, room, frames, &count) != JVMTI_ERROR_NONE) return 0;
  if (count == room && (*jvmti)->GetStackTrace(jvmti, thread, -room, room, frames, &count) != JVMTI_ERROR_NONE)
    return 0;
  jlong pairs[2 * room];
  for (jint i = 0; i < count; ++i) {
    pairs[2 * i] = (jlong)frames[i].method;
    pairs[2 * i + 1] = frames[i].location;
  }
  (*env)->SetLongArrayRegion(env, places, 0, 2 * count, pairs);
  return count;
}

NATIVE(jclass, methodOwner, jlong method) {
  jclass found = NULL;
  (*jvmti)->GetMethodDeclaringClass(jvmti, (jmethodID)method, &found);
  return found;
}

static jstring take_name(JNIEnv* env, char* name) {
  jstring text = (*env)->NewStringUTF(env, name);
  (*jvmti)->Deallocate(jvmti, (unsigned char*)name);
  return text;
}

NATIVE(jstring, methodName, jlong method) {
  char* name = NULL;
  if ((*jvmti)->GetMethodName(jvmti, (jmethodID)method, &name, NULL, NULL) != JVMTI_ERROR_NONE) return NULL;
  return take_name(env, name);
}

NATIVE(jstring, sourceFile, jclass type) {
  char* name = NULL;
  return (*jvmti)->GetSourceFileName(jvmti, type, &name) == JVMTI_ERROR_NONE ? take_name(env, name) : NULL;
}

/* The table need not be in order. */
NATIVE(jint, line, jlong method, jlong location) {
  jint count = 0;
  jvmtiLineNumberEntry* table = NULL;
  if ((*jvmti)->GetLineNumberTable(jvmti, (jmethodID)method, &count, &table) != JVMTI_ERROR_NONE) return 0;
  jvmtiLineNumberEntry best = {-1, 0};
  for (jint i = 0; i < count; ++i) {
    if (table[i].start_location <= location && table[i].start_location > best.start_location) best = table[i];
  }
  (*jvmti)->Deallocate(jvmti, (unsigned char*)table);
  return best.line_number;
}
