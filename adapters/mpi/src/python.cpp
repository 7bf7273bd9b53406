#include "python.hpp"

#include <csignal>
#include <cstdint>
#include <memory>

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
[[gnu::weak]] PyObject* Py_BuildValue(const char*, ...);
[[gnu::weak]] void PyErr_Clear();
[[gnu::weak]] void PyErr_Fetch(PyObject**, PyObject**, PyObject**);
[[gnu::weak]] void PyErr_NormalizeException(PyObject**, PyObject**, PyObject**);
[[gnu::weak]] void PyErr_Restore(PyObject*, PyObject*, PyObject*);
[[gnu::weak]] PyObject* PyCFunction_NewEx(PyMethodDef*, PyObject*, PyObject*);
[[gnu::weak]] PyObject* PyEval_GetFrame();
[[gnu::weak]] PyObject* PyImport_ImportModule(const char*);
[[gnu::weak]] int PyMapping_SetItemString(PyObject*, const char*, PyObject*);
[[gnu::weak]] PyObject* PyObject_CallObject(PyObject*, PyObject*);
[[gnu::weak]] PyObject* PyObject_CallMethod(PyObject*, const char*, const char*, ...);
[[gnu::weak]] PyObject* PyObject_GetAttrString(PyObject*, const char*);
[[gnu::weak]] PyObject* PyObject_Type(PyObject*);
[[gnu::weak]] PyObject* PySys_GetObject(const char*);
[[gnu::weak]] int PySys_SetObject(const char*, PyObject*);
[[gnu::weak]] void PyType_Modified(PyObject*);
// NOLINTBEGIN(google-runtime-int)
[[gnu::weak]] long PyLong_AsLong(PyObject*);
[[gnu::weak]] unsigned long PyType_GetFlags(PyObject*);
// NOLINTEND(google-runtime-int)
}

namespace holdup::mpi {
namespace {

constexpr int kTakesArguments = 1, kTakesNoArguments = 4, kTakesOneArgument = 8;
constexpr std::uint64_t kIsInteger = 1U << 24U, kIsText = 1U << 28U;  // flags of types
constexpr std::int64_t kStatusBits = 0xFF, kTerminatedStatus = 128 + SIGTERM;

using Object = std::unique_ptr<PyObject, decltype([](PyObject* object) { Py_DecRef(object); })>;

// Python's lock guards these.
PyObject* own_code = nullptr;  // the descriptor that `SystemExit.code` was
PyObject* own_exit = nullptr;
bool has_raised = false;

// Both pass on the null of a step that has failed.
Object attribute(const Object& object, const char* name) {
  return Object(object ? PyObject_GetAttrString(object.get(), name) : nullptr);
}

template <class... Arguments>
Object call(const Object& object, const char* method, const char* format, Arguments... arguments) {
  return Object(object ? PyObject_CallMethod(object.get(), method, format, arguments...) : nullptr);
}

bool is_of(PyObject* object, std::uint64_t kinds) {
  return object != nullptr && (PyType_GetFlags(Object(PyObject_Type(object)).get()) & kinds) != 0;
}

bool is_failure(PyObject* code) {
  if (code == Object(Py_BuildValue("")).get()) return false;
  if (!is_of(code, kIsInteger)) return true;
  const std::int64_t status = PyLong_AsLong(code) & kStatusBits;
  PyErr_Clear();
  return status != 0 && status != kTerminatedStatus;
}

// Only the interpreter reads an exit's code while no Python code runs, and it does so to exit with it.
PyObject* read_code(PyObject* /*self*/, PyObject* exit) {
  PyObject* const code = PyObject_CallMethod(own_code, "__get__", "(O)", exit);
  if (code != nullptr && PyEval_GetFrame() == nullptr) has_raised = is_failure(code);
  return code;
}

// Python has no hook for a `SystemExit` that nothing caught. So its attribute `code` becomes a property, which reads
// and writes the same field. Only the collector hands out a built-in type's own dictionary.
void watch_exit_codes() {
  static PyMethodDef reader{"code", read_code, kTakesOneArgument, nullptr};
  const Object builtins(PyImport_ImportModule("builtins")), type = attribute(builtins, "SystemExit");
  Object code = attribute(type, "code");
  const Object property = call(builtins, "property", "NNN", PyCFunction_NewEx(&reader, nullptr, nullptr),
                               attribute(code, "__set__").release(), attribute(code, "__delete__").release());
  if (!property) return;
  const Object held =
      call(Object(PyImport_ImportModule("gc")), "get_referents", "N", attribute(type, "__dict__").release());
  const Object dictionary = call(held, "pop", "");
  own_code = code.release();
  if (dictionary && PyMapping_SetItemString(dictionary.get(), "code", property.get()) == 0) PyType_Modified(type.get());
}

// Before Python 3.12, `sys.exit` makes no exception unless something catches it. For a number or a text, making one
// changes nothing else.
PyObject* exit_with_exception(PyObject* /*self*/, PyObject* arguments) {
  if (PyObject* const result = PyObject_CallObject(own_exit, arguments)) return result;
  PyObject *type = nullptr, *value = nullptr, *traceback = nullptr;
  PyErr_Fetch(&type, &value, &traceback);
  if (is_of(value, kIsInteger | kIsText)) PyErr_NormalizeException(&type, &value, &traceback);
  PyErr_Restore(type, value, traceback);
  return nullptr;
}

void wrap_exit() {
  static PyMethodDef method{"exit", exit_with_exception, kTakesArguments, "exit(status=None, /)\n--\n\n"};
  const Object wrapper(PyCFunction_NewEx(&method, nullptr, Object(Py_BuildValue("s", "sys")).get()));
  own_exit = attribute(Object(PyImport_ImportModule("sys")), "exit").release();
  if (own_exit != nullptr && wrapper) PySys_SetObject("exit", wrapper.get());
}

// Any other exception that nothing caught is left in `sys.last_value`. At a prompt, it has ended nothing.
PyObject* note_exit(PyObject* /*self*/, PyObject* /*arguments*/) {
  has_raised |= PySys_GetObject("last_value") != nullptr && PySys_GetObject("ps1") == nullptr;
  return Py_BuildValue("");
}

int hook_exits(void* /*unused*/) {
  static PyMethodDef method{"holdup_note_exit", note_exit, kTakesNoArguments, nullptr};
  call(Object(PyImport_ImportModule("atexit")), "register", "N", PyCFunction_NewEx(&method, nullptr, nullptr));
  PyErr_Clear();
  watch_exit_codes();
  PyErr_Clear();
  wrap_exit();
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
