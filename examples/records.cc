// Appends a record to a file that any number of clients may append to, and prints the file.
//
//   c++ -std=c++17 records.cc $(pkg-config --cflags --libs ridge) -o records
//   RIDGE_CONFIG=ridge.toml ./records /run7/log "step 12 finished"

#include <ridge/ridge_cpp.h>

#include <iostream>

int main(int argument_count, char** arguments) {
  if (argument_count != 3) {
    std::cerr << "usage: records PATH TEXT\n";
    return 2;
  }
  try {
    ridgefs::Client client;
    ridgefs::File file = client.open(arguments[1], O_WRONLY | O_CREAT | O_APPEND);
    file.write(std::string(arguments[2]) + "\n", 0);
    file.close();
    std::cout << client.get(arguments[1]);
  } catch (const ridgefs::Error& error) {
    std::cerr << "records: " << error.what() << "\n";
    return 1;
  }
}
