package container

// MaxInputChunk bounds one write to the input of a container whose spec has StreamStdin.
const MaxInputChunk = 256 << 10
