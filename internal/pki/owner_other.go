//go:build !unix

package pki

import "os"

// copyOwner does nothing, because file inherits the access list of its directory.
func copyOwner(*os.File, os.FileInfo) error { return nil }
