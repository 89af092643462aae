package container

// TooSlowToFree begins the detail of a container that was killed as ReclaimedMemory for its own sake. No service wanted its
// memory, but one might have, sooner than the kernel could have freed it.
const TooSlowToFree = "it wanted more memory than the node could free in time"
