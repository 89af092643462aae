package policy

// ForStopHeader marks an operator's reading of the policy as a part of using the stop switch, whose allowance it then draws on.
const ForStopHeader = "Sublet-For-Stop"
