// Package diskspace reads the free space of a file system.
package diskspace
