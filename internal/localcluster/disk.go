package localcluster

import (
	"errors"
	"os"
)

func (p *Process) getSavedDiskDirectory() string { return p.DataDirectory + ".saved" }

// SaveDisk copies a global controller's data directory, pausing the process meanwhile.
func (p *Process) SaveDisk() error {
	return errors.Join(
		os.RemoveAll(p.getSavedDiskDirectory()),
		p.Pause(),
		os.CopyFS(p.getSavedDiskDirectory(), os.DirFS(p.DataDirectory)),
		p.Resume(),
	)
}

// EraseDisk gives a stopped global controller an empty disk.
func (p *Process) EraseDisk() error { return os.RemoveAll(p.DataDirectory) }

// RestoreSavedDisk gives a stopped global controller the stale disk of the last SaveDisk.
func (p *Process) RestoreSavedDisk() error {
	return errors.Join(p.EraseDisk(), os.CopyFS(p.DataDirectory, os.DirFS(p.getSavedDiskDirectory())))
}
