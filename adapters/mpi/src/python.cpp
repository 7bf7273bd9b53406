#include "python.hpp"

// Of Python's stable ABI. They are null in any other process.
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
[[gnu::weak]] void PyErr_Clear();
[[gnu::weak]] PyObject* PyBool_FromLong(long);
[[gnu::weak]] PyObject* PyCFunction_NewEx(PyMethodDef*, PyObject*, PyObject*);
[[gnu::weak]] PyObject* PyImport_ImportModule(const char*);
[[gnu::weak]] PyObject* PyObject_CallMethod(PyObject*, const char*, const char*, ...);
[[gnu::weak]] PyObject* PyObject_GetAttrString(PyObject*, const char*);
[[gnu::weak]] int PyObject_Not(PyObject*);
[[gnu::weak]] PyObject* PySys_GetObject(const char*);
}

namespace holdup::mpi {
namespace {

constexpr int kTakesNoArguments = 4;

bool has_raised = false;

bool began_in_the_outermost_frame(PyObject* traceback) {
  PyObject* frame = traceback != nullptr ? PyObject_GetAttrString(traceback, "tb_frame") : nullptr;
  PyObject* caller = frame != nullptr ? PyObject_GetAttrString(frame, "f_back") : nullptr;
  const bool has_no_caller = caller != nullptr && PyObject_Not(caller) == 1;
  Py_DecRef(caller);
  Py_DecRef(frame);
  PyErr_Clear();
  return has_no_caller;
}

// An exception that nothing caught is left in `sys.last_traceback`. So is one that pytest caught further in, and at a
// prompt it has ended nothing.
PyObject* note_exit(PyObject* /*self*/, PyObject* /*arguments*/) {
  has_raised = began_in_the_outermost_frame(PySys_GetObject("last_traceback")) && PySys_GetObject("ps1") == nullptr;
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

}  // namespace

// This thread may not hold Python's lock.
void watch_python() {
  if (Py_IsInitialized != nullptr && Py_IsInitialized() != 0) Py_AddPendingCall(register_at_exit, nullptr);
}

bool python_has_raised() { return has_raised; }

}  // namespace holdup::mpi
