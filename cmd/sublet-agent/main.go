// Command sublet-agent is a node's agent. The program sublet executes it for those commands.
package main

import "sublet.example/sublet/internal/command/agentcmd"

func main() { agentcmd.Main() }
