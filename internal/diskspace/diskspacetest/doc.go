// Package diskspacetest lets other packages' tests mount small file systems on Linux.
package diskspacetest
