// What Debian 12's headers and static libraries use, and glibc 2.28 lacks. The C library dictates the names.
// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming)
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <link.h>
#include <pthread.h>
#include <semaphore.h>
#include <spawn.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mount.h>
#include <sys/random.h>
#include <sys/syscall.h>
#include <unistd.h>

// Zero means that the process may have several threads.
char __libc_single_threaded = 0;

pid_t gettid(void) { return (pid_t)syscall(SYS_gettid); }

ssize_t getdents64(int descriptor, void* buffer, size_t size) {
  return syscall(SYS_getdents64, descriptor, buffer, size);
}

int close_range(unsigned first, unsigned last, int flags) {
  return (int)syscall(SYS_close_range, first, last, flags);
}

int open_tree(int directory, const char* path, unsigned flags) {
  return (int)syscall(SYS_open_tree, directory, path, flags);
}

int fsopen(const char* name, unsigned flags) { return (int)syscall(SYS_fsopen, name, flags); }

int fsconfig(int descriptor, unsigned command, const char* key, const void* value, int argument) {
  return (int)syscall(SYS_fsconfig, descriptor, command, key, value, argument);
}

int fsmount(int descriptor, unsigned flags, unsigned attributes) {
  return (int)syscall(SYS_fsmount, descriptor, flags, attributes);
}

uint32_t arc4random(void) {
  uint32_t value = 0;
  if (getentropy(&value, sizeof(value)) != 0) abort();
  return value;
}

static struct timespec convert_to_real_time(clockid_t clock_id, const struct timespec* deadline) {
  const long second_ns = 1000000000;
  struct timespec now;
  struct timespec real_time;
  clock_gettime(clock_id, &now);
  clock_gettime(CLOCK_REALTIME, &real_time);
  const long fraction_ns = real_time.tv_nsec + deadline->tv_nsec - now.tv_nsec + second_ns;
  real_time.tv_sec += deadline->tv_sec - now.tv_sec - 1 + fraction_ns / second_ns;
  real_time.tv_nsec = fraction_ns % second_ns;
  return real_time;
}

// The callers are std::condition_variable's waits, whose conditions use CLOCK_REALTIME, and which compare
// `deadline` with its own clock afterwards.
int pthread_cond_clockwait(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t clock_id,
                           const struct timespec* deadline) {
  const struct timespec real_time = convert_to_real_time(clock_id, deadline);
  return pthread_cond_timedwait(condition, mutex, &real_time);
}

// The only caller is ReplyThread. A step of the wall clock changes only when that idle thread ends.
int sem_clockwait(sem_t* semaphore, clockid_t clock_id, const struct timespec* deadline) {
  const struct timespec real_time = convert_to_real_time(clock_id, deadline);
  return sem_timedwait(semaphore, &real_time);
}

// Covers the descriptors that are open now. Those that RidgeFS opens later have O_CLOEXEC.
int posix_spawn_file_actions_addclosefrom_np(posix_spawn_file_actions_t* actions, int first_descriptor) {
  DIR* directory = opendir("/proc/self/fd");
  if (directory == NULL) return errno;
  int error_number = 0;
  for (const struct dirent* entry; error_number == 0 && (entry = readdir(directory)) != NULL;) {
    const int descriptor = (int)strtol(entry->d_name, NULL, 10);
    if (descriptor >= first_descriptor) error_number = posix_spawn_file_actions_addclose(actions, descriptor);
  }
  closedir(directory);
  return error_number;
}

// posix_spawn() of glibc 2.28 has no such action, so the nodes of `ridge local` keep the working directory.
int posix_spawn_file_actions_addchdir_np(posix_spawn_file_actions_t* actions, const char* path) {
  (void)actions;
  (void)path;
  return ENOSYS;
}

struct ObjectSearch {
  uintptr_t address;
  struct dl_find_object* result;
};

static int match_object(struct dl_phdr_info* object, size_t size, void* argument) {
  (void)size;
  const struct ObjectSearch* search = argument;
  int has_address = 0;
  search->result->dlfo_eh_frame = NULL;
  for (int index = 0; index < object->dlpi_phnum; ++index) {
    const ElfW(Phdr)* header = &object->dlpi_phdr[index];
    const uintptr_t start = object->dlpi_addr + header->p_vaddr;
    if (header->p_type == PT_LOAD) has_address |= search->address - start < header->p_memsz;
    if (header->p_type == PT_GNU_EH_FRAME) search->result->dlfo_eh_frame = (void*)start;
  }
  return has_address;
}

// The only caller is GCC's unwinder, which reads only `dlfo_eh_frame`.
int _dl_find_object(void* address, struct dl_find_object* result) {
  struct ObjectSearch search = {(uintptr_t)address, result};
  return dl_iterate_phdr(match_object, &search) != 0 ? 0 : -1;
}
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)
