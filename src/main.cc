#include "cli/command_line.h"

int main(int argc, char** argv) { return zonestore::run_command_line(argc, argv); }
