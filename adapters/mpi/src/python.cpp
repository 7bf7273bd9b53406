#include "python.hpp"

#include <csignal>
#include <cstdint>
#include <memory>
#include <utility>

// Of Python's stable ABI. They are null in any other process.
extern "C" {
struct PyObject;
struct PyMethodDef {
  const char* name;
  PyObject* (*function)(PyObject*, PyObject*, PyObject*);
  int flags;
  const char* doc;
};
[[gnu::weak]] int Py_IsInitialized();
[[gnu::weak]] int Py_AddPendingCall(int (*)(void*), void*);
[[gnu::weak]] void Py_IncRef(PyObject*);
[[gnu::weak]] void Py_DecRef(PyObject*);
[[gnu::weak]] PyObject* Py_BuildValue(const char*, ...);
[[gnu::weak]] void PyErr_Clear();
[[gnu::weak]] PyObject* PyCFunction_NewEx(PyMethodDef*, PyObject*, PyObject*);
[[gnu::weak]] PyObject* PyEval_GetFrame();
[[gnu::weak]] PyObject* PyImport_ImportModule(const char*);
[[gnu::weak]] PyObject* PyObject_Call(PyObject*, PyObject*, PyObject*);
[[gnu::weak]] PyObject* PyObject_CallMethod(PyObject*, const char*, const char*, ...);
[[gnu::weak]] PyObject* PyObject_GetAttrString(PyObject*, const char*);
[[gnu::weak]] PyObject* PyObject_Type(PyObject*);
[[gnu::weak]] PyObject* PySequence_GetItem(PyObject*, std::intptr_t);
[[gnu::weak]] PyObject* PySys_GetObject(const char*);
[[gnu::weak]] int PySys_SetObject(const char*, PyObject*);
[[gnu::weak]] PyObject* PyTuple_GetItem(PyObject*, std::intptr_t);
[[gnu::weak]] int PyUnicode_CompareWithASCIIString(PyObject*, const char*);
// NOLINTBEGIN(google-runtime-int)
[[gnu::weak]] long PyLong_AsLong(PyObject*);
[[gnu::weak]] unsigned long PyType_GetFlags(PyObject*);
// NOLINTEND(google-runtime-int)
}

namespace holdup::mpi {
namespace {

constexpr int kTakesAnyArguments = 3;
constexpr std::uint64_t kIsInteger = 1U << 24U;  // a flag of types
constexpr std::int64_t kNowhere = -1, kStatusBits = 0xFF, kTerminatedStatus = 128 + SIGTERM;

using Object = std::unique_ptr<PyObject, decltype([](PyObject* object) { Py_DecRef(object); })>;

// Python's lock guards these.
PyObject *own_exit = nullptr, *main_frame = nullptr;
std::int64_t failing_exit_at = kNowhere;  // the main frame's instruction during the latest `sys.exit`, if that failed
bool has_raised = false;

Object held(PyObject* borrowed) {
  Py_IncRef(borrowed);
  return Object(borrowed);
}

Object attribute(const Object& object, const char* name) {
  return Object(object ? PyObject_GetAttrString(object.get(), name) : nullptr);
}

Object item(const Object& sequence, std::int64_t place) {
  return Object(sequence && place != kNowhere ? PySequence_GetItem(sequence.get(), place) : nullptr);
}

std::int64_t number(const Object& object) { return object ? PyLong_AsLong(object.get()) : kNowhere; }

bool is_nothing(const Object& object) { return !object || object == Object(Py_BuildValue("")); }

Object outermost_frame() {
  Object frame = held(PyEval_GetFrame());
  for (Object caller; !is_nothing(caller = attribute(frame, "f_back"));) frame = std::move(caller);
  return frame;
}

bool is_failure(const Object& code) {
  if (is_nothing(code)) return false;
  if ((PyType_GetFlags(Object(PyObject_Type(code.get())).get()) & kIsInteger) == 0) return true;
  const std::int64_t status = number(code) & kStatusBits;
  return status != 0 && status != kTerminatedStatus;
}

// In place of `sys.exit`. A call on another thread, or in an exit handler, sets no status.
PyObject* note_status(PyObject* /*self*/, PyObject* arguments, PyObject* keywords) {
  if (const Object frame = outermost_frame(); frame.get() == main_frame) {
    const std::int64_t instruction = number(attribute(frame, "f_lasti"));
    failing_exit_at = is_failure(held(PyTuple_GetItem(arguments, 0))) ? instruction : kNowhere;
  }
  PyErr_Clear();
  return PyObject_Call(own_exit, arguments, keywords);
}

// A program that caught the exit has gone on. Otherwise it has stopped where it was, or at the end of a `finally`.
bool was_ended_by_failing_exit(const Object& frame) {
  if (failing_exit_at == kNowhere) return false;
  const std::int64_t last = number(attribute(frame, "f_lasti"));
  if (last == failing_exit_at) return true;
  const std::int64_t operation = number(item(attribute(attribute(frame, "f_code"), "co_code"), last));
  const Object name = item(attribute(Object(PyImport_ImportModule("opcode")), "opname"), operation);
  return name && PyUnicode_CompareWithASCIIString(name.get(), "RERAISE") == 0;
}

// An exception that nothing caught is left in `sys.last_value`. At a prompt, it has ended nothing.
PyObject* note_exit(PyObject* /*self*/, PyObject* /*arguments*/, PyObject* /*keywords*/) {
  const Object frame(std::exchange(main_frame, nullptr));
  has_raised = PySys_GetObject("ps1") == nullptr &&
               (PySys_GetObject("last_value") != nullptr || was_ended_by_failing_exit(frame));
  PyErr_Clear();
  return Py_BuildValue("");
}

int hook_exits(void* /*unused*/) {
  static PyMethodDef at_exit{"holdup_note_exit", note_exit, kTakesAnyArguments, nullptr};
  static PyMethodDef exit{"exit", note_status, kTakesAnyArguments, "exit(status=None, /)\n--\n\n"};
  const Object module(PyImport_ImportModule("atexit")), handler(PyCFunction_NewEx(&at_exit, nullptr, nullptr));
  if (module && handler && Object(PyObject_CallMethod(module.get(), "register", "O", handler.get()))) {
    main_frame = outermost_frame().release();
    own_exit = held(PySys_GetObject("exit")).release();
    const Object replacement(PyCFunction_NewEx(&exit, nullptr, Object(Py_BuildValue("s", "sys")).get()));
    if (own_exit != nullptr && replacement) PySys_SetObject("exit", replacement.get());
  }
  PyErr_Clear();
  return 0;
}

}  // namespace

// This thread may not hold Python's lock.
void watch_python() {
  if (Py_IsInitialized != nullptr && Py_IsInitialized() != 0) Py_AddPendingCall(hook_exits, nullptr);
}

bool python_has_raised() { return has_raised; }

}  // namespace holdup::mpi
