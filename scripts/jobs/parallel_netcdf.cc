// Usage: mpirun parallel_netcdf write|read PATH RECORD_COUNT
// Each rank writes, or reads and checks, its longitudes of a netCDF-4 variable with independent I/O.

#include <mpi.h>
#include <netcdf.h>
#include <netcdf_par.h>

#include <array>
#include <cstdio>
#include <string>
#include <vector>

namespace {

constexpr size_t kLatitudeCount = 720;
constexpr size_t kLongitudeCount = 1440;

void abort_job(const char* message) {
  std::fprintf(stderr, "parallel_netcdf: %s\n", message);
  MPI_Abort(MPI_COMM_WORLD, 1);
}

void check_status(int status) {
  if (status != NC_NOERR) abort_job(nc_strerror(status));
}

int create_file(const char* path, size_t record_count) {
  int file_id = 0;
  int variable_id = 0;
  std::array<int, 3> dimension_ids{};
  check_status(nc_create_par(path, NC_NETCDF4, MPI_COMM_WORLD, MPI_INFO_NULL, &file_id));
  check_status(nc_def_dim(file_id, "time", record_count, &dimension_ids.at(0)));
  check_status(nc_def_dim(file_id, "lat", kLatitudeCount, &dimension_ids.at(1)));
  check_status(nc_def_dim(file_id, "lon", kLongitudeCount, &dimension_ids.at(2)));
  check_status(nc_def_var(file_id, "temperature", NC_FLOAT, 3, dimension_ids.data(), &variable_id));
  check_status(nc_enddef(file_id));
  return file_id;
}

}  // namespace

int main(int argument_count, char** arguments) {
  MPI_Init(&argument_count, &arguments);
  if (argument_count != 4) abort_job("usage: parallel_netcdf write|read PATH RECORD_COUNT");
  int rank = 0;
  int rank_count = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  const bool is_write = std::string(arguments[1]) == "write";
  const std::array<size_t, 3> counts{std::stoul(arguments[3]), kLatitudeCount, kLongitudeCount / rank_count};
  const std::array<size_t, 3> starts{0, 0, rank * counts[2]};
  std::vector<float> expected(counts[0] * counts[1] * counts[2]);
  for (size_t index = 0; index < expected.size(); ++index)
    expected[index] = static_cast<float>((index * rank_count + rank) % 9999991);
  std::vector<float> actual(expected.size());

  MPI_Barrier(MPI_COMM_WORLD);
  const double start_time = MPI_Wtime();
  int file_id = 0;
  if (is_write)
    file_id = create_file(arguments[2], counts[0]);
  else
    check_status(nc_open_par(arguments[2], NC_NOWRITE, MPI_COMM_WORLD, MPI_INFO_NULL, &file_id));
  check_status(nc_var_par_access(file_id, 0, NC_INDEPENDENT));
  check_status(is_write ? nc_put_vara_float(file_id, 0, starts.data(), counts.data(), expected.data())
                        : nc_get_vara_float(file_id, 0, starts.data(), counts.data(), actual.data()));
  check_status(nc_close(file_id));
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) std::printf("%f\n", MPI_Wtime() - start_time);

  if (!is_write && actual != expected) abort_job("the values differ from those that were written");
  MPI_Finalize();
}
