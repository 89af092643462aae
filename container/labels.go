package container

// A container whose label LogLabel is LogTail writes a log, not a result. Its node keeps only the latest of that, however
// long it runs. Of any other, the node keeps all, and ends it as OverDisk if that is too much.
const (
	LogLabel = "log"
	LogTail  = "tail"
)
