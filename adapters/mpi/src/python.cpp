#include "python.hpp"

#include <filesystem>
#include <memory>

// Of Python's stable ABI, but for PyGILState_Check, which Python 2 lacks. They are null in any other process.
extern "C" {
struct PyObject;
struct PyMethodDef {
  const char* name;
  PyObject* (*function)(PyObject*, PyObject*);
  int flags;
  const char* doc;
};
[[gnu::weak]] int Py_IsInitialized();
[[gnu::weak]] int Py_AddPendingCall(int (*)(void*), void*);
[[gnu::weak]] void Py_DecRef(PyObject*);
[[gnu::weak]] void Py_GetArgcArgv(int*, wchar_t***);
[[gnu::weak]] void PyErr_Clear();
[[gnu::weak]] void PyErr_GetExcInfo(PyObject**, PyObject**, PyObject**);
[[gnu::weak]] PyObject* PyErr_Occurred();
[[gnu::weak]] int PyGILState_Check();
[[gnu::weak]] int PyGILState_Ensure();
[[gnu::weak]] void PyGILState_Release(int);
[[gnu::weak]] PyObject* PyBool_FromLong(long);
[[gnu::weak]] PyObject* PyCFunction_NewEx(PyMethodDef*, PyObject*, PyObject*);
[[gnu::weak]] PyObject* PyImport_ImportModule(const char*);
[[gnu::weak]] PyObject* PyObject_CallMethod(PyObject*, const char*, const char*, ...);
[[gnu::weak]] PyObject* PyObject_GetAttrString(PyObject*, const char*);
[[gnu::weak]] int PyObject_Not(PyObject*);
[[gnu::weak]] PyObject* PySys_GetObject(const char*);
[[gnu::weak]] int PyUnicode_CompareWithASCIIString(PyObject*, const char*);
}

namespace holdup::mpi {
namespace {

constexpr int kTakesNoArguments = 4;

bool is_watched = false, has_raised = false;

struct Release {
  void operator()(PyObject* object) const { Py_DecRef(object); }
};
using Object = std::unique_ptr<PyObject, Release>;

Object attribute(PyObject* object, const char* name) {
  Object found(object != nullptr ? PyObject_GetAttrString(object, name) : nullptr);
  PyErr_Clear();
  return found;
}

// The frame of a generator that has returned has no caller either.
bool began_at_the_top(PyObject* traceback) {
  const Object frame = attribute(traceback, "tb_frame"), caller = attribute(frame.get(), "f_back");
  const Object name = attribute(attribute(frame.get(), "f_code").get(), "co_name");
  const auto is_named = [&](const char* text) { return PyUnicode_CompareWithASCIIString(name.get(), text) == 0; };
  return caller && name && PyObject_Not(caller.get()) == 1 && (is_named("<module>") || is_named("_run_module_as_main"));
}

// An exception that nothing caught is left in `sys.last_traceback`. So is one that pytest caught further in, and at a
// prompt it has ended nothing.
void look_for_a_traceback() {
  has_raised = began_at_the_top(PySys_GetObject("last_traceback")) && PySys_GetObject("ps1") == nullptr;
}

PyObject* note_exit(PyObject* /*self*/, PyObject* /*arguments*/) {
  look_for_a_traceback();
  return PyBool_FromLong(0);
}

int register_at_exit(void* /*unused*/) {
  static PyMethodDef method{"holdup_note_exit", note_exit, kTakesNoArguments, nullptr};
  PyObject* module = PyImport_ImportModule("atexit");
  PyObject* function = module != nullptr ? PyCFunction_NewEx(&method, nullptr, nullptr) : nullptr;
  if (function != nullptr) Py_DecRef(PyObject_CallMethod(module, "register", "O", function));
  Py_DecRef(function);
  Py_DecRef(module);
  PyErr_Clear();
  return 0;
}

// Its traceback is null or None while there is none.
bool handles_an_exception() {
  PyObject *type = nullptr, *value = nullptr, *traceback = nullptr;
  PyErr_GetExcInfo(&type, &value, &traceback);
  const Object owned[] = {Object(type), Object(value), Object(traceback)};
  return traceback != nullptr && PyObject_Not(traceback) == 0;
}

// A program that only embeds Python gives it no command line, and may go on after a traceback.
bool is_a_python_program() {
  if (PyGILState_Check == nullptr || Py_GetArgcArgv == nullptr || Py_IsInitialized() == 0) return false;
  int count = 0;
  wchar_t** words = nullptr;
  Py_GetArgcArgv(&count, &words);
  return count > 0;
}

}  // namespace

// This thread may not hold Python's lock.
void watch_python() {
  is_watched = is_a_python_program();
  if (is_watched) Py_AddPendingCall(register_at_exit, nullptr);
}

// The program's own `atexit` functions run before ours, and may finalize. Another thread could keep Python's lock for
// ever, so only a thread that seems to hold it looks. It still takes it, as subinterpreters make every thread seem to.
PythonState python_state() {
  if (!is_watched) return PythonState::none;
  bool unwinds = false;
  if (Py_IsInitialized() != 0 && PyGILState_Check() != 0) {
    const int state = PyGILState_Ensure();
    if (PyErr_Occurred() == nullptr) {
      look_for_a_traceback();
      unwinds = handles_an_exception();
    }
    PyGILState_Release(state);
  }
  if (has_raised) return PythonState::raised;
  // A program that embeds Python may go on after it has shut that down.
  std::error_code unreadable;
  if (!std::filesystem::read_symlink("/proc/self/exe", unreadable).filename().string().starts_with("python"))
    return PythonState::none;
  return Py_IsInitialized() == 0 ? PythonState::exiting : unwinds ? PythonState::unwinding : PythonState::running;
}

}  // namespace holdup::mpi
