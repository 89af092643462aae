// Package deploy has no code. Its tests check the files that are shipped, and follow the manual on real processes.
package deploy
