// Writes 1,000 files as one asynchronous batch, and reads one back.
//
//   cc checkpoint.c $(pkg-config --cflags --libs ridge) -o checkpoint
//   RIDGE_CONFIG=ridge.toml ./checkpoint /run7

#include <ridge/ridge.h>
#include <stdio.h>
#include <stdlib.h>

enum { kFileCount = 1000 };

static void check_status(int64_t status) {
  if (status >= 0) return;
  fprintf(stderr, "checkpoint: %s\n", ridge_get_error_message());
  exit(1);
}

int main(int argument_count, char** arguments) {
  if (argument_count != 2) {
    fprintf(stderr, "usage: checkpoint DIRECTORY\n");
    return 2;
  }
  ridge_client* client;
  ridge_queue* queue;
  check_status(ridge_connect(NULL, &client));
  check_status(ridge_create_queue(client, &queue));

  char path[4096];
  for (int rank = 0; rank < kFileCount; ++rank) {
    char state[64];
    const int size = snprintf(state, sizeof(state), "state of rank %d", rank);
    snprintf(path, sizeof(path), "%s/rank-%d", arguments[1], rank);
    const ridge_request request = {
        .operation = RIDGE_PUT, .flags = RIDGE_CREATE_PARENTS, .path = path, .data = state, .size = size};
    check_status(ridge_submit(queue, &request, 1));
  }

  ridge_result* results[kFileCount];
  check_status(ridge_wait(queue, results, kFileCount, -1));
  int failure_count = 0;
  for (int index = 0; index < kFileCount; ++index) {
    if (results[index]->error_number != 0) {
      fprintf(stderr, "checkpoint: %s\n", results[index]->error_message);
      ++failure_count;
    }
    ridge_free_result(results[index]);
  }
  ridge_free_queue(queue);

  ridge_result* contents;
  check_status(ridge_get(client, path, &contents));
  printf("%s: %.*s\n", path, (int)contents->data_size, (const char*)ridge_get_data(contents));
  ridge_free_result(contents);
  ridge_disconnect(client);
  return failure_count == 0 ? 0 : 1;
}
