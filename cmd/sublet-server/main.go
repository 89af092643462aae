// Command sublet-server is the broker, the ledger and the scheduler. The program sublet executes it for those commands.
package main

import "sublet.example/sublet/internal/command/servercmd"

func main() { servercmd.Main() }
