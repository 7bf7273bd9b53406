# cmake -DFILES=... -DOUTPUT=... -P embed.cmake: writes the definition of web_files(), which web_files.hpp declares.
set(source "#include \"api/web_files.hpp\"\n\nconst holdup::api::WebFiles& holdup::api::web_files() {\n")
string(APPEND source "  static const WebFiles files{\n")
foreach(path ${FILES})
  cmake_path(GET path FILENAME name)
  file(READ ${path} text)
  string(APPEND source "{\"${name}\", R\"embedded(${text})embedded\"},\n")
endforeach()
file(WRITE ${OUTPUT} "${source}  };\n  return files;\n}\n")
