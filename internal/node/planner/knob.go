package planner

import "sublet.example/sublet/internal/node/envelope"

var knob = envelope.Knob
