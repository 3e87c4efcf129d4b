// Writes in exit handlers that precede the dlopen() of the library. Usage: plugin_program LIBRARY PATH.

#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>

#include "ridge/ridge.h"

#define FIND_FUNCTION(name) (__extension__(__typeof__(name)*) dlsym(library, #name))

static void* library;
static ridge_file* file;

static void append_text(const char* text) {
  if (FIND_FUNCTION(ridge_write)(file, text, strlen(text), 0) < 0) abort();
}

static void append_footer(void) { append_text(",footer"); }

int main(int argument_count, char** arguments) {
  if (argument_count != 3 || atexit(append_footer) != 0 || atexit(append_footer) != 0) return 1;
  library = dlopen(arguments[1], RTLD_NOW);
  ridge_client* client = NULL;
  if (library == NULL || FIND_FUNCTION(ridge_connect)(NULL, &client) < 0 ||
      FIND_FUNCTION(ridge_open)(client, arguments[2], O_WRONLY | O_CREAT | O_APPEND, 0644, &file) < 0)
    abort();
  append_text("body");
  return 0;
}
